package txn

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// InitialState builds the replicated state of a restored shard, which has no transaction in progress.
type InitialState struct {
	// MinIDTime is the time, in Unix milliseconds, below which the shard refuses a UUIDv7.
	MinIDTime uint64
	Feeds     []format.Feed

	// store has no recent blocks, so all its blocks are rows, and each is a segment.
	store feedStore
	// entries belong to the next block, and end with lastTimestamp.
	entries       []byte
	lastTimestamp uint64
}

// AddFeedEntry keeps entry if one of Feeds needs it. Timestamps must not descend. The shard must store each row that writeRow receives.
func (s *InitialState) AddFeedEntry(entry format.FeedEntry, writeRow func(key string, value []byte)) {
	if !isEntryNeeded(&entry, s.Feeds) {
		return
	}
	entry.Outcome = nil
	if s.entries, s.lastTimestamp = format.AppendFeedEntry(s.entries, &entry), entry.Timestamp; len(s.entries) >= feedPageBytes {
		s.writeFeedBlock(writeRow)
	}
}

func (s *InitialState) writeFeedBlock(writeRow func(key string, value []byte)) {
	// The next block may have more entries of the last timestamp.
	store, block := &s.store, append(codec.AppendUint(nil, s.lastTimestamp-1), s.entries...)
	writeRow(getFeedBlockKey(store.nextSequence), block)
	store.segments = append(store.segments, feedSegment{firstSequence: store.nextSequence, offset: store.endOffset, highestTimestamp: s.lastTimestamp})
	store.nextSequence, store.endOffset, s.entries = store.nextSequence+1, store.endOffset+uint64(len(block)), s.entries[:0]
}

// FinishFeeds follows the last AddFeedEntry. It fails if a feed would expire as soon as the shard starts.
func (s *InitialState) FinishFeeds(writeRow func(key string, value []byte)) error {
	if len(s.entries) > 0 {
		s.writeFeedBlock(writeRow)
	}
	for _, feed := range s.Feeds {
		if byteCount := s.store.countUnacknowledgedBytes(&feed); byteCount > feed.MaxBytes {
			return fmt.Errorf("feed %q would have %d unacknowledged bytes on one shard, and expires above %d", feed.Name, byteCount, feed.MaxBytes)
		}
	}
	return nil
}

// EncodeMetadata returns the checkpoint metadata of the shard, whose clock starts at clock.
func (s *InitialState) EncodeMetadata(clock uint64) []byte {
	state := replicatedState{clock: clock, formatVersion: format.CurrentVersion, minIDTime: s.MinIDTime, feeds: s.store}
	state.feeds.feeds = s.Feeds
	return state.encodeMetadata()
}
