package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// ErrMoved means that this machine does not hold the replica, or no longer does. A restart would not change that.
var ErrMoved = errors.New("the replica is on another host")

// MovedExitCode is the exit status of a node process that ends with ErrMoved.
const MovedExitCode = 3

// selectInstance returns the entry of self that this process is: the one on host or, if host is empty,
// the one on this machine. Two machines must never be the same instance, so that needs evidence.
func selectInstance(cluster *clusterfile.Config, self wire.Address, host string) (*clusterfile.Node, error) {
	instance, incoming := &cluster.Nodes[self], cluster.FindIncoming(self)
	switch {
	case host == instance.Host, host == "" && isOnThisMachine(instance):
		return instance, nil
	case incoming != nil && (host == incoming.Host || host == "" && isOnThisMachine(incoming)):
		return incoming, nil
	case host != "":
		return nil, fmt.Errorf("%w: %s assigns node %v to %s, not to %s", ErrMoved, cluster.Path, self, instance.Host, host)
	case instance.Generation == 0 && incoming == nil && isFirstInstanceOnThisMachine(cluster, instance):
		return instance, nil
	}
	// The name may resolve at the next start, so this is not ErrMoved.
	if _, err := resolveHost(instance.Host); err != nil {
		return nil, fmt.Errorf("%s assigns node %v to %s; if this is that host, pass --host: %w", cluster.Path, self, instance.Host, err)
	}
	return nil, fmt.Errorf("%w: %s assigns node %v to %s, which is not an address of this machine; if this is that host, pass --host",
		ErrMoved, cluster.Path, self, instance.Host)
}

// getInstance returns the entry of this process.
func (n *node) getInstance() *clusterfile.Node { return &n.Cluster.Nodes[n.Self] }

// runInstance runs the life of an instance: it receives the replica if it is the destination of a move,
// runs it, and serves its files if it is the source of one. It returns nil when ctx ends.
func (n *node) runInstance(ctx context.Context) (err error) {
	if n.destination != nil {
		err = n.destination.receiveReplica(ctx)
	}
	if err == nil {
		// Until now the source was the instance, so the location must not spread earlier.
		n.locations.MergeEntries([]placement.Entry{n.getInstance().GetEntry()})
		err = n.source.runUntilMoved(ctx)
	}
	if errors.Is(err, ErrMoved) {
		_ = n.saveMoves(n.configured.Reload()) // Without the file, the next start ends in the same way.
	} else if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// checkIsLatestInstance fails with ErrMoved if n.locations has an instance that supersedes this one.
func (n *node) checkIsLatestInstance() error {
	own, latest := n.getInstance(), n.locations.GetRevision().Locations[n.Self]
	if latest.Generation > own.Generation || n.getMove().Phase.IsDestination() && latest.Generation == own.Generation && latest != own.Location {
		return fmt.Errorf("%w: node %v has moved to %s", ErrMoved, n.Self, latest.Host)
	}
	return nil
}

// waitUntilSuperseded returns the error of checkIsLatestInstance, or that of ctx.
func (n *node) waitUntilSuperseded(ctx context.Context) error {
	for {
		revision := n.locations.GetRevision()
		if err := n.checkIsLatestInstance(); err != nil {
			return err
		}
		select {
		case <-revision.Replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// saveMoves records the moves that cluster, the current content of the cluster file, lacks.
func (n *node) saveMoves(cluster *clusterfile.Config) error {
	if moved := cluster.FilterUnknownEntries(n.locations.GetRevision().GetMovedEntries(nil)); len(moved) > 0 {
		return cluster.SaveMoves(moved)
	}
	return nil
}

// newMonitor returns a monitor that knows the moves in n.locations. The caller closes its connections.
func (n *node) newMonitor() *monitor.Monitor {
	observer := monitor.New(n.configured, &n.credentials.Credentials)
	observer.MergeEntries(n.locations.GetRevision().GetMovedEntries(nil))
	return observer
}

// refreshLocations learns of moves through the HTTP ports, for a node that has no transport.
func (n *node) refreshLocations(ctx context.Context, observer *monitor.Monitor) {
	observer.RefreshPlacement(ctx)
	n.locations.MergeConfigured(observer.GetConfig().GetLocations())
}

// GetPlacement implements admin.Mover.
func (n *node) GetPlacement(context.Context) (admin.Placement, error) {
	return admin.Placement{ClusterID: n.Cluster.ClusterID.String(), Entries: n.locations.GetRevision().GetMovedEntries(nil)}, nil
}

// CancelMove implements admin.Mover.
func (n *node) CancelMove(ctx context.Context) error {
	if n.getMove().Phase.IsDestination() {
		return n.destination.cancelMove(ctx)
	}
	return n.source.releaseReservation()
}
