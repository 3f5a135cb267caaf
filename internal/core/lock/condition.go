package lock

import (
	"cmp"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// An addition with result bounds is granted if it passes at both ends of the counter's range over its undecided deltas. Any
// later delta may commit before it, so until its decision that range must stay within what it tolerates: its floor and
// ceiling. They are the result bounds, shifted by the part of the range that the holder's own additions make up. The intermediate values
// of other holders are in no outcome, so only the counter's bounds limit them.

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

// getEscrowLimits returns the narrowest conditions of the entry's holders.
func (e *Entry) getEscrowLimits() (floor, ceiling int64) {
	floor, ceiling = math.MinInt64, math.MaxInt64
	if e.extension == nil || mutation.IsActive("addition-crosses-undecided-condition") {
		return floor, ceiling
	}
	if floors := e.extension.floors; len(floors) > 0 {
		floor = floors[len(floors)-1].limit
	}
	if ceilings := e.extension.ceilings; len(ceilings) > 0 {
		ceiling = ceilings[0].limit
	}
	return floor, ceiling
}

// getBoundHeadroom returns the units that no holder has reserved, in one direction.
func (e *Entry) getBoundHeadroom(isDecrease bool) uint64 {
	if isDecrease {
		return uint64(e.row.Counter + e.pendingDecrease - e.row.Min)
	}
	return uint64(e.row.Max - (e.row.Counter + e.pendingIncrease))
}

// getHeadroom returns the units that are neither reserved nor excluded by an undecided condition, in one direction.
func (t *Table) getHeadroom(e *Entry, isDecrease bool) uint64 {
	headroom := e.getBoundHeadroom(isDecrease)
	if e.extension == nil {
		return headroom
	}
	floor, ceiling := e.getEscrowLimits()
	lowest, highest := t.getCheckedRange(e)
	if isDecrease {
		return min(headroom, uint64(lowest-min(floor, lowest)))
	}
	return min(headroom, uint64(max(ceiling, highest)-highest))
}

// getConditionLimits returns the floor and the ceiling of a delta claim with conditions.
func (c *claim) getConditionLimits() (floor, ceiling int64) {
	floor, ceiling = math.MinInt64, math.MaxInt64
	var sum int64
	for step := range c.listSteps() {
		sum += step.Number
		minimum, maximum := step.GetResultBounds()
		if minimum != math.MinInt64 {
			floor = max(floor, shiftSaturating(minimum, min(c.delta, 0)-sum))
		}
		if maximum != math.MaxInt64 {
			ceiling = min(ceiling, shiftSaturating(maximum, max(c.delta, 0)-sum))
		}
	}
	return floor, ceiling
}

func shiftSaturating(value, change int64) int64 {
	if change < 0 {
		return subtractSaturating(value, GetMagnitude(change))
	}
	return addSaturating(value, uint64(change))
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

// lacksHeadroom reports whether a delta claim whose own guards hold in every outcome would take another holder's intermediate value
// past a bound, or the counter past a floor or ceiling. If so, its direction becomes that of the units that it lacks.
func (t *Table) lacksHeadroom(c *claim) bool {
	entry := c.entry
	if entry.extension == nil && entry.transientDecrease == 0 && entry.transientIncrease == 0 {
		return false
	}
	var lacksDecrease, lacksIncrease bool
	switch {
	case c.isMixed:
		lowest, highest := c.getPartialSums()
		checkedDecrease, checkedIncrease := min(c.delta, 0), max(c.delta, 0)
		if t.checksIntermediateValues && !mutation.IsActive("outcome-ranges-precede-their-format") {
			checkedDecrease, checkedIncrease = lowest, highest
		}
		lacksDecrease = GetMagnitude(lowest) > entry.getBoundHeadroom(true) || GetMagnitude(checkedDecrease) > t.getHeadroom(entry, true)
		lacksIncrease = uint64(highest) > entry.getBoundHeadroom(false) || uint64(checkedIncrease) > t.getHeadroom(entry, false)
	case c.isDecrease:
		lacksDecrease = -uint64(c.delta) > t.getHeadroom(entry, true)
	default:
		lacksIncrease = uint64(c.delta) > t.getHeadroom(entry, false)
	}
	if lacksDecrease || lacksIncrease {
		c.isDecrease = lacksDecrease
	}
	return lacksDecrease || lacksIncrease
}
