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
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// fullBarrierDistance separates the threshold of wire.MethodBarrierArm from the clock, so that concurrent
	// barrier reads do not advance the clock past it.
	fullBarrierDistance = 16 * wire.BarrierAlignment
	// maxBarrierLifetime limits the time from arming to release, and maxDeferralTimeout the delay of a decision.
	maxBarrierLifetime, maxDeferralTimeout = 10 * time.Second, time.Second
	// maxBarrierCount exceeds maxBarrierReadCount, so that readers cannot exclude a restore point.
	maxBarrierCount = 2 * maxBarrierReadCount
	// MaxTimestamp leaves a clock headroom to advance.
	MaxTimestamp = 3 << 61
)

// Table is a leader's side of the timestamp barrier, which wire.BarrierArmRequest describes. A barrier at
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
// barrier, and refuses the release. A client sends each request once, so all its responses come from one term.
type Table struct {
	*env.Environment
	log     *batchlog.Log
	manager *commit.Manager

	// barriers are neither released nor abandoned.
	barriers []*Barrier
	// deferrals may include attempts that have been aborted.
	deferrals []deferral
	// hasChanged is true if a barrier may have stopped deferring one of them.
	hasChanged bool
}

// NewTable returns a table without barriers.
func NewTable(e *env.Environment, log *batchlog.Log, manager *commit.Manager) *Table {
	return &Table{Environment: e, log: log, manager: manager}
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

// GetDeferralDuration returns the time for which a barrier that has ended deferred decisions.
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

// ArmBarrier adds the barrier of an arm request at a timestamp above the clock, or refuses the request and returns nil.
func (table *Table) ArmBarrier(request *env.Request, timestamp uint64, deferralTimeout time.Duration) *Barrier {
	switch {
	case table.manager.IsRecovering() && !mutation.IsActive("barrier-is-armed-during-recovery"):
		// An earlier leader may have answered a commit whose timestamp is above this clock.
		table.SendRefusal(request.ReplyTo, kv.RefusalUnavailable, 0)
		return nil
	case len(table.barriers) >= maxBarrierCount || table.findBarrier(request) != nil:
		table.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return nil
	}
	b := &Barrier{
		client: request.ReplyTo.Client, owner: request.Owner, timestamp: timestamp,
		coversAllKeys: coversAllKeys(request),
		isPrivileged:  request.GetRequiredRole() != wire.RoleRead,
		deadline:      table.Now + min(request.Timeout, maxBarrierLifetime), deferralTimeout: min(deferralTimeout, maxDeferralTimeout), deferralStart: env.Never,
	}
	if read, isRead := request.Body.(*wire.BarrierReadArmRequest); isRead {
		b.keyHashes = slices.Sorted(slices.Values(read.KeyHashes))
	}
	table.barriers = append(table.barriers, b)
	return b
}

// coversAllKeys reports whether the barrier of an arm request defers the decisions on every key.
func coversAllKeys(request *env.Request) bool {
	switch cut, isCut := request.Body.(*wire.CutArmRequest); {
	case request.GetMethod() == wire.MethodBarrierReadArm:
		return false
	case !isCut:
		return !mutation.IsActive("restore-point-defers-no-decision")
	case wire.IsReaderCut(cut.CutTimestamp):
		return !mutation.IsActive("full-barrier-defers-no-decision")
	default:
		return !mutation.IsActive("cut-defers-no-decision")
	}
}

// HandleArm arms a barrier on all keys, for a restore point.
func (table *Table) HandleArm(request *env.Request, arm *wire.BarrierArmRequest) {
	if b := table.ArmBarrier(request, table.log.GetClock()+fullBarrierDistance, arm.DeferralTimeout); b != nil {
		table.SendArmResponse(request.ReplyTo, b)
	}
}

// SendArmResponse tells the client the threshold of b.
func (table *Table) SendArmResponse(replyTo env.ReplyAddress, b *Barrier) {
	table.SendResponse(replyTo, &wire.Response{Threshold: b.timestamp, DeferralTimeout: b.deferralTimeout})
}

// HandleAdvance fixes the timestamp. Unless the barrier is privileged, the request's MinTimestamp has advanced the clock.
func (table *Table) HandleAdvance(request *env.Request, timestamp uint64) {
	b := table.findBarrier(request)
	if b == nil || b.state != barrierArmed || timestamp < b.timestamp || !IsValidTimestamp(timestamp) || !b.isPrivileged && timestamp > table.log.GetClock() {
		table.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
		return
	}
	table.log.AdvanceClock(timestamp)
	b.timestamp, b.state, table.hasChanged = timestamp, barrierAdvanced, true
	table.SendResponse(request.ReplyTo, &wire.Response{})
}

// IsValidTimestamp reports whether a barrier may have timestamp.
func IsValidTimestamp(timestamp uint64) bool {
	return timestamp <= MaxTimestamp && timestamp%wire.BarrierAlignment == 0
}

// HandleRelease resumes the deferred decisions. Its batch makes the clock and this leader's own decisions
// durable, and proves that no other leader has decided or voted since the barrier was armed.
func (table *Table) HandleRelease(request *env.Request) {
	b := table.findBarrier(request)
	if b == nil || b.state != barrierAdvanced {
		table.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
		return
	}
	table.endBarrier(b, barrierReleased)
	if mutation.IsActive("barrier-is-released-without-batch") {
		table.SendResponse(request.ReplyTo, &wire.Response{})
		return
	}
	table.log.RespondAfterBatch(request.ReplyTo, &wire.Response{})
}

// AbandonOwnedBarrier abandons the barrier of the request's owner, if it has one.
func (table *Table) AbandonOwnedBarrier(request *env.Request) {
	if b := table.findBarrier(request); b != nil {
		table.endBarrier(b, barrierAbandoned)
	}
}

// AbandonBarrier does nothing if b has already ended.
func (table *Table) AbandonBarrier(b *Barrier) { table.endBarrier(b, barrierAbandoned) }

// endBarrier does nothing if b has already ended.
func (table *Table) endBarrier(b *Barrier, state barrierState) {
	if index := slices.Index(table.barriers, b); index >= 0 {
		table.barriers, table.hasChanged = slices.Delete(table.barriers, index, index+1), true
		b.state, b.deferralDuration = state, max(table.Now-b.deferralStart, 0)
	}
}

// DeferDecision reports whether an attempt, which is ready to be decided at timestamp, must wait for a barrier. If so,
// AdvanceBarriers resumes it. The attempt keeps the timestamp, so no later barrier defers it.
func (table *Table) DeferDecision(id protocol.AttemptID, timestamp uint64, operations []kv.Operation) (isDeferred bool) {
	for _, b := range table.barriers {
		if timestamp > b.timestamp && b.coversDecision(operations) {
			b.deferralStart, b.deadline, isDeferred = min(b.deferralStart, table.Now), min(b.deadline, table.Now+b.deferralTimeout), true
		}
	}
	if isDeferred {
		table.Counters.DeferredDecisions++
		table.deferrals = append(table.deferrals, deferral{id, timestamp})
	}
	return isDeferred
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
