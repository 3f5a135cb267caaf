package bulk_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// Format 1 gives both files the digest in format1RunPrefix. On three shards, the tag of their batch is {bulk2}.
const (
	format1CounterFile, format1BytesFile = "key,counter\nold/2,100\n", "key,value\nold/2,100\n"
	format1RunPrefix                     = "import-12e0a028e28c6313e7ffa62a-3-true-"
)

func commitWithID(t *testing.T, c *client.Client, transactionID string, operations ...kv.Operation) {
	t.Helper()
	if outcome, err := c.Commit(t.Context(), transactionID, operations...); outcome.Status != kv.StatusCommitted {
		t.Fatalf("ID %q: outcome %+v, error %v", transactionID, outcome, err)
	}
}

func TestFormat1RunsAreToldApart(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	commitWithID(t, c, "{bulk4}"+format1RunPrefix+"0-start")
	commitWithID(t, c, "{bulk2}"+format1RunPrefix+"0-0-0-0", kv.PutCounter("old/2", 100, 0, math.MaxInt64))
	commitWithID(t, c, "{bulk4}"+format1RunPrefix+"0-end")
	requireOverwrite(t, c, format1CounterFile, bulk.ImportOptions{}, bulk.ImportRepeat, nil)
	if _, err := overwriteRows(t, c, format1BytesFile, bulk.ImportOptions{Redefine: true}); !errors.Is(err, bulk.ErrPossibleRepeat) {
		t.Errorf("file with another header: error %v, expected ErrPossibleRepeat", err)
	}

	clienttest.Commit(t, c, kv.SetCounter("old/2", 7))
	commitWithID(t, c, "{bulk4}"+format1RunPrefix+"1-start")
	requireOverwrite(t, c, format1CounterFile, bulk.ImportOptions{}, bulk.ImportResume, nil)
	clienttest.RequireCounter(t, c, "old/2", 100)
	requireOverwrite(t, c, format1CounterFile, bulk.ImportOptions{}, bulk.ImportRepeat, nil)
}

func TestOverwriteKeepsTheKindOfAChangedRow(t *testing.T) {
	const text = "key,value\nw/a,text\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	createCounter := func(bulk.ImportKind) { clienttest.Commit(t, c, kv.PutCounter("w/a", 5000, 0, math.MaxInt64)) }
	if _, err := overwriteRows(t, c, text, bulk.ImportOptions{OnStart: createCounter}); err == nil || !strings.Contains(err.Error(), "the other kind") {
		t.Errorf("error %v, expected a refusal of the other kind", err)
	}
	requireOverwrite(t, c, text, bulk.ImportOptions{IsDryRun: true}, bulk.ImportResume, bulk.ErrRedefinition)
	requireOverwrite(t, c, text, bulk.ImportOptions{}, bulk.ImportResume, bulk.ErrRedefinition)
	clienttest.RequireCounter(t, c, "w/a", 5000)
	requireOverwrite(t, c, text, bulk.ImportOptions{Redefine: true}, bulk.ImportResume, nil)
}

func TestDryRunFailsIfTheResumeWould(t *testing.T) {
	const text = "key,counter\nw/a,1\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	source, err := inspectText(text)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := bulk.Import(ctx, c, source, bulk.ImportOptions{Overwrite: true, OnStart: func(bulk.ImportKind) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected the cancellation", err)
	}
	if _, err := overwriteRows(t, c, strings.ReplaceAll(text, "\n", "\r\n"), bulk.ImportOptions{IsDryRun: true}); !errors.Is(err, bulk.ErrCannotResume) {
		t.Errorf("file with other batches: error %v, expected ErrCannotResume", err)
	}
}

func TestOverwriteCompletesBesideWritersOfItsRows(t *testing.T) {
	const writtenRowCount = 8
	supervisor := clustertest.Start(t, 1)
	c, writingClient := clienttest.Open(t, supervisor.GetConfig().Path), clienttest.Open(t, supervisor.GetConfig().Path)
	var text strings.Builder
	text.WriteString("key,value\n")
	for index := range 2000 {
		fmt.Fprintf(&text, "status/%d,imported\n", index)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writer := range 32 {
		put := kv.Put(fmt.Sprintf("status/%d", writer%writtenRowCount), []byte("written"))
		clienttest.Commit(t, writingClient, put)
		writers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				_, _ = writingClient.Commit(ctx, fmt.Sprintf("writer-%d-%d", writer, sequence), put) // Only the conflicts matter.
				// Without a delay, all writers share one log entry, and the import can commit between two such entries.
				time.Sleep(time.Duration(writer) * 100 * time.Microsecond)
			}
		})
	}
	source, err := inspectText(text.String())
	if err != nil {
		t.Fatal(err)
	}
	if result, err := bulk.Import(ctx, c, source, bulk.ImportOptions{Overwrite: true}); err != nil || result.WrittenCount != 2000 {
		t.Fatalf("result %+v and error %v, expected 2000 written rows", result, err)
	}
	if result, err := c.Read(ctx, "status/1999"); err != nil || string(result.Rows[0].Value) != "imported" {
		t.Errorf("rows %+v and error %v, expected the imported value", result.Rows, err)
	}
	// An import that only repeats its guards completes by chance, if at all.
	for _, node := range supervisor.GetConfig().GetAllNodes() {
		status, err := supervisor.GetStatus(ctx, node)
		if err != nil {
			t.Fatal(err)
		}
		if rejectedCount := status.Txn.Counters.Rejected; rejectedCount > 1 {
			t.Errorf("node %v has rejected %d attempts, expected at most 1", node, rejectedCount)
		}
	}
}

func TestOverwriteOutlastsAnOutageOfItsShard(t *testing.T) {
	supervisor := clustertest.Start(t, 1)
	c, nodes := clienttest.Open(t, supervisor.GetConfig().Path), supervisor.GetConfig().GetAllNodes()
	var outage errgroup.Group
	startOutage := func(bulk.ImportKind) {
		if err := supervisor.Stop(nodes...); err != nil {
			t.Fatal(err)
		}
		outage.Go(func() error {
			// The first read of the import fails together with the first of these.
			for range 2 {
				if _, err := c.Read(t.Context(), "w/a"); err == nil {
					return errors.New("a read has succeeded during the outage")
				}
			}
			return supervisor.Start(nodes...)
		})
	}
	_, err := overwriteRows(t, c, "key,counter\nw/a,7\n", bulk.ImportOptions{OnStart: startOutage})
	if err := errors.Join(err, outage.Wait()); err != nil {
		t.Fatal(err)
	}
	clienttest.RequireCounter(t, c, "w/a", 7)
}
