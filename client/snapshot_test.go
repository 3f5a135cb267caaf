package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

func testSnapshotBalances(t *testing.T, c *client.Client) {
	const walletCount, balance = 30, 1000
	var keys []string
	for index := range walletCount {
		keys = append(keys, rail.FormatWalletKey(index))
		clienttest.Commit(t, c, kv.PutCounter(keys[index], balance, math.MinInt64, math.MaxInt64))
	}
	ctx, stopTransfers := context.WithCancel(t.Context())
	var transfers sync.WaitGroup
	defer transfers.Wait()
	defer stopTransfers()
	for first := range 8 {
		transfers.Go(func() {
			for index := first; ctx.Err() == nil; index++ {
				_, _ = c.Commit(ctx, client.NewTransactionID(), kv.Add(keys[index%walletCount], -7), kv.Add(keys[(index*7+1)%walletCount], 7))
			}
		})
	}
	snapshot, err := c.OpenSnapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	var money int64
	for request := (client.ScanRequest{Prefix: rail.WalletPrefix, Limit: 1}); ; {
		page, err := snapshot.Scan(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		entry := page.Entries[0]
		clienttest.Commit(t, c, kv.Add(entry.Key, 1), kv.Add(rail.FormatWalletKey(9), -1))
		if result, err := snapshot.Read(t.Context(), entry.Key); err != nil || result.Rows[0].Counter != entry.Row.Counter || result.Rows[0].Version != entry.Row.Version {
			t.Fatalf("read %+v, error %v; expected %+v", result.Rows, err, entry)
		}
		if money, request.StartAfter = money+entry.Row.Counter, page.NextStartAfter; request.StartAfter == "" {
			break
		}
	}
	clienttest.Commit(t, c, kv.Add(keys[0], -30), kv.Hold(time.Hour))
	totals, err := rail.Service{Client: c}.ComputeTotals(t.Context())
	if err != nil || money != walletCount*balance || totals.Money != money {
		t.Errorf("the scan has %d cents, and the totals are %+v with error %v; expected %d", money, totals, err, walletCount*balance)
	}
}

func testDeletePrefix(t *testing.T, c *client.Client) {
	const rowCount = 2500
	operations := []kv.Operation{kv.Put("old", nil), kv.Put("old0", nil), kv.Put("old/large", bytes.Repeat([]byte{1}, kv.MaxValueBytes))}
	for index := range rowCount - 1 {
		operations = append(operations, kv.Put(fmt.Sprint("old/", index), nil))
	}
	clienttest.Commit(t, c, operations...)
	snapshot, err := c.OpenSnapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	if deletedCount, err := c.DeletePrefix(t.Context(), "old/"); err != nil || deletedCount != rowCount {
		t.Errorf("deleted %d rows with error %v, expected %d", deletedCount, err, rowCount)
	}
	if page, err := c.Scan(t.Context(), client.ScanRequest{Prefix: "old"}); err != nil || len(page.Entries) != 2 {
		t.Errorf("%d rows remain with error %v, expected the 2 without the prefix", len(page.Entries), err)
	}
	// A snapshot keeps the deleted rows, and has the size limit of other reads.
	const fittingCount = kv.MaxReadBytes / kv.MaxValueBytes
	if result, err := snapshot.Read(t.Context(), slices.Repeat([]string{"old/large"}, fittingCount)...); err != nil || len(result.Rows[0].Value) != kv.MaxValueBytes {
		t.Errorf("read of %d large values: error %v", fittingCount, err)
	}
	if _, err := snapshot.Read(t.Context(), slices.Repeat([]string{"old/large"}, fittingCount+1)...); !errors.Is(err, kv.ErrInvalid) {
		t.Errorf("error of an oversized read is %v, expected kv.ErrInvalid", err)
	}
}
