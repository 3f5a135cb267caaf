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

func commitWithID(t *testing.T, c *client.Client, transactionID string, operations ...kv.Operation) {
	t.Helper()
	if outcome, err := c.Commit(t.Context(), transactionID, operations...); outcome.Status != kv.StatusCommitted {
		t.Fatalf("ID %q: outcome %+v, error %v", transactionID, outcome, err)
	}
}

func TestOverwriteKeepsTheKindOfAChangedRow(t *testing.T) {
	const text = "key,value\nw/a,text\n"
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	createCounter := func(bulk.ImportKind) { clienttest.Commit(t, c, kv.PutCounter("w/a", 5000, 0, math.MaxInt64)) }
	if _, err := overwriteRows(t, c, text, bulk.ImportOptions{OnStart: createCounter}); !errors.Is(err, bulk.ErrRedefinition) {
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
	t.Run("bytes", func(t *testing.T) { testOverwriteBesideWriters(t, "value", kv.Put("", []byte("written"))) })
	t.Run("counters", func(t *testing.T) { testOverwriteBesideWriters(t, "counter", kv.SetCounter("", 1)) })
	// Each change of bounds makes the overwrite list the holds again, while it has its locks.
	t.Run("bounds", func(t *testing.T) { testOverwriteBesideWriters(t, "counter", kv.SetMax("", 1000)) })
}

func testOverwriteBesideWriters(t *testing.T, columnName string, write kv.Operation) {
	const writtenRowCount = 8
	supervisor := clustertest.Start(t, 1)
	c, writingClient := clienttest.Open(t, supervisor.GetConfig().Path), clienttest.Open(t, supervisor.GetConfig().Path)
	var text strings.Builder
	text.WriteString("key," + columnName + "\n")
	for index := range 2000 {
		fmt.Fprintf(&text, "status/%d,77\n", index)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writer := range 32 {
		put := write
		put.Key = fmt.Sprintf("status/%d", writer%writtenRowCount)
		if put.Kind == kv.OperationSetBounds {
			clienttest.Commit(t, writingClient, kv.SetCounter(put.Key, 1))
		}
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
	if result, err := c.Read(ctx, "status/1999"); err != nil || string(result.Rows[0].Value) != "77" && result.Rows[0].Counter != 77 {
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

func TestOverwriteKeepsWhatBeginsAfterItsCheck(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	// The counter "updated" makes the check list the holds, before the one of each case exists.
	clienttest.Commit(t, c, kv.PutCounter("updated", 1, 0, 10))
	clienttest.Commit(t, c, kv.SetMax("updated", 20))
	for _, redefines := range []bool{false, true} {
		for name, buildTransactions := range map[string]func(key string) [][]kv.Operation{
			"addition": func(key string) [][]kv.Operation { return [][]kv.Operation{{kv.Add(key, -4)}} },
			"hold":     func(key string) [][]kv.Operation { return [][]kv.Operation{{kv.Add(key, -4), kv.Hold(time.Hour)}} },
			"hold-and-bounds": func(key string) [][]kv.Operation {
				return [][]kv.Operation{{kv.Add(key, -4), kv.Hold(time.Hour)}, {kv.SetMax(key, 20)}}
			},
		} {
			key := fmt.Sprintf("%s/%t", name, redefines)
			clienttest.Commit(t, c, kv.PutCounter(key, 10, 0, 10))
			options, text := bulk.ImportOptions{Redefine: redefines}, "key,counter\nupdated,1\n"+key+",9\n"
			options.OnStart = func(bulk.ImportKind) {
				for _, operations := range buildTransactions(key) {
					clienttest.Commit(t, c, operations...)
				}
			}
			requireOverwrite(t, c, text, options, bulk.ImportNew, bulk.ErrPossibleRepeat)
			requireOverwrite(t, c, text, bulk.ImportOptions{Redefine: redefines}, bulk.ImportResume, bulk.ErrPossibleRepeat)
			clienttest.RequireCounter(t, c, key, 6)
		}
	}
}

// An addition that commits between an overwrite's read and its put must reject that put.
func TestOverwriteUndoesNoConcurrentAddition(t *testing.T) {
	const roundCount = 60
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	for round := range roundCount {
		key := fmt.Sprint("w/", round)
		clienttest.Commit(t, c, kv.PutCounter(key, 10, 0, math.MaxInt64))
		var addition errgroup.Group
		startAddition := func(bulk.ImportKind) {
			addition.Go(func() error {
				// The delay only varies the interleaving: the assertion holds for all of them.
				time.Sleep(time.Duration(round) * 50 * time.Microsecond)
				_, err := c.Commit(t.Context(), "add-"+key, kv.Add(key, -4))
				return err
			})
		}
		_, importErr := overwriteRows(t, c, "key,counter\n"+key+",100\n", bulk.ImportOptions{OnStart: startAddition})
		if err := addition.Wait(); err != nil {
			t.Fatal(err)
		}
		if errors.Is(importErr, bulk.ErrPossibleRepeat) {
			clienttest.RequireCounter(t, c, key, 6)
		} else {
			clienttest.RequireCounter(t, c, key, 96)
		}
	}
}
