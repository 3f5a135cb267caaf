package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// ShardBuilder writes the initial rows of a new shard into the stores of its replicas, before
// InitializeDirectory creates their logs. It starts no node.
type ShardBuilder struct {
	stores []*storage.Builder
	// clock is at least every timestamp in the written rows.
	clock uint64
}

// NewShardBuilder creates the stores of nodes, which are replicas of one shard whose clock will be at least minClock. Call Close.
func NewShardBuilder(cluster *clusterfile.Config, nodes []wire.Address, minClock uint64) (*ShardBuilder, error) {
	b := &ShardBuilder{clock: minClock}
	for _, address := range nodes {
		store, err := createStore(cluster, address)
		if err != nil {
			return nil, errors.Join(err, b.Close())
		}
		b.stores = append(b.stores, store)
	}
	return b, nil
}

func createStore(cluster *clusterfile.Config, self wire.Address) (*storage.Builder, error) {
	directory := cluster.Nodes[self].DataDirectory
	if err := os.MkdirAll(directory, datadir.DirectoryMode); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	return storage.NewBuilder(storage.Config{
		Directory: filepath.Join(directory, StoreDirectoryName), Identity: newMachine(cluster).FormatIdentity(self),
	})
}

// WriteRow validates and copies a stored row or outcome row of another cluster. Keys must ascend.
func (b *ShardBuilder) WriteRow(key string, value []byte) error {
	timestamp, err := txn.ValidateStoredRow(key, value)
	if err != nil {
		return fmt.Errorf("row %.100q: %w", key, err)
	}
	b.clock, value = max(b.clock, timestamp), format.RemoveClockDeadline(key, value)
	for _, store := range b.stores {
		if err := store.WriteRow(key, value); err != nil {
			return err
		}
	}
	return nil
}

// Finish makes the rows durable as the checkpoint of a first log entry that no log holds. At index 0,
// a leader would bring a replica that lost its disk up to date from the log alone, without the rows.
func (b *ShardBuilder) Finish(ctx context.Context, state *txn.InitialState) error {
	checkpoint := rowstore.Checkpoint{Index: 1, Term: 1, Metadata: state.EncodeMetadata(b.clock)}
	for _, store := range b.stores {
		if err := store.Finish(ctx, checkpoint); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the stores.
func (b *ShardBuilder) Close() (err error) {
	for _, store := range b.stores {
		err = errors.Join(err, store.Close())
	}
	return err
}
