package cluster_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// shrinkWithoutDeletion returns the cluster file that lists the removed nodes, which still run.
func shrinkWithoutDeletion(t *testing.T, supervisor *cluster.Supervisor, shardCount int) (shrunk *clusterfile.Config) {
	requireNoError(t, supervisor.Reshard(newContext(t), &clusterfile.ShardingGoal{ShardCount: shardCount}, cluster.ReshardOptions{
		OnProgress: func(string) {},
		FollowGroups: func(_ context.Context, config *clusterfile.Config) error {
			shrunk = config
			return nil
		},
	}))
	return shrunk
}

func TestConcurrentCommandsDeleteRemovedNodesOnceALogConfirmsIt(t *testing.T) {
	temporary := clustertest.Start(t, 2)
	initial := temporary.GetConfig()
	shrunk := shrinkWithoutDeletion(t, temporary.Supervisor, 1)
	remaining, removed := shrunk.GetAllNodes(), initial.GetLastShardNodes()

	requireNoError(t, temporary.Kill(remaining...))
	requireNoError(t, temporary.Kill(removed[0]))
	credentials, err := shrunk.LoadClientCredentials()
	requireNoError(t, err)
	deleted, err := cluster.DeleteRemovedNodes(newContext(t), shrunk, credentials, clusterfile.IsLoopback)
	if running := temporary.FilterRunning(removed, true); !errors.Is(err, monitor.ErrRemovalUnconfirmed) || len(deleted) > 0 || len(running) != 2 {
		t.Fatalf("without a leader, %v are deleted with the error %v and %v run, expected ErrRemovalUnconfirmed and no change", deleted, err, running)
	}

	requireNoError(t, temporary.Start(remaining...))
	var commands errgroup.Group
	for range 8 {
		commands.Go(func() error { return temporary.DeleteLoopbackNodes(newContext(t), shrunk) })
	}
	requireNoError(t, commands.Wait())
	for _, instance := range initial.Nodes {
		if _, err := os.Stat(instance.DataDirectory); (err == nil) != (instance.Address.GetShard() == 0) {
			t.Errorf("the directory of node %v has the error %v, expected that only shard 0 remains", instance.Address, err)
		}
	}
}

// 'cluster up' kills the nodes that it has started if this wait fails.
func TestWaitForStartedNodesExcusesTheRemovedOnes(t *testing.T) {
	temporary := clustertest.Start(t, 2)
	nodes := temporary.GetConfig().GetAllNodes()
	(&installation{t: t, directory: temporary.GetConfig().GetDirectory()}).requireCommand("reshard", "--shards", "1")
	requireNoError(t, temporary.WaitUntilServing(newContext(t), nodes...))
}
