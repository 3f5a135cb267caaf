package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

const (
	restorePointInterval = time.Second
	// maxSyncInterval lets a follower that is behind its restore points acknowledge what it has written.
	maxSyncInterval = 2 * restorePointInterval
	// followTimeout limits one request to all shards.
	followTimeout   = 3 * time.Second
	frameEntryBytes = 4 << 20
)

var followOptions = session.Options{Timeout: followTimeout}

// FollowOptions configures Follow. Its callbacks may run on any goroutine.
type FollowOptions struct {
	// Options apply to the full copy.
	Options
	// MaxBytes is kv.Feed.MaxBytes for a new backup.
	MaxBytes int64
	// OnStart receives the name of the backup's feed.
	OnStart func(feedName string)
	// OnRestorePoint receives the latest durable restore point, first that of an earlier call.
	OnRestorePoint func(RestorePoint)
	// OnRetry receives the refusal that delays the backup.
	OnRetry func(cause error)
}

// follower appends the entries of a feed to the change log.
type follower struct {
	FollowOptions
	directory string
	// pointLoop has connections of its own, so that no page prolongs the time for which shards hold answers.
	feedLoop, pointLoop *driver.Loop
	file                *os.File
	// head describes what is written, which is durable only as of syncTime.
	head     head
	syncTime time.Time
	// durableCursors has the latest cursor that is durable and not acknowledged.
	durableCursors chan string

	mutex sync.Mutex
	// points are not written yet, and ascend.
	points []RestorePoint
}

// Follow writes a backup to directory, and then extends it with every decision and a restore point each second,
// until ctx ends. It resumes the continuous backup in directory, if there is one. The backup's feed remains in the
// cluster, so that a later call loses nothing.
func Follow(ctx context.Context, cluster *clusterfile.Config, directory string, options FollowOptions) error {
	pool, err := driver.Open(cluster, driver.Config{LoopCount: 2})
	if err != nil {
		return err
	}
	defer pool.Close()
	f := &follower{FollowOptions: options, directory: directory, feedLoop: pool.GetLoop(0), pointLoop: pool.GetLoop(1), durableCursors: make(chan string, 1)}
	if f.file, err = lockChangeLog(directory); err != nil {
		return err
	}
	defer f.file.Close()
	if err := f.loadHead(cluster); err != nil {
		return err
	}
	stream, err := f.openStream(ctx, cluster)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.takeRestorePoints(ctx) })
	group.Go(func() error { return f.acknowledgeCursors(ctx) })
	group.Go(func() error { return f.copyEntries(ctx, stream) })
	return group.Wait()
}

// lockChangeLog refuses a directory that is neither empty nor a continuous backup, and one that another process follows.
func lockChangeLog(directory string) (*os.File, error) {
	path := filepath.Join(directory, changeLogName)
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		if _, err := os.Stat(path); err != nil {
			return nil, fmt.Errorf("directory %s contains %q, expected an empty directory or a continuous backup: %w", directory, entries[0].Name(), err)
		}
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileMode)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another 'backup --follow' may be writing: %w", path, err), file.Close())
	}
	return file, nil
}

// loadHead discards what an earlier process has not made durable. For a new backup it stores the feed's name first.
func (f *follower) loadHead(cluster *clusterfile.Config) (err error) {
	if f.head, err = readHead(f.directory); err != nil {
		return err
	}
	if f.head.FeedName == "" {
		f.head = head{ClusterID: cluster.ClusterID.String(), FeedName: "backup-" + strings.ToLower(rand.Text()[:8])}
		return errors.Join(writeHead(f.directory, f.head), fileutil.SyncDirectory(filepath.Join(f.directory, "..")))
	}
	info, err := f.file.Stat()
	switch {
	case err != nil:
		return err
	case f.head.ClusterID != cluster.ClusterID.String():
		return fmt.Errorf("%s is a backup of cluster %s, not of cluster %s; use a new directory", f.directory, f.head.ClusterID, cluster.ClusterID)
	case info.Size() < f.head.ByteCount:
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, f.file.Name(), info.Size(), f.head.ByteCount)
	}
	return f.file.Truncate(f.head.ByteCount)
}

// openStream takes the full copy unless it is complete, and returns a stream at the end of the log.
func (f *follower) openStream(ctx context.Context, cluster *clusterfile.Config) (stream *driver.FeedStream, err error) {
	if f.OnStart != nil {
		f.OnStart(f.head.FeedName)
	}
	f.reportRestorePoint()
	if _, err := os.Stat(filepath.Join(f.directory, manifestName)); errors.Is(err, fs.ErrNotExist) && f.head.ByteCount == 0 {
		if err := f.createFullCopy(ctx, cluster); err != nil {
			return nil, err
		}
	}
	manifest, err := readManifest(f.directory)
	if err != nil {
		return nil, err
	}
	err = driver.RetryRefusals(ctx, f.OnRetry, func() (err error) {
		stream, err = driver.OpenFeed(ctx, f.feedLoop, followOptions, session.FeedPosition{Name: f.head.FeedName, Cursor: f.head.Cursor, HasOutcomes: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	if f.head.Cursor == "" {
		err = stream.SkipTo(manifest.Timestamp)
	}
	return stream, err
}

// createFullCopy creates the feed first, so that the feed has everything after the copy's cut.
func (f *follower) createFullCopy(ctx context.Context, cluster *clusterfile.Config) error {
	// The feed of an interrupted copy may have expired.
	err := f.runCall(ctx, func(s *session.Session, options session.Options, done func(error)) {
		s.DeleteFeed(options, f.head.FeedName, 0, done)
	})
	if err != nil {
		return err
	}
	err = f.runCall(ctx, func(s *session.Session, options session.Options, done func(error)) {
		s.CreateFeed(options, kv.Feed{Name: f.head.FeedName, MaxBytes: f.MaxBytes}, true, done)
	})
	if err != nil {
		return err
	}
	return newCreation(f.feedLoop, cluster, f.directory, f.Options).writeFiles(ctx)
}

func (f *follower) runCall(ctx context.Context, start func(*session.Session, session.Options, func(error))) error {
	return driver.RetryRefusals(ctx, f.OnRetry, func() error { return driver.Run(ctx, f.feedLoop, followOptions, start) })
}

func (f *follower) takeRestorePoints(ctx context.Context) error {
	for {
		var point RestorePoint
		failedAttemptCount := -1
		err := driver.RetryRefusals(ctx, f.OnRetry, func() (err error) {
			point.Start, failedAttemptCount = time.Now(), failedAttemptCount+1
			point.Timestamp, err = driver.Call(ctx, f.pointLoop, func(s *session.Session, done func(uint64, error)) {
				s.TakeRestorePoint(followOptions, failedAttemptCount, done)
			})
			return err
		})
		if err != nil {
			return err
		}
		point.End = time.Now()
		f.mutex.Lock()
		f.points = append(f.points, point)
		f.mutex.Unlock()
		if err := retry.Sleep(ctx, restorePointInterval-time.Since(point.Start)); err != nil {
			return err
		}
	}
}

// removePoints returns the restore points up to timestamp.
func (f *follower) removePoints(timestamp uint64) (points []RestorePoint) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for ; len(f.points) > 0 && f.points[0].Timestamp <= timestamp; f.points = f.points[1:] {
		points = append(points, f.points[0])
	}
	return points
}

func (f *follower) acknowledgeCursors(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case cursor := <-f.durableCursors:
			if err := f.runCall(ctx, func(s *session.Session, options session.Options, done func(error)) {
				s.AcknowledgeFeed(options, cursor, true, done)
			}); err != nil {
				return err
			}
		}
	}
}

func (f *follower) copyEntries(ctx context.Context, stream *driver.FeedStream) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowBytes))
	if err != nil {
		return err
	}
	next, buffer := frame{timestamp: stream.GetTimestamp()}, []byte(nil)
	for {
		var entries []format.FeedEntry
		err := driver.RetryRefusals(ctx, f.OnRetry, func() (err error) {
			entries, _, err = stream.Poll(ctx, followOptions, frameEntryBytes)
			return err
		})
		if err != nil {
			return err
		}
		if next.points = f.removePoints(stream.GetTimestamp()); len(entries)+len(next.points) == 0 {
			continue
		}
		buffer = buffer[:0]
		for index := range entries {
			buffer = format.AppendFeedEntry(buffer, &entries[index])
		}
		next.previousTimestamp, next.timestamp = next.timestamp, stream.GetTimestamp()
		next.compressedEntries = encoder.EncodeAll(buffer, next.compressedEntries[:0])
		buffer = next.appendTo(buffer[:0])
		if err := f.writeFrame(buffer, stream.GetCursor(), next.points); err != nil {
			return err
		}
	}
}

// writeFrame appends an encoded frame, and makes the log durable if the frame has points or that is due.
func (f *follower) writeFrame(encoded []byte, cursor string, points []RestorePoint) error {
	if _, err := f.file.Write(encoded); err != nil {
		return err
	}
	f.head.ByteCount, f.head.Cursor = f.head.ByteCount+int64(len(encoded)), cursor
	if len(points) > 0 {
		f.head.LastPoint = points[len(points)-1]
	} else if time.Since(f.syncTime) < maxSyncInterval {
		return nil
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	if err := writeHead(f.directory, f.head); err != nil {
		return err
	}
	f.syncTime = time.Now()
	f.reportRestorePoint()
	select {
	case <-f.durableCursors:
	default:
	}
	f.durableCursors <- cursor
	return nil
}

func (f *follower) reportRestorePoint() {
	if f.OnRestorePoint != nil && f.head.LastPoint.Timestamp != 0 {
		f.OnRestorePoint(f.head.LastPoint)
	}
}
