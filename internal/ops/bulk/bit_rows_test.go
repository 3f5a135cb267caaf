package bulk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestOverwriteWithoutAnIDUndoesNoClaimOrHoldOfBits(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	for key, test := range map[string]struct {
		isHold        bool
		importedValue byte
		// expectedCause is empty if the import may overwrite the row.
		expectedCause string
	}{
		"sold": {false, 0, "has had bit operations"}, "held": {true, 1, "has an active hold"}, "current": {false, 1, ""},
	} {
		operations := []kv.Operation{kv.ClaimUnits(key, 8, 1, []int{0})}
		if test.isHold {
			operations = append(operations, kv.Hold(time.Hour))
		}
		clienttest.Commit(t, c, kv.Put(key, []byte{0}))
		clienttest.Commit(t, c, operations...)
		i := &importer{importState: importState{committer: newCommitter(c)}, options: ImportOptions{Overwrite: true}}
		record := &rowfile.Record{Operation: kv.Put(key, []byte{test.importedValue})}
		_, err := i.commitWithLocks(t.Context(), key, []kv.Operation{i.buildPut(record)}, []*rowfile.Record{record})
		if isRefused := errors.Is(err, ErrPossibleRepeat) && strings.Contains(err.Error(), test.expectedCause); isRefused != (test.expectedCause != "") || !isRefused && err != nil {
			t.Errorf("key %q: error %v, expected the cause %q", key, err, test.expectedCause)
		}
	}
}

func TestOverwriteReplacesMoreHeldCoachesThanOneTransactionCanRead(t *testing.T) {
	const coachCount = kv.MaxReadBytes/kv.MaxBitRowBytes + 1
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	batch := &importBatch{name: "batch"}
	var puts, claims []kv.Operation
	for index := range coachCount {
		key := fmt.Sprint("coach/", index)
		batch.records = append(batch.records, rowfile.Record{Operation: kv.Put(key, []byte{1})})
		puts, claims = append(puts, kv.Put(key, make([]byte, kv.MaxBitRowBytes))), append(claims, kv.ClaimUnits(key, 8, 1, []int{0}))
	}
	for part := range slices.Chunk(puts, 100) {
		clienttest.Commit(t, c, part...)
	}
	var holdIDs []string
	for part := range slices.Chunk(claims, kv.MaxSelectionCount) {
		holdIDs = append(holdIDs, part[0].Key)
		if outcome, err := c.Commit(t.Context(), part[0].Key, append(part, kv.Hold(time.Hour))...); outcome.Status != kv.StatusCommitted {
			t.Fatalf("hold %q has outcome %+v and error %v, expected a commit", part[0].Key, outcome, err)
		}
	}
	i := &importer{importState: importState{committer: newCommitter(c)}, options: ImportOptions{Overwrite: true, ID: "reset"}}
	if err := i.writeBatch(t.Context(), batch); err != nil || i.result.WrittenCount != coachCount {
		t.Fatalf("result %+v and error %v, expected %d written rows", i.result, err, coachCount)
	}
	for _, holdID := range holdIDs {
		if outcome, err := c.Commit(t.Context(), "release/"+holdID, kv.ReleaseHold(holdID)); outcome.Failure.Reason != kv.FailureRowReplaced {
			t.Errorf("the release of %q has outcome %+v and error %v, expected row_replaced", holdID, outcome, err)
		}
	}
}
