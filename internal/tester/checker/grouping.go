package checker

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

const (
	recordsPerPartition = 4096
	maxPartitionCount   = 2048
	// maxRoundCount keeps the time of a grouping linear in the size of the history.
	maxRoundCount = 2
	// An event block is allocated from a slab, and a worker's slabs double in size up to maxSlabLength events.
	blockLength, maxSlabLength = 128, 1 << 20
	eventsPerBucket            = 4
	itemBits                   = 16
	prefetchCount              = 16
)

// location is the position of a record, followed by itemBits bits of item index.
type location uint64

func newLocation(position history.Position, item int) location {
	return location(position)<<itemBits | location(item)
}

func (l location) getPosition() history.Position { return history.Position(l >> itemBits) }

func (l location) getItem() int { return int(l % (1 << itemBits)) }

// direction says how an item changes its counter, if its position among the other items of that direction is irrelevant.
type direction uint8

const (
	directionNone direction = iota
	directionIncrease
	directionDecrease

	directionBits = 2
)

// event says that one item of a record concerns a name, which is a key or a transaction ID.
type event struct {
	// label is the hash of the name, whose last directionBits bits are replaced with the item's direction.
	label uint64
	// sortKey orders the events of one name.
	sortKey uint64
	location
}

func (e *event) getHash() uint64 { return e.label >> directionBits }

func compareEvents(a, b event) int {
	if a.sortKey != b.sortKey {
		return cmp.Compare(a.sortKey, b.sortKey)
	}
	return cmp.Compare(a.location, b.location)
}

// emitter receives the events of the current record.
type emitter func(name string, sortKey uint64, item int, d direction)

// grouping is a parallel group-by over the history.
type grouping struct {
	kinds history.KindSet
	// emit produces the events of w.record. It runs once in each round.
	emit func(w *worker, emit emitter)
	// needsConflict omits a name that has one event, or whose events all have one direction.
	needsConflict bool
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
			itemCount := len(chunkItems[chunkIndex])
			if chunkItems[chunkIndex] = appendItems(w, chunkItems[chunkIndex]); len(chunkItems[chunkIndex]) > itemCount {
				w.record.RetainStrings()
			}
		})
	})
	return slices.Concat(chunkItems...)
}

// eventStore has the events that one worker has emitted in the current round, by ranges of their hash.
type eventStore struct {
	// openBlocks has the last block of each partition, and fullBlocks the others.
	openBlocks [][]event
	fullBlocks [][][]event
	// slabs are reused by each round. unusedEvents is the rest of the one before nextSlab.
	slabs        [][]event
	nextSlab     int
	unusedEvents []event
	// groupedEvents and bucketEnds belong to the partition that the worker visits.
	groupedEvents []event
	bucketEnds    []uint32
}

func (s *eventStore) beginRound(partitionCount int) {
	s.openBlocks, s.fullBlocks, s.nextSlab, s.unusedEvents = make([][]event, partitionCount), make([][][]event, partitionCount), 0, nil
}

func (s *eventStore) addEvent(partition int, e event) {
	block := &s.openBlocks[partition]
	if len(*block) == cap(*block) {
		s.fullBlocks[partition] = append(s.fullBlocks[partition], *block)
		*block = s.allocateBlock()
	}
	*block = append(*block, e)
}

func (s *eventStore) allocateBlock() []event {
	if len(s.unusedEvents) == 0 {
		if s.nextSlab == len(s.slabs) {
			s.slabs = append(s.slabs, history.Allocate[event](min(blockLength<<min(len(s.slabs), 20), maxSlabLength)))
		}
		s.unusedEvents, s.nextSlab = s.slabs[s.nextSlab], s.nextSlab+1
	}
	block := s.unusedEvents[:0:blockLength]
	s.unusedEvents = s.unusedEvents[blockLength:]
	return block
}

// groupEvents runs g. If the events may exceed maxEventCount it takes several rounds, each of which reads the
// history again and keeps a range of partitions.
func (c *check) groupEvents(g grouping) {
	recordCount := c.history.EstimateRecordCount(g.kinds)
	roundCount := min(1+(recordCount+c.itemCount)/c.maxEventCount, maxRoundCount)
	partitionCount := min(1+recordCount/recordsPerPartition, maxPartitionCount)
	for round := range roundCount {
		for _, w := range c.workers {
			w.events.beginRound(partitionCount)
		}
		c.runTasks(c.history.GetChunkCount(), func(w *worker, chunkIndex int) {
			emit := func(name string, sortKey uint64, item int, d direction) {
				hash := c.hashName(name)
				partition, _ := bits.Mul64(hash, uint64(roundCount*partitionCount))
				if index := int(partition) - round*partitionCount; index >= 0 && index < partitionCount {
					w.events.addEvent(index, event{label: hash>>directionBits<<directionBits | uint64(d), sortKey: sortKey, location: newLocation(w.record.Position, item)})
				}
			}
			c.history.VisitChunk(chunkIndex, g.kinds, &w.record, func() { g.emit(w, emit) })
		})
		partitions := make([][][]event, partitionCount)
		c.runTasks(partitionCount, func(_ *worker, index int) {
			for _, w := range c.workers {
				partitions[index] = append(append(partitions[index], w.events.fullBlocks[index]...), w.events.openBlocks[index])
			}
		})
		// The partitions of hot keys start first, so that they do not finish alone.
		slices.SortFunc(partitions, func(a, b [][]event) int { return len(b) - len(a) })
		c.runTasks(partitionCount, func(w *worker, index int) { g.visitGroups(w, g.sortPartition(&w.events, partitions[index])) })
	}
}

// sortPartition returns the events of blocks, with those of each hash adjacent and sorted.
func (g *grouping) sortPartition(s *eventStore, blocks [][]event) []event {
	eventCount := 0
	for _, block := range blocks {
		eventCount += len(block)
	}
	bucketCount := 1 << min(bits.Len(uint(eventCount/eventsPerBucket)), 20)
	if eventCount > len(s.groupedEvents) {
		s.groupedEvents = history.Allocate[event](eventCount + eventCount/8)
	}
	s.bucketEnds = append(s.bucketEnds[:0], make([]uint32, bucketCount+1)...)
	events, ends, mask := s.groupedEvents, s.bucketEnds, uint64(bucketCount-1)
	for _, block := range blocks {
		for index := range block {
			ends[block[index].getHash()&mask+1]++
		}
	}
	for bucket := range bucketCount {
		ends[bucket+1] += ends[bucket]
	}
	for _, block := range blocks {
		for index := range block {
			end := &ends[block[index].getHash()&mask]
			events[*end] = block[index]
			*end++
		}
	}
	start, keptCount := 0, 0
	for _, end := range ends[:bucketCount] {
		for start < int(end) {
			group, hasConflict := extractGroup(events[start:end])
			if start += len(group); hasConflict || !g.needsConflict {
				sortInParallel(group, compareEvents)
				keptCount += copy(events[keptCount:], group)
			}
		}
	}
	return events[:keptCount]
}

// extractGroup moves the events with one of the hashes to the start of bucket, and returns them.
func extractGroup(bucket []event) (group []event, hasConflict bool) {
	chosen, length := bucket[len(bucket)/2], 0
	hasConflict = direction(chosen.label%(1<<directionBits)) == directionNone
	for index := range bucket {
		if bucket[index].getHash() == chosen.getHash() {
			hasConflict = hasConflict || bucket[index].label != chosen.label
			bucket[length], bucket[index] = bucket[index], bucket[length]
			length++
		}
	}
	return bucket[:length], hasConflict && length > 1
}

func (g *grouping) visitGroups(w *worker, events []event) {
	for start, end, prefetchEnd := 0, 0, 0; start < len(events); start = end {
		for end < len(events) && events[end].getHash() == events[start].getHash() {
			end++
		}
		for prefetchEnd = max(prefetchEnd, start); prefetchEnd < min(start+prefetchCount, len(events)); prefetchEnd++ {
			w.history.Prefetch(events[prefetchEnd].getPosition())
		}
		for group := events[start:end]; len(group) > 0; {
			group = g.visit(w, group)
		}
	}
}

// copyGroupName returns a copy of name that is valid until the next call.
func (w *worker) copyGroupName(name string) string {
	w.groupName = append(w.groupName[:0], name...)
	return unsafe.String(unsafe.SliceData(w.groupName), len(name))
}
