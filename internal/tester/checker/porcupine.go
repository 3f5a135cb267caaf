package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

// The search ends at these limits. They are counts, not times, so that the verdict is repeatable.
const (
	maxSearchNodeCount       = 5000
	maxSearchTransitionCount = 500_000
	// maxCopiedRowCount limits the memory of the states, which Porcupine keeps.
	maxCopiedRowCount = 4 << 20
)

// searchOperation is one operation for Porcupine: a step, one key of a bounds read, or a final row.
// The store's timestamps serve only as the labels of versions.
type searchOperation struct {
	step  step
	items []searchItem
	// finalRow is set instead of step.
	finalRow *history.Row
	// isReached is true once the search has tried the operation, and hasSucceeded once a state has allowed it.
	isReached, hasSucceeded bool
	// index identifies the operation in the searches of a shrinker.
	index int
}

type searchItem struct {
	key  string
	item int
}

// search is the cross-check of a set of keys that no operation connects to any other key.
type search struct {
	operations []*searchOperation
	// keyIndexes maps a key to its row in a state.
	keyIndexes      map[string]int
	initialState    []history.Row
	transitionCount int
	copiedRowCount  int
	latestFailure   *searchOperation
}

// runCrossCheck searches for a strictly serializable order without the store's timestamps. It checks
// nothing where the search exceeds its limits.
func (w *worker) runCrossCheck() {
	if len(w.nodes) > maxSearchNodeCount || w.metadata.GeneratorCount > 1 {
		return
	}
	searches, isAccessed := splitSearches(w.collectSearchOperations()), make(map[string]bool)
	for _, s := range searches {
		for key := range s.keyIndexes {
			isAccessed[key] = true
		}
	}
	isSelected := func(key string) bool { return isAccessed[key] }
	initialRows, finalRows := w.loadListedRows(history.KindInitialRow, isSelected), w.loadListedRows(history.KindFinalRow, isSelected)
	for _, s := range searches {
		for index, key := range slices.Sorted(maps.Keys(s.keyIndexes)) {
			s.keyIndexes[key] = index
			s.initialState = append(s.initialState, w.getInitialRow(initialRows, key))
			// A hold that a client ended needs no final row.
			if _, isListed := finalRows[key]; w.metadata.HasFinalState && (isListed || !history.IsHoldKey(key)) {
				s.operations = append(s.operations, &searchOperation{items: []searchItem{{key: key}}, finalRow: new(finalRows[key])})
			}
		}
		isValid := s.findOrder()
		if s.exceedsLimits() {
			continue
		}
		w.checkedCounts[PropertyCrossCheck] += int64(len(s.operations))
		if !isValid {
			w.reportSearch(s)
		}
	}
}

func (c *check) collectSearchOperations() []*searchOperation {
	return collectRecords(c, stepKinds, func(w *worker, operations []*searchOperation) []*searchOperation {
		if _, isStep := c.getStep(&w.record); !isStep {
			return operations
		}
		s := c.readStep(w.record.Position)
		var operation *searchOperation
		s.visitItems(func(key string, _ uint64, item int) {
			if operation == nil || s.Kind == history.KindBounds {
				operation = &searchOperation{step: s}
				operations = append(operations, operation)
			}
			if s.request == nil || !slices.ContainsFunc(operation.items, func(other searchItem) bool { return other.key == key }) {
				operation.items = append(operation.items, searchItem{key: key, item: item})
			}
		})
		return operations
	})
}

// splitSearches groups operations by the connected components of their keys, using union-find.
func splitSearches(operations []*searchOperation) []*search {
	parents := make(map[string]string)
	var findRoot func(key string) string
	findRoot = func(key string) string {
		if parent, found := parents[key]; found && parent != key {
			parents[key] = findRoot(parent)
			return parents[key]
		}
		return key
	}
	for _, operation := range operations {
		for _, item := range operation.items {
			parents[findRoot(item.key)] = findRoot(operation.items[0].key)
		}
	}
	var searches []*search
	rootSearches := make(map[string]*search)
	for _, operation := range operations {
		root := findRoot(operation.items[0].key)
		if rootSearches[root] == nil {
			rootSearches[root] = &search{keyIndexes: make(map[string]int)}
			searches = append(searches, rootSearches[root])
		}
		s := rootSearches[root]
		s.operations = append(s.operations, operation)
		for _, item := range operation.items {
			s.keyIndexes[item.key] = 0
		}
	}
	return searches
}

func (s *search) findOrder() bool {
	var operations []porcupine.Operation
	for index, operation := range s.operations {
		interval := operation.getInterval()
		if operation.finalRow != nil {
			// If the final rows were concurrent, each wrong order would cost a search of all their subsets.
			interval.Invoked -= time.Duration(len(s.operations) - index)
			interval.Completed = interval.Invoked
		}
		operations = append(operations, porcupine.Operation{Input: operation, Call: int64(interval.Invoked), Return: int64(interval.Completed)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init:  func() any { return s.initialState },
		Equal: func(a, b any) bool { return slices.Equal(a.([]history.Row), b.([]history.Row)) },
		Step: func(state, input, _ any) (bool, any) {
			return s.applyTransition(state.([]history.Row), input.(*searchOperation))
		},
	}, operations)
}

func (o *searchOperation) getInterval() history.Interval {
	if o.finalRow != nil {
		return history.Interval{Invoked: endOfTime, Completed: endOfTime}
	}
	return o.step.Interval
}

func (s *search) exceedsLimits() bool {
	return s.transitionCount > maxSearchTransitionCount || s.copiedRowCount > maxCopiedRowCount
}

// applyTransition returns the state after operation, without modifying state. Past the limits
// it refuses everything, which ends the search.
func (s *search) applyTransition(state []history.Row, operation *searchOperation) (isAllowed bool, next []history.Row) {
	if s.transitionCount++; s.exceedsLimits() {
		return false, nil
	}
	operation.isReached = true
	next, isCopied := state, false
	for _, item := range operation.items {
		index := s.keyIndexes[item.key]
		row := next[index]
		if !operation.applyItem(item, &row) {
			if s.latestFailure == nil || operation.getInterval().Invoked > s.latestFailure.getInterval().Invoked {
				s.latestFailure = operation
			}
			return false, nil
		}
		if row != next[index] {
			if !isCopied {
				next, isCopied = slices.Clone(state), true
				s.copiedRowCount += len(state)
			}
			next[index] = row
		}
	}
	operation.hasSucceeded = true
	return true, next
}

func (o *searchOperation) applyItem(item searchItem, row *history.Row) bool {
	if o.finalRow != nil {
		return matchRow(row, *o.finalRow)
	}
	return o.step.applyToKey(item.key, item.item, row) == nil
}

// reportSearch dates the violation by the operation at which the search stopped: the first to complete
// among those that no state allowed, unless the search did not reach one.
func (w *worker) reportSearch(s *search) {
	blockedOperation := s.latestFailure
	for _, operation := range s.operations {
		if blockedOperation == nil || !operation.hasSucceeded && operation.getInterval().Completed < blockedOperation.getInterval().Completed {
			blockedOperation = operation
		}
	}
	summary := fmt.Sprintf("no strictly serializable order exists for the %d operations connected to key %q", len(s.operations), blockedOperation.items[0].key)
	w.reportViolation(PropertyCrossCheck, blockedOperation.getInterval(), summary, func() []string { return describeCounterexample(s) })
}
