package bulk

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// The transactions of each case commit between the unlocked check of a contended batch and its locked one.
func TestLockedBatchUndoesNoAdditionOrHold(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	i := &importer{importState: importState{committer: newCommitter(c)}, options: ImportOptions{Overwrite: true}}
	for key, transactions := range map[string][][]kv.Operation{
		"paid":    {{kv.Add("paid", -4)}},
		"held":    {{kv.Add("held", -4), kv.Hold(time.Hour)}},
		"bounded": {{kv.Add("bounded", -4), kv.Hold(time.Hour)}, {kv.SetMax("bounded", 20)}},
	} {
		record := &rowfile.Record{Operation: kv.PutCounter(key, 10, 0, 10)}
		clienttest.Commit(t, c, record.Operation)
		// The cached listing of the holds precedes the transactions.
		if err := i.holds.loadKeys(t.Context(), c); err != nil {
			t.Fatal(err)
		}
		for _, operations := range transactions {
			clienttest.Commit(t, c, operations...)
		}
		if _, err := i.commitWithLocks(t.Context(), key, []kv.Operation{i.buildPut(record)}, []*rowfile.Record{record}); !errors.Is(err, ErrPossibleRepeat) {
			t.Errorf("key %q: error %v, expected ErrPossibleRepeat", key, err)
		}
		clienttest.RequireCounter(t, c, key, 6)
	}
}

// Transact aborts the ID of an attempt whose check fails after an unknown request.
func TestResumeSkipsAnAbortedAttempt(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	i := &importer{importState: importState{committer: newCommitter(c)}, options: ImportOptions{Overwrite: true}, result: ImportResult{Kind: ImportResume}}
	batch := &importBatch{name: "batch", records: []rowfile.Record{{Operation: kv.PutCounter("seats", 10, 0, 10)}}}
	if outcome, err := c.ResolveOutcome(t.Context(), i.formatAttemptID(batch, 0)); outcome.Status != kv.StatusAborted {
		t.Fatalf("outcome %+v and error %v, expected aborted", outcome, err)
	}
	for _, expected := range []ImportResult{{Kind: ImportResume, WrittenCount: 1}, {Kind: ImportResume, WrittenCount: 1, ResumedCount: 1}} {
		if err := i.writeBatch(t.Context(), batch); err != nil || i.result != expected {
			t.Fatalf("result %+v and error %v, expected %+v", i.result, err, expected)
		}
		clienttest.Commit(t, c, kv.Add("seats", -1))
	}
	clienttest.RequireCounter(t, c, "seats", 8)
}
