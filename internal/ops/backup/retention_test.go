package backup_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

var layoutWithoutRetention = clusterfile.Layout{ShardCount: 2, Tuning: map[string]string{"outcome_retention": "0"}}

func TestExpiredIDCannotCommitAgainAfterRestore(t *testing.T) {
	t.Parallel()
	source := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"outcome_retention": "1s"}}).GetConfig()
	c, add := clienttest.Open(t, source.Path), kv.AddOrCreate("sold", 1, 0, 100)
	if outcome, err := c.Commit(t.Context(), "permanent", add); outcome.Status != kv.StatusCommitted {
		t.Fatalf("outcome %+v, error %v", outcome, err)
	}
	// On a slow machine an ID can expire before its first request arrives.
	var transactionID string
	for isCommitted := false; !isCommitted; {
		transactionID = client.NewTransactionID()
		outcome, err := c.Commit(t.Context(), transactionID, kv.Put("order", nil))
		if isCommitted = outcome.Status == kv.StatusCommitted; err != nil && !errors.Is(err, client.ErrIDExpired) {
			t.Fatal(err)
		}
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if outcome, err := c.GetOutcome(t.Context(), transactionID); errors.Is(err, client.ErrIDExpired) {
			break
		} else if outcome.Status != kv.StatusCommitted || time.Now().After(deadline) {
			t.Fatalf("outcome %+v, error %v; expected committed until it expires", outcome, err)
		}
	}
	directory := filepath.Join(t.TempDir(), "backup")
	if _, err := backup.Create(t.Context(), source, backup.Location{Path: directory}, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	if err != nil || opened.Manifest.GetTotals().OutcomeCount != 1 {
		t.Fatalf("backup %+v, error %v; expected one outcome", opened, err)
	}

	restored := clienttest.Open(t, startRestoredLayout(t, opened, layoutWithoutRetention).GetConfig().Path)
	if outcome, err := restored.Commit(t.Context(), transactionID, add); !errors.Is(err, client.ErrIDExpired) {
		t.Errorf("outcome %+v, error %v; expected client.ErrIDExpired", outcome, err)
	}
	if outcome, err := restored.Commit(t.Context(), "permanent", add); !outcome.IsDuplicate {
		t.Errorf("outcome %+v, error %v; expected a duplicate", outcome, err)
	}
	clienttest.RequireCounter(t, restored, "sold", 1)
}

func TestIDThatExpiredAfterTheFullCopyCannotCommitAfterRestore(t *testing.T) {
	t.Parallel()
	source := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"outcome_retention": "1s"}}).GetConfig()
	c, directory := clienttest.Open(t, source.Path), filepath.Join(t.TempDir(), "backup")
	startFollower(t, source, directory)
	waitForPoint(t, directory)
	transactionID := client.NewTransactionID()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := c.GetOutcome(t.Context(), transactionID); errors.Is(err, client.ErrIDExpired) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("error %v, expected client.ErrIDExpired", err)
		}
	}
	restored := clienttest.Open(t, startRestoredLayout(t, waitForPoint(t, directory), layoutWithoutRetention).GetConfig().Path)
	if outcome, err := restored.Commit(t.Context(), transactionID, kv.Put("order", nil)); !errors.Is(err, client.ErrIDExpired) {
		t.Errorf("outcome %+v, error %v; expected client.ErrIDExpired", outcome, err)
	}
}
