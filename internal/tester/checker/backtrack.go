package checker

import (
	"maps"
	"slices"
)

// The attempts to get past one deadline end at either limit. They are counts, not times, so that the
// verdict is repeatable.
const (
	maxBacktrackCount = 1000
	maxUndoneCount    = 1 << 24
)

// undoSpeculation undoes the moves that may have caused the last speculation to fail, and changes the
// preferences of their nodes at random. It returns false if there are none, or too many attempts failed.
func (s *scheduler) undoSpeculation() bool {
	if len(s.order) > s.furthestCount {
		s.furthestCount, s.backtrackCount, s.undoneCount = len(s.order), 0, 0
	}
	s.backtrackCount++
	reorderedNodes := s.findReorderedNodes()
	if len(reorderedNodes) == 0 || s.backtrackCount > maxBacktrackCount || s.undoneCount > maxUndoneCount {
		return false
	}
	s.totalBacktrackCount++
	scheduledCount := len(s.order)
	for _, index := range reorderedNodes {
		scheduledCount = min(scheduledCount, int(s.nodes[index].rank)-1)
	}
	for _, index := range slices.Concat(reorderedNodes, slices.Sorted(maps.Keys(s.attemptedNodes))) {
		s.searches[index].isDeferred, s.searches[index].prefersPredecessors = s.random.IntN(2) == 0, s.random.IntN(2) == 0
	}
	for ; len(s.order) > scheduledCount; s.undoneCount++ {
		s.unscheduleLastNode()
	}
	for generator, deadlines := range s.deadlines {
		for s.cursors[generator] > 0 && int(deadlines[s.cursors[generator]-1].scheduledCount) > scheduledCount {
			s.cursors[generator]--
		}
	}
	s.backupCursor = 0
	s.epoch++
	return true
}

// findReorderedNodes returns the nodes that have overtaken an unscheduled access to a key of the attempted
// nodes. After several failed attempts it extends that to the keys of those nodes, and so on.
func (s *scheduler) findReorderedNodes() []nodeIndex {
	// On a cold key the neighbouring accesses are far in the past. maxAge leaves those alone.
	const backtracksPerDistance, maxDistance, maxAge = 8, 4, 4096
	reorderedNodes, sources := make(map[nodeIndex]bool), s.attemptedNodes
	for distance := range 1 + s.backtrackCount/backtracksPerDistance%maxDistance {
		for _, index := range slices.Collect(maps.Keys(sources)) {
			for _, reference := range s.getReferences(index) {
				if reference.queueNumber == 0 {
					continue
				}
				queue := s.getQueue(reference)
				for _, a := range queue.accesses[max(int(queue.head)-distance, 0):queue.end] {
					if a.hasFlag(flagScheduled) && (distance == 0 || len(s.order)-int(s.nodes[a.node].rank) < maxAge) {
						reorderedNodes[a.node] = true
					}
				}
			}
		}
		sources = reorderedNodes
	}
	return slices.Sorted(maps.Keys(reorderedNodes))
}

func (s *scheduler) unscheduleLastNode() {
	index := s.order[len(s.order)-1]
	s.order, s.nodes[index].rank = s.order[:len(s.order)-1], unranked
	if s.nodes[index].kind == nodeBackup {
		s.nextBackup = index
	}
	for _, reference := range slices.Backward(s.getReferences(index)) {
		if reference.queueNumber == 0 {
			continue
		}
		queue := s.getQueue(reference)
		a := &queue.accesses[reference.index]
		a.setFlag(flagScheduled, false)
		queue.head = min(queue.head, reference.index)
		switch last := len(s.overwrittenStates) - 1; a.kind {
		case accessExclusive:
			queue.state, s.overwrittenStates = s.overwrittenStates[last], s.overwrittenStates[:last]
		case accessDelta:
			// A second application undoes a change of bits.
			queue.state = queue.getNextState(reference.index, queue.state)
			queue.state.value -= 2 * a.number
		default:
		}
	}
}
