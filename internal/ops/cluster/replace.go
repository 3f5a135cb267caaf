package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// probeTimeout is how long a replacement waits for the old host to accept a connection.
const probeTimeout = 2 * time.Second

// Replacement describes a call of ReplaceHost.
type Replacement = controller.HostReplacement

// ReplaceHost moves the nodes of a dead host to a new one in the cluster file, and reissues the node
// certificate if there is one. It initializes no data directory: the nodes on the new host start
// empty and copy their data from their peers. The supervisor keeps its earlier configuration.
func (s *Supervisor) ReplaceHost(ctx context.Context, replacement Replacement) (*clusterfile.Config, error) {
	unlockClusterFile, err := s.acquireLock(ctx, clusterFileLock)
	if err != nil {
		return nil, err
	}
	defer unlockClusterFile()
	s.RefreshPlacement(ctx)
	if _, err := s.CheckTopology(ctx); err != nil {
		return nil, err
	}
	snapshot, err := InspectReplacement(ctx, catalog.NewDocument(s.GetConfig()), s.credentials, replacement)
	if err != nil {
		return nil, err
	}
	return s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		document := catalog.NewDocument(current)
		for shard := range keyspace.ShardID(current.ShardCount) {
			recorded, err := current.LoadRecoveryEpoch(shard)
			if err != nil {
				return nil, err
			}
			document.Data.RaiseRecoveryEpoch(shard, recorded)
		}
		if err := controller.PlanHostReplacement(document, snapshot, replacement, time.Now()); err != nil {
			return nil, err
		}
		replaced, err := document.BuildUnmanagedConfig(current, current.GetResize())
		if err == nil && replaced.IsSecure() {
			err = replaced.IssueNodeCertificate()
		}
		return replaced, err
	})
}

// InspectReplacement returns the snapshot for controller.PlanHostReplacement. It refuses an old host that accepts
// connections, because two processes would then be one replica.
func InspectReplacement(ctx context.Context, document *catalog.Document, credentials *pki.Credentials, replacement Replacement) (controller.Snapshot, error) {
	if err := replacement.Validate(document); err != nil {
		return controller.Snapshot{}, err
	}
	config, err := document.BuildConfig(catalog.DataGroup, &document.Hosts[0], "/")
	if err == nil {
		err = forEachNode(config.GetAllNodes(), func(node wire.Address) error { return checkNodeIsDown(ctx, &config.Nodes[node], replacement.OldHost) })
	}
	if err != nil {
		return controller.Snapshot{}, fmt.Errorf("host %s still answers; stop its nodes or turn it off first: %w", replacement.OldHost, err)
	}
	return controller.TakeSnapshot(ctx, document, credentials)
}

// checkNodeIsDown ignores a node of another host. It connects instead of asking for the status, because a paused or stalled
// process accepts connections without answering.
func checkNodeIsDown(ctx context.Context, node *clusterfile.Node, host string) error {
	if node.Host != host {
		return nil
	}
	dialer := net.Dialer{Timeout: probeTimeout}
	for _, address := range []string{node.BinaryAddress, node.HTTPAddress} {
		if connection, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			return errors.Join(fmt.Errorf("%s accepts connections", address), connection.Close())
		}
	}
	return nil
}
