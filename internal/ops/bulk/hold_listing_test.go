package bulk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// The command answers ErrPossibleRepeat with the advice to pass an ID, which skips the check of the holds.
func TestFailedListingOfHoldsIsNoPossibleRepeat(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	c.Close()
	i := importer{importState: importState{committer: &committer{client: c}}, options: ImportOptions{Overwrite: true, Redefine: true}}
	existing := kv.Row{Kind: kv.RowCounter, Counter: 6, Max: 10, Version: kv.Version{Timestamp: 1, DeltaCount: 1}}
	err := i.checkOverwrite(t.Context(), &existing, &rowfile.Record{Operation: kv.PutCounter("sold", 6, 0, 10)})
	if !errors.Is(err, client.ErrClosed) || errors.Is(err, ErrPossibleRepeat) {
		t.Errorf("error %v, expected ErrClosed without ErrPossibleRepeat", err)
	}
}

func TestListingOfHoldsReportsTheLimitOfSnapshots(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	for range cut.MaxCutCount {
		snapshot, err := readUntilAnswered(t.Context(), c.OpenSnapshot)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(snapshot.Close)
	}
	if err := new(heldKeyCache).loadKeys(t.Context(), c.WithOptions(client.CallOptions{Timeout: 2 * time.Second})); !errors.Is(err, errNoFreeSnapshot) {
		t.Errorf("error %v, expected %v", err, errNoFreeSnapshot)
	}
}

// Each listing reads all holds of the cluster, so with many of them the row is rewritten again before it ends.
func TestKnownIssueEachRewriteRepeatsTheListingOfHolds(t *testing.T) {
	const rewriteCount = 3
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	i := importer{importState: importState{committer: &committer{client: c}}, options: ImportOptions{Overwrite: true}}
	record, snapshotTimestamps := rowfile.Record{Operation: kv.Put("fare", []byte("imported"))}, map[uint64]bool{}
	for index := range rewriteCount {
		clienttest.Commit(t, c, kv.Put("fare", fmt.Append(nil, index)))
		rows, err := i.readRows(t.Context(), []rowfile.Record{record})
		if err == nil {
			err = i.checkOverwrite(t.Context(), &rows[0], &record)
		}
		if err != nil {
			t.Fatal(err)
		}
		snapshotTimestamps[i.holds.timestamp] = true
	}
	var violation error
	if listingCount := len(snapshotTimestamps); listingCount > 1 {
		violation = fmt.Errorf("%d listings of all holds for %d puts without a hold, expected at most 1", listingCount, rewriteCount)
	}
	knownbug.ExpectFailure(t, "`import --overwrite` can time out", violation)
}
