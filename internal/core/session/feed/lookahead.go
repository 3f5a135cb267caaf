package feed

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// lookaheadBytes is the size of a shard's unresolved entries at which a lookahead begins.
const lookaheadBytes = 2 * maxShardBufferBytes

// lookahead bounds a shard's buffer when an in-doubt transaction has kept the resolved timestamp of many chunks
// constant. The reader scans ahead until its buffered entries are resolved, and keeps only the entries that precede
// one of them. It then rewinds, and derives resolved timestamps from the entries that it skipped.
type lookahead struct {
	// ceiling is 0 unless a scan is in progress, which skips the entries above it and then rewinds to resumeSequence.
	ceiling, resumeSequence uint64
	skippedPages            []pageBound
	// scannedTimestamp is the ceiling of the last finished scan. All entries up to it have been buffered.
	scannedTimestamp uint64
	// bounds are the skippedPages of that scan, and the entries after them are above finalResolved.
	bounds        []pageBound
	finalResolved uint64
}

// pageBound says that the skipped entries of the page that ends at endSequence are above resolved.
type pageBound struct{ endSequence, resolved uint64 }

// acceptEntry reports whether to buffer an entry of the page that ends at endSequence.
func (l *lookahead) acceptEntry(timestamp, endSequence uint64) bool {
	if l.ceiling == 0 || timestamp <= l.ceiling {
		return timestamp > l.scannedTimestamp
	}
	if last := len(l.skippedPages) - 1; last >= 0 && l.skippedPages[last].endSequence == endSequence {
		l.skippedPages[last].resolved = min(l.skippedPages[last].resolved, timestamp-1)
	} else {
		l.skippedPages = append(l.skippedPages, pageBound{endSequence: endSequence, resolved: timestamp - 1})
	}
	return false
}

// getResolved returns a timestamp above which all unbuffered entries from sequence on are, according to the last finished scan.
func (l *lookahead) getResolved(sequence uint64) uint64 {
	resolved := l.finalResolved
	for _, bound := range slices.Backward(l.bounds) {
		if bound.endSequence <= sequence {
			break
		}
		resolved = min(resolved, bound.resolved)
	}
	return resolved
}

// IsScanning reports whether a shard scans for late entries, or has not reread the pages that its scan skipped.
func (r *Reader) IsScanning() bool {
	return slices.ContainsFunc(r.shards, func(s feedShard) bool {
		bounds := s.lookahead.bounds
		return s.lookahead.ceiling != 0 || len(bounds) > 0 && s.nextSequence < bounds[len(bounds)-1].endSequence
	})
}

// finishPage advances the shard past a page whose entries have been passed to acceptEntry.
func (s *feedShard) finishPage(page *wire.FeedPage) {
	l := &s.lookahead
	resolved := max(s.resolved, page.Resolved, l.getResolved(page.NextSequence))
	s.nextSequence, s.resolved, s.hasMore = page.NextSequence, resolved, page.HasMore
	switch {
	case l.ceiling != 0 && resolved >= l.ceiling:
		s.nextSequence, s.resolved, s.hasMore = l.resumeSequence, l.ceiling, true
		*l = lookahead{scannedTimestamp: l.ceiling, bounds: l.skippedPages, finalResolved: resolved}
	case l.ceiling == 0 && s.byteCount >= lookaheadBytes:
		for index := range s.entries {
			if timestamp := s.entries[index].Timestamp; timestamp > resolved {
				l.ceiling, l.resumeSequence = max(l.ceiling, timestamp), s.nextSequence
			}
		}
	}
}
