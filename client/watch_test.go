package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

// readUntilRowCount applies updates to rows until it has rowCount, and returns the last.
func readUntilRowCount(t *testing.T, readUpdate func() (*client.WatchUpdate, error, bool), rows map[string]kv.Row, rowCount int) *client.WatchUpdate {
	t.Helper()
	for {
		update, err, _ := readUpdate()
		if err != nil {
			t.Fatal(err)
		}
		if update.ApplyTo(rows); len(rows) == rowCount {
			return update
		}
	}
}

func TestSlowWatcherGetsAResetAndDelaysNoOther(t *testing.T) {
	store, err := client.Open(clustertest.Start(t, 1).GetConfig().Path, client.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	readFast, stopFast := iter.Pull2(store.Watch(ctx, "{t}"))
	defer stopFast()
	readSlow, stopSlow := iter.Pull2(store.Watch(ctx, "{t}"))
	defer stopSlow()
	fastRows, slowRows := map[string]kv.Row{}, map[string]kv.Row{}
	readUntilRowCount(t, readSlow, slowRows, 0)
	for index := range 3 {
		if outcome, err := store.Commit(ctx, fmt.Sprint(index), kv.Put(fmt.Sprint("{t}", index), []byte("v"))); outcome.Status != kv.StatusCommitted {
			t.Fatalf("the outcome is %+v with the error %v", outcome, err)
		}
		readUntilRowCount(t, readFast, fastRows, index+1)
	}
	if update, err, _ := readSlow(); err != nil || !update.IsReset || len(update.Entries) != 3 {
		t.Errorf("the slow reader has %+v and the error %v, expected a reset with 3 rows", update, err)
	}
	if outcome, err := store.Commit(ctx, "check", kv.CheckVersion("{t}0", fastRows["{t}0"].Version)); outcome.Status != kv.StatusCommitted {
		t.Errorf("the check of a watched version has %+v and the error %v", outcome, err)
	}

	store.Close()
	for err == nil {
		_, err, _ = readFast()
	}
	if _, isRefused := errors.AsType[*client.RefusedError](err); !isRefused {
		t.Errorf("the watch of a closed client has the error %v, expected a refusal", err)
	}
}

func TestDeclinedUpdateIsReplacedByTheLatestState(t *testing.T) {
	store, err := client.Open(clustertest.Start(t, 1).GetConfig().Path, client.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const rowCount = 3
	putCount, errComplete, rows := 0, errors.New("the reader has all rows"), map[string]kv.Row{}
	err = store.OfferUpdates(ctx, "{t}", func(update *client.WatchUpdate) (bool, error) {
		// The reader accepts the first state, and declines all others until one has the last row.
		offeredRows, isFirst := maps.Clone(rows), putCount == 0
		update.ApplyTo(offeredRows)
		if _, hasLastPut := offeredRows[fmt.Sprint("{t}", putCount-1)]; !isFirst && !hasLastPut {
			return false, nil
		} else if putCount == rowCount {
			rows = offeredRows
			return true, errComplete
		}
		_, commitErr := store.Commit(ctx, fmt.Sprint(putCount), kv.Put(fmt.Sprint("{t}", putCount), []byte("v")))
		putCount++
		return isFirst, commitErr
	})
	if !errors.Is(err, errComplete) || len(rows) != rowCount {
		t.Errorf("the reader has %d rows and the error %v, expected %d rows", len(rows), err, rowCount)
	}
}

func TestWatchOfAStoppedClusterIsRefused(t *testing.T) {
	cluster := clustertest.Start(t, 1)
	if err := cluster.Kill(cluster.GetConfig().GetAllNodes()...); err != nil {
		t.Fatal(err)
	}
	store, err := client.Open(cluster.GetConfig().Path, client.Config{Timeout: 200 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for _, err = range store.Watch(t.Context(), "{t}") {
		break
	}
	if refused, isRefused := errors.AsType[*client.RefusedError](err); !isRefused || refused.Reason != kv.RefusalUnavailable {
		t.Errorf("the error is %v, expected the refusal unavailable", err)
	}
}
