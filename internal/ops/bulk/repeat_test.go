package bulk_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func importCSV(t *testing.T, c *client.Client, text string, options bulk.ImportOptions) (bulk.ImportResult, error) {
	t.Helper()
	source, err := bulk.Inspect(t.Context(), strings.NewReader(text), rowfile.Options{Format: rowfile.FormatCSV})
	if err != nil {
		t.Fatal(err)
	}
	return bulk.Import(t.Context(), c, source, options)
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

func TestImportOfFormat1IsNotRepeated(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	formatRunID := func(options bulk.ImportOptions) string {
		if options.ID == "" {
			return fmt.Sprintf("%t-0", options.Overwrite)
		}
		return fmt.Sprintf("%t-%x", options.Overwrite, xxhash.Sum64String(options.ID))
	}
	// Format 1 committed these markers on three shards, or on one before a restore. Its rows have been deleted since.
	for markerPattern, options := range map[string]bulk.ImportOptions{
		"{bulk4}import-7a8cf21db53b75c82e05e9f0-3-%s-end":   {},
		"{bulk4}import-12e0a028e28c6313e7ffa62a-3-%s-start": {Overwrite: true},
		"{bulk0}import-7a8cf21db53b75c82e05e9f0-1-%s-end":   {Overwrite: true, ID: "restored"},
	} {
		commitWithID(t, c, fmt.Sprintf(markerPattern, formatRunID(options)))
		for _, text := range []string{"key,counter\nold/1,100\n", "key,counter\r\nold/2,50\r\nold/1,100\r\n"} {
			if result, err := importCSV(t, c, text, options); result.WrittenCount != 0 || !errors.Is(err, bulk.ErrPossibleRepeat) {
				t.Errorf("%q with %+v: result %+v and error %v, expected ErrPossibleRepeat", text, options, result, err)
			}
		}
	}
	requireExport(t, c, "old/", csvWriter.GetHeader())
	if result, err := importCSV(t, c, "key,counter\nold/1,100\n", bulk.ImportOptions{ID: "again"}); result.WrittenCount != 1 || err != nil {
		t.Errorf("with a new ID: result %+v and error %v, expected 1 written row", result, err)
	}
}

func TestOverwriteOfAnEarlierReleaseIsRecognized(t *testing.T) {
	// Formats 3 and 4 begin their markers for an overwrite of text with markerPrefix.
	const text, markerPrefix = "key,counter\nold/1,100\n", "import-b212226c541dd45d-true-0"
	for _, suffix := range []string{"-end", "-rows"} {
		c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
		clienttest.Commit(t, c, kv.PutCounter("old/1", 100, -500, math.MaxInt64))
		commitWithID(t, c, markerPrefix+"-rows-start")
		requireOverwrite(t, c, text, bulk.ImportOptions{}, "", bulk.ErrCannotResume)
		commitWithID(t, c, markerPrefix+suffix)
		requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportRepeat, nil)
	}
}

func TestCompletedOverwriteIsAppliedAgainOnlyWithANewID(t *testing.T) {
	const text = "key,counter\nfare,4900\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	requireOverwrite(t, c, text, bulk.ImportOptions{ID: "once"}, bulk.ImportNew, nil)
	requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireOverwrite(t, c, "key,counter\nfare,1900\n", bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireOverwrite(t, c, text, bulk.ImportOptions{ID: "once"}, bulk.ImportRepeat, nil)
	requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportRepeat, bulk.ErrPossibleRepeat)
	clienttest.RequireCounter(t, c, "fare", 1900)
	requireOverwrite(t, c, text, bulk.ImportOptions{ID: "again"}, bulk.ImportNew, nil)
	clienttest.RequireCounter(t, c, "fare", 4900)
}

func TestRepeatedOverwriteSucceedsOnlyIfTheRowsEqualTheFile(t *testing.T) {
	const text = "key,counter,min,value\nr/fare,,,full\nr/seats,10,0,\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportNew, nil)
	for index, change := range []kv.Operation{
		kv.Put("r/fare", []byte("reduced")), kv.Delete("r/fare"), kv.SetCounter("r/seats", 7), kv.SetMin("r/seats", -1),
	} {
		requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportRepeat, nil)
		clienttest.Commit(t, c, change)
		requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportRepeat, bulk.ErrPossibleRepeat)
		requireOverwrite(t, c, text, bulk.ImportOptions{ID: fmt.Sprint(index)}, bulk.ImportNew, nil)
		requireExport(t, c, "r/", csvWriter.GetHeader()+"r/fare,,,,full,,\nr/seats,10,0,,,,\n")
	}
}

func TestResumeSkipsNoRowThatHasBeenReplaced(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	for id, expectedErr := range map[string]error{"": bulk.ErrPossibleRepeat, "load": nil} {
		prefix := "resume/" + id + "/"
		source, err := inspectText(formatFile(prefix, 100))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		if _, err := bulk.Import(ctx, c, source, bulk.ImportOptions{ID: id, Overwrite: true, OnProgress: func(int) { cancel() }}); !errors.Is(err, context.Canceled) {
			t.Fatalf("error %v, expected the cancellation", err)
		}
		cancel()
		page, err := c.Scan(t.Context(), client.ScanRequest{Prefix: prefix, Limit: 1})
		if err != nil {
			t.Fatal(err)
		}
		clienttest.Commit(t, c, kv.SetCounter(page.Entries[0].Key, 7))
		if result, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{ID: id, Overwrite: true}); result.Kind != bulk.ImportResume || !errors.Is(err, expectedErr) {
			t.Errorf("ID %q: result %+v and error %v, expected a resume with the error %v", id, result, err, expectedErr)
		}
		clienttest.RequireCounter(t, c, page.Entries[0].Key, 7)
	}
}

func TestRepeatedOverwriteUndoesNoAdditionOrHold(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	for key, operations := range map[string][]kv.Operation{"paid": {kv.Add("paid", -1)}, "held": {kv.Add("held", -1), kv.Hold(time.Hour)}} {
		text := "key,counter\n" + key + ",10\n"
		requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportNew, nil)
		clienttest.Commit(t, c, operations...)
		requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportRepeat, bulk.ErrPossibleRepeat)
		clienttest.RequireCounter(t, c, key, 9)
	}
}

// interruptOverwrite cancels an overwrite after its start marker.
func interruptOverwrite(t *testing.T, c *client.Client, text string, options bulk.ImportOptions) {
	t.Helper()
	source, err := bulk.Inspect(t.Context(), strings.NewReader(text), rowfile.Options{Format: rowfile.FormatCSV})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Overwrite, options.OnStart = true, func(bulk.ImportKind) { cancel() }
	if _, err := bulk.Import(ctx, c, source, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected the cancellation", err)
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
	interruptOverwrite(t, c, omitted, bulk.ImportOptions{ID: "load"})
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

func TestStatedDefaultBoundIsNotSkippedSilently(t *testing.T) {
	const omitted, stated = "key,counter\nw/a,100\n", "key,counter,min\nw/a,100,0\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	clienttest.Commit(t, c, kv.PutCounter("w/a", 5, -50, math.MaxInt64))
	requireOverwrite(t, c, omitted, bulk.ImportOptions{ID: "load"}, bulk.ImportNew, nil)
	clienttest.Commit(t, c, kv.Add("w/a", -30))
	for _, redefines := range []bool{false, true} {
		requireOverwrite(t, c, stated, bulk.ImportOptions{ID: "load", Redefine: redefines}, bulk.ImportRepeat, bulk.ErrPossibleRepeat)
	}
	clienttest.RequireCounter(t, c, "w/a", 70)
	clienttest.Commit(t, c, kv.SetCounter("w/a", 70))
	requireOverwrite(t, c, omitted, bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireOverwrite(t, c, stated, bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireExport(t, c, "w/", csvWriter.GetHeader()+"w/a,100,0,,,,\n")
}
