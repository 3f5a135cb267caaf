package txn

import (
	"cmp"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// InitialState builds the replicated state of a restored or new shard, which has no transaction in progress.
type InitialState struct {
	// MinIDTime is the time, in Unix milliseconds, below which the shard refuses a UUIDv7.
	MinIDTime uint64
	Feeds     []format.Feed

	builder feed.StoreBuilder
	// These are zero except for a shard that joins a running cluster.
	migration migration.State
	term      uint64
	version   format.Version
}

// NewJoiningState returns the state of a shard that will join the cluster with the map shards, all of which have at least
// version. Its leaders have terms above term.
func NewJoiningState(shards keyspace.Map, term uint64, version format.Version) *InitialState {
	return &InitialState{migration: migration.NewJoiningState(shards, term), term: term, version: max(version, format.Version(format.FeatureMigrations))}
}

// GetFormatVersion returns the version that the shard starts with.
func (s *InitialState) GetFormatVersion() format.Version {
	return cmp.Or(s.version, format.CurrentVersion)
}

// DecodeFormatVersion returns the version of the shard whose checkpoint has metadata.
func DecodeFormatVersion(metadata []byte) (format.Version, error) {
	state, err := decodeShardState(metadata, format.CurrentVersion)
	return state.log.GetFormatVersion(), err
}

// GetTerm returns the term of the shard's first checkpoint, whose index is 1.
func (s *InitialState) GetTerm() uint64 { return max(s.term, 1) }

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
	state := shardState{log: batchlog.NewRestoredState(s.GetFormatVersion(), clock, s.MinIDTime), feeds: s.builder.GetStore(s.Feeds), migration: s.migration}
	metadata := state.encodeMetadata()
	if recoveryEpoch := format.GetRecoveryEpoch(s.term); recoveryEpoch > 0 {
		metadata = (&protocol.RecoveryEpochStart{RecoveryEpoch: recoveryEpoch, Timestamp: inheritedEpochTimestamp}).AppendRecord(metadata)
	}
	return metadata
}
