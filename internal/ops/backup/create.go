package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

const (
	// DefaultMaxAttemptCount is the default of Options.MaxAttemptCount.
	DefaultMaxAttemptCount = 10
	// pageRowCount keeps a page short, because a replica's event loop encodes it.
	pageRowCount = 1000
	restartDelay = time.Second
	// requestTimeout is below the time after which a shard closes an unused cut.
	requestTimeout = 20 * time.Second
	// cleanupTimeout limits the deletion of a failed copy.
	cleanupTimeout = 20 * time.Second
)

// Options configures Create. The zero value selects the defaults.
type Options struct {
	// MaxAttemptCount limits how often the backup starts. An attempt fails if a shard changes its
	// leader or is slow during the cut, or if all replicas of a shard restart afterwards.
	MaxAttemptCount int
	// MaxRowsPerSecond limits the read rate of the whole cluster. 0 means no limit.
	MaxRowsPerSecond int
	// OnProgress receives the row count of each page, from any goroutine.
	OnProgress func(rowCount int)
	// OnRestart receives the cause of each failed attempt but the last.
	OnRestart func(cause error)

	// partBytes replaces getPartBytes in tests.
	partBytes int
}

type creation struct {
	loop     *driver.Loop
	set      *backupSet
	options  Options
	manifest Manifest
	// writerID is in the names of the current attempt's objects, and stored has their versions.
	writerID string
	stored   *objectVersions
}

// Create writes a backup of a running cluster to location, which must be empty or absent. The
// backup includes every commit acknowledged before the call. After an error nothing is left.
func Create(ctx context.Context, cluster *clusterfile.Config, location Location, options Options) (*Manifest, error) {
	pool, err := driver.Open(cluster, driver.Config{LoopCount: 1})
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	opened, err := openForWriting(ctx, location, cluster.ClusterID)
	if err != nil {
		return nil, err
	}
	defer opened.lock.Release()
	if err := opened.checkIsEmpty(ctx, "an empty location"); err != nil {
		return nil, err
	}
	c := newCreation(pool.GetLoop(0), cluster, opened.newBackupSet(0), options)
	if _, err = opened.saveDescriptor(ctx, 0); err == nil {
		err = c.writeCopy(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, runCleanup(ctx, func(ctx context.Context) error {
			return opened.deleteSelected(ctx, "", func(name string) bool { return name == descriptorName })
		}))
	}
	return &c.manifest, nil
}

// runCleanup calls deleteObjects even after ctx has ended.
func runCleanup(ctx context.Context, deleteObjects func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err := deleteObjects(ctx); err != nil {
		return fmt.Errorf("delete the partial copy: %w", err)
	}
	return nil
}

func newCreation(loop *driver.Loop, cluster *clusterfile.Config, set *backupSet, options Options) *creation {
	c := &creation{loop: loop, set: set, options: options}
	c.manifest = Manifest{FormatVersion: formatVersion, ClusterID: cluster.ClusterID, Shards: make([]ShardSummary, cluster.ShardCount)}
	c.manifest.SourceRestorePoint, c.manifest.Sources, c.manifest.IsSecure = cluster.RestorePoint, cluster.Sources, cluster.IsSecure()
	return c
}

// writeCopy deletes a partial copy, which is of no use and may have filled the volume.
func (c *creation) writeCopy(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, runCleanup(ctx, c.set.deleteCopy))
		}
	}()
	if err := c.runAttempts(ctx); err != nil {
		return err
	}
	// A later writer deletes the parts of a copy that has no manifest.
	if err := c.set.confirmLock(ctx); err != nil {
		return err
	}
	c.manifest.CompletedAt = time.Now().UTC()
	version, err := c.set.writeManifest(ctx, &c.manifest)
	c.stored.addObject(c.set.getObjectName(manifestName), version)
	return err
}

func (c *creation) newPartWriter(prefix, extension string) *partWriter {
	return &partWriter{set: c.set, namePattern: prefix + "-" + c.writerID + "-%06d" + extension, partBytes: cmp.Or(c.options.partBytes, getPartBytes(len(c.manifest.Shards))), stored: c.stored}
}

func (c *creation) runAttempts(ctx context.Context) error {
	for attemptCount := 1; ; attemptCount++ {
		err := c.runAttempt(ctx, attemptCount-1)
		if _, isRefused := errors.AsType[*session.RefusedError](err); !isRefused {
			return err
		}
		if attemptCount >= cmp.Or(c.options.MaxAttemptCount, DefaultMaxAttemptCount) {
			return fmt.Errorf("backup failed in %d attempts: %w", attemptCount, err)
		}
		if c.options.OnRestart != nil {
			c.options.OnRestart(err)
		}
		if err := retry.Sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}

func (c *creation) runAttempt(ctx context.Context, failedAttemptCount int) error {
	// The parts of an earlier attempt that remain after an outage are deleted with their backup set.
	if err := c.set.deleteCopy(ctx); err != nil && !errors.Is(err, objectstore.ErrUnavailable) {
		return err
	}
	c.writerID, c.stored = generateWriterID(), &objectVersions{}
	c.manifest.CreatedAt = time.Now().UTC().Truncate(time.Second)
	cut, err := driver.Call(ctx, c.loop, func(s *session.Session, done func(*session.Cut, error)) {
		s.OpenCut(session.Options{Timeout: requestTimeout}, failedAttemptCount, done)
	})
	if err != nil {
		return err
	}
	defer c.closeCut(cut)
	c.manifest.Timestamp = cut.Timestamp
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.copyFeeds(ctx) })
	for shard := range keyspace.ShardID(len(c.manifest.Shards)) {
		group.Go(func() (err error) {
			c.manifest.Shards[shard], err = writeShardParts(ctx, c.newPartWriter(fmt.Sprintf("shard-%04d", shard), ".rows.zst"), func(writePage func([]wire.StoredRow) error) error {
				return c.scanShard(ctx, cut, shard, writePage)
			})
			return err
		})
	}
	return group.Wait()
}

func (c *creation) scanShard(ctx context.Context, cut *session.Cut, shard keyspace.ShardID, writePage func([]wire.StoredRow) error) error {
	rowLimit, shardRate := pageRowCount, rate.Inf
	if c.options.MaxRowsPerSecond > 0 {
		shardRate = rate.Limit(c.options.MaxRowsPerSecond) / rate.Limit(len(c.manifest.Shards))
		// At least one page a second keeps the cut from expiring.
		rowLimit = max(min(pageRowCount, int(shardRate)), 1)
	}
	limiter := rate.NewLimiter(shardRate, rowLimit)
	limiter.AllowN(time.Now(), rowLimit) // It starts empty, because each wait follows its page.
	for {
		page, err := driver.Call(ctx, c.loop, func(_ *session.Session, done func(session.CutPage, error)) {
			cut.ReadPage(session.Options{Timeout: requestTimeout}, shard, rowLimit, done)
		})
		if err != nil {
			return err
		}
		if c.options.OnProgress != nil {
			c.options.OnProgress(len(page.Rows))
		}
		if err := writePage(page.Rows); err != nil || !page.HasMore {
			return err
		}
		if err := limiter.WaitN(ctx, len(page.Rows)); err != nil {
			return err
		}
	}
}

// copyFeeds reads the cursors last, so that they cover every entry that was acknowledged during the copy.
func (c *creation) copyFeeds(ctx context.Context) (err error) {
	options := session.Options{Timeout: requestTimeout}
	stream, err := driver.OpenFeedBacklog(ctx, c.loop, c.manifest.Timestamp)
	if err != nil {
		return err
	}
	encoder, err := newFrameEncoder(0)
	if err != nil {
		return err
	}
	writer := c.newPartWriter("feeds", ".log")
	var content []byte
	for c.manifest.BacklogBytes = 0; !stream.HasReachedPresent(); {
		entries, _, err := stream.Poll(ctx, options, frameEntryBytes)
		if err != nil {
			return err
		}
		if content = append(content, encoder.encodeFrame(entries, stream.GetTimestamp(), nil)...); len(content) >= writer.partBytes || stream.HasReachedPresent() {
			if err := writer.writePart(ctx, content); err != nil {
				return err
			}
			// A new buffer follows, because an HTTP transport may still read this one.
			c.manifest.BacklogBytes, content = c.manifest.BacklogBytes+int64(len(content)), nil
		}
	}
	c.manifest.BacklogParts = writer.parts
	c.manifest.ClusterState, err = readClusterState(ctx, c.loop, options, c.manifest.Timestamp)
	return err
}

// closeCut runs even after the caller's context has ended.
func (c *creation) closeCut(cut *session.Cut) {
	// The only possible error is that of a closed loop, and the shards then close the cut themselves.
	_, _ = driver.Call(context.Background(), c.loop, func(_ *session.Session, done func(struct{}, error)) {
		cut.Close(func() { done(struct{}{}, nil) })
	})
}
