package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
)

// corruptionBackoff separates repeated attempts to replace corrupt files.
const corruptionBackoff = time.Second

// errVMRestored ends an event loop whose memory may be older than what its peers have been told.
var errVMRestored = errors.New("the virtual machine was restored from a snapshot")

// RunReplica implements move.Node. It opens the files again after each failure that it can repair.
func (n *node) RunReplica(ctx context.Context) error {
	n.startedEmpty.Store(n.directory.IsEmpty())
	go n.measureHostLoad(ctx)
	go n.scrubFilesPeriodically(ctx, n.tuning.Replica)
	n.loadWrongRows()
	go n.repairPeriodically(ctx)
	for {
		n.damage.endAnnouncement()
		guard, wasDamaged := &datadir.GuardedFS{FS: n.fs}, n.damage.getDamage() != replica.DamageNone
		loop, err := n.runLoop(ctx, guard)
		// After a replacement, err may report corruption although the original is intact.
		switch replacementErr := guard.CheckDirectories(); {
		case replacementErr != nil:
			// An exit would let a service manager restart the node on the replacement, which counts as a lost disk if it is outdated.
			n.Logger.Error("the replica has stopped until its directory returns", "error", replacementErr)
			n.replacementReason.Store(new(replacementErr.Error()))
			err = guard.WaitForOriginals(ctx)
			n.replacementReason.Store(nil)
		case errors.Is(err, errRepair):
			err = n.quarantineFiles(ctx)
		case isCorruption(err):
			// A damaged follower reads only what it needs to continue, so its second failure will recur. An abandoned log can never continue.
			isRepeated := wasDamaged && n.damage.getDamage() != replica.DamageNone
			canRun := loop != nil && (!isRepeated || loop.Replica.HasLed()) && !errors.Is(err, replica.ErrLogDiverged)
			err = n.handleCorruption(ctx, err, canRun)
		case errors.Is(err, errVMRestored):
			n.Logger.Warn("restarting the replica as after a reboot", "error", err)
			err = nil
		case err == nil:
			guard.ReleaseDirectories()
			return nil
		}
		if guard.ReleaseDirectories(); err != nil {
			return err
		}
	}
}

// runLoop returns the closed loop, or nil if none has opened.
func (n *node) runLoop(ctx context.Context, guard *datadir.GuardedFS) (*eventLoop, error) {
	n.closedLogFileNames = nil
	inspection, err := n.prepareDirectory(ctx, n.getRole())
	if errors.Is(err, context.Canceled) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var releaseSlot func()
	n.startRate, releaseSlot = n.acquireStartRate()
	defer releaseSlot()
	// The controller starts only a few replacements at once.
	if n.startedEmpty.Load() && !n.FollowsRetirement {
		n.newRecoveryPacer().waitForStartSlot(ctx)
	}
	recorder := n.machine.NewRecorder(n.instance, n.directory, inspection.MachineRecord)
	if previous := n.recorder.Swap(recorder); previous != nil {
		n.logRecorderError(previous.Finish())
	}
	loop, err := datadir.RetryWithResult(n.fs, func() (*eventLoop, error) { return n.openLoop(ctx, guard, inspection) })
	if err != nil {
		return nil, err
	}
	n.discardReason = nil
	loop.Replica.SetDamage(n.damage.getDamage())
	loop.Replica.SetCatchUpRate(n.startRate)
	loop.abandonments.Store(&n.storeAbandonments)
	go n.serveGate(loop, recorder)
	go loop.stopOnReplacement(guard)
	if err = n.publishLoop(loop); err == nil {
		n.Logger.Info("node started", "cluster", n.Cluster.ClusterID.String(), "started_empty", n.startedEmpty.Load(), "uptime", n.GetUptime())
		go n.endFastStart(ctx, loop, n.startRate, releaseSlot)
		err = loop.runIterations(ctx)
		n.logRecorderError(recorder.Finish())
	}
	if err = errors.Join(err, n.publishLoop(nil), loop.close()); err == nil {
		n.closedLogFileNames = loop.log.ListFiles()
	}
	return loop, err
}

// stopOnReplacement detects a replaced directory while the loop only writes to open files. It returns when the loop has stopped.
func (l *eventLoop) stopOnReplacement(guard *datadir.GuardedFS) {
	for ticks := time.Tick(maintenanceInterval); ; {
		select {
		case <-l.stopped:
			return
		case <-ticks:
			if err := guard.CheckDirectories(); err != nil {
				l.requestStop(err)
			}
		}
	}
}

// syncRecordPeriodically limits the writes that a power loss can remove from the machine record. It returns when ctx ends.
func (n *node) syncRecordPeriodically(ctx context.Context) {
	for hasFailed := false; retry.Sleep(ctx, maintenanceInterval) == nil; {
		err := n.syncRecord()
		if !hasFailed {
			n.logRecorderError(err)
		}
		hasFailed = err != nil
	}
}

func (n *node) syncRecord() error {
	if recorder := n.recorder.Load(); recorder != nil {
		return recorder.Sync()
	}
	return nil
}

func (n *node) logRecorderError(err error) {
	if err != nil && !datadir.IsReadOnlyError(err) {
		n.Logger.Warn("cannot record the last write; a later start may not tell whether a copy of the data directory is current", "error", err)
	}
}

// ListLogFiles implements move.Node.
func (n *node) ListLogFiles(ctx context.Context) ([]string, error) {
	return callOnLoop(ctx, n, func(loop *eventLoop) []string { return loop.log.ListFiles() })
}

// ListClosedLogFiles implements move.Node.
func (n *node) ListClosedLogFiles() []string { return n.closedLogFileNames }

// HandOverReplica implements move.Node.
func (n *node) HandOverReplica(stopReplica func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	err := n.waitForReplica(ctx, (*replica.Replica).BeginHandOver, func(loop *eventLoop) bool { return loop.Replica.IsHandedOver() })
	if err == nil {
		if loop, err := n.getLoop(); err == nil {
			loop.transport.AnnounceDeparture()
		}
		time.Sleep(redirectPeriod)
		err = stopReplica()
	}
	if err != nil {
		_ = n.waitForReplica(context.Background(), (*replica.Replica).CancelHandOver, func(*eventLoop) bool { return true }) // A new loop has no hand-over.
		return fmt.Errorf("hand over the replica: %w", err)
	}
	return nil
}
