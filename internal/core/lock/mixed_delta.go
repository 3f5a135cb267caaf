package lock

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// A mixed delta has additions of both signs, such as the release of a hold and its replacement. Each intermediate value
// must be within the counter's bounds, so it reserves its lowest and its highest partial sum. See journal/mixed-deltas.md.

// getPartialSums returns the lowest and the highest partial sum of a mixed delta, including the empty one.
func (c *claim) getPartialSums() (lowest, highest int64) {
	var sum int64
	for index := c.firstStep; index != noStep; index = c.request.Steps[index].next {
		sum += c.request.Steps[index].Number
		lowest, highest = min(lowest, sum), max(highest, sum)
	}
	if mutation.IsActive("mixed-delta-reserves-only-its-sum") {
		return min(sum, 0), max(sum, 0)
	}
	return lowest, highest
}

// classifyMixedDelta runs once the claim has all its steps. A partial sum that could overflow needs an exclusive lock.
func (c *claim) classifyMixedDelta() {
	remaining := uint64(math.MaxInt64)
	for index := c.firstStep; index != noStep; index = c.request.Steps[index].next {
		magnitude := GetMagnitude(c.request.Steps[index].Number)
		if magnitude > remaining {
			c.mode = ModeExclusive
			return
		}
		remaining -= magnitude
	}
	lowest, highest := c.getPartialSums()
	if c.isDecrease = lowest < 0; lowest == highest && c.hasCondition {
		// A ceiling delays increases, so their drain must stop it.
		_, ceiling := c.getConditionLimits()
		c.isDecrease = ceiling != math.MaxInt64
	}
}

// evaluateMixedDelta is evaluateEscrow for a claim that can fail at either bound. It reports whether the result is certain.
// If not, the claim's direction becomes that of the units that it lacks.
func (c *claim) evaluateMixedDelta(lowest, highest *kv.Row) (failure kv.Failure, isCertain bool) {
	failure = c.applySteps(lowest, kv.UndecidedTimestamp)
	if failure == c.applySteps(highest, kv.UndecidedTimestamp) {
		return failure, true
	}
	c.isDecrease = failure.Reason == kv.FailureBelowMinimum
	return failure, false
}
