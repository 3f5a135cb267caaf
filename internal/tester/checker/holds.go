package checker

import (
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

var (
	repeatedHoldEnd = &discrepancy{PropertyHolds, "a transaction extended or ended a hold that is not active in the serial order"}
	secondReversal  = &discrepancy{PropertyTrueRejections, "a transaction was rejected on the reversal of a hold that is not active in the serial order"}
	foreignReversal = &discrepancy{PropertyHolds, "a reversal changed a row that was created or replaced after the hold"}
	unendedHold     = &discrepancy{PropertyHolds, "the hold was never confirmed, released or expired"}
	wrongHoldEnd    = &discrepancy{PropertyHolds, "the hold's last state differs from the result of the committed transactions"}
)

// holdEnds lists the operations that end a hold, with the state that each leaves and the rejection that it causes.
var holdEnds = []struct {
	kind   kv.OperationKind
	state  kv.HoldState
	reason kv.FailureReason
}{
	{kv.OperationConfirmHold, kv.HoldConfirmed, kv.FailureHoldConfirmed},
	{kv.OperationReleaseHold, kv.HoldReleased, kv.FailureHoldReleased},
	{kv.OperationExpireHold, kv.HoldExpired, kv.FailureHoldExpired},
}

// applyHoldOperation is the sequential model of the row that stands for a hold.
func applyHoldOperation(row *history.Row, kind kv.OperationKind, version kv.Version) kv.FailureReason {
	if kind != kv.OperationHold && row.Kind == kv.RowAbsent {
		return kv.FailureHoldNotFound
	}
	state := kv.HoldActive
	for _, end := range holdEnds {
		if row.Value == history.GetHoldValue(end.state) {
			return end.reason
		}
		if kind == end.kind {
			state = end.state
		}
	}
	if kind != kv.OperationExtendHold {
		*row = history.Row{Kind: kv.RowBytes, Value: history.GetHoldValue(state), Version: version}
	}
	return kv.FailureNone
}

// checkHoldEnd compares the replayed hold with its last recorded state, which is optional for one that a client ended.
func (w *worker) checkHoldEnd(observed history.Row) {
	r, found := &w.replay, wrongHoldEnd
	w.checkedCounts[PropertyHolds]++
	switch {
	case r.hasFailed:
		return
	case r.row.Value == history.GetHoldValue(kv.HoldActive) && observed.Kind == kv.RowAbsent:
		found = unendedHold
	case observed.Kind == kv.RowAbsent, observed == r.row:
		return
	}
	w.reportKey(found, history.Interval{Invoked: endOfTime, Completed: endOfTime}, func() []string {
		return []string{"expected row: " + describeRow(r.row), "recorded row: " + describeRow(observed)}
	})
}

// listReversingOperations yields the index of each release or expiry whose reversal of a failed key is not after
// the failed operation. The failure is true only while their holds are active.
func (s step) listReversingOperations() iter.Seq[int] {
	return func(yield func(int) bool) {
		endIndex := 0
		for index := range s.failure.end {
			if operation := &s.request.Operations[index]; !operation.IsReversal {
				endIndex = index
			} else if s.findFailedOperation(operation.Key) >= 0 && !yield(endIndex) {
				return
			}
		}
	}
}

// committedHold has the key of the row that stands for a hold.
type committedHold struct {
	key       string
	timestamp uint64
}

func (w *worker) recordCommittedHold(request *history.Request, timestamp uint64) {
	for index := range request.Operations {
		if operation := &request.Operations[index]; operation.Kind == kv.OperationHold {
			w.committedHolds = append(w.committedHolds, committedHold{strings.Clone(operation.Key), timestamp})
		}
	}
}

// lacksHoldLookups reports whether a hold can have expired without a record. No client sends an expiry, and a run
// looks them up only after its streams.
func (c *check) lacksHoldLookups() bool {
	return c.metadata.HasExpiredHoldLookup || !c.metadata.HasFinalState && !c.metadata.HasHoldLookups
}

// mayLackExpiries is lacksHoldLookups for a history in which a hold has committed. It must follow checkOutcomes.
func (c *check) mayLackExpiries() bool {
	return c.lacksHoldLookups() && slices.ContainsFunc(c.workers, func(w *worker) bool { return len(w.committedHolds) > 0 })
}

// holdIndex has the timestamp of each committed hold. It is built only for a history with a reversal.
type holdIndex struct {
	once       sync.Once
	timestamps map[string]uint64
}

// setHoldTimestamps gives each reversal in request the timestamp of its hold. It must follow checkOutcomes.
func (c *check) setHoldTimestamps(request *history.Request) {
	var holdKey string
	for index := range request.Operations {
		operation := &request.Operations[index]
		if !operation.IsReversal {
			holdKey = operation.Key
			continue
		}
		c.holdIndex.once.Do(c.buildHoldIndex)
		operation.Version.Timestamp = c.holdIndex.timestamps[holdKey]
	}
}

func (c *check) buildHoldIndex() {
	c.holdIndex.timestamps = map[string]uint64{}
	for _, w := range c.workers {
		for _, hold := range w.committedHolds {
			c.holdIndex.timestamps[hold.key] = hold.timestamp
		}
	}
}
