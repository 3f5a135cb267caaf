package txn

import (
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
)

// InitialState builds the replicated state of a restored shard, which has no transaction in progress.
type InitialState struct {
	// MinIDTime is the time, in Unix milliseconds, below which the shard refuses a UUIDv7.
	MinIDTime uint64
	Feeds     []format.Feed

	builder feed.StoreBuilder
}

// AddFeedEntry keeps entry if one of Feeds needs it. Timestamps must not descend. The shard must store each row that writeRow receives.
func (s *InitialState) AddFeedEntry(entry format.FeedEntry, writeRow func(key string, value []byte)) {
	s.builder.AddEntry(s.Feeds, entry, writeRow)
}

// FinishFeeds follows the last AddFeedEntry. It fails if a feed would expire as soon as the shard starts.
func (s *InitialState) FinishFeeds(writeRow func(key string, value []byte)) error {
	return s.builder.FinishEntries(s.Feeds, writeRow)
}

// EncodeMetadata returns the checkpoint metadata of the shard, whose clock starts at clock.
func (s *InitialState) EncodeMetadata(clock uint64) []byte {
	state := shardState{log: batchlog.NewRestoredState(clock, s.MinIDTime), feeds: s.builder.GetStore(s.Feeds)}
	return state.encodeMetadata()
}
