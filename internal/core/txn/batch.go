package txn

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// sealBytes is the size at which the open batch is closed after the current transaction.
	sealBytes = 1 << 20
	// lazyFlushDelay is how long records that no client waits for stay in the open batch, so that
	// they share a sync with the next request.
	lazyFlushDelay = 20 * time.Millisecond
	// estimatedRowOverheadBytes approximates a row record without its key and value.
	estimatedRowOverheadBytes = 24
)

// batch is one log entry under construction or in flight, with everything that waits for it.
type batch struct {
	sequence uint64
	// data is the encoded entry. Its header and rows are written when the batch is sealed.
	data []byte
	// entries are the pinned lock entries that the batch writes, each once.
	entries  []*lock.Entry
	rowBytes int
	// messages holds address and payload pairs, and pages the scans, that wait for the batch.
	messages []byte
	pages    []*pageRequest
	// arrivalTimes are those of the transactions that the batch decides.
	arrivalTimes []time.Duration
	// dueTime is when the batch must be proposed, or never while it is empty.
	dueTime time.Duration
}

func (b *batch) exceedsAnswerLimit() bool { return len(b.messages) > maxHeldAnswerBytes }

// batchLog is the leader's sequence of unapplied batches.
type batchLog struct {
	open *batch
	// sealed is in order, and its first takenCount batches have been proposed.
	sealed     []*batch
	takenCount int
	pool       pool.Pool[batch]
	// freeSlots are the empty slots below slotCount, once all batches are applied.
	freeSlots []recordSlot
	slotCount recordSlot
}

func (log *batchLog) openBatch(sequence uint64) {
	b := log.pool.Get()
	*b = batch{
		sequence: sequence, dueTime: never,
		data: appendBatchHeader(b.data[:0], 0, 0, 0), entries: b.entries[:0], messages: b.messages[:0], arrivalTimes: b.arrivalTimes[:0],
	}
	log.open = b
}

func (log *batchLog) isDue(now time.Duration) bool {
	return len(log.sealed) > log.takenCount || log.open.dueTime <= now
}

// isApplied reports whether the batch with this sequence number has been applied.
func (log *batchLog) isApplied(sequence uint64) bool {
	return sequence < log.open.sequence-uint64(len(log.sealed))
}

func (l *leader) scheduleBatch(delay time.Duration) {
	l.log.open.dueTime = min(l.log.open.dueTime, l.now+delay)
}

// logRecord adds a prepare or decision record to the open batch.
func (l *leader) logRecord(kind recordKind, body []byte) recordSlot {
	log := &l.log
	slot := log.slotCount
	if last := len(log.freeSlots) - 1; last >= 0 {
		slot, log.freeSlots = log.freeSlots[last], log.freeSlots[:last]
	} else {
		log.slotCount++
	}
	log.open.data = appendRecord(log.open.data, kind, slot, body)
	l.scheduleBatch(lazyFlushDelay)
	return slot
}

func (l *leader) forgetRecord(slot recordSlot) {
	log := &l.log
	if log.freeSlots = append(log.freeSlots, slot); len(log.freeSlots) == int(log.slotCount) {
		// Starting again from 0 keeps the slots in use close together after a burst.
		log.freeSlots, log.slotCount = log.freeSlots[:0], 0
	}
	log.open.data = appendRecord(log.open.data, recordForget, slot, nil)
	l.scheduleBatch(lazyFlushDelay)
}

// logRow adds the entry's row to the open batch. All writes of a batch to one row become one record.
func (l *leader) logRow(entry *lock.Entry) {
	open := l.log.open
	if entry.WriteBatch != open.sequence {
		entry.WriteBatch = open.sequence
		l.locks.Pin(entry)
		open.entries = append(open.entries, entry)
		open.rowBytes += len(entry.Key) + estimatedRowOverheadBytes
	}
	l.scheduleBatch(lazyFlushDelay)
}

// sendAfterBatch sends payload once the open batch is applied, and proposes that within delay.
func (l *leader) sendAfterBatch(to wire.Address, payload []byte, delay time.Duration) {
	open := l.log.open
	open.messages = codec.AppendBytes(codec.AppendUint(open.messages, uint64(to)), payload)
	l.scheduleBatch(delay)
}

// sealIfFull closes a large open batch. It is called only between transactions, because the rows
// and records of one transaction must be in one entry.
func (l *leader) sealIfFull() {
	if open := l.log.open; len(open.data)+open.rowBytes >= sealBytes {
		l.sealBatch()
	}
}

func (l *leader) sealBatch() {
	b := l.log.open
	for _, entry := range b.entries {
		row := l.locks.GetRow(entry)
		if !row.Exists() {
			b.data = codec.AppendBytes(append(b.data, byte(recordDeleteRow)), entry.Key)
			continue
		}
		l.rowScratch = appendStoredValue(l.rowScratch[:0], entry.Key, row)
		b.data = codec.AppendBytes(codec.AppendBytes(append(b.data, byte(recordPutRow)), entry.Key), l.rowScratch)
	}
	appendBatchHeader(b.data[:0], l.term, b.sequence, l.clock)
	l.log.sealed = append(l.log.sealed, b)
	l.log.openBatch(b.sequence + 1)
}

func (l *leader) takeBatch() []byte {
	if len(l.log.sealed) == l.log.takenCount {
		l.sealBatch()
	}
	b := l.log.sealed[l.log.takenCount]
	l.log.takenCount++
	l.counters.Batches++
	return b.data
}

// finishBatch releases what waited for the oldest batch, which has just been applied.
func (l *leader) finishBatch(term, sequence uint64) {
	if term != l.term || l.log.takenCount == 0 || l.log.sealed[0].sequence != sequence {
		panic(fmt.Sprintf("leader of term %d with %d proposed batches applied batch %d of term %d", l.term, l.log.takenCount, sequence, term))
	}
	b := l.log.sealed[0]
	l.log.sealed = append(l.log.sealed[:0], l.log.sealed[1:]...)
	l.log.takenCount--
	b.visitMessages(l.sender.Send)
	for _, arrivalTime := range b.arrivalTimes {
		l.commitLatency.Record(l.now - arrivalTime)
	}
	for _, entry := range b.entries {
		l.locks.Unpin(entry)
	}
	for _, page := range b.pages {
		l.answerPage(page)
	}
	if cap(b.data)+cap(b.messages) < sealBytes {
		l.log.pool.Put(b)
	}
}

func (b *batch) visitMessages(visit func(to wire.Address, payload []byte)) {
	for r := codec.NewReader(b.messages); r.HasMore(); {
		visit(wire.Address(r.ReadUint()), r.ReadBytes())
	}
}
