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
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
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
// them. It takes no lock, so no writer waits for the writers that a read waits for. Its client obtains
// the timestamp from the Runner.
type Reader struct {
	*env.Environment
	peers   *peer.Table
	locks   *lock.Table
	log     *batchlog.Log
	manager *commit.Manager

	reads []*barrierRead
	// totalBytes is the sum of their byteCount.
	totalBytes int
	// writersMessage is reused.
	writersMessage protocol.WritersMessage
}

// NewReader returns a reader without reads.
func NewReader(e *env.Environment, peers *peer.Table, locks *lock.Table, log *batchlog.Log, manager *commit.Manager) *Reader {
	return &Reader{Environment: e, peers: peers, locks: locks, log: log, manager: manager}
}

// barrierRead exists only in this leader's memory.
type barrierRead struct {
	client   wire.Address
	owner    lock.Owner
	deadline time.Duration
	// startClock is the clock when the read was armed. timestamp is 0 until the request for the rows, which replyTo names.
	startClock, timestamp uint64
	replyTo               env.ReplyAddress

	// entries are pinned, in the order of the request's keys. They are nil once the read has exceeded a limit.
	entries []*lock.Entry
	// undoLogs has, for each of entries, the writes since startClock in the order of their application.
	undoLogs   map[*lock.Entry]*[]undoRecord
	byteCount  int
	hasQueried bool
	writers    commit.WriterList
}

// undoRecord reverses one write, or consecutive additions that are on the same side of every barrier.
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
	isOwned := func(read *barrierRead) bool {
		return read.owner == request.Owner && read.client == request.ReplyTo.Client
	}
	if index := slices.IndexFunc(r.reads, isOwned); index >= 0 {
		return r.reads[index]
	}
	return nil
}

// HandleArm requires the rows of keys to be in memory. It refuses the read if it lacks a large value, or they exceed MaxBarrierReadBytes.
func (r *Reader) HandleArm(request *env.Request, keys []string) {
	if r.Options.DisableBarrierReads || len(r.reads) >= maxBarrierReadCount || r.findRead(request) != nil {
		r.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return
	}
	read := &barrierRead{
		client: request.ReplyTo.Client, owner: request.Owner, deadline: r.Now + maxBarrierReadLifetime,
		startClock: r.log.GetClock(), undoLogs: make(map[*lock.Entry]*[]undoRecord, len(keys)),
	}
	for _, key := range keys {
		entry := r.locks.PinKey(key)
		entry.BarrierReadCount++
		read.entries, read.undoLogs[entry] = append(read.entries, entry), new([]undoRecord)
		isInMemory := r.locks.KeepFullRow(entry)
		if r.addBytes(read, rowOverheadBytes+len(r.locks.GetRow(entry).Value)); read.byteCount > MaxBarrierReadBytes || !isInMemory {
			r.releaseRows(read)
			r.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
			return
		}
	}
	r.reads = append(r.reads, read)
	r.enforceTotalBytes()
	r.SendResponse(request.ReplyTo, &wire.Response{})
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

// HandleRead waits for the attempts that may commit at or below timestamp. Every later vote of this shard, and every other
// decision, is above it. A read that was armed after the barrier may lack the undo record of a write above it.
func (r *Reader) HandleRead(request *env.Request, timestamp uint64) {
	read := r.findRead(request)
	switch {
	case read == nil || read.timestamp != 0:
		r.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
	case read.entries == nil:
		r.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		r.removeRead(read, kv.RefusalOverloaded)
	case timestamp == 0 || !IsValidTimestamp(timestamp) || timestamp > r.log.GetClock() ||
		timestamp < read.startClock && !mutation.IsActive("barrier-read-is-armed-late"):
		r.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
		r.removeRead(read, kv.RefusalConflict)
	default:
		read.timestamp, read.replyTo, read.deadline = timestamp, request.ReplyTo, r.Now+min(request.Timeout, maxBarrierReadLifetime)
		read.writers = r.manager.ListRowWriters(read.entries, timestamp)
	}
}

// RefuseFrozenRows ends the reads that would delay the release of a frozen slot.
func (r *Reader) RefuseFrozenRows() {
	for _, read := range slices.Backward(r.reads) {
		if slices.ContainsFunc(read.entries, func(entry *lock.Entry) bool { return !r.IsOwnKey(entry.Key) }) {
			r.removeRead(read, kv.RefusalConflict)
		}
	}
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
		if timestamp <= max(read.startClock, read.timestamp) {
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
		if last := len(*undoLog) - 1; last >= 0 && (*undoLog)[last].mergeRecord(&record) {
			continue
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

func (record *undoRecord) isAddition() bool {
	return record.previousRow == nil && record.bitOperations == nil
}

// mergeRecord makes record reverse the write of next too, if it can.
func (record *undoRecord) mergeRecord(next *undoRecord) (isMerged bool) {
	isSameSide := record.timestamp/wire.BarrierAlignment == next.timestamp/wire.BarrierAlignment || mutation.IsActive("undo-record-spans-a-barrier")
	if isMerged = isSameSide && record.isAddition() && next.isAddition(); isMerged {
		record.delta, record.deltaCount = record.delta+next.delta, record.deltaCount+next.deltaCount
	}
	return isMerged
}

// rewindRow reverses the writes above the timestamp. Only deltas are applied out of timestamp order,
// and they commute.
func (read *barrierRead) rewindRow(entry *lock.Entry, row kv.Row) kv.Row {
	isValueShared := true
	for _, record := range slices.Backward(*read.undoLogs[entry]) {
		switch {
		case record.timestamp <= read.timestamp:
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
	if mutation.IsActive("barrier-read-reveals-an-unlogged-decision") {
		lastDecisionBatch = 0
	}
	// A deposed leader's rows are correct too, up to the timestamp at which its successors have begun.
	isReserved := r.log.IsReserved(read.timestamp) || mutation.IsActive("barrier-read-exceeds-the-reserved-timestamps")
	if isReserved && r.log.IsApplied(lastDecisionBatch) && (r.manager.AreAbortsDurable() || mutation.IsActive("barrier-read-trusts-an-abort")) {
		r.SendResponse(read.replyTo, &response)
	} else {
		// An abort is certain only on the current leader:
		//  1. A branch is prepared here, and the barrier is released. This leader is then deposed.
		//  2. The next leader applies the branch's commit, and the coordinator forgets it.
		//  3. This leader asks, and is told to abort. Its rows lack the commit.
		client, payload := read.replyTo.Client, bytes.Clone(r.EncodeResponse(read.replyTo, &response))
		r.log.RunAfterConfirmation(read.replyTo, lastDecisionBatch, func() { r.Sender.Send(client, payload) })
	}
	r.releaseRows(read)
}

// refuseRows leaves a read that has no request for its rows yet in reads, so that this request is refused too.
func (r *Reader) refuseRows(read *barrierRead, reason kv.RefusalReason) {
	if read.isWaiting() {
		r.SendRefusal(read.replyTo, reason, 0)
	}
	r.releaseRows(read)
}

// isWaiting reports whether the request that replyTo names waits for writers.
func (read *barrierRead) isWaiting() bool { return read.timestamp != 0 && read.entries != nil }

func (r *Reader) releaseRows(read *barrierRead) {
	for _, entry := range read.entries {
		entry.BarrierReadCount--
		r.locks.UnpinEntry(entry)
	}
	r.addBytes(read, -read.byteCount)
	read.entries, read.undoLogs, read.writers = nil, nil, nil
}

func (r *Reader) removeRead(read *barrierRead, reason kv.RefusalReason) {
	r.refuseRows(read, reason)
	r.reads = slices.DeleteFunc(r.reads, func(other *barrierRead) bool { return other == read })
}

// AdvanceReads answers the reads whose writers have finished, and removes those that are complete or have timed out.
func (r *Reader) AdvanceReads() {
	for _, read := range slices.Backward(r.reads) {
		if refusal := r.manager.RemoveFinished(&read.writers); refusal != kv.RefusalNone {
			r.refuseRows(read, refusal)
		} else if read.isWaiting() && len(read.writers) == 0 {
			r.sendRows(read)
		} else if read.isWaiting() {
			r.queryWriters(read)
		}
		if read.timestamp != 0 && read.entries == nil || r.Now >= read.deadline {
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
		if read.isWaiting() {
			r.SendNotLeader(read.replyTo)
		}
	}
}
