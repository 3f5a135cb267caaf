package txn

import (
	"bytes"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// recordKind starts each record of a batch. A batch is its term, sequence number and clock, as
// fixed-size integers, followed by records.
type recordKind uint8

const (
	// recordPutRow has a key and a stored value, and recordDeleteRow a key.
	recordPutRow recordKind = iota + 1
	recordDeleteRow
	// recordPrepare and recordDecision have a recordIndex and a body that starts with an attemptID.
	recordPrepare
	recordDecision
	// recordForget has the recordIndex that it empties.
	recordForget
)

// recordIndex is an index into replicatedState.records, at most one above the highest used before.
// The leader chooses it, so that followers need no hash table to match a record with its removal.
type recordIndex uint32

func appendBatchHeader(buffer []byte, term, sequence, clock uint64) []byte {
	return codec.AppendFixed(codec.AppendFixed(codec.AppendFixed(buffer, term), sequence), clock)
}

func appendRecord(buffer []byte, kind recordKind, index recordIndex, body []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(kind)), uint64(index))
	if kind != recordForget {
		buffer = codec.AppendBytes(buffer, body)
	}
	return buffer
}

// record is the content of a record index. An unused one has the kind recordForget.
type record struct {
	kind recordKind
	body []byte
}

// replicatedState is what the applied log holds besides rows.
type replicatedState struct {
	// clock is at least every timestamp that a leader has revealed.
	clock   uint64
	records []record
}

// applyBatch applies the records of data. With nil rows, a row record is an error.
func (s *replicatedState) applyBatch(data []byte, rows RowStore) (term, sequence uint64, err error) {
	r := codec.NewReader(data)
	term, sequence = r.ReadFixed(), r.ReadFixed()
	s.clock = max(s.clock, r.ReadFixed())
	for r.HasMore() {
		switch kind := recordKind(r.ReadUint8()); {
		case kind == recordPutRow && rows != nil:
			rows.Put(r.ReadString(), r.ReadBytes())
		case kind == recordDeleteRow && rows != nil:
			rows.Delete(r.ReadString())
		case kind >= recordPrepare && kind <= recordForget:
			s.applyRecord(kind, &r)
		default:
			r.Fail()
		}
	}
	return term, sequence, r.Finish()
}

func (s *replicatedState) applyRecord(kind recordKind, r *codec.Reader) {
	index, content := r.ReadBounded(len(s.records)), record{kind: kind}
	if kind != recordForget {
		content.body = r.ReadBytes()
	}
	if index == len(s.records) {
		s.records = append(s.records, content)
	} else {
		s.records[index] = content
	}
}

func (s *replicatedState) countRecords(kind recordKind) (count int) {
	for _, content := range s.records {
		if content.kind == kind {
			count++
		}
	}
	return count
}

// encode returns a batch that recreates the state.
func (s *replicatedState) encode() []byte {
	buffer := appendBatchHeader(nil, 0, 0, s.clock)
	for index, content := range s.records {
		buffer = appendRecord(buffer, content.kind, recordIndex(index), content.body)
	}
	return buffer
}

func decodeReplicatedState(metadata []byte) (state replicatedState, err error) {
	if len(metadata) > 0 {
		_, _, err = state.applyBatch(bytes.Clone(metadata), nil)
	}
	return state, err
}

func mustFinishRecord(r *codec.Reader, recordName string, id attemptID) {
	if err := r.Finish(); err != nil {
		panic(recordName + " record of attempt " + id.String() + ": " + err.Error())
	}
}
