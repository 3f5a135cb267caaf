package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// nodeIndex is an index of check.nodes.
type nodeIndex uint32

// rank is a position in the serial order, counted from 1.
type rank uint32

const (
	unranked  rank = 0
	finalRank rank = math.MaxUint32
)

type nodeKind uint8

const (
	nodeRead nodeKind = iota
	nodeRejection
	nodeCommit
	nodeBackup
)

// node is one element of the serial order: a transaction, a read, one key of a bounds read, or a
// backup. The nodes of steps are in the order of the history, and those of backups follow.
type node struct {
	// location is that of the node's first item.
	location  location
	timestamp uint64
	invoked   time.Duration
	// firstItem is the index of that item among the items of all nodes.
	firstItem uint32
	rank      rank
	generator uint16
	kind      nodeKind
	// isIdle is that of a bounds read.
	isIdle bool
}

// deadline says that an answer revealed node at time. The node must precede everything that the
// answer's generator invoked later.
type deadline struct {
	time time.Duration
	node nodeIndex
	// scheduledCount is the number of ranked nodes when the scheduler passed the deadline.
	scheduledCount uint32
}

// answer is a duplicate or a query that revealed the decision of the call at decider.
type answer struct {
	callTime
	decider history.Position
}

// callTime is the invocation or the completion of the call at position.
type callTime struct {
	time      time.Duration
	generator int
	position  history.Position
}

// visitNodes calls visit with each node of w.record, its completion time and its number of items.
func (w *worker) visitNodes(visit func(n node, completed time.Duration, itemCount int)) {
	s, isStep := w.getStep(&w.record)
	if !isStep {
		return
	}
	n := node{location: newLocation(s.Position, 0), timestamp: s.Timestamp, invoked: s.Invoked, generator: uint16(s.Generator)}
	switch {
	case s.Kind == history.KindBounds:
		for item := range s.Bounds {
			n.location, n.timestamp, n.isIdle = newLocation(s.Position, item), s.Bounds[item].Timestamp, s.IsIdle
			visit(n, s.Completed, 1)
		}
	case s.request == nil:
		visit(n, s.Completed, len(s.Entries))
	default:
		n.timestamp, n.kind = s.Outcome.Timestamp, nodeRejection
		if s.Outcome.Status == kv.StatusCommitted {
			n.kind = nodeCommit
		}
		visit(n, s.Completed, len(s.request.Reads)+len(s.request.Operations))
	}
}

// loadNodes sets c.nodes and c.deadlines.
func (c *check) loadNodes() {
	chunkCount := c.history.GetChunkCount()
	c.chunkNodeStarts = make([]int, chunkCount+1)
	itemStarts := make([]int, chunkCount+1)
	c.runTasks(chunkCount, func(w *worker, chunkIndex int) {
		nodeCount, chunkItemCount := 0, 0
		c.history.VisitChunk(chunkIndex, stepKinds, &w.record, func() {
			w.visitNodes(func(_ node, _ time.Duration, itemCount int) {
				nodeCount, chunkItemCount = nodeCount+1, chunkItemCount+itemCount
			})
		})
		c.chunkNodeStarts[chunkIndex+1], itemStarts[chunkIndex+1] = nodeCount, chunkItemCount
	})
	deadlineStarts, deadlineCounts := make([]int, chunkCount), make([]int, c.metadata.GeneratorCount)
	for chunkIndex := range chunkCount {
		generator := c.history.GetChunkGenerator(chunkIndex)
		deadlineStarts[chunkIndex] = deadlineCounts[generator]
		deadlineCounts[generator] += c.chunkNodeStarts[chunkIndex+1]
		c.chunkNodeStarts[chunkIndex+1] += c.chunkNodeStarts[chunkIndex]
		itemStarts[chunkIndex+1] += itemStarts[chunkIndex]
	}
	c.firstBackupNode, c.itemCount = nodeIndex(c.chunkNodeStarts[chunkCount]), itemStarts[chunkCount]
	c.nodes = history.Allocate[node](int(c.firstBackupNode) + len(c.backups))
	for _, deadlineCount := range deadlineCounts {
		c.deadlines = append(c.deadlines, history.Allocate[deadline](deadlineCount + len(c.answers) + len(c.backups))[:deadlineCount])
	}
	c.runTasks(chunkCount, func(w *worker, chunkIndex int) {
		index, item := c.chunkNodeStarts[chunkIndex], itemStarts[chunkIndex]
		deadlines := c.deadlines[c.history.GetChunkGenerator(chunkIndex)][deadlineStarts[chunkIndex]:]
		c.history.VisitChunk(chunkIndex, stepKinds, &w.record, func() {
			w.visitNodes(func(n node, completed time.Duration, itemCount int) {
				n.firstItem = uint32(item)
				c.nodes[index], deadlines[0] = n, deadline{time: completed, node: nodeIndex(index)}
				index, item, deadlines = index+1, item+itemCount, deadlines[1:]
			})
		})
	})
	for _, a := range c.answers {
		c.addDeadline(a.callTime, c.findNode(newLocation(a.decider, 0)))
	}
	c.loadBackupNodes()
	c.sortDeadlines()
}

// sortDeadlines also sets c.lastActivityTimes.
func (c *check) sortDeadlines() {
	for _, deadlines := range c.deadlines {
		sortInParallel(deadlines, func(a, b deadline) int {
			if a.time != b.time {
				return cmp.Compare(a.time, b.time)
			}
			return cmp.Compare(a.node, b.node)
		})
		lastTime := startOfTime
		for _, d := range slices.Backward(deadlines) {
			if n := &c.nodes[d.node]; !n.isIdle {
				if lastTime = max(lastTime, n.invoked); d.time < endOfTime {
					lastTime = max(lastTime, d.time)
					break
				}
			}
		}
		c.lastActivityTimes = append(c.lastActivityTimes, lastTime)
	}
}

// isFinalRead reports whether record is an idle bounds read that follows all other calls of its generator. Such reads end
// the serial order, so they need no accesses. Otherwise each would give its hot key a queue.
func (c *check) isFinalRead(record *history.Record) bool {
	return record.Kind == history.KindBounds && record.IsIdle && record.Invoked > c.lastActivityTimes[record.Generator]
}

// findNextNode is findNode for locations that usually ascend node by node.
func (w *worker) findNextNode(l location) nodeIndex {
	if next := w.lastNode + 1; next < w.firstBackupNode && w.nodes[next].location <= l && l.getPosition() == w.nodes[next].location.getPosition() &&
		(next+1 == w.firstBackupNode || l < w.nodes[next+1].location) {
		w.lastNode = next
	} else {
		w.lastNode = w.findNode(l)
	}
	return w.lastNode
}

func (c *check) addDeadline(completion callTime, index nodeIndex) {
	c.deadlines[completion.generator] = append(c.deadlines[completion.generator], deadline{time: completion.time, node: index})
}

// findNode returns the node that has the item at l.
func (c *check) findNode(l location) nodeIndex {
	chunkIndex := l.getPosition().GetChunkIndex()
	start := c.chunkNodeStarts[chunkIndex]
	nodes := c.nodes[start:c.chunkNodeStarts[chunkIndex+1]]
	return nodeIndex(start + sort.Search(len(nodes), func(index int) bool { return nodes[index].location > l }) - 1)
}

// compareProposedOrder is the order that the store's timestamps propose. Ties are broken by index,
// never per key, so that every key has the same order.
func (c *check) compareProposedOrder(a, b nodeIndex) int {
	return cmp.Or(cmp.Compare(c.nodes[a].timestamp, c.nodes[b].timestamp), cmp.Compare(a, b))
}

// minParallelSortLength is the length below which another goroutine costs more than it gains.
const minParallelSortLength = 1 << 16

// sortInParallel is a quicksort that runs its two halves concurrently.
func sortInParallel[T any](elements []T, compare func(a, b T) int) {
	if len(elements) < minParallelSortLength {
		slices.SortFunc(elements, compare)
		return
	}
	var samples [31]T
	for index := range samples {
		samples[index] = elements[index*(len(elements)/len(samples))]
	}
	slices.SortFunc(samples[:], compare)
	pivot, left, right := samples[len(samples)/2], 0, len(elements)-1
	for left <= right {
		switch {
		case compare(elements[left], pivot) < 0:
			left++
		case compare(elements[right], pivot) > 0:
			right--
		default:
			elements[left], elements[right] = elements[right], elements[left]
			left, right = left+1, right-1
		}
	}
	done := make(chan struct{})
	go func() {
		sortInParallel(elements[:right+1], compare)
		close(done)
	}()
	sortInParallel(elements[left:], compare)
	<-done
}
