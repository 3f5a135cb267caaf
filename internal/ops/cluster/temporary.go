package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
)

// Temporary is a local cluster on free ports, whose processes and files end with Close.
type Temporary struct {
	*Supervisor
	ports     *PortReservation
	ownerFile *os.File
}

// CreateTemporary initializes a cluster in a new subdirectory of parentDirectory, or of the
// system's temporary directory if that is empty. It chooses layout.BasePort, and starts nothing.
// It first removes the clusters that killed processes have left there. The test options in
// layout.Tuning replace options.TestOptions, and stay out of the cluster file.
func CreateTemporary(parentDirectory string, layout clusterfile.Layout, options Options) (*Temporary, error) {
	hostCount, shardCount := max(len(layout.Hosts), 1), max(layout.ShardCount, options.MaxShardCount)
	return createTemporary(parentDirectory, layout, options, 0, (shardCount*keyspace.ReplicaCount+hostCount-1)/hostCount)
}

// createTemporary reserves lowPortCount ports below the base port, and those of nodesPerHost nodes from it.
func createTemporary(parentDirectory string, layout clusterfile.Layout, options Options, lowPortCount, nodesPerHost int) (*Temporary, error) {
	layout.Tuning, options.TestOptions = node.SplitTuning(layout.Tuning)
	if _, err := node.ParseTuning(nil, options.TestOptions); err != nil {
		return nil, err
	}
	parentDirectory = cmp.Or(parentDirectory, os.TempDir())
	removeAbandonedClusters(parentDirectory)
	if len(layout.Hosts) == 0 {
		layout.Hosts = []string{clusterfile.DefaultHost}
	}
	ports, err := ReservePorts(lowPortCount + nodesPerHost*clusterfile.PortsPerNode)
	if err != nil {
		return nil, err
	}
	layout.BasePort = ports.BasePort + lowPortCount
	temporary := &Temporary{ports: ports}
	if err := temporary.initializeSubdirectory(parentDirectory, layout, options); err != nil {
		ports.Release()
		return nil, err
	}
	return temporary, nil
}

func (t *Temporary) initializeSubdirectory(parentDirectory string, layout clusterfile.Layout, options Options) error {
	directory, err := os.MkdirTemp(parentDirectory, temporaryPrefix)
	if err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	config, err := Initialize(directory, layout)
	if err == nil {
		t.Supervisor, err = NewSupervisor(config, options)
	}
	if err == nil {
		t.ownerFile, err = claimDirectory(directory)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return nil
}

// StartTemporary is CreateTemporary, followed by the start of all nodes. It returns once they serve.
// After a failure nothing is left.
func StartTemporary(ctx context.Context, parentDirectory string, layout clusterfile.Layout, options Options) (*Temporary, error) {
	temporary, err := CreateTemporary(parentDirectory, layout, options)
	if err != nil {
		return nil, err
	}
	nodes := temporary.config.GetAllNodes()
	if err = temporary.Start(nodes...); err == nil {
		err = temporary.WaitUntilServing(ctx, nodes...)
	}
	if err != nil {
		return nil, errors.Join(err, temporary.Close())
	}
	return temporary, nil
}

// Close kills the nodes, and deletes their restart markers and the cluster directory.
func (t *Temporary) Close() error {
	defer t.ports.Release()
	defer t.ownerFile.Close()
	return t.destroyCluster()
}
