package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// probeTimeout is how long ReplaceHost waits for the old host to accept a connection.
const probeTimeout = 2 * time.Second

// ErrPeerLacksData means that a replacement would leave a shard with fewer than two replicas that
// are known to have its data.
var ErrPeerLacksData = errors.New("the replacement could lose committed transactions")

// Replacement describes a call of ReplaceHost.
type Replacement struct {
	OldHost, NewHost string
	// AcceptsDataLoss disables the check that fails with ErrPeerLacksData. A shard that fails it then begins a new recovery epoch.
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
	unlockClusterFile, err := s.acquireLock(ctx, clusterFileLock)
	if err != nil {
		return nil, err
	}
	defer unlockClusterFile()
	s.RefreshPlacement(ctx)
	if err := s.CheckDirectoryIsCurrent(ctx); err != nil {
		return nil, err
	}
	if _, err := s.GetConfig().ReplaceHost(replacement.OldHost, replacement.NewHost); err != nil {
		return nil, err
	}
	checked, err := CheckReplacement(ctx, s.Monitor, replacement)
	if err != nil {
		return nil, err
	}
	return s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		if currentNodes, err := current.GetHostNodes(replacement.OldHost); err == nil && !slices.Equal(currentNodes, checked.Nodes) {
			return nil, fmt.Errorf("%s now gives host %s the nodes %v, but the command has checked %v; repeat it", current.Path, replacement.OldHost, currentNodes, checked.Nodes)
		}
		replaced, err := current.ReplaceHost(replacement.OldHost, replacement.NewHost)
		for _, node := range checked.Nodes {
			if recoveryEpoch, isAccepted := checked.RecoveryEpochs[node.GetShard()]; isAccepted && err == nil {
				replaced, err = replaced.AcceptLoss(node, recoveryEpoch)
			}
		}
		if err == nil && replaced.IsSecure() {
			err = replaced.IssueNodeCertificate()
		}
		return replaced, err
	})
}

// CheckedReplacement is the result of CheckReplacement.
type CheckedReplacement struct {
	// Nodes are those of the old host.
	Nodes []wire.Address
	// RecoveryEpochs has the new one of each shard that may lose a commit.
	RecoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch
}

// CheckReplacement makes the checks of ReplaceHost on the cluster of observer.
func CheckReplacement(ctx context.Context, observer *monitor.Monitor, replacement Replacement) (checked CheckedReplacement, err error) {
	config := observer.GetConfig()
	if checked.Nodes, err = config.GetHostNodes(replacement.OldHost); err != nil {
		return checked, err
	}
	if err := forEachNode(checked.Nodes, func(node wire.Address) error { return checkNodeIsDown(ctx, &config.Nodes[node]) }); err != nil {
		return checked, fmt.Errorf("host %s still answers; stop its nodes or turn it off first: %w", replacement.OldHost, err)
	}
	reports := make([]peerReport, len(config.Nodes))
	err = forEachNode(checked.Nodes, func(node wire.Address) error {
		reports[node] = inspectPeers(ctx, observer, node)
		return reports[node].problem
	})
	if err != nil && !replacement.AcceptsDataLoss {
		return checked, fmt.Errorf("%w: %w", ErrPeerLacksData, err)
	}
	checked.RecoveryEpochs = map[keyspace.ShardID]format.RecoveryEpoch{}
	for _, node := range checked.Nodes {
		if report := reports[node]; report.problem != nil && !report.hasEveryCommit {
			recorded, err := config.LoadRecoveryEpoch(node.GetShard())
			if err != nil {
				return checked, err
			}
			checked.RecoveryEpochs[node.GetShard()] = max(recorded, report.recoveryEpoch).GetNext(time.Now())
		}
	}
	// A cancelled probe proves nothing about the old host.
	return checked, ctx.Err()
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

// peerReport describes the two peers of a replaced node.
type peerReport struct {
	// problem is nil if both are known to have their data.
	problem error
	// hasEveryCommit is true if one of them does by itself.
	hasEveryCommit bool
	// recoveryEpoch is the highest of those that answer.
	recoveryEpoch format.RecoveryEpoch
}

func inspectPeers(ctx context.Context, observer *monitor.Monitor, node wire.Address) (report peerReport) {
	var statuses []admin.Status
	for _, peer := range node.ListPeers() {
		status, err := observer.GetStatus(ctx, peer)
		if err != nil {
			report.problem = cmp.Or(report.problem, fmt.Errorf("its peer %v on %s does not answer: %w", peer, observer.GetConfig().Nodes[peer].Host, err))
			continue
		}
		statuses, report.recoveryEpoch = append(statuses, status), max(report.recoveryEpoch, format.GetRecoveryEpoch(status.Term))
		report.hasEveryCommit = report.hasEveryCommit || status.HasRejoined && (status.IsExclusionConfirmed || status.IsServing)
	}
	for _, status := range statuses {
		switch host := observer.GetConfig().Nodes[status.Address].Host; {
		case status.HasRejoined || report.problem != nil:
		case status.IsMissingData || !status.HasOpenedFiles || status.Role != replica.RoleJoining:
			report.problem = fmt.Errorf("its peer %v on %s has not caught up (%s)", status.Address, host, status.Reason)
		case !report.hasEveryCommit:
			report.problem = fmt.Errorf("its peer %v on %s has rebooted, and without the old host nothing can tell its disk from an older copy", status.Address, host)
		}
	}
	return report
}
