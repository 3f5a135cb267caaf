package txn

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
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

	// The remaining kinds need format.Version2.

	// recordFormat has the version that the log follows from here on.
	recordFormat
	// recordCutRow has a cut's timestamp, a key, and its stored value at the cut, which is empty for
	// an absent row. The rows of one cut are consecutive and in key order.
	recordCutRow
	// recordCutOpen has a cut's timestamp and the number of its rows, and recordCutClose the timestamp.
	recordCutOpen
	recordCutClose
	// recordValue has a recordIndex and the value of a put that has yet to commit.
	recordValue
	// recordPutStagedRow has a key, the timestamp of its version, and the recordIndex of its value.
	recordPutStagedRow
	// recordIntent has a recordIndex and an intentRecord.
	recordIntent
	// recordCommit has the recordIndex of an intent or prepare, and the timestamp at which that commits.
	// It needs format.Version3.
	recordCommit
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

func appendStagedRow(buffer []byte, key string, timestamp uint64, index recordIndex) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendBytes(append(buffer, byte(recordPutStagedRow)), key), timestamp), uint64(index))
}

func appendFormatRecord(buffer []byte, version format.Version) []byte {
	return append(buffer, byte(recordFormat), byte(version))
}

func appendCutRow(buffer []byte, timestamp uint64, key string, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUint(append(buffer, byte(recordCutRow)), timestamp), key), value)
}

func appendCutOpen(buffer []byte, timestamp uint64, rowCount int) []byte {
	return codec.AppendCount(codec.AppendUint(append(buffer, byte(recordCutOpen)), timestamp), rowCount)
}

func appendCutClose(buffer []byte, timestamp uint64) []byte {
	return codec.AppendUint(append(buffer, byte(recordCutClose)), timestamp)
}

// record is the content of a record index. An unused one has the kind recordForget.
type record struct {
	kind recordKind
	body []byte
	// commitTimestamp is 0, except in a decision whose body is still that of its intent. getBody converts it.
	commitTimestamp uint64
}

// replicatedState is what the applied log holds besides rows.
type replicatedState struct {
	// clock is at least every timestamp that a leader has revealed.
	clock   uint64
	records []record
	// formatVersion is 0 until the first format record.
	formatVersion format.Version
	// minIDTime and highestCutoff are 0 unless outcome retention has been enabled. See idExpiry.
	minIDTime, highestCutoff uint64
	// openCuts has the timestamps of the cuts that are opened and not closed.
	openCuts      []uint64
	feeds         feedStore
	rowScratch    []byte
	commitScratch commitScratch
}

func (s *replicatedState) getFormatVersion() format.Version {
	return max(s.formatVersion, format.Version1)
}

// applyBatch applies the records of data. With nil views, which has the store, a row is an error.
func (s *replicatedState) applyBatch(data []byte, views *viewTable) (term, sequence uint64, err error) {
	r := codec.NewReader(data)
	term, sequence = r.ReadFixed(), r.ReadFixed()
	s.clock = max(s.clock, r.ReadFixed())
	for r.HasMore() {
		switch kind := recordKind(r.ReadUint8()); {
		case kind == recordPutRow && views != nil:
			views.rows.Put(r.ReadString(), r.ReadBytes())
		case kind == recordDeleteRow && views != nil:
			views.rows.Delete(r.ReadString())
		case kind == recordPrepare || kind == recordDecision || kind == recordForget:
			s.applyRecord(kind, &r)
		case kind == recordCommit && views != nil && s.formatVersion >= format.Version3:
			s.applyCommit(&r, views.rows)
		case kind == recordFormat:
			if s.formatVersion = max(s.formatVersion, format.Version(r.ReadUint8())); s.formatVersion > format.CurrentVersion {
				return term, sequence, fmt.Errorf("the shard has format version %d, and this build supports up to %d", s.formatVersion, format.CurrentVersion)
			}
		case s.formatVersion < format.Version2:
			r.Fail()
		case kind >= recordFeedRewrite && kind <= recordFeedSegments:
			s.feeds.applyRecord(kind, &r, views)
		case kind == recordMinIDTime:
			s.minIDTime = max(s.minIDTime, r.ReadUint())
		case kind == recordHighestCutoff:
			s.highestCutoff = max(s.highestCutoff, r.ReadUint())
		case kind == recordValue || kind == recordIntent:
			s.applyRecord(kind, &r)
		case kind == recordPutStagedRow && views != nil:
			s.applyStagedRow(&r, views.rows)
		default:
			s.applyCutRecord(kind, &r, views)
		}
	}
	return term, sequence, r.Finish()
}

func (s *replicatedState) applyStagedRow(r *codec.Reader, rows rowstore.Rows) {
	key, timestamp, index := r.ReadString(), r.ReadUint(), r.ReadUint()
	if index >= uint64(len(s.records)) || s.records[index].kind != recordValue {
		r.Fail()
		return
	}
	s.putValue(rows, key, s.records[index].body, timestamp)
}

func (s *replicatedState) putValue(rows rowstore.Rows, key string, value []byte, timestamp uint64) {
	s.rowScratch = format.AppendRow(s.rowScratch[:0], &kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: timestamp}, Value: value})
	rows.Put(key, s.rowScratch)
}

func (s *replicatedState) applyCutRecord(kind recordKind, r *codec.Reader, views *viewTable) {
	switch timestamp := r.ReadUint(); {
	case kind == recordCutRow && views != nil:
		views.addPreservedRow(timestamp, rowstore.Row{Key: r.ReadString(), Value: r.ReadBytes()})
	case kind == recordCutOpen:
		s.openCuts = append(s.openCuts, timestamp)
		if rowCount := r.ReadBounded(math.MaxInt32); views != nil {
			views.openView(timestamp, rowCount)
		}
	case kind == recordCutClose && views != nil:
		s.openCuts = slices.DeleteFunc(s.openCuts, func(other uint64) bool { return other == timestamp })
		views.closeView(timestamp)
	default:
		r.Fail()
	}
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

// encodeMetadata returns a batch that recreates the state.
func (s *replicatedState) encodeMetadata() []byte {
	buffer := appendBatchHeader(nil, 0, 0, s.clock)
	if s.formatVersion != 0 {
		buffer = appendFormatRecord(buffer, s.formatVersion)
	}
	if s.minIDTime != 0 {
		buffer = appendTimeRecord(buffer, recordMinIDTime, s.minIDTime)
	}
	if s.highestCutoff != 0 {
		buffer = appendTimeRecord(buffer, recordHighestCutoff, s.highestCutoff)
	}
	for _, timestamp := range s.openCuts {
		buffer = appendCutOpen(buffer, timestamp, 0)
	}
	for index, content := range s.records {
		buffer = appendRecord(buffer, content.kind, recordIndex(index), content.getBody())
	}
	return s.feeds.appendMetadata(buffer)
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
