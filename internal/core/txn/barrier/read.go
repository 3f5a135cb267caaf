package barrier

import (
	"bytes"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// ReadBarrierDistance separates a barrier read's threshold from the clock, so that no decision is deferred
	// before the client advances the clocks.
	ReadBarrierDistance = 1 << 13
	// A barrier read defers a decision by at most readDeferralVoteCount vote delays, or minReadDeferralTimeout. The
	// timeout grows with the load, because a read whose barriers fail takes locks, which delay the same writers more.
	readDeferralVoteCount, minReadDeferralTimeout = 4, 20 * time.Millisecond
	// These limits bound the memory of barrier reads.
	maxBarrierReadLifetime = 3 * time.Second
	maxBarrierReadCount    = 512
	// MaxBarrierReadBytes applies to the rows and undo records of each, and maxTotalBarrierReadBytes to those of all.
	MaxBarrierReadBytes      = 1 << 20
	maxTotalBarrierReadBytes = 16 << 20
	// undoRecordBytes approximates an undoRecord, and rowOverheadBytes a row without its value.
	undoRecordBytes, rowOverheadBytes = 64, 64
	// operationOverheadBytes approximates a bit operation without its value.
	operationOverheadBytes = 96
)

// Reader answers barrier reads: reads of a few rows as of the timestamp of a barrier that covers
// them. It takes no lock, so no writer waits for the writers that a read waits for.
type Reader struct {
	*env.Environment
	peers    *peer.Table
	locks    *lock.Table
	log      *batchlog.Log
	manager  *commit.Manager
	barriers *Table

	reads []*barrierRead
	// totalBytes is the sum of their byteCount.
	totalBytes int
}

// NewReader returns a reader without reads.
func NewReader(e *env.Environment, peers *peer.Table, locks *lock.Table, log *batchlog.Log, manager *commit.Manager, barriers *Table) *Reader {
	return &Reader{Environment: e, peers: peers, locks: locks, log: log, manager: manager, barriers: barriers}
}

// barrierRead exists only in this leader's memory.
type barrierRead struct {
	barrier  *Barrier
	deadline time.Duration

	// entries are pinned, in the order of the request's keys. They are nil once the rows are answered or refused.
	entries []*lock.Entry
	// undoLogs has, for each of entries, the writes above the barrier's timestamp in the order of their application.
	undoLogs  map[*lock.Entry]*[]undoRecord
	byteCount int
	// isReading is true while the request that replyTo names waits for writers.
	isReading bool
	replyTo   env.ReplyAddress
	writers   commit.WriterList
}

// undoRecord reverses one write.
type undoRecord struct {
	timestamp uint64
	// previousRow is nil if the write only added deltaCount deltas with the sum delta, to a row with previousDeltaCount.
	previousRow                    *kv.Row
	delta                          int64
	deltaCount, previousDeltaCount uint64
	// bitOperations replace delta in a write of a bytes row.
	bitOperations []kv.Operation
}

func (r *Reader) findRead(request *env.Request) *barrierRead {
	if index := slices.IndexFunc(r.reads, func(read *barrierRead) bool { return read.barrier.IsOwnedBy(request) }); index >= 0 {
		return r.reads[index]
	}
	return nil
}

// HandleArm requires the rows of keys to be in memory. If it lacks a large value, or they
// exceed MaxBarrierReadBytes, the read has no rows on this shard.
func (r *Reader) HandleArm(request *env.Request, keys []string) {
	if r.Options.DisableBarrierReads || len(r.reads) >= maxBarrierReadCount || r.findRead(request) != nil {
		r.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return
	}
	deferralTimeout := max(readDeferralVoteCount*r.peers.GetVoteDelay(), minReadDeferralTimeout)
	b := r.barriers.ArmBarrier(request, r.log.GetClock()+ReadBarrierDistance, deferralTimeout)
	if b == nil {
		return
	}
	read := &barrierRead{barrier: b, deadline: r.Now + min(request.Timeout, maxBarrierReadLifetime)}
	if len(keys) > 0 {
		read.undoLogs = make(map[*lock.Entry]*[]undoRecord, len(keys))
	}
	for _, key := range keys {
		entry := r.locks.PinKey(key)
		entry.BarrierReadCount++
		read.entries, read.undoLogs[entry] = append(read.entries, entry), new([]undoRecord)
		isInMemory := r.locks.KeepFullRow(entry)
		if r.addBytes(read, rowOverheadBytes+len(r.locks.GetRow(entry).Value)); read.byteCount > MaxBarrierReadBytes || !isInMemory {
			r.releaseRows(read)
			break
		}
	}
	r.reads = append(r.reads, read)
	r.enforceTotalBytes()
	r.barriers.SendArmResponse(request.ReplyTo, b)
}

func (r *Reader) addBytes(read *barrierRead, byteCount int) {
	read.byteCount += byteCount
	r.totalBytes += byteCount
}

// enforceTotalBytes discards the rows of the largest reads first, so that they cannot exclude small ones.
func (r *Reader) enforceTotalBytes() {
	for r.totalBytes > maxTotalBarrierReadBytes {
		r.refuseRows(slices.MaxFunc(r.reads, func(a, b *barrierRead) int { return a.byteCount - b.byteCount }), kv.RefusalOverloaded)
	}
}

// HandleRead waits for the attempts that may commit at or below the timestamp. Every later vote
// of this shard, and every other decision, is above it.
func (r *Reader) HandleRead(request *env.Request) {
	read := r.findRead(request)
	if read == nil || read.barrier.state == barrierArmed || read.isReading || read.entries == nil {
		r.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
		return
	}
	read.isReading, read.replyTo, read.deadline = true, request.ReplyTo, r.Now+min(request.Timeout, maxBarrierReadLifetime)
	read.writers = r.manager.ListRowWriters(read.entries, read.barrier.timestamp)
}

// DiscardOwnedRead discards the read of the request's owner, if it has one.
func (r *Reader) DiscardOwnedRead(request *env.Request) {
	if read := r.findRead(request); read != nil {
		r.removeRead(read, kv.RefusalConflict)
	}
}

// ObserveWrite is called before each write to an entry with a BarrierReadCount.
func (r *Reader) ObserveWrite(entry *lock.Entry, write lock.Write, timestamp uint64) {
	var record undoRecord
	byteCount := undoRecordBytes
	for _, read := range r.reads {
		if timestamp <= read.barrier.timestamp {
			continue
		}
		undoLog := read.undoLogs[entry]
		if undoLog == nil {
			continue
		}
		if record.timestamp == 0 {
			if record = newUndoRecord(r.locks.GetRow(entry), write, timestamp); record.previousRow != nil {
				byteCount += rowOverheadBytes + len(record.previousRow.Value)
			}
			for index := range record.bitOperations {
				byteCount += operationOverheadBytes + len(record.bitOperations[index].Value)
			}
		}
		*undoLog = append(*undoLog, record)
		if r.addBytes(read, byteCount); read.byteCount > MaxBarrierReadBytes {
			r.refuseRows(read, kv.RefusalOverloaded)
		}
	}
	r.enforceTotalBytes()
}

func newUndoRecord(row *kv.Row, write lock.Write, timestamp uint64) undoRecord {
	if delta, deltaCount := write.GetDelta(); deltaCount > 0 {
		record := undoRecord{timestamp: timestamp, delta: delta, deltaCount: deltaCount, previousDeltaCount: row.Version.DeltaCount, bitOperations: write.CopyBitOperations()}
		if record.bitOperations == nil || !mutation.IsActive("barrier-read-restores-row-before-claim") {
			return record
		}
	}
	previousRow := *row
	previousRow.Value = bytes.Clone(row.Value)
	return undoRecord{timestamp: timestamp, previousRow: &previousRow}
}

// rewindRow reverses the writes above the timestamp. Only deltas are applied out of timestamp order,
// and they commute.
func (read *barrierRead) rewindRow(entry *lock.Entry, row kv.Row) kv.Row {
	isValueShared := true
	for _, record := range slices.Backward(*read.undoLogs[entry]) {
		switch {
		case record.timestamp <= read.barrier.timestamp:
		case record.previousRow != nil:
			if !mutation.IsActive("barrier-read-keeps-later-put") {
				row, isValueShared = *record.previousRow, true
			}
		default:
			if !mutation.IsActive("barrier-read-keeps-later-delta") {
				row.Counter -= record.delta
			}
			for index := range record.bitOperations {
				if isValueShared {
					row.Value, isValueShared = bytes.Clone(row.Value), false
				}
				bits := record.bitOperations[index].GetBits()
				bits.ToggleUnits(row.Value)
			}
			row.Version.DeltaCount = lock.UndoDeltaCount(row.Version.DeltaCount, record.deltaCount, record.previousDeltaCount)
		}
	}
	return row
}

func (r *Reader) sendRows(read *barrierRead) {
	response, byteCount := wire.Response{Fetched: make([]lock.FetchedRow, len(read.entries))}, 0
	lastDecisionBatch := uint64(0)
	for index, entry := range read.entries {
		lastDecisionBatch = max(lastDecisionBatch, entry.DecisionBatch)
		response.Fetched[index].Row = read.rewindRow(entry, *r.locks.GetRow(entry))
		byteCount += len(response.Fetched[index].Row.Value)
	}
	if byteCount > MaxBarrierReadBytes || !r.log.AcceptsAnswer(read.replyTo.Client, byteCount) {
		r.refuseRows(read, kv.RefusalOverloaded)
		return
	}
	r.Counters.BarrierReads++
	areDecisionsDurable := r.log.IsApplied(lastDecisionBatch) || mutation.IsActive("barrier-read-reveals-an-unlogged-decision")
	if areDecisionsDurable && (r.manager.AreAbortsDurable() || mutation.IsActive("barrier-read-trusts-an-abort")) {
		r.SendResponse(read.replyTo, &response)
	} else {
		// An own decision can follow the batch of the release, if another barrier has deferred it.
		// An abort, too, is certain only once its batch is applied:
		//  1. A branch is prepared here, and the barrier is released. This leader is then deposed.
		//  2. The next leader applies the branch's commit, and the coordinator forgets it.
		//  3. This leader asks, and is told to abort. Its rows lack the commit.
		client, payload := read.replyTo.Client, bytes.Clone(r.EncodeResponse(read.replyTo, &response))
		r.log.RunAfterBatch(read.replyTo, func() { r.Sender.Send(client, payload) })
	}
	r.releaseRows(read)
}

// refuseRows ends the read of this shard's rows. The barrier stays valid for the other shards.
func (r *Reader) refuseRows(read *barrierRead, reason kv.RefusalReason) {
	if read.isReading {
		r.SendRefusal(read.replyTo, reason, 0)
	}
	r.releaseRows(read)
}

func (r *Reader) releaseRows(read *barrierRead) {
	for _, entry := range read.entries {
		entry.BarrierReadCount--
		r.locks.UnpinEntry(entry)
	}
	r.addBytes(read, -read.byteCount)
	read.entries, read.undoLogs, read.writers, read.isReading = nil, nil, nil, false
}

func (r *Reader) removeRead(read *barrierRead, reason kv.RefusalReason) {
	r.refuseRows(read, reason)
	r.reads = slices.DeleteFunc(r.reads, func(other *barrierRead) bool { return other == read })
	r.barriers.AbandonBarrier(read.barrier)
}

// AdvanceReads answers the reads whose writers have finished, and removes those that are complete or have timed out.
func (r *Reader) AdvanceReads() {
	for _, read := range slices.Backward(r.reads) {
		if refusal := r.manager.RemoveFinished(&read.writers); refusal != kv.RefusalNone {
			r.refuseRows(read, refusal)
		} else if read.isReading && len(read.writers) == 0 {
			r.sendRows(read)
		}
		if state := read.barrier.state; state == barrierReleased && read.entries == nil || state == barrierAbandoned || r.Now >= read.deadline {
			r.removeRead(read, kv.RefusalTimeout)
		}
	}
}

// GetNextDeadline returns the time at which the next read expires.
func (r *Reader) GetNextDeadline() time.Duration {
	next := env.Never
	for _, read := range r.reads {
		next = min(next, read.deadline)
	}
	return next
}

// StepDown sends the clients of waiting reads to the next leader.
func (r *Reader) StepDown() {
	for _, read := range r.reads {
		if read.isReading {
			r.SendNotLeader(read.replyTo)
		}
	}
}
