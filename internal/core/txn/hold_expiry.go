package txn

import (
	"cmp"
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// methodExpire marks the reply address of an expiry, which has no client.
	methodExpire wire.Method = math.MaxUint8

	// expiryInterval is the time between two groups of expiries.
	expiryInterval = 10 * time.Millisecond
	// A group grows by expiryGroupIncrease while the leader has spare capacity, and otherwise shrinks by an eighth.
	minExpiryGroupSize, maxExpiryGroupSize, expiryGroupIncrease = 16, 256, 2
	// A leader has spare capacity while no client is queued, and its transactions take at most minExpiryLatencyTarget,
	// or half as long again as with the smallest groups.
	minExpiryLatencyTarget = 10 * time.Millisecond
	// maxRunningExpiryCount bounds the expiries that have started, whatever the backlog.
	maxRunningExpiryCount = 2048
	expiryTimeout         = 5 * time.Second
	expiryRetryDelay      = 200 * time.Millisecond
	// holdPageRowCount bounds the timers that one iteration restores.
	holdPageRowCount = 2000
)

// expirer starts the expiry of each active hold of this shard. It decides only when a hold ends: an expiry
// is an ordinary transaction, which has no effect on a hold that has ended. See journal/holds.md.
//
// The timeout of a hold that this leader commits or extends runs on the monotonic clock. Only a hold of an earlier
// term depends on the wall clock, and then it lasts at most one more timeout.
type expirer struct {
	coordinator *coordinator
	// holdTimers has every active hold once scanKey is empty, and possibly some that ended during the scan.
	holdTimers
	runningCount int
	expansions   pool.Pool[holdExpansion]

	// The next group starts at nextGroupTime or later. groupSize is the limit of the last one.
	nextGroupTime time.Duration
	groupSize     int
	// baseLatency is that of the leader's transactions when groupSize was last at its minimum.
	baseLatency time.Duration
	// newHoldCount counts the holds since the last group. The next one may have as many expiries, so that
	// lasting overload cannot make the backlog grow.
	newHoldCount int

	// scanKey is the start of the next page of the active rows of earlier terms.
	scanKey    string
	isScanning bool
}

func newExpirer(c *coordinator) expirer {
	return expirer{coordinator: c, holdTimers: newHoldTimers(), scanKey: keyspace.ActiveHoldPrefix}
}

// observeStep receives each hold operation that commits on this shard.
func (e *expirer) observeStep(step *lock.Step) {
	holdID, timeout := keyspace.GetHoldID(step.Key), time.Duration(step.Number)
	if step.Kind != kv.OperationHold {
		e.cancelTimer(holdID)
	}
	switch counters := e.coordinator.log.getHoldCounters(); step.Kind {
	case kv.OperationHold:
		counters.Holds++
		e.newHoldCount++
		e.addTimer(holdID, timeout, timeout)
	case kv.OperationExtendHold:
		counters.ExtendedHolds++
		e.addTimer(holdID, timeout, timeout)
	case kv.OperationConfirmHold:
		counters.ConfirmedHolds++
	case kv.OperationReleaseHold:
		counters.ReleasedHolds++
	default:
		counters.ExpiredHolds++
	}
}

func (e *expirer) scanActiveRows() {
	e.isScanning = true
	selection := rowstore.Range{StartKey: e.scanKey, EndKey: keyspace.EndedHoldPrefix, RowLimit: holdPageRowCount, ByteLimit: maxPageBytes / 4}
	e.coordinator.loader.rows.BeginScan(selection, func(page rowstore.Page) {
		e.isScanning, e.scanKey = false, page.NextKey
		for _, stored := range page.Rows {
			e.restoreTimer(stored.Key, mustDecodeStoredValue(stored.Key, stored.Value).Value)
		}
	})
}

// restoreTimer adds the timer of a hold of an earlier term, from the key and value of its active row or extension.
func (e *expirer) restoreTimer(key string, value []byte) {
	hold := mustDecodeActiveHold(value)
	e.addTimer(keyspace.GetHoldID(key), hold.Timeout, min(max(hold.Deadline.Sub(e.coordinator.getWallClock()), 0), hold.Timeout))
}

// restoreBranchTimers follows the commit of a restored branch. Its client may have been answered in an
// earlier term, so the timeouts of its holds must not start again.
func (e *expirer) restoreBranchTimers(steps []lock.Step) {
	for index := range steps {
		if step := &steps[index]; step.Kind.HasTimeout() {
			e.cancelTimer(keyspace.GetHoldID(step.Key))
			e.restoreTimer(step.Key, step.Value)
		}
	}
}

// advanceExpiries starts the next group of expiries if it is due.
func (e *expirer) advanceExpiries() {
	now := e.coordinator.now
	if e.scanKey != "" && !e.isScanning {
		e.scanActiveRows()
	}
	if e.startDelays(now); now < e.getNextDeadline() {
		return
	}
	e.adjustGroupSize()
	e.collectDueTimers(now)
	for count := max(e.groupSize, e.newHoldCount); count > 0 && e.dueCount > 0 && e.runningCount < maxRunningExpiryCount; count-- {
		e.startExpiry(e.takeDueTimer())
	}
	e.nextGroupTime, e.newHoldCount = (now + expiryInterval).Truncate(expiryInterval), 0
}

func (e *expirer) adjustGroupSize() {
	admission := e.coordinator.admission
	latency := admission.limit.GetLatency()
	switch {
	case e.dueCount == 0:
		e.groupSize, e.newHoldCount = e.groupSize-expiryGroupIncrease, 0
	case admission.queuedCount > 0 || latency > max(minExpiryLatencyTarget, e.baseLatency*3/2):
		e.groupSize -= e.groupSize / 8
	default:
		e.groupSize = min(e.groupSize+expiryGroupIncrease, maxExpiryGroupSize)
	}
	// After an interval without a group, the last size says nothing about the present load.
	if e.groupSize <= minExpiryGroupSize || e.dueCount == 0 && e.coordinator.now >= e.nextGroupTime+expiryInterval {
		e.groupSize, e.baseLatency = minExpiryGroupSize, latency
	}
}

func (e *expirer) getNextDeadline() time.Duration {
	deadline := max(e.getNextDueTime(), e.nextGroupTime)
	if len(e.added) > 0 {
		return min(deadline, e.coordinator.now+expiryInterval)
	}
	return deadline
}

// startExpiry bypasses the queues of admission, so that lasting overload cannot keep the units held.
func (e *expirer) startExpiry(timer *holdTimer) {
	c := e.coordinator
	e.runningCount++
	t := c.newTransaction(&clientRequest{replyTo: replyAddress{method: methodExpire}, Request: wire.Request{
		TransactionID: kv.GetExpiryID(timer.holdID), Timeout: expiryTimeout, IsPinned: true,
		Owner: lock.Owner{Priority: c.getWallClock().UnixMicro(), Nonce: cmp.Or(c.lastSequence, 1)},
	}})
	t.holds = e.expansions.Get()
	t.holds.requested, t.holds.expiry = append(t.holds.requested, kv.Operation{Kind: kv.OperationExpireHold, Key: timer.holdID}), timer
	t.expandHolds()
	c.admission.startTransaction(t)
	c.locks.DispatchEvents()
}

// finishExpiry follows every end of the expiry's transaction.
func (e *expirer) finishExpiry(timer *holdTimer) {
	if e.runningCount--; !timer.isCanceled {
		e.scheduleTimer(timer, e.coordinator.now+expiryRetryDelay)
	}
}
