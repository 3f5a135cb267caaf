package cluster

import (
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// FinalizeFormat is CheckCanFinalize followed by ActivateFormat.
//
// A node can return to the previous build between the two. Its activation then fails, and it receives no
// entry of version, because a leader raises its shard only after all three replicas have activated it.
func FinalizeFormat(ctx context.Context, version format.Version, groups ...*monitor.Monitor) error {
	if err := CheckCanFinalize(ctx, version, groups...); err != nil {
		return err
	}
	return ActivateFormat(ctx, version, groups...)
}

// CheckCanFinalize fails unless every node of groups answers, and version is the latest format of its build.
func CheckCanFinalize(ctx context.Context, version format.Version, groups ...*monitor.Monitor) error {
	if err := VisitAllNodes(groups, func(group *monitor.Monitor, node wire.Address) error {
		return checkNodeCanFinalize(ctx, group, node, version)
	}); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return nil
}

// ActivateFormat activates version on all nodes of groups, and waits until each has applied its shard's change to it. It is idempotent.
func ActivateFormat(ctx context.Context, version format.Version, groups ...*monitor.Monitor) error {
	err := VisitAllNodes(groups, func(group *monitor.Monitor, node wire.Address) error {
		return group.GetClient(node).FinalizeFormat(ctx, admin.Finalization{ClusterID: group.GetConfig().ClusterID.String(), Format: version})
	})
	if err == nil {
		err = VisitAllNodes(groups, func(group *monitor.Monitor, node wire.Address) error {
			return waitForShardFormat(ctx, group, node, version)
		})
	}
	if err != nil {
		return fmt.Errorf("format %d may be active on some nodes, so do not roll back; run this build on every node, and repeat the command: %w", version, err)
	}
	return nil
}

// VisitAllNodes calls visit concurrently for the nodes of one group after another, and returns the first error.
func VisitAllNodes(groups []*monitor.Monitor, visit func(group *monitor.Monitor, node wire.Address) error) error {
	for _, group := range groups {
		if err := forEachNode(group.GetConfig().GetAllNodes(), func(node wire.Address) error { return visit(group, node) }); err != nil {
			return err
		}
	}
	return nil
}

func checkNodeCanFinalize(ctx context.Context, group *monitor.Monitor, node wire.Address, version format.Version) error {
	status, err := group.GetStatus(ctx, node)
	switch host := group.GetConfig().Nodes[node].Host; {
	case err != nil:
		return fmt.Errorf("every node must answer: %w", err)
	case status.SupportedFormat < version:
		return fmt.Errorf("its build supports formats up to %d, expected %d; install this build on %s, and restart its nodes", status.SupportedFormat, version, host)
	case status.SupportedFormat > version:
		return fmt.Errorf("its build supports formats up to %d, but this binary only up to %d; run the command with the build of %s", status.SupportedFormat, version, host)
	case status.Move.Phase != "":
		// The build of the destination is unknown.
		return fmt.Errorf("it is moving to %s; complete or cancel the move first", status.Move.Destination.Host)
	case !status.HasOpenedFiles:
		return fmt.Errorf("it is not running its replica: %s", status.Reason)
	}
	return nil
}

func waitForShardFormat(ctx context.Context, group *monitor.Monitor, node wire.Address, version format.Version) error {
	return retry.RunUntilSuccess(ctx, statusPollInterval, func() error {
		status, err := group.GetStatus(ctx, node)
		if err == nil && status.Txn.FormatVersion < version {
			return fmt.Errorf("its shard has format %d, expected %d", status.Txn.FormatVersion, version)
		}
		return err
	})
}
