package client_test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

func TestAttemptsKeepTheirLoopAfterAMigration(t *testing.T) {
	config := clustertest.Start(t, 2).GetConfig()
	c, err := client.Open(config.Path, client.Config{LoopCount: 2, Timeout: 2 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	transactionID := client.NewTransactionID()
	for config.GetKeyspace().GetTransactionShard(transactionID) != 0 {
		transactionID = client.NewTransactionID()
	}
	var loops []*driver.Loop
	outcome, err := c.Transact(t.Context(), transactionID, func(txn *client.Txn) error {
		if loops = append(loops, txn.GetLoop()); len(loops) > 1 {
			return nil
		}
		_, err := txn.Get("row")
		migration := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "cluster", "migrate", config.Path, "--slots", "0-4095", "--to", "1")
		if output, err := migration.CombinedOutput(); err != nil {
			t.Fatalf("migrate: %v\n%s", err, output)
		}
		// This causes a second attempt, and shows the migration to the client.
		for isStale := true; isStale; isStale = c.GetTransactionLoop(transactionID) == txn.GetLoop() {
			if outcome, err := c.Commit(t.Context(), client.NewTransactionID(), kv.Put("row", nil)); outcome.Status != kv.StatusCommitted {
				t.Fatalf("outcome %+v and error %v, expected committed", outcome, err)
			}
		}
		txn.Delete("row")
		return err
	})
	if outcome.Status != kv.StatusCommitted || len(loops) < 2 || loops[0] != loops[len(loops)-1] {
		t.Errorf("outcome %+v and error %v on the loops %v, expected a commit after several attempts on one loop", outcome, err, loops)
	}
}
