package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/kv"
)

const restoreBatchRowCount = 2000

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Layout describes the new cluster. A ShardCount of 0 keeps that of the backup.
	Layout clusterfile.Layout
	// Executable is the puckett binary. The default is the running program.
	Executable string
	// OnProgress receives the row count of each stored batch, from any goroutine.
	OnProgress func(rowCount int)
}

// Restore creates a stopped cluster with a new cluster ID in directory, which must be empty or
// absent. It fills the data directories through temporary local nodes and writes the cluster file
// last, so no client can reach a partly restored cluster. After an error nothing is left.
func (b *Backup) Restore(ctx context.Context, directory string, options RestoreOptions) (*clusterfile.Config, error) {
	options.Layout.ShardCount = cmp.Or(options.Layout.ShardCount, len(b.Manifest.Shards))
	config, err := clusterfile.New(directory, options.Layout)
	if err != nil {
		return nil, err
	}
	err = fileutil.FillDirectory(directory, cluster.DirectoryMode, func() error {
		if err := b.fillDataDirectories(ctx, config, options); err != nil {
			return err
		}
		if config.IsSecure() {
			if err := config.CreateCredentials(); err != nil {
				return err
			}
		}
		return config.Save()
	})
	if err != nil {
		return nil, err
	}
	return config, nil
}

func (b *Backup) fillDataDirectories(ctx context.Context, config *clusterfile.Config, options RestoreOptions) (err error) {
	layout := clusterfile.Layout{ClusterID: config.ClusterID, ShardCount: config.ShardCount, Tuning: config.Tuning}
	temporary, err := cluster.StartTemporary(ctx, config.GetDirectory(), layout, cluster.Options{Executable: options.Executable})
	if err != nil {
		return fmt.Errorf("start temporary nodes: %w", err)
	}
	defer func() { err = errors.Join(err, temporary.Close()) }()
	if err := b.writeRows(ctx, temporary.GetConfig(), options.OnProgress); err != nil {
		return err
	}
	if err := temporary.Stop(config.GetAllNodes()...); err != nil {
		return err
	}
	for address, node := range config.Nodes {
		if err := os.MkdirAll(filepath.Dir(node.DataDirectory), cluster.DirectoryMode); err != nil {
			return err
		}
		if err := os.Rename(temporary.GetConfig().Nodes[address].DataDirectory, node.DataDirectory); err != nil {
			return err
		}
	}
	return fileutil.SyncDirectory(filepath.Dir(config.Nodes[0].DataDirectory))
}

func (b *Backup) writeRows(ctx context.Context, config *clusterfile.Config, onProgress func(rowCount int)) error {
	pool, err := driver.Open(config, driver.Config{LoopCount: loopCount})
	if err != nil {
		return err
	}
	defer pool.Close()
	// The pipeline carries each stored row as the key and value of a put.
	storeBatch := func(ctx context.Context, shard keyspace.ShardID, puts []kv.Operation) error {
		rows := make([]wire.StoredRow, len(puts))
		for index, put := range puts {
			rows[index] = wire.StoredRow{Key: put.Key, Value: put.Value}
		}
		err := b.storeRows(ctx, pool, shard, rows)
		if err == nil && onProgress != nil {
			onProgress(len(rows))
		}
		return err
	}
	pipeline := bulk.StartPipeline(ctx, config.ShardCount, restoreBatchRowCount, storeBatch)
	readErr := b.feedPipeline(pipeline)
	if err := cmp.Or(pipeline.Close(), readErr); err != nil {
		return err
	}
	// A shard without rows must also continue after the backup's timestamp.
	return forEachShard(ctx, config.ShardCount, func(ctx context.Context, shard keyspace.ShardID) error {
		return b.storeRows(ctx, pool, shard, nil)
	})
}

func (b *Backup) feedPipeline(pipeline *bulk.Pipeline) error {
	var readers errgroup.Group
	// Each file feeds few shards, so all shards are busy only if many files are read at once.
	readers.SetLimit(2 * runtime.GOMAXPROCS(0))
	for shard := range b.Manifest.Shards {
		readers.Go(func() error {
			writer := pipeline.NewWriter()
			if err := b.VisitShard(shard, func(row wire.StoredRow) error { return writer.Write(kv.Put(row.Key, row.Value)) }); err != nil {
				return err
			}
			return writer.Flush()
		})
	}
	return readers.Wait()
}

// storeRows retries refusals, which is safe because wire.MethodRestore is idempotent.
func (b *Backup) storeRows(ctx context.Context, pool *driver.Pool, shard keyspace.ShardID, rows []wire.StoredRow) error {
	request := wire.Request{Method: wire.MethodRestore, MinTimestamp: b.Manifest.Timestamp, StoredRows: rows}
	for attemptCount := 1; ; attemptCount++ {
		_, err := callShard(ctx, pool, shard, request)
		if _, isRefused := errors.AsType[*session.RefusedError](err); !isRefused || attemptCount == DefaultMaxAttemptCount {
			return err
		}
		if err := retry.Sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}
