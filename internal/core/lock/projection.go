package lock

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// projection is the row of a candidate after its steps up to lastStep. Each choice continues it, so that a resolution
// evaluates every step and every hand-off chain once, and not once for each choice.
type projection struct {
	row      kv.Row
	lastStep int32
}

// projectSteps sets row to the result of the steps that c has so far, which do not depend on undecided additions. With
// followsChain they start from the result of the entry's hand-off chain.
func (t *Table) projectSteps(c *claim, row *kv.Row, followsChain bool) (failure kv.Failure, isCertain bool) {
	firstStep, isKept := c.firstStep, followsChain || c.firstStep != noStep && c.firstStep != c.lastStep
	if earlier, found := t.projections[c]; found && !mutation.IsActive("choice-repeats-earlier-steps") {
		if *row = earlier.row; earlier.lastStep != noStep {
			firstStep = c.request.Steps[earlier.lastStep].next
		}
	} else if followsChain {
		*row = c.entry.getProjectedRow()
	}
	if c.mode != ModeDelta || followsChain {
		failure, isCertain = c.applyStepsFrom(firstStep, row, kv.UndecidedTimestamp), true
	} else if failure, isCertain = t.evaluateBits(c, firstStep, row); isKept && firstStep != noStep {
		// The row now has the memory of ownValue.
		t.ownValue = nil
	}
	if isKept && isCertain && failure.Reason == kv.FailureNone {
		lastStep := c.lastStep
		if c.firstStep == noStep {
			lastStep = noStep
		}
		t.projections[c] = projection{*row, lastStep}
	}
	return failure, isCertain
}
