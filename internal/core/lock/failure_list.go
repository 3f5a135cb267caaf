package lock

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// appendFailures adds first, the first failure of c, to Request.Failures, and then each later release_bits of c that fails in every
// outcome. Only release_bits repeats a key in a reversal. An earlier one sets no bit, so it cannot make a later one succeed.
func (t *Table) appendFailures(c *claim, first *kv.Failure) {
	r := c.request
	r.Failures = append(r.Failures, kv.Failure{Reason: first.Reason, OperationIndex: first.OperationIndex})
	for step := range c.listSteps() {
		if step.Index <= first.OperationIndex || step.Kind != kv.OperationReleaseBits || mutation.IsActive("expiry-learns-one-failure-of-a-coach") {
			continue
		}
		row := t.GetRow(c.entry)
		reason := row.CheckBitRow(&step.Operation)
		if reason == kv.FailureNone {
			bits := step.GetBits()
			reason, _ = checkReservedUnits(step.Kind, &bits, row.Value, c.entry.getReservedBits())
		}
		if reason != kv.FailureNone {
			r.Failures = append(r.Failures, kv.Failure{Reason: reason, OperationIndex: step.Index})
		}
	}
}
