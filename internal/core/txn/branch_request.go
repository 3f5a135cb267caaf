package txn

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// The elements of a branch request. The numeric values are part of the stored format.
const (
	elementStep = iota
	elementRead
	elementOutcomeRow
	// elementStagedValue occurs only in a prepare record. It has the recordIndex of the value of the
	// preceding step.
	elementStagedValue
	// elementBlock follows the only step of an escrow block. It needs format.Version2.
	elementBlock
)

// youngestOwner is wounded by every waiter. It is the owner in every record, which then compresses better: the
// age of a holder decides only whether it is wounded, and a wound is always safe.
var youngestOwner = lock.Owner{Priority: math.MaxInt64}

// appendBranchRequest appends what shard must lock: the owner, flags, and a list of elements that runs to
// the end of the message. readBranchRequest decodes it.
func (t *transaction) appendBranchRequest(buffer []byte, shard keyspace.ShardID, owner lock.Owner) []byte {
	buffer = codec.AppendFlags(format.AppendOwner(buffer, owner), t.hasReads(), t.isPinned, t.allowsDeferral)
	if shard == t.outcomeShard {
		buffer = codec.AppendBytes(append(buffer, elementOutcomeRow), t.outcomeKey)
	}
	// An attempt with a failure never commits, so it needs no units or write locks.
	omitsSteps := t.hasFinalFailure() && t.isNeededForRejection(shard)
	for index, keyShard := range t.keyShards {
		switch {
		case keyShard != shard, omitsSteps && index < len(t.operations):
		case index < len(t.operations):
			buffer = appendStep(buffer, index, &t.operations[index])
		default:
			buffer = format.AppendReadStamp(append(buffer, elementRead), &t.reads[index-len(t.operations)])
		}
	}
	return buffer
}

func appendStep(buffer []byte, index int, operation *kv.Operation) []byte {
	return format.AppendOperation(codec.AppendCount(append(buffer, elementStep), index), operation)
}

// appendRequest appends the branch request for a prepare record, which refers to the staged values.
func (b *branch) appendRequest(buffer []byte) []byte {
	if buffer = format.AppendOwner(buffer, youngestOwner); b.staged == nil {
		r := codec.NewReader(b.request)
		format.ReadOwner(&r)
		return append(buffer, r.ReadRest()...)
	}
	locks, values := &b.locks, b.staged.values
	buffer = codec.AppendFlags(buffer, locks.HoldsOnFailure, b.locks.IsPinnedElsewhere)
	if locks.OutcomeKey != "" {
		buffer = codec.AppendBytes(append(buffer, elementOutcomeRow), locks.OutcomeKey)
	}
	for position, step := range locks.Steps {
		if len(values) == 0 || values[0].position != position {
			buffer = appendStep(buffer, step.Index, &step.Operation)
			continue
		}
		step.Value = nil
		buffer = append(appendStep(buffer, step.Index, &step.Operation), elementStagedValue)
		buffer, values = codec.AppendUint(buffer, uint64(values[0].recordIndex)), values[1:]
	}
	for index := range locks.Reads {
		buffer = format.AppendReadStamp(append(buffer, elementRead), &locks.Reads[index])
	}
	return buffer
}

// readBranchRequest fills a reset lock request from a branch request, whose memory it retains. staged
// is nil for a message, and receives the references of a prepare record.
func readBranchRequest(r *codec.Reader, locks *lock.Request, staged *stagedRequest) (isPinned bool) {
	locks.Owner = format.ReadOwner(r)
	r.ReadFlags(&locks.HoldsOnFailure, &isPinned, &locks.AwaitsVotes)
	for r.HasMore() {
		switch r.ReadUint8() {
		case elementStep:
			locks.Steps = append(locks.Steps, lock.Step{Index: r.ReadBounded(format.MaxStepCount)})
			format.ReadOperation(r, &locks.Steps[len(locks.Steps)-1].Operation)
		case elementRead:
			locks.Reads = append(locks.Reads, format.ReadReadStamp(r))
		case elementOutcomeRow:
			locks.OutcomeKey = r.ReadString()
		case elementStagedValue:
			if staged == nil || len(locks.Steps) == 0 {
				r.Fail()
				break
			}
			staged.values = append(staged.values, stagedValue{position: len(locks.Steps) - 1, recordIndex: recordIndex(r.ReadUint())})
		case elementBlock:
			if locks.IsBlock = true; len(locks.Steps) != 1 || r.HasMore() {
				r.Fail()
			}
		default:
			r.Fail()
		}
	}
	return isPinned
}
