package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func requireCommit(t *testing.T, c *client.Client, transactionID string, expected kv.FailureReason, operations ...kv.Operation) {
	t.Helper()
	if outcome, err := c.Commit(t.Context(), transactionID, operations...); err != nil || !outcome.Status.IsFinal() || outcome.Failure.Reason != expected {
		t.Fatalf("%s has outcome %+v and error %v, expected the failure %v", transactionID, outcome, err, expected)
	}
}

func TestHoldsAreRestoredOntoAnotherShardCount(t *testing.T) {
	const holdCount = 8
	config := clustertest.Start(t, 2).GetConfig()
	c := clienttest.Open(t, config.Path)
	clienttest.Commit(t, c, kv.PutCounter("seats", 3*holdCount, 0, 3*holdCount))
	for index := range holdCount {
		requireCommit(t, c, fmt.Sprint("{paid}", index), kv.FailureNone, kv.Add("seats", -1), kv.Hold(time.Hour))
		clienttest.Commit(t, c, kv.ConfirmHold(fmt.Sprint("{paid}", index)))
		requireCommit(t, c, fmt.Sprint("active", index), kv.FailureNone, kv.Add("seats", -1), kv.Hold(time.Hour))
		requireCommit(t, c, fmt.Sprint("short", index), kv.FailureNone, kv.Add("seats", -1), kv.Hold(2*time.Second))
	}

	c = clienttest.Open(t, startRestored(t, createBackup(t, config), 3).GetConfig().Path)
	for index := range holdCount {
		requireCommit(t, c, fmt.Sprint("late", index), kv.FailureHoldConfirmed, kv.ReleaseHold(fmt.Sprint("{paid}", index)))
		requireCommit(t, c, fmt.Sprint("release", index), kv.FailureNone, kv.ReleaseHold(fmt.Sprint("active", index)))
		for state := kv.HoldActive; state != kv.HoldExpired; time.Sleep(10 * time.Millisecond) {
			outcome, err := c.GetOutcome(t.Context(), fmt.Sprint("short", index))
			requireNoError(t, err)
			state = outcome.Hold.State
		}
	}
	clienttest.RequireCounter(t, c, "seats", 2*holdCount)
	if page, err := c.Scan(t.Context(), client.ScanRequest{}); err != nil || len(page.Entries) != 1 {
		t.Errorf("a scan returned %+v with error %v, expected only the counter", page.Entries, err)
	}
}

func TestHoldThatTheSourceMayHaveConfirmedHasTheRestorePoint(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, 1).GetConfig()
	c := clienttest.Open(t, source.Path)
	clienttest.Commit(t, c, kv.PutCounter("seats", 2, 0, 2))
	for _, holdID := range []string{"paid", "cart"} {
		requireCommit(t, c, holdID, kv.FailureNone, kv.Add("seats", -1), kv.Hold(time.Hour))
	}
	clienttest.Commit(t, c, kv.ConfirmHold("paid"))

	c = clienttest.Open(t, startRestored(t, createBackup(t, source), 1).GetConfig().Path)
	hasRestorePoint := func(outcome kv.Outcome, err error) bool {
		requireNoError(t, err)
		return !outcome.RestorePoint.IsZero()
	}
	ctx := t.Context()
	for _, result := range []struct {
		name             string
		actual, expected bool
	}{
		{"a confirmed hold", hasRestorePoint(c.GetOutcome(ctx, "paid")), false},
		{"an active hold", hasRestorePoint(c.GetOutcome(ctx, "cart")), true},
		{"its release", hasRestorePoint(c.Commit(ctx, "release", kv.ReleaseHold("cart"))), false},
		{"an ended hold", hasRestorePoint(c.GetOutcome(ctx, "cart")), true},
		{"its late confirmation", hasRestorePoint(c.Commit(ctx, "late", kv.ConfirmHold("cart"))), true},
		{"the confirmation of a lost hold", hasRestorePoint(c.Commit(ctx, "payment", kv.ConfirmHold("lost"))), true},
	} {
		if result.actual != result.expected {
			t.Errorf("%s has a restore point: %v, expected %v", result.name, result.actual, result.expected)
		}
	}
}
