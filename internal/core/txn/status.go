package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// statusListLimit bounds each list in a Status.
const statusListLimit = 10

// Status describes an engine. Only Counters, Clock, FormatVersion, CommitLatency, Stages, PreparedCount,
// DecisionCount and LoadingRowCount are set on a replica that does not serve.
type Status struct {
	lock.Status
	Counters      env.Counters   `json:"counters"`
	Clock         uint64         `json:"clock"`
	FormatVersion format.Version `json:"format_version"`
	// CommitLatency is the time from the arrival of a transaction to its durable decision.
	CommitLatency histogram.Latency  `json:"commit_latency"`
	Stages        env.StageLatencies `json:"stages,omitzero"`
	// PreparedCount and DecisionCount are the applied records that have not been forgotten. The first
	// includes staged values and each member of a group, and the second intents.
	PreparedCount int `json:"prepared_count"`
	DecisionCount int `json:"decision_count"`
	// ActiveCount and QueuedCount are the transactions that this leader runs and has yet to admit.
	ActiveCount int `json:"active_count"`
	QueuedCount int `json:"queued_count"`
	// AdmissionLimit is the number of transactions that this leader currently runs at once.
	AdmissionLimit int `json:"admission_limit"`
	// LoadingRowCount is the number of rows that requests wait for the disk to read.
	LoadingRowCount int `json:"loading_row_count"`
	// ActiveHoldCount includes OverdueHoldCount, the holds whose expiry is queued or running.
	ActiveHoldCount  int `json:"active_hold_count"`
	OverdueHoldCount int `json:"overdue_hold_count"`
	InDoubtCount     int `json:"in_doubt_count"`
	// InDoubt lists the oldest in-doubt attempts.
	InDoubt           []commit.InDoubtAttempt `json:"in_doubt"`
	UnreachableShards []keyspace.ShardID      `json:"unreachable_shards"`
	Feeds             []feed.Status           `json:"feeds"`
	// FeedChunkCount is the number of batches whose entries Feeds retain.
	FeedChunkCount uint64 `json:"feed_chunk_count"`
}

// GetCounters returns the Counters of GetStatus, which costs more.
func (e *Engine) GetCounters() env.Counters { return e.env.Counters }

// GetStatus returns a description that shares no memory with the engine.
func (e *Engine) GetStatus(now time.Duration) Status {
	state := &e.state.log
	status := Status{
		Counters: e.env.Counters, Clock: state.GetClock(), FormatVersion: e.GetFormatVersion(), PreparedCount: state.CountRecords(protocol.RecordPrepare) + state.CountRecords(protocol.RecordValue) + state.CountMembers(),
		DecisionCount: state.CountRecords(protocol.RecordDecision) + state.CountRecords(protocol.RecordIntent) + state.CountRecords(protocol.RecordGroupCommits),
		CommitLatency: e.env.CommitLatency, Stages: e.env.Stages,
	}
	l := e.leader
	if l == nil {
		if e.nextLeader != nil {
			status.LoadingRowCount = e.nextLeader.loader.GetLoadCount()
		}
		return status
	}
	status.Status, status.UnreachableShards = l.locks.GetStatus(statusListLimit), e.GetUnreachableShards()
	status.ActiveCount, status.QueuedCount = l.commits.CountTransactions(), l.admission.GetQueuedCount()
	status.Feeds, status.FeedChunkCount = l.feeds.ListStatuses(now), e.state.feeds.CountChunks()
	status.AdmissionLimit, status.LoadingRowCount = l.admission.GetLimit(), l.loader.GetLoadCount()
	status.ActiveHoldCount, status.OverdueHoldCount = l.expirer.CountHolds()
	status.InDoubt, status.InDoubtCount = l.commits.ListInDoubtAttempts(now, statusListLimit)
	return status
}

// ListSlotLoads returns the recent load of each slot in use, highest first. It is empty on a replica that does not serve.
func (e *Engine) ListSlotLoads(now time.Duration) []lock.SlotLoad {
	if e.leader == nil {
		return nil
	}
	return e.leader.locks.ListSlotLoads(now)
}

// ListInDoubtIDs returns the InDoubtAttempt.Attempt of all that Status.InDoubtCount counts, so that an
// attempt which blocks several shards can be counted once.
func (e *Engine) ListInDoubtIDs() (ids []string) {
	if e.leader == nil {
		return nil
	}
	return e.leader.commits.ListInDoubtIDs()
}
