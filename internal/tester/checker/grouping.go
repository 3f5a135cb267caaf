package checker

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

const (
	recordsPerPartition = 4096
	maxPartitionCount   = 2048
	stripesPerWorker    = 4
	itemBits            = 16
	prefetchCount       = 32
	// minHotPartitionLength is the number of events from which a partition would finish last.
	minHotPartitionLength = 1 << 19
)

// location is the position of a record, followed by itemBits bits of item index.
type location uint64

func newLocation(position history.Position, item int) location {
	return location(position)<<itemBits | location(item)
}

func (l location) getPosition() history.Position { return history.Position(l >> itemBits) }

func (l location) getItem() int { return int(l % (1 << itemBits)) }

// event says that one item of a record concerns the key or transaction ID with hash.
type event struct {
	hash uint64
	// sortKey orders the events of one name.
	sortKey uint64
	location
}

func compareEvents(a, b event) int {
	switch {
	case a.hash != b.hash:
		return cmp.Compare(a.hash, b.hash)
	case a.sortKey != b.sortKey:
		return cmp.Compare(a.sortKey, b.sortKey)
	}
	return cmp.Compare(a.location, b.location)
}

// emitter receives the events of the current record.
type emitter func(name string, sortKey uint64, item int)

// grouping is a parallel group-by over the history.
type grouping struct {
	kinds history.KindSet
	// emit produces the events of w.record. It runs several times for each record.
	emit func(w *worker, emit emitter)
	// minGroupSize is the number of events below which a name is not visited.
	minGroupSize int
	// visit processes the events that have the name of the first, in sorted order. It returns the
	// others, which share only its hash.
	visit func(w *worker, events []event) (collisions []event)
}

// runTasks calls task once for each index below taskCount, on any worker.
func (c *check) runTasks(taskCount int, task func(w *worker, index int)) {
	var nextIndex atomic.Int64
	runWorker := func(w *worker) {
		for index := nextIndex.Add(1) - 1; index < int64(taskCount); index = nextIndex.Add(1) - 1 {
			task(w, int(index))
		}
	}
	var group sync.WaitGroup
	for _, w := range c.workers[1:] {
		group.Go(func() { runWorker(w) })
	}
	runWorker(c.workers[0])
	group.Wait()
}

// collectRecords concatenates, in the order of the history, what appendItems returns for each
// w.record of kinds.
func collectRecords[T any](c *check, kinds history.KindSet, appendItems func(w *worker, items []T) []T) []T {
	chunkItems := make([][]T, c.history.GetChunkCount())
	c.runTasks(len(chunkItems), func(w *worker, chunkIndex int) {
		c.history.VisitChunk(chunkIndex, kinds, &w.record, func() {
			chunkItems[chunkIndex] = appendItems(w, chunkItems[chunkIndex])
		})
	})
	return slices.Concat(chunkItems...)
}

// partitioning is a counting sort of events by ranges of their hash. The chunks are divided into
// stripes, and each stripe writes its own part of every partition, so that no locks are needed.
type partitioning struct {
	grouping
	partitionCount int
	// stripeCounts has the number of events of each stripe in each partition.
	stripeCounts [][]int
}

// groupEvents runs g. If the events exceed maxEventCount it takes several rounds, each of which
// reads the history again and keeps a range of partitions.
func (c *check) groupEvents(g grouping) {
	p := partitioning{
		grouping:       g,
		partitionCount: min(1+c.history.GetRecordCount()/recordsPerPartition, maxPartitionCount),
		stripeCounts:   make([][]int, min(stripesPerWorker*len(c.workers), c.history.GetChunkCount())),
	}
	c.runTasks(len(p.stripeCounts), func(w *worker, stripe int) {
		counts := make([]int, p.partitionCount)
		p.visitStripe(w, stripe, func(partition int, _ event) { counts[partition]++ })
		p.stripeCounts[stripe] = counts
	})
	starts := p.getPartitionStarts()
	c.reserveEvents(min(starts[p.partitionCount], c.maxEventCount))
	for first := 0; first < p.partitionCount; {
		end := first + 1
		for end < p.partitionCount && starts[end+1]-starts[first] <= c.maxEventCount {
			end++
		}
		c.runRound(&p, first, starts[first:end+1])
		first = end
	}
}

func (p *partitioning) visitStripe(w *worker, stripe int, visit func(partition int, e event)) {
	emit := func(name string, sortKey uint64, item int) {
		hash := xxhash.Sum64String(name)
		partition, _ := bits.Mul64(hash, uint64(p.partitionCount))
		visit(int(partition), event{hash: hash, sortKey: sortKey, location: newLocation(w.record.Position, item)})
	}
	for chunkIndex := stripe; chunkIndex < w.history.GetChunkCount(); chunkIndex += len(p.stripeCounts) {
		w.history.VisitChunk(chunkIndex, p.kinds, &w.record, func() { p.emit(w, emit) })
	}
}

// getPartitionStarts returns the number of events before each partition, and then the total.
func (p *partitioning) getPartitionStarts() []int {
	starts := make([]int, p.partitionCount+1)
	for partition := range p.partitionCount {
		starts[partition+1] = starts[partition]
		for _, counts := range p.stripeCounts {
			starts[partition+1] += counts[partition]
		}
	}
	return starts
}

func (c *check) reserveEvents(eventCount int) {
	if eventCount > len(c.events) {
		c.events = history.Allocate[event](eventCount)
	}
}

// runRound processes the partitions from first, whose boundaries are starts.
func (c *check) runRound(p *partitioning, first int, starts []int) {
	partitionCount := len(starts) - 1
	c.reserveEvents(starts[partitionCount] - starts[0])
	c.runTasks(len(p.stripeCounts), func(w *worker, stripe int) {
		cursors := make([]int, partitionCount)
		for index := range cursors {
			cursors[index] = starts[index] - starts[0]
			for _, counts := range p.stripeCounts[:stripe] {
				cursors[index] += counts[first+index]
			}
		}
		p.visitStripe(w, stripe, func(partition int, e event) {
			if index := partition - first; index >= 0 && index < partitionCount {
				c.events[cursors[index]] = e
				cursors[index]++
			}
		})
	})
	partitions := make([][]event, partitionCount)
	for index := range partitions {
		partitions[index] = c.events[starts[index]-starts[0] : starts[index+1]-starts[0]]
	}
	// The partitions of hot keys start first, so that they do not finish alone.
	slices.SortFunc(partitions, func(a, b []event) int { return len(b) - len(a) })
	c.runTasks(partitionCount, func(w *worker, index int) { p.visitPartition(w, partitions[index]) })
}

func (g *grouping) visitPartition(w *worker, events []event) {
	if len(events) >= minHotPartitionLength {
		sortInParallel(events, compareEvents)
	} else {
		slices.SortFunc(events, compareEvents)
	}
	for start, end, prefetchEnd := 0, 0, 0; start < len(events); start = end {
		for end < len(events) && events[end].hash == events[start].hash {
			end++
		}
		if end-start < g.minGroupSize {
			continue
		}
		if start >= prefetchEnd {
			w.prefetchRecords(events[start:])
			prefetchEnd = start + prefetchCount
		}
		for group := events[start:end]; len(group) > 0; {
			group = g.visit(w, group)
		}
	}
}

// prefetchRecords loads the records of the first prefetchCount events into the CPU cache.
func (w *worker) prefetchRecords(events []event) {
	for _, e := range events[:min(len(events), prefetchCount)] {
		w.prefetchChecksum += w.history.Prefetch(e.getPosition())
	}
}
