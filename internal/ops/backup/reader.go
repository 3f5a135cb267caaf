package backup

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Backup is a complete backup whose checksums have been verified.
type Backup struct {
	Manifest  *Manifest
	directory string
}

// Open verifies the manifest and every file of the backup in directory.
func Open(directory string) (*Backup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard, summary := range manifest.Shards {
		group.Go(func() error { return verifyShardFile(getShardPath(directory, keyspace.ShardID(shard)), summary) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &Backup{Manifest: manifest, directory: directory}, nil
}

// VisitShard calls visit for each row and outcome row of one shard of the source cluster, in key
// order. A row is valid only during the call. Shards can be visited concurrently.
func (b *Backup) VisitShard(shard int, visit func(wire.StoredRow) error) error {
	return readShardFile(getShardPath(b.directory, keyspace.ShardID(shard)), b.Manifest.Shards[shard], visit)
}
