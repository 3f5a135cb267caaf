package hold

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// expiryInterval is the time between two groups of expiries.
	expiryInterval = 10 * time.Millisecond
	// A group grows by expiryGroupIncrease while the leader has spare capacity, and otherwise shrinks by an eighth.
	minExpiryGroupSize, maxExpiryGroupSize, expiryGroupIncrease = 16, 256, 2
	// A leader has spare capacity while no client is queued, and its transactions take at most toleratedLatencyIncrease
	// longer, or half as long again, as with the smallest groups.
	toleratedLatencyIncrease = 15 * time.Millisecond
	// maxRunningExpiryCount bounds the expiries that have started, whatever the backlog.
	maxRunningExpiryCount = 2048
	// expiryTimeout is that of a client by default. Below four times lock.MaxReturnInterval, expiries would form return groups of their own.
	expiryTimeout    = 10 * time.Second
	expiryRetryDelay = 200 * time.Millisecond
	// holdPageRowCount bounds the timers that one iteration restores.
	holdPageRowCount = 2000
)

// Expirer starts the expiry of each active hold of this shard. It decides only when a hold ends: an expiry
// is an ordinary transaction, which has no effect on a hold that has ended. See journal/holds.md.
//
// The timeout of a hold that this leader commits or extends runs on the monotonic clock. A hold of an earlier term expires
// once both the Clock and peer.Table.GetShardTime have passed its deadlines, or after one more timeout.
type Expirer struct {
	*env.Environment
	peers           *peer.Table
	rows            rowstore.Scanner
	log             *batchlog.Log
	admission       *admission.Controller
	manager         *commit.Manager
	pendingCounters *PendingCounters
	clock           leaderClock
	slotState
	parkingState

	// holdTimers has every active hold once unscanned is zero, and possibly some that ended during the scan.
	holdTimers
	runningCount int
	expansions   pool.Pool[expansion]
	// These count the looked-up reversals. They are separate, so that no client can delay the expiries.
	releaseBudget, expiryBudget flow.HoldBudget

	// The next group starts at nextGroupTime or later. groupSize is the limit of the last one.
	nextGroupTime time.Duration
	groupSize     int
	// baseLatency is that of the leader's transactions when groupSize was last at its minimum.
	baseLatency time.Duration
	// newHoldCount counts the holds since the last group. The next one may have as many expiries, so that
	// lasting overload cannot make the backlog grow.
	newHoldCount int

	// unscanned is the next page of the active rows of earlier terms and owners, with the range of all that remain. It is zero at the end.
	unscanned  rowstore.Range
	isScanning bool
}

// NewExpirer returns an expirer that will restore the timers of earlier terms from rows.
func NewExpirer(
	e *env.Environment, peers *peer.Table, rows rowstore.Scanner, log *batchlog.Log, controller *admission.Controller, manager *commit.Manager,
	counters *PendingCounters, clock *Clock, ownership *protocol.Ownership,
) *Expirer {
	return &Expirer{
		Environment: e, peers: peers, rows: rows, log: log, admission: controller, manager: manager, pendingCounters: counters,
		clock: newLeaderClock(log, clock), holdTimers: newHoldTimers(), unscanned: newActiveRowRange(),
		slotState:    slotState{ownedSlots: ownership.Slots, clockOffsets: ownership.HoldClockOffsets},
		parkingState: parkingState{parkingTimes: map[keyspace.ShardID]time.Duration{}},
	}
}

// CountHolds returns the number of active holds, and of those among them whose expiry is queued, running or parked.
func (e *Expirer) CountHolds() (activeCount, overdueCount int) {
	return len(e.numbers), e.dueCount + e.runningCount + e.countParkedTimers()
}

// CommitStep implements commit.Holds.
func (e *Expirer) CommitStep(step *lock.Step, result protocol.DecisionResult) {
	if step.Kind != kv.OperationHold && (step.Kind != kv.OperationExtendHold || !mutation.IsActive("extension-keeps-timer")) {
		e.cancelTimer(keyspace.GetHoldID(step.Key))
	}
	switch counters := e.getBatchCounters(); step.Kind {
	case kv.OperationHold:
		counters.Holds++
		e.newHoldCount++
		format.ResolveHold(&step.Operation, result.Outcome)
		e.startTimeout(step, &result)
	case kv.OperationExtendHold:
		counters.ExtendedHolds++
		e.startTimeout(step, &result)
	case kv.OperationConfirmHold:
		counters.ConfirmedHolds++
	case kv.OperationReleaseHold:
		counters.ReleasedHolds++
	default:
		counters.ExpiredHolds++
	}
}

// startTimeout sets the deadlines and the timer of a hold or extension.
func (e *Expirer) startTimeout(step *lock.Step, result *protocol.DecisionResult) {
	startTime, timeout := e.GetTime()-result.MinAge, time.Duration(step.Number)
	if mutation.IsActive("pause-shortens-hold") {
		startTime = e.Now - result.MinAge
	}
	// The steps of a decision from before format.Version4 already have their deadline.
	if result.TimeoutStart != 0 {
		e.clock.logIfDue()
		format.SetHoldDeadline(&step.Operation, result.TimeoutStart, e.getSlotClockOrigin(step.Key).Add(startTime))
	}
	e.addTimer(keyspace.GetHoldID(step.Key), timeout, startTime+timeout)
}

func newActiveRowRange() rowstore.Range {
	return rowstore.Range{
		StartKey: keyspace.ActiveHoldPrefix, EndKey: keyspace.EndedHoldPrefix, RowLimit: holdPageRowCount, ByteLimit: env.MaxPageBytes / 4, IsUrgent: true,
	}
}

// scanActiveRows alternates between both ends of the range. If IDs ascend with time, as UUIDv7 do, the holds that are
// due soonest are the newest with a short timeout and the oldest with a long one.
func (e *Expirer) scanActiveRows() {
	selection, ownedSlots := e.unscanned, e.ownedSlots
	e.isScanning, selection.Slots = true, e.VisibleSlots
	e.rows.BeginScan(selection, func(page rowstore.Page) {
		if e.isScanning = false; ownedSlots != e.ownedSlots {
			return
		}
		switch e.unscanned.IsReverse = !selection.IsReverse && !mutation.IsActive("newest-holds-are-restored-last"); {
		case page.NextKey == "":
			e.unscanned = rowstore.Range{}
		case selection.IsReverse:
			e.unscanned.EndKey = page.NextKey
		default:
			e.unscanned.StartKey = page.NextKey
		}
		for _, stored := range page.Rows {
			e.restoreTimer(stored.Key, protocol.MustDecodeStoredValue(stored.Key, stored.Value).Value)
		}
	})
}

// restoreTimer adds the timer of a hold of an earlier term, from the key and value of its active row.
func (e *Expirer) restoreTimer(key string, value []byte) {
	hold := mustDecodeActiveHold(value)
	shardTime, latestTime, _ := e.peers.GetShardTime()
	if mutation.IsActive("new-leader-trusts-the-faster-clock") {
		shardTime = latestTime
	}
	now := e.GetTime()
	delay := max(hold.Deadline.Sub(shardTime), 0)
	if hold.ClockDeadline.IsZero() {
		// The hold precedes the shard's hold clock, which has started at a wall clock.
		hold.ClockDeadline = hold.Deadline
	}
	if !mutation.IsActive("new-leader-trusts-the-wall-clocks") {
		delay = max(delay, hold.ClockDeadline.Sub(e.getSlotClockOrigin(key).Add(now)))
	}
	if !mutation.IsActive("late-clock-keeps-holds") {
		delay = min(delay, hold.Timeout)
	}
	if mutation.IsActive("new-leader-expires-holds-at-once") {
		delay = 0
	}
	e.addTimer(keyspace.GetHoldID(key), hold.Timeout, now+delay)
}

func (e *Expirer) advanceRestoration() {
	if e.releasedSlots != nil {
		e.sweepReleasedTimers()
	}
	if e.unscanned.StartKey != "" && !e.isScanning && e.peers.IsShardTimeSettled() && !mutation.IsActive("new-leader-forgets-holds") {
		e.scanActiveRows()
	}
}

// AdvanceExpiries starts the next group of expiries if it is due.
func (e *Expirer) AdvanceExpiries() {
	now := e.Now
	if e.advanceRestoration(); now >= e.getNextLogTime() {
		e.clock.logIfDue()
	}
	if e.resumeParkedTimers(); now < e.getNextGroupTime() {
		return
	}
	e.adjustGroupSize()
	e.collectDueTimers(now)
	for count := max(e.groupSize, e.newHoldCount); count > 0 && e.dueCount > 0 && e.runningCount < maxRunningExpiryCount; count-- {
		e.startExpiry(e.takeDueTimer())
	}
	e.nextGroupTime, e.newHoldCount = (now + expiryInterval).Truncate(expiryInterval), 0
}

func (e *Expirer) adjustGroupSize() {
	latency := e.admission.GetLatency()
	switch {
	case e.dueCount == 0:
		e.groupSize, e.newHoldCount = e.groupSize-expiryGroupIncrease, 0
	case e.admission.GetQueuedCount() > 0 || latency > e.baseLatency+max(toleratedLatencyIncrease, e.baseLatency/2):
		e.groupSize -= e.groupSize / 8
	default:
		e.groupSize = min(e.groupSize+expiryGroupIncrease, maxExpiryGroupSize)
	}
	// After an interval without a group, the last size says nothing about the present load.
	if e.groupSize <= minExpiryGroupSize || e.dueCount == 0 && e.Now >= e.nextGroupTime+expiryInterval {
		e.groupSize, e.baseLatency = minExpiryGroupSize, latency
	}
}

// GetNextDeadline returns the time at which AdvanceExpiries is due.
func (e *Expirer) GetNextDeadline() time.Duration {
	if e.releasedSlots != nil {
		return e.Now + time.Millisecond
	}
	return min(e.getNextGroupTime(), e.getNextLogTime())
}

func (e *Expirer) getNextGroupTime() time.Duration { return max(e.getNextDueTime(), e.nextGroupTime) }

// getNextLogTime is env.Never on a shard without holds, which then stays idle.
func (e *Expirer) getNextLogTime() time.Duration {
	if len(e.numbers) == 0 || mutation.IsActive("idle-leader-logs-no-hold-clock") {
		return env.Never
	}
	return e.clock.nextLogTime
}

// startExpiry bypasses the queues of admission, so that lasting overload cannot keep the units held.
func (e *Expirer) startExpiry(timer *holdTimer) {
	e.runningCount++
	h, holdID := e.expansions.Get(), e.getHoldID(timer)
	h.expirer, h.expiry, h.requested = e, timer, append(h.requested, kv.Operation{Kind: kv.OperationExpireHold, Key: holdID})
	e.manager.StartInternalTransaction(kv.GetExpiryID(holdID), expiryTimeout, h)
}

// finishExpiry follows every end of the expiry's transaction.
func (e *Expirer) finishExpiry(h *expansion) {
	e.runningCount--
	switch shard, isSilent := h.findSilentShard(); {
	case mutation.IsActive("refused-expiry-is-not-repeated"):
	case isSilent:
		e.parkTimer(h.expiry, shard)
	default:
		e.scheduleTimer(h.expiry, e.Now+expiryRetryDelay)
	}
}
