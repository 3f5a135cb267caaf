package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// failingWriter fails once it has accepted remainingCount writes.
type failingWriter struct{ remainingCount int }

func (w *failingWriter) Write(data []byte) (int, error) {
	if w.remainingCount--; w.remainingCount < 0 {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func TestLedgerCountsEachOrderOnceThroughFailures(t *testing.T) {
	const roundCount, ordersPerRound, amount = 3, 10, 7
	store := clienttest.Open(t, clustertest.Start(t, 2).GetConfig().Path)
	clienttest.Commit(t, store, kv.PutCounter("s/1/0", 1000, 0, math.MaxInt64), kv.PutCounter("w/a", 1000, 0, math.MaxInt64))
	if err := store.CreateFeed(t.Context(), kv.Feed{Name: "orders", Prefixes: []string{rail.OrderPrefix}}); err != nil {
		t.Fatal(err)
	}
	path, position := filepath.Join(t.TempDir(), "ledger.json"), client.FeedPosition{Name: "orders"}
	for round := range roundCount {
		clienttest.Commit(t, store, kv.Put(rail.OrderPrefix+"text", []byte("paid by 1")))
		for index := range ordersPerRound {
			order := rail.Order{WalletKey: "w/a", Amount: amount, Legs: []rail.Leg{{StockKey: "s/1/0", SeatCount: 1}}}
			if outcome, err := (rail.Service{Client: store}).Purchase(t.Context(), fmt.Sprint(round, "-", index), order); outcome.Status != kv.StatusCommitted {
				t.Fatalf("outcome %+v, error %v", outcome, err)
			}
		}
		if err := processOrders(t.Context(), store, position, path, &failingWriter{ordersPerRound - 1}); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("error %v, expected that of the writer", err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	result := make(chan error)
	go func() { result <- processOrders(ctx, store, position, path, io.Discard) }()
	err := retry.RunUntilSuccess(ctx, 10*time.Millisecond, func() error {
		if totals, err := loadLedger(path); err != nil || totals.OrderCount != roundCount*ordersPerRound || totals.Cents != amount*totals.OrderCount || totals.SkippedCount != roundCount {
			return errors.Join(err, fmt.Errorf("ledger %+v, expected %d orders and %d skipped values", totals, roundCount*ordersPerRound, roundCount))
		}
		return nil
	})
	cancel()
	if consumerErr := <-result; err != nil {
		t.Errorf("%v; the consumer ended with %v", err, consumerErr)
	}
}
