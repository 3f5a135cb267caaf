package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/puckett-rail/puckett/internal/clusterfile"
	"github.com/puckett-rail/puckett/internal/keyspace"
)

// Temporary is a local cluster on free ports, whose processes and files end with Close.
type Temporary struct {
	*Supervisor
	ports *PortReservation
}

// CreateTemporary initializes a cluster in a new subdirectory of parentDirectory, or of the
// system's temporary directory if that is empty. It chooses layout.BasePort, and starts nothing.
func CreateTemporary(parentDirectory string, layout clusterfile.Layout, options Options) (*Temporary, error) {
	if len(layout.Hosts) == 0 {
		layout.Hosts = []string{clusterfile.DefaultHost}
	}
	nodesPerHost := (layout.ShardCount*keyspace.ReplicaCount + len(layout.Hosts) - 1) / len(layout.Hosts)
	ports, err := ReservePorts(layout.Hosts, nodesPerHost*clusterfile.PortsPerNode)
	if err != nil {
		return nil, err
	}
	layout.BasePort = ports.BasePort
	supervisor, err := initializeSubdirectory(parentDirectory, layout, options)
	if err != nil {
		ports.Release()
		return nil, err
	}
	return &Temporary{Supervisor: supervisor, ports: ports}, nil
}

func initializeSubdirectory(parentDirectory string, layout clusterfile.Layout, options Options) (*Supervisor, error) {
	directory, err := os.MkdirTemp(parentDirectory, "puckett-cluster-")
	if err != nil {
		return nil, fmt.Errorf("create cluster directory: %w", err)
	}
	var supervisor *Supervisor
	config, err := Initialize(directory, layout)
	if err == nil {
		supervisor, err = NewSupervisor(config, options)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return supervisor, nil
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
	t.CloseConnections()
	nodes := t.config.GetAllNodes()
	return errors.Join(t.Kill(nodes...), t.RemoveMarkers(nodes...), os.RemoveAll(t.config.GetDirectory()))
}
