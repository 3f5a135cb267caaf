package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/merge"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Layout describes the new cluster. A ShardCount of 0 keeps that of the backup.
	Layout clusterfile.Layout
	// OnProgress receives the row count of each page that is read, from any goroutine.
	OnProgress func(rowCount int)
}

type restoration struct {
	*Backup
	config     *clusterfile.Config
	onProgress func(rowCount int)
	// rowCount counts the rows and outcome rows that were assigned to a new shard.
	rowCount atomic.Int64
}

// Restore creates a stopped cluster with a new cluster ID in directory, which must be empty or
// absent. It writes the files itself, and opens no socket. After an error nothing is left. A crash
// leaves no cluster file, without which no node starts.
func (b *Backup) Restore(ctx context.Context, directory string, options RestoreOptions) (*clusterfile.Config, error) {
	options.Layout.ShardCount = cmp.Or(options.Layout.ShardCount, len(b.Manifest.Shards))
	options.Layout.RestorePoint = b.Manifest.GetRestorePoint()
	return cluster.InitializeWithStores(directory, options.Layout, func(config *clusterfile.Config) error {
		r := &restoration{Backup: b, config: config, onProgress: options.OnProgress}
		return r.restoreShards(ctx)
	})
}

func (r *restoration) restoreShards(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range keyspace.ShardID(r.config.ShardCount) {
		group.Go(func() error {
			if err := r.restoreShard(ctx, shard); err != nil {
				return fmt.Errorf("restore shard %d: %w", shard, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	totals := r.Manifest.GetTotals()
	if actual, expected := r.rowCount.Load(), int64(totals.RowCount+totals.OutcomeCount); actual != expected {
		return fmt.Errorf("%w: %d of its %d rows are in the file of another shard than their key's", ErrDamaged, expected-actual, expected)
	}
	for _, restored := range r.config.Nodes {
		if err := restrictToOwner(restored.DataDirectory); err != nil {
			return err
		}
	}
	return nil
}

// restoreShard merges the rows of a new shard from the files whose slots overlap its own.
func (r *restoration) restoreShard(ctx context.Context, shard keyspace.ShardID) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	var sources []merge.Source[wire.StoredRow]
	for _, source := range r.config.GetKeyspace().FindOverlappingShards(shard, keyspace.Map{ShardCount: len(r.Manifest.Shards)}) {
		reader, err := openShardFile(getShardPath(r.directory, source), r.Manifest.Shards[source])
		if err != nil {
			return err
		}
		defer reader.close()
		sources = append(sources, func() ([]wire.StoredRow, error) { return r.readOwnRows(ctx, reader, shard) })
	}
	// A shard must continue after the cut even if it has no rows, or if its latest write was a delete.
	builder, err := node.NewShardBuilder(r.config, shard, r.Manifest.Timestamp)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, builder.Close()) }()
	err = merge.VisitSorted(sources, func(row *wire.StoredRow) string { return row.Key }, func(row *wire.StoredRow) error {
		return builder.WriteRow(row.Key, row.Value)
	})
	if err != nil {
		return err
	}
	return builder.Finish(ctx)
}

// readOwnRows returns the next rows of reader that belong to the new shard, or none at its end.
func (r *restoration) readOwnRows(ctx context.Context, reader *shardReader, shard keyspace.ShardID) ([]wire.StoredRow, error) {
	shardMap := r.config.GetKeyspace()
	for ctx.Err() == nil {
		rows, err := reader.readRows()
		if len(rows) == 0 {
			return nil, err
		}
		rows = slices.DeleteFunc(rows, func(row wire.StoredRow) bool { return shardMap.GetShard(row.Key) != shard })
		if len(rows) > 0 {
			r.rowCount.Add(int64(len(rows)))
			if r.onProgress != nil {
				r.onProgress(len(rows))
			}
			return rows, nil
		}
	}
	return nil, ctx.Err()
}

// restrictToOwner sets the modes that Pebble leaves to the umask. The data directory has excluded
// other users from the start; this keeps the files private when they are copied out of it.
func restrictToOwner(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.Chmod(path, directoryMode)
		}
		return os.Chmod(path, fileMode)
	})
}
