package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestReadIncludesTheTransactionsOwnRelease(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 2).GetConfig().Path).WithOptions(client.CallOptions{Timeout: time.Minute})
	// The lock table omits the value of an active hold above 2 KiB.
	for _, counterCount := range []int{2, kv.MaxHoldAdditionCount} {
		holdID := fmt.Sprint("cart-", counterCount)
		var puts, additions []kv.Operation
		for index := range counterCount {
			key := fmt.Sprint("seats/", counterCount, "/", index)
			puts, additions = append(puts, kv.PutCounter(key, 10, 0, 10)), append(additions, kv.Add(key, -4))
		}
		clienttest.Commit(t, c, puts...)
		if outcome, err := c.Commit(t.Context(), holdID, append(additions, kv.Hold(time.Hour))...); outcome.Status != kv.StatusCommitted {
			t.Fatalf("the hold has outcome %+v and error %v, expected committed", outcome, err)
		}
		requireRelease := func(transactionID string, expectedStatus kv.Status, expectedCounts ...int64) {
			t.Helper()
			var counts []int64
			outcome, err := c.Transact(t.Context(), transactionID, func(txn *client.Txn) error {
				before, _ := txn.Get(puts[0].Key)
				txn.Write(kv.ReleaseHold(holdID))
				repeated, _ := txn.Get(puts[0].Key)
				txn.Add(puts[1].Key, -7)
				other, err := txn.Get(puts[1].Key)
				counts = []int64{before.Counter, repeated.Counter, other.Counter}
				return err
			})
			if outcome.Status != expectedStatus || !slices.Equal(counts, expectedCounts) {
				t.Errorf("%s read %v, with outcome %+v and error %v; expected %v and %v", transactionID, counts, outcome, err, expectedCounts, expectedStatus)
			}
		}
		requireRelease("first-"+holdID, kv.StatusCommitted, 6, 10, 3)
		requireRelease("second-"+holdID, kv.StatusRejected, 10, 10, 3)
		clienttest.RequireCounter(t, c, puts[1].Key, 3)
	}
}

func TestReadsAfterAReleaseAreConsistent(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path).WithOptions(client.CallOptions{Timeout: time.Minute})
	reset := []kv.Operation{kv.PutCounter("free", 10, 0, 100), kv.PutCounter("held", 0, 0, 100)}
	for _, expectedReason := range []kv.FailureReason{kv.FailureHoldConfirmed, kv.FailureCounterReplaced} {
		holdID := expectedReason.String()
		clienttest.Commit(t, c, reset...)
		if outcome, err := c.Commit(t.Context(), holdID, kv.Add("free", -3), kv.Add("held", 3), kv.Hold(time.Hour)); outcome.Status != kv.StatusCommitted {
			t.Fatalf("the hold has outcome %+v and error %v, expected committed", outcome, err)
		}
		needsConfirmation := expectedReason == kv.FailureHoldConfirmed
		if !needsConfirmation {
			clienttest.Commit(t, c, reset...)
		}
		outcome, err := c.Transact(t.Context(), "release-"+holdID, func(txn *client.Txn) error {
			txn.Write(kv.ReleaseHold(holdID))
			free, _ := txn.Get("free")
			if needsConfirmation {
				needsConfirmation = false
				clienttest.Commit(t, c, kv.ConfirmHold(holdID))
			}
			if held, _ := txn.Get("held"); free.Counter+held.Counter != 10 {
				return fmt.Errorf("read %d free and %d held seats, expected a sum of 10", free.Counter, held.Counter)
			}
			return nil
		})
		if outcome.Failure.Reason != expectedReason {
			t.Errorf("outcome %+v and error %v, expected the rejection %v", outcome, err, expectedReason)
		}
	}
}

func TestReadAfterAReleaseLacksTheHeldRow(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path).WithOptions(client.CallOptions{Timeout: time.Minute})
	heldPut := kv.Put("voucher", []byte("cart"))
	heldPut.IsHeld = true
	if outcome, err := c.Commit(t.Context(), "cart", heldPut, kv.Hold(time.Hour)); outcome.Status != kv.StatusCommitted {
		t.Fatalf("the hold has outcome %+v and error %v, expected committed", outcome, err)
	}
	var row kv.Row
	outcome, err := c.Transact(t.Context(), "release", func(txn *client.Txn) (err error) {
		txn.Write(kv.ReleaseHold("cart"))
		row, err = txn.Get("voucher")
		return err
	})
	if outcome.Status != kv.StatusCommitted || row.Exists() {
		t.Errorf("read %+v, with outcome %+v and error %v; expected no row and a commit", row, outcome, err)
	}
}
