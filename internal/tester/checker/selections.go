package checker

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// Each key replays alone, so a step has one operation for each key that a claim_bits or add_first depends on:
//
//   - A committed claim_bits becomes a claim of the selected units.
//   - A committed add_first becomes an add to the selected key, after an operation with IsSkipped for each earlier key.
//   - The operation that a rejection names is repeated for each key that its search has visited.
//   - A rejection has no selections. An earlier operation with a choice is repeated, with IsOptional, for each key
//     that it may have taken.

// findSelectionError describes how the selections of a commit differ from what its request permits on any rows, or returns "".
func findSelectionError(request *history.Request, selections history.Selections) string {
	remaining := slices.AppendSeq(make([]history.Selection, 0, 8), selections.List())
	requestIndex := -1
	for index := range request.Operations {
		operation := &request.Operations[index]
		if !operation.IsReversal {
			requestIndex++
		}
		switch {
		case !operation.Kind.HasSelection():
			continue
		case len(remaining) == 0 || remaining[0].OperationIndex != requestIndex:
			return fmt.Sprintf("has no selection for operation %d", requestIndex)
		case !operation.HasKey(remaining[0].Key):
			return fmt.Sprintf("has a selection for operation %d that is none of its keys", requestIndex)
		case !permitsUnits(operation, remaining[0].Units):
			return fmt.Sprintf("has a selection for operation %d with other units than it requested", requestIndex)
		}
		remaining = remaining[1:]
	}
	if len(remaining) > 0 {
		return fmt.Sprintf("has a selection for operation %d, which has no choice", remaining[0].OperationIndex)
	}
	return ""
}

func permitsUnits(operation *history.Operation, units history.Units) bool {
	if operation.Kind == kv.OperationAddFirst || operation.Units != "" {
		return units == operation.Units
	}
	firstUnit, unitCount := 0, 0
	for unit := range units.List() {
		if unitCount == 0 {
			firstUnit = unit
		}
		if unit != firstUnit+unitCount {
			return false
		}
		unitCount++
	}
	return unitCount == int(operation.Count) && isInOneGroup(firstUnit, firstUnit+unitCount-1, operation.GroupSize)
}

// resolveCommit rewrites the operations of a committed request. It tolerates the errors that findSelectionError reports.
func resolveCommit(request *history.Request, selections history.Selections) {
	for index := range request.Operations {
		if put := &request.Operations[index]; put.StoresSelections {
			put.Value, put.StoresSelections = put.Value.Append(formatStoredSelections(selections)), false
		}
	}
	index := 0
	for selection := range selections.List() {
		for index < len(request.Operations) && !request.Operations[index].Kind.HasSelection() {
			index++
		}
		if index == len(request.Operations) {
			return
		}
		if requested := request.Operations[index]; requested.Kind == kv.OperationAddFirst {
			for key := range requested.ListKeys() {
				if key == selection.Key {
					break
				}
				request.Operations = slices.Insert(request.Operations, index, history.Operation{Kind: requested.Kind, Key: key, Number: requested.Number, IsSkipped: true})
				index++
			}
			request.Operations[index].Kind = kv.OperationAdd
		}
		resolved := &request.Operations[index]
		resolved.Key, resolved.Units, resolved.OtherKeys, resolved.Count, resolved.GroupSize = selection.Key, selection.Units, "", 0, 0
		index++
	}
}

// formatStoredSelections returns what a put with StoresSelections appends. It requires keys that Go and JSON quote alike.
func formatStoredSelections(selections history.Selections) []byte {
	line, separator := append(make([]byte, 0, 128), '\n'), byte('[')
	for selection := range selections.List() {
		line, separator = strconv.AppendQuote(append(append(line, separator), `{"key":`...), selection.Key), ','
		unitSeparator := `,"units":[`
		for unit := range selection.Units.List() {
			line, unitSeparator = strconv.AppendInt(append(line, unitSeparator...), int64(unit), 10), ","
		}
		if selection.Units != "" {
			line = append(line, ']')
		}
		line = append(line, '}')
	}
	return append(line, ']')
}

// resolveRejection rewrites the operations up to the failed one, and moves s.failure with it.
func (s *step) resolveRejection() {
	operations, failure := s.request.Operations, &s.Outcome.Failure
	// Only keys with one hash tag are candidates together.
	failedTag, _ := kv.GetHashTag(failure.Key)
	isRelevant := func(operation history.Operation) bool {
		tag, _ := kv.GetHashTag(operation.Key)
		return operation.OtherKeys != "" && tag == failedTag
	}
	if !slices.ContainsFunc(operations[:s.failure.end], isRelevant) {
		return
	}
	var resolved []history.Operation
	original := s.failure
	for index, operation := range operations[:original.end] {
		if index == original.start {
			s.failure.start = len(resolved)
		}
		if !isRelevant(operation) {
			resolved = append(resolved, operation)
			continue
		}
		isFailed := index == original.start
		for key := range operations[index].ListKeys() {
			operation.IsPreferred = key == operations[index].Key
			operation.Key, operation.OtherKeys, operation.IsOptional = key, "", !isFailed
			if resolved = append(resolved, operation); isFailed && key == failure.Key && failure.Reason != kv.FailureNoCandidate {
				break
			}
		}
		s.failure.isSearch = isFailed
	}
	s.failure.end, s.request.Operations = len(resolved), slices.Concat(resolved, operations[original.end:])
}

// failureRange delimits the operations of a step that stand for the one which its rejection names. It is empty for a
// commit, and if the request has no such operation.
type failureRange struct {
	start, end int
	// isSearch is true if they are the keys of one search. Otherwise only those with the key of the first belong to it.
	isSearch bool
}

// findFailure returns the operations of a request that failure names. Those of a reversal have the operation index of their release.
func findFailure(failure *kv.Failure, request *history.Request) (found failureRange) {
	requestIndex := -1
	for index := range request.Operations {
		operation := &request.Operations[index]
		if !operation.IsReversal {
			requestIndex++
		}
		if requestIndex != failure.OperationIndex || operation.Key != failure.Key && (failure.Reason == kv.FailureNoCandidate || !operation.HasKey(failure.Key)) {
			continue
		}
		if found.end == 0 {
			found.start = index
		}
		found.end = index + 1
	}
	return found
}

// isFailedOperation reports whether the operation at index is one of s.failure.
func (s step) isFailedOperation(index int) bool {
	return index >= s.failure.start && index < s.failure.end && (s.failure.isSearch || s.request.Operations[index].Key == s.Outcome.Failure.Key)
}

// findFailedOperation returns the index of the last operation of s.failure with key, or -1.
func (s step) findFailedOperation(key string) int {
	for index := s.failure.end - 1; index >= s.failure.start; index-- {
		if s.request.Operations[index].Key == key && s.isFailedOperation(index) {
			return index
		}
	}
	return -1
}

// checkFailure requires that the operations with key fail on row, for some choice of the optional ones. failedIndex is the last.
// An earlier failure on the key suffices: escrow can prove a failure without knowing which of them is the first.
func (s step) checkFailure(key string, row history.Row, failedIndex int, isRead bool) *discrepancy {
	expectedReason := s.Outcome.Failure.Reason
	if s.failure.isSearch && failedIndex < s.failure.end-1 {
		expectedReason = kv.FailureNoCandidate
	}
	found := falseRejection
	for _, operations := range s.listChoices(key, row, s.request.Operations[:failedIndex+1]) {
		switch index, reason := s.applyOperations(new(row), key, operations, isRead); {
		case reason == failureUnknownContent:
			return unknownContent
		case reason == kv.FailureNone:
		case index < s.failure.start || reason == expectedReason:
			return nil
		default:
			found = wrongRejection
		}
	}
	return found
}

// listChoices returns operations once for each result that their optional ones can have on key. One that is not taken loses its key.
// The exact search takes its first key if it fits there. Whether it reaches a later one depends on other rows, so both count.
func (s step) listChoices(key string, row history.Row, operations []history.Operation) [][]history.Operation {
	choices := [][]history.Operation{operations}
	for index := range operations {
		if !operations[index].IsOptional || operations[index].Key != key {
			continue
		}
		var extended [][]history.Operation
		results := map[history.Row]bool{}
		for _, taken := range choices {
			omitted := slices.Clone(taken)
			omitted[index].Key = ""
			for _, choice := range [][]history.Operation{taken, omitted} {
				result := row
				failedIndex, _ := s.applyOperations(&result, key, choice[:index+1], false)
				if failedIndex == index {
					continue
				}
				if !results[result] {
					extended, results[result] = append(extended, choice), true
				}
				if operations[index].IsPreferred {
					break
				}
			}
		}
		choices = extended
	}
	return choices
}
