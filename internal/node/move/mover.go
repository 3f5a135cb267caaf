// Package move transfers a replica to another instance as a copy of its files, and erases the files that
// moves and restores leave unused. See journal/moving-replicas.md.
package move

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// The other nodes of a host hear of a move at the same time, and each locks the cluster directory to save it.
const saveTimeout, saveRetryInterval = 2 * time.Second, 20 * time.Millisecond

// ErrMoved means that this machine does not hold the replica, or no longer does. A restart would not change that.
var ErrMoved = errors.New("the replica is on another host")

// Node is the process of an instance.
type Node interface {
	// RunReplica runs the replica until ctx ends, and closes its files.
	RunReplica(ctx context.Context) error
	// HandOverReplica calls stopReplica once another replica leads and the clients know. After a
	// failure of either, the replica continues as before.
	HandOverReplica(stopReplica func() error) error
	// ListLogFiles returns wal.Log.ListFiles of the running replica.
	ListLogFiles(ctx context.Context) ([]string, error)
	// ListClosedLogFiles is ListLogFiles after RunReplica has returned, or nil if that has opened no log.
	ListClosedLogFiles() []string
	// PrepareDestination precedes the first use of a destination's directory.
	PrepareDestination(ctx context.Context) error
	// RecordReceipt follows the final copy of a destination.
	RecordReceipt() error
	// ActivateFormat precedes a copy of files that may have the given format.
	ActivateFormat(version format.Version) error
	GetUptime() time.Duration
}

// Config describes an instance.
type Config struct {
	Node Node
	Self wire.Address
	// Configured is the cluster file at the start. In Cluster and Machine, a destination has already replaced its source.
	Configured, Cluster *clusterfile.Config
	Machine             *datadir.Machine
	// Locations is at least as current as Configured.
	Locations   *placement.Table
	Credentials *pki.Credentials
	Directory   *datadir.Directory
	FS          *datadir.RetryingFS
	Logger      *slog.Logger
}

// Mover runs the life of an instance. It implements admin.Mover, except for ShareMemory.
type Mover struct {
	Config
	move   atomic.Pointer[admin.Move]
	source *moveSource
	// destination is nil unless the process started as the destination of a move.
	destination *moveDestination
}

// New continues the move that the data directory or the cluster file describes, if any.
func New(config Config) (*Mover, error) {
	m := &Mover{Config: config}
	if err := m.loadMove(); err != nil {
		return nil, err
	}
	m.source = newMoveSource(m)
	if m.getMove().Phase.IsDestination() {
		m.destination = newMoveDestination(m)
	}
	return m, nil
}

func (m *Mover) getInstance() *clusterfile.Node { return &m.Cluster.Nodes[m.Self] }

// HasStartedAsDestination reports whether this process receives, or has received, the files of the replica.
func (m *Mover) HasStartedAsDestination() bool { return m.destination != nil }

// DescribeMove adds the move to status.
func (m *Mover) DescribeMove(status *admin.Status) {
	status.Move = m.getMove()
	if reason := m.explainMove(); reason != "" {
		status.SetUnready(reason)
	}
	if m.destination != nil {
		m.destination.describeProgress(status)
	}
}

// RunWithoutPhaseChange calls action while no move can reserve or seal the replica.
func (m *Mover) RunWithoutPhaseChange(action func() error) error {
	m.source.phaseMutex.Lock()
	defer m.source.phaseMutex.Unlock()
	return action()
}

// RunInstance runs the life of an instance: it receives the replica if it is the destination of a move,
// runs it, and serves its files if it is the source of one. It returns nil when ctx ends.
func (m *Mover) RunInstance(ctx context.Context) (err error) {
	if m.destination != nil {
		err = m.destination.receiveReplica(ctx)
	}
	if err == nil {
		// Until now the source was the instance, so the location must not spread earlier.
		m.Locations.MergeEntries([]placement.Entry{m.getInstance().GetEntry()})
		err = m.source.runUntilMoved(ctx)
	}
	if errors.Is(err, ErrMoved) {
		m.saveOwnMove()
	} else if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// saveOwnMove keeps an agent from starting this instance again. After a failure, that start ends with ErrMoved too.
func (m *Mover) saveOwnMove() {
	ctx, cancel := context.WithTimeout(context.Background(), saveTimeout)
	defer cancel()
	_ = retry.RunUntilSuccess(ctx, saveRetryInterval, func() error { return m.SaveMoves(m.Configured.Reload()) })
}

// checkIsLatestInstance fails with ErrMoved if m.Locations has an instance that supersedes this one.
func (m *Mover) checkIsLatestInstance() error {
	own, latest := m.getInstance(), m.Locations.GetRevision().Locations[m.Self]
	if latest.Generation > own.Generation || m.getMove().Phase.IsDestination() && latest.Generation == own.Generation && latest != own.Location {
		return fmt.Errorf("%w: node %v has moved to %s", ErrMoved, m.Self, latest.Host)
	}
	return nil
}

// waitUntilSuperseded returns the error of checkIsLatestInstance, or that of ctx.
func (m *Mover) waitUntilSuperseded(ctx context.Context) error {
	for {
		revision := m.Locations.GetRevision()
		if err := m.checkIsLatestInstance(); err != nil {
			return err
		}
		select {
		case <-revision.Replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// SaveMoves records the moves that cluster, the current content of the cluster file, lacks.
func (m *Mover) SaveMoves(cluster *clusterfile.Config) error {
	if moved := cluster.FilterUnknownEntries(m.Locations.GetRevision().GetMovedEntries(nil)); len(moved) > 0 {
		return cluster.SaveMoves(moved)
	}
	return nil
}

// NewMonitor returns a monitor that knows the moves in m.Locations. The caller closes its connections.
func (m *Mover) NewMonitor() *monitor.Monitor {
	observer := monitor.New(m.Configured, m.Credentials)
	observer.MergeEntries(m.Locations.GetRevision().GetMovedEntries(nil))
	return observer
}

// refreshLocations learns of moves through the HTTP ports, for a node that has no transport.
func (m *Mover) refreshLocations(ctx context.Context, observer *monitor.Monitor) {
	observer.RefreshPlacement(ctx)
	if observer.CheckSupersedesNoMember(ctx) == nil {
		m.Locations.MergeConfigured(observer.GetConfig().GetLocations())
	}
}

// GetPlacement implements admin.Mover. A caller asks one node of each host, so the result includes the moves that the
// host's other nodes have saved since this one last reloaded the cluster directory.
func (m *Mover) GetPlacement(context.Context) (admin.Placement, error) {
	current, table := m.Configured.Reload(), placement.NewTable(m.Locations.GetRevision().Locations)
	table.MergeEntries(current.ListMoves(nil))
	return admin.Placement{ClusterID: m.Cluster.ClusterID.String(), Entries: table.GetRevision().GetMovedEntries(nil), Groups: current.GetGroups()}, nil
}

// CancelMove implements admin.Mover.
func (m *Mover) CancelMove(ctx context.Context) error {
	if m.getMove().Phase.IsDestination() {
		return m.destination.cancelMove(ctx)
	}
	return m.source.releaseReservation()
}
