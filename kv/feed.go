package kv

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// The limits of change feeds.
const (
	MaxFeedCount       = 16
	MaxFeedNameBytes   = 64
	MaxFeedPrefixCount = 16
	// DefaultFeedMaxBytes holds about four million purchases on each shard.
	DefaultFeedMaxBytes = 1 << 30
)

// The errors of a feed. None is resolved by a retry.
var (
	ErrFeedNotFound = errors.New("feed not found")
	// ErrFeedExpired reports that transactions after the cursor have been discarded: the feed has
	// exceeded Feed.MaxBytes, a later cursor has been acknowledged, or a shard has continued after a loss of data.
	ErrFeedExpired = errors.New("feed position has expired")
	// ErrBackupFeed reports a read or acknowledgement of the feed of a continuous backup.
	ErrBackupFeed = errors.New("only 'backup --follow' may read or acknowledge its feed")
)

// Feed defines a change feed, which retains committed transactions until they are acknowledged.
type Feed struct {
	// Name has ASCII letters, digits, '-' and '_'.
	Name string
	// Prefixes, unless it is empty, selects the transactions that write a key with one of them.
	Prefixes []string
	// PartitionCount is the number of consumers that divide the feed, at most the shard count. 0 means 1.
	PartitionCount int
	// MaxBytes is the size of one shard's unacknowledged records above which the feed expires. 0 means DefaultFeedMaxBytes.
	MaxBytes int64
}

// ValidateFeedName checks the length and characters of name.
func ValidateFeedName(name string) error {
	if strings.Trim(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_") != "" {
		return fmt.Errorf("%w: feed name %.80q has a character other than ASCII letters, digits, '-' and '_'", ErrInvalid, name)
	}
	return validateText("feed name", name, MaxFeedNameBytes)
}

// Validate checks the limits of a feed for a cluster of shardCount shards.
func (f *Feed) Validate(shardCount int) error {
	switch {
	case f.PartitionCount < 0 || f.PartitionCount > shardCount:
		return fmt.Errorf("%w: partition count is %d, expected 1 to the shard count %d", ErrInvalid, f.PartitionCount, shardCount)
	case f.MaxBytes < 0:
		return fmt.Errorf("%w: max bytes is %d, expected a positive size", ErrInvalid, f.MaxBytes)
	case len(f.Prefixes) > MaxFeedPrefixCount:
		return fmt.Errorf("%w: %d prefixes, the limit is %d", ErrInvalid, len(f.Prefixes), MaxFeedPrefixCount)
	}
	for _, prefix := range f.Prefixes {
		if err := validateText("prefix", prefix, MaxKeyBytes); err != nil {
			return err
		}
	}
	return ValidateFeedName(f.Name)
}

// FeedState says whether a feed can be read.
type FeedState uint8

// The feed states.
const (
	FeedActive FeedState = iota + 1
	// FeedExpired has exceeded Feed.MaxBytes, or may have lost commits, on at least one shard. The shards of that
	// partition discard their records, and its reads fail. Other partitions continue.
	FeedExpired
	// FeedIncomplete is on only some shards. Repeat its creation or deletion, and delete it first if a shard has lost commits.
	FeedIncomplete
)

// String returns the name of the state in the API.
func (s FeedState) String() string {
	return getEnumName(uint8(s), "", "active", "expired", "incomplete")
}

// FeedStatus describes an existing feed.
type FeedStatus struct {
	Feed
	// ID tells the feed from every later one with the same name.
	ID    uint64
	State FeedState
	// UnacknowledgedBytes is the highest among the shards, so it compares with MaxBytes.
	UnacknowledgedBytes int64
}

// FeedTransaction is a committed transaction with all its operations.
type FeedTransaction struct {
	TransactionID string
	// Timestamp is that of its Outcome.
	Timestamp uint64
	// Operations has the result of Operation.Resolve in place of each claim_bits and add_first.
	Operations []Operation
	// Selections and CommitTime are those of its Outcome. An OperationIndex does not count the reversals in Operations.
	Selections []Selection
	CommitTime time.Time
}

// FeedBatch has exactly the transactions of one partition between two checkpoints, in timestamp order. It may have none.
type FeedBatch struct {
	Transactions []FeedTransaction
	// Cursor resumes the feed after this batch.
	Cursor string
	// Timestamp is the highest whose transactions have all been delivered. Those of this batch are at or below it, unless
	// the next timestamp has too many bytes for one batch, and this is a part of them.
	Timestamp uint64
}
