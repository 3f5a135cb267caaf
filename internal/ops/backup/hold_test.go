package backup_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/backup"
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
	directory := filepath.Join(t.TempDir(), "backup")
	_, err := backup.Create(t.Context(), config, directory, backup.Options{})
	requireNoError(t, err)
	opened, err := backup.Open(directory)
	requireNoError(t, err)

	c = clienttest.Open(t, startRestored(t, opened, 3).GetConfig().Path)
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
