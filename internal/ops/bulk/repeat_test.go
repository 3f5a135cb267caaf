package bulk_test

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// The end markers that the releases of formats 1 and 3 commit on three shards for an overwrite of "key,counter\nold/1,100\n".
const (
	format1EndMarker = "{bulk4}import-7a8cf21db53b75c82e05e9f0-3-true-0-end"
	format3EndMarker = "import-b212226c541dd45d-true-0-end"
)

func importCSV(t *testing.T, c *client.Client, text string, options bulk.ImportOptions) (bulk.ImportResult, error) {
	t.Helper()
	source, err := bulk.Inspect(t.Context(), strings.NewReader(text), rowfile.Options{Format: rowfile.FormatCSV})
	if err != nil {
		t.Fatal(err)
	}
	return bulk.Import(t.Context(), c, source, options)
}

func importRows(t *testing.T, c *client.Client, text, importID string) (writtenCount int, _ error) {
	t.Helper()
	result, err := importCSV(t, c, text, bulk.ImportOptions{ID: importID})
	return result.WrittenCount, err
}

func overwriteRows(t *testing.T, c *client.Client, text string, options bulk.ImportOptions) (bulk.ImportKind, error) {
	t.Helper()
	options.Overwrite = true
	result, err := importCSV(t, c, text, options)
	return result.Kind, err
}

func requireOverwrite(t *testing.T, c *client.Client, text string, options bulk.ImportOptions, expectedKind bulk.ImportKind, expectedErr error) {
	t.Helper()
	if kind, err := overwriteRows(t, c, text, options); !errors.Is(err, expectedErr) || kind != expectedKind {
		t.Fatalf("%q: kind %v and error %v, expected %v and %v", text, kind, err, expectedKind, expectedErr)
	}
}

// startWithMarker returns a cluster in which an earlier release has imported old/1.
func startWithMarker(t *testing.T, marker string) *client.Client {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	clienttest.Commit(t, c, kv.PutCounter("old/1", 100, -500, math.MaxInt64))
	if outcome, err := c.Commit(t.Context(), marker); outcome.Status != kv.StatusCommitted {
		t.Fatalf("outcome %+v, error %v", outcome, err)
	}
	return c
}

func TestResavedImportOfFormat1UndoesNoPayment(t *testing.T) {
	const resaved = "key,counter\r\nold/1,100\r\n"
	c := startWithMarker(t, format1EndMarker)
	clienttest.Commit(t, c, kv.Add("old/1", -40))
	requireOverwrite(t, c, resaved, bulk.ImportOptions{}, "", bulk.ErrPossibleRepeat)
	requireOverwrite(t, c, resaved, bulk.ImportOptions{Redefine: true}, "", bulk.ErrPossibleRepeat)
	clienttest.RequireCounter(t, c, "old/1", 60)
	requireOverwrite(t, c, resaved, bulk.ImportOptions{ID: "reset"}, bulk.ImportNew, nil)
	clienttest.RequireCounter(t, c, "old/1", 100)

	clienttest.Commit(t, c, kv.SetCounter("old/1", 60))
	requireOverwrite(t, c, resaved, bulk.ImportOptions{}, "", bulk.ErrPossibleRepeat)
	clienttest.RequireCounter(t, c, "old/1", 60)
}

func TestResavedImportOfFormat1RecreatesNoDeletedRow(t *testing.T) {
	const resaved = "key,counter\r\nold/1,100\r\nredeemed/1,50\r\n"
	c := startWithMarker(t, strings.Replace(format1EndMarker, "-true-", "-false-", 1))
	if writtenCount, err := importRows(t, c, resaved, ""); writtenCount != 0 || !errors.Is(err, bulk.ErrPossibleRepeat) {
		t.Errorf("%d rows written with error %v, expected ErrPossibleRepeat", writtenCount, err)
	}
	for text, importID := range map[string]string{resaved: "again", "key,counter\nnew/1,5\n": ""} {
		if writtenCount, err := importRows(t, c, text, importID); writtenCount != 1 || err != nil {
			t.Errorf("%q with ID %q: %d rows written with error %v, expected 1", text, importID, writtenCount, err)
		}
	}
}

func TestResavedImportOfFormat1IsRecognizedByItsFirstBatch(t *testing.T) {
	// Format 1 imported old/2 and a second row of its shard on three shards, and both have been deleted.
	const runPrefix = "import-12e0a028e28c6313e7ffa62a-3-false-0"
	const header, firstLine, secondLine = "key,counter\r\n", "old/2,100\r\n", "{old/2}b,50\r\n"
	for _, shardCount := range []int{3, 1} {
		c := clienttest.Open(t, clustertest.Start(t, shardCount).GetConfig().Path)
		commitWithID(t, c, "{bulk4}"+runPrefix+"-start")
		commitWithID(t, c, "{bulk2}"+runPrefix+"-0-0-0", kv.CheckAbsent("old/2"), kv.PutCounter("old/2", 100, 0, math.MaxInt64),
			kv.CheckAbsent("{old/2}b"), kv.PutCounter("{old/2}b", 50, 0, math.MaxInt64))
		commitWithID(t, c, "{bulk4}"+runPrefix+"-end")
		clienttest.Commit(t, c, kv.Delete("old/2"), kv.Delete("{old/2}b"))
		for _, text := range []string{header + firstLine + secondLine, header + firstLine + secondLine + "{old/2}c,1\r\n"} {
			if writtenCount, err := importRows(t, c, text, ""); writtenCount != 0 || !errors.Is(err, bulk.ErrPossibleRepeat) {
				t.Errorf("%q on %d shards: %d rows written with error %v, expected ErrPossibleRepeat", text, shardCount, writtenCount, err)
			}
		}
		for text, importID := range map[string]string{header + firstLine + secondLine: "again", header + firstLine + "{old/2}b,51\r\n": ""} {
			if writtenCount, err := importRows(t, c, text, importID); writtenCount != 2 || err != nil {
				t.Errorf("%q with ID %q: %d rows written with error %v, expected 2", text, importID, writtenCount, err)
			}
			clienttest.Commit(t, c, kv.Delete("old/2"), kv.Delete("{old/2}b"))
		}
		var violation error
		if writtenCount, _ := importRows(t, c, header+secondLine+firstLine, ""); writtenCount > 0 {
			violation = errors.New("the import of the reordered file created the deleted rows again")
		}
		knownbug.ExpectFailure(t, "An import of format 1 can repeat once all its rows are deleted", violation)
	}
}

func TestOverwriteWithoutAnIDUndoesNoPayment(t *testing.T) {
	const text = "key,counter\nw/a,100\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	clienttest.Commit(t, c, kv.SetCounter("w/a", 100))
	clienttest.Commit(t, c, kv.Add("w/a", -40))
	requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportNew, bulk.ErrPossibleRepeat)
	requireOverwrite(t, c, text, bulk.ImportOptions{Redefine: true}, bulk.ImportNew, bulk.ErrPossibleRepeat)
	clienttest.RequireCounter(t, c, "w/a", 60)
}

func TestOverwriteWithoutAnIDKeepsTheAdditionThatCreatedACounter(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	clienttest.Commit(t, c, kv.AddOrCreate("w/a", 9000, 0, math.MaxInt64), kv.AddOrCreate("w/empty", 0, 0, math.MaxInt64))
	requireOverwrite(t, c, "key,counter\nw/a,0\n", bulk.ImportOptions{}, bulk.ImportNew, bulk.ErrPossibleRepeat)
	clienttest.RequireCounter(t, c, "w/a", 9000)
	requireOverwrite(t, c, "key,counter\nw/a,1\nw/new,1\n", bulk.ImportOptions{ID: "reset"}, bulk.ImportNew, nil)
	requireOverwrite(t, c, "key,counter\nw/a,2\nw/new,2\nw/empty,2\n", bulk.ImportOptions{}, bulk.ImportNew, nil)
	clienttest.RequireCounter(t, c, "w/a", 2)
}

func TestStatedDefaultBoundDoesNotRestartAnInterruptedOverwrite(t *testing.T) {
	const omitted, stated = "key,counter\nw/a,100\n", "key,counter,min\nw/a,100,0\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	source, err := bulk.Inspect(t.Context(), strings.NewReader(omitted), rowfile.Options{Format: rowfile.FormatCSV})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := bulk.Import(ctx, c, source, bulk.ImportOptions{ID: "load", Overwrite: true, OnStart: func(bulk.ImportKind) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected the cancellation", err)
	}
	requireOverwrite(t, c, stated, bulk.ImportOptions{ID: "load"}, "", bulk.ErrCannotResume)
	requireOverwrite(t, c, omitted, bulk.ImportOptions{ID: "load"}, bulk.ImportResume, nil)
	requireOverwrite(t, c, stated, bulk.ImportOptions{ID: "load"}, bulk.ImportRepeat, nil)
}

func TestStatedDefaultBoundWithoutEffectIsARepeat(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	for key, options := range map[string]bulk.ImportOptions{"w/kept": {ID: "once"}, "w/redefined": {ID: "once", Redefine: true}} {
		requireOverwrite(t, c, "key,counter\n"+key+",100\n", options, bulk.ImportNew, nil)
		clienttest.Commit(t, c, kv.Add(key, -40))
		requireOverwrite(t, c, "key,counter,min\n"+key+",100,0\n", options, bulk.ImportRepeat, nil)
		clienttest.RequireCounter(t, c, key, 60)
	}
}

func TestLaterBoundDoesNotMakeARepeatUndoPayments(t *testing.T) {
	const omitted, stated = "key,counter\nw/a,100\nw/b,100\n", "key,counter,min\nw/a,100,0\nw/b,100,0\n"
	c, options := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path), bulk.ImportOptions{ID: "load"}
	requireOverwrite(t, c, omitted, options, bulk.ImportNew, nil)
	clienttest.Commit(t, c, kv.Add("w/a", -30), kv.SetMin("w/b", -10))
	requireOverwrite(t, c, stated, options, bulk.ImportNew, bulk.ErrPossibleRepeat)

	clienttest.Commit(t, c, kv.SetMin("w/b", 0))
	requireOverwrite(t, c, stated, options, bulk.ImportRepeat, nil)
	clienttest.Commit(t, c, kv.SetMin("w/a", -10))
	requireOverwrite(t, c, stated, options, bulk.ImportRepeat, nil)
	clienttest.RequireCounter(t, c, "w/a", 70)
}

func TestStatedDefaultBoundMakesANewImport(t *testing.T) {
	const omitted, stated = "key,counter\nnew/1,100\n", "key,counter,min\nnew/1,100,0\n"
	c := startWithMarker(t, format3EndMarker)
	clienttest.Commit(t, c, kv.PutCounter("new/1", 5, -500, math.MaxInt64))
	requireOverwrite(t, c, omitted, bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireOverwrite(t, c, stated, bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireExport(t, c, "new/", csvWriter.GetHeader()+"new/1,100,0,,,,\n")
	clienttest.Commit(t, c, kv.SetMin("new/1", -7))
	requireOverwrite(t, c, stated, bulk.ImportOptions{}, bulk.ImportRepeat, nil)

	requireOverwrite(t, c, "key,counter\nold/1,100\n", bulk.ImportOptions{}, bulk.ImportRepeat, nil)
	requireOverwrite(t, c, "key,counter,min\nold/1,100,0\n", bulk.ImportOptions{}, bulk.ImportRepeat, bulk.ErrPossibleRepeat)
	clienttest.Commit(t, c, kv.SetMin("old/1", 0))
	requireOverwrite(t, c, "key,counter,min\nold/1,100,0\n", bulk.ImportOptions{}, bulk.ImportRepeat, nil)
}

func TestRedefinitionAppliesAStatedDefaultBound(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	clienttest.Commit(t, c, kv.PutCounter("w/a", 5, -50, math.MaxInt64))
	requireOverwrite(t, c, "key,counter\nw/a,100\n", bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireOverwrite(t, c, "key,counter,min\nw/a,100,0\n", bulk.ImportOptions{Redefine: true}, bulk.ImportNew, nil)
	requireExport(t, c, "w/", csvWriter.GetHeader()+"w/a,100,0,,,,\n")
}
