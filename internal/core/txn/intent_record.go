package txn

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// After its attempt ID and outcome, an intent record is a list of participants and of these markers,
// which are no shard numbers. The numeric values are part of the stored format.
const (
	// intentOperationsMarker precedes the transaction's operations, which end the record.
	intentOperationsMarker = keyspace.SlotCount + iota
	// intentBranchMarker precedes the coordinator's own branch request. format.Version2 has that in a prepare record.
	intentBranchMarker
	// intentChargeMarker precedes the shard and attempt sequence of an escrow block, and the delta reserved in it.
	intentChargeMarker
)

// intentRecord is the decoded body of a recordIntent, whose memory it shares.
type intentRecord struct {
	id attemptID
	// outcome has the coordinator's vote as its timestamp.
	outcome       kv.Outcome
	participants  []keyspace.ShardID
	charges       []loggedCharge
	branchRequest []byte
	// operations is the result of format.AppendOperations, or nil if the shard recorded no feed.
	operations []byte
}

// loggedCharge is a blockCharge in an intent record.
type loggedCharge struct {
	shard   keyspace.ShardID
	blockID attemptID
	delta   int64
}

func (t *transaction) appendIntentRecord(buffer []byte) []byte {
	c, outcome := t.coordinator, t.getCommitOutcome(t.intent.ownVote)
	buffer = format.AppendOutcome(t.id.appendTo(buffer), &outcome)
	for index := range t.voters {
		if p := &t.voters[index]; p.isPending() {
			buffer = codec.AppendUint(buffer, uint64(p.shard))
		}
	}
	for _, charge := range t.charges {
		buffer = codec.AppendUint(codec.AppendUint(buffer, intentChargeMarker), uint64(charge.block.shard))
		buffer = codec.AppendInt(codec.AppendUint(buffer, charge.block.id.sequence), charge.delta)
	}
	c.branchScratch = t.appendBranchRequest(c.branchScratch[:0], c.shard, youngestOwner)
	buffer = codec.AppendBytes(codec.AppendUint(buffer, intentBranchMarker), c.branchScratch)
	return c.log.feeds.appendIntentOperations(buffer, t)
}

// readFrom overwrites the record, and reuses its lists.
func (record *intentRecord) readFrom(r *codec.Reader) {
	record.participants, record.charges, record.branchRequest, record.operations = record.participants[:0], record.charges[:0], nil, nil
	record.id = readAttemptID(r)
	for format.ReadOutcome(r, &record.outcome); r.HasMore(); {
		switch element := r.ReadBounded(intentChargeMarker); element {
		case intentOperationsMarker:
			record.operations = r.ReadRest()
		case intentBranchMarker:
			record.branchRequest = r.ReadBytes()
		case intentChargeMarker:
			shard := keyspace.ShardID(r.ReadBounded(keyspace.SlotCount - 1))
			record.charges = append(record.charges, loggedCharge{shard, attemptID{record.id.origin, r.ReadUint()}, r.ReadInt()})
		default:
			record.participants = append(record.participants, keyspace.ShardID(element))
		}
	}
}
