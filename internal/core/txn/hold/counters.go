package hold

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/txn/env"
)

// batchHoldCounters has the events of a batch that is not applied.
type batchHoldCounters struct {
	term, sequence uint64
	env.HoldCounters
}

// PendingCounters has the events of the batches that this replica has opened and not applied. It outlives a term.
type PendingCounters struct{ batches []batchHoldCounters }

// getBatchCounters returns the counters of the open batch.
func (e *Expirer) getBatchCounters() *env.HoldCounters {
	p, sequence := e.pendingCounters, e.log.GetOpenSequence()
	if last := len(p.batches) - 1; last < 0 || p.batches[last].term != e.Term || p.batches[last].sequence != sequence {
		p.batches = append(p.batches, batchHoldCounters{term: e.Term, sequence: sequence})
	}
	return &p.batches[len(p.batches)-1].HoldCounters
}

// CountAppliedBatch follows each applied batch, in any role, and adds its events to total. Batches of earlier terms can no longer commit.
func (p *PendingCounters) CountAppliedBatch(term, sequence uint64, total *env.HoldCounters) {
	p.batches = slices.DeleteFunc(p.batches, func(pending batchHoldCounters) bool {
		isApplied := pending.term == term && pending.sequence == sequence
		if isApplied {
			total.AddCounters(&pending.HoldCounters)
		}
		return isApplied || pending.term < term
	})
}
