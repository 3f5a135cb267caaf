// Package batchlog is a shard's log as the transaction layer sees it. A leader collects rows, records and waiting
// messages in the batches of a Log, and every replica applies committed batches to a State and its store.
package batchlog

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// sealBytes is the size at which the open batch is closed after the current transaction.
	sealBytes = 1 << 20
	// maxSharedBytes is the size of the rows of a transaction's release_bits operations.
	maxSharedBytes = kv.MaxBitReleaseCount * kv.MaxBitRowBytes
	// Sealing, proposing and applying a batch of hugeBatchBytes each take tens of milliseconds. A pause of hugeBatchPause puts them, and the
	// next costly request, in separate iterations, between which the leader sends its heartbeats.
	hugeBatchBytes, hugeBatchPause = 16 << 20, 5 * time.Millisecond
	// LazyFlushDelay is how long records that no client waits for stay in the open batch, so that
	// they share a sync with the next request.
	LazyFlushDelay = 20 * time.Millisecond
	// estimatedRowOverheadBytes approximates a row record without its key and value.
	estimatedRowOverheadBytes = 24
	// maxVoteListBytes is the size at which a message with votes is full.
	maxVoteListBytes = 16 << 10
)

// batch is one log entry under construction or in flight, with everything that waits for it.
type batch struct {
	sequence uint64
	// data is the encoded entry. Its header and rows are written when the batch is sealed.
	data []byte
	// entries are the pinned lock entries that get a row record, each once. A protocol.RecordCommit writes derivedEntries.
	entries, derivedEntries []*lock.Entry
	// sharedBytes is the part of rowBytes that does not make the batch full.
	rowBytes, sharedBytes int
	// releasedValues are the value records that the batch forgets after its rows.
	releasedValues []protocol.StagedValue
	// clock is the leader's when the batch was sealed.
	clock uint64
	// messages holds the address and payload pairs that wait for the batch.
	messages []byte
	// votes has one message for each coordinator.
	votes     []voteList
	callbacks []batchCallback
	// dueTime is when the batch must be proposed, or never while it is empty.
	dueTime      time.Duration
	proposalTime time.Duration
	voteTimes    voteTimes
}

type voteList struct {
	coordinator wire.Address
	message     []byte
}

// batchCallback continues a request once a batch is applied.
type batchCallback struct {
	replyTo env.ReplyAddress
	run     func()
}

// Log is the leader's sequence of unapplied batches, and its logical clock.
//
// An applied batch proves that this replica still led after everything in the batch was evaluated,
// and that all earlier batches of the term are durable. A message that waits for the open batch
// therefore reveals nothing that a later leader could lack or contradict.
type Log struct {
	*env.Environment
	locks *lock.Table
	state *State

	// clock is at least every timestamp that this leader has taken or heard. Every batch records it.
	clock uint64
	// formatVersion includes the open batch. It is at least format.MinPeerVersion.
	formatVersion format.Version
	sealer        Sealer
	trailer       Trailer
	open          *batch
	// sealed is in order, and its first takenCount batches have been proposed.
	sealed     []*batch
	takenCount int
	pauseEnd   time.Duration
	pool       pool.Pool[batch]
	// freeIndexes are the unused record indexes below indexCount, once all batches are applied.
	freeIndexes []protocol.RecordIndex
	indexCount  protocol.RecordIndex
	// voteListIndexes has, for each shard, a hint of its index in open.votes.
	voteListIndexes []int
	rowScratch      []byte
	checks          checkQueue
}

// Trailer adds records that describe a whole batch.
type Trailer interface {
	// AppendTrailer is called once for each batch, as it is sealed, and returns the extended batch.
	AppendTrailer(batch []byte) []byte
}

// NewLog returns the log of a leader that begins its term with state. SetTrailer must precede the first batch.
func NewLog(e *env.Environment, locks *lock.Table, state *State) *Log {
	log := &Log{
		Environment: e, locks: locks, state: state, clock: state.GetReservedClock(), formatVersion: state.GetFormatVersion(),
		indexCount: protocol.RecordIndex(len(state.records)),
	}
	env.BindShardTable(e, &log.voteListIndexes)
	for index, content := range slices.Backward(state.records) {
		if content.Kind == protocol.RecordForget {
			log.freeIndexes = append(log.freeIndexes, protocol.RecordIndex(index))
		}
	}
	log.openBatch(1)
	log.RaiseFormatVersion(format.MinPeerVersion)
	return log
}

// SetTrailer makes trailer end every batch.
func (log *Log) SetTrailer(trailer Trailer) { log.trailer = trailer }

// GetClock returns the highest timestamp that this leader has taken or heard.
func (log *Log) GetClock() uint64 { return log.clock }

// GetOpenSequence returns the sequence number of the open batch.
func (log *Log) GetOpenSequence() uint64 { return log.open.sequence }

// GetDueTime returns the time at which the open batch must be proposed, or env.Never.
func (log *Log) GetDueTime() time.Duration { return log.open.dueTime }

// CountQueuedBatches returns the number of sealed batches that wait for their proposal.
func (log *Log) CountQueuedBatches() int {
	if mutation.IsActive("admission-counts-proposed-batches") {
		return len(log.sealed)
	}
	return len(log.sealed) - log.takenCount
}

// CountSealedBytes returns the size of the batches that are sealed and not applied.
func (log *Log) CountSealedBytes() (byteCount int) {
	for _, b := range log.sealed {
		byteCount += len(b.data)
	}
	return byteCount
}

// AddPendingBytes counts bytes that the open batch will receive when it is sealed.
func (log *Log) AddPendingBytes(byteCount int) { log.open.rowBytes += byteCount }

// ShareRows follows a commit that has added bit rows of byteCount. If they alone would fill the open batch, it stays open, so that
// further commits on the same rows do not log them again.
func (log *Log) ShareRows(byteCount int) {
	if byteCount >= sealBytes && log.open.sharedBytes == 0 {
		log.open.sharedBytes = min(byteCount, maxSharedBytes)
	}
}

// AdvanceClock makes every later timestamp exceed timestamp.
func (log *Log) AdvanceClock(timestamp uint64) { log.clock = max(log.clock, timestamp) }

// TakeTimestamp advances the clock and returns it.
func (log *Log) TakeTimestamp() uint64 {
	log.clock = protocol.GetNextTimestamp(log.clock)
	return log.clock
}

func (log *Log) openBatch(sequence uint64) {
	b := log.pool.Get()
	*b = batch{
		sequence: sequence, dueTime: env.Never,
		data: protocol.AppendBatchHeader(b.data[:0], 0, 0, 0), entries: b.entries[:0], messages: b.messages[:0],
		votes: b.votes[:0], voteTimes: b.voteTimes[:0], derivedEntries: b.derivedEntries[:0],
	}
	log.open = b
}

// IsDue reports whether TakeBatch has a batch that must be proposed.
func (log *Log) IsDue() bool {
	return (len(log.sealed) > log.takenCount || log.open.dueTime <= log.Now) && log.Now >= log.pauseEnd
}

// GetPauseEnd returns the time before which no batch is due and no costly request may start.
func (log *Log) GetPauseEnd() time.Duration { return log.pauseEnd }

func (log *Log) pauseAfterBatch(b *batch) {
	if len(b.data) >= hugeBatchBytes {
		log.pauseEnd = log.GetTime() + hugeBatchPause
	}
}

// IsApplied reports whether the batch with this sequence number has been applied.
func (log *Log) IsApplied(sequence uint64) bool {
	return sequence < log.open.sequence-uint64(len(log.sealed))
}

// ScheduleBatch makes the open batch due within delay.
func (log *Log) ScheduleBatch(delay time.Duration) {
	log.open.dueTime = min(log.open.dueTime, log.Now+delay)
}

// AddRecord adds a record that has a protocol.RecordIndex to the open batch.
func (log *Log) AddRecord(kind protocol.RecordKind, body []byte) protocol.RecordIndex {
	index := log.indexCount
	if last := len(log.freeIndexes) - 1; last >= 0 {
		index, log.freeIndexes = log.freeIndexes[last], log.freeIndexes[:last]
	} else {
		log.indexCount++
	}
	log.ReplaceRecord(kind, index, body)
	return index
}

// ReplaceRecord overwrites the record at index.
func (log *Log) ReplaceRecord(kind protocol.RecordKind, index protocol.RecordIndex, body []byte) {
	log.checkRecordKind(kind)
	log.open.data = protocol.AppendRecord(log.open.data, kind, index, body)
	log.ScheduleBatch(LazyFlushDelay)
}

// ForgetRecord logs the removal of the record at index.
func (log *Log) ForgetRecord(index protocol.RecordIndex) {
	log.FreeIndex(index)
	log.open.data = protocol.AppendRecord(log.open.data, protocol.RecordForget, index, nil)
	log.ScheduleBatch(LazyFlushDelay)
}

// FreeIndex lets AddRecord reuse an index whose record the open batch removes.
func (log *Log) FreeIndex(index protocol.RecordIndex) {
	if log.freeIndexes = append(log.freeIndexes, index); len(log.freeIndexes) == int(log.indexCount) {
		// Starting again from 0 keeps the indexes in use close together after a burst.
		log.freeIndexes, log.indexCount = log.freeIndexes[:0], 0
	}
}

// AddStateRecord adds an encoded record that has no record index.
func (log *Log) AddStateRecord(encoded []byte) {
	log.checkRecordKind(protocol.RecordKind(encoded[0]))
	log.open.data = append(log.open.data, encoded...)
	log.ScheduleBatch(LazyFlushDelay)
}

// RaiseFormatVersion lets all later records use version, which every replica must support.
func (log *Log) RaiseFormatVersion(version format.Version) {
	if version > log.formatVersion {
		log.formatVersion = version
		log.AddStateRecord(protocol.AppendFormatRecord(log.Scratch[:0], version))
	}
}

// GetFormatVersion returns the version that the next record may use.
func (log *Log) GetFormatVersion() format.Version { return log.formatVersion }

// checkRecordKind stops only the leader for a writer that lacks its gate. In the log, the record would stop every replica at each start.
func (log *Log) checkRecordKind(kind protocol.RecordKind) {
	if feature := kind.GetDescriptor().Feature; !log.formatVersion.Supports(feature) {
		panic(fmt.Sprintf("log record %v, which needs format version %d, in version %d", kind, feature, log.formatVersion))
	}
}

// AddRow adds the entry's row to the open batch. All writes of a batch to one row become one record.
func (log *Log) AddRow(entry *lock.Entry) {
	open := log.open
	if entry.WriteBatch != open.sequence {
		entry.WriteBatch = open.sequence
		log.locks.PinEntry(entry)
		open.entries = append(open.entries, entry)
		open.rowBytes += len(entry.Key) + estimatedRowOverheadBytes
	}
	log.ScheduleBatch(LazyFlushDelay)
}

// AddDerivedRow keeps the entry of a row that a protocol.RecordCommit writes, until the store has that row.
func (log *Log) AddDerivedRow(entry *lock.Entry) {
	log.locks.PinEntry(entry)
	log.open.derivedEntries = append(log.open.derivedEntries, entry)
	log.open.rowBytes += len(entry.Key) + estimatedRowOverheadBytes
}

// SealIfFull closes a large open batch. It is called only between transactions, because the rows
// and records of one transaction must be in one entry.
func (log *Log) SealIfFull() {
	if open := log.open; len(open.data)+open.rowBytes-open.sharedBytes >= sealBytes {
		log.SealBatch()
	}
}

// SealBatch adds the rows to the open batch, and opens the next one.
func (log *Log) SealBatch() {
	log.sealer.AddFinalRecords()
	b := log.open
	if b.rowBytes > sealBytes {
		// Repeated growth would allocate several times the size of a large batch.
		b.data = slices.Grow(b.data, b.rowBytes+b.rowBytes/8)
	}
	stagedValues := newStagedValueIndex(b.releasedValues)
	log.locks.VisitRows(b.entries, func(key string, row *kv.Row) {
		if !row.Exists() {
			b.data = codec.AppendBytes(append(b.data, byte(protocol.RecordDeleteRow)), key)
		} else if staged := stagedValues.findValue(key, row); staged != nil {
			b.data = protocol.AppendStagedRow(b.data, key, row.Version.Timestamp, staged.RecordIndex)
		} else {
			log.rowScratch = protocol.AppendStoredValue(log.rowScratch[:0], key, row)
			b.data = codec.AppendBytes(codec.AppendBytes(append(b.data, byte(protocol.RecordPutRow)), key), log.rowScratch)
		}
	})
	for index := range b.releasedValues {
		log.ForgetRecord(b.releasedValues[index].RecordIndex)
	}
	b.data = log.trailer.AppendTrailer(b.data)
	b.clock, b.releasedValues = log.clock, nil
	protocol.AppendBatchHeader(b.data[:0], log.Term, b.sequence, log.clock)
	log.sealed = append(log.sealed, b)
	log.openBatch(b.sequence + 1)
	log.pauseAfterBatch(b)
}

// TakeBatch returns the oldest batch that is not proposed, which may be the open one.
func (log *Log) TakeBatch() []byte {
	if len(log.sealed) == log.takenCount {
		log.SealBatch()
	}
	b := log.sealed[log.takenCount]
	log.takenCount, b.proposalTime = log.takenCount+1, log.Now
	log.Counters.Batches++
	return b.data
}

// CopyProposedBatch returns the batch of entry in new memory, or nil unless entry is the compressed oldest proposal of this log.
func (log *Log) CopyProposedBatch(entry []byte) []byte {
	if log.takenCount == 0 || !isCompressed(entry) || !bytes.HasPrefix(log.sealed[0].data, entry[:batchHeaderBytes]) {
		return nil
	}
	return bytes.Clone(log.sealed[0].data)
}

// FinishBatch removes the oldest batch, which has just been applied. It calls onApplied, and then sends what waited for the batch.
func (log *Log) FinishBatch(term, sequence uint64, onApplied func()) {
	if term != log.Term || log.takenCount == 0 || log.sealed[0].sequence != sequence {
		panic(fmt.Sprintf("leader of term %d with %d proposed batches applied batch %d of term %d", log.Term, log.takenCount, sequence, term))
	}
	b := log.sealed[0]
	log.sealed = slices.Delete(log.sealed, 0, 1)
	log.takenCount--
	log.pauseAfterBatch(b)
	onApplied()
	log.releaseBatch(b)
}

// releaseBatch sends the messages that waited for an applied batch, and reuses its memory.
func (log *Log) releaseBatch(b *batch) {
	log.recordAppliedBatch(b)
	b.visitMessages(log.Sender.Send)
	for _, votes := range b.votes {
		log.Sender.Send(votes.coordinator, votes.message)
	}
	b.entries = append(b.entries, b.derivedEntries...)
	log.locks.UnpinEntries(b.entries)
	for _, callback := range b.callbacks {
		callback.run()
	}
	if b.callbacks = nil; cap(b.data)+cap(b.messages) < sealBytes {
		log.pool.Put(b)
	}
}
