package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// snapshotDistance separates a snapshot's threshold from the clock, so that no answer is held
	// before the client advances the clocks.
	snapshotDistance = 1 << 13
	// A snapshot delays an answer by at most twice the vote delay, within these limits.
	minSnapshotHoldTimeout, maxSnapshotHoldTimeout = 20 * time.Millisecond, 100 * time.Millisecond
	// These limits bound the memory of snapshots. maxSnapshotBytes applies to the rows and undo records
	// of each, and maxTotalSnapshotBytes to those of all.
	maxSnapshotLifetime   = time.Second
	maxSnapshotCount      = 512
	maxSnapshotBytes      = 1 << 20
	maxTotalSnapshotBytes = 16 << 20
	// undoRecordBytes approximates an undoRecord, and rowOverheadBytes a row without its value.
	undoRecordBytes, rowOverheadBytes = 32, 64
)

// snapshotTable is a leader's side of the snapshot read, which wire.MethodSnapshotArm describes. A
// snapshot is a cut of a few keys, and cutTable explains why it holds answers. It takes no lock, so
// no writer waits for the writers that the read waits for. See journal/snapshot-reads.md.
//
// A client sends each request once, so all answers for one snapshot come from one leader and term.
type snapshotTable struct {
	*environment
	peers       *peerTable
	locks       *lock.Table
	log         *batchLog
	participant *participant

	snapshots []*snapshot
	// totalBytes is the sum of their byteCount.
	totalBytes int
}

// snapshot exists only in this leader's memory.
type snapshot struct {
	client wire.Address
	owner  lock.Owner
	// timestamp is a lower bound until isAdvanced. Answers above it are held until isConfirmed.
	timestamp               uint64
	isAdvanced, isConfirmed bool
	deadline                time.Duration
	// holdDeadline is never until an answer is held for this snapshot.
	holdDeadline time.Duration

	// entries are pinned, in the order of the request's keys. They are nil once the rows are answered or refused.
	entries []*lock.Entry
	// undoLogs has, for each of entries, the writes above timestamp in the order of their application.
	undoLogs  map[*lock.Entry]*[]undoRecord
	byteCount int
	// isReading is true while the request that replyTo names waits for writers.
	isReading bool
	replyTo   replyAddress
	writers   writerList
}

// undoRecord reverses one write.
type undoRecord struct {
	timestamp uint64
	// previousRow is nil if the write only added deltaCount deltas with the sum delta.
	previousRow *kv.Row
	delta       int64
	deltaCount  uint64
}

func (t *snapshotTable) findSnapshot(request *clientRequest) *snapshot {
	for _, s := range t.snapshots {
		if s.owner == request.Owner && s.client == request.replyTo.client {
			return s
		}
	}
	return nil
}

// handleArm requires the rows of the request's keys to be in memory. If it lacks a large value, or they
// exceed maxSnapshotBytes, the snapshot has no rows on this shard.
func (t *snapshotTable) handleArm(request *clientRequest) {
	if t.options.DisableSnapshotReads || len(t.snapshots) >= maxSnapshotCount || t.findSnapshot(request) != nil {
		t.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
		return
	}
	if t.participant.coordinator.recoveries.isRecovering() {
		t.sendRefusal(request.replyTo, kv.RefusalUnavailable, 0)
		return
	}
	s := &snapshot{
		client: request.replyTo.client, owner: request.Owner, timestamp: t.log.clock + snapshotDistance,
		deadline: t.now + min(request.Timeout, maxSnapshotLifetime), holdDeadline: never,
	}
	if len(request.Keys) > 0 {
		s.undoLogs = make(map[*lock.Entry]*[]undoRecord, len(request.Keys))
	}
	for _, key := range request.Keys {
		entry := t.locks.PinKey(key)
		entry.SnapshotCount++
		s.entries, s.undoLogs[entry] = append(s.entries, entry), new([]undoRecord)
		isInMemory := t.locks.KeepFullRow(entry)
		if t.addBytes(s, rowOverheadBytes+len(t.locks.GetRow(entry).Value)); s.byteCount > maxSnapshotBytes || !isInMemory {
			t.releaseRows(s)
			break
		}
	}
	t.snapshots = append(t.snapshots, s)
	t.enforceTotalBytes()
	t.updateHold()
	t.sendResponse(request.replyTo, &wire.Response{Timestamp: s.timestamp, HoldTimeout: t.getHoldTimeout()})
}

func (t *snapshotTable) addBytes(s *snapshot, byteCount int) {
	s.byteCount += byteCount
	t.totalBytes += byteCount
}

// enforceTotalBytes discards the rows of the largest snapshots first, so that they cannot exclude small ones.
func (t *snapshotTable) enforceTotalBytes() {
	for t.totalBytes > maxTotalSnapshotBytes {
		t.refuseRows(slices.MaxFunc(t.snapshots, func(a, b *snapshot) int { return a.byteCount - b.byteCount }), kv.RefusalOverloaded)
	}
}

func (t *snapshotTable) getHoldTimeout() time.Duration {
	return min(max(2*t.peers.voteDelay, minSnapshotHoldTimeout), maxSnapshotHoldTimeout)
}

// handleAdvance fixes the timestamp. The request's MinTimestamp has already advanced the clock.
func (t *snapshotTable) handleAdvance(request *clientRequest) {
	s := t.findSnapshot(request)
	if s == nil || s.isAdvanced || request.MinTimestamp < s.timestamp || request.MinTimestamp%wire.SnapshotAlignment != 0 {
		t.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
		return
	}
	s.timestamp, s.isAdvanced = request.MinTimestamp, true
	t.updateHold()
	t.sendResponse(request.replyTo, &wire.Response{})
}

// handleRead waits for the branches and intents that voted at or below the timestamp. Every later vote
// of this shard, and every other decision, is above it.
func (t *snapshotTable) handleRead(request *clientRequest) {
	s := t.findSnapshot(request)
	if s == nil || !s.isAdvanced || s.isReading || s.entries == nil {
		t.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
		return
	}
	s.isReading, s.replyTo = true, request.replyTo
	for _, entry := range s.entries {
		for writer := range entry.ListWriters() {
			if b, isBranch := writer.Handler.(*branch); isBranch && b.voteTimestamp <= s.timestamp {
				s.writers = append(s.writers, b.id)
				b.recallBlock()
			} else if own, isOwn := writer.Handler.(*transaction); isOwn && own.mayCommitBy(s.timestamp) {
				s.writers = append(s.writers, own.id)
			}
		}
	}
}

// handleConfirm releases the held answers. Its batch makes the clock and this leader's own decisions
// durable, and proves that no other leader has answered or voted since the snapshot was armed.
func (t *snapshotTable) handleConfirm(request *clientRequest) {
	s, replyTo := t.findSnapshot(request), request.replyTo
	if s == nil || !s.isAdvanced {
		t.sendRefusal(replyTo, kv.RefusalConflict, 0)
		return
	}
	s.isConfirmed = true
	t.updateHold()
	t.log.runAfterBatch(replyTo, func() { t.sendResponse(replyTo, &wire.Response{}) })
}

// handleRelease discards the snapshot of the request's owner, if it has one.
func (t *snapshotTable) handleRelease(request *clientRequest) {
	if s := t.findSnapshot(request); s != nil {
		t.removeSnapshot(s, kv.RefusalConflict)
	}
}

// observeWrite is called before each write to an entry with a SnapshotCount.
func (t *snapshotTable) observeWrite(entry *lock.Entry, write lock.Write, timestamp uint64) {
	var record undoRecord
	byteCount := undoRecordBytes
	for _, s := range t.snapshots {
		if timestamp <= s.timestamp {
			continue
		}
		undoLog := s.undoLogs[entry]
		if undoLog == nil {
			continue
		}
		if record.timestamp == 0 {
			if record = newUndoRecord(t.locks.GetRow(entry), write, timestamp); record.previousRow != nil {
				byteCount += rowOverheadBytes + len(record.previousRow.Value)
			}
		}
		*undoLog = append(*undoLog, record)
		if t.addBytes(s, byteCount); s.byteCount > maxSnapshotBytes {
			t.refuseRows(s, kv.RefusalOverloaded)
		}
	}
	t.enforceTotalBytes()
}

func newUndoRecord(row *kv.Row, write lock.Write, timestamp uint64) undoRecord {
	if delta, deltaCount := write.GetDelta(); deltaCount > 0 {
		return undoRecord{timestamp: timestamp, delta: delta, deltaCount: deltaCount}
	}
	previousRow := *row
	previousRow.Value = bytes.Clone(row.Value)
	return undoRecord{timestamp: timestamp, previousRow: &previousRow}
}

// rewindRow reverses the writes above the timestamp. Only deltas are applied out of timestamp order,
// and they commute.
func (s *snapshot) rewindRow(entry *lock.Entry, row kv.Row) kv.Row {
	for _, record := range slices.Backward(*s.undoLogs[entry]) {
		switch {
		case record.timestamp <= s.timestamp:
		case record.previousRow != nil:
			row = *record.previousRow
		default:
			row.Counter -= record.delta
			row.Version.DeltaCount -= record.deltaCount
		}
	}
	return row
}

func (t *snapshotTable) sendRows(s *snapshot) {
	response, byteCount := wire.Response{Fetched: make([]lock.FetchedRow, len(s.entries))}, 0
	for index, entry := range s.entries {
		response.Fetched[index].Row = s.rewindRow(entry, *t.locks.GetRow(entry))
		byteCount += len(response.Fetched[index].Row.Value)
	}
	if byteCount > maxSnapshotBytes || !t.log.acceptsAnswer(s.client, byteCount) {
		t.refuseRows(s, kv.RefusalOverloaded)
		return
	}
	t.counters.SnapshotReads++
	if t.log.isApplied(t.participant.lastAbortBatch) {
		t.sendResponse(s.replyTo, &response)
	} else {
		// An abort is certain only once its batch is applied:
		//  1. A branch is prepared here, and the snapshot is confirmed. This leader is then deposed.
		//  2. The next leader applies the branch's commit, and the coordinator forgets it.
		//  3. This leader asks, and is told to abort. Its rows lack the commit.
		client, payload := s.replyTo.client, bytes.Clone(t.encodeResponse(s.replyTo, &response))
		t.log.runAfterBatch(s.replyTo, func() { t.sender.Send(client, payload) })
	}
	t.releaseRows(s)
}

// refuseRows ends the read of this shard's rows. The snapshot stays valid for the other shards.
func (t *snapshotTable) refuseRows(s *snapshot, reason kv.RefusalReason) {
	if s.isReading {
		t.sendRefusal(s.replyTo, reason, 0)
	}
	t.releaseRows(s)
}

func (t *snapshotTable) releaseRows(s *snapshot) {
	for _, entry := range s.entries {
		entry.SnapshotCount--
		t.locks.UnpinEntry(entry)
	}
	t.addBytes(s, -s.byteCount)
	s.entries, s.undoLogs, s.writers, s.isReading = nil, nil, nil, false
}

func (t *snapshotTable) removeSnapshot(s *snapshot, reason kv.RefusalReason) {
	t.refuseRows(s, reason)
	t.snapshots = slices.DeleteFunc(t.snapshots, func(other *snapshot) bool { return other == s })
	t.updateHold()
}

func (t *snapshotTable) updateHold() {
	holdTimestamp := uint64(noHoldTimestamp)
	for _, s := range t.snapshots {
		if !s.isConfirmed {
			holdTimestamp = min(holdTimestamp, s.timestamp)
		}
	}
	t.log.hold.setSnapshotTimestamp(holdTimestamp)
}

// advanceSnapshots answers the reads whose writers have finished, and removes the snapshots that are
// complete or have timed out.
func (t *snapshotTable) advanceSnapshots() {
	for _, s := range slices.Backward(t.snapshots) {
		if refusal := s.writers.removeFinished(t.participant); refusal != kv.RefusalNone {
			t.refuseRows(s, refusal)
		} else if s.isReading && len(s.writers) == 0 {
			t.sendRows(s)
		}
		if s.isConfirmed {
			s.holdDeadline = never
		} else if t.log.hold.isHoldingAbove(s.timestamp) {
			s.holdDeadline = min(s.holdDeadline, t.now+t.getHoldTimeout())
		}
		if s.isConfirmed && s.entries == nil || t.now >= min(s.deadline, s.holdDeadline) {
			t.removeSnapshot(s, kv.RefusalTimeout)
		}
	}
}

func (t *snapshotTable) getNextDeadline() time.Duration {
	next := never
	for _, s := range t.snapshots {
		next = min(next, s.deadline, s.holdDeadline)
	}
	return next
}

// stepDown sends the held answers, whose batches are applied. No confirmation can follow from this leader.
func (t *snapshotTable) stepDown() {
	for _, s := range t.snapshots {
		if s.isReading {
			t.sendNotLeader(s.replyTo)
		}
	}
	t.log.hold.setSnapshotTimestamp(noHoldTimestamp)
}
