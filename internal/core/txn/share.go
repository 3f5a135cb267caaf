package txn

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// The elements of a share.
const (
	shareStep = iota
	shareRead
	shareOutcomeRow
)

// appendShare appends what shard must lock: the owner, flags, and a list of elements that runs to
// the end of the message. readShare decodes it.
func (t *transaction) appendShare(buffer []byte, shard keyspace.ShardID) []byte {
	buffer = codec.AppendFlags(format.AppendOwner(buffer, t.owner), t.hasReads(), t.isPinned)
	if shard == t.outcomeShard {
		buffer = codec.AppendBytes(append(buffer, shareOutcomeRow), t.outcomeKey)
	}
	for index, keyShard := range t.keyShards {
		switch {
		case keyShard != shard:
		case index < len(t.operations):
			buffer = format.AppendOperation(codec.AppendCount(append(buffer, shareStep), index), &t.operations[index])
		default:
			buffer = format.AppendReadStamp(append(buffer, shareRead), &t.reads[index-len(t.operations)])
		}
	}
	return buffer
}

// readShare fills a reset lock request from a share, whose memory it retains.
func readShare(r *codec.Reader, locks *lock.Request) (isPinned bool) {
	locks.Owner = format.ReadOwner(r)
	r.ReadFlags(&locks.HoldsOnFailure, &isPinned)
	for r.HasMore() {
		switch r.ReadUint8() {
		case shareStep:
			locks.Steps = append(locks.Steps, lock.Step{Index: r.ReadBounded(kv.MaxOperationCount)})
			format.ReadOperation(r, &locks.Steps[len(locks.Steps)-1].Operation)
		case shareRead:
			locks.Reads = append(locks.Reads, format.ReadReadStamp(r))
		case shareOutcomeRow:
			locks.OutcomeKey = r.ReadString()
		default:
			r.Fail()
		}
	}
	return isPinned
}
