package commit

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// The shard of a claim_bits or add_first resolves it when it grants the locks. A participant logs the resolved steps, and repeats
// them in every vote. The coordinator puts those of the attempt that commits in the outcome, and in the operations that
// barriers and feeds see. See journal/assigned-seats.md.

// appendSelections appends the selections of a holder, which follow its protocol.VotePrepared.
func appendSelections(buffer []byte, request *lock.Request) []byte {
	for index := 0; index < len(request.Steps) && !request.HasFailed(); index++ {
		if step := &request.Steps[index]; step.HasSelection() {
			buffer = protocol.AppendSelection(buffer, step.Index, &step.Operation)
		}
	}
	return buffer
}

// readSelections returns the selections that follow v.
func readSelections(r *codec.Reader, v *protocol.Vote) []byte {
	if v.Kind != protocol.VotePrepared {
		return nil
	}
	return r.ReadRest()
}

// selectionScratch is the memory of the results of resolveOperations, listSelections and appendFeedOperations.
type selectionScratch struct {
	ownSelections []byte
	operations    []kv.Operation
	selections    []kv.Selection
	units         []int
	value         []byte
}

// resolveOperations returns the operations of an attempt that can commit, with each choice replaced by its result. They are valid
// until the next call.
func (t *transaction) resolveOperations() []kv.Operation {
	if !t.hasSelections {
		return t.operations
	}
	scratch := &t.coordinator.selectionScratch
	scratch.operations, scratch.ownSelections = append(scratch.operations[:0], t.operations...), appendSelections(scratch.ownSelections[:0], &t.locks)
	for _, encoded := range [][]byte{scratch.ownSelections, t.votedSelections} {
		for r := codec.NewReader(encoded); r.HasMore(); {
			operation := &scratch.operations[r.ReadBounded(len(t.operations)-1)]
			*operation = kv.Operation{}
			format.ReadOperation(&r, operation)
		}
	}
	return scratch.operations
}

// listDecidedWrites returns the operations for the DecisionGate.
func (t *transaction) listDecidedWrites() []kv.Operation {
	switch {
	case t.failure.Reason != kv.FailureNone:
		return nil
	case mutation.IsActive("barrier-sees-unresolved-operations"):
		return t.operations
	default:
		return t.resolveOperations()
	}
}

// listSelections returns the kv.Outcome.Selections of a commit. They are valid until the next call.
func (t *transaction) listSelections() []kv.Selection {
	if !t.hasSelections {
		return nil
	}
	scratch := &t.coordinator.selectionScratch
	scratch.selections, scratch.units = scratch.selections[:0], scratch.units[:0]
	for index, resolved := range t.resolveOperations() {
		if !t.operations[index].Kind.HasSelection() {
			continue
		}
		selection := kv.Selection{OperationIndex: index, Key: resolved.Key}
		if t.expansion != nil && !mutation.IsActive("selection-has-expanded-index") {
			selection.OperationIndex = t.expansion.GetRequestedIndex(index)
		}
		if resolved.Kind == kv.OperationClaimBits {
			bits, start := resolved.GetBits(), len(scratch.units)
			scratch.units = slices.AppendSeq(scratch.units, bits.ListUnits())
			selection.Units = scratch.units[start:]
		}
		scratch.selections = append(scratch.selections, selection)
	}
	return scratch.selections
}

// appendFeedOperations appends the operations of a commit with encodedOutcome, as a feed has them.
func (t *transaction) appendFeedOperations(buffer, encodedOutcome []byte) []byte {
	if mutation.IsActive("feed-has-unresolved-operations") {
		return format.AppendOperations(buffer, t.operations)
	}
	operations := t.resolveOperations()
	for index := 0; index < len(operations) && t.hasSelections; index++ {
		if format.ResolveHold(&operations[index], encodedOutcome); operations[index].StoresSelections {
			scratch := &t.coordinator.selectionScratch
			scratch.value = format.ResolvePut(scratch.value[:0], &operations[index], encodedOutcome)
		}
	}
	return format.AppendOperations(buffer, operations)
}

// findOutcomeReceiver returns a participant that needs the outcome with its decision, or else the coordinator's shard.
func (t *transaction) findOutcomeReceiver() keyspace.ShardID {
	for index := 0; index < len(t.operations) && t.hasSelections && t.outcomeShard == t.coordinator.Shard; index++ {
		if t.operations[index].StoresSelections {
			return t.keyShards[index]
		}
	}
	return t.outcomeShard
}
