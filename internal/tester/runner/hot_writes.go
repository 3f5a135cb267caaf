package runner

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// keysPerHotKey makes the busiest 0.01% of the loaded keys hot.
const keysPerHotKey = 10_000

// computeHotWriteFraction returns the share of committed writes that hit the busiest loaded keys. It
// reads the history after the run, so that counting costs the generator nothing.
func computeHotWriteFraction(recorded *history.History, dataset *workload.Dataset) float64 {
	loaded, keyWriteCounts := newLoadedKeys(dataset), make([]atomic.Uint32, dataset.GetRowCount())
	var totalCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunkIndex := range recorded.GetChunkCount() {
		group.Go(func() error {
			var record history.Record
			var writeCount int64
			cache := &countCache{counts: keyWriteCounts}
			defer cache.flushCounts()
			recorded.VisitChunk(chunkIndex, history.TransactionKinds, &record, func() {
				for _, operation := range getCommittedOperations(&record) {
					if !operation.Kind.IsWrite() {
						continue
					}
					writeCount++
					if index, found := loaded.findIndex(operation.Key); found {
						cache.countWrite(index)
					}
				}
			})
			totalCount.Add(writeCount)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return computeRatio(float64(sumHighestCounts(keyWriteCounts, max(1, len(keyWriteCounts)/keysPerHotKey))), float64(totalCount.Load()))
}

// countCache collects increments of counts, so that goroutines do not contend for those of the hot keys.
type countCache struct {
	counts []atomic.Uint32
	slots  [1 << 13]struct{ index, count uint32 }
}

func (c *countCache) countWrite(index int) {
	slot := &c.slots[index%len(c.slots)]
	if slot.index != uint32(index) && slot.count > 0 {
		c.counts[slot.index].Add(slot.count)
		slot.count = 0
	}
	slot.index, slot.count = uint32(index), slot.count+1
}

func (c *countCache) flushCounts() {
	for _, slot := range &c.slots {
		if slot.count > 0 {
			c.counts[slot.index].Add(slot.count)
		}
	}
}

// getCommittedOperations returns the operations of a call that committed, unless it is a duplicate.
// The attempts of one call write the same keys.
func getCommittedOperations(record *history.Record) []history.Operation {
	if record.Outcome.Status != kv.StatusCommitted || record.Outcome.IsDuplicate || len(record.Requests) == 0 {
		return nil
	}
	return record.Requests[0].Operations
}

// sumHighestCounts returns the sum of the keyCount highest counts.
func sumHighestCounts(counts []atomic.Uint32, keyCount int) int64 {
	// Few distinct counts exist, and most are small.
	const smallCountLimit = 1024
	var smallFrequencies [smallCountLimit]int
	var largeCounts []uint32
	for index := range counts {
		if count := counts[index].Load(); count < smallCountLimit {
			smallFrequencies[count]++
		} else {
			largeCounts = append(largeCounts, count)
		}
	}
	slices.Sort(largeCounts)
	var sum int64
	for _, count := range largeCounts[max(0, len(largeCounts)-keyCount):] {
		sum += int64(count)
		keyCount--
	}
	for count, frequency := range slices.Backward(smallFrequencies[:]) {
		sum += int64(count) * int64(min(frequency, keyCount))
		keyCount -= min(frequency, keyCount)
	}
	return sum
}
