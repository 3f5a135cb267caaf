package simulator

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// HoldTotals sums the counters of holds.
type HoldTotals struct {
	ExtendedCount       uint64 `json:"extended_count"`
	ConfirmedCount      uint64 `json:"confirmed_count"`
	ReleasedCount       uint64 `json:"released_count"`
	ExpiredCount        uint64 `json:"expired_count"`
	FailedReversalCount uint64 `json:"failed_reversal_count"`
}

func (t *HoldTotals) addTotals(other HoldTotals) {
	t.ExtendedCount += other.ExtendedCount
	t.ConfirmedCount += other.ConfirmedCount
	t.ReleasedCount += other.ReleasedCount
	t.ExpiredCount += other.ExpiredCount
	t.FailedReversalCount += other.FailedReversalCount
}

// requestedHold is the first request with an ID that had a hold operation.
type requestedHold struct {
	operations []kv.Operation
	invoked    time.Duration
	timeout    time.Duration
}

// requestedExtension is a request with an extend_hold operation.
type requestedExtension struct {
	transactionID string
	// deadline is the earliest expiry after the request has committed.
	deadline time.Duration
}

// findDeadline returns the earliest time at which an ended hold may have expired.
func (s *Scenario) findDeadline(client *Client, holdID string) time.Duration {
	deadline, lastTimestamp := s.holds[holdID].invoked+s.holds[holdID].timeout, uint64(0)
	uncertainDeadline := time.Duration(math.MaxInt64)
	for _, extension := range s.extensions[holdID] {
		if s.statuses[extension.transactionID] != kv.StatusCommitted {
			continue
		}
		if call := client.GetOutcome(extension.transactionID); !s.expectAnswers(call) || call.Err != nil || s.hasOtherRequest[extension.transactionID] {
			uncertainDeadline = min(uncertainDeadline, extension.deadline)
		} else if call.Outcome.Timestamp > lastTimestamp {
			deadline, lastTimestamp = extension.deadline, call.Outcome.Timestamp
		}
	}
	// A deadline is stored in microseconds.
	return min(deadline, uncertainDeadline) - time.Microsecond
}

func hasRelease(operations []kv.Operation) bool {
	return slices.ContainsFunc(operations, func(operation kv.Operation) bool { return operation.Kind == kv.OperationReleaseHold })
}

// registerHold records the hold and the extensions among operations.
func (s *Scenario) registerHold(transactionID string, operations []kv.Operation) {
	hasExtension := false
	for _, operation := range operations {
		if operation.Kind == kv.OperationExtendHold {
			extension := requestedExtension{transactionID, s.GetTime() + time.Duration(operation.Number)}
			s.extensions[operation.Key], hasExtension = append(s.extensions[operation.Key], extension), true
		}
	}
	if !hasExtension {
		s.hasOtherRequest[transactionID] = true
	}
	index := slices.IndexFunc(operations, func(operation kv.Operation) bool { return operation.Kind == kv.OperationHold })
	if _, isKnown := s.holds[transactionID]; index >= 0 && !isKnown {
		s.holds[transactionID] = requestedHold{operations, s.GetTime(), time.Duration(operations[index].Number)}
	}
}

// awaitHoldEnds requires every committed hold to end within its timeout and recoveryTimeout, and records how.
func (s *Scenario) awaitHoldEnds() {
	if len(s.holds) == 0 {
		return
	}
	client, start := s.AddClient(0), s.GetTime()
	for _, holdID := range s.transactionIDs {
		hold, isHold := s.holds[holdID]
		for isHold && s.statuses[holdID] == kv.StatusCommitted {
			call := client.GetOutcome(holdID)
			if s.AwaitCalls(call); errors.Is(call.Err, session.ErrIDExpired) {
				call.Outcome = s.archive.getOutcome(holdID)
				s.registerCommit(holdID, call.Outcome)
			}
			// Another request may have committed with the ID.
			if !s.expectAnswers(call) || call.Outcome.Hold == nil {
				break
			}
			if call.Outcome.Hold.State.IsFinal() {
				if !s.HasClockJump() {
					hold.invoked = s.findDeadline(client, holdID)
				}
				s.recorder.RecordHoldEnd(&history.OutcomeQuery{Interval: call.interval, TransactionID: holdID, Outcome: call.Outcome}, hold.invoked, history.Assets{})
				break
			}
			if s.RunFor(max(pollInterval, hold.timeout/4)); s.GetTime() > start+hold.timeout*5/4+recoveryTimeout {
				s.Fail(fmt.Errorf("liveness: hold %s with timeout %v is %+v at %v after healing", holdID, hold.timeout, call.Outcome.Hold, s.GetTime()-start))
			}
		}
	}
}

// enableHolds adds the calls of holds to the workload, and sometimes makes the nodes' wall clocks wrong.
func (r *run) enableHolds() {
	r.workload.hasHolds = true
	// The end of this hold races with its expiry.
	checkOut := func(w *workload, client *Client) *Call {
		holdID, call := w.getNextTransactionID(), w.startHold(client)
		call.onDone = func() {
			r.ScheduleAction(r.drawDuration(r.holds[holdID].timeout*5/4), func() {
				if client.IsRunning() && !r.isHealing {
					w.endHolds(client, holdID)
				}
			})
		}
		return call
	}
	r.workload.kinds = append(r.workload.kinds, checkOut, checkOut, checkOut, (*workload).startHold, (*workload).endRecentHolds, (*workload).lookUpHold)
	if r.random.IntN(3) == 0 {
		for _, node := range r.GetNodes() {
			node.SetWallClockOffset(simcluster.DrawOne(r.random, 0, 300*time.Millisecond, time.Hour, -time.Hour))
		}
	}
}

// startWithOperations commits operations, sometimes together with reads.
func (w *workload) startWithOperations(client *Client, operations []kv.Operation) *Call {
	w.scenario.registerHold(w.getNextTransactionID(), operations)
	if w.random.IntN(5) > 0 {
		return w.startCommit(client, operations...)
	}
	return w.startTransact(client, w.drawKeys(2, stockPrefix, walletPrefix), func([]kv.Row) []kv.Operation { return operations })
}

// drawHold returns the operations of a hold with the next ID. Other calls delete and replace the mixed rows.
func (w *workload) drawHold() (operations []kv.Operation) {
	if w.drawHeldOperations != nil && w.random.IntN(4) > 0 {
		operations = w.drawHeldOperations()
	} else {
		operations = w.drawHeldAdditions()
	}
	operations = slices.Insert(operations, w.random.IntN(len(operations)+1), kv.Hold(w.drawHoldTimeout()))
	w.holdIDs = append(w.holdIDs, w.getNextTransactionID())
	return operations
}

func (w *workload) drawHeldAdditions() (operations []kv.Operation) {
	for range 1 + w.random.IntN(3) {
		addition := kv.Add(w.drawKey(stockPrefix), w.drawDelta())
		operations = append(operations, simcluster.DrawOne(w.random, addition, addition, kv.AddOrCreate(w.drawKey(mixedPrefix), w.drawDelta(), -3, 6)))
	}
	if w.random.IntN(3) == 0 {
		operations = append(operations, kv.Put(w.drawKey(mixedPrefix), w.newMixedValue()))
	}
	return operations
}

func (w *workload) drawHoldTimeout() time.Duration {
	return simcluster.DrawOne(w.random, time.Millisecond, 20*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second)
}

func (w *workload) startHold(client *Client) *Call {
	return w.startWithOperations(client, w.drawHold())
}

func (w *workload) drawHoldID(client *Client) string {
	if len(w.holdIDs) == 0 {
		w.startHold(client)
	}
	return drawRecent(w.random, w.holdIDs)
}

// endRecentHolds selects holds that may be running or have ended.
func (w *workload) endRecentHolds(client *Client) *Call {
	return w.endHolds(client, []string{w.drawHoldID(client), w.drawHoldID(client)}[w.random.IntN(2):]...)
}

// endHolds confirms, releases or extends holds, and then looks up the first. The transaction may also take the
// released units, or be a hold itself.
func (w *workload) endHolds(client *Client, holdIDs ...string) *Call {
	var operations []kv.Operation
	holdIDs = slices.Compact(holdIDs)
	for _, holdID := range holdIDs {
		operations = append(operations, simcluster.DrawOne(w.random, kv.ConfirmHold(holdID), kv.ReleaseHold(holdID), kv.ExtendHold(holdID, w.drawHoldTimeout())))
	}
	switch w.random.IntN(4) {
	case 0:
		operations = append(operations, w.drawHold()...)
	case 1:
		operations = slices.Insert(operations, w.random.IntN(len(operations)+1), kv.Add(w.drawKey(stockPrefix), w.drawDelta()))
	}
	call := w.startWithOperations(client, operations)
	call.onDone = func() {
		if client.IsRunning() && call.Err == nil {
			client.GetOutcome(holdIDs[0])
		}
	}
	return call
}

func (w *workload) lookUpHold(client *Client) *Call { return client.GetOutcome(w.drawHoldID(client)) }
