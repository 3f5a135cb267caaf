package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/uncached"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// This file verifies a node's tables and log. The replica compares the rows with those of its peers. See journal/scrub.md.

// maxScrubRetryDelay is the longest time after which a pass that has failed is repeated.
const maxScrubRetryDelay = time.Minute

// scrubFile is a wal.ScrubFile or a storage.ScrubFile.
type scrubFile interface {
	VerifyFile(fs vfs.FS) error
	IsLive() bool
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
			if delay = min(delay, maxScrubRetryDelay); ctx.Err() == nil && !errors.Is(err, errNoLoop) && !isCorruption(err) {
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

// scrubFiles is one pass. Later files are newer than its start.
func (n *node) scrubFiles(ctx context.Context, source vfs.FS) error {
	if err := verifyPart(ctx, n, source, damagedLog, func(loop *eventLoop) []*wal.ScrubFile { return loop.log.ListScrubFiles() }); err != nil {
		return err
	}
	return verifyPart(ctx, n, source, damagedTables, func(loop *eventLoop) []*storage.ScrubFile { return loop.store.ListScrubFiles() })
}

// verifyPart reports and returns the first damage in the result of listFiles. Without any, it clears the earlier damage of part,
// which was transient, or in a file that has become obsolete.
func verifyPart[File scrubFile](ctx context.Context, n *node, source vfs.FS, part damagedPart, listFiles func(*eventLoop) []File) error {
	confirmIntact := n.damage.beginVerification(part)
	var files []File
	listedLoop, err := callOnLoop(ctx, n, func(loop *eventLoop) *eventLoop {
		files = listFiles(loop)
		return loop
	})
	if err != nil {
		return err
	}
	for _, file := range files {
		verifyErr := file.VerifyFile(source)
		if verifyErr == nil {
			continue
		} else if !isCorruption(verifyErr) || ctx.Err() != nil {
			return verifyErr
		}
		// A report on the loop cannot follow a quarantine of the file.
		result, err := callOnLoop(ctx, n, func(loop *eventLoop) error {
			if loop != listedLoop {
				return errNoLoop
			} else if !file.IsLive() {
				return nil
			}
			n.damage.reportDamage(verifyErr)
			return verifyErr
		})
		if err = errors.Join(err, result); err != nil {
			return err
		}
	}
	confirmIntact()
	return nil
}
