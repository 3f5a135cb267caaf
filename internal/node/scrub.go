package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/uncached"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// This file verifies a node's tables and log. The replica compares the rows with those of its peers. See journal/scrub.md.

// scrubRetryInterval is the mean time between two attempts of a repair. A pass that has failed is repeated after at most maxScrubRetryDelay.
const scrubRetryInterval, maxScrubRetryDelay = time.Second, time.Minute

// scrubFile is a wal.ScrubFile or a storage.ScrubFile.
type scrubFile interface {
	VerifyFile(fs vfs.FS) error
	IsLive() bool
}

// scrubTarget is a file of loop. corruptionErr is what a read error of the disk counts as.
type scrubTarget struct {
	scrubFile
	loop          *eventLoop
	corruptionErr error
}

// fileScrubState is the progress of scrubFilesPeriodically. passTime is an uptime.
type fileScrubState struct {
	mutex    sync.Mutex
	status   admin.FileScrub
	passTime time.Duration
}

func (s *fileScrubState) updateStatus(change func(*admin.FileScrub)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.status)
}

func (s *fileScrubState) getStatus(uptime time.Duration) admin.FileScrub {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	status.PassAge = uptime - s.passTime
	return status
}

// scrubFilesPeriodically returns when ctx ends.
func (n *node) scrubFilesPeriodically(ctx context.Context, options replica.Options) {
	interval, bytesPerSecond := options.GetScrubPace()
	random := rand.New(rand.NewPCG(drawSeed(), 0))
	source := uncached.FS{FS: vfs.Default, AfterRead: func(byteCount int) error {
		n.fileScrub.updateStatus(func(status *admin.FileScrub) { status.VerifiedBytes += uint64(byteCount) })
		return retry.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
	}}
	passAge, _ := n.loadScrubAges()
	n.fileScrub.updateStatus(func(*admin.FileScrub) { n.fileScrub.passTime = n.GetUptime() - passAge })
	go n.saveScrubSchedulePeriodically(ctx, interval)
	for delay := replica.DrawScrubDelay(random, interval, passAge); retry.Sleep(ctx, delay) == nil; {
		delay = replica.DrawScrubDelay(random, interval, 0)
		if err := n.scrubFiles(ctx, source); err != nil {
			if delay = min(delay, maxScrubRetryDelay); ctx.Err() == nil && !errors.Is(err, errNoLoop) {
				n.Logger.Warn("cannot verify the files", "error", err)
			}
			continue
		}
		n.fileScrub.updateStatus(func(status *admin.FileScrub) {
			status.PassCount++
			n.fileScrub.passTime = n.GetUptime()
		})
	}
}

// scrubFiles is one pass. Later files are newer than its start. It fails with errNoLoop after a repair.
func (n *node) scrubFiles(ctx context.Context, source vfs.FS) error {
	targets, err := callOnLoop(ctx, n, (*eventLoop).listScrubTargets)
	for index := 0; err == nil && index < len(targets); index++ {
		target := &targets[index]
		if err = target.VerifyFile(source); errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w: %w", target.corruptionErr, err)
		}
		if isCorruption(err) && ctx.Err() == nil {
			err = n.repairFile(ctx, target, err)
		}
	}
	return err
}

func (l *eventLoop) listScrubTargets() (targets []scrubTarget) {
	for _, file := range l.log.ListScrubFiles() {
		targets = append(targets, scrubTarget{file, l, wal.ErrCorrupt})
	}
	for _, file := range l.store.ListScrubFiles() {
		targets = append(targets, scrubTarget{file, l, storage.ErrCorrupt})
	}
	return targets
}

// repairFile has the node quarantine its files and copy them from a peer, as after a failed read. No request has needed the
// damaged part yet, so it waits until the shard can spare this replica. It returns nil if the file has become obsolete.
func (n *node) repairFile(ctx context.Context, target *scrubTarget, damage error) error {
	defer n.fileScrub.updateStatus(func(status *admin.FileScrub) { status.Damage, status.IsRepairing = "", false })
	for lastReason := ""; ; {
		isLive, err := callOnLoop(ctx, n, func(loop *eventLoop) bool { return loop == target.loop && target.IsLive() })
		if err != nil || !isLive {
			return err
		}
		// Each replica announces its repair before it asks its peers, so at least one of two sees that of the other.
		n.fileScrub.updateStatus(func(status *admin.FileScrub) {
			status.Damage, status.IsRepairing = fileutil.ResolveDescriptorPaths(damage.Error()), true
		})
		if err = n.checkPeersAllowRepair(ctx); err == nil {
			err = n.RunWithoutPhaseChange(func() error { return n.handOverAndStop(ctx, target.loop, damage, func() {}) })
		}
		if err == nil {
			return errNoLoop
		}
		n.fileScrub.updateStatus(func(status *admin.FileScrub) { status.IsRepairing = false })
		if err.Error() != lastReason {
			lastReason = err.Error()
			n.Logger.Error("a file is damaged, and its repair waits", "damage", damage, "reason", err)
		}
		if err := retry.Sleep(ctx, rand.N(2*scrubRetryInterval)); err != nil {
			return err
		}
	}
}

// checkPeersAllowRepair fails unless both peers can serve without this replica, and one has no known damage.
func (n *node) checkPeersAllowRepair(ctx context.Context) error {
	observer := n.NewMonitor()
	defer observer.CloseConnections()
	hasIntactPeer := false
	for _, peer := range n.Self.ListPeers() {
		status, err := observer.GetStatus(ctx, peer)
		if err != nil || !status.IsReady || !status.HasRejoined || status.FileScrub.IsRepairing {
			return fmt.Errorf("its peer %v is not ready", peer)
		}
		hasIntactPeer = hasIntactPeer || status.FileScrub.Damage == ""
	}
	if !hasIntactPeer {
		return errors.New("both peers have damaged files too")
	}
	return nil
}
