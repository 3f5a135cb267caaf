package verify

import "slices"

// checkOutcomes compares the answers for one ID with each other and with its order row.
func (v *verifier) checkOutcomes(t *Transaction) {
	hasEffect, final, interval := v.effectsByID[t.ID] != nil, t.GetFinalCall(), t.getInterval()
	if slices.ContainsFunc(t.Calls, func(call Call) bool { return call.Status == StatusRefused }) {
		isExecuted := hasEffect || final != nil && final.Status != StatusAborted
		v.assertProperty(PropertyRefusals, !isExecuted || interval.Start < interval.End, "a refused request was executed: %+v", t)
	}
	if final == nil {
		return
	}
	v.assertProperty(PropertyDurability, hasEffect == (final.Status == StatusCommitted), "the existence of the final order row is %t for %+v", hasEffect, t)
	for _, call := range t.Calls {
		isLater := call.Start > final.End
		switch {
		case call.Method == MethodReuse:
			v.assertProperty(PropertyDuplicates, !call.Status.IsFinal(), "other operations under a used ID got a final status: %+v", t)
		case call.Status.IsFinal():
			isEqual := call.Status == final.Status && call.Timestamp == final.Timestamp && call.FailureKey == final.FailureKey && call.FailureReason == final.FailureReason
			isEqual = isEqual && FormatSelections(call.Selections) == FormatSelections(final.Selections)
			v.assertProperty(PropertyFinalOutcomes, isEqual, "final answers differ: %+v", t)
			if isLater && call.Method == MethodCommit {
				v.assertProperty(PropertyDuplicates, call.IsDuplicate, "a repeated request is not marked as a duplicate: %+v", t)
			}
		case call.Status == StatusNotFound, call.Status == StatusPending:
			v.assertProperty(PropertyFinalOutcomes, !isLater, "%s follows a final status: %+v", call.Status, t)
		}
	}
}

// checkRejection verifies that the guard which a rejection names can have failed during a request.
func (v *verifier) checkRejection(t *Transaction) {
	call := t.GetFinalCall()
	if call == nil || call.Status != StatusRejected {
		return
	}
	interval, key := t.getInterval(), call.FailureKey
	row := v.counters[key]
	value, possible := row.byTimestamp.sumBelow(call.Timestamp), row.getPossibleRange(interval)
	var isTrue bool
	switch call.FailureReason {
	case "below_minimum":
		isTrue = possible.Lowest+t.Deltas[key] < t.ResultMinimums[key] && value+t.Deltas[key] < t.ResultMinimums[key]
	case "no_candidate":
		isTrue = t.Claim != nil && v.hasNoCandidate(t.Claim, key, call.Timestamp)
	case "bits_not_set":
		isTrue = v.hasWrongBit(t.Deltas, key, call.Timestamp)
	case "row_exists":
		isTrue = key == t.UniqueKey && possible.Highest > 0 && value > 0
	case "version_mismatch":
		laterEffects := row.effects[row.byTimestamp.countBelow(t.VersionTimestamp):]
		isTrue = t.VersionTimestamp > 0 && slices.ContainsFunc(laterEffects, func(e *effect) bool { return e.Start < interval.End })
	case "hold_not_found":
		hold := v.effectsByID[key]
		isTrue = key == t.getHoldID() && (hold == nil || hold.End > interval.Start)
	default:
		isTrue = key == t.getHoldID() && slices.ContainsFunc(v.holdEnds[key], func(end *effect) bool {
			return call.FailureReason == "hold_"+string(end.EndState) && end.Start < interval.End
		})
	}
	v.assertProperty(PropertyTrueRejections, isTrue, "the guard held: %q is %d at the timestamp, and within %v during %+v", key, value, possible, t)
}
