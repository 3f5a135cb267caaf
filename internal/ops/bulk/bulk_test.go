package bulk_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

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
	t.Run("failed export is refused by an import", func(t *testing.T) { testFailedExport(t, c) })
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
		if result, err := bulk.Import(t.Context(), c, repeated, bulk.ImportOptions{Overwrite: true}); !errors.Is(err, bulk.ErrPossibleRepeat) || result != (bulk.ImportResult{Kind: bulk.ImportRepeat}) {
			t.Fatalf("result %+v, error %v; expected a refused repeat", result, err)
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
	if _, err := bulk.Import(t.Context(), c, source, options); !errors.Is(err, bulk.ErrRedefinition) {
		t.Fatalf("error %v, expected ErrRedefinition", err)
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

// firstWriteRecorder keeps the first write, and fails it.
type firstWriteRecorder struct{ text string }

func (r *firstWriteRecorder) Write(data []byte) (int, error) {
	r.text = string(data)
	return 0, io.ErrClosedPipe
}

func testFailedExport(t *testing.T, c *client.Client) {
	for index := range 6 {
		clienttest.Commit(t, c, kv.Put(fmt.Sprint("large/", index), bytes.Repeat([]byte("x"), 250<<10)))
	}
	for _, format := range []rowfile.Format{rowfile.FormatCSV, rowfile.FormatJSONLines} {
		var output firstWriteRecorder
		if _, err := bulk.Export(t.Context(), c, &output, bulk.ExportOptions{Writer: rowfile.Writer{Format: format}, Prefix: "large/"}); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("%s: error %v, expected that of the write", format, err)
		}
		if lastLine := output.text[strings.LastIndexByte(output.text, '\n')+1:]; len(lastLine) != 1 {
			t.Errorf("%s: the last line has %d bytes, expected 1", format, len(lastLine))
		}
		if _, err := bulk.Inspect(t.Context(), strings.NewReader(output.text), rowfile.Options{Format: format}); err == nil {
			t.Errorf("%s: the incomplete output is accepted, expected an error", format)
		}
		if _, err := bulk.Inspect(t.Context(), strings.NewReader(""), rowfile.Options{Format: format}); err == nil {
			t.Errorf("%s: the output before the first write is accepted, expected an error", format)
		}
	}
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
