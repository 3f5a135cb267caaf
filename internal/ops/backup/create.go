package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	// cutDistance separates the cut from the clocks, so that none passes it before its shard is armed.
	cutDistance = 1 << 32
	// pageRowCount keeps a page short, because the leader serves nothing else while it reads one.
	pageRowCount = 1000
	restartDelay = time.Second
	// endTimeout limits the wait for shards to discard a backup, which they also do unasked.
	endTimeout = time.Second
)

// Options configures Create. The zero value selects the defaults.
type Options struct {
	// MaxAttemptCount limits how often the backup starts. A change of any shard's leader restarts it.
	MaxAttemptCount int
	// MaxRowsPerSecond limits the read rate of the whole cluster. 0 means no limit.
	MaxRowsPerSecond int
	// OnProgress receives the row count of each page, from any goroutine.
	OnProgress func(rowCount int)
	// OnRestart receives the cause of each failed attempt but the last.
	OnRestart func(cause error)
}

type creation struct {
	pool      *driver.Pool
	directory string
	options   Options
	manifest  Manifest
}

// Create writes a backup of a running cluster to directory, which must be empty or absent. The
// backup includes every commit acknowledged before the call. After an error nothing is left.
func Create(ctx context.Context, cluster *clusterfile.Config, directory string, options Options) (*Manifest, error) {
	pool, err := driver.Open(cluster, driver.Config{LoopCount: loopCount})
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	c := &creation{pool: pool, directory: directory, options: options}
	c.manifest = Manifest{FormatVersion: formatVersion, ClusterID: cluster.ClusterID.String(), Shards: make([]ShardSummary, cluster.ShardCount)}
	c.manifest.SourceRestorePoint = cluster.RestorePoint
	err = fileutil.FillDirectory(directory, directoryMode, func() error {
		if err := c.runAttempts(ctx); err != nil {
			return err
		}
		return writeManifest(directory, &c.manifest)
	})
	if err != nil {
		return nil, err
	}
	return &c.manifest, nil
}

func (c *creation) runAttempts(ctx context.Context) error {
	for attemptCount := 1; ; attemptCount++ {
		err := c.runAttempt(ctx)
		if _, isRefused := errors.AsType[*session.RefusedError](err); !isRefused {
			return err
		}
		if attemptCount >= cmp.Or(c.options.MaxAttemptCount, DefaultMaxAttemptCount) {
			return fmt.Errorf("backup failed in %d attempts; every shard must keep one leader throughout: %w", attemptCount, err)
		}
		if c.options.OnRestart != nil {
			c.options.OnRestart(err)
		}
		if err := retry.Sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}

// runAttempt arms every shard before it cuts any. A cut advances a clock past the backup's
// timestamp, transactions spread that clock, and an unarmed shard would then overwrite its rows.
func (c *creation) runAttempt(ctx context.Context) error {
	clocks, err := c.callAllShards(ctx, wire.Request{Method: wire.MethodBackupArm})
	if err != nil {
		return err
	}
	timestamp := slices.Max(clocks) + cutDistance
	c.manifest.Timestamp, c.manifest.CreatedAt = timestamp, time.Now().UTC().Truncate(time.Second)
	defer c.endBackup(timestamp)
	if _, err := c.callAllShards(ctx, wire.Request{Method: wire.MethodBackupArm, BackupTimestamp: timestamp}); err != nil {
		return err
	}
	if _, err := c.callAllShards(ctx, wire.Request{Method: wire.MethodBackupCut, BackupTimestamp: timestamp}); err != nil {
		return err
	}
	return forEachShard(ctx, len(c.manifest.Shards), func(ctx context.Context, shard keyspace.ShardID) (err error) {
		c.manifest.Shards[shard], err = writeShardFile(getShardPath(c.directory, shard), func(writePage func([]wire.StoredRow) error) error {
			return c.scanShard(ctx, shard, writePage)
		})
		return err
	})
}

// callAllShards returns the Timestamp of each shard's response.
func (c *creation) callAllShards(ctx context.Context, request wire.Request) ([]uint64, error) {
	timestamps := make([]uint64, len(c.manifest.Shards))
	return timestamps, forEachShard(ctx, len(timestamps), func(ctx context.Context, shard keyspace.ShardID) error {
		response, err := callShard(ctx, c.pool, shard, request)
		timestamps[shard] = response.Timestamp
		return err
	})
}

func (c *creation) scanShard(ctx context.Context, shard keyspace.ShardID, writePage func([]wire.StoredRow) error) error {
	request := wire.Request{Method: wire.MethodBackupScan, BackupTimestamp: c.manifest.Timestamp, Limit: pageRowCount}
	var rowInterval time.Duration
	if rate := c.options.MaxRowsPerSecond; rate > 0 {
		rowInterval = time.Duration(len(c.manifest.Shards)) * time.Second / time.Duration(rate)
		// At least one page a second keeps the backup from expiring.
		request.Limit = max(min(pageRowCount, rate/len(c.manifest.Shards)), 1)
	}
	for {
		startTime := time.Now()
		response, err := callShard(ctx, c.pool, shard, request)
		if err != nil {
			return err
		}
		if c.options.OnProgress != nil {
			c.options.OnProgress(len(response.StoredRows))
		}
		if err := writePage(response.StoredRows); err != nil || !response.HasMore {
			return err
		}
		request.StartAfter = response.ResumeAfter
		if err := retry.Sleep(ctx, rowInterval*time.Duration(len(response.StoredRows))-time.Since(startTime)); err != nil {
			return err
		}
	}
}

// endBackup lets the shards discard their preserved rows, even after the caller's context has ended.
func (c *creation) endBackup(timestamp uint64) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(endTimeout, cancel).Stop()
	request := wire.Request{Method: wire.MethodBackupEnd, BackupTimestamp: timestamp}
	_ = forEachShard(ctx, len(c.manifest.Shards), func(ctx context.Context, shard keyspace.ShardID) error {
		// One shard's failure must not cancel the requests to the others.
		_, _ = callShard(ctx, c.pool, shard, request)
		return nil
	})
}
