package protocol

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

func encodeTestBranch(outcomeKey string, firstIndex int, operations ...kv.Operation) []byte {
	request := codec.AppendFlags(format.AppendOwner(nil, YoungestOwner))
	if outcomeKey != "" {
		request = codec.AppendBytes(append(request, ElementOutcomeRow), outcomeKey)
	}
	for position := range operations {
		request = AppendStep(request, firstIndex+position, &operations[position])
	}
	return request
}

// appendPurchaseRecords appends the records of one purchase, with feedOperations in its intent.
func appendPurchaseRecords(records []byte, number uint64, feedOperations []byte) []byte {
	id, timestamp, index := fmt.Sprintf("01a2f5ac-d1aa-72cd-a78e-%012x", number), 1<<20+2*number, RecordIndex(200+number)
	wallet := kv.Operation{Kind: kv.OperationAdd, Key: fmt.Sprint("w/", 1000+number), Number: -5000}
	intent := IntentRecord{
		ID: NewAttemptID(3, 1, number), Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp, RequestHash: number << 40},
		Participants: []keyspace.ShardID{1, 2}, Operations: feedOperations,
		BranchRequest: encodeTestBranch("\xff"+id, 3, kv.Operation{Kind: kv.OperationPut, Key: "order/{" + id + "}", Value: make([]byte, 96)}),
	}
	records = AppendRecord(AppendRecord(records, RecordForget, index, nil), RecordIntent, index, intent.AppendTo(nil))
	prepare := AppendPrepareHeader(nil, NewAttemptID(5, 1, number), timestamp+1, &kv.Failure{})
	records = AppendRecord(records, RecordPrepare, index+1, append(prepare, encodeTestBranch("", 1, wallet)...))
	records = codec.AppendUint(codec.AppendUint(append(records, byte(RecordCommit)), uint64(index)), timestamp)
	row := kv.Row{Kind: kv.RowCounter, Counter: 70000, Max: 1<<63 - 1}
	return codec.AppendBytes(codec.AppendBytes(append(records, byte(RecordPutRow)), wallet.Key), format.AppendRow(nil, &row))
}

// appendDecidedRows appends the rows that the coordinator of a purchase writes after two rounds.
func appendDecidedRows(records []byte, id string, timestamp uint64, orderBytes int) []byte {
	outcome := kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp, RequestHash: timestamp << 40, CommitTime: time.UnixMilli(1 << 40)}
	records = codec.AppendBytes(codec.AppendBytes(append(records, byte(RecordPutRow)), keyspace.OutcomePrefix+id), format.AppendOutcome(nil, &outcome))
	order := kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: timestamp}, Value: make([]byte, orderBytes)}
	return codec.AppendBytes(codec.AppendBytes(append(records, byte(RecordPutRow)), "order/{"+id+"}"), format.AppendRow(nil, &order))
}

// encodeMixedRecords returns records that take every path of a Splitter.
func encodeMixedRecords() []byte {
	records := appendPurchaseRecords(appendPurchaseRecords(appendDecidedRows(nil, "first", 7, 20), 1, nil), 2, bytes.Repeat([]byte("operations"), 9))
	records = appendDecidedRows(appendDecidedRows(records, "01a2f5ac-d1aa-72cd-a78e-000000000003", 1<<20, 130), "short", 9, 0)
	request := encodeTestBranch("\xffhold-1", 14,
		kv.Operation{Kind: kv.OperationHold, Key: "\xfdahold-1", Number: 9, Value: []byte("reversal")},
		kv.Operation{Kind: kv.OperationAdd, Key: "tenant/accounts/1", Number: 1, Create: true},
		kv.Operation{Kind: kv.OperationAdd, Key: "tenant/accounts/22", Number: 1})
	failed := AppendPrepareHeader(nil, NewAttemptID(7, 2, 9), 5, &kv.Failure{Reason: 1, Key: "s/1"})
	records = AppendRecord(records, RecordPrepare, 0, append(failed, request...))
	records = AppendRecord(records, RecordPrepare, 1, append(append(AppendPrepareHeader(nil, AttemptID{}, 5, &kv.Failure{}), request...), ElementBlock))
	for _, outcome := range [][]byte{nil, codec.AppendUint(nil, 1<<20), make([]byte, 200)} {
		result := DecisionResult{Timestamp: 1 << 20, IsCommitted: true, Outcome: outcome}
		records = AppendRecord(records, RecordDecision, 2, result.AppendTo(NewAttemptID(3, 1, 4).AppendTo(nil)))
	}
	records = codec.AppendBytes(append(AppendRecord(records, RecordValue, 3, make([]byte, 50)), byte(RecordDeleteRow)), "cart/1")
	records = codec.AppendBytes(codec.AppendBytes(append(records, byte(RecordPutRow)), "order/{a long key}"), make([]byte, 130))
	return AppendTimeRecord(appendGroupRecords(records), RecordMinIDTime, 77)
}

func requireColumnRoundTrip(t *testing.T, splitter *Splitter, joiner *Joiner, records []byte) Columns {
	t.Helper()
	columns := splitter.SplitRecords(records)
	if joined, err := joiner.AppendRecords(nil, &columns, len(records)); err != nil || !bytes.Equal(joined, records) {
		t.Fatalf("the join returned %x and %v, expected %x", joined, err, records)
	}
	return columns
}

// TestColumnsOmitPredictableFields fails if a record's encoding changes so that the Splitter no longer parses it.
func TestColumnsOmitPredictableFields(t *testing.T) {
	const purchaseCount, valueBytes, maxOtherBytes = 100, 97, 58
	var records []byte
	for number := range uint64(purchaseCount) {
		records = appendPurchaseRecords(records, number, nil)
	}
	columns := requireColumnRoundTrip(t, new(Splitter), new(Joiner), records)
	otherBytes := (len(columns[ColumnCodes]) + len(columns[ColumnKeys]) + len(columns[ColumnNumbers])) / purchaseCount
	if len(columns[ColumnValues]) != purchaseCount*valueBytes || otherBytes > maxOtherBytes {
		t.Errorf("a purchase has %d value bytes and %d others, expected %d and at most %d", len(columns[ColumnValues])/purchaseCount, otherBytes, valueBytes, maxOtherBytes)
	}
}

// TestColumnsOmitTheIDAndTimestampOfAnOrder fails if a row's encoding changes so that the Splitter no longer parses it.
func TestColumnsOmitTheIDAndTimestampOfAnOrder(t *testing.T) {
	const purchaseCount, orderBytes, maxOtherBytes = 100, 96, 18
	var records []byte
	for number := range uint64(purchaseCount) {
		records = appendDecidedRows(records, fmt.Sprintf("01a2f5ac-d1aa-72cd-a78e-%012x", number), 1<<20+number, orderBytes)
	}
	columns := requireColumnRoundTrip(t, new(Splitter), new(Joiner), records)
	otherBytes := (len(columns[ColumnCodes]) + len(columns[ColumnKeys]) + len(columns[ColumnNumbers])) / purchaseCount
	if len(columns[ColumnValues]) != purchaseCount*orderBytes || otherBytes > maxOtherBytes {
		t.Errorf("a purchase has %d value bytes and %d others, expected %d and at most %d", len(columns[ColumnValues])/purchaseCount, otherBytes, orderBytes, maxOtherBytes)
	}
}

func TestColumnsRestoreDamagedRecords(t *testing.T) {
	random, records, splitter, joiner := rand.New(rand.NewPCG(1, 2)), encodeMixedRecords(), new(Splitter), new(Joiner)
	for offset := range records {
		requireColumnRoundTrip(t, splitter, joiner, records[:offset])
		for _, value := range []byte{0, 1, 0x80, 0xff, records[offset] + 1, records[offset] | 0x80, byte(random.Uint32())} {
			damaged := bytes.Clone(records)
			damaged[offset] = value
			requireColumnRoundTrip(t, splitter, joiner, damaged)
		}
	}
}

func TestJoinRefusesIncompleteColumns(t *testing.T) {
	records := encodeMixedRecords()
	for column := range ColumnCount {
		columns := new(Splitter).SplitRecords(records)
		columns[column] = columns[column][:len(columns[column])-1]
		if _, err := new(Joiner).AppendRecords(nil, &columns, len(records)); err == nil {
			t.Errorf("the join accepted column %d without its last byte", column)
		}
	}
}

func FuzzColumns(f *testing.F) {
	f.Add(encodeMixedRecords())
	f.Add(appendPurchaseRecords(nil, 1, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireColumnRoundTrip(t, new(Splitter), new(Joiner), data)
		columns := Columns{data, data, data, data}
		if joined, err := new(Joiner).AppendRecords(nil, &columns, 4*len(data)); err == nil && len(joined) != 4*len(data) {
			t.Errorf("the join of arbitrary columns returned %d bytes, expected %d", len(joined), 4*len(data))
		}
	})
}

func TestStoredColumnsOfRowsAreJoined(t *testing.T) {
	columns := Columns{
		ColumnCodes: {5, 0x11, 14, 1, 7, 2, 0, 3, 6, 0x11, 2, 8, 1},
		ColumnKeys:  []byte("\x03\xffab\x03\xffcd"), ColumnNumbers: []byte("hashhashTo/oneHASHHASH2"),
	}
	const expected = "\x01\x03\xffab\x0b\x11\x07hashhashT" + "\x01\x04o/ab\x06\x01\x07\x03one" + "\x01\x03\xffcd\x0b\x11\x08HASHHASHT" + "\x01\x04o/cd\x04\x01\x08\x012"
	if actual, err := new(Joiner).AppendRecords(nil, &columns, len(expected)); err != nil || string(actual) != expected {
		t.Errorf("the join returned %q and %v, expected %q", actual, err, expected)
	}
}
