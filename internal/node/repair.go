package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// This file alone decides when a node discards its files. Whatever finds damage only reports it to node.damage. See journal/repair.md.

const (
	// repairRetryInterval is the mean time between two checks of a repair that waits.
	repairRetryInterval = time.Second
	// checksPerReopening is the number of those checks after which a node tries unusable files again.
	checksPerReopening = 10
	// announcementPeriod lets the stop of a peer begin, if its last check of this node preceded the announcement of a repair.
	announcementPeriod = 200 * time.Millisecond
	// A copy leaves as much free space as it takes, up to 1/reservedDiskDivisor of the disk.
	reservedDiskDivisor = 20
)

// errRepair ends an event loop whose repair checkRepair has allowed.
var errRepair = errors.New("the node replaces its damaged files")

// repairPeriodically passes the known damage to the replica, which keeps running until its shard can spare it. It returns when ctx ends.
func (n *node) repairPeriodically(ctx context.Context) {
	for retryTimer := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-n.damage.reports:
		case <-retryTimer:
		}
		damage := n.damage.getDamage()
		loop, err := callOnLoop(ctx, n, func(loop *eventLoop) *eventLoop {
			damage = n.damage.getDamage()
			loop.Replica.SetDamage(damage)
			return loop
		})
		if retryTimer = nil; err != nil || damage != replica.DamageNone {
			retryTimer = time.After(rand.N(2 * repairRetryInterval))
		}
		if err == nil && damage != replica.DamageNone {
			n.reportRepairWait(n.stopForRepair(ctx, loop))
		}
	}
}

// stopForRepair ends loop with errRepair, or returns why it may not.
func (n *node) stopForRepair(ctx context.Context, loop *eventLoop) error {
	if err := n.announceRepair(ctx, true); err != nil {
		return err
	}
	return n.RunWithoutPhaseChange(func() error {
		return n.HandOverReplica(func() error {
			if current, _ := n.getLoop(); current != loop {
				return errNoLoop
			}
			loop.requestStop(errRepair)
			_, _ = waitForResult[struct{}](ctx, loop, nil) // It returns when the loop has stopped.
			return ctx.Err()
		})
	})
}

// announceRepair is checkRepair before and after an announcement, so at least one of two peers, or of two nodes on a disk, sees that of
// the other. The announcement lasts until reportRepairWait, the quarantine or the next event loop.
func (n *node) announceRepair(ctx context.Context, canRun bool) error {
	if err := n.checkRepair(ctx, canRun); err != nil {
		return err
	}
	n.damage.setProgress(true, "")
	return errors.Join(retry.Sleep(ctx, announcementPeriod), n.checkRepair(ctx, canRun))
}

// reportRepairWait ends the announcement of a repair, unless reason is nil.
func (n *node) reportRepairWait(reason error) {
	if reason != nil && n.damage.setProgress(false, reason.Error()) {
		cause, _ := n.damage.describeDamage()
		n.Logger.Error("a file is damaged, and its repair waits", "damage", cause, "reason", reason)
	}
}

// checkRepair fails unless the node may discard its files now. That needs an intact source, and the space for its copy. If the
// replica can run on them, its peers must also be able to serve without it, and it must follow that source.
func (n *node) checkRepair(ctx context.Context, canRun bool) error {
	observer := n.NewMonitor()
	defer observer.CloseConnections()
	// The disk's other nodes can be many and slow. So only a repair that is otherwise possible asks them, and it then asks its peers again.
	if err := n.checkPeersAndSpace(ctx, observer, canRun, 0); err != nil {
		return err
	}
	return n.checkPeersAndSpace(ctx, observer, canRun, n.countPendingCopyBytes(ctx, observer))
}

// findCopySource returns the intact peer of address, preferably its leader. If needsQuorum, both peers must be able to serve without address.
func findCopySource(ctx context.Context, observer *monitor.Monitor, address wire.Address, needsQuorum bool) (source *admin.Status, _ error) {
	for _, peer := range address.ListPeers() {
		status, err := observer.GetStatus(ctx, peer)
		if needsQuorum && (err != nil || !completesQuorum(&status)) {
			return nil, fmt.Errorf("its peer %v is not ready", peer)
		}
		if err == nil && status.Data == replica.DataComplete && status.FileScrub.Damage == "" && (source == nil || status.IsServing) {
			source = &status
		}
	}
	if source == nil {
		return nil, errors.New("no peer has intact files")
	}
	return source, nil
}

// checkPeersAndSpace is checkRepair on a disk to which other nodes have yet to copy pendingBytes.
func (n *node) checkPeersAndSpace(ctx context.Context, observer *monitor.Monitor, canRun bool, pendingBytes uint64) error {
	source, err := findCopySource(ctx, observer, n.Self, canRun)
	if err != nil {
		return err
	}
	if canRun {
		own, err := n.GetStatus(ctx)
		if err != nil || own.Leader < 0 || own.Leader >= keyspace.ReplicaCount || wire.GetNodeAddress(n.Self.GetShard(), own.Leader) != source.Address {
			return fmt.Errorf("it does not follow the intact peer %v", source.Address)
		}
	}
	usage, _ := n.fs.GetDiskUsage(n.directory.GetPath()) // It is zero after an error, which permits the repair.
	err = checkSpaceForCopy(source.Storage.DiskBytes+uint64(source.LogBytes)+pendingBytes, usage, n.instance.Directory)
	if err != nil && pendingBytes > 0 {
		return fmt.Errorf("beside the copies of other nodes on its disk, %w", err)
	}
	return err
}

// completesQuorum reports whether a peer keeps the shard serving during a repair. A damaged peer whose compactions fail never
// becomes ready, and waits for the same repair, but it still acknowledges entries.
func completesQuorum(peer *admin.Status) bool {
	return peer.CheckAvailable() == nil || peer.IsOnlyApplying && peer.HasRejoined && peer.FileScrub.Damage != "" && !peer.FileScrub.IsRepairing
}

// checkSpaceForCopy protects the other nodes on the disk, because a quarantine frees no space.
func checkSpaceForCopy(copyBytes uint64, usage vfs.DiskUsage, directory string) error {
	requiredBytes := copyBytes + min(copyBytes, usage.TotalBytes/reservedDiskDivisor)
	if usage.TotalBytes > 0 && usage.AvailBytes < requiredBytes {
		// The text is logged whenever it changes, so it has no exact number.
		const stepBytes = 64 << 20
		return fmt.Errorf("the copy needs up to %d MiB more free space in %s; free that, or stop the node and delete its %s/ while both peers are ready",
			((requiredBytes-usage.AvailBytes)/stepBytes+1)*stepBytes>>20, directory, StoreDirectoryName)
	}
	return nil
}

// getWrongRowsPath returns the file that keeps a store with wrong rows from serving after a restart. A quarantine or a move takes it with the tables.
func (n *node) getWrongRowsPath() string {
	return filepath.Join(storage.GetTableDirectory(n.directory.GetPath(StoreDirectoryName)), "wrong-rows")
}

// loadWrongRows reports the damage that an earlier process has recorded. Any other kind makes a read fail again.
func (n *node) loadWrongRows() {
	if _, err := os.Lstat(n.getWrongRowsPath()); err == nil {
		n.damage.reportDamage(replica.ErrRowsDiverged)
	}
}

// handleCorruption follows an event loop that cause has ended, or kept from opening. Unless it discards the files, the next loop has them again.
// That releases the requests that waited for the failed read, and lets another replica answer them.
func (n *node) handleCorruption(ctx context.Context, cause error, canRun bool) error {
	if errors.Is(cause, replica.ErrRowsDiverged) {
		if err := n.fs.RetryOperation(func() error { return fileutil.WriteFile(n.getWrongRowsPath(), nil, datadir.FileMode) }); err != nil {
			return errors.Join(cause, err)
		}
	}
	if n.damage.reportDamage(cause); canRun {
		n.Logger.Error("a read has found damage; reopening the files until their repair", "error", cause)
		return nil
	}
	for range checksPerReopening {
		err := n.announceRepair(ctx, false)
		if err == nil {
			n.discardReason = cause
			return n.quarantineFiles(ctx)
		}
		if n.reportRepairWait(err); retry.Sleep(ctx, rand.N(2*repairRetryInterval)) != nil {
			return cause
		}
	}
	return nil
}

// quarantineFiles sets aside the damaged files. A log that has joined stays if only the store is
// corrupt: the replica can then rebuild the store from it, or prove to its peers which commits they must have.
func (n *node) quarantineFiles(ctx context.Context) error {
	cause, isLogDamaged := n.damage.describeDamage()
	keepsLog := !isLogDamaged && datadir.FindLastWrite(n.Self, n.directory.GetPath()).IncarnationNumber > 0
	n.Logger.Error("quarantining corrupt files; a peer will supply the data", "error", cause, "keeps_log", keepsLog, "directory", n.directory.GetPath(CorruptDirectoryName))
	if err := n.fs.RetryOperation(func() error { return n.directory.QuarantineFiles(keepsLog, n.fs.FS.Rename) }); err != nil {
		return fmt.Errorf("quarantine corrupt files: %w", err)
	}
	n.damage.clearDamage()
	n.lastCorruptionUnixSeconds.Store(uint64(time.Now().Unix()))
	if n.corruptions.Add(1) > 1 {
		_ = retry.Sleep(ctx, corruptionBackoff) // The next runLoop returns if ctx has ended.
	}
	return nil
}
