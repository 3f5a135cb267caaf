package node_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// checkDiskFullRefusals reads a row of shard 0, and writes it with a coordinator on each shard. Shard 0 has full disks.
func checkDiskFullRefusals(ctx context.Context, store *client.Client) error {
	drawName := func(shard int) string {
		for {
			if name := client.NewTransactionID(); store.GetShard(name) == shard && store.GetTransactionShard(name) == shard {
				return name
			}
		}
	}
	store = store.WithOptions(client.CallOptions{Timeout: time.Second})
	for shard := range shardCount {
		if outcome, err := store.Commit(ctx, drawName(shard), kv.Put(drawName(0), nil)); outcome.Refusal != kv.RefusalDiskFull {
			return errors.Join(fmt.Errorf("a commit at shard %d is %v (%v), expected refused (disk_full)", shard, outcome.Status, outcome.Refusal), err)
		}
	}
	if _, err := store.Read(ctx, drawName(0)); !strings.Contains(fmt.Sprint(err), "disk_full") {
		return errors.Join(errors.New("a read is not refused with disk_full"), err)
	}
	return nil
}

func TestFullDisksAreNamedAsTheCause(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]struct{ full, killed []wire.Address }{
		"all disks":             {full: []wire.Address{0, 1, 2, 3, 4, 5}},
		"both followers":        {full: []wire.Address{1, 2}},
		"leader and follower":   {full: []wire.Address{0, 1}},
		"follower, leader dead": {full: []wire.Address{1}, killed: []wire.Address{0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			setDisksFull := func(isFull bool) {
				for _, node := range faults.full {
					f.requireSuccess(f.GetClient(node).SetFaults(f.ctx, admin.Faults{Disk: diskfault.Faults{IsFull: isFull}}))
				}
			}
			setDisksFull(true)
			f.requireSuccess(f.Kill(faults.killed...))
			ctx, cancel := context.WithTimeout(f.ctx, conditionTimeout/2)
			defer cancel()
			for _, store := range []*client.Client{f.client, clienttest.Open(t, f.GetConfig().Path)} {
				// The cause must persist, through exclusions and elections that cannot finish.
				f.requireSuccess(retry.RunUntilSuccess(ctx, pollInterval, func() (err error) {
					for endTime := time.Now().Add(3 * time.Second); err == nil && time.Now().Before(endTime); time.Sleep(pollInterval) {
						err = checkDiskFullRefusals(ctx, store)
					}
					return err
				}))
			}
			output, err := exec.CommandContext(f.ctx, clustertest.GetExecutable(t), "cluster", "status", f.GetConfig().Path).CombinedOutput()
			if err == nil || !strings.Contains(string(output), "because disks are full") {
				t.Errorf("cluster status ended with %v, expected a failure that names the cause:\n%s", err, output)
			}
			setDisksFull(false)
			f.requireSuccess(f.Start(faults.killed...))
			f.waitForCommits()
			f.verifyBalances()
		})
	}
}
