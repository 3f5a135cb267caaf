package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// probeTimeout is how long ReplaceHost waits for the old host to accept a connection.
const probeTimeout = 2 * time.Second

// ErrPeerLacksData means that a replacement would leave a shard with fewer than two replicas that
// are known to have its data.
var ErrPeerLacksData = errors.New("the replacement could lose committed transactions")

// Replacement describes a call of ReplaceHost.
type Replacement struct {
	OldHost, NewHost string
	// AcceptsDataLoss disables the check that fails with ErrPeerLacksData.
	AcceptsDataLoss bool
}

// ReplaceHost moves the nodes of a dead host to a new one in the cluster file, and reissues the node
// certificate if there is one. It initializes no data directory: the nodes on the new host start
// empty and copy their data from their peers. The supervisor keeps its earlier configuration.
//
// It refuses an old host that accepts connections, because two processes would then be one replica.
// It also refuses unless both peers of each moved node have their data: a commit is on two disks,
// and the old host's may be the last of them.
func (s *Supervisor) ReplaceHost(ctx context.Context, replacement Replacement) (*clusterfile.Config, error) {
	lockFile, err := s.acquireLock(ctx, clusterFileLock)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unlockFile(lockFile) }() // The lock also ends with the process.
	s.RefreshPlacement(ctx)
	config := s.GetConfig()
	if _, err := config.ReplaceHost(replacement.OldHost, replacement.NewHost); err != nil {
		return nil, err
	}
	nodes, err := config.GetHostNodes(replacement.OldHost)
	if err != nil {
		return nil, err
	}
	if err := forEachNode(nodes, func(node wire.Address) error { return checkNodeIsDown(ctx, &config.Nodes[node]) }); err != nil {
		return nil, fmt.Errorf("host %s still answers; stop its nodes or turn it off first: %w", replacement.OldHost, err)
	}
	if !replacement.AcceptsDataLoss {
		if err := forEachNode(nodes, func(node wire.Address) error { return s.checkPeersHaveData(ctx, node) }); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrPeerLacksData, err)
		}
	}
	// A cancelled probe proves nothing about the old host.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		if currentNodes, err := current.GetHostNodes(replacement.OldHost); err == nil && !slices.Equal(currentNodes, nodes) {
			return nil, fmt.Errorf("%s now gives host %s the nodes %v, but the command has checked %v; repeat it", current.Path, replacement.OldHost, currentNodes, nodes)
		}
		replaced, err := current.ReplaceHost(replacement.OldHost, replacement.NewHost)
		if err == nil && replaced.IsSecure() {
			err = replaced.IssueNodeCertificate()
		}
		return replaced, err
	})
}

// checkNodeIsDown connects instead of asking for the status, because a paused or stalled process
// accepts connections without answering.
func checkNodeIsDown(ctx context.Context, node *clusterfile.Node) error {
	dialer := net.Dialer{Timeout: probeTimeout}
	for _, address := range []string{node.BinaryAddress, node.HTTPAddress} {
		if connection, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			return errors.Join(fmt.Errorf("%s accepts connections", address), connection.Close())
		}
	}
	return nil
}

func (s *Supervisor) checkPeersHaveData(ctx context.Context, node wire.Address) error {
	var statuses []admin.Status
	isShardWritten := false
	for _, peer := range node.ListPeers() {
		status, err := s.GetStatus(ctx, peer)
		if err != nil {
			return fmt.Errorf("its peer %v on %s does not answer: %w", peer, s.GetConfig().Nodes[peer].Host, err)
		}
		statuses, isShardWritten = append(statuses, status), isShardWritten || status.LastIndex > 0
	}
	for _, status := range statuses {
		// A replica that has restarted on its own data may be waiting for the replacement itself.
		isWaitingWithData := status.Role == replica.RoleJoining && status.HasOpenedFiles && !status.IsMissingData && (status.LastIndex > 0 || !isShardWritten)
		if !status.HasRejoined && !isWaitingWithData {
			return fmt.Errorf("its peer %v on %s has not caught up (%s)", status.Address, s.GetConfig().Nodes[status.Address].Host, status.Reason)
		}
	}
	return nil
}
