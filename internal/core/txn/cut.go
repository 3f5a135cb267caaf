package txn

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxCutCount limits the backups that are armed or open on a shard, and separately the readers' cuts.
	maxCutCount = 4
	// armedCutTimeout limits the time from arming to capture, and openCutTimeout that between renewals.
	armedCutTimeout = 10 * time.Second
	openCutTimeout  = 30 * time.Second
	// maxPreservedBytes abandons a cut whose capture is too slow for the shard's write rate.
	maxPreservedBytes = 64 << 20
	// preservedRowOverheadBytes approximates the map entry of a preserved row.
	preservedRowOverheadBytes = 64
)

// cutTable is a leader's side of the cut protocol, which wire.MethodCutArm describes. A cut at
// timestamp S is the rows of all shards after exactly the transactions at or below S.
// A barrier on all keys makes those a prefix of the strict serial order.
type cutTable struct {
	*environment
	locks       *lock.Table
	log         *batchLog
	writer      *rowWriter
	participant *participant
	barriers    *barrierTable

	armedCuts []*armedCut
	// openCuts have an open record and no close record, once all batches are applied.
	openCuts     []openCut
	readerBudget readerCutBudget
}

// armedCut preserves the rows that change above its timestamp, until the transactions at or below
// it have all been applied. It exists only in this leader's memory.
type armedCut struct {
	timestamp uint64
	barrier   *barrier
	deadline  time.Duration

	// load, unless it is nil, reads the rows of the transactions that began before the cut was armed.
	// The arm request waits for it.
	load *cutLoad
	// isCapturing is set by the capture request, which waits for writers.
	isCapturing bool
	// replyTo names the request that waits.
	replyTo replyAddress
	writers writerList

	// preserved maps a key to its stored value at timestamp, or to nil if it was absent.
	preserved      map[string][]byte
	preservedBytes int
	// hasLostRow is true if a row was overwritten while only the disk had it. The cut is then abandoned.
	hasLostRow bool
}

func (c *armedCut) hasWaitingRequest() bool { return c.isCapturing || c.load != nil }

// cutLoad is polled by advanceCuts.
type cutLoad struct {
	loadHandler
	locks  lock.Request
	isDone bool
}

func (l *cutLoad) HandleLoaded() { l.isDone = true }

type openCut struct {
	timestamp uint64
	// owner is zero after a change of leader.
	owner lock.Owner
	// A renewal moves deadline, but not past finalDeadline.
	deadline, finalDeadline time.Duration
}

func (t *cutTable) addOpenCut(timestamp uint64, owner lock.Owner) {
	cut := openCut{timestamp: timestamp, owner: owner, finalDeadline: never}
	if wire.IsReaderCut(timestamp) {
		cut.finalDeadline = t.now + kv.MaxSnapshotAge
	}
	cut.renewDeadline(t.now)
	t.openCuts = append(t.openCuts, cut)
}

func (c *openCut) renewDeadline(now time.Duration) {
	if c.deadline = now + openCutTimeout; wire.IsReaderCut(c.timestamp) {
		c.deadline = min(now+readerCutTimeout, c.finalDeadline)
	}
}

func (t *cutTable) restoreOpenCuts(timestamps []uint64) {
	for _, timestamp := range timestamps {
		t.addOpenCut(timestamp, lock.Owner{})
	}
}

func (t *cutTable) findArmedCut(timestamp uint64) *armedCut {
	if index := slices.IndexFunc(t.armedCuts, func(c *armedCut) bool { return c.timestamp == timestamp }); index >= 0 {
		return t.armedCuts[index]
	}
	return nil
}

func (t *cutTable) findOpenCut(timestamp uint64) (index int) {
	return slices.IndexFunc(t.openCuts, func(c openCut) bool { return c.timestamp == timestamp })
}

func (t *cutTable) handleArm(request *clientRequest) {
	switch timestamp := request.CutTimestamp; {
	case !isBarrierTimestamp(timestamp):
		t.sendInvalid(request.replyTo, fmt.Errorf("cut timestamp is %d, expected a multiple of %d up to %d", timestamp, wire.BarrierAlignment, maxBarrierTimestamp))
	case timestamp <= t.log.clock || t.findArmedCut(timestamp) != nil:
		t.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
	case t.countCuts(wire.IsReaderCut(timestamp)) >= maxCutCount:
		t.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
	case wire.IsReaderCut(timestamp):
		t.armReaderCut(request)
	default:
		t.armCut(request)
	}
}

// countCuts returns the number of armed and open cuts of one kind.
func (t *cutTable) countCuts(isReaderCut bool) (count int) {
	for _, cut := range t.armedCuts {
		if wire.IsReaderCut(cut.timestamp) == isReaderCut {
			count++
		}
	}
	for _, cut := range t.openCuts {
		if wire.IsReaderCut(cut.timestamp) == isReaderCut {
			count++
		}
	}
	return count
}

// armCut makes every transaction load the rows that it overwrites, which the cut may have to preserve.
func (t *cutTable) armCut(request *clientRequest) {
	b := t.barriers.armBarrier(request, request.CutTimestamp, request.DeferralTimeout)
	if b == nil {
		return
	}
	load := &cutLoad{}
	load.locks = lock.Request{Handler: load, ValueBudget: maxPreservedBytes}
	t.locks.BuildLoad(&load.locks, t.locks.ListPartialKeys())
	if load.isDone = t.locks.LoadCachedRows(&load.locks); !load.isDone {
		t.locks.BeginLoads(&load.locks)
	}
	t.armedCuts = append(t.armedCuts, &armedCut{
		timestamp: request.CutTimestamp, barrier: b, deadline: t.now + armedCutTimeout, preserved: map[string][]byte{}, load: load, replyTo: request.replyTo,
	})
	t.updateHooks()
}

func (t *cutTable) endLoad(cut *armedCut) {
	if cut.load != nil {
		t.locks.ReleaseRequest(&cut.load.locks)
		cut.load = nil
	}
}

// handleCapture follows the release of the barrier. Every later vote of this shard is above the cut, so only
// the attempts that already have a timestamp here can still commit at or below it.
func (t *cutTable) handleCapture(request *clientRequest) {
	switch cut := t.findArmedCut(request.CutTimestamp); {
	case cut != nil && cut.barrier.state == barrierReleased && cut.barrier.timestamp == cut.timestamp:
		t.endLoad(cut)
		cut.isCapturing, cut.replyTo = true, request.replyTo
		cut.writers = t.participant.listWriters(func(b *branch) bool { return b.voteTimestamp <= cut.timestamp })
		cut.writers = append(cut.writers, t.participant.coordinator.listOwnWriters(cut.timestamp)...)
	case t.findOpenCut(request.CutTimestamp) >= 0:
		t.log.respondAfterBatch(request.replyTo, &wire.Response{})
	default:
		t.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
	}
}

func (t *cutTable) handleRenew(request *clientRequest) {
	if index := t.findOpenCut(request.CutTimestamp); index >= 0 {
		t.openCuts[index].renewDeadline(t.now)
	}
	t.sendResponse(request.replyTo, &wire.Response{})
}

func (t *cutTable) handleClose(request *clientRequest) {
	mayClose := func(owner lock.Owner) bool { return request.Owner == lock.Owner{} || request.Owner == owner }
	if cut := t.findArmedCut(request.CutTimestamp); cut != nil && mayClose(cut.barrier.owner) {
		t.abandonCut(cut, kv.RefusalConflict)
	}
	if index := t.findOpenCut(request.CutTimestamp); index >= 0 && mayClose(t.openCuts[index].owner) {
		t.closeCut(index)
	}
	t.sendResponse(request.replyTo, &wire.Response{})
}

func (t *cutTable) closeCut(index int) {
	t.log.addStateRecord(appendCutClose(t.scratch[:0], t.openCuts[index].timestamp))
	t.openCuts = slices.Delete(t.openCuts, index, index+1)
}

func (t *cutTable) abandonCut(cut *armedCut, reason kv.RefusalReason) {
	if cut.hasWaitingRequest() {
		t.sendRefusal(cut.replyTo, reason, 0)
	}
	t.endLoad(cut)
	t.disarmCut(cut)
}

func (t *cutTable) disarmCut(cut *armedCut) {
	t.barriers.endBarrier(cut.barrier, barrierAbandoned)
	t.chargeDeferral(cut)
	t.armedCuts = slices.DeleteFunc(t.armedCuts, func(other *armedCut) bool { return other == cut })
	t.updateHooks()
}

// updateHooks makes the write observer and the loads of overwritten rows follow the armed cuts.
func (t *cutTable) updateHooks() {
	if len(t.armedCuts) > 0 {
		t.writer.observer = t
		t.locks.SetWriteBudget(kv.MaxReadBytes)
	} else {
		t.writer.observer = nil
		t.locks.SetWriteBudget(0)
	}
}

func (t *cutTable) observeWrite(entry *lock.Entry, write lock.Write, timestamp uint64) {
	for _, cut := range t.armedCuts {
		value, isPreserved := cut.preserved[entry.Key]
		switch {
		case timestamp > cut.timestamp && !isPreserved:
			key := strings.Clone(entry.Key)
			if row, isInMemory := t.locks.PeekFullRow(entry); !isInMemory {
				cut.hasLostRow = true
			} else if row.Exists() {
				value = appendStoredValue(nil, key, &row)
			}
			cut.preserved[key] = value
			cut.preservedBytes += len(key) + len(value) + preservedRowOverheadBytes
		case timestamp <= cut.timestamp && isPreserved && write != (lock.Write{}):
			// Deltas commute, so this one was decided after a delta with a later timestamp.
			row := mustDecodeStoredValue(entry.Key, value)
			write.ApplyTo(&row, timestamp)
			cut.preserved[strings.Clone(entry.Key)] = format.AppendRow(nil, &row)
		}
	}
}

// advanceCuts captures the cuts that are complete, and ends those that have timed out.
func (t *cutTable) advanceCuts() {
	for _, cut := range slices.Backward(t.armedCuts) {
		switch refusal := cut.writers.removeFinished(t.participant); {
		case refusal == kv.RefusalInDoubt:
			t.abandonCut(cut, refusal)
		case t.now >= cut.deadline || cut.barrier.state == barrierAbandoned:
			t.abandonCut(cut, kv.RefusalTimeout)
		case cut.preservedBytes > maxPreservedBytes:
			t.abandonCut(cut, kv.RefusalOverloaded)
		case cut.hasLostRow:
			t.abandonCut(cut, kv.RefusalConflict)
		case cut.load != nil && cut.load.isDone:
			t.endLoad(cut)
			t.barriers.sendArmResponse(cut.replyTo, cut.barrier)
		case cut.isCapturing && len(cut.writers) == 0:
			t.captureCut(cut)
		}
	}
	for index, cut := range slices.Backward(t.openCuts) {
		if t.now >= cut.deadline {
			t.closeCut(index)
		}
	}
}

// captureCut logs the preserved rows and the open record. A batch applies its rows after its records,
// so the open batch is sealed first: the view that the record opens then has every write so far.
func (t *cutTable) captureCut(cut *armedCut) {
	t.log.sealBatch()
	for _, key := range slices.Sorted(maps.Keys(cut.preserved)) {
		t.scratch = appendCutRow(t.scratch[:0], cut.timestamp, key, cut.preserved[key])
		t.log.addStateRecord(t.scratch)
		t.log.sealIfFull()
	}
	t.log.addStateRecord(appendCutOpen(t.scratch[:0], cut.timestamp, len(cut.preserved)))
	t.addOpenCut(cut.timestamp, cut.barrier.owner)
	t.log.respondAfterBatch(cut.replyTo, &wire.Response{})
	t.disarmCut(cut)
}

func (t *cutTable) stepDown() {
	for _, cut := range t.armedCuts {
		if cut.hasWaitingRequest() {
			t.sendNotLeader(cut.replyTo)
		}
	}
}
