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

// restoration builds the stores of some or all nodes of a cluster.
type restoration struct {
	*Backup
	config *clusterfile.Config
	// shardNodes has the nodes to build, by shard.
	shardNodes  [][]wire.Address
	onProgress  func(rowCount int)
	onNodeBuilt func(wire.Address) error
	replay      *Replay
	// states has an element for each shard. The first feedShardCount of them receive feed entries.
	states         []txn.InitialState
	feedShardCount int
}

func newRestoration(b *Backup, config *clusterfile.Config, nodes []wire.Address) *restoration {
	r := &restoration{Backup: b, config: config, shardNodes: make([][]wire.Address, config.ShardCount), onNodeBuilt: func(wire.Address) error { return nil }}
	r.states = slices.Repeat([]txn.InitialState{{MinIDTime: b.State.MinIDTime}}, config.ShardCount)
	for _, address := range nodes {
		r.shardNodes[address.GetShard()] = append(r.shardNodes[address.GetShard()], address)
	}
	return r
}

// Restore creates a stopped cluster with a new cluster ID in directory, which must be empty or
// absent. It writes the files itself, and starts no node. After an error nothing is left. A crash
// leaves no cluster file, without which no node starts.
func (b *Backup) Restore(ctx context.Context, directory string, options RestoreOptions) (*clusterfile.Config, error) {
	return cluster.InitializeWithStores(directory, b.completeLayout(options.Layout), func(config *clusterfile.Config) error {
		r := newRestoration(b, config, config.GetAllNodes())
		r.onProgress = options.OnProgress
		return r.buildStores(ctx, b.selectFeeds(options))
	})
}

func (b *Backup) selectFeeds(options RestoreOptions) []FeedState {
	if options.OmitsFeeds {
		return nil
	}
	return b.State.Feeds
}

// countRows returns the rows of the full copy that the restoration reads, or -1 if the manifest does not tell.
func (r *restoration) countRows() (rowCount int) {
	if len(r.shardNodes) != len(r.Manifest.Shards) || r.Manifest.SlotMap != nil {
		return -1
	}
	for shard, summary := range r.Manifest.Shards {
		if len(r.shardNodes[shard]) > 0 {
			rowCount += summary.RowCount + summary.OutcomeCount
		}
	}
	return rowCount
}

func (r *restoration) buildStores(ctx context.Context, feeds []FeedState) (err error) {
	if err := r.State.checkDataFormat(); err != nil {
		return err
	}
	if r.feedShardCount, err = r.findFeedShardCount(feeds, r.config.ShardCount); err != nil {
		return err
	}
	isOmitted := make([]bool, len(r.shardNodes))
	for shard, nodes := range r.shardNodes {
		isOmitted[shard] = len(nodes) == 0
	}
	if r.replay, err = r.openReplay(ctx, isOmitted, r.config.GetDirectory()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.replay.Close()) }()
	r.replay.OnProgress = r.onProgress
	if err := r.restoreFeeds(ctx, feeds); err != nil {
		return err
	}
	return r.restoreShards(ctx)
}

// completeLayout adds what the restored cluster keeps of its source.
func (b *Backup) completeLayout(layout clusterfile.Layout) clusterfile.Layout {
	tuning := map[string]string{}
	maps.Copy(tuning, b.State.Tuning)
	if maps.Copy(tuning, layout.Tuning); len(tuning) > 0 {
		layout.Tuning = tuning
	}
	layout.ShardCount, layout.ForceTLS = cmp.Or(layout.ShardCount, b.getShardCount()), layout.ForceTLS || b.Manifest.IsSecure
	layout.RestorePoint = b.GetRestorePoint()
	layout.Sources = append(slices.Clone(b.Manifest.Sources), clusterfile.Source{ClusterID: b.Manifest.ClusterID, Timestamp: b.Point.Timestamp})
	return layout
}

func (r *restoration) restoreShards(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range keyspace.ShardID(r.config.ShardCount) {
		if len(r.shardNodes[shard]) == 0 {
			continue
		}
		group.Go(func() error {
			if err := r.restoreShard(ctx, shard); err != nil {
				return fmt.Errorf("restore shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *restoration) restoreShard(ctx context.Context, shard keyspace.ShardID) error {
	if err := r.writeShardRows(ctx, shard); err != nil {
		return err
	}
	for _, address := range r.shardNodes[shard] {
		if err := restrictToOwner(r.config.Nodes[address].DataDirectory); err != nil {
			return err
		}
		if err := r.onNodeBuilt(address); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoration) writeShardRows(ctx context.Context, shard keyspace.ShardID) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	// A shard must continue after the cut even if it has no rows, or if its latest write was a delete.
	builder, err := node.NewShardBuilder(r.config, r.shardNodes[shard], r.Point.Timestamp)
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
