// Package rowstore is the contract between a replica and the store of its applied rows.
//
// A Store has no write-ahead log of its own: the Raft log is that. Writes stay in memory until a
// checkpoint makes all of them durable at once, together with the log position that they reflect.
// After a crash a Store holds exactly one checkpoint, and the replica applies the log from there.
//
// One goroutine calls all methods of a Store and of its state transfer readers and writers. None of them
// waits for the disk, except as Rows.Get and StateTransferWriter.CanWrite describe.
package rowstore

import "errors"

// KeyLimit is the exclusive upper bound of row keys. Client keys and outcome keys sort below it,
// because the byte 0xff does not occur in UTF-8.
const KeyLimit = "\xff\xff"

// ErrMalformedChunk is wrapped by errors that report an invalid state transfer chunk.
var ErrMalformedChunk = errors.New("malformed state transfer chunk")

// Checkpoint identifies a durable state of the rows. The zero value belongs to a new store.
type Checkpoint struct {
	// Index and Term are those of the last applied log entry.
	Index, Term uint64
	// Metadata is opaque state as of Index. The store retains it, so it must not be modified.
	Metadata []byte
}

// Store is an ordered map with atomic asynchronous checkpoints. No method returns an I/O error:
// after one, the store stops its owner.
type Store interface {
	Rows
	// Poll delivers the results of background work. It does not block.
	Poll()

	// GetCheckpoint returns the latest checkpoint that is known to be durable.
	GetCheckpoint() Checkpoint
	// BeginCheckpoint starts to make the current rows durable as checkpoint, and returns at once.
	// IsCheckpointing must be false. Later writes belong to the next checkpoint.
	BeginCheckpoint(checkpoint Checkpoint)
	// IsCheckpointing reports whether a checkpoint has begun and is not yet known to be durable.
	IsCheckpointing() bool
	// NeedsCheckpoint reports whether enough writes are buffered to call BeginCheckpoint now.
	// It is false while IsCheckpointing is true.
	NeedsCheckpoint() bool
	// IsFull reports whether the buffered writes have reached their memory bound. Writes still
	// succeed, but the caller should apply no more entries until it is false.
	IsFull() bool
	// GetWritePressure compares the recent writes with GetWriteLimit.
	GetWritePressure() WritePressure

	// OpenStateTransfer returns a reader of the latest durable checkpoint, which is GetCheckpoint or a
	// later one. Later writes and checkpoints do not affect it.
	OpenStateTransfer() StateTransferReader
	// StageStateTransfer returns a writer that receives the rows of another store's checkpoint. The
	// store is unaffected until StateTransferWriter.BeginInstall.
	StageStateTransfer(checkpoint Checkpoint) StateTransferWriter

	// BeginDigest starts to hash the current rows, and labels the result with appliedIndex. During
	// the installation of a state transfer it hashes the state transfer instead, with its index.
	// onDone may be called on any goroutine, or before BeginDigest returns, and must not block.
	// The digest may need further calls of Poll. onDone is not called if the store closes or fails first.
	BeginDigest(appliedIndex uint64, onDone func(Digest))
}

// StateTransferReader exports one checkpoint as a sequence of chunks. It must be closed before the
// store is.
type StateTransferReader interface {
	// GetCheckpoint returns the checkpoint that the chunks belong to.
	GetCheckpoint() Checkpoint
	// BeginChunk starts to append the next chunk to buffer. Store.Poll calls onDone, and only then may
	// the next chunk begin. A chunk ends with the row that takes it to targetBytes or beyond. The last
	// chunk may have no rows.
	BeginChunk(buffer []byte, targetBytes int, onDone func(extended []byte, isLast bool))
	// Close releases the reader. It cancels the call of onDone for a chunk that has begun.
	Close()
}

// StateTransferWriter stages the chunks of a StateTransferReader. Exactly one of BeginInstall and Abort ends
// it, before the store is closed. A crash before BeginInstall discards the staged rows.
type StateTransferWriter interface {
	// CanWrite reports whether WriteChunk would return without waiting for the disk.
	CanWrite() bool
	// WriteChunk copies the next chunk. After an error, which wraps ErrMalformedChunk, or a chunk
	// with isLast, no chunk may follow.
	WriteChunk(chunk []byte, isLast bool) error
	// IsStaged reports whether the last chunk has been written and synced.
	IsStaged() bool
	// BeginInstall starts to replace all rows and the checkpoint atomically, and supersedes a checkpoint
	// in progress. IsStaged must be true. Store.Poll calls onDone once that is durable. Until then the
	// caller must not read or write the current rows, or begin a checkpoint.
	BeginInstall(onDone func())
	// Abort discards the staged rows.
	Abort()
}

// Digest summarizes all rows at one log index. Replicas agree if their digests are equal.
type Digest struct {
	AppliedIndex uint64 `json:"applied_index"`
	RowCount     uint64 `json:"row_count"`
	Hash         uint64 `json:"hash"`
}
