package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Layout describes the new cluster. A ShardCount of 0 keeps that of the backup. The source's use of TLS
	// is kept, and so is each of its switches in ClusterState that Tuning does not set.
	Layout clusterfile.Layout
	// OmitsFeeds restores neither the feeds nor their undelivered transactions.
	OmitsFeeds bool
	// OnProgress receives the row count of each page that is read, from any goroutine.
	OnProgress func(rowCount int)
}

type restoration struct {
	*Backup
	config *clusterfile.Config
	replay *Replay
	// states has an element for each shard. The first feedShardCount of them receive feed entries.
	states         []txn.InitialState
	feedShardCount int
}

// Restore creates a stopped cluster with a new cluster ID in directory, which must be empty or
// absent. It writes the files itself, and opens no socket. After an error nothing is left. A crash
// leaves no cluster file, without which no node starts.
func (b *Backup) Restore(ctx context.Context, directory string, options RestoreOptions) (*clusterfile.Config, error) {
	feeds := b.State.Feeds
	if options.OmitsFeeds {
		feeds = nil
	}
	return cluster.InitializeWithStores(directory, b.completeLayout(options.Layout), func(config *clusterfile.Config) (err error) {
		r := &restoration{Backup: b, config: config, states: slices.Repeat([]txn.InitialState{{MinIDTime: b.State.MinIDTime}}, config.ShardCount)}
		if r.feedShardCount, err = b.findFeedShardCount(feeds, config.ShardCount); err != nil {
			return err
		}
		if r.replay, err = b.OpenReplay(ctx, config.ShardCount, directory); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.replay.Close()) }()
		r.replay.OnProgress = options.OnProgress
		if err := r.restoreFeeds(ctx, feeds); err != nil {
			return err
		}
		return r.restoreShards(ctx)
	})
}

// completeLayout adds what the restored cluster keeps of its source.
func (b *Backup) completeLayout(layout clusterfile.Layout) clusterfile.Layout {
	tuning := map[string]string{}
	maps.Copy(tuning, b.State.Tuning)
	if maps.Copy(tuning, layout.Tuning); len(tuning) > 0 {
		layout.Tuning = tuning
	}
	layout.ShardCount, layout.ForceTLS = cmp.Or(layout.ShardCount, len(b.Manifest.Shards)), layout.ForceTLS || b.Manifest.IsSecure
	layout.RestorePoint = b.GetRestorePoint()
	layout.Sources = append(slices.Clone(b.Manifest.Sources), clusterfile.Source{ClusterID: b.Manifest.ClusterID, Timestamp: b.Point.Timestamp})
	return layout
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
	if actual, expected := r.replay.rowCount.Load(), int64(totals.RowCount+totals.OutcomeCount); actual != expected {
		return fmt.Errorf("%w: %d of its %d rows are in the file of another shard than their key's", ErrDamaged, expected-actual, expected)
	}
	for _, restored := range r.config.Nodes {
		if err := restrictToOwner(restored.DataDirectory); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoration) restoreShard(ctx context.Context, shard keyspace.ShardID) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	// A shard must continue after the cut even if it has no rows, or if its latest write was a delete.
	builder, err := node.NewShardBuilder(r.config, shard, r.Point.Timestamp)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, builder.Close()) }()
	if err := r.replay.VisitShard(ctx, shard, func(row wire.StoredRow) error { return builder.WriteRow(row.Key, row.Value) }); err != nil {
		return err
	}
	return builder.Finish(ctx, &r.states[shard])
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
