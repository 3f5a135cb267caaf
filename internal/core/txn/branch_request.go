package txn

import (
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
)

// appendBranchRequest appends what shard must lock: the owner, flags, and a list of elements that runs to
// the end of the message. readBranchRequest decodes it.
func (t *transaction) appendBranchRequest(buffer []byte, shard keyspace.ShardID) []byte {
	buffer = codec.AppendFlags(format.AppendOwner(buffer, t.owner), t.hasReads(), t.isPinned)
	if shard == t.outcomeShard {
		buffer = codec.AppendBytes(append(buffer, elementOutcomeRow), t.outcomeKey)
	}
	for index, keyShard := range t.keyShards {
		switch {
		case keyShard != shard:
		case index < len(t.operations):
			buffer = format.AppendOperation(codec.AppendCount(append(buffer, elementStep), index), &t.operations[index])
		default:
			buffer = format.AppendReadStamp(append(buffer, elementRead), &t.reads[index-len(t.operations)])
		}
	}
	return buffer
}

// readBranchRequest fills a reset lock request from a branch request, whose memory it retains.
func readBranchRequest(r *codec.Reader, locks *lock.Request) (isPinned bool) {
	locks.Owner = format.ReadOwner(r)
	r.ReadFlags(&locks.HoldsOnFailure, &isPinned)
	for r.HasMore() {
		switch r.ReadUint8() {
		case elementStep:
			locks.Steps = append(locks.Steps, lock.Step{Index: r.ReadBounded(kv.MaxOperationCount)})
			format.ReadOperation(r, &locks.Steps[len(locks.Steps)-1].Operation)
		case elementRead:
			locks.Reads = append(locks.Reads, format.ReadReadStamp(r))
		case elementOutcomeRow:
			locks.OutcomeKey = r.ReadString()
		default:
			r.Fail()
		}
	}
	return isPinned
}
