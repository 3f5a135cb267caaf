package storage

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// stagingQueueLength is the number of chunks that may wait for the staging job.
const stagingQueueLength = 8

// OpenStateTransfer implements Store. The reader keeps the tables of its checkpoint on disk.
func (s *DiskStore) OpenStateTransfer() rowstore.StateTransferReader {
	if s.previousTables == nil {
		return &diskStateTransferReader{store: s, iterator: s.openRangeIterator(minKey, rowstore.KeyLimit), checkpoint: s.checkpoint}
	}
	iterator, err := s.previousTables.Clone(pebble.CloneOptions{})
	s.requireSuccess("open state transfer", err)
	return &diskStateTransferReader{store: s, iterator: iterator, checkpoint: s.checkpoint}
}

type diskStateTransferReader struct {
	store      *DiskStore
	checkpoint rowstore.Checkpoint
	isClosed   bool
	// The one worker of store.chunks owns the remaining fields.
	iterator     *pebble.Iterator
	isPositioned bool
}

func (r *diskStateTransferReader) GetCheckpoint() rowstore.Checkpoint { return r.checkpoint }

func (r *diskStateTransferReader) BeginChunk(buffer []byte, targetBytes int, onDone func(extended []byte, isLast bool)) {
	r.store.chunks.submitTask(func(context.Context) (func(), error) {
		extended, err := r.appendRows(buffer, len(buffer)+max(targetBytes, 1))
		if err != nil {
			return func() {}, r.store.tolerateDamage("read state transfer", err)
		}
		isLast := !r.iterator.Valid()
		return func() {
			if !r.isClosed {
				onDone(extended, isLast)
			}
		}, nil
	})
}

func (r *diskStateTransferReader) appendRows(buffer []byte, targetLength int) ([]byte, error) {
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

func (r *diskStateTransferReader) Close() {
	r.isClosed = true
	r.store.closeIterator(r.iterator)
}

// closeIterator closes iterator after the chunks that have begun. Closing the last user of some
// tables waits for Pebble's mutex, and closes their files.
func (s *DiskStore) closeIterator(iterator *pebble.Iterator) {
	s.chunks.submitTask(func(context.Context) (func(), error) {
		return func() {}, s.tolerateDamage("close iterator", iterator.Close())
	})
}

// StageStateTransfer implements Store. A background job writes the chunks to tables.
func (s *DiskStore) StageStateTransfer(checkpoint rowstore.Checkpoint) rowstore.StateTransferWriter {
	writer := &diskStateTransferWriter{store: s, checkpoint: checkpoint, chunks: make(chan []byte, stagingQueueLength)}
	writer.tables = s.newTableWriter(writePacer{})
	writer.job = s.startJob("stage state transfer", func(ctx context.Context) error {
		// The sender sets the pace, and a replica that catches up is urgent.
		writer.tables.pacer = s.newWritebackPacer(ctx)
		return writer.stageChunks(ctx)
	})
	return writer
}

type diskStateTransferWriter struct {
	store      *DiskStore
	checkpoint rowstore.Checkpoint
	validator  chunkValidator
	// chunks is closed after the last one.
	chunks chan []byte
	job    *job
	// The job owns tables until it ends.
	tables *tableWriter
}

func (w *diskStateTransferWriter) stageChunks(ctx context.Context) error {
	for {
		select {
		case chunk, isOpen := <-w.chunks:
			if !isOpen {
				return w.tables.writeCheckpoint(w.store.config.Identity, w.checkpoint, rowstore.Checkpoint{})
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

func (w *diskStateTransferWriter) stageChunk(chunk []byte) error {
	var writeError error
	err := visitRows(chunk, func(key string, value []byte) bool {
		writeError = w.tables.writeRow(key, value, false)
		return writeError == nil
	})
	return errors.Join(err, writeError)
}

// CanWrite is false until aborted transfers have ended. On a full disk, each would otherwise leave a blocked job with its chunks.
func (w *diskStateTransferWriter) CanWrite() bool {
	return len(w.chunks) < cap(w.chunks) && w.store.discardingCount.Load() == 0
}

func (w *diskStateTransferWriter) WriteChunk(chunk []byte, isLast bool) error {
	if err := w.validator.validateChunk(chunk); err != nil {
		return err
	}
	select {
	case w.chunks <- bytes.Clone(chunk):
	case <-w.job.done: // The job has reported its error, and the state transfer is never staged.
	}
	if isLast {
		close(w.chunks)
	}
	return nil
}

func (w *diskStateTransferWriter) IsStaged() bool { return w.job.hasSucceeded.Load() }

func (w *diskStateTransferWriter) Abort() {
	w.job.cancel()
	w.store.discardingCount.Add(1)
	w.store.startJob("discard state transfer", func(context.Context) error {
		defer w.store.discardingCount.Add(-1)
		// The job may wait for the disk space that its own tables occupy.
		err := w.removeStagedFiles()
		<-w.job.done
		return errors.Join(err, w.tables.discardTables())
	})
}

// removeStagedFiles may run beside the job, because it reads only constant fields of w.tables.
func (w *diskStateTransferWriter) removeStagedFiles() error {
	fs, directory := w.store.config.FS, w.store.getStagingDirectory()
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if path := fs.PathJoin(directory, name); strings.HasPrefix(path, w.tables.pathPrefix+"-") {
			err = errors.Join(err, fs.RemoveAll(path))
		}
	}
	return err
}

// stateTransferInstall replaces the database with staged tables in the background.
type stateTransferInstall struct {
	job        *job
	checkpoint rowstore.Checkpoint
	// callbacks run once the store has the state transfer.
	callbacks []func()
}

func (w *diskStateTransferWriter) BeginInstall(onDone func()) {
	checkCanInstall(w, w.checkpoint)
	s := w.store
	// An older checkpoint that was ingested after the state transfer would overwrite its rows.
	supersededJobs := []*job{s.checkpointJob}
	if s.warmup != nil {
		supersededJobs = append(supersededJobs, s.warmup.job)
	}
	if s.refresh != nil {
		supersededJobs = append(supersededJobs, s.refresh.job)
	}
	s.install = &stateTransferInstall{checkpoint: w.checkpoint, callbacks: []func(){onDone}}
	s.install.job = s.startJob("install state transfer", func(ctx context.Context) error {
		for _, superseded := range supersededJobs {
			if superseded != nil {
				superseded.stopJob()
			}
		}
		allKeys := pebble.KeyRange{Start: []byte(minKey), End: []byte(databaseKeyLimit)}
		_, err := s.database.IngestAndExcise(ctx, w.tables.paths, nil, nil, allKeys)
		return err
	})
}

// pollInstall discards all state in memory once the state transfer is durable.
func (s *DiskStore) pollInstall() {
	install := s.install
	if !install.job.hasSucceeded.Load() {
		return
	}
	s.endWarmup()
	s.endRefresh()
	s.endCheckpoint(install.checkpoint)
	s.drainWrites()
	s.active.removeAllRecords(s.bufferCapacityBytes)
	s.cache.buckets.releaseMemory()
	s.filters.releaseMemory()
	evictionCount := s.cache.evictionCount
	s.cache, s.filters = newRowCache(s.memory.cacheBytes), newKeyFilters(s.memory)
	s.cache.evictionCount, s.install = evictionCount, nil
	s.beginWarmup()
	for _, callback := range install.callbacks {
		callback()
	}
}
