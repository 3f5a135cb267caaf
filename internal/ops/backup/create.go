package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
)

const (
	// DefaultMaxAttemptCount is the default of Options.MaxAttemptCount.
	DefaultMaxAttemptCount = 10
	// pageRowCount keeps a page short, because a replica's event loop encodes it.
	pageRowCount = 1000
	restartDelay = time.Second
	// requestTimeout is below the time after which a shard closes an unused cut.
	requestTimeout = 20 * time.Second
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
}

type creation struct {
	loop      *driver.Loop
	directory string
	options   Options
	manifest  Manifest
}

// Create writes a backup of a running cluster to directory, which must be empty or absent. The
// backup includes every commit acknowledged before the call. After an error nothing is left.
func Create(ctx context.Context, cluster *clusterfile.Config, directory string, options Options) (*Manifest, error) {
	pool, err := driver.Open(cluster, driver.Config{LoopCount: 1})
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	c := newCreation(pool.GetLoop(0), cluster, directory, options)
	if err := fileutil.FillDirectory(directory, directoryMode, func() error { return c.writeFiles(ctx) }); err != nil {
		return nil, err
	}
	return &c.manifest, nil
}

func newCreation(loop *driver.Loop, cluster *clusterfile.Config, directory string, options Options) *creation {
	c := &creation{loop: loop, directory: directory, options: options}
	c.manifest = Manifest{FormatVersion: formatVersion, ClusterID: cluster.ClusterID, Shards: make([]ShardSummary, cluster.ShardCount)}
	c.manifest.SourceRestorePoint, c.manifest.Sources, c.manifest.IsSecure = cluster.RestorePoint, cluster.Sources, cluster.IsSecure()
	return c
}

func (c *creation) writeFiles(ctx context.Context) error {
	if err := c.runAttempts(ctx); err != nil {
		return err
	}
	c.manifest.CompletedAt = time.Now().UTC()
	return writeManifest(c.directory, &c.manifest)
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
			c.manifest.Shards[shard], err = writeShardFile(getShardPath(c.directory, shard), func(writePage func([]wire.StoredRow) error) error {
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
	file, err := os.OpenFile(filepath.Join(c.directory, backlogName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	encoder, err := newFrameEncoder(0)
	if err != nil {
		return err
	}
	for c.manifest.BacklogBytes = 0; !stream.HasReachedPresent(); {
		entries, _, err := stream.Poll(ctx, options, frameEntryBytes)
		if err != nil {
			return err
		}
		byteCount, err := file.Write(encoder.encodeFrame(entries, stream.GetTimestamp(), nil))
		if c.manifest.BacklogBytes += int64(byteCount); err != nil {
			return err
		}
	}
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
