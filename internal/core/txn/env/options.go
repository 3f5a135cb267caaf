package env

import "time"

// ConcurrencyMode selects when the reads of a read-write transaction take advisory locks.
type ConcurrencyMode string

// The concurrency modes. The empty string means ConcurrencyAdaptive.
const (
	// ConcurrencyAdaptive locks contended keys, and all keys of a transaction that aborted twice.
	ConcurrencyAdaptive ConcurrencyMode = "adaptive"
	// ConcurrencyOptimistic never locks. It gains nothing measurable without contention, and hot
	// keys then cause abort storms and starvation. Use it to reproduce those (journal/hot-keys.md).
	ConcurrencyOptimistic ConcurrencyMode = "optimistic"
	// ConcurrencyLocking always locks. It saves the first abort on a key that is becoming hot, but
	// a slow client then delays writers of cold keys too. Use it for comparison (journal/hot-keys.md).
	ConcurrencyLocking ConcurrencyMode = "locking"
)

// Options are the switches of the transaction layer. The zero value selects the defaults.
// A field with the tag "test" is a test option, which a cluster file cannot set.
type Options struct {
	Concurrency ConcurrencyMode `test:"concurrency"`
	// DisableInDoubtRefusal makes requests wait for in-doubt holders. They then survive a short
	// partition without a retry, but one waiting reader stalls all deltas on its row. Turn it on
	// only to reproduce that stall (journal/hot-keys.md).
	DisableInDoubtRefusal bool `test:"disable_in_doubt_refusal"`
	// DisableEarlyHandoff makes each reader in a lock queue wait for the durable decision of the
	// previous writer. It avoids cascading aborts and reads of undecided values, at a fraction of the
	// read-then-write rate on one row. Turn it on if most such transactions are rejected
	// (journal/hot-keys.md).
	DisableEarlyHandoff bool `yaml:"disable_early_handoff"`
	// DisableReadGroups lets every exact read of a row with pending deltas start at once. That saves
	// the reader up to 400 ms, but a few dozen such reads a second then stall the deltas. Turn it on
	// only if those reads matter more than the writes (journal/read-groups.md).
	DisableReadGroups bool `yaml:"disable_read_groups"`
	// DisableBarrierReads makes exact reads of hot rows take locks, in groups. That saves three requests
	// to every shard for each barrier, but each group stops the deltas for a whole commit. Turn it on
	// only if the leaders cannot all reach each other quickly (journal/barrier.md).
	DisableBarrierReads bool `yaml:"disable_snapshot_reads"`
	// CommitRounds is 1 if attempts may log an intent, and otherwise 0 or 2. One round saves a commit a sync and a round trip,
	// but gives up promise 6: after a leader change, rows of healthy shards can stay in doubt until a participant returns.
	// Select it only if those milliseconds matter more (journal/default-commit-path.md).
	CommitRounds int `yaml:"commit_rounds"`
	// OutcomeRetention, unless it is 0, is the age from which a transaction ID that is a UUIDv7 expires, and its
	// outcome is deleted. It bounds the store's growth. It is off by default because a later retry cannot learn
	// its outcome (journal/retention.md).
	OutcomeRetention time.Duration `yaml:"outcome_retention"`
	// ErasureTime, unless it is 0, is the time after which deleted data is in no file of a replica. It is off
	// by default because each replica then rewrites all its rows six times in that time (journal/erasure.md).
	ErasureTime time.Duration `yaml:"erasure_time"`
	// FeedPageBytes replaces the size of a feed's segments and pages, so that tests have many.
	FeedPageBytes int `test:"feed_page_bytes"`
	// DeferAllReads sends every exact read to a barrier, whatever its keys, so that tests take many.
	DeferAllReads bool `test:"defer_all_reads"`
	// StagedChunkBytes replaces the size above which a transaction's values are logged in chunks, and the
	// size of those chunks, so that tests stage small values.
	StagedChunkBytes int `test:"staged_chunk_bytes"`
	// AddedRowBytes is added to the cost of the rows of each attempt or branch that reads values, so that tests pace small ones.
	AddedRowBytes int `test:"added_row_bytes"`
	// DisableReleases keeps every migration in its copy, so that tests can inspect that.
	DisableReleases bool `test:"disable_releases"`
	// GroupingWaiterCount replaces the number of waiting choices from which their keys group returns, so that tests form many groups.
	// With 1, a single failed claim also postpones the next ones.
	GroupingWaiterCount int `test:"grouping_waiter_count"`
}
