// Package barrier is a leader's side of the timestamp barrier, and of the reads of a few rows as of its timestamp.
package barrier

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxBarrierLifetime limits the time from arming to release, and maxDeferralTimeout the delay of a decision.
	maxBarrierLifetime, maxDeferralTimeout = 10 * time.Second, time.Second
	// MaxTimestamp leaves a clock headroom to advance.
	MaxTimestamp = 3 << 61
)

// Table is a leader's side of the timestamp barrier. A Runner or the client of a cut sends its three rounds. A barrier at
// timestamp S makes the rows that it covers, as of S, a state of the strict serial order. See journal/barrier.md.
//
// Timestamps order conflicting transactions, but not the others. Without a barrier, this could happen:
//
//  1. The clock of shard A passes S. That of shard B has not yet.
//  2. A client commits T1 on A, above S, and receives the answer.
//  3. It then commits T2 on B, below S. The rows as of S have T2 without T1.
//
// So a coordinator defers each decision above S that writes a covered key until all clocks have passed S. The
// attempt keeps its locks meanwhile, so no other transaction can reveal it, and all others proceed.
//
// A leader that decides such an attempt earlier, after a timeout or because it is new, does not have the
// barrier, and refuses the release. All responses of a shard must come from one term.
type Table struct {
	*env.Environment
	peers   *peer.Table
	log     *batchlog.Log
	manager *commit.Manager

	// barriers are neither released nor abandoned.
	barriers []*Barrier
	// shared has the latest barriers of Runners, by their sequence modulo its length.
	shared [maxRunningCount]sharedBarrier
	// deferrals may include attempts that have been aborted.
	deferrals []deferral
	// hasChanged is true if a barrier may have stopped deferring one of them.
	hasChanged bool
}

// NewTable returns a table without barriers.
func NewTable(e *env.Environment, peers *peer.Table, log *batchlog.Log, manager *commit.Manager) *Table {
	return &Table{Environment: e, peers: peers, log: log, manager: manager}
}

type barrierState uint8

const (
	barrierArmed barrierState = iota
	barrierAdvanced
	barrierReleased
	barrierAbandoned
)

// Barrier exists only in this leader's memory.
type Barrier struct {
	// client and owner are set for the barrier of a cut.
	client wire.Address
	owner  lock.Owner
	state  barrierState
	// timestamp is a lower bound in barrierArmed.
	timestamp uint64
	// keyHashes are the sorted results of wire.HashKey for the covered keys, unless coversAllKeys.
	keyHashes     []uint64
	coversAllKeys bool
	// isPrivileged exempts the advance from the limit on how fast clients advance the clock.
	isPrivileged bool

	deadline, deferralTimeout time.Duration
	// deferralStart is never until the barrier defers a decision. deferralDuration is set when the barrier ends.
	deferralStart, deferralDuration time.Duration
}

type deferral struct {
	id        protocol.AttemptID
	timestamp uint64
}

// GetOwner returns the owner of the arm request.
func (b *Barrier) GetOwner() lock.Owner { return b.owner }

// IsReleasedAt reports whether the barrier has succeeded at timestamp.
func (b *Barrier) IsReleasedAt(timestamp uint64) bool {
	return b.state == barrierReleased && b.timestamp == timestamp
}

// IsAbandoned reports whether the barrier has failed.
func (b *Barrier) IsAbandoned() bool { return b.state == barrierAbandoned }

// GetDeferralDuration returns the time for which a barrier that has ended deferred decisions. It omits any time beyond the
// deferral timeout, in which the leader did not run and would have decided nothing without the barrier either.
func (b *Barrier) GetDeferralDuration() time.Duration { return b.deferralDuration }

// IsOwnedBy reports whether request has the owner and the client of the arm request.
func (b *Barrier) IsOwnedBy(request *env.Request) bool {
	return b.owner == request.Owner && b.client == request.ReplyTo.Client
}

// coversDecision reports whether a decision that applies operations changes a covered row. Every decision writes an outcome row.
func (b *Barrier) coversDecision(operations []kv.Operation) bool {
	if b.coversAllKeys {
		return true
	}
	for index := range operations {
		if operation := &operations[index]; operation.Kind.IsWrite() {
			if _, isCovered := slices.BinarySearch(b.keyHashes, wire.HashKey(operation.Key)); isCovered && !mutation.IsActive("barrier-read-defers-no-decision") {
				return true
			}
		}
	}
	return false
}

func (table *Table) findBarrier(request *env.Request) *Barrier {
	if index := slices.IndexFunc(table.barriers, func(b *Barrier) bool { return b.IsOwnedBy(request) }); index >= 0 {
		return table.barriers[index]
	}
	return nil
}

// mayArmBarrier is false while an earlier leader may have answered a commit whose timestamp is above this clock.
func (table *Table) mayArmBarrier() bool {
	return !table.manager.IsRecovering() || mutation.IsActive("barrier-is-armed-during-recovery")
}

// addBarrier requires a threshold above the clock.
func (table *Table) addBarrier(threshold uint64, lifetime, deferralTimeout time.Duration) *Barrier {
	b := &Barrier{
		timestamp: threshold, deadline: table.Now + min(lifetime, maxBarrierLifetime),
		deferralTimeout: min(deferralTimeout, maxDeferralTimeout), deferralStart: env.Never,
	}
	table.barriers = append(table.barriers, b)
	return b
}

// ArmCutBarrier adds the barrier of a cut at a timestamp above the clock, or refuses the request and returns nil.
func (table *Table) ArmCutBarrier(request *env.Request, arm *wire.CutArmRequest) *Barrier {
	switch {
	case !table.mayArmBarrier():
		table.SendRefusal(request.ReplyTo, kv.RefusalUnavailable, 0)
		return nil
	case table.findBarrier(request) != nil:
		table.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return nil
	}
	b := table.addBarrier(arm.CutTimestamp, request.Timeout, arm.DeferralTimeout)
	b.client, b.owner, b.isPrivileged = request.ReplyTo.Client, request.Owner, !wire.IsReaderCut(arm.CutTimestamp)
	b.coversAllKeys = b.isPrivileged && !mutation.IsActive("cut-defers-no-decision") || !b.isPrivileged && !mutation.IsActive("full-barrier-defers-no-decision")
	return b
}

// SendArmResponse tells the client the threshold of b.
func (table *Table) SendArmResponse(replyTo env.ReplyAddress, b *Barrier) {
	table.SendResponse(replyTo, &wire.Response{Threshold: b.timestamp})
}

// HandleAdvance fixes the timestamp of a cut's barrier. Unless that is privileged, the request's MinTimestamp has advanced the clock.
func (table *Table) HandleAdvance(request *env.Request, timestamp uint64) {
	if b := table.findBarrier(request); b == nil || !b.isPrivileged && timestamp > table.log.GetClock() || !table.advanceBarrier(b, timestamp) {
		table.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
	} else {
		table.SendResponse(request.ReplyTo, &wire.Response{})
	}
}

func (table *Table) advanceBarrier(b *Barrier, timestamp uint64) (isAccepted bool) {
	if b.state != barrierArmed || timestamp < b.timestamp || !IsValidTimestamp(timestamp) {
		return false
	}
	table.log.AdvanceClock(timestamp)
	b.timestamp, b.state, table.hasChanged = timestamp, barrierAdvanced, true
	return true
}

// IsValidTimestamp reports whether a barrier may have timestamp.
func IsValidTimestamp(timestamp uint64) bool {
	return timestamp <= MaxTimestamp && timestamp%wire.BarrierAlignment == 0
}

// HandleRelease releases the barrier of a cut.
func (table *Table) HandleRelease(request *env.Request) {
	b, replyTo := table.findBarrier(request), request.ReplyTo
	if b == nil || b.state != barrierAdvanced {
		table.SendRefusal(replyTo, kv.RefusalConflict, 0)
		return
	}
	table.releaseBarrier(b, replyTo, func() { table.SendResponse(replyTo, &wire.Response{}) })
}

// releaseBarrier resumes the deferred decisions. It calls confirm once it is certain that no other leader has decided
// or voted since b was armed, and that every later one begins above its timestamp.
func (table *Table) releaseBarrier(b *Barrier, replyTo env.ReplyAddress, confirm func()) {
	if table.endBarrier(b, barrierReleased); mutation.IsActive("barrier-is-released-without-confirmation") {
		confirm()
	} else {
		table.log.RunAfterConfirmation(replyTo, 0, confirm)
	}
}

// AbandonOwnedBarrier abandons the barrier of the request's owner, if it has one.
func (table *Table) AbandonOwnedBarrier(request *env.Request) {
	if b := table.findBarrier(request); b != nil {
		table.endBarrier(b, barrierAbandoned)
	}
}

// AbandonBarrier does nothing if b is nil or has already ended.
func (table *Table) AbandonBarrier(b *Barrier) { table.endBarrier(b, barrierAbandoned) }

// endBarrier does nothing if b has already ended.
func (table *Table) endBarrier(b *Barrier, state barrierState) {
	if index := slices.Index(table.barriers, b); index >= 0 {
		table.barriers, table.hasChanged = slices.Delete(table.barriers, index, index+1), true
		b.state, b.deferralDuration = state, min(max(table.Now-b.deferralStart, 0), b.deferralTimeout)
	}
}

// DeferDecision reports whether an attempt, which is ready to be decided at timestamp, must wait for a barrier. If so,
// AdvanceBarriers resumes it. The attempt keeps the timestamp, so no later barrier defers it. isLongWait is true if the
// barrier covers all keys, because only such a deferral may outlast a few vote delays.
func (table *Table) DeferDecision(id protocol.AttemptID, timestamp uint64, operations []kv.Operation) (isDeferred, isLongWait bool) {
	for _, b := range table.barriers {
		if timestamp > b.timestamp && b.coversDecision(operations) {
			b.deferralStart, b.deadline, isDeferred = min(b.deferralStart, table.Now), min(b.deadline, table.Now+b.deferralTimeout), true
			isLongWait = isLongWait || b.coversAllKeys || mutation.IsActive("deferred-decision-leaves-the-limit")
		}
	}
	if isDeferred {
		table.Counters.DeferredDecisions++
		table.deferrals = append(table.deferrals, deferral{id, timestamp})
	}
	return isDeferred, isLongWait
}

// GetResolvedTimestamp returns the clock, or a lower timestamp that is below every deferred decision.
func (table *Table) GetResolvedTimestamp() uint64 {
	resolved := table.log.GetClock()
	for _, d := range table.deferrals {
		if !mutation.IsActive("feed-resolves-past-deferred-decision") {
			resolved = min(resolved, d.timestamp-1)
		}
	}
	return resolved
}

// AdvanceBarriers abandons the barriers that have timed out, and resumes the deferred decisions.
func (table *Table) AdvanceBarriers() {
	for _, b := range slices.Backward(table.barriers) {
		if mutation.IsActive("barrier-survives-its-deferral-timeout") && table.Now >= b.deadline && b.deferralStart != env.Never {
			b.keyHashes, b.coversAllKeys, b.deferralStart, b.deadline, table.hasChanged = nil, false, env.Never, table.Now+time.Second, true
		}
		if table.Now >= b.deadline {
			table.endBarrier(b, barrierAbandoned)
		}
	}
	if !table.hasChanged {
		return
	}
	table.hasChanged = false
	// A decision can seal a batch, whose resolved timestamp must respect the remaining deferrals.
	deferralCount := len(table.deferrals)
	for _, d := range table.deferrals {
		table.manager.ResumeDecision(d.id)
	}
	table.deferrals = slices.Delete(table.deferrals, 0, deferralCount)
}

// GetNextDeadline returns the time at which AdvanceBarriers is due.
func (table *Table) GetNextDeadline() time.Duration {
	if table.hasChanged && len(table.deferrals) > 0 {
		return table.Now
	}
	next := env.Never
	for _, b := range table.barriers {
		next = min(next, b.deadline)
	}
	return next
}
