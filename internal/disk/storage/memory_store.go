package storage

import (
	"bytes"
	"strings"

	"github.com/google/btree"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const memoryTreeDegree = 8

type memoryRow struct {
	key   string
	value []byte
}

type memoryTree = btree.BTreeG[memoryRow]

func newMemoryTree() *memoryTree {
	return btree.NewG(memoryTreeDegree, func(left, right memoryRow) bool { return left.key < right.key })
}

// memoryState is an immutable set of rows with its checkpoint.
type memoryState struct {
	rows       *memoryTree
	checkpoint rowstore.Checkpoint
}

// MemoryStore is a deterministic Store without I/O or goroutines. A checkpoint becomes durable
// when its owner calls CompleteCheckpoint. Checkpoints, state transfers and crashes take constant time,
// because they share copy-on-write trees.
type MemoryStore struct {
	Disk MemoryDisk
	// WriteLimit, in bytes a second, and WritePressure are what the store reports. Its owner sets them.
	WriteLimit    float64
	WritePressure rowstore.WritePressure
	writtenBytes  int64
	// completions are the reads that the next Poll delivers.
	completions []func()

	rows    *memoryTree
	durable memoryState
	// pending is the checkpoint in progress, or nil.
	pending *memoryState
	// installing is the state transfer that is being installed, or nil.
	installing *memoryState
	// writeCount is the number of writes since the last checkpoint began.
	writeCount           int
	checkpointWriteCount int
}

var _ rowstore.Store = (*MemoryStore)(nil)

// NewMemoryStore returns an empty store that needs a checkpoint after checkpointWriteCount writes,
// and is full after twice as many.
func NewMemoryStore(checkpointWriteCount int) *MemoryStore {
	return &MemoryStore{
		rows:                 newMemoryTree(),
		durable:              memoryState{rows: newMemoryTree()},
		checkpointWriteCount: max(checkpointWriteCount, 1),
	}
}

// CloneDurable returns the store that a restart would find now: the last completed checkpoint and
// nothing else. It simulates a crash, or a copy of the disk. The receiver is unaffected.
func (s *MemoryStore) CloneDurable() *MemoryStore {
	return &MemoryStore{rows: s.durable.rows.Clone(), durable: s.durable, checkpointWriteCount: s.checkpointWriteCount}
}

// CompleteCheckpoint makes the checkpoint in progress durable, if there is one.
func (s *MemoryStore) CompleteCheckpoint() {
	if s.pending != nil {
		s.durable, s.pending = *s.pending, nil
	}
}

// PeekValue returns the value of key, and bypasses the simulated disk.
func (s *MemoryStore) PeekValue(key string) (value []byte, found bool) {
	row, found := s.rows.Get(memoryRow{key: key})
	return row.value, found
}

// PeekRows visits all rows in key order, and bypasses the simulated disk.
func (s *MemoryStore) PeekRows(visit func(key string, value []byte)) {
	s.rows.Ascend(func(row memoryRow) bool {
		visit(row.key, row.value)
		return true
	})
}

// Put implements Store.
func (s *MemoryStore) Put(key string, value []byte) {
	checkKey(key)
	s.rows.ReplaceOrInsert(copyMemoryRow(key, value))
	s.writeCount, s.writtenBytes = s.writeCount+1, s.writtenBytes+int64(len(key)+len(value))
}

func copyMemoryRow(key string, value []byte) memoryRow {
	return memoryRow{key: strings.Clone(key), value: bytes.Clone(value)}
}

// Delete implements Store.
func (s *MemoryStore) Delete(key string) {
	checkKey(key)
	s.rows.Delete(memoryRow{key: key})
	s.writeCount, s.writtenBytes = s.writeCount+1, s.writtenBytes+int64(len(key))
}

// GetCheckpoint implements Store.
func (s *MemoryStore) GetCheckpoint() rowstore.Checkpoint { return s.durable.checkpoint }

// BeginCheckpoint implements Store.
func (s *MemoryStore) BeginCheckpoint(checkpoint rowstore.Checkpoint) {
	checkCanBeginCheckpoint(s, checkpoint)
	s.pending = &memoryState{rows: s.rows.Clone(), checkpoint: checkpoint}
	s.writeCount = 0
}

// IsInstalling reports whether a state transfer is being installed.
func (s *MemoryStore) IsInstalling() bool { return s.installing != nil }

// IsCheckpointing implements Store.
func (s *MemoryStore) IsCheckpointing() bool { return s.pending != nil }

// NeedsCheckpoint implements Store.
func (s *MemoryStore) NeedsCheckpoint() bool {
	return s.pending == nil && s.writeCount >= s.checkpointWriteCount
}

// IsFull implements Store.
func (s *MemoryStore) IsFull() bool { return s.writeCount/2 >= s.checkpointWriteCount }

// GetWriteLimit implements rowstore.Rows.
func (s *MemoryStore) GetWriteLimit() rowstore.WriteLimit {
	return rowstore.WriteLimit{BytesPerSecond: s.WriteLimit, WrittenBytes: s.writtenBytes}
}

// GetWritePressure implements Store.
func (s *MemoryStore) GetWritePressure() rowstore.WritePressure { return s.WritePressure }

// BeginDigest implements Store. It calls onDone before it returns.
func (s *MemoryStore) BeginDigest(appliedIndex uint64, onDone func(rowstore.Digest)) {
	digest, rows := rowstore.Digest{AppliedIndex: appliedIndex}, s.rows
	if s.installing != nil {
		digest.AppliedIndex, rows = s.installing.checkpoint.Index, s.installing.rows
	}
	rows.Ascend(func(row memoryRow) bool {
		addRowToDigest(&digest, row.key, row.value)
		return true
	})
	onDone(digest)
}

// OpenStateTransfer implements Store.
func (s *MemoryStore) OpenStateTransfer() rowstore.StateTransferReader {
	return &memoryStateTransferReader{store: s, state: s.durable}
}

// StageStateTransfer implements Store.
func (s *MemoryStore) StageStateTransfer(checkpoint rowstore.Checkpoint) rowstore.StateTransferWriter {
	return &memoryStateTransferWriter{store: s, state: memoryState{rows: newMemoryTree(), checkpoint: checkpoint}}
}

type memoryStateTransferReader struct {
	store    *MemoryStore
	state    memoryState
	nextKey  string
	isClosed bool
}

func (r *memoryStateTransferReader) GetCheckpoint() rowstore.Checkpoint { return r.state.checkpoint }

func (r *memoryStateTransferReader) BeginChunk(buffer []byte, targetBytes int, onDone func(extended []byte, isLast bool)) {
	targetLength, isLast := len(buffer)+targetBytes, true
	r.state.rows.AscendGreaterOrEqual(memoryRow{key: r.nextKey}, func(row memoryRow) bool {
		buffer = appendRow(buffer, row.key, row.value)
		r.nextKey = row.key + "\x00"
		isLast = len(buffer) < targetLength
		return isLast
	})
	r.store.beginRead(func() {
		if !r.isClosed {
			onDone(buffer, isLast)
		}
	})
}

func (r *memoryStateTransferReader) Close() { r.isClosed = true }

type memoryStateTransferWriter struct {
	store     *MemoryStore
	state     memoryState
	validator chunkValidator
	isStaged  bool
}

func (w *memoryStateTransferWriter) CanWrite() bool { return true }

func (w *memoryStateTransferWriter) WriteChunk(chunk []byte, isLast bool) error {
	if err := w.validator.validateChunk(chunk); err != nil {
		return err
	}
	w.isStaged = isLast
	return visitRows(chunk, func(key string, value []byte) bool {
		w.state.rows.ReplaceOrInsert(copyMemoryRow(key, value))
		return true
	})
}

func (w *memoryStateTransferWriter) IsStaged() bool { return w.isStaged }

func (w *memoryStateTransferWriter) BeginInstall(onDone func()) {
	checkCanInstall(w, w.state.checkpoint)
	s := w.store
	s.pending, s.installing = nil, &w.state
	s.beginRead(func() {
		s.rows, s.durable, s.installing, s.writeCount = w.state.rows.Clone(), w.state, nil, 0
		onDone()
	})
}

func (w *memoryStateTransferWriter) Abort() { w.isStaged = false }
