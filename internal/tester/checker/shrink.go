package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxShrinkTransitionCount limits the searches of one shrinker together.
	maxShrinkTransitionCount = 10 * maxSearchTransitionCount
	// maxListedWriteCount limits the writes in the counterexample of a search. The earliest are omitted.
	maxListedWriteCount = 30
)

// shrinker reduces a search that found no order to a counterexample. It removes keys, operations that
// write nothing, and operations that the search never reached. None of that can make a valid history
// invalid, so what remains contains a whole cycle.
type shrinker struct {
	*search
	totalTransitionCount int
}

// describeCounterexample lists operations of the failed search that have no valid order.
func describeCounterexample(failed *search) []string {
	for index, operation := range failed.operations {
		operation.index = index
	}
	s := &shrinker{search: failed}
	s.removeKeys()
	removeRanges(slices.DeleteFunc(s.listReached(), (*searchOperation).isWrite), func(removed []*searchOperation) bool {
		return s.tryWithout(func(operation *searchOperation, _ searchItem) bool {
			_, found := slices.BinarySearchFunc(removed, operation, func(a, b *searchOperation) int { return a.index - b.index })
			return found
		})
	})
	s.removeKeys()

	operations := s.listReached()
	slices.SortStableFunc(operations, func(a, b *searchOperation) int {
		return cmp.Compare(a.getInterval().Completed, b.getInterval().Completed)
	})
	lines := []string{"no order of these calls is valid, starting from " + describeList(s.listKeys(), func(key string) string {
		return key + " = " + describeRow(s.initialState[s.keyIndexes[key]])
	})}
	omittedCount := len(slices.DeleteFunc(slices.Clone(operations), func(o *searchOperation) bool { return !o.isWrite() })) - maxListedWriteCount
	if omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("(%d earlier writes)", omittedCount))
	}
	for _, operation := range operations {
		if operation.isWrite() && omittedCount > 0 {
			omittedCount--
		} else {
			lines = append(lines, operation.describeOperation())
		}
	}
	return lines
}

// removeRanges offers tryRemoval all elements, and both halves of each range that it refuses.
func removeRanges[T any](elements []T, tryRemoval func([]T) bool) {
	if len(elements) > 0 && !tryRemoval(elements) && len(elements) > 1 {
		removeRanges(elements[:len(elements)/2], tryRemoval)
		removeRanges(elements[len(elements)/2:], tryRemoval)
	}
}

func (s *shrinker) removeKeys() {
	removeRanges(s.listKeys(), func(removed []string) bool {
		return s.tryWithout(func(_ *searchOperation, item searchItem) bool {
			_, found := slices.BinarySearch(removed, item.key)
			return found
		})
	})
}

// tryWithout removes the selected items if the others have no valid order either.
func (s *shrinker) tryWithout(isRemoved func(*searchOperation, searchItem) bool) bool {
	if s.totalTransitionCount > maxShrinkTransitionCount {
		return false
	}
	trial := &search{keyIndexes: s.keyIndexes, initialState: s.initialState}
	for _, operation := range s.listReached() {
		items := slices.DeleteFunc(slices.Clone(operation.items), func(item searchItem) bool { return isRemoved(operation, item) })
		if len(items) > 0 {
			trial.operations = append(trial.operations, &searchOperation{index: operation.index, step: operation.step, items: items, finalRow: operation.finalRow})
		}
	}
	isInvalid := !trial.findOrder() && !trial.exceedsLimits()
	if s.totalTransitionCount += trial.transitionCount; isInvalid {
		s.search = trial
	}
	return isInvalid
}

func (s *search) listReached() []*searchOperation {
	return slices.DeleteFunc(slices.Clone(s.operations), func(operation *searchOperation) bool { return !operation.isReached })
}

func (s *search) listKeys() []string {
	keys := map[string]bool{}
	for _, operation := range s.listReached() {
		for _, item := range operation.items {
			keys[item.key] = true
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

// isWrite reports whether the operation changes the row of one of its items.
func (o *searchOperation) isWrite() bool {
	return o.step.request != nil && o.step.Outcome.Status == kv.StatusCommitted && slices.ContainsFunc(o.items, func(item searchItem) bool {
		return summarizeOperations(o.step.request.Operations, item.key).isWrite
	})
}

func (o *searchOperation) describeOperation() string {
	if o.finalRow != nil {
		return fmt.Sprintf("final row: %s = %s", o.items[0].key, describeRow(*o.finalRow))
	}
	return describeCall(o.step.Record)
}
