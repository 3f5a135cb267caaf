// Package session is the client's protocol. It is deterministic and has no I/O or goroutines, so the SDK and the
// simulator run the same code. A Session is not safe for concurrent use.
//
// Every call invokes its callback exactly once, possibly before the call returns. A callback may start further calls.
//
// A Session assembles these packages, each of which imports only packages above it:
//
//	exchange  leader discovery, retries, deadlines and the commit window
//	commit    Commit, GetOutcome and ResolveOutcome
//	bounds    GetBounds
//	feed      change feeds
//	barrier   the timestamp barrier, and lock-free reads of hot rows
//	transact  Read, Transact and read sets
//	cut       cuts, snapshots and restore points
//	scan      scans of rows and holds
//	deletion  deletion by prefix
//	watch     watches of prefixes
//
// A purchase uses only the first two.
package session

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/barrier"
	"github.com/puckett-rail/puckett/internal/core/session/bounds"
	"github.com/puckett-rail/puckett/internal/core/session/commit"
	"github.com/puckett-rail/puckett/internal/core/session/cut"
	"github.com/puckett-rail/puckett/internal/core/session/deletion"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/core/session/scan"
	"github.com/puckett-rail/puckett/internal/core/session/transact"
	"github.com/puckett-rail/puckett/internal/core/session/watch"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Session executes calls against one cluster. Most of its calls are the methods of its embedded fields.
type Session struct {
	*commit.Committer
	*bounds.Reader
	*transact.Runner
	*scan.Scanner
	*cut.Opener
	*feed.Client
	*deletion.Deleter
	*watch.Poller

	router       *exchange.Router
	barrierReads *barrier.ReadScheduler
	snapshots    *cut.Reader
}

// New returns an idle Session.
func New(config Config) *Session { return NewWithRouter(exchange.NewRouter(config)) }

// NewWithRouter returns a Session that takes over an idle router.
func NewWithRouter(router *exchange.Router) *Session {
	s := &Session{router: router, Reader: bounds.NewReader(router), barrierReads: barrier.NewReadScheduler(router), snapshots: cut.NewReader(router)}
	s.Committer, s.Runner = commit.NewCommitter(router), transact.NewRunner(router, s.barrierReads)
	s.Scanner, s.Opener = scan.NewScanner(router, s.snapshots), cut.NewOpener(s.snapshots)
	s.Client, s.Deleter = feed.NewClient(router), deletion.NewDeleter(router, s.Scanner, s.Runner)
	s.Poller = watch.NewPoller(router)
	return s
}

// Advance processes deadlines, retries and probes that are due, and returns the time at which it
// must run again. Call it after starting calls and after handling messages.
func (s *Session) Advance() (next time.Duration) {
	now := s.router.GetTime()
	s.router.AdvanceExchanges(now)
	s.barrierReads.StartDueReads(now)
	s.AdvanceWatches(now)
	s.router.AdvanceRoutes(now)
	s.SendSharedRequests()
	return min(s.router.GetDueTime(), s.barrierReads.GetDueTime(), s.GetWatchDueTime())
}

// Close ends every unfinished call as refused or unknown. Later calls are refused.
func (s *Session) Close() {
	s.router.Close()
	s.SendSharedRequests()
	s.barrierReads.StartDueReads(Never)
	s.AdvanceWatches(Never)
}

// Read is transact.Runner.Read, unless options are from AtSnapshot.
func (s *Session) Read(options Options, keys []string, done transact.ReadCallback) {
	timestamp := exchange.GetSnapshotTimestamp(options)
	if timestamp == 0 {
		s.Runner.Read(options, keys, done)
		return
	}
	s.snapshots.ReadSnapshot(s.router.NewScope(options), timestamp, keys, func(rows []kv.Row, err error) {
		if err != nil {
			done(ReadResult{AttemptCount: 1}, err)
		} else {
			done(ReadResult{Rows: rows, Timestamp: timestamp, AttemptCount: 1}, nil)
		}
	})
}

// GetKeyspace is exchange.Router.GetKeyspace.
func (s *Session) GetKeyspace() keyspace.Map { return s.router.GetKeyspace() }

// MergeKeyspace is exchange.Router.MergeKeyspace.
func (s *Session) MergeKeyspace(other keyspace.Map) { s.router.MergeKeyspace(other) }

// RefreshShardCount is exchange.Router.RefreshShardCount.
func (s *Session) RefreshShardCount(options Options, done func(error)) {
	s.router.RefreshShardCount(s.router.NewScope(options), done)
}

// PrefetchMessage is exchange.Router.PrefetchExchange.
func (s *Session) PrefetchMessage(payload []byte) { s.router.PrefetchExchange(payload) }

// HandleMessage is exchange.Router.HandleMessage.
func (s *Session) HandleMessage(from wire.Address, payload []byte) {
	s.router.HandleMessage(from, payload)
}

// HandleDisconnect is exchange.Router.HandleDisconnect.
func (s *Session) HandleDisconnect(peer wire.Address) { s.router.HandleDisconnect(peer) }

// HandleDenial is exchange.Router.HandleDenial, and ends the watches of shard.
func (s *Session) HandleDenial(shard keyspace.ShardID, reason string) {
	s.router.HandleDenial(shard, reason)
	s.FailWatches(shard, exchange.GetError(&wire.Response{Code: wire.CodeDenied, Message: reason}))
}

// GetOverload is exchange.Router.GetOverload.
func (s *Session) GetOverload(shard keyspace.ShardID, hasRefused bool) Overload {
	return s.router.GetOverload(shard, hasRefused)
}

// CountRequests is exchange.Router.CountRequests.
func (s *Session) CountRequests() int { return s.router.CountRequests() }

// RecordRefusals is exchange.Router.RecordRefusals.
func (s *Session) RecordRefusals(shard keyspace.ShardID, count uint64, timeout time.Duration) {
	s.router.RecordRefusals(shard, count, timeout)
}

// HasCallReport is exchange.Router.HasCallReport.
func (s *Session) HasCallReport() bool { return s.router.HasCallReport() }

// SendCallReport is exchange.Router.SendCallReport.
func (s *Session) SendCallReport() { s.router.SendCallReport() }
