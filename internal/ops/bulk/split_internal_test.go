package bulk

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestContendedBatchAboveTheReadLimitIsWrittenOnce(t *testing.T) {
	const rowCount = kv.MaxReadBytes/kv.MaxValueBytes + 2
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	i := &importer{importState: importState{committer: newCommitter(c)}, options: ImportOptions{Overwrite: true}}
	batch := &importBatch{name: "batch"}
	// Each row has failed the guard of one attempt.
	for index := range rowCount {
		key := fmt.Sprint("map/", index)
		clienttest.Commit(t, c, kv.Put(key, make([]byte, kv.MaxValueBytes)))
		if outcome, err := c.Commit(t.Context(), i.formatAttemptID(batch, index), kv.CheckAbsent(key)); outcome.Status != kv.StatusRejected {
			t.Fatalf("outcome %+v and error %v, expected a rejection", outcome, err)
		}
		batch.records = append(batch.records, rowfile.Record{Operation: kv.Put(key, []byte("imported"))})
	}
	requireValues := func(expected string) {
		t.Helper()
		rows, err := i.readRows(t.Context(), batch.records)
		if err != nil {
			t.Fatal(err)
		}
		for index, row := range rows {
			if string(row.Value) != expected {
				t.Fatalf("row %d has %.20q, expected %q", index, row.Value, expected)
			}
		}
	}
	if err := i.writeBatch(t.Context(), batch); err != nil || i.result.WrittenCount != rowCount {
		t.Fatalf("result %+v and error %v, expected %d written rows", i.result, err, rowCount)
	}
	requireValues("imported")

	for _, record := range batch.records {
		clienttest.Commit(t, c, kv.Put(record.Operation.Key, []byte("later")))
	}
	i.result = ImportResult{Kind: ImportResume}
	if err := i.writeBatch(t.Context(), batch); err != nil || i.result.ResumedCount != rowCount {
		t.Fatalf("result %+v and error %v, expected %d resumed rows", i.result, err, rowCount)
	}
	requireValues("later")
}
