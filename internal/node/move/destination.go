package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/filesync"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const (
	// The copy of a running source is repeated until one round transfers at most finalRoundBytes, or
	// maxCopyRoundCount times. The round after the seal is then short.
	finalRoundBytes   = 20 << 20
	maxCopyRoundCount = 5
	// ReservedBytesPerNode is the space for a checkpoint and a compaction of one node.
	ReservedBytesPerNode = 256 << 20
	// sourceCallTimeout limits one call of the source.
	sourceCallTimeout = 10 * time.Second
	// idleCheckInterval is how often a destination that has not been started checks that its move is current.
	idleCheckInterval = 3 * time.Second
	// maxTakeoverDuration is the time after the copy from which a replica that is not ready counts as a fault.
	maxTakeoverDuration = 30 * time.Second
)

var errMoveNotStarted = errors.New("waiting for 'cluster add-hosts' or 'cluster remove-hosts' to start the move")

// moveDestination is the side of a move that receives the replica. It takes no part in the group,
// and keeps its binary port closed, until it has the files. From admin.MoveFinishing on it needs no command.
type moveDestination struct {
	*Mover
	// activity says what the destination does or waits for.
	activity atomic.Pointer[string]
	// options is nil until StartMove. wakeups has an element after that call.
	options atomic.Pointer[admin.CopyOptions]
	wakeups chan struct{}
	// isOutOfSpace is true from an attempt that has failed for lack of space to the next copied chunk.
	isOutOfSpace atomic.Bool
	// cancellations has the reply channel of each call of cancelMove, and stopAttempt interrupts the copy for it.
	cancellations chan chan<- error
	stopAttempt   atomic.Pointer[context.CancelFunc]
	// takeoverDeadline is the uptime until which admin.Status.IsTakingOver is true.
	takeoverDeadline atomic.Int64
	// replicaStartUptime is the uptime at which admin.Process.ReplicaUptime is 0. It is negative if the source started first.
	replicaStartUptime atomic.Int64

	observer  *monitor.Monitor
	describer filesync.Describer
}

func newMoveDestination(m *Mover) *moveDestination {
	d := &moveDestination{Mover: m, wakeups: make(chan struct{}, 1), cancellations: make(chan chan<- error, 1), observer: m.NewMonitor()}
	d.activity.Store(new(errMoveNotStarted.Error()))
	return d
}

// StartMove implements admin.Mover.
func (m *Mover) StartMove(_ context.Context, options admin.CopyOptions) error {
	switch {
	case m.destination == nil:
		return fmt.Errorf("node %v is not the destination of a move", m.Self)
	case options.BytesPerSecond < 0:
		return fmt.Errorf("bytes_per_second is %d, expected at least 0", options.BytesPerSecond)
	}
	if m.destination.options.Swap(&options) == nil {
		select {
		case m.destination.wakeups <- struct{}{}:
		default:
		}
	}
	return nil
}

func (d *moveDestination) describeProgress(status *admin.Status) {
	if status.IsReady && status.HasRejoined {
		d.takeoverDeadline.Store(0)
	}
	status.Process.ReplicaUptime -= time.Duration(d.replicaStartUptime.Load())
	status.IsMoveStarted, status.IsTakingOver = status.Move.Phase.IsDestination() && d.options.Load() != nil, int64(d.Node.GetUptime()) < d.takeoverDeadline.Load()
	if status.IsMoveStarted {
		status.CopyOptions, status.IsMoveOutOfSpace = d.options.Load(), d.isOutOfSpace.Load()
	}
}

// receiveReplica returns nil once the data directory is this instance's.
func (d *moveDestination) receiveReplica(ctx context.Context) error {
	defer d.observer.CloseConnections()
	if err := d.Node.PrepareDestination(ctx); err != nil {
		return err
	}
	for {
		attemptContext, stopAttempt := context.WithCancel(ctx)
		d.stopAttempt.Store(&stopAttempt)
		err := d.attemptMove(attemptContext)
		stopAttempt()
		if err == nil || errors.Is(err, ErrMoved) {
			return err
		}
		d.activity.Store(new(err.Error()))
		interval := movePollInterval
		if errors.Is(err, errMoveNotStarted) {
			interval = idleCheckInterval
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-d.wakeups:
		case <-time.After(interval):
		case reply := <-d.cancellations:
			err := d.discardCopy(ctx)
			if reply <- err; err == nil {
				return fmt.Errorf("%w: the move of node %v was cancelled", ErrMoved, d.Self)
			}
		}
	}
}

func (d *moveDestination) getSourceEntry() placement.Entry {
	return placement.Entry{Node: d.Self, Location: d.getMove().Source}
}

// attemptMove continues from the phases of both ends.
func (d *moveDestination) attemptMove(ctx context.Context) error {
	own, requestUptime := d.getInstance().Location, d.Node.GetUptime()
	source, err := d.observer.GetInstanceStatus(ctx, d.getSourceEntry())
	if err == nil && source.HasRejoined && source.Move.Destination != own {
		// The move may have been cancelled while this node was down, and nothing would erase its copy.
		if err := d.removeReplicaFiles(); err != nil {
			return err
		}
	}
	if err != nil || source.Move.Destination != own || source.Move.Phase == admin.MoveRetired {
		return d.attemptWithoutSource(ctx, err)
	}
	if err := d.Node.ActivateFormat(source.ActiveFormat); err != nil {
		return err
	}
	if source.Move.Phase == admin.MoveReserved {
		if err := d.copyRunningSource(ctx); err != nil {
			return err
		}
	}
	if err := d.saveMovePhase(admin.MoveFinishing); err != nil {
		return err
	}
	d.activity.Store(new("copying the final files from " + d.getMove().Source.Host))
	callContext, cancel := context.WithTimeout(ctx, sourceCallTimeout)
	defer cancel()
	files, err := d.observer.GetInstanceClient(d.getMove().Source).SealReplica(callContext, own)
	if err != nil {
		return err
	}
	confirmed := d.getMove()
	confirmed.IsSealConfirmed = true
	if err := d.saveMove(confirmed); err != nil {
		return err
	}
	// The source may have activated a later format during the copy.
	if err := d.activateSourceFormat(ctx); err != nil {
		return err
	}
	byteCount, err := d.copyFiles(ctx, files, nil, nil)
	if err != nil {
		return err
	}
	d.Logger.Info("received the replica", "source", d.getMove().Source.Host, "final_bytes", byteCount)
	if err := d.Node.RecordReceipt(); err != nil {
		return err
	}
	d.replicaStartUptime.Store(int64(requestUptime - cmp.Or(source.Process.ReplicaUptime, source.Process.Uptime)))
	d.takeoverDeadline.Store(int64(d.Node.GetUptime() + maxTakeoverDuration))
	return d.completeMove()
}

func (d *moveDestination) activateSourceFormat(ctx context.Context) error {
	source, err := d.observer.GetInstanceStatus(ctx, d.getSourceEntry())
	if err != nil {
		return err
	}
	return d.Node.ActivateFormat(source.ActiveFormat)
}

// copyRunningSource returns nil once the copy is recent and the shard can do without the source for a moment.
func (d *moveDestination) copyRunningSource(ctx context.Context) error {
	if d.options.Load() == nil && d.getMove().Phase == admin.MoveCopying {
		return errMoveNotStarted
	}
	if err := d.checkPeers(ctx, checkPeerIsReady); err != nil {
		return err
	}
	d.activity.Store(new("copying the files from " + d.getMove().Source.Host))
	for range maxCopyRoundCount {
		callContext, cancel := context.WithTimeout(ctx, sourceCallTimeout)
		files, err := d.observer.GetInstanceClient(d.getMove().Source).ListFiles(callContext)
		cancel()
		if err != nil {
			return err
		}
		if byteCount, err := d.copyFiles(ctx, files, d.getBytesPerSecond, d.getSpareBytes); datadir.IsOutOfSpace(err) {
			d.isOutOfSpace.Store(true)
			return fmt.Errorf("%w; free or add space, or run 'cluster cancel-moves'", err)
		} else if err != nil && !errors.Is(err, filesync.ErrFileChanged) {
			return err
		} else if byteCount <= finalRoundBytes {
			break
		}
	}
	return d.checkPeers(ctx, checkPeerIsReady)
}

// getSpareBytes limits the copy before the seal. The remaining space is for the disk's other nodes, and for the last round.
func (d *moveDestination) getSpareBytes() int64 {
	usage, err := d.FS.GetDiskUsage(d.Directory.GetPath())
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	nodeCount := uint64(len(ListNodesOnDisk(slices.Concat(d.Cluster.Nodes, d.Cluster.Incoming), d.getInstance().Host, d.Directory.GetPath())))
	return int64(usage.AvailBytes) - int64(ComputeReservedBytes(usage.TotalBytes, nodeCount))
}

// ComputeReservedBytes returns the space that a copy leaves free, before the seal, on a disk of totalBytes with nodeCount nodes.
// That is at most half of the disk, in which all tables can be rewritten at once.
func ComputeReservedBytes(totalBytes, nodeCount uint64) uint64 {
	return min(totalBytes/2, ReservedBytesPerNode*nodeCount)
}

func (d *moveDestination) getBytesPerSecond() int64 {
	return cmp.Or(d.options.Load(), &admin.CopyOptions{}).BytesPerSecond
}

func (d *moveDestination) copyFiles(ctx context.Context, files []filesync.File, getBytesPerSecond, getSpareBytes func() int64) (byteCount int, err error) {
	source := d.observer.GetInstanceClient(d.getMove().Source)
	copier := filesync.Copier{
		Directory: d.Directory.GetPath(), Subdirectories: datadir.ReplicaDirectoryNames, GetBytesPerSecond: getBytesPerSecond, Describer: &d.describer,
		GetSpareBytes: getSpareBytes,
		OnChunk: func(chunkBytes int) {
			byteCount += chunkBytes
			d.isOutOfSpace.Store(false)
		},
		ReadChunk: func(ctx context.Context, path string, offset int64) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, sourceCallTimeout)
			defer cancel()
			return source.ReadChunk(ctx, admin.ChunkRequest{Path: path, Offset: offset})
		},
	}
	err = copier.CopyFiles(ctx, files)
	return byteCount, err
}

// attemptWithoutSource handles a source that does not answer, with sourceErr, or that has no files
// for this destination. If it was sealed for this one, nothing else will run the replica. The destination
// then starts empty, but only once both peers have confirmed its exclusion, and so have every commit.
//
// A request for the seal is not enough. The move may have been cancelled before it arrived, and the
// source then sealed for the destination of the next plan, which has the same generation.
func (d *moveDestination) attemptWithoutSource(ctx context.Context, sourceErr error) error {
	d.refreshLocations(ctx, d.observer)
	if err := d.checkIsLatestInstance(); err != nil {
		return errors.Join(err, d.removeDirectory())
	}
	isInstance := d.Locations.GetRevision().Locations[d.Self] == d.getInstance().Location
	switch source := d.getMove().Source.Host; {
	case isInstance:
	case sourceErr == nil:
		return errors.Join(errMoveNotStarted, d.saveMovePhase(admin.MoveCopying))
	case !d.getMove().IsSealConfirmed:
		return fmt.Errorf("the source on %s does not answer: %w", source, sourceErr)
	}
	if err := d.checkPeers(ctx, d.checkPeerHasEveryCommit); err != nil {
		return fmt.Errorf("the source on %s has no files or does not answer, and %w", d.getMove().Source.Host, err)
	}
	d.Logger.Warn("the source of the move is gone; a peer will supply the data", "source", d.getMove().Source.Host)
	if err := d.removeReplicaFiles(); err != nil {
		return err
	}
	d.replicaStartUptime.Store(int64(d.Node.GetUptime()))
	return d.completeMove()
}

// checkPeers passes the status of each peer to checkStatus. The peers may have moved since the start.
func (d *moveDestination) checkPeers(ctx context.Context, checkStatus func(*admin.Status) error) error {
	d.refreshLocations(ctx, d.observer)
	for _, peer := range d.Self.ListPeers() {
		status, err := d.observer.GetStatus(ctx, peer)
		if err == nil {
			err = checkStatus(&status)
		}
		if err != nil {
			return fmt.Errorf("waiting for its peer %v: %w", peer, err)
		}
	}
	return nil
}

func checkPeerIsReady(peer *admin.Status) error {
	if peer.IsReady && peer.ExcludedPeer != "" {
		return errors.New("its shard has not recovered from a failure")
	}
	return peer.CheckAvailable()
}

func (d *moveDestination) checkPeerHasEveryCommit(peer *admin.Status) error {
	if !peer.HasRejoined || !peer.IsExclusionConfirmed || peer.ExcludedPeer != d.Self.String() {
		return errors.New("it has not excluded the replica yet")
	}
	return nil
}

// cancelMove has receiveReplica call discardCopy.
func (d *moveDestination) cancelMove(ctx context.Context) error {
	reply := make(chan error, 1)
	select {
	case d.cancellations <- reply:
	case <-ctx.Done():
		return ctx.Err()
	}
	if stopAttempt := d.stopAttempt.Load(); stopAttempt != nil && d.getMove().Phase == admin.MoveCopying {
		(*stopAttempt)()
	}
	select {
	case err := <-reply:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// discardCopy deletes the copy, unless the source may be sealed for this destination.
func (d *moveDestination) discardCopy(ctx context.Context) error {
	if d.getMove().Phase == admin.MoveFinishing {
		if source, err := d.observer.GetInstanceStatus(ctx, d.getSourceEntry()); err != nil || source.Move.Destination == d.getInstance().Location {
			return fmt.Errorf("node %v may already have given its replica to %s", d.Self, d.getInstance().Host)
		}
	}
	return d.removeDirectory()
}

// removeDirectory deletes only what the destination has created, because an operator's data_directory may have
// other content. It deletes the record after the files, which would otherwise look complete.
func (d *moveDestination) removeDirectory() error {
	err := d.removeReplicaFiles()
	if err != nil {
		return err
	}
	for _, name := range []string{moveFileName, datadir.ManifestFileName} {
		if removalErr := os.Remove(d.Directory.GetPath(name)); !errors.Is(removalErr, fs.ErrNotExist) {
			err = errors.Join(err, removalErr)
		}
	}
	if configuredPath := d.getInstance().DataDirectory; filepath.Base(configuredPath) == d.getInstance().GetName() {
		_ = syscall.Rmdir(configuredPath) // It fails for a directory with other content, a link or a mount point, which all stay.
	}
	return errors.Join(err, d.removeMarker())
}
