package storage

import (
	"context"
	"errors"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// Builder creates a store from sorted rows, without the caches and buffers of an open one. Its
// memory does not depend on the row count. Until Finish returns, the store on disk is empty.
type Builder struct {
	// store has only the fields that background jobs use.
	store  *DiskStore
	tables *tableWriter
}

// NewBuilder creates a store in config.Directory, which must not hold one. Call Close.
func NewBuilder(config Config) (*Builder, error) {
	// The methods return every error that matters. A failed compaction leaves the ingested tables valid.
	config.OnFatal = func(error) {}
	store := &DiskStore{config: config.applyDefaults()}
	store.ctx, store.cancel = context.WithCancel(context.Background())
	if err := store.openDatabase(); err != nil {
		store.cancel()
		return nil, store.describeError("create", err)
	}
	return &Builder{store: store, tables: store.newTableWriter(store.newWritebackPacer(store.ctx))}, nil
}

// WriteRow copies a row. It fails unless key is above the previous one.
func (b *Builder) WriteRow(key string, value []byte) error {
	if err := b.tables.writeRow(key, value, false); err != nil {
		return b.store.describeError("write row", err)
	}
	return nil
}

// Finish atomically makes the rows durable as checkpoint.
func (b *Builder) Finish(ctx context.Context, checkpoint rowstore.Checkpoint) error {
	err := b.tables.writeCheckpoint(b.store.config.Identity, checkpoint, rowstore.Checkpoint{})
	if err == nil {
		err = b.store.runUnlessAbandoned(func() error { return b.store.database.Ingest(ctx, b.tables.paths) })
	}
	if err != nil {
		return b.store.describeError("ingest rows", err)
	}
	return nil
}

// Close releases the store, and discards the rows unless Finish has succeeded.
func (b *Builder) Close() error {
	b.store.cancel()
	return errors.Join(b.tables.discardTables(), b.store.runUnlessAbandoned(b.store.database.Close))
}
