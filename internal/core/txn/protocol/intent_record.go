package protocol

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

// IntentRecord is the decoded body of a RecordIntent, whose memory it shares.
type IntentRecord struct {
	ID AttemptID
	// Outcome has the coordinator's vote as its timestamp.
	Outcome       kv.Outcome
	Participants  []keyspace.ShardID
	Charges       []Charge
	BranchRequest []byte
	// Operations is the result of format.AppendOperations, or nil if the shard recorded no feed.
	Operations []byte
}

// Charge is an addition, and the escrow block that has reserved units for it.
type Charge struct {
	Shard   keyspace.ShardID
	BlockID AttemptID
	Delta   int64
}

// ReadFrom overwrites the record, and reuses its lists.
func (record *IntentRecord) ReadFrom(r *codec.Reader) {
	record.Participants, record.Charges, record.BranchRequest, record.Operations = record.Participants[:0], record.Charges[:0], nil, nil
	record.ID = ReadAttemptID(r)
	for format.ReadOutcome(r, &record.Outcome); r.HasMore(); {
		switch element := r.ReadBounded(intentChargeMarker); element {
		case intentOperationsMarker:
			record.Operations = r.ReadRest()
		case intentBranchMarker:
			record.BranchRequest = r.ReadBytes()
		case intentChargeMarker:
			shard := keyspace.ShardID(r.ReadBounded(keyspace.SlotCount - 1))
			record.Charges = append(record.Charges, Charge{shard, AttemptID{record.ID.Origin, r.ReadUint()}, r.ReadInt()})
		default:
			record.Participants = append(record.Participants, keyspace.ShardID(element))
		}
	}
}

// AppendTo appends the record.
func (record *IntentRecord) AppendTo(buffer []byte) []byte {
	buffer = format.AppendOutcome(record.ID.AppendTo(buffer), &record.Outcome)
	for _, shard := range record.Participants {
		buffer = codec.AppendUint(buffer, uint64(shard))
	}
	for _, charge := range record.Charges {
		buffer = codec.AppendUint(codec.AppendUint(buffer, intentChargeMarker), uint64(charge.Shard))
		buffer = codec.AppendInt(codec.AppendUint(buffer, charge.BlockID.Sequence), charge.Delta)
	}
	buffer = codec.AppendBytes(codec.AppendUint(buffer, intentBranchMarker), record.BranchRequest)
	if record.Operations != nil {
		buffer = append(codec.AppendUint(buffer, intentOperationsMarker), record.Operations...)
	}
	return buffer
}
