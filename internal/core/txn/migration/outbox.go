package migration

import (
	"bytes"
	"encoding/binary"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

const (
	// OutboxPrefix and the big-endian offset of its first byte are the key of a chunk. A chunk has put and delete records.
	OutboxPrefix = keyspace.SystemPrefix + "x"
	outboxEndKey = keyspace.SystemPrefix + "y"
	// A chunk ends with its batch, or with the record that takes it to fullChunkBytes, so that it fits in a message.
	// Replicas must store equal chunks, so this is part of the format.
	fullChunkBytes = 128 << 10
	// maxRecentBytes bounds the last chunks that a replica also keeps in memory. A read of the store could wait behind
	// the pages of a backup, while the slots are frozen.
	maxRecentBytes = 4 << 20
)

func getChunkKey(offset uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(OutboxPrefix), offset))
}

// OutboxWriter stores the writes of batches to exported slots as chunks. They cost no log bytes, since every replica derives them.
type OutboxWriter struct {
	// Rows is nil except during a batch that began in protocol.MigrationExporting.
	rowstore.Rows
	state *State
	slots *keyspace.SlotSet
	chunk []byte
	// recentChunks end at state.OutboxBytes, and have recentBytes.
	recentChunks [][]byte
	recentBytes  uint64
}

// DiscardRecentChunks follows a replacement of the state.
func (w *OutboxWriter) DiscardRecentChunks() { w.recentChunks, w.recentBytes = nil, 0 }

// appendRecentChunks appends the chunks from offset on, up to the one that reaches byteLimit. It appends nothing if only the store has the first.
func (w *OutboxWriter) appendRecentChunks(buffer []byte, offset uint64, byteLimit int) []byte {
	if len(w.recentChunks) == 0 {
		return buffer
	}
	chunkOffset, endLength := w.state.OutboxBytes-w.recentBytes, len(buffer)+byteLimit
	for _, chunk := range w.recentChunks {
		if chunkOffset == offset && len(buffer) < endLength {
			buffer, offset = append(buffer, chunk...), offset+uint64(len(chunk))
		}
		chunkOffset += uint64(len(chunk))
	}
	return buffer
}

// BeginBatch returns the rows to which the next batch must be applied. Without an export, that is rows itself.
// The batch with the export record needs no chunk, because every page has its writes.
func (w *OutboxWriter) BeginBatch(state *State, rows rowstore.Rows) rowstore.Rows {
	if state.Phase != protocol.MigrationExporting {
		if state.Phase != protocol.MigrationReleased {
			w.DiscardRecentChunks()
		}
		return rows
	}
	w.Rows, w.state, w.slots = rows, state, state.Migration.Slots
	return w
}

// FinishBatch follows each applied batch.
func (w *OutboxWriter) FinishBatch() {
	if w.Rows != nil {
		w.storeChunk(1)
		w.Rows = nil
	}
}

// Put implements rowstore.Rows.
func (w *OutboxWriter) Put(key string, value []byte) {
	isOmitted := mutation.IsActive("outbox-omits-outcomes") && keyspace.GetKeyClass(key) == keyspace.OutcomeKey
	if w.Rows.Put(key, value); w.slots.ContainsKey(key) && !isOmitted {
		w.chunk = appendPutRecord(w.chunk, key, value)
		w.storeChunk(fullChunkBytes)
	}
}

// Delete implements rowstore.Rows.
func (w *OutboxWriter) Delete(key string) {
	if w.Rows.Delete(key); w.slots.ContainsKey(key) && !mutation.IsActive("outbox-omits-deletions") {
		w.chunk = appendDeleteRecord(w.chunk, key)
		w.storeChunk(fullChunkBytes)
	}
}

// storeChunk ends the chunk if it has at least minBytes.
func (w *OutboxWriter) storeChunk(minBytes int) {
	if len(w.chunk) < minBytes {
		return
	}
	w.Rows.Put(getChunkKey(w.state.OutboxBytes), w.chunk)
	w.recentChunks, w.recentBytes = append(w.recentChunks, bytes.Clone(w.chunk)), w.recentBytes+uint64(len(w.chunk))
	for w.recentBytes > maxRecentBytes {
		w.recentBytes -= uint64(len(pool.TakeFirst(&w.recentChunks)))
	}
	w.state.OutboxBytes, w.chunk = w.state.OutboxBytes+uint64(len(w.chunk)), w.chunk[:0]
}
