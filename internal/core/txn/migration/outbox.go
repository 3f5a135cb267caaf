package migration

import (
	"encoding/binary"

	"github.com/puckett-rail/puckett/internal/base/mutation"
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
}

// BeginBatch returns the rows to which the next batch must be applied. Without an export, that is rows itself.
// The batch with the export record needs no chunk, because every page has its writes.
func (w *OutboxWriter) BeginBatch(state *State, rows rowstore.Rows) rowstore.Rows {
	if state.Phase != protocol.MigrationExporting {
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
	if w.Rows.Put(key, value); w.slots.ContainsKey(key) {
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
	if len(w.chunk) >= minBytes {
		w.Rows.Put(getChunkKey(w.state.OutboxBytes), w.chunk)
		w.state.OutboxBytes, w.chunk = w.state.OutboxBytes+uint64(len(w.chunk)), w.chunk[:0]
	}
}
