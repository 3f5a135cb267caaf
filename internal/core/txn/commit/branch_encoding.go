package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

func (t *transaction) getBranchHeader(owner lock.Owner) protocol.BranchHeader {
	return protocol.BranchHeader{
		Owner: owner, Purpose: t.purpose, OnFailure: t.onFailure, AllowsDeferral: t.deferral != deferralOff, IsPinned: t.isPinned, HasAdvisoryLocks: t.hasAdvisoryLocks,
	}
}

// appendBranchRequest appends what shard must lock: the owner, flags, and a list of elements that runs to
// the end of the message. protocol.ReadBranchRequest decodes it.
func (t *transaction) appendBranchRequest(buffer []byte, shard keyspace.ShardID, owner lock.Owner) []byte {
	buffer = t.getBranchHeader(owner).AppendTo(buffer)
	if shard == t.outcomeShard {
		buffer = codec.AppendBytes(append(buffer, protocol.ElementOutcomeRow), t.outcomeKey)
	}
	// An attempt with a failure never commits, so it needs no units or write locks.
	omitsSteps := t.hasFinalFailure() && t.isNeededForRejection(shard)
	for index, keyShard := range t.keyShards {
		switch {
		case keyShard != shard, omitsSteps && index < len(t.operations):
		case index < len(t.operations):
			buffer = protocol.AppendStep(buffer, index, &t.operations[index])
		default:
			buffer = format.AppendReadStamp(append(buffer, protocol.ElementRead), &t.reads[index-len(t.operations)])
		}
	}
	return buffer
}

// appendRequest appends the branch request for a prepare record, which has the resolved steps, and refers to the staged values.
func (b *branch) appendRequest(buffer []byte) []byte {
	if b.staged == nil && (!b.locks.HasChoices() || mutation.IsActive("prepare-record-omits-selection")) {
		r := codec.NewReader(b.request)
		format.ReadOwner(&r)
		return append(format.AppendOwner(buffer, protocol.YoungestOwner), r.ReadRest()...)
	}
	locks, values := &b.locks, []protocol.StagedValue(nil)
	if b.staged != nil {
		values = b.staged.GetValues()
	}
	buffer = protocol.BranchHeader{Owner: protocol.YoungestOwner, Purpose: locks.Purpose, OnFailure: locks.Policy.OnFailure, IsPinned: b.isPinned}.AppendTo(buffer)
	if locks.OutcomeKey != "" {
		buffer = codec.AppendBytes(append(buffer, protocol.ElementOutcomeRow), locks.OutcomeKey)
	}
	for position, step := range locks.Steps {
		switch {
		case step.Role == lock.StepUnused, step.Role == lock.StepSkipped && mutation.IsActive("prepare-record-omits-skipped-key"):
		case step.Role != lock.StepRequested:
			buffer = append(protocol.AppendStep(buffer, step.Index, &step.Operation), protocol.ElementStepRole, byte(step.Role))
		case len(values) == 0 || values[0].Position != position:
			buffer = protocol.AppendStep(buffer, step.Index, &step.Operation)
		default:
			step.Value = nil
			buffer = append(protocol.AppendStep(buffer, step.Index, &step.Operation), protocol.ElementStagedValue)
			buffer, values = codec.AppendUint(buffer, uint64(values[0].RecordIndex)), values[1:]
		}
	}
	for index := range locks.Reads {
		buffer = format.AppendReadStamp(append(buffer, protocol.ElementRead), &locks.Reads[index])
	}
	return buffer
}
