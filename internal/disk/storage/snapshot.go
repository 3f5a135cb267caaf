package storage

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// stagingQueueLength is the number of chunks that may wait for the staging job.
const stagingQueueLength = 8

// OpenSnapshot implements Store. The reader keeps the tables of its checkpoint on disk.
func (s *DiskStore) OpenSnapshot() rowstore.SnapshotReader {
	iterator, err := s.database.NewIter(nil)
	s.requireSuccess("open snapshot", err)
	checkpoint, err := readCheckpoint(iterator, s.config.Identity)
	s.requireSuccess("read snapshot checkpoint", err)
	iterator.SetBounds(nil, []byte(rowstore.KeyLimit))
	return &diskSnapshotReader{store: s, iterator: iterator, checkpoint: checkpoint}
}

type diskSnapshotReader struct {
	store      *DiskStore
	checkpoint rowstore.Checkpoint
	isClosed   bool
	// The one worker of store.chunks owns the remaining fields.
	iterator     *pebble.Iterator
	isPositioned bool
}

func (r *diskSnapshotReader) GetCheckpoint() rowstore.Checkpoint { return r.checkpoint }

func (r *diskSnapshotReader) BeginChunk(buffer []byte, targetBytes int, onDone func(extended []byte, isLast bool)) {
	r.store.chunks.submitTask(func(context.Context) (func(), error) {
		extended, err := r.appendRows(buffer, len(buffer)+max(targetBytes, 1))
		isLast := !r.iterator.Valid()
		return func() {
			if !r.isClosed {
				onDone(extended, isLast)
			}
		}, err
	})
}

func (r *diskSnapshotReader) appendRows(buffer []byte, targetLength int) ([]byte, error) {
	if !r.isPositioned {
		r.iterator.First()
		r.isPositioned = true
	}
	for ; r.iterator.Valid() && len(buffer) < targetLength; r.iterator.Next() {
		value, err := r.iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		buffer = appendRow(buffer, viewString(r.iterator.Key()), value)
	}
	return buffer, r.iterator.Error()
}

func (r *diskSnapshotReader) Close() {
	r.isClosed = true
	r.store.chunks.submitTask(func(context.Context) (func(), error) { return func() {}, r.iterator.Close() })
}

// StageSnapshot implements Store. A background job writes the chunks to tables.
func (s *DiskStore) StageSnapshot(checkpoint rowstore.Checkpoint) rowstore.SnapshotWriter {
	writer := &diskSnapshotWriter{store: s, checkpoint: checkpoint, chunks: make(chan []byte, stagingQueueLength)}
	writer.job = s.startJob("stage snapshot", func(ctx context.Context) error {
		// The sender sets the pace, and a replica that catches up is urgent.
		writer.tables = s.newTableWriter(newWritebackPacer(ctx))
		return writer.stageChunks(ctx)
	})
	return writer
}

type diskSnapshotWriter struct {
	store      *DiskStore
	checkpoint rowstore.Checkpoint
	validator  chunkValidator
	// chunks is closed after the last one.
	chunks chan []byte
	job    *job
	// The job owns tables until it ends.
	tables *tableWriter
}

func (w *diskSnapshotWriter) stageChunks(ctx context.Context) error {
	for {
		select {
		case chunk, isOpen := <-w.chunks:
			if !isOpen {
				return w.tables.finishTables(encodeCheckpointRecord(w.store.config.Identity, w.checkpoint))
			}
			w.store.config.Wake()
			if err := w.stageChunk(chunk); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *diskSnapshotWriter) stageChunk(chunk []byte) error {
	var writeError error
	err := visitRows(chunk, func(key string, value []byte) bool {
		writeError = w.tables.writeRow(key, value, false)
		return writeError == nil
	})
	return errors.Join(err, writeError)
}

func (w *diskSnapshotWriter) CanWrite() bool { return len(w.chunks) < cap(w.chunks) }

func (w *diskSnapshotWriter) WriteChunk(chunk []byte, isLast bool) error {
	if err := w.validator.validateChunk(chunk); err != nil {
		return err
	}
	select {
	case w.chunks <- bytes.Clone(chunk):
	case <-w.job.done: // The job has reported its error, and the snapshot is never staged.
	}
	if isLast {
		close(w.chunks)
	}
	return nil
}

func (w *diskSnapshotWriter) IsStaged() bool { return w.job.hasSucceeded.Load() }

func (w *diskSnapshotWriter) Install() {
	checkCanInstall(w, w.checkpoint)
	w.store.installTables(w.tables.paths, w.checkpoint)
}

func (w *diskSnapshotWriter) Abort() {
	w.job.stopJob()
	w.store.requireSuccess("discard snapshot", w.tables.discardTables())
}

// installTables replaces the database with the staged tables, and discards all state in memory.
func (s *DiskStore) installTables(paths []string, checkpoint rowstore.Checkpoint) {
	// An older checkpoint that was ingested after the snapshot would overwrite its rows.
	if s.checkpointJob != nil {
		s.checkpointJob.stopJob()
	}
	s.endWarmup()
	allKeys := pebble.KeyRange{Start: []byte(minKey), End: []byte(databaseKeyLimit)}
	_, err := s.database.IngestAndExcise(s.ctx, paths, nil, nil, allKeys)
	s.requireSuccess("install snapshot", err)

	s.checkpoint, s.checkpointJob = checkpoint, nil
	s.drainWrites()
	s.active.removeAllRecords(s.bufferCapacityBytes)
	s.immutable.removeAllRecords(s.bufferCapacityBytes)
	s.generation.Add(1)
	s.cache.buckets.releaseMemory()
	s.filters.releaseMemory()
	evictionCount := s.cache.evictionCount
	s.cache, s.filters = newRowCache(s.memory.cacheBytes), newKeyFilters(s.memory)
	s.cache.evictionCount = evictionCount
	s.beginWarmup()
}
