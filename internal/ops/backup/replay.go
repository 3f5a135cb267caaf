package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/merge"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Replay is the rows and outcome rows of a backup at its Point, divided among shards. It must be closed.
type Replay struct {
	// OnProgress, if set, receives the row count of each page of the full copy, from any goroutine.
	OnProgress func(rowCount int)

	backup *Backup
	runs   changeRuns
}

// OpenReplay sorts the changes up to Point for shardCount shards, in a file in temporaryDirectory.
func (b *Backup) OpenReplay(ctx context.Context, shardCount int, temporaryDirectory string) (*Replay, error) {
	return b.openReplay(ctx, make([]bool, shardCount), temporaryDirectory)
}

// openReplay discards the changes of each shard that isOmitted marks.
func (b *Backup) openReplay(ctx context.Context, isOmitted []bool, temporaryDirectory string) (*Replay, error) {
	file, err := os.CreateTemp(temporaryDirectory, "changes-")
	if err != nil {
		return nil, err
	}
	r := &Replay{backup: b, runs: changeRuns{shardMap: keyspace.NewInitialMap(len(isOmitted)), isOmitted: isOmitted, file: file}}
	if err = os.Remove(file.Name()); err == nil {
		err = b.sortChanges(ctx, &r.runs)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Close frees the temporary file.
func (r *Replay) Close() error { return r.runs.file.Close() }

// VisitShard calls visit for each row of shard, in key order. A row is valid only during the call. Shards can be
// visited concurrently.
func (r *Replay) VisitShard(ctx context.Context, shard keyspace.ShardID, visit func(wire.StoredRow) error) error {
	var sources []merge.Source[wire.StoredRow]
	for _, source := range r.runs.shardMap.FindOverlappingShards(shard, r.backup.Manifest.getSlotMap()) {
		reader, err := r.backup.chain[0].openShard(ctx, r.backup.Manifest, source)
		if err != nil {
			return err
		}
		defer reader.close()
		sources = append(sources, func() ([]wire.StoredRow, error) { return r.readOwnRows(ctx, reader, source, shard) })
	}
	fileCount, builder := len(sources), rowBuilder{visit: visit}
	err := merge.VisitSortedSources(append(sources, r.runs.openRuns(shard)...), func(row *wire.StoredRow) string { return row.Key },
		func(sourceIndex int, row *wire.StoredRow) error {
			return builder.addElement(row, sourceIndex >= fileCount)
		})
	if err != nil {
		return err
	}
	return builder.finishRow()
}

// readOwnRows returns the next rows of reader, which reads the source shard, that belong to shard. It returns none at the end.
func (r *Replay) readOwnRows(ctx context.Context, reader *shardReader, source, shard keyspace.ShardID) ([]wire.StoredRow, error) {
	sourceMap := r.backup.Manifest.getSlotMap()
	for ctx.Err() == nil {
		rows, err := reader.readRows()
		if len(rows) == 0 {
			return nil, err
		}
		// No restored shard might read such a row.
		if slices.ContainsFunc(rows, func(row wire.StoredRow) bool { return sourceMap.GetShard(row.Key) != source }) {
			return nil, fmt.Errorf("%w: %s has a row of another shard", ErrDamaged, reader.description)
		}
		if !sourceMap.IsEqualTo(r.runs.shardMap) {
			rows = slices.DeleteFunc(rows, func(row wire.StoredRow) bool { return r.runs.shardMap.GetShard(row.Key) != shard })
		}
		if len(rows) > 0 {
			if r.OnProgress != nil {
				r.OnProgress(len(rows))
			}
			return rows, nil
		}
	}
	return nil, ctx.Err()
}

// rowBuilder applies the changes of one key at a time to its row in the full copy.
type rowBuilder struct {
	visit func(wire.StoredRow) error
	// value is empty while the row is absent.
	key, value, scratch []byte
}

func (b *rowBuilder) addElement(element *wire.StoredRow, isChange bool) error {
	if !isChange || element.Key != string(b.key) {
		if err := b.finishRow(); err != nil {
			return err
		}
		b.key, b.value = append(b.key[:0], element.Key...), b.value[:0]
	}
	if !isChange {
		b.value = append(b.value, element.Value...)
		return nil
	}
	changed, err := format.ApplyChange(b.scratch[:0], element.Key, b.value, element.Value)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	b.value, b.scratch = changed, b.value
	return nil
}

func (b *rowBuilder) finishRow() error {
	if len(b.value) == 0 {
		return nil
	}
	return b.visit(wire.StoredRow{Key: unsafe.String(unsafe.SliceData(b.key), len(b.key)), Value: b.value})
}
