package cluster_test

import (
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

func TestConcurrentCommandsDeleteRemovedNodes(t *testing.T) {
	initial, err := cluster.Initialize(t.TempDir(), clusterfile.Layout{ShardCount: 4})
	requireNoError(t, err)
	document := catalog.NewDocument(initial)
	requireNoError(t, document.SetShardingGoal(&clusterfile.ShardingGoal{ShardCount: 1}))
	slotMap, err := document.GetSlotMap().WithMigration(1, keyspace.NewInitialMap(1).GetShardSlots(0), 0)
	requireNoError(t, err)
	document.Sharding.SlotMap, err = slotMap.WithShardCount(1)
	requireNoError(t, err)
	document.RemoveGroups(1)
	config, err := document.BuildUnmanagedConfig(initial, clusterfile.Resize{})
	requireNoError(t, err)
	var commands errgroup.Group
	for range 8 {
		commands.Go(func() error {
			_, err := cluster.DeleteRemovedNodes(config, clusterfile.IsLoopback)
			return err
		})
	}
	requireNoError(t, commands.Wait())
	for _, instance := range initial.Nodes {
		if _, err := os.Stat(instance.DataDirectory); (err == nil) != (instance.Address.GetShard() == 0) {
			t.Errorf("the directory of node %v has the error %v, expected that only shard 0 remains", instance.Address, err)
		}
	}
}
