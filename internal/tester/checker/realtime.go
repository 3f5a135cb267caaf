package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

// completion is an answer that revealed timestamp at time.
type completion struct {
	time      time.Duration
	timestamp uint64
	position  history.Position
}

// frontier has the completions of one generator that raised the highest timestamp, in order of time.
type frontier []completion

// newFrontier reuses the memory of completions.
func newFrontier(completions []completion) frontier {
	slices.SortFunc(completions, func(a, b completion) int {
		if a.time != b.time {
			return cmp.Compare(a.time, b.time)
		}
		return cmp.Or(cmp.Compare(b.timestamp, a.timestamp), cmp.Compare(a.position, b.position))
	})
	raising := completions[:0]
	for _, next := range completions {
		if len(raising) == 0 || next.timestamp > raising[len(raising)-1].timestamp {
			raising = append(raising, next)
		}
	}
	return raising
}

// findHighestBefore returns the completion with the highest timestamp before invoked, or a zero one.
func (f frontier) findHighestBefore(invoked time.Duration) (highest completion, found bool) {
	index := sort.Search(len(f), func(index int) bool { return f[index].time >= invoked })
	if index == 0 {
		return completion{}, false
	}
	return f[index-1], true
}

// getTimestampRange returns the lowest and the highest timestamp in the answer to call. It returns
// lowest > highest if there is none.
func getTimestampRange(call *history.Record) (lowest, highest uint64) {
	lowest = math.MaxUint64
	switch {
	case call.Kind == history.KindRead:
		return call.Timestamp, call.Timestamp
	case call.Kind == history.KindBounds:
		for index := range call.Bounds {
			lowest, highest = min(lowest, call.Bounds[index].Timestamp), max(highest, call.Bounds[index].Timestamp)
		}
	case isDecided(&call.Outcome):
		return call.Outcome.Timestamp, call.Outcome.Timestamp
	}
	return lowest, highest
}

// checkRealTimeOrder verifies that each step has a higher timestamp than every answer, duplicates
// and queries included, that was received before the step was invoked.
func (c *check) checkRealTimeOrder() {
	frontiers := c.buildFrontiers()
	c.runTasks(c.history.GetChunkCount(), func(w *worker, chunkIndex int) {
		c.history.VisitChunk(chunkIndex, stepKinds, &w.record, func() {
			if s, isStep := c.getStep(&w.record); isStep {
				w.checkStepOrder(s, frontiers[s.Generator])
			}
		})
	})
	for _, backup := range c.metadata.Backups {
		if earlier, _ := frontiers[backup.Generator].findHighestBefore(backup.Invoked); earlier.timestamp > backup.Timestamp {
			summary := fmt.Sprintf("the backup at timestamp %d omits a call that completed before the backup began", backup.Timestamp)
			c.workers[0].report(PropertyBackups, history.Interval{Invoked: earlier.time, Completed: backup.Invoked}, summary, func() []string {
				return []string{c.describePosition(earlier.position)}
			})
		}
	}
}

func (c *check) buildFrontiers() []frontier {
	chunkFrontiers := make([]frontier, c.history.GetChunkCount())
	generators := make([]int, len(chunkFrontiers))
	c.runTasks(len(chunkFrontiers), func(w *worker, chunkIndex int) {
		completions := w.completionBuffer[:0]
		c.history.VisitChunk(chunkIndex, stepKinds|history.QueryKinds, &w.record, func() {
			if lowest, highest := getTimestampRange(&w.record); lowest <= highest {
				completions = append(completions, completion{time: w.record.Completed, timestamp: highest, position: w.record.Position})
				generators[chunkIndex] = w.record.Generator
			}
		})
		chunkFrontiers[chunkIndex], w.completionBuffer = slices.Clone(newFrontier(completions)), completions
	})
	parts, frontiers := make([][]frontier, c.metadata.GeneratorCount), make([]frontier, c.metadata.GeneratorCount)
	for chunkIndex, generator := range generators {
		parts[generator] = append(parts[generator], chunkFrontiers[chunkIndex])
	}
	c.runTasks(len(frontiers), func(_ *worker, generator int) { frontiers[generator] = newFrontier(slices.Concat(parts[generator]...)) })
	return frontiers
}

func (w *worker) checkStepOrder(s step, completions frontier) {
	w.checkedCounts[PropertyRealTimeOrder]++
	lowest, _ := getTimestampRange(s.Record)
	earlier, found := completions.findHighestBefore(s.Invoked)
	if !found || lowest > earlier.timestamp {
		return
	}
	summary := fmt.Sprintf("a call has timestamp %d, but was invoked after one with timestamp %d had completed", lowest, earlier.timestamp)
	w.report(PropertyRealTimeOrder, history.Interval{Invoked: earlier.time, Completed: s.Completed}, summary, func() []string {
		return []string{w.describePosition(earlier.position), describeCall(s.Record)}
	})
}
