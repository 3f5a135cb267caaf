package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

var (
	sampleInterval = Interval{Invoked: time.Second, Completed: 2 * time.Second}
	sampleCounter  = kv.Row{Kind: kv.RowCounter, Counter: -5, Min: math.MinInt64, Max: 7, Version: kv.Version{Timestamp: 3, DeltaCount: 4}}
	sampleOutcome  = kv.Outcome{Status: kv.StatusRejected, IsDuplicate: true, Timestamp: 9, RequestHash: 77, Failure: kv.Failure{Reason: kv.FailureRowAbsent, OperationIndex: 1, Key: "b"}}
	sampleBounds   = kv.Bounds{MayBeCounter: true, Lowest: math.MinInt64, Highest: math.MaxInt64, Timestamp: 6}
	samplePurchase = Commit{
		Interval: sampleInterval, TransactionID: "0123456789abcd", Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: 1 << 24, RequestHash: 1 << 63},
		Operations: []kv.Operation{kv.Add("s/19999/399", -1), kv.Add("s/123/45", -2), kv.Add("w/29999999", -15000), kv.Add("r/1999", 1), kv.Put("order/{0123456789abcd}", make([]byte, 96))},
	}
)

// recordSamples returns a history with one record of each kind, in the order of the kinds.
func recordSamples(tb testing.TB) *History {
	h := New(Config{Name: "sample", GetAssets: func(_ string, row kv.Row) Assets { return Assets{Money: row.Counter} }})
	if err := h.AddInitialRange(sampleCounter, "s/%d/%02d", 3, 4); err != nil {
		tb.Fatal(err)
	}
	h.AddFault(Fault{Kind: "kill", Target: "all", Nodes: []string{"0.0"}, End: time.Second})
	h.AddAudit(Audit{Shard: 1, Digest: "d"})
	h.AddBackup(Backup{Timestamp: 8})
	entries := []kv.Entry{{Key: "a", Row: sampleCounter}, {Key: "b"}}
	operations := []kv.Operation{kv.Put("a", []byte("v")), kv.AddOrCreate("b", -1, -2, 3), kv.CheckVersion("c", kv.Version{Timestamp: 1, DeltaCount: 2}), kv.Delete("d")}
	r := h.NewRecorder()
	r.RecordCommit(&samplePurchase)
	r.RecordTransact(&Transact{Interval: sampleInterval, TransactionID: "t", Outcome: sampleOutcome, Inflow: Assets{Seats: 1, Money: -2}, Attempts: []Attempt{{Hash: 5, Reads: entries, Operations: operations}}})
	r.RecordOutcomeQuery(&OutcomeQuery{Interval: sampleInterval, TransactionID: "t", Outcome: kv.Outcome{Status: kv.StatusPending}})
	r.RecordOutcomeQuery(&OutcomeQuery{Interval: sampleInterval, TransactionID: "t", IsResolve: true, Outcome: sampleOutcome})
	r.RecordRead(&Read{Interval: sampleInterval, Keys: []string{"a"}, Rows: []kv.Row{sampleCounter}, Timestamp: 5})
	r.RecordBounds(&BoundsRead{Interval: sampleInterval, Keys: []string{"a"}, Bounds: []kv.Bounds{sampleBounds}, IsIdle: true})
	r.RecordScan(&Scan{Interval: sampleInterval, Prefix: "p", StartAfter: "q", Entries: entries, HasMore: true})
	r.RecordInitialRow("a", sampleCounter)
	r.RecordFinalRow("a", sampleCounter)
	r.RecordBackupRow(8, "a", sampleCounter)
	r.RecordBackupOutcome(8, "t", &sampleOutcome)
	return h
}

func readAllRecords(h *History) []Record {
	var records []Record
	var current Record
	for chunkIndex := range h.GetChunkCount() {
		h.VisitChunk(chunkIndex, AllKinds, &current, func() {
			records = append(records, Record{})
			h.ReadRecord(current.Position, &records[len(records)-1])
		})
	}
	return records
}

func encodeFile(tb testing.TB, h *History) []byte {
	var buffer bytes.Buffer
	if err := h.writeFrames(&buffer); err != nil {
		tb.Fatal(err)
	}
	return buffer.Bytes()
}

func TestRecordsKeepTheirFields(t *testing.T) {
	records := readAllRecords(recordSamples(t))
	for index, record := range records {
		if record.Kind != Kind(index+1) {
			t.Fatalf("record %d has kind %d", index, record.Kind)
		}
	}
	counter := Row{Kind: kv.RowCounter, Counter: -5, Min: math.MinInt64, Max: 7, Version: sampleCounter.Version}
	expected := Record{
		Kind: KindTransact, Position: records[1].Position, Interval: sampleInterval, TransactionID: "t", Outcome: sampleOutcome, Assets: Assets{Seats: 1, Money: -2},
		Requests: []Request{{Hash: 5, Reads: []Entry{{Key: "a", Row: counter}, {Key: "b"}}, Operations: []Operation{
			{Kind: kv.OperationPut, Key: "a", Value: Value{Length: 1, Content: "v"}},
			{Kind: kv.OperationAdd, Create: true, Key: "b", Number: -1, Min: -2, Max: 3},
			{Kind: kv.OperationCheckVersion, Key: "c", Version: kv.Version{Timestamp: 1, DeltaCount: 2}},
			{Kind: kv.OperationDelete, Key: "d"},
		}}},
	}
	if !reflect.DeepEqual(records[1], expected) {
		t.Errorf("transaction is\n%+v\nexpected\n%+v", records[1], expected)
	}
	if bounds := records[KindBounds-1]; !bounds.IsIdle || bounds.Bounds[0] != (KeyBounds{Key: "a", Bounds: sampleBounds}) {
		t.Errorf("bounds are %+v, expected idle and %+v", bounds, sampleBounds)
	}
	if final := records[KindFinalRow-1]; final.Entries[0].Row != counter || final.Assets.Money != -5 {
		t.Errorf("final row is %+v, expected %+v with money -5", final, counter)
	}
}

func TestSavedHistoryLoadsUnchanged(t *testing.T) {
	large := New(Config{})
	recorder := large.NewRecorder()
	for index := range 5000 {
		recorder.RecordFinalRow(fmt.Sprint(index), sampleCounter)
	}
	recorder.RecordFinalRow(strings.Repeat("k", maxChunkBytes), sampleCounter)
	recorder.RecordFinalRow("last", sampleCounter)
	saved, path := Merge(recordSamples(t), large), filepath.Join(t.TempDir(), "history")
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	records := readAllRecords(loaded)
	if !reflect.DeepEqual(loaded.Metadata, saved.Metadata) || !reflect.DeepEqual(records, readAllRecords(saved)) {
		t.Errorf("loaded history differs; metadata is %+v, expected %+v", loaded.Metadata, saved.Metadata)
	}
	if last := records[len(records)-1]; loaded.GetRecordCount() != 5013 || last.Generator != 1 || last.Entries[0].Key != "last" {
		t.Errorf("%d records end with %+v, expected 5013 that end with key last of generator 1", loaded.GetRecordCount(), last)
	}
	if _, err := Load(path + ".missing"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error for a missing file is %v", err)
	}
}

func TestEveryCorruptionAndTruncationIsDetected(t *testing.T) {
	data := encodeFile(t, recordSamples(t))
	for index := range data {
		if _, err := Decode(data[:index]); err == nil {
			t.Fatalf("truncation to %d of %d bytes was accepted", index, len(data))
		}
		data[index] ^= 0x10
		if _, err := Decode(data); err == nil {
			t.Fatalf("corruption of byte %d was accepted", index)
		}
		data[index] ^= 0x10
	}
}

func TestRecordingDoesNotAllocate(t *testing.T) {
	recorder := New(Config{}).NewRecorder()
	if allocations := testing.AllocsPerRun(10000, func() { recorder.RecordCommit(&samplePurchase) }); allocations != 0 {
		t.Errorf("%v allocations per record, expected 0", allocations)
	}
}

func TestKeyPatternMatchesExactlyItsKeys(t *testing.T) {
	pattern, err := ParseKeyPattern("s/%d/{%02d}", []int{12, 120})
	if err != nil {
		t.Fatal(err)
	}
	for index := range pattern.KeyCount {
		key := fmt.Sprintf("s/%d/{%02d}", index/120, index%120)
		if actual, found := pattern.FindIndex(key); !found || actual != index || pattern.FormatKey(index) != key {
			t.Fatalf("key %q has index %d (found %t) and formats as %q, expected index %d", key, actual, found, pattern.FormatKey(index), index)
		}
	}
	for _, key := range []string{"", "s/", "s/12/{00}", "s/01/{00}", "s/1/{1}", "s/1/{001}", "s/1/{120}", "s/1/{01}x", "s//{01}", "s/99999999999999999999/{00}"} {
		if index, found := pattern.FindIndex(key); found {
			t.Errorf("key %q has index %d, expected none", key, index)
		}
	}
	for format, counts := range map[string][]int{"plain": nil, "%d": {1, 2}, "%d%d": {2, 2}, "%d5": {2}, "w/%d": {0}, "%d/%d": {1 << 20, 1 << 20}} {
		if _, err := ParseKeyPattern(format, counts); err == nil {
			t.Errorf("format %q with counts %v was accepted", format, counts)
		}
	}
}

// FuzzDecode wraps its input in valid frames, so that the checksums do not hide the parsers.
func FuzzDecode(f *testing.F) {
	samples := recordSamples(f)
	f.Add("s/%d/%02d", samples.chunks[0].data)
	f.Fuzz(func(t *testing.T, keyFormat string, data []byte) {
		h := &History{Metadata: Metadata{GeneratorCount: 1, InitialRanges: []InitialRange{{KeyFormat: keyFormat, Counts: []int{3, 4}}}}, chunks: []*chunk{{data: data}}}
		decoded, err := Decode(encodeFile(t, h))
		if err == nil && len(readAllRecords(decoded)) != decoded.GetRecordCount() {
			t.Errorf("visited %d records, expected %d", len(readAllRecords(decoded)), decoded.GetRecordCount())
		}
	})
}

func BenchmarkRecordPurchase(b *testing.B) {
	h := New(Config{})
	recorder := h.NewRecorder()
	for b.Loop() {
		recorder.RecordCommit(&samplePurchase)
	}
	b.ReportMetric(float64(h.GetByteCount())/float64(b.N), "bytes/record")
}
