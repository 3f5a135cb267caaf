package runner

import (
	"errors"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// holdEndSuffix follows a checkout stream's name in that of the statistics of its confirmations and releases.
	holdEndSuffix = " ends"
	// A node's monotonic clock may gain expiryTolerance and 1/clockDriftDivisor of a hold's timeout on the generator's.
	// NTP changes the rate of each by up to 500 ppm.
	expiryTolerance, clockDriftDivisor = 50 * time.Millisecond, 1000
)

// unendedHold is a checkout whose hold may have committed, and which no answer has shown to be ended.
type unendedHold struct {
	number  workload.RequestNumber
	arrival time.Duration
}

// hasExactClocks reports whether all nodes read the same wall clock throughout the run.
func (r *run) hasExactClocks() bool {
	return r.ClusterFile == "" && !slices.ContainsFunc(r.plan.Faults, func(fault workload.Fault) bool { return fault.Kind == workload.FaultClockSkew })
}

func getLongestHoldTimeout(plan *workload.Plan) (longest time.Duration) {
	for index := range plan.Streams {
		if stream := &plan.Streams[index]; stream.Kind == workload.KindCheckout {
			longest = max(longest, stream.GetHoldTimeout(stream.Start))
		}
	}
	return longest
}

func (s *statistics) getHolds(c *call) *report.Holds {
	return &s.streams[c.request.Number.GetStreamIndex()].Holds
}

// continueCheckout follows the last answer to a scheduled transaction of a checkout.
func (w *worker) continueCheckout(c *call) {
	request, status, totals := &c.request, c.outcome.Status, w.statistics.getHolds(c)
	if !request.IsHoldEnd() {
		c.holdArrival = c.dueTime
	}
	switch {
	case request.IsHoldEnd() && status == kv.StatusCommitted && request.CreatesOrder():
		totals.Confirmed++
	case request.IsHoldEnd() && status == kv.StatusCommitted:
		totals.Released++
	case !request.IsHoldEnd() && status == kv.StatusCommitted && request.Checkout.End != workload.EndByExpiry:
		w.unansweredCount++
		w.pendingEnds.addEnd(unendedHold{request.Number, c.holdArrival}, c.interval.Completed+request.Checkout.PaymentDelay, workload.ParseAssignments(c.outcome.Selections))
	case request.IsHoldEnd(), status == kv.StatusCommitted, status == kv.StatusUnknown, status == kv.StatusRefused && request.IsDuplicated:
		w.unendedHolds.PushBack(unendedHold{request.Number, c.holdArrival})
	}
}

// submitHoldLookups asks how the holds ended, once each of the worker's transactions has its outcome.
func (w *worker) submitHoldLookups(now time.Duration) error {
	for w.liveCount == w.lookupCount && w.lookupCount < maxResolvingCount && w.unendedHolds.Len() > 0 {
		hold := w.unendedHolds.PopFront()
		c := w.acquireCall(roleHoldLookup, now)
		if err := w.generator.GenerateRequest(w.clock.getRequestKey(hold.number, hold.arrival), &c.request); err != nil {
			return err
		}
		w.lookupCount++
		c.holdArrival, c.dueTime = hold.arrival, max(now, hold.arrival+c.request.Stream.GetHoldTimeout(hold.arrival))
		w.delayCall(c)
	}
	return nil
}

// processHoldLookup records the end of a hold, or repeats the lookup. The checker reports a hold without an end.
func (w *worker) processHoldLookup(c *call) {
	hold, status := c.outcome.Hold, c.outcome.Status
	switch {
	case hold != nil && hold.State.IsFinal():
		w.recordHoldEnd(c)
	case w.hasOutcomeRetention && errors.Is(c.err, client.ErrIDExpired):
		w.recorder.RecordExpiredHoldLookup()
	case (hold != nil || !status.IsFinal() && status != kv.StatusNotFound) && !w.isAbandoned.Load():
		c.dueTime = c.interval.Invoked + resolveInterval
		w.delayCall(c)
		return
	}
	w.lookupCount--
	w.releaseCall(c)
}

func (w *worker) recordHoldEnd(c *call) {
	hold, totals, timeout := c.outcome.Hold, w.statistics.getHolds(c), c.request.Stream.GetHoldTimeout(c.holdArrival)
	// The timeout runs on monotonic clocks, so this holds whatever the wall clocks show.
	earliestExpiry := c.holdArrival + max(timeout-expiryTolerance-timeout/clockDriftDivisor, 0)
	c.request.Assignments, w.recordedRequest = workload.ParseAssignments(c.outcome.Selections), &c.request
	lookup := history.OutcomeQuery{Interval: c.interval, TransactionID: c.request.ID.String(), Outcome: c.outcome}
	w.recorder.RecordHoldEnd(&lookup, earliestExpiry, history.Assets{Seats: c.request.CountSeats()})
	switch hold.State {
	case kv.HoldConfirmed:
		totals.Confirmed++
	case kv.HoldReleased:
		totals.Released++
	default:
		totals.Expired++
		totals.FailedReversals += int64(len(hold.FailedReversals))
		if w.hasExactClocks {
			totals.AddExpiryDelay(report.ToMilliseconds(hold.ExpiryTime.Sub(hold.Deadline)))
		}
	}
}
