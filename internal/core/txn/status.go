package txn

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// statusListLimit bounds each list in a Status.
const statusListLimit = 10

// Counters are totals since the process started.
type Counters struct {
	// Committed, Rejected and Duplicates count the transactions coordinated here.
	Committed  uint64 `json:"committed"`
	Rejected   uint64 `json:"rejected"`
	Duplicates uint64 `json:"duplicates"`
	// OneRoundCommits is the part of Committed that was answered after one round, and Withdrawals counts
	// the attempts that gave that up.
	OneRoundCommits uint64 `json:"one_round_commits"`
	Withdrawals     uint64 `json:"withdrawals"`
	// RecoveredCommits and RecoveredAborts count the intents of earlier leaders that were decided here.
	RecoveredCommits uint64 `json:"recovered_commits"`
	RecoveredAborts  uint64 `json:"recovered_aborts"`
	// Refused counts refusals of every method, and Conflicts those caused by a stale read.
	Refused   uint64 `json:"refused"`
	Conflicts uint64 `json:"conflicts"`
	// Wounds counts attempts that were aborted for an older request and run again.
	Wounds uint64 `json:"wounds"`
	// Redirects counts transactions that moved to the shard of a hot key.
	Redirects uint64 `json:"redirects"`
	// DeferredPrepares counts the prepares that a participant deferred because they needed scarce units.
	DeferredPrepares uint64 `json:"deferred_prepares"`
	Prepares         uint64 `json:"prepares"`
	Reads            uint64 `json:"reads"`
	Batches          uint64 `json:"batches"`
	// BarrierReads counts the barriers that read rows of this shard, each for one or more reads.
	BarrierReads uint64 `json:"barrier_reads"`
	// DeferredDecisions counts the times that a barrier made a decision wait.
	DeferredDecisions uint64 `json:"deferred_decisions"`
	// Revocations and ExpiredLeases count advisory locks that were taken from their owner.
	Revocations   uint64 `json:"revocations"`
	ExpiredLeases uint64 `json:"expired_leases"`
	// BlockGrants and BlockRecalls count the escrow blocks of this shard's counters. BlockAdditions counts the
	// additions that this coordinator took from blocks, and RecoveredAdditions those of the intents of earlier leaders.
	BlockGrants        uint64 `json:"block_grants"`
	BlockRecalls       uint64 `json:"block_recalls"`
	BlockAdditions     uint64 `json:"block_additions"`
	RecoveredAdditions uint64 `json:"recovered_additions"`
	// BlockFailovers counts the blocks that this shard settled after it or their coordinator had changed its leader.
	BlockFailovers uint64 `json:"block_failovers"`
	HoldCounters
	// Resends counts repeated prepares and decisions.
	Resends           uint64 `json:"resends"`
	MalformedMessages uint64 `json:"malformed_messages"`
	// ForwardedVoteLists counts the vote lists that arrived first from a follower.
	ForwardedVoteLists uint64 `json:"forwarded_vote_lists"`
}

// InDoubtAttempt is a prepared attempt whose coordinator does not answer, or cannot finish its recovery.
type InDoubtAttempt struct {
	// Attempt is SHARD/TERM/SEQUENCE.
	Attempt     string           `json:"attempt"`
	Coordinator keyspace.ShardID `json:"coordinator"`
	AgeMillis   int64            `json:"age_ms"`
	// Keys are the rows that it blocks.
	Keys []string `json:"keys"`
}

// Status describes an engine. Only Counters, Clock, FormatVersion, CommitLatency, Stages, PreparedCount and
// DecisionCount are set on a replica that does not serve.
type Status struct {
	lock.Status
	Counters      Counters       `json:"counters"`
	Clock         uint64         `json:"clock"`
	FormatVersion format.Version `json:"format_version"`
	// CommitLatency is the time from the arrival of a transaction to its durable decision.
	CommitLatency histogram.Latency `json:"commit_latency"`
	Stages        StageLatencies    `json:"stages,omitzero"`
	// PreparedCount and DecisionCount are the applied records that have not been forgotten. The first
	// includes staged values, and the second intents.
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
	InDoubt           []InDoubtAttempt   `json:"in_doubt"`
	UnreachableShards []keyspace.ShardID `json:"unreachable_shards"`
	Feeds             []FeedStatus       `json:"feeds"`
	// FeedBlockCount is the number of batches whose entries Feeds retain.
	FeedBlockCount uint64 `json:"feed_block_count"`
}

// GetCounters returns the Counters of GetStatus, which costs more.
func (e *Engine) GetCounters() Counters { return e.counters }

// GetStatus returns a description that shares no memory with the engine.
func (e *Engine) GetStatus(now time.Duration) Status {
	status := Status{
		Counters: e.counters, Clock: e.state.clock, FormatVersion: e.GetFormatVersion(), PreparedCount: e.state.countRecords(recordPrepare) + e.state.countRecords(recordValue),
		DecisionCount: e.state.countRecords(recordDecision) + e.state.countRecords(recordIntent),
		CommitLatency: e.commitLatency, Stages: e.stages,
	}
	l := e.leader
	if l == nil {
		return status
	}
	status.Status, status.UnreachableShards = l.locks.GetStatus(statusListLimit), e.GetUnreachableShards()
	status.ActiveCount, status.QueuedCount = l.coordinator.transactions.Len(), l.admission.queuedCount
	status.Feeds, status.FeedBlockCount = e.state.feeds.listStatuses(), e.state.feeds.nextSequence-e.state.feeds.firstSequence
	status.AdmissionLimit, status.LoadingRowCount = l.admission.limit.GetLimit(), l.reader.loader.backlog.GetCount()
	expirer := &l.coordinator.expirer
	status.ActiveHoldCount, status.OverdueHoldCount = len(expirer.timers), expirer.dueCount+expirer.runningCount
	inDoubt := l.participant.listInDoubtBranches()
	slices.SortStableFunc(inDoubt, func(a, b *branch) int { return cmp.Compare(a.startTime, b.startTime) })
	status.InDoubtCount = len(inDoubt)
	for _, b := range inDoubt[:min(len(inDoubt), statusListLimit)] {
		status.InDoubt = append(status.InDoubt, InDoubtAttempt{
			Attempt: b.id.String(), Coordinator: b.id.getShard(), AgeMillis: (now - b.startTime).Milliseconds(), Keys: b.getKeys(),
		})
	}
	return status
}

// ListInDoubtIDs returns the InDoubtAttempt.Attempt of all that Status.InDoubtCount counts, so that an
// attempt which blocks several shards can be counted once.
func (e *Engine) ListInDoubtIDs() (ids []string) {
	if e.leader == nil {
		return nil
	}
	for _, b := range e.leader.participant.listInDoubtBranches() {
		ids = append(ids, b.id.String())
	}
	return ids
}

func (p *participant) listInDoubtBranches() []*branch {
	return p.branches.Select(func(b *branch) bool { return b.locks.GetDoubt() != kv.RefusalNone })
}

func (b *branch) getKeys() []string {
	var keys []string
	for index := range b.locks.Steps {
		keys = append(keys, keyspace.DescribeKey(b.locks.Steps[index].Key))
	}
	for _, read := range b.locks.Reads {
		keys = append(keys, strings.Clone(read.Key))
	}
	if transactionID, found := strings.CutPrefix(b.locks.OutcomeKey, keyspace.OutcomePrefix); found {
		keys = append(keys, "outcome of "+transactionID)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), statusListLimit)]
}
