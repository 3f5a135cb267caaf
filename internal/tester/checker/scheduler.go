package checker

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

// The store's timestamps are a valid serial order, but not one that agrees with real time. The
// scheduler repairs that. It takes the nodes in the order of their deadlines, and ranks each after
// as many of its predecessors by timestamp as have been invoked. A node may overtake the others if
// it does not conflict with them, and if they all stay valid.
//
// The order in which the store really decided the nodes is such a schedule, so a correct store always
// has one. The history does not say which additions were undecided at the same time, however, so the
// scheduler sometimes speculates, and backtracks if that fails.

// move says what it takes to rank a node next.
type move uint8

const (
	// moveInOrder overtakes no access.
	moveInOrder move = iota
	// moveSafe overtakes only accesses to which that makes no difference.
	moveSafe
	// moveForced also overtakes accesses that have not been invoked.
	moveForced
	// moveSpeculative also overtakes accesses that could have gone first.
	moveSpeculative
	moveInvalid
)

// dependency is the unscheduled predecessor that makes a move worse than moveSafe.
type dependency struct {
	node nodeIndex
	// reference is the access of the node that would move. It is zero if either node is a backup.
	reference accessReference
	// isRequired is true if no other predecessor can make the move valid.
	isRequired bool
}

// nodeSearch is the scheduler's state of one node.
type nodeSearch struct {
	// An attempt to schedule the node failed in epoch, and would fail again until blocker is invoked.
	epoch   uint32
	blocker nodeIndex
	// isDeferred makes the node the last choice, and prefersPredecessors makes it overtake as little as
	// possible. Backtracking draws both at random.
	isDeferred, prefersPredecessors bool
}

type scheduler struct {
	*check
	*accessTable
	searches []nodeSearch
	// order has the scheduled nodes, and overwrittenStates what their exclusive accesses replaced.
	order             []nodeIndex
	overwrittenStates []rowState
	// cursors has the index of each generator's first deadline whose node is unscheduled, and times its time.
	cursors []int
	times   []time.Duration
	// nextBackup is the first unscheduled backup. The transactions in it up to backupCursor are scheduled.
	nextBackup, backupCursor nodeIndex
	epoch                    uint32
	// attemptedNodes are those that the current speculation has tried.
	attemptedNodes map[nodeIndex]bool

	// record is that of the latest modelled access.
	record history.Record

	random *rand.Rand
	// backtrackCount counts the attempts to schedule more than furthestCount nodes, and undoneCount the
	// moves that they undid.
	backtrackCount, undoneCount, furthestCount int
}

// rankNodes gives every node a rank. If it finds no order that agrees with real time, it reports a
// cycle, ranks the remaining nodes by timestamp and returns false.
func (c *check) rankNodes(table *accessTable) bool {
	s := &scheduler{
		check: c, accessTable: table, searches: history.Allocate[nodeSearch](len(c.nodes)), order: history.Allocate[nodeIndex](len(c.nodes))[:0],
		cursors: make([]int, len(c.deadlines)), times: make([]time.Duration, len(c.deadlines)),
		nextBackup: c.firstBackupNode, epoch: 1, attemptedNodes: make(map[nodeIndex]bool), random: rand.New(rand.NewPCG(0, 0)),
	}
	s.rankFinalReads()
	for dueNodes := s.advanceCursors(nil); len(dueNodes) > 0; dueNodes = s.advanceCursors(dueNodes[:0]) {
		if !s.scheduleAny(dueNodes) && !s.undoSpeculation() {
			s.reportCycle(dueNodes[0])
			s.rankByTimestamp()
			return false
		}
	}
	return true
}

// rankFinalReads gives the highest ranks to the nodes of the records for which isFinalRead is true.
func (s *scheduler) rankFinalReads() {
	nextRank := rank(len(s.nodes))
	for generator, deadlines := range s.deadlines {
		for index := len(deadlines) - 1; index >= 0 && deadlines[index].time > s.lastActivityTimes[generator]; index-- {
			if n := &s.nodes[deadlines[index].node]; n.isIdle && n.invoked > s.lastActivityTimes[generator] {
				n.rank, nextRank = nextRank, nextRank-1
			}
		}
	}
}

// advanceCursors appends to dueNodes the node of each generator's first open deadline, in proposed order.
func (s *scheduler) advanceCursors(dueNodes []nodeIndex) []nodeIndex {
	for generator, deadlines := range s.deadlines {
		cursor := s.cursors[generator]
		for ; cursor < len(deadlines) && s.isScheduled(deadlines[cursor].node); cursor++ {
			deadlines[cursor].scheduledCount = uint32(len(s.order))
		}
		s.cursors[generator], s.times[generator] = cursor, math.MaxInt64
		if cursor < len(deadlines) {
			s.times[generator], dueNodes = deadlines[cursor].time, append(dueNodes, deadlines[cursor].node)
		}
	}
	slices.SortFunc(dueNodes, s.compareProposedOrder)
	return dueNodes
}

func (s *scheduler) isScheduled(index nodeIndex) bool { return s.nodes[index].rank != unranked }

// isInvoked reports whether everything that precedes the node in real time is scheduled.
func (s *scheduler) isInvoked(index nodeIndex) bool {
	n := &s.nodes[index]
	return n.invoked <= s.times[n.generator]
}

// scheduleAny schedules at least one node that brings dueNodes closer, and speculates only if it must.
func (s *scheduler) scheduleAny(dueNodes []nodeIndex) bool {
	scheduledCount := len(s.order)
	if slices.ContainsFunc(dueNodes, s.scheduleSafely) {
		return true
	}
	if index := dueNodes[0]; len(dueNodes) == 1 && s.isInvoked(index) {
		if m, _ := s.assessMove(index); m <= moveForced {
			s.scheduleNode(index)
			return true
		}
	}
	// A node that was blocked may no longer be.
	s.epoch++
	for _, index := range dueNodes {
		s.scheduleSafely(index)
	}
	clear(s.attemptedNodes)
	if len(s.order) == scheduledCount {
		s.speculateOnAny(dueNodes)
	}
	return len(s.order) > scheduledCount
}

// scheduleSafely schedules the node and its predecessors as far as safe moves can, and reports
// whether the node is scheduled.
func (s *scheduler) scheduleSafely(index nodeIndex) bool {
	search := &s.searches[index]
	switch {
	case s.isScheduled(index):
		return true
	case !s.isInvoked(index):
		search.blocker = index
		return false
	case search.epoch == s.epoch && !s.isInvoked(search.blocker):
		return false
	}
	s.visitPredecessors(index, s.scheduleSafely)
	m, d := s.assessMove(index)
	if m == moveInOrder || m == moveSafe && !search.isDeferred {
		s.scheduleNode(index)
		return true
	}
	search.epoch, search.blocker = s.epoch, s.searches[d.node].blocker
	return false
}

// speculateOnAny schedules one of candidates if it can, and tries the deferred ones last.
func (s *scheduler) speculateOnAny(candidates []nodeIndex) bool {
	for _, isDeferred := range []bool{false, true} {
		for _, index := range candidates {
			if s.searches[index].isDeferred == isDeferred && s.speculateOnNode(index) {
				return true
			}
		}
	}
	return false
}

// speculateOnNode schedules the node with any valid moves, and reports whether it is scheduled.
func (s *scheduler) speculateOnNode(index nodeIndex) bool {
	if s.isScheduled(index) || s.attemptedNodes[index] {
		return s.isScheduled(index)
	}
	if s.attemptedNodes[index] = true; !s.isInvoked(index) {
		return false
	}
	if s.searches[index].prefersPredecessors {
		s.visitPredecessors(index, s.speculateOnNode)
	}
	for !s.scheduleSafely(index) {
		m, d := s.assessMove(index)
		switch {
		case m != moveInvalid:
			s.scheduleNode(index)
			return true
		case !s.speculateOnAny(s.getCandidates(d)):
			return false
		}
		s.epoch++
	}
	return true
}

// getCandidates returns the predecessors that may satisfy d, d.node first.
func (s *scheduler) getCandidates(d dependency) []nodeIndex {
	candidates := []nodeIndex{d.node}
	if !d.isRequired {
		queue := s.getQueue(d.reference)
		for _, a := range queue.accesses[queue.head:d.reference.index] {
			if !a.hasFlag(flagScheduled) && a.isWrite() {
				candidates = append(candidates, a.node)
			}
		}
	}
	return candidates
}

func (s *scheduler) getQueue(reference accessReference) *keyQueue {
	return &s.queues[reference.queueNumber-1]
}

// getReferences returns one element for each item of the node, including the zero ones.
func (s *scheduler) getReferences(index nodeIndex) []accessReference {
	if int(index)+1 == len(s.nodes) {
		return s.references[s.nodes[index].firstItem:]
	}
	return s.references[s.nodes[index].firstItem:s.nodes[index+1].firstItem]
}

// visitPredecessors calls schedule with the unscheduled nodes that precede the node on one of its
// keys, or because of a backup.
func (s *scheduler) visitPredecessors(index nodeIndex, schedule func(nodeIndex) bool) {
	for {
		if predecessor, found := s.findBackupPredecessor(index); !found || !schedule(predecessor) {
			break
		}
	}
	for _, reference := range s.getReferences(index) {
		if reference.queueNumber == 0 {
			continue
		}
		queue := s.getQueue(reference)
		for position := queue.head; position < reference.index; position++ {
			if a := &queue.accesses[position]; !a.hasFlag(flagScheduled) {
				schedule(a.node)
			}
		}
	}
}

// findBackupPredecessor returns an unscheduled backup that lacks the node, or an unscheduled
// transaction that the node has if it is a backup.
func (s *scheduler) findBackupPredecessor(index nodeIndex) (predecessor nodeIndex, found bool) {
	if int(s.nextBackup) == len(s.nodes) {
		return 0, false
	}
	timestamp := s.nodes[s.nextBackup].timestamp
	if n := &s.nodes[index]; index != s.nextBackup {
		return s.nextBackup, (n.kind == nodeCommit || n.kind == nodeBackup) && n.timestamp > timestamp
	}
	for ; s.backupCursor < s.firstBackupNode; s.backupCursor++ {
		if n := &s.nodes[s.backupCursor]; n.rank == unranked && n.kind != nodeRead && n.timestamp <= timestamp {
			return s.backupCursor, true
		}
	}
	return 0, false
}

// assessMove returns the worst move among the keys of the node.
func (s *scheduler) assessMove(index nodeIndex) (worst move, worstDependency dependency) {
	if predecessor, found := s.findBackupPredecessor(index); found {
		return moveInvalid, dependency{node: predecessor, isRequired: true}
	}
	for _, reference := range s.getReferences(index) {
		if reference.queueNumber == 0 || s.getQueue(reference).head == reference.index {
			continue
		}
		if m, d := s.assessAccess(reference); m > worst {
			worst, worstDependency = m, d
		}
	}
	return worst, worstDependency
}

// assessAccess replays the unscheduled accesses before reference as if it preceded them.
func (s *scheduler) assessAccess(reference accessReference) (move, dependency) {
	queue := s.getQueue(reference)
	moved := &queue.accesses[reference.index]
	worst, d := moveSafe, dependency{node: queue.accesses[queue.head].node, reference: reference}
	isAccepted, state := s.acceptsState(queue, reference.index, queue.state), queue.getNextState(reference.index, queue.state)
	for position := queue.head; position < reference.index; position++ {
		a := &queue.accesses[position]
		m := moveSafe
		switch {
		case a.hasFlag(flagScheduled):
			continue
		case conflicts[moved.kind][a.kind]:
			return moveInvalid, dependency{node: a.node, reference: reference, isRequired: true}
		case !isAccepted && a.isWrite(), isAccepted && moved.isWrite() && !s.acceptsState(queue, position, state):
			m = moveInvalid
		case !isSensitive(a, moved):
		case s.isInvoked(a.node):
			m = moveSpeculative
		default:
			m = moveForced
		}
		if m > worst {
			worst, d.node = m, a.node
		}
		state = queue.getNextState(position, state)
	}
	return worst, d
}

// isSensitive reports whether overtaking a can leave too little of a range for a later move.
func isSensitive(a, moved *access) bool {
	if a.kind == accessDelta {
		isConditional := func(x *access) bool { return x.hasFlag(flagModelled) && x.hasFlag(flagMixed) }
		return moved.isWrite() && (isConditional(a) || isConditional(moved)) || moved.hasFlag(flagNearLimit) && a.hasFlag(flagDecrease) != moved.hasFlag(flagDecrease)
	}
	return moved.isWrite()
}

func (s *scheduler) scheduleNode(index nodeIndex) {
	s.order = append(s.order, index)
	s.nodes[index].rank = rank(len(s.order))
	if index == s.nextBackup {
		s.nextBackup, s.backupCursor = index+1, 0
	}
	for _, reference := range s.getReferences(index) {
		if reference.queueNumber == 0 {
			continue
		}
		queue := s.getQueue(reference)
		a := &queue.accesses[reference.index]
		if a.kind == accessExclusive {
			s.overwrittenStates = append(s.overwrittenStates, queue.state)
		}
		a.setFlag(flagScheduled, true)
		queue.state, queue.end = queue.getNextState(reference.index, queue.state), max(queue.end, reference.index+1)
		for queue.head < queue.end && queue.accesses[queue.head].hasFlag(flagScheduled) {
			queue.head++
		}
	}
}

// rankByTimestamp completes the order without regard to real time. It stays valid on every key.
func (s *scheduler) rankByTimestamp() {
	scheduledCount := len(s.order)
	for index := range nodeIndex(len(s.nodes)) {
		if !s.isScheduled(index) {
			s.order = append(s.order, index)
		}
	}
	sortInParallel(s.order[scheduledCount:], s.compareProposedOrder)
	for position, index := range s.order {
		s.nodes[index].rank = rank(position + 1)
	}
}
