package feed

// ExpireAllFeeds makes every later read and acknowledgement of the existing feeds fail.
func (f *Log) ExpireAllFeeds() {
	for index := range f.feeds {
		f.feeds[index].IsExpired = true
	}
	f.logFeeds()
}
