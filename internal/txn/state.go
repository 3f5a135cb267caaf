package txn

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/codec"
	"github.com/puckett-rail/puckett/internal/keyspace"
)

// attemptID names one execution of a transaction: its coordinator shard, that leader's term, and
// a sequence number.
type attemptID struct{ origin, sequence uint64 }

const shardBits = 12

func newAttemptID(shard keyspace.ShardID, term, sequence uint64) attemptID {
	return attemptID{origin: term<<shardBits | uint64(shard), sequence: sequence}
}

func (id attemptID) getShard() keyspace.ShardID {
	return keyspace.ShardID(id.origin % (1 << shardBits))
}

func (id attemptID) getTerm() uint64 { return id.origin >> shardBits }

func (id attemptID) String() string {
	return fmt.Sprintf("%d/%d/%d", id.getShard(), id.getTerm(), id.sequence)
}

func (id attemptID) append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.origin), id.sequence)
}

func readAttemptID(r *codec.Reader) attemptID {
	return attemptID{origin: r.ReadUint(), sequence: r.ReadUint()}
}

func compareAttemptIDs(a, b attemptID) int {
	return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.sequence, b.sequence))
}

// selectAttempts returns the sorted keys whose values satisfy isSelected, so that map order never
// reaches an output.
func selectAttempts[T any](values map[attemptID]T, isSelected func(T) bool) []attemptID {
	var ids []attemptID
	for id, value := range values {
		if isSelected(value) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareAttemptIDs)
	return ids
}

func getSortedAttempts[T any](values map[attemptID]T) []attemptID {
	return slices.SortedFunc(maps.Keys(values), compareAttemptIDs)
}

// recordKind starts each record of a batch. A batch is its term, sequence number and clock,
// followed by records.
type recordKind uint8

const (
	// recordPutRow has a key and a stored value, and recordDeleteRow a key.
	recordPutRow recordKind = iota + 1
	recordDeleteRow
	// recordPrepare and recordDecision have an attemptID and an opaque body.
	recordPrepare
	recordDecision
	// recordForgetPrepare and recordForgetDecision have an attemptID.
	recordForgetPrepare
	recordForgetDecision
)

func appendBatchHeader(buffer []byte, term, sequence, clock uint64) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, term), sequence), clock)
}

func appendRecord(buffer []byte, kind recordKind, id attemptID, body []byte) []byte {
	buffer = id.append(append(buffer, byte(kind)))
	if kind == recordPrepare || kind == recordDecision {
		buffer = codec.AppendBytes(buffer, body)
	}
	return buffer
}

// replicatedState is what the applied log holds besides rows.
type replicatedState struct {
	// clock is at least every timestamp that a leader has revealed.
	clock     uint64
	prepares  map[attemptID][]byte
	decisions map[attemptID][]byte
}

func newReplicatedState() replicatedState {
	return replicatedState{prepares: map[attemptID][]byte{}, decisions: map[attemptID][]byte{}}
}

// applyBatch applies the records of data. With nil rows, a row record is an error.
func (s *replicatedState) applyBatch(data []byte, rows RowStore) (term, sequence uint64, err error) {
	r := codec.NewReader(data)
	term, sequence = r.ReadUint(), r.ReadUint()
	s.clock = max(s.clock, r.ReadUint())
	for r.HasMore() {
		switch kind := recordKind(r.ReadUint8()); {
		case kind == recordPutRow && rows != nil:
			rows.Put(r.ReadString(), r.ReadBytes())
		case kind == recordDeleteRow && rows != nil:
			rows.Delete(r.ReadString())
		case kind == recordPrepare:
			id := readAttemptID(&r)
			s.prepares[id] = r.ReadBytes()
		case kind == recordDecision:
			id := readAttemptID(&r)
			s.decisions[id] = r.ReadBytes()
		case kind == recordForgetPrepare:
			delete(s.prepares, readAttemptID(&r))
		case kind == recordForgetDecision:
			delete(s.decisions, readAttemptID(&r))
		default:
			r.Fail()
		}
	}
	return term, sequence, r.Finish()
}

// encode returns a batch that recreates the state.
func (s *replicatedState) encode() []byte {
	buffer := appendBatchHeader(nil, 0, 0, s.clock)
	for _, id := range getSortedAttempts(s.prepares) {
		buffer = appendRecord(buffer, recordPrepare, id, s.prepares[id])
	}
	for _, id := range getSortedAttempts(s.decisions) {
		buffer = appendRecord(buffer, recordDecision, id, s.decisions[id])
	}
	return buffer
}

func decodeReplicatedState(metadata []byte) (replicatedState, error) {
	state := newReplicatedState()
	if len(metadata) == 0 {
		return state, nil
	}
	_, _, err := state.applyBatch(bytes.Clone(metadata), nil)
	return state, err
}
