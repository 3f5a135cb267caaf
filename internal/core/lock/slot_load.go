package lock

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// After the first exactAccessCount accesses of a window, one in meanSampleInterval is sampled, because a key's slot costs
	// a second hash. The intervals are random, since a fixed one could sample the same key of every purchase.
	exactAccessCount, meanSampleInterval = 8192, 64
	// A load is the mean over the current and the previous window.
	slotLoadWindow = 5 * time.Second
	// minSlotLoadPeriod keeps the first accesses after an idle period from giving an arbitrarily high rate.
	minSlotLoadPeriod = time.Second
)

// SlotLoad estimates how often a leader looks up the keys of one slot, for locks, reservations and reads.
// Above exactAccessCount, its relative error is about sqrt(meanSampleInterval/n) for n accesses in the period.
type SlotLoad struct {
	Slot              keyspace.Slot `json:"slot"`
	AccessesPerSecond float64       `json:"accesses_per_second"`
}

// slotLoadCounter samples the calls of PinKey. No decision of the table depends on it.
type slotLoadCounter struct {
	// skipCount is the number of accesses before the next sample.
	skipCount int
	random    rand.PCG
	// exactCount is the number of accesses that the current window has counted without sampling.
	exactCount int
	// current and previous have the estimated accesses. Each is nil if its window has none.
	current, previous                   map[keyspace.Slot]int
	currentStartTime, previousStartTime time.Duration
}

func (c *slotLoadCounter) countAccess(key string) {
	if c.skipCount--; c.skipCount < 0 {
		c.recordSample(key)
	}
}

func (c *slotLoadCounter) recordSample(key string) {
	if c.current == nil {
		c.current = map[keyspace.Slot]int{}
	}
	slot := keyspace.GetSlot(key)
	if c.exactCount < exactAccessCount {
		c.current[slot]++
		c.exactCount++
	} else {
		c.current[slot] += meanSampleInterval
	}
	if c.exactCount == exactAccessCount {
		c.skipCount = int(c.random.Uint64() % (2*meanSampleInterval - 1))
	}
}

// AdvanceSlotLoad starts a window if one is due. It needs no timer, but must follow each group of accesses.
func (t *Table) AdvanceSlotLoad(now time.Duration) {
	c := &t.slotLoad
	switch elapsed := now - c.currentStartTime; {
	case elapsed < slotLoadWindow:
		return
	case elapsed < 2*slotLoadWindow:
		c.previous, c.previousStartTime = c.current, c.currentStartTime
	default:
		// The leader has been idle for at least a window.
		c.previous, c.previousStartTime = nil, now
	}
	c.current, c.currentStartTime, c.exactCount, c.skipCount = nil, now, 0, 0
}

// ListSlotLoads returns the slots that have a sample, by descending load and then by ascending slot.
func (t *Table) ListSlotLoads(now time.Duration) (loads []SlotLoad) {
	t.AdvanceSlotLoad(now)
	c := &t.slotLoad
	startTime := c.previousStartTime
	if c.previous == nil {
		startTime = c.currentStartTime
	}
	seconds := max(now-startTime, minSlotLoadPeriod).Seconds()
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		if accessCount := c.current[slot] + c.previous[slot]; accessCount > 0 {
			loads = append(loads, SlotLoad{Slot: slot, AccessesPerSecond: float64(accessCount) / seconds})
		}
	}
	slices.SortStableFunc(loads, func(a, b SlotLoad) int { return cmp.Compare(b.AccessesPerSecond, a.AccessesPerSecond) })
	return loads
}
