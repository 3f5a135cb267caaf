package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

func TestAdoptionRefusesAnOutdatedFileAndRepeatsNoFinishedGoal(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 1)
	outdated, host := c.copyDirectory(), &testCluster{t: t, directory: c.machines[0].directory}
	host.requireCommand("reshard", "--shards", "2")
	grown, err := clusterfile.Load(host.directory)
	requireNoError(t, err)
	host.requireCommand("migrate", "--slots", "0-99", "--to", "1")
	migrated, err := clusterfile.Load(host.directory)
	requireNoError(t, err)
	c.machines[0].startAgent()
	outdated.waitForAdoptionFailure("the cluster file is outdated")

	saveGoal := func(shardCount int) {
		document := catalog.NewDocument(grown)
		requireNoError(t, document.SetShardingGoal(&clusterfile.ShardingGoal{ShardCount: shardCount}))
		config, err := document.BuildUnmanagedConfig(grown, clusterfile.Resize{})
		requireNoError(t, err)
		requireNoError(t, config.Save())
	}
	saveGoal(1)
	host.waitForAdoptionFailure("'cluster reshard --shards 1' is unfinished")

	// A host gets its copy while the growth waits for the new nodes, so that keeps the goal.
	saveGoal(2)
	host.waitForCommand("The agents of", "adopt")
	if sharding := host.loadDocument().Sharding; sharding.Goal != nil || !sharding.SlotMap.IsEqualTo(migrated.GetKeyspace()) {
		t.Errorf("the catalog has the goal %v and %d slots on shard 0, expected no goal and the map of the migration", sharding.Goal, sharding.SlotMap.GetShardSlots(0).CountSlots())
	}
}

func TestReplacedCatalogStaysUntilItsSuccessorHasCommitted(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.waitForLayout(1, 1, 1)
	for _, m := range c.machines {
		m.killAgent()
	}
	// The cache names a catalog whose other replicas never start.
	m := c.machines[0]
	document, replacedPath := m.loadCachedDocument(), listCatalogDirectories(m.directory)[0]
	document.Version.Epoch++
	document.Catalog.ClusterID = clusterfile.NewID()
	content, err := document.Encode()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(m.directory, clusterfile.CatalogFileName), content, 0o600)))
	m.startAgent()

	// Each round of the deletion stops the catalog's node and removes its PID file, so a second removal follows the first decision.
	pidPath := filepath.Join(replacedPath, cluster.RunDirectoryName, "0.0.pid")
	for range 2 {
		c.waitUntil(func() error {
			if _, err := os.Stat(pidPath); !errors.Is(err, os.ErrNotExist) {
				return errors.Join(fmt.Errorf("%s exists, expected its removal", pidPath), err)
			}
			return nil
		})
		requireNoError(t, os.WriteFile(pidPath, nil, 0o600))
	}
	if paths := listCatalogDirectories(m.directory); !slices.Contains(paths, replacedPath) {
		t.Errorf("the catalogs are %v, expected %s among them", paths, replacedPath)
	}
}
