package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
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
	// maxBarrierTimestamp leaves a clock room to advance.
	maxBarrierTimestamp = 3 << 61
)

// barrierTable is a leader's side of the timestamp barrier, which wire.MethodBarrierArm describes. A barrier at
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
type barrierTable struct {
	*environment
	log         *batchLog
	coordinator *coordinator

	// barriers are neither released nor abandoned.
	barriers []*barrier
	// deferrals may include attempts that have been aborted.
	deferrals []deferral
	// hasChanged is true if a barrier may have stopped deferring one of them.
	hasChanged bool
}

type barrierState uint8

const (
	barrierArmed barrierState = iota
	barrierAdvanced
	barrierReleased
	barrierAbandoned
)

// barrier exists only in this leader's memory.
type barrier struct {
	client wire.Address
	owner  lock.Owner
	state  barrierState
	// timestamp is a lower bound in barrierArmed.
	timestamp uint64
	// keyHashes are the sorted results of wire.HashKey for the covered keys, unless coversAllKeys.
	keyHashes     []uint64
	coversAllKeys bool
	// isPrivileged exempts the advance from the hintLimiter.
	isPrivileged bool

	deadline, deferralTimeout time.Duration
	// deferralStart is never until the barrier defers a decision. deferralDuration is set when the barrier ends.
	deferralStart, deferralDuration time.Duration
}

type deferral struct {
	id        attemptID
	timestamp uint64
}

func (b *barrier) isOwnedBy(request *clientRequest) bool {
	return b.owner == request.Owner && b.client == request.replyTo.client
}

// coversDecision reports whether the decision of t changes a covered row. Every decision writes an outcome row.
func (b *barrier) coversDecision(t *transaction) bool {
	if b.coversAllKeys {
		return true
	}
	for index := 0; index < len(t.operations) && t.failure.Reason == kv.FailureNone; index++ {
		if operation := &t.operations[index]; operation.Kind.IsWrite() {
			if _, isCovered := slices.BinarySearch(b.keyHashes, wire.HashKey(operation.Key)); isCovered {
				return true
			}
		}
	}
	return false
}

func (table *barrierTable) findBarrier(request *clientRequest) *barrier {
	if index := slices.IndexFunc(table.barriers, func(b *barrier) bool { return b.isOwnedBy(request) }); index >= 0 {
		return table.barriers[index]
	}
	return nil
}

// armBarrier adds the barrier of an arm request at a timestamp above the clock, or refuses the request and returns nil.
func (table *barrierTable) armBarrier(request *clientRequest, timestamp uint64, deferralTimeout time.Duration) *barrier {
	switch {
	case table.coordinator.recoveries.isRecovering():
		// An earlier leader may have answered a commit whose timestamp is above this clock.
		table.sendRefusal(request.replyTo, kv.RefusalUnavailable, 0)
		return nil
	case len(table.barriers) >= maxBarrierCount || table.findBarrier(request) != nil:
		table.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
		return nil
	}
	b := &barrier{
		client: request.replyTo.client, owner: request.Owner, timestamp: timestamp,
		keyHashes: slices.Sorted(slices.Values(request.KeyHashes)), coversAllKeys: request.Method != wire.MethodBarrierReadArm,
		isPrivileged: request.GetRequiredRole() != wire.RoleRead,
		deadline:     table.now + min(request.Timeout, maxBarrierLifetime), deferralTimeout: min(deferralTimeout, maxDeferralTimeout), deferralStart: never,
	}
	table.barriers = append(table.barriers, b)
	return b
}

func (table *barrierTable) handleArm(request *clientRequest) {
	if b := table.armBarrier(request, table.log.clock+fullBarrierDistance, request.DeferralTimeout); b != nil {
		table.sendArmResponse(request.replyTo, b)
	}
}

func (table *barrierTable) sendArmResponse(replyTo replyAddress, b *barrier) {
	table.sendResponse(replyTo, &wire.Response{Timestamp: b.timestamp, DeferralTimeout: b.deferralTimeout})
}

// handleAdvance fixes the timestamp. Unless the barrier is privileged, the request's MinTimestamp has advanced the clock.
func (table *barrierTable) handleAdvance(request *clientRequest) {
	b, timestamp := table.findBarrier(request), request.CutTimestamp
	if b == nil || b.state != barrierArmed || timestamp < b.timestamp || !isBarrierTimestamp(timestamp) || !b.isPrivileged && timestamp > table.log.clock {
		table.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
		return
	}
	table.log.advanceClock(timestamp)
	b.timestamp, b.state, table.hasChanged = timestamp, barrierAdvanced, true
	table.sendResponse(request.replyTo, &wire.Response{})
}

func isBarrierTimestamp(timestamp uint64) bool {
	return timestamp <= maxBarrierTimestamp && timestamp%wire.BarrierAlignment == 0
}

// handleRelease resumes the deferred decisions. Its batch makes the clock and this leader's own decisions
// durable, and proves that no other leader has decided or voted since the barrier was armed.
func (table *barrierTable) handleRelease(request *clientRequest) {
	b := table.findBarrier(request)
	if b == nil || b.state != barrierAdvanced {
		table.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
		return
	}
	table.endBarrier(b, barrierReleased)
	table.log.respondAfterBatch(request.replyTo, &wire.Response{})
}

// abandonOwnedBarrier abandons the barrier of the request's owner, if it has one.
func (table *barrierTable) abandonOwnedBarrier(request *clientRequest) {
	if b := table.findBarrier(request); b != nil {
		table.endBarrier(b, barrierAbandoned)
	}
}

// endBarrier does nothing if b has already ended.
func (table *barrierTable) endBarrier(b *barrier, state barrierState) {
	if index := slices.Index(table.barriers, b); index >= 0 {
		table.barriers, table.hasChanged = slices.Delete(table.barriers, index, index+1), true
		b.state, b.deferralDuration = state, max(table.now-b.deferralStart, 0)
	}
}

// deferDecision reports whether t, which is ready to be decided at timestamp, must wait for a barrier. If so,
// advanceBarriers calls decideIfReady again. The attempt keeps the timestamp, so no later barrier defers it.
func (table *barrierTable) deferDecision(t *transaction, timestamp uint64) (isDeferred bool) {
	for _, b := range table.barriers {
		if timestamp > b.timestamp && b.coversDecision(t) {
			b.deferralStart, b.deadline, isDeferred = min(b.deferralStart, table.now), min(b.deadline, table.now+b.deferralTimeout), true
		}
	}
	if isDeferred {
		table.counters.DeferredDecisions++
		table.deferrals = append(table.deferrals, deferral{t.id, timestamp})
		table.coordinator.admission.suspendTransaction(&t.ticket, classLockWait)
	}
	return isDeferred
}

// takeDecisionTimestamp returns the same timestamp throughout an attempt that has all the votes that it needs.
func (t *transaction) takeDecisionTimestamp() uint64 {
	if t.decisionTimestamp == 0 {
		t.decisionTimestamp = t.coordinator.log.takeTimestamp()
	}
	return t.decisionTimestamp
}

// getResolvedTimestamp returns the clock, or a lower timestamp that is below every deferred decision.
func (table *barrierTable) getResolvedTimestamp() uint64 {
	resolved := table.log.clock
	for _, d := range table.deferrals {
		resolved = min(resolved, d.timestamp-1)
	}
	return resolved
}

// advanceBarriers abandons the barriers that have timed out, and resumes the deferred decisions.
func (table *barrierTable) advanceBarriers() {
	for _, b := range slices.Backward(table.barriers) {
		if table.now >= b.deadline {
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
		if t := table.coordinator.findTransaction(d.id); t != nil && (t.intent == nil || !t.intent.isSuspended) {
			t.decideIfReady()
			table.coordinator.locks.DispatchEvents()
		}
	}
	table.deferrals = slices.Delete(table.deferrals, 0, deferralCount)
}

func (table *barrierTable) getNextDeadline() time.Duration {
	if table.hasChanged && len(table.deferrals) > 0 {
		return table.now
	}
	next := never
	for _, b := range table.barriers {
		next = min(next, b.deadline)
	}
	return next
}
