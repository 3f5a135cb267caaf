package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSubscriptionIsCaughtUpOnlyAtTheEndOfItsBacklog(t *testing.T) {
	t.Parallel()
	// Each commit exceeds a page, and together they exceed the reader's buffer.
	const commitCount, valueBytes = 8, kv.MaxValueBytes
	opened, err := client.Open(clustertest.Start(t, 1).GetConfig().Path, client.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	store := opened.WithOptions(client.CallOptions{Timeout: time.Minute})
	if err := store.CreateFeed(t.Context(), kv.Feed{Name: "all"}); err != nil {
		t.Fatal(err)
	}
	for index := range commitCount {
		outcome, err := store.Commit(t.Context(), fmt.Sprint("order-", index), kv.Put("order", make([]byte, valueBytes)))
		if err != nil || outcome.Status != kv.StatusCommitted {
			t.Fatalf("commit %d has the status %v and the error %v, expected committed", index, outcome.Status, err)
		}
	}
	subscription, err := store.Subscribe(t.Context(), client.FeedPosition{Name: "all"})
	if err != nil {
		t.Fatal(err)
	}
	for deliveredCount := 0; deliveredCount < commitCount; {
		if deliveredCount <= 1 && subscription.IsCaughtUp() {
			t.Fatalf("IsCaughtUp is true after %d of %d transactions, expected false", deliveredCount, commitCount)
		}
		batch, err := subscription.Next(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		deliveredCount += len(batch.Transactions)
	}
	if !subscription.IsCaughtUp() {
		t.Error("IsCaughtUp is false after the last transaction, expected true")
	}
}
