package cluster_test

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

func TestNodesFinishTheChangeOfTheMembersOfAKilledGrowth(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	verifyKeys := startWriter(t, i)
	ctx, exited := newContext(t), make(chan error, 1)
	hasLoggedEpoch := func(node wire.Address) bool {
		status, err := i.processes.GetStatus(ctx, node)
		return err == nil && status.MembershipEpoch > 0
	}
	go func() {
		defer close(exited)
		exited <- i.processes.Reshard(ctx, &clusterfile.ShardingGoal{ShardCount: 3}, cluster.ReshardOptions{
			FollowGroups: func(ctx context.Context, config *clusterfile.Config) error {
				registerCleanup(t, config)
				return i.processes.FollowGroupsOnLoopback(ctx, config)
			},
			// A growth of two shards has two rounds with this status, and activates the new shard only after them.
			OnProgress: func(progress string) {
				if strings.Contains(progress, "changing the shard count") && slices.ContainsFunc([]wire.Address{3, 4, 5}, hasLoggedEpoch) {
					runtime.Goexit()
				}
			},
		})
	}()
	if err, hasReturned := <-exited; hasReturned {
		t.Fatalf("the growth returned the error %v, expected its end during the change of the members", err)
	}
	waitUntil(ctx, t, func() bool { return slices.ContainsFunc([]wire.Address{6, 7, 8}, hasLoggedEpoch) })
	snapshot, err := openClient(t, i.loadConfig()).OpenSnapshot(ctx)
	requireNoError(t, err)
	snapshot.Close()
	i.expectOutput("The cluster has 3 shards", "reshard", "--shards", "3")
	verifyKeys()
}
