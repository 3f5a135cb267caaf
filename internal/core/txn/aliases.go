package txn

import (
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
)

// The types of the subpackages that other layers use.
type (
	// Options are the switches of the transaction layer.
	Options = env.Options
	// ConcurrencyMode selects when reads take advisory locks.
	ConcurrencyMode = env.ConcurrencyMode
	// Sender is a wire.Sender that reports how far a client is behind.
	Sender = env.Sender
	// Counters are totals since the process started.
	Counters = env.Counters
	// NamedLatency is one stage of a commit.
	NamedLatency = env.NamedLatency
	// InDoubtAttempt is a prepared attempt that cannot be decided now.
	InDoubtAttempt = commit.InDoubtAttempt
	// FeedStatus describes a feed on one shard.
	FeedStatus = feed.Status
	// ShardCommand is a step of a migration or of a change of the shard count.
	ShardCommand = migration.Command
	// ShardReport is the state from which package reshard derives those steps.
	ShardReport = migration.Report
)

// The concurrency modes.
const (
	ConcurrencyAdaptive   = env.ConcurrencyAdaptive
	ConcurrencyOptimistic = env.ConcurrencyOptimistic
	ConcurrencyLocking    = env.ConcurrencyLocking
)
