package checker

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// checkOutcomes compares all calls of each transaction ID, and determines which request decided it.
func (c *check) checkOutcomes() {
	c.groupEvents(grouping{
		kinds: history.TransactionKinds | history.QueryKinds | 1<<history.KindBackupOutcome | 1<<history.KindFeedTransaction,
		emit: func(w *worker, emit emitter) {
			emit(w.record.TransactionID, uint64(max(w.record.Invoked, 0)), 0, directionNone)
		},
		visit: (*worker).visitTransactionID,
	})
	c.inferredSteps = make(map[history.Position]inferredStep)
	for _, w := range c.workers {
		c.answers = append(c.answers, w.newAnswers...)
		for _, inferred := range w.newInferredSteps {
			c.inferredSteps[inferred.position] = inferred
		}
	}
}

// transactionCalls is everything recorded about one transaction ID.
type transactionCalls struct {
	*worker
	// calls are in order of invocation.
	calls []history.Record
	// final is the call that first received a final answer, or nil.
	final *history.Record
}

func (w *worker) visitTransactionID(events []event) (collisions []event) {
	var backupOutcomes []history.Record
	deliveries := make([]history.Position, 0, 4)
	if len(w.callBuffer) < len(events) {
		w.callBuffer = make([]history.Record, len(events))
	}
	t := transactionCalls{worker: w, calls: w.callBuffer[:0]}
	var transactionID string
	for index, e := range events {
		call := &w.callBuffer[len(t.calls)]
		w.history.ReadRecord(e.getPosition(), call)
		if index == 0 {
			transactionID = w.copyGroupName(call.TransactionID)
		}
		switch {
		case call.TransactionID != transactionID:
			collisions = append(collisions, e)
		case call.Kind == history.KindFeedTransaction:
			deliveries = append(deliveries, call.Position)
		case call.Kind == history.KindBackupOutcome:
			call.RetainStrings()
			backupOutcomes = append(backupOutcomes, *call)
		default:
			t.calls = t.calls[:len(t.calls)+1]
			if call.Outcome.Status.IsFinal() && (t.final == nil || call.Completed < t.final.Completed) {
				t.final = call
			}
		}
	}
	// An ID that only a backup has belongs to the loading of the initial state.
	if len(t.calls) > 0 {
		t.checkCalls()
		t.checkBackupOutcomes(backupOutcomes)
	}
	t.checkFeeds(deliveries)
	return collisions
}

func (t *transactionCalls) checkCalls() {
	t.operationCount += int64(len(t.calls))
	t.checkResolutionTime()
	t.checkMajorities()
	if t.hasCall(isRefusedTransaction) {
		t.checkedCounts[PropertyRefusals]++
	}
	switch {
	case t.final == nil:
		if t.hasCall(mayHaveEffect) {
			t.unresolvedCount++
		}
		return
	case t.final.Outcome.Status == kv.StatusAborted:
		if !t.hasCall(func(call *history.Record) bool { return call.Kind == history.KindResolveOutcome }) {
			t.reportCalls(PropertyFinalOutcomes, "is aborted, but ResolveOutcome was never called")
		}
	default:
		t.checkDecision()
	}
	t.checkAnswersAgree()
}

func isRefusedTransaction(call *history.Record) bool {
	return history.TransactionKinds.Contains(call.Kind) && call.Outcome.Status == kv.StatusRefused
}

func mayHaveEffect(call *history.Record) bool {
	return history.TransactionKinds.Contains(call.Kind) && call.Outcome.Status != kv.StatusRefused && !call.IsMismatch
}

func (t *transactionCalls) hasCall(matches func(*history.Record) bool) bool {
	return t.findCall(matches) != nil
}

func (t *transactionCalls) findCall(matches func(*history.Record) bool) *history.Record {
	for index := range t.calls {
		if matches(&t.calls[index]) {
			return &t.calls[index]
		}
	}
	return nil
}

func isSameOutcome(first, second *history.Record) bool {
	a, b := &first.Outcome, &second.Outcome
	return first.Selections == second.Selections && a.Status == b.Status && a.Timestamp == b.Timestamp && a.RequestHash == b.RequestHash && a.Failure == b.Failure
}

func (t *transactionCalls) checkAnswersAgree() {
	t.checkedCounts[PropertyAtMostOnce]++
	t.checkedCounts[PropertyFinalOutcomes] += int64(len(t.calls) - 1)
	executionCount, hasChanged, isForgotten := 0, false, false
	for index := range t.calls {
		call := &t.calls[index]
		if isExecution(call) {
			executionCount++
		}
		hasChanged = hasChanged || call.Outcome.Status.IsFinal() && !isSameOutcome(call, t.final)
		isLater := call.Generator == t.final.Generator && call.Invoked > t.final.Completed
		isForgotten = isForgotten || isLater && (call.Outcome.Status == kv.StatusNotFound || call.Outcome.Status == kv.StatusPending)
	}
	switch {
	case executionCount > 1:
		t.reportCalls(PropertyAtMostOnce, fmt.Sprintf("was executed %d times", executionCount))
	case hasChanged:
		t.reportCalls(PropertyFinalOutcomes, "has final answers that disagree")
	case isForgotten:
		t.reportCalls(PropertyFinalOutcomes, "was not found or pending after its outcome was final")
	}
}

// checkDecision finds the request that was committed or rejected, and makes it a step.
func (t *transactionCalls) checkDecision() {
	decider, outcome, selections := t.findCall(isExecution), &t.final.Outcome, t.final.Selections
	if decider == nil {
		decider = t.inferDecider()
	} else {
		outcome, selections = &decider.Outcome, decider.Selections
	}
	if decider == nil {
		return
	}
	request := findRequest(decider, outcome.RequestHash)
	switch {
	case request == nil:
		t.reportCalls(PropertyAtMostOnce, "was decided by a request that this call never sent")
	case outcome.Status == kv.StatusCommitted:
		t.committedCount++
		if problem := findSelectionError(request, selections); problem != "" {
			t.reportCalls(PropertySelections, problem)
		}
		t.recordCommittedHold(request, outcome.Timestamp)
		t.inflowAssets.Add(decider.Assets, 1)
		t.addSnapshotInflow(decider.Assets, t.final.Outcome.Timestamp)
	case selections != "":
		t.reportCalls(PropertySelections, "was rejected, but has selections")
	case isValidFailure(&outcome.Failure, request):
		t.rejectedCount++
	default:
		t.reportCalls(PropertyTrueRejections, "was rejected for an operation that it does not have")
	}
	if request != nil && len(t.calls) > 1 {
		t.checkMismatchErrors(request)
		t.addAnswers(decider)
	}
}

// addAnswers records the calls that may have revealed the decision before the decider's own answer did.
func (t *transactionCalls) addAnswers(decider *history.Record) {
	for index := range t.calls {
		call := &t.calls[index]
		isLater := isExecution(decider) && call.Generator == decider.Generator && call.Completed >= decider.Completed
		if call != decider && isDecided(&call.Outcome) && !isLater {
			t.newAnswers = append(t.newAnswers, answer{callTime: getCompletion(call), decider: decider.Position})
		}
	}
}

// inferDecider handles an ID whose decision was learned only from duplicates and queries. Its
// interval runs from the first call that may have decided it to the first final answer.
func (t *transactionCalls) inferDecider() *history.Record {
	outcome := t.final.Outcome
	hasRequest := func(call *history.Record) bool { return findRequest(call, outcome.RequestHash) != nil }
	isCandidate := func(call *history.Record) bool { return mayHaveEffect(call) && hasRequest(call) }
	decider := t.findCall(isCandidate)
	if decider == nil {
		decider = t.findCall(hasRequest)
		if t.hasCall(isRefusedTransaction) {
			t.reportCalls(PropertyRefusals, fmt.Sprintf("is %v by a request that was refused", outcome.Status))
		} else {
			t.reportCalls(PropertyAtMostOnce, fmt.Sprintf("is %v by a request that no client sent or that was reported as a mismatch", outcome.Status))
		}
		if decider == nil {
			return nil
		}
	}
	interval := history.Interval{Invoked: decider.Invoked, Completed: t.final.Completed}
	if t.hasCall(func(call *history.Record) bool { return call.Generator != decider.Generator && isCandidate(call) }) {
		interval.Invoked = startOfTime
	}
	if t.final.Generator != decider.Generator {
		interval.Completed = endOfTime
	}
	t.final.RetainStrings()
	t.newInferredSteps = append(t.newInferredSteps, inferredStep{position: decider.Position, interval: interval, outcome: outcome, selections: t.final.Selections})
	return decider
}

// checkMismatchErrors compares the operations themselves, because the store's hash may be at fault.
func (t *transactionCalls) checkMismatchErrors(decided *history.Request) {
	wrongCall := t.findCall(func(call *history.Record) bool {
		if call.Kind != history.KindCommit || !isDecided(&call.Outcome) {
			return false
		}
		isSameRequest := len(decided.Reads) == 0 && slices.Equal(call.Requests[0].Operations, decided.Operations)
		return call.IsMismatch == isSameRequest
	})
	switch {
	case wrongCall == nil:
	case wrongCall.IsMismatch:
		t.reportCalls(PropertyAtMostOnce, "returned a mismatch error for the recorded operations")
	default:
		t.reportCalls(PropertyAtMostOnce, "returned the outcome of other operations without a mismatch error")
	}
}

func (t *transactionCalls) reportCalls(property Property, predicate string) {
	interval := t.calls[0].Interval
	for index := range t.calls {
		interval.Completed = max(interval.Completed, t.calls[index].Completed)
	}
	t.reportViolation(property, interval, fmt.Sprintf("transaction %q %s", t.calls[0].TransactionID, predicate), func() []string {
		var lines []string
		for index := range t.calls {
			lines = append(lines, describeCall(&t.calls[index]))
		}
		return abbreviateList(lines)
	})
}
