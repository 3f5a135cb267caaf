package feed

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// StoreBuilder builds the Store of a restored shard.
type StoreBuilder struct {
	// store has no recent chunks, so all its chunks are rows, and each is a segment.
	store Store
	// entries belong to the next chunk, and end with lastTimestamp.
	entries       []byte
	lastTimestamp uint64
}

// AddEntry keeps entry if one of feeds needs it. Timestamps must not descend. The shard must store each row that writeRow receives.
func (s *StoreBuilder) AddEntry(feeds []format.Feed, entry format.FeedEntry, writeRow func(key string, value []byte)) {
	if !isEntryNeeded(&entry, feeds) {
		return
	}
	entry.Outcome = nil
	// A feed's limit must not count the entries that it has acknowledged.
	if len(s.entries) > 0 && slices.ContainsFunc(feeds, func(feed format.Feed) bool {
		return s.lastTimestamp <= feed.Acknowledged.Timestamp && feed.Acknowledged.Timestamp < entry.Timestamp
	}) {
		s.writeFeedChunk(writeRow)
	}
	if s.entries, s.lastTimestamp = format.AppendFeedEntry(s.entries, &entry), entry.Timestamp; len(s.entries) >= feedPageBytes {
		s.writeFeedChunk(writeRow)
	}
}

func (s *StoreBuilder) writeFeedChunk(writeRow func(key string, value []byte)) {
	// The next chunk may have more entries of the last timestamp.
	store, chunk := &s.store, append(codec.AppendUint(nil, s.lastTimestamp-1), s.entries...)
	writeRow(getFeedChunkKey(store.nextSequence), chunk)
	store.segments = append(store.segments, feedSegment{firstSequence: store.nextSequence, offset: store.endOffset, highestTimestamp: s.lastTimestamp})
	store.nextSequence, store.endOffset, s.entries = store.nextSequence+1, store.endOffset+uint64(len(chunk)), s.entries[:0]
}

// FinishEntries follows the last AddEntry. It fails if a feed would expire as soon as the shard starts.
func (s *StoreBuilder) FinishEntries(feeds []format.Feed, writeRow func(key string, value []byte)) error {
	if len(s.entries) > 0 {
		s.writeFeedChunk(writeRow)
	}
	for _, feed := range feeds {
		if s.store.isOverLimit(&feed) {
			byteCount := s.store.countUnacknowledgedBytes(&feed)
			return fmt.Errorf("feed %q would have %d unacknowledged bytes on one shard, and expires above %d", feed.Name, byteCount, feed.MaxBytes)
		}
	}
	return nil
}

// GetStore follows FinishEntries.
func (s *StoreBuilder) GetStore(feeds []format.Feed) Store {
	store := s.store
	store.feeds = feeds
	return store
}
