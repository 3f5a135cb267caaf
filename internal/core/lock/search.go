package lock

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

const noUnit = -1

// failedSearch records that a candidate has no units that are free in every outcome. Each decision on a train makes all its waiters search
// again, but most decisions commit a claim, which frees nothing. So the record holds until Entry.freeingCount changes.
type failedSearch struct {
	isValid      bool
	freeingCount uint32
	// possibleUnit is the first of some units that were free in some outcome, or noUnit.
	possibleUnit int
}

// countFreeing precedes the reservation of the exact units of bits, or follows their decision. A reserved bit that is set may
// become free, and one that is clear after its decision has. Only waiters keep a failedSearch.
func (e *Entry) countFreeing(bits *kv.Bits, isReserved bool) {
	if e.queue == nil || mutation.IsActive("waiter-misses-freed-bits") {
		return
	}
	harmlessKind := kv.OperationReleaseBits
	if isReserved {
		harmlessKind = kv.OperationClaimBits
	}
	if bits.CheckUnits(harmlessKind, e.row.Value) != kv.FailureNone {
		e.freeingCount++
	}
}

// searchCandidate returns the first of the units of value that c can take now. Otherwise it returns noUnit, and what c would have to wait for.
func (t *Table) searchCandidate(c *claim, last *failedSearch, bits *kv.Bits, value []byte) (firstUnit int, state candidateState) {
	entry, hasEntryValue := c.entry, c.firstStep == noStep && c.read == nil
	isRepeated, found := hasEntryValue && last.isValid && last.freeingCount == entry.freeingCount, false
	if !isRepeated {
		firstUnit, found = t.findFreeUnits(bits, entry, value, false)
	}
	possibleUnit := noUnit
	switch {
	case entry.getHolderMode() != ModeDelta, found && !c.request.selector.isExact, mutation.IsActive("reserved-bits-cause-rejection"):
	case isRepeated && (last.possibleUnit == noUnit || entry.mayFreeUnits(bits, last.possibleUnit)):
		possibleUnit = last.possibleUnit
	default:
		if lowestUnit, mayFit := t.findFreeUnits(bits, entry, value, true); mayFit {
			possibleUnit = lowestUnit
		}
	}
	*last = failedSearch{isValid: hasEntryValue && !found, freeingCount: entry.freeingCount, possibleUnit: possibleUnit}
	if !found && possibleUnit == noUnit {
		return noUnit, candidateOpen
	}
	switch c.isDecrease = true; {
	case !found, possibleUnit != noUnit && possibleUnit != firstUnit:
		return noUnit, candidateReserved
	case c.read == nil && (c.conflictsWithHolders() || c.isBehindOthers() || c.isBehindUnitWaiter()):
		return noUnit, candidateLocked
	default:
		return firstUnit, candidateOpen
	}
}

// mayFreeUnits reports whether bits.Count units from firstUnit are free in some outcome.
func (e *Entry) mayFreeUnits(bits *kv.Bits, firstUnit int) bool {
	changing := e.getChangingBits()
	for unit := firstUnit; unit < firstUnit+bits.Count; unit++ {
		if bits.GetMaskedUnit(e.row.Value, unit)&^bits.GetMaskedUnit(changing, unit) != 0 {
			return false
		}
	}
	return true
}

// checkFailedSearches verifies that each failedSearch on which the queued request r could rely has the result of a new search.
func (r *Request) checkFailedSearches() error {
	var scratch Table
	for index := range r.selector.choices {
		ch := &r.selector.choices[index]
		for _, option := range r.selector.listCandidates(ch) {
			entry, last := r.claims[option.claimIndex].entry, option.lastSearch
			if !last.isValid || last.freeingCount != entry.freeingCount {
				continue
			}
			bits := ch.operation.GetBits()
			if firstUnit, found := scratch.findFreeUnits(&bits, entry, entry.row.Value, last.possibleUnit == noUnit); found {
				return fmt.Errorf("a queued claim has the failed search %+v of key %q, but unit %d fits", last, entry.Key, firstUnit)
			}
		}
	}
	return nil
}
