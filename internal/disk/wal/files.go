package wal

// ListFiles returns the names of the files in the log's directory that Open needs. They exclude
// the spare segments. It may be called after Close.
func (l *Log) ListFiles() []string {
	names := []string{headerFileName}
	for _, live := range l.segments.live {
		names = append(names, l.segments.fs.PathBase(live.path))
	}
	return names
}
