package node

import (
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

func TestNodeOfAnAddedShardIgnoresTheDirectoryOfARemovedOne(t *testing.T) {
	t.Parallel()
	const self = wire.Address(3)
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	earlier, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 2})
	requireSuccess(err)
	removed := earlier.Nodes[self]
	requireSuccess(InitializeDirectory(earlier, self))
	requireSuccess(datadir.WriteManifest(removed.DataDirectory, datadir.Manifest{Host: removed.Host}))

	content := earlier.CloneContent()
	content.Hosts[0].Nodes[self].Generation = 1
	content.Sharding = &clusterfile.Sharding{GroupCount: 2, SlotMap: earlier.GetKeyspace(), NextGeneration: 1}
	checkNextGeneration := func() error {
		config, err := clusterfile.Build(earlier.Path, content)
		requireSuccess(err)
		machine := newMachine(config)
		return checkDirectory(machine, &machine.Instances[self], datadir.RoleReplica)
	}
	if err := checkNextGeneration(); err == nil || !strings.Contains(err.Error(), "but its data is in") {
		t.Errorf("check beside a directory of the same group returned %v, expected a refusal that names it", err)
	}
	content.Sharding.RemovedNodes = []clusterfile.RemovedNode{{Address: self, Host: removed.Host, DataPath: removed.DataPath}}
	if err := checkNextGeneration(); err != nil {
		t.Errorf("check beside a directory of a removed group returned %v, expected nil", err)
	}
}
