package checker

import (
	"fmt"
	"slices"
	"sort"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

// nodesPerTask is the share of the nodes that a worker verifies at a time.
const nodesPerTask = 1 << 16

// verifyRanks verifies that each node ranks after every node that an answer, duplicates and queries
// included, revealed before its invocation, and on the correct side of each backup. It relies on
// nothing that the scheduler computed other than the ranks.
func (c *check) verifyRanks() {
	// highestNodes has, for each deadline, the node of highest rank up to it.
	highestNodes := make([][]nodeIndex, len(c.deadlines))
	c.runTasks(len(c.deadlines), func(_ *worker, generator int) {
		highest := make([]nodeIndex, len(c.deadlines[generator]))
		for index, d := range c.deadlines[generator] {
			if highest[index] = d.node; index > 0 && c.nodes[highest[index-1]].rank > c.nodes[d.node].rank {
				highest[index] = highest[index-1]
			}
		}
		highestNodes[generator] = highest
	})
	c.runTasks((len(c.nodes)+nodesPerTask-1)/nodesPerTask, func(w *worker, task int) {
		for index := nodeIndex(task * nodesPerTask); int(index) < min((task+1)*nodesPerTask, len(c.nodes)); index++ {
			n := &c.nodes[index]
			deadlines := c.deadlines[n.generator]
			w.checkedCounts[PropertyRealTimeOrder]++
			if earlierCount := sort.Search(len(deadlines), func(index int) bool { return deadlines[index].time >= n.invoked }); earlierCount > 0 {
				w.verifyPrecedence(PropertyRealTimeOrder, highestNodes[n.generator][earlierCount-1], index)
			}
			for backup := c.firstBackupNode; int(backup) < len(c.nodes) && n.kind != nodeRead; backup++ {
				if n.timestamp <= c.nodes[backup].timestamp && index != backup {
					w.verifyPrecedence(PropertyBackups, index, backup)
				} else if n.kind == nodeCommit {
					w.verifyPrecedence(PropertyBackups, backup, index)
				}
			}
		}
	})
}

func (w *worker) verifyPrecedence(property Property, earlier, later nodeIndex) {
	if w.nodes[earlier].rank < w.nodes[later].rank {
		return
	}
	interval := history.Interval{Invoked: w.nodes[earlier].invoked, Completed: max(w.nodes[earlier].invoked, w.nodes[later].invoked)}
	w.reportViolation(property, interval, "the serial order reverses two calls", func() []string {
		return []string{w.describeNode(earlier), "must precede: " + w.describeNode(later)}
	})
}

// reportCycle follows the dependencies from start until one repeats.
func (s *scheduler) reportCycle(start nodeIndex) {
	var path []nodeIndex
	// relations has, for each node of path, the reason why the next one precedes it.
	var relations []string
	index := start
	for ; !slices.Contains(path, index); index, relations = s.appendDependency(index, relations) {
		path = append(path, index)
	}
	first := slices.Index(path, index)
	path, relations = path[first:], relations[first:]
	slices.Reverse(path)
	slices.Reverse(relations)
	property, interval := PropertyRealTimeOrder, history.Interval{Invoked: endOfTime, Completed: startOfTime}
	var descriptions []string
	for _, index := range path {
		n := &s.nodes[index]
		if n.kind == nodeBackup {
			property = PropertyBackups
		}
		interval = history.Interval{Invoked: min(interval.Invoked, n.invoked), Completed: max(interval.Completed, n.invoked)}
		descriptions = append(descriptions, s.describeNode(index))
	}
	s.workers[0].reportCycle(property, interval, descriptions, append(relations[1:], relations[0]))
}

// appendDependency returns an unscheduled node that must precede the one at index, and appends the reason.
func (s *scheduler) appendDependency(index nodeIndex, relations []string) (nodeIndex, []string) {
	if generator := int(s.nodes[index].generator); !s.isInvoked(index) {
		due := s.deadlines[generator][s.cursors[generator]]
		return due.node, append(relations, s.describeDeadline(generator, due))
	}
	_, d := s.assessMove(index)
	switch {
	case s.nodes[index].kind == nodeBackup:
		return d.node, append(relations, "is contained in")
	case s.nodes[d.node].kind == nodeBackup:
		return d.node, append(relations, "lacks")
	}
	return d.node, append(relations, fmt.Sprintf("precedes, on key %q,", s.getQueue(d.reference).key))
}

func (c *check) describeDeadline(generator int, due deadline) string {
	if c.nodes[due.node].kind == nodeBackup {
		excluded := c.backups[due.node-c.firstBackupNode].cuts[generator].firstExcluded
		return fmt.Sprintf("lacks {%s}, which %s", c.describePosition(excluded.position), realTimeRelation)
	}
	for _, a := range c.answers {
		if a.generator == generator && a.time == due.time && a.decider == c.nodes[due.node].location.getPosition() {
			return fmt.Sprintf("was revealed by {%s}, which %s", c.describePosition(a.position), realTimeRelation)
		}
	}
	return realTimeRelation
}

func (c *check) describeNode(index nodeIndex) string {
	if n := &c.nodes[index]; n.kind == nodeBackup {
		return fmt.Sprintf("from %.6fs: backup at timestamp %d", n.invoked.Seconds(), n.timestamp)
	}
	return describeCall(c.readStep(c.nodes[index].location.getPosition()).Record)
}
