package replica

// prefetchWindowFactor multiplies Raft's window of unacknowledged bytes to give the size of a prefetch.
const prefetchWindowFactor = 8

// logPrefetcher reads ahead of one sequential reader of the entries that are only on the disk.
type logPrefetcher struct {
	*environment
	log    *entryLog
	writer *logWriter
	// The entries above startIndex are prefetched up to readyIndex, and requested up to requestedIndex.
	startIndex, readyIndex, requestedIndex uint64
}

func (p *logPrefetcher) getWindowBytes() int { return inflightMessageFactor * p.options.MessageBytes }

// prefetchEntries reads ahead of index, and reports whether the next window is in memory. If not, the
// end of a prefetch causes another Replica.Advance.
func (p *logPrefetcher) prefetchEntries(index uint64) (isPrefetched bool) {
	log := p.log
	if index >= log.evictedIndex || index < log.baseIndex {
		return true
	}
	if index < p.startIndex || index > p.requestedIndex {
		p.startIndex, p.readyIndex, p.requestedIndex = index, index, index
	}
	if !log.file.IsPrefetching() {
		p.readyIndex = p.requestedIndex
		if prefetchBytes := prefetchWindowFactor * p.getWindowBytes(); p.requestedIndex < min(log.findIndexAfter(index, prefetchBytes/2), log.evictedIndex) {
			p.requestedIndex = min(log.findIndexAfter(index, prefetchBytes), p.writer.syncedIndex)
			log.file.Prefetch(p.readyIndex+1, p.requestedIndex)
		}
	}
	// The last message of a window can exceed it.
	return p.readyIndex >= min(log.findIndexAfter(index, p.getWindowBytes()+p.options.MessageBytes), log.evictedIndex)
}
