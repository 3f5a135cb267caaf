package checker

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// startOfTime and endOfTime stand for an invocation or a completion that was not observed.
const (
	startOfTime time.Duration = math.MinInt64 / 2
	endOfTime   time.Duration = math.MaxInt64 / 2
)

// stepKinds are the kinds of record that can be a step.
const stepKinds = history.TransactionKinds | 1<<history.KindRead | 1<<history.KindBounds

// step is a call that has a position in the serial order: a read, a bounds read, or the request that
// decided the outcome of a transaction ID.
type step struct {
	*history.Record
	// request is set for a transaction.
	request *history.Request
	failure failureRange
}

// inferredStep replaces the answer and the interval of the call at position with those of its ID.
type inferredStep struct {
	position   history.Position
	interval   history.Interval
	outcome    kv.Outcome
	selections history.Selections
}

// isDecided reports whether outcome is the result of executing a request.
func isDecided(outcome *kv.Outcome) bool {
	return outcome.Status == kv.StatusCommitted || outcome.Status == kv.StatusRejected
}

// isExecution reports whether the store answered that this very call decided its ID.
func isExecution(call *history.Record) bool {
	return history.TransactionKinds.Contains(call.Kind) && isDecided(&call.Outcome) && !call.Outcome.IsDuplicate && !call.IsMismatch
}

// findRequest returns the last request of call that has hash, or nil.
func findRequest(call *history.Record, hash uint64) *history.Request {
	for index := len(call.Requests) - 1; index >= 0; index-- {
		if call.Requests[index].Hash == hash {
			return &call.Requests[index]
		}
	}
	return nil
}

// getStep returns the step of a record of stepKinds, if it is one. It may modify record.
func (c *check) getStep(record *history.Record) (s step, isStep bool) {
	if !history.TransactionKinds.Contains(record.Kind) {
		return step{Record: record}, true
	}
	if !isExecution(record) {
		inferred, found := c.inferredSteps[record.Position]
		if !found {
			return step{}, false
		}
		record.Interval, record.Outcome, record.Selections, record.IsMismatch = inferred.interval, inferred.outcome, inferred.selections, false
	}
	s = step{Record: record, request: findRequest(record, record.Outcome.RequestHash)}
	if s.request == nil {
		return s, false
	}
	c.setHoldTimestamps(s.request)
	if record.Outcome.Status != kv.StatusCommitted {
		s.failure = findFailure(&record.Outcome.Failure, s.request)
		s.resolveRejection()
	} else if record.Selections != "" {
		resolveCommit(s.request, record.Selections)
	}
	return s, true
}

// readStep returns the step at position, in newly allocated memory.
func (c *check) readStep(position history.Position) step {
	record := &history.Record{}
	c.history.ReadRecord(position, record)
	s, _ := c.getStep(record)
	return s
}

// visitItems calls visit for each item that constrains a key. The items of a transaction are its
// reads followed by its operations.
func (s step) visitItems(visit func(key string, timestamp uint64, item int)) {
	if s.request == nil {
		for item := range s.Entries {
			visit(s.Entries[item].Key, s.Timestamp, item)
		}
		for item := range s.Bounds {
			visit(s.Bounds[item].Key, s.Bounds[item].Timestamp, item)
		}
		return
	}
	for item := range s.request.Reads {
		visit(s.request.Reads[item].Key, s.Outcome.Timestamp, item)
	}
	for index := range s.listReversingOperations() {
		visit(s.request.Operations[index].Key, s.Outcome.Timestamp, len(s.request.Reads)+index)
	}
	for index := range s.request.Operations {
		if s.Outcome.Status == kv.StatusCommitted || s.isFailedOperation(index) {
			visit(s.request.Operations[index].Key, s.Outcome.Timestamp, len(s.request.Reads)+index)
		}
	}
}

// getItemKey returns the key of an item of the step, or of an entry of any other record.
func (s step) getItemKey(item int) string {
	switch {
	case s.Kind == history.KindBounds:
		return s.Bounds[item].Key
	case s.request == nil:
		return s.Entries[item].Key
	case item < len(s.request.Reads):
		return s.request.Reads[item].Key
	}
	return s.request.Operations[item-len(s.request.Reads)].Key
}
