package txn

import (
	"cmp"
	"container/heap"
	"math"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// methodExpire marks the reply address of an expiry, which has no client.
	methodExpire wire.Method = math.MaxUint8

	// expiryInterval is the shortest time between two groups of expiries.
	expiryInterval = 10 * time.Millisecond
	// expiryWindow is the time over which a backlog of expiries is spread, and for which an expiry
	// yields to queued clients. It leaves the other half of the promised 2 s for the commit.
	expiryWindow = time.Second
	// minExpiryBacklog is the backlog whose pace a smaller one gets.
	minExpiryBacklog = 1600
	// maxRunningExpiryCount bounds the expiries that have started, whatever the backlog.
	maxRunningExpiryCount = 2048
	expiryTimeout         = 5 * time.Second
	expiryRetryDelay      = 200 * time.Millisecond
)

// expirer starts the expiry of each active hold of this shard. It decides only when a hold ends: an expiry
// is an ordinary transaction, which has no effect on a hold that has ended.
//
// The timeout of a hold that this leader commits runs on the monotonic clock. Only a hold of an earlier term
// depends on the wall clock, and then it lasts at most one more timeout.
type expirer struct {
	coordinator *coordinator

	// timers has every active hold once scanKey is empty, and possibly some that ended during the scan.
	// Each is in waiting, in due, or running.
	timers  map[string]*holdTimer
	waiting timerHeap
	// due is in order of dueTime, and may have canceled timers.
	due          []*holdTimer
	runningCount int
	// peakBacklog is the highest length of due since it was empty.
	peakBacklog int
	// groupTime is when the last group of expiries started.
	groupTime time.Duration

	// scanKey is the start of the next page of the active rows of earlier terms.
	scanKey    string
	isScanning bool
}

type holdTimer struct {
	holdID  string
	dueTime time.Duration
	// delay is not yet part of dueTime. The time of an input is that of its iteration's first input, which a pause
	// of the process can precede by any duration. So only advanceExpiries starts the delay.
	delay time.Duration
	// heapIndex is -1 unless the timer is waiting.
	heapIndex  int
	isCanceled bool
}

// timerHeap implements heap.Interface.
type timerHeap []*holdTimer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].heapIndex, timers[j].heapIndex = i, j
}

func (h *timerHeap) Push(element any) {
	timer, _ := element.(*holdTimer)
	timer.heapIndex, *h = len(*h), append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	timer.heapIndex, (*h)[last], *h = -1, nil, (*h)[:last]
	return timer
}

// observeStep receives each hold operation that commits on this shard.
func (e *expirer) observeStep(step *lock.Step) {
	switch holdID, counters := keyspace.GetHoldID(step.Key), &e.coordinator.counters; step.Kind {
	case kv.OperationHold:
		counters.Holds++
		e.addTimer(holdID, time.Duration(step.Number))
	case kv.OperationConfirmHold:
		counters.ConfirmedHolds++
		e.cancelTimer(holdID)
	case kv.OperationReleaseHold:
		counters.ReleasedHolds++
		e.cancelTimer(holdID)
	default:
		counters.ExpiredHolds++
		e.cancelTimer(holdID)
	}
}

func (e *expirer) addTimer(holdID string, delay time.Duration) {
	if e.timers[holdID] == nil {
		timer := &holdTimer{holdID: strings.Clone(holdID), dueTime: e.coordinator.now, delay: delay}
		e.timers[timer.holdID] = timer
		heap.Push(&e.waiting, timer)
	}
}

func (e *expirer) cancelTimer(holdID string) {
	if timer := e.timers[holdID]; timer != nil {
		delete(e.timers, holdID)
		if timer.isCanceled = true; timer.heapIndex >= 0 {
			heap.Remove(&e.waiting, timer.heapIndex)
		}
	}
}

func (e *expirer) scanActiveRows() {
	e.isScanning = true
	selection := rowstore.Range{StartKey: e.scanKey, EndKey: keyspace.EndedHoldPrefix, RowLimit: kv.MaxScanRowCount, ByteLimit: maxPageBytes / 4}
	e.coordinator.loader.rows.BeginScan(selection, func(page rowstore.Page) {
		e.isScanning, e.scanKey = false, page.NextKey
		for _, stored := range page.Rows {
			e.restoreTimer(stored.Key, mustDecodeStoredValue(stored.Key, stored.Value).Value)
		}
	})
}

// restoreTimer adds the timer of a hold of an earlier term, from the key and value of its active row.
func (e *expirer) restoreTimer(key string, value []byte) {
	hold := mustDecodeActiveHold(value)
	e.addTimer(keyspace.GetHoldID(key), min(max(hold.Deadline.Sub(e.coordinator.getWallClock()), 0), hold.Timeout))
}

// restoreBranchTimers precedes the commit of a restored branch. Its client may have been answered in an
// earlier term, so the timeout of its hold must not start again.
func (e *expirer) restoreBranchTimers(steps []lock.Step) {
	for index := range steps {
		if steps[index].Kind == kv.OperationHold {
			e.restoreTimer(steps[index].Key, steps[index].Value)
		}
	}
}

// advanceExpiries starts the next group of expiries if it is due.
func (e *expirer) advanceExpiries() {
	c := e.coordinator
	if e.scanKey != "" && !e.isScanning {
		e.scanActiveRows()
	}
	if c.now < e.getNextDeadline() {
		return
	}
	interval := expiryInterval
	if len(e.due) == 0 {
		e.peakBacklog = minExpiryBacklog
	} else {
		interval = min(c.now-e.groupTime, expiryWindow)
	}
	for len(e.waiting) > 0 && e.waiting[0].dueTime <= c.now {
		if timer := e.waiting[0]; timer.delay > 0 {
			timer.dueTime, timer.delay = c.now+timer.delay, 0
			heap.Fix(&e.waiting, 0)
		} else {
			e.due = append(e.due, timer)
			heap.Pop(&e.waiting)
		}
	}
	e.groupTime, e.peakBacklog = c.now, max(e.peakBacklog, len(e.due))
	for count := time.Duration(e.peakBacklog)*interval/expiryWindow + 1; count > 0 && len(e.due) > 0 && e.runningCount < maxRunningExpiryCount; count-- {
		timer := e.due[0]
		if c.admission.queuedCount > 0 && c.now < timer.dueTime+expiryWindow/2 {
			break
		}
		if e.due[0], e.due = nil, e.due[1:]; !timer.isCanceled {
			e.startExpiry(timer)
		}
	}
}

func (e *expirer) getNextDeadline() time.Duration {
	switch {
	case len(e.due) > 0:
		return e.groupTime + expiryInterval
	case len(e.waiting) > 0:
		return max(e.waiting[0].dueTime, e.groupTime+expiryInterval)
	default:
		return never
	}
}

// startExpiry bypasses the queues of admission, so that lasting overload cannot keep the units held.
func (e *expirer) startExpiry(timer *holdTimer) {
	c := e.coordinator
	e.runningCount++
	t := c.newTransaction(&clientRequest{replyTo: replyAddress{method: methodExpire}, Request: wire.Request{
		TransactionID: kv.GetExpiryID(timer.holdID), Timeout: expiryTimeout, IsPinned: true,
		Owner: lock.Owner{Priority: c.getWallClock().UnixMicro(), Nonce: cmp.Or(c.lastSequence, 1)},
	}})
	t.holds = &holdExpansion{requested: []kv.Operation{{Kind: kv.OperationExpireHold, Key: timer.holdID}}, expiry: timer}
	t.expandHolds()
	c.admission.startTransaction(t)
	c.locks.DispatchEvents()
}

// finishExpiry follows every end of the expiry's transaction.
func (e *expirer) finishExpiry(timer *holdTimer) {
	if e.runningCount--; !timer.isCanceled {
		timer.dueTime = e.coordinator.now + expiryRetryDelay
		heap.Push(&e.waiting, timer)
	}
}
