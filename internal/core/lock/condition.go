package lock

import (
	"cmp"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// An addition with result bounds is granted if it passes at both ends of the counter's range over its undecided deltas. Any
// later delta may commit before it, so until its decision that range must stay within what it tolerates: its floor and
// ceiling. They are the result bounds, widened by the part of the range that the holder's own additions make up.

// conditions has the floors and ceilings of an entry's holders. Holders usually share a few values.
type conditions struct{ floors, ceilings limitSet }

// limitSet is a multiset in ascending order.
type limitSet []countedLimit

type countedLimit struct{ limit, holderCount int64 }

func (s *limitSet) countLimit(limit, change int64) {
	index, found := slices.BinarySearchFunc(*s, limit, func(element countedLimit, limit int64) int { return cmp.Compare(element.limit, limit) })
	if !found {
		*s = slices.Insert(*s, index, countedLimit{limit: limit})
	}
	if (*s)[index].holderCount += change; (*s)[index].holderCount == 0 {
		*s = slices.Delete(*s, index, index+1)
	}
}

// getEscrowLimits returns the bounds of the counter, narrowed by the conditions of its holders.
func (e *Entry) getEscrowLimits() (floor, ceiling int64) {
	floor, ceiling = e.row.Min, e.row.Max
	if e.extension == nil || mutation.IsActive("addition-crosses-undecided-condition") {
		return floor, ceiling
	}
	if floors := e.extension.floors; len(floors) > 0 {
		floor = max(floor, floors[len(floors)-1].limit)
	}
	if ceilings := e.extension.ceilings; len(ceilings) > 0 {
		ceiling = min(ceiling, ceilings[0].limit)
	}
	return floor, ceiling
}

// getConditionLimits returns the floor and the ceiling of a delta claim with conditions.
func (c *claim) getConditionLimits() (floor, ceiling int64) {
	floor, ceiling = math.MinInt64, math.MaxInt64
	lowest, highest := c.getPartialSums()
	var sum int64
	for step := range c.listSteps() {
		sum += step.Number
		minimum, maximum := step.GetResultBounds()
		floor, ceiling = max(floor, subtractSaturating(minimum, uint64(sum-lowest))), min(ceiling, addSaturating(maximum, uint64(highest-sum)))
	}
	return floor, ceiling
}

func addSaturating(value int64, increase uint64) int64 {
	return value + int64(min(increase, uint64(math.MaxInt64-value)))
}

func subtractSaturating(value int64, decrease uint64) int64 {
	return value - int64(min(decrease, uint64(value-math.MinInt64)))
}

// reserveConditions is the part of Entry.reserveUnits for the conditions of c.
func (e *Entry) reserveConditions(c *claim, sign int64) {
	floor, ceiling := c.getConditionLimits()
	if floor != math.MinInt64 {
		e.getExtension().floors.countLimit(floor, sign)
	}
	if ceiling != math.MaxInt64 {
		e.getExtension().ceilings.countLimit(ceiling, sign)
	}
}

// crossesCondition reports whether a delta claim whose own guards hold would widen the counter's range past the floor or
// ceiling of a holder. If so, its direction becomes that of the units that it lacks.
func (c *claim) crossesCondition() bool {
	entry := c.entry
	if entry.extension == nil {
		return false
	}
	var decrease, increase uint64
	switch {
	case c.isMixed:
		lowest, highest := c.getPartialSums()
		decrease, increase = GetMagnitude(lowest), uint64(highest)
	case c.isDecrease:
		decrease = -uint64(c.delta)
	default:
		increase = uint64(c.delta)
	}
	crossesFloor, crossesCeiling := decrease > entry.getHeadroom(true), increase > entry.getHeadroom(false)
	if crossesFloor || crossesCeiling {
		c.isDecrease = crossesFloor
	}
	return crossesFloor || crossesCeiling
}
