package bulk_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

var csvWriter = rowfile.Writer{Format: rowfile.FormatCSV}

const rowCount = 5000

// formatFile returns what Export writes for rowCount counters of value.
func formatFile(prefix string, value int) string {
	var text strings.Builder
	text.WriteString(csvWriter.GetHeader())
	for index := range rowCount {
		fmt.Fprintf(&text, "%s%04d,%d,0,,,,\n", prefix, index, value)
	}
	return text.String()
}

func inspectText(text string) (*bulk.Source, error) {
	return bulk.Inspect(context.Background(), strings.NewReader(text), rowfile.Options{Format: rowfile.FormatCSV, ChunkBytes: 1000})
}

func requireExport(t *testing.T, c *client.Client, prefix, expected string) {
	t.Helper()
	var output strings.Builder
	if _, err := bulk.Export(t.Context(), c, &output, bulk.ExportOptions{Writer: csvWriter, Prefix: prefix}); err != nil || output.String() != expected {
		t.Fatalf("export has %d bytes with error %v, and differs from the expected %d bytes", output.Len(), err, len(expected))
	}
}

func TestBulk(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	t.Run("load", func(t *testing.T) { testLoad(t, c) })
	t.Run("import keeps existing rows", func(t *testing.T) { testImportKeepsRows(t, c) })
	t.Run("resumed overwrite applies no batch twice", func(t *testing.T) { testResumedOverwrite(t, c) })
	t.Run("bound that changes during an overwrite", func(t *testing.T) { testBoundChange(t, c) })
	t.Run("file with a corrected header is written", func(t *testing.T) { testCorrectedHeader(t, c) })
	t.Run("import completed in format 1 is not repeated", func(t *testing.T) { testFormat1Import(t, c) })
	t.Run("import interrupted in format 1 is resumed", func(t *testing.T) { testFormat1Resume(t, c) })
	t.Run("import of format 1 on another shard count is not repeated", func(t *testing.T) { testRestoredFormat1Import(t, c) })
}

func testLoad(t *testing.T, c *client.Client) {
	err := bulk.Load(t.Context(), c, bulk.Options{ProducerCount: 2, BatchRowCount: 100}, func(producer int, w *bulk.Writer) (err error) {
		for index := producer; index < rowCount && err == nil; index += 2 {
			err = w.Write(kv.PutCounter(fmt.Sprintf("load/%04d", index), 7, 0, 1<<63-1))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	requireExport(t, c, "load/", formatFile("load/", 7))
	err = bulk.Load(t.Context(), c, bulk.Options{}, func(_ int, w *bulk.Writer) error { return w.Write(kv.Add("load/absent", 1)) })
	if err == nil || !strings.Contains(err.Error(), "row_absent") {
		t.Fatalf("error %v, expected the rejection", err)
	}
}

func testImportKeepsRows(t *testing.T, c *client.Client) {
	text := formatFile("keep/", 100)
	source, err := inspectText(text)
	if err != nil {
		t.Fatal(err)
	}
	clienttest.Commit(t, c, kv.PutCounter("keep/0042", 3, 0, 1<<63-1))
	for index, expected := range []bulk.ImportResult{{Kind: bulk.ImportNew, WrittenCount: rowCount - 1, KeptCount: 1}, {Kind: bulk.ImportNew, KeptCount: rowCount}} {
		if result, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{ID: fmt.Sprint(index)}); err != nil || result != expected {
			t.Fatalf("result %+v, error %v; expected %+v", result, err, expected)
		}
	}
	requireExport(t, c, "keep/", strings.Replace(text, "keep/0042,100", "keep/0042,3", 1))
}

func testResumedOverwrite(t *testing.T, c *client.Client) {
	text := formatFile("resume/", 100)
	source, err := inspectText(text)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := bulk.Import(ctx, c, source, bulk.ImportOptions{Overwrite: true, OnProgress: func(int) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected the cancellation", err)
	}
	page, err := c.Scan(t.Context(), client.ScanRequest{Prefix: "resume/", Limit: 1})
	if err != nil {
		t.Fatal(err)
	}
	liveKey := page.Entries[0].Key
	clienttest.Commit(t, c, kv.Add(liveKey, -1))
	resaved, err := inspectText(strings.ReplaceAll(text, "\n", "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := bulk.Import(t.Context(), c, resaved, bulk.ImportOptions{Overwrite: true}); !errors.Is(err, bulk.ErrCannotResume) {
		t.Fatalf("file with other batches: error %v, expected ErrCannotResume", err)
	}
	result, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{Overwrite: true})
	if err != nil || result.Kind != bulk.ImportResume || result.ResumedCount == 0 || result.ResumedCount+result.WrittenCount != rowCount {
		t.Fatalf("result %+v, error %v; expected %d rows, some of them resumed", result, err, rowCount)
	}
	for _, repeated := range []*bulk.Source{source, resaved} {
		if result, err := bulk.Import(t.Context(), c, repeated, bulk.ImportOptions{Overwrite: true}); err != nil || result != (bulk.ImportResult{Kind: bulk.ImportRepeat}) {
			t.Fatalf("result %+v, error %v; expected a repeat", result, err)
		}
	}
	requireExport(t, c, "resume/", strings.Replace(text, liveKey+",100", liveKey+",99", 1))

	if _, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{ID: "again", Overwrite: true}); err != nil {
		t.Fatal(err)
	}
	requireExport(t, c, "resume/", text)
}

func testBoundChange(t *testing.T, c *client.Client) {
	source, err := inspectText("key,counter\nbound/1,100\n")
	if err != nil {
		t.Fatal(err)
	}
	options := bulk.ImportOptions{Overwrite: true, OnStart: func(bulk.ImportKind) { clienttest.Commit(t, c, kv.PutCounter("bound/1", 5, 0, 10)) }}
	if _, err := bulk.Import(t.Context(), c, source, options); err == nil || !strings.Contains(err.Error(), `"bound/1" was rejected with above_maximum`) {
		t.Fatalf("error %v, expected the rejection", err)
	}
	clienttest.Commit(t, c, kv.SetMax("bound/1", 200))
	if result, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{Overwrite: true}); err != nil || result.WrittenCount != 1 {
		t.Fatalf("result %+v, error %v; expected one written row", result, err)
	}
	requireExport(t, c, "bound/", csvWriter.GetHeader()+"bound/1,100,0,200,,,\n")
}

// testCorrectedHeader imports two files that differ only in their headers.
func testCorrectedHeader(t *testing.T, c *client.Client) {
	for _, header := range []string{"key,value", "key,counter"} {
		source, err := inspectText(header + "\nheader/1,100\n")
		if err != nil {
			t.Fatal(err)
		}
		result, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{Overwrite: true, Redefine: true})
		if expected := (bulk.ImportResult{Kind: bulk.ImportNew, WrittenCount: 1}); err != nil || result != expected {
			t.Fatalf("header %q: result %+v, error %v; expected %+v", header, result, err, expected)
		}
	}
	clienttest.RequireCounter(t, c, "header/1", 100)
}

// testFormat1Import has the end marker that the release of format 1 committed for this file on three shards.
func testFormat1Import(t *testing.T, c *client.Client) {
	if outcome, err := c.Commit(t.Context(), "{bulk4}import-7a8cf21db53b75c82e05e9f0-3-true-0-end"); outcome.Status != kv.StatusCommitted {
		t.Fatalf("outcome %+v, error %v", outcome, err)
	}
	source, err := bulk.Inspect(t.Context(), strings.NewReader("key,counter\nold/1,100\n"), rowfile.Options{Format: rowfile.FormatCSV})
	if err != nil {
		t.Fatal(err)
	}
	if result, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{Overwrite: true}); err != nil || result.Kind != bulk.ImportRepeat {
		t.Fatalf("result %+v, error %v; expected a repeat", result, err)
	}
}

// testRestoredFormat1Import has the markers that format 1 commits on one shard, as a restore copies them.
func testRestoredFormat1Import(t *testing.T, c *client.Client) {
	source, err := bulk.Inspect(t.Context(), strings.NewReader("key,counter\nold/1,100\n"), rowfile.Options{Format: rowfile.FormatCSV})
	if err != nil {
		t.Fatal(err)
	}
	options := bulk.ImportOptions{Overwrite: true, ID: "restored"}
	for _, step := range []struct {
		marker        string
		expectedError error
	}{{"start", bulk.ErrCannotResume}, {"end", nil}} {
		transactionID := fmt.Sprintf("{bulk0}import-7a8cf21db53b75c82e05e9f0-1-true-%x-%s", xxhash.Sum64String(options.ID), step.marker)
		if outcome, err := c.Commit(t.Context(), transactionID); outcome.Status != kv.StatusCommitted {
			t.Fatalf("outcome %+v, error %v", outcome, err)
		}
		if result, err := bulk.Import(t.Context(), c, source, options); !errors.Is(err, step.expectedError) || result.WrittenCount > 0 {
			t.Fatalf("after the %s marker: result %+v, error %v; expected no row and error %v", step.marker, result, err, step.expectedError)
		}
	}
}

// testFormat1Resume has the start marker and the batch that the release of format 1 committed for this
// file on three shards.
func testFormat1Resume(t *testing.T, c *client.Client) {
	const runID = "import-12e0a028e28c6313e7ffa62a-3-true-0"
	for transactionID, operations := range map[string][]kv.Operation{
		"{bulk4}" + runID + "-start": nil,
		"{bulk2}" + runID + "-0-0-0": {kv.PutCounter("old/2", 100, 0, math.MaxInt64)},
	} {
		if outcome, err := c.Commit(t.Context(), transactionID, operations...); outcome.Status != kv.StatusCommitted {
			t.Fatalf("outcome %+v, error %v", outcome, err)
		}
	}
	clienttest.Commit(t, c, kv.Add("old/2", -30))
	source, err := bulk.Inspect(t.Context(), strings.NewReader("key,counter\nold/2,100\n"), rowfile.Options{Format: rowfile.FormatCSV})
	if err != nil {
		t.Fatal(err)
	}
	result, err := bulk.Import(t.Context(), c, source, bulk.ImportOptions{Overwrite: true})
	if expected := (bulk.ImportResult{Kind: bulk.ImportResume, ResumedCount: 1}); err != nil || result != expected {
		t.Fatalf("result %+v, error %v; expected %+v", result, err, expected)
	}
	clienttest.RequireCounter(t, c, "old/2", 70)
}

func TestInspectReportsFirstBadLine(t *testing.T) {
	text := formatFile("k/", 1)
	for changed, expected := range map[string]string{
		text + "k/0007,2\n":                        `line 5002: key "k/0007" repeats line 9`,
		strings.ReplaceAll(text, "99,1,", "99,x,"): `line 101: counter "x"`,
	} {
		if _, err := inspectText(changed); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestInspectReportsErrorsOfAllKindsAndChunks(t *testing.T) {
	var text strings.Builder
	text.WriteString("key,counter\nw/a,1\nw/b,x\nw/a,2\nw/\"c,3\"\n")
	for index := range 500 {
		fmt.Fprintf(&text, "w/%d,-1\n", index)
	}
	_, err := bulk.Inspect(t.Context(), strings.NewReader(text.String()), rowfile.Options{Format: rowfile.FormatCSV, ChunkBytes: 100})
	for _, expected := range []string{`line 3: counter "x"`, `line 4: key "w/a" repeats line 2`, `line 5: bare "`, "line 22: counter -1", "\n503 errors, of which these are the first 20"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}
