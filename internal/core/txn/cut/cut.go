// Package cut keeps all rows as of one timestamp readable on every replica, for backups and snapshots.
package cut

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/barrier"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// MaxCutCount limits the backups that are armed or open on a shard, and separately the readers' cuts.
	MaxCutCount = 4
	// armedCutTimeout limits the time from arming to capture.
	armedCutTimeout = 10 * time.Second
	// OpenCutTimeout limits the time between renewals.
	OpenCutTimeout = 30 * time.Second
	// maxPreservedBytes abandons a cut whose capture is too slow for the shard's write rate.
	maxPreservedBytes = 64 << 20
	// minPause is far above the time between two iterations of a running leader. No renewal can arrive in a pause, so it is no idle time.
	minPause = 2 * time.Second
	// preservedRowOverheadBytes approximates the map entry of a preserved row.
	preservedRowOverheadBytes = 64
)

// Table is a leader's side of the cut protocol, which wire.CutArmRequest describes. A cut at
// timestamp S is the rows of all shards after exactly the transactions at or below S.
// A barrier on all keys makes those a prefix of the strict serial order.
type Table struct {
	*env.Environment
	locks    *lock.Table
	log      *batchlog.Log
	peers    *peer.Table
	manager  *commit.Manager
	barriers *barrier.Table

	armedCuts []*armedCut
	// openCuts have an open record and no close record, once all batches are applied.
	openCuts     []openCut
	readerBudget readerCutBudget
	// advanceTime is that of the last AdvanceCuts.
	advanceTime time.Duration
}

// NewTable returns the table of a leader that begins its term with the open cuts of views.
func NewTable(e *env.Environment, peers *peer.Table, locks *lock.Table, log *batchlog.Log, manager *commit.Manager, barriers *barrier.Table, views *ViewTable) *Table {
	t := &Table{Environment: e, peers: peers, locks: locks, log: log, manager: manager, barriers: barriers, advanceTime: e.Now}
	for _, timestamp := range *views.open {
		// Without a view this replica does not know the cut's age. The replicas that serve the cut enforce the limit.
		openTime := t.Now
		if view := views.views[timestamp]; view != nil {
			openTime = view.openTime
		}
		t.addOpenCut(timestamp, lock.Owner{}, openTime)
	}
	return t
}

// HasArmedCuts reports whether a cut waits for its capture.
func (t *Table) HasArmedCuts() bool { return len(t.armedCuts) > 0 }

// HasOpenCuts reports whether a cut is captured and not closed.
func (t *Table) HasOpenCuts() bool { return len(t.openCuts) > 0 }

// armedCut preserves the rows that change above its timestamp, until the transactions at or below
// it have all been applied. It exists only in this leader's memory.
type armedCut struct {
	timestamp uint64
	barrier   *barrier.Barrier
	deadline  time.Duration
	// shardMap is that of the arm request, and ownedSlots is this shard's part of it.
	shardMap   *keyspace.Map
	ownedSlots *keyspace.SlotSet

	// load, unless it is nil, reads the rows of the transactions that began before the cut was armed.
	// The arm request waits for it.
	load *cutLoad
	// isMovable is true while MoveCut may raise timestamp. advanceRequest, unless it is nil, then waits for the clock.
	isMovable      bool
	advanceRequest *env.Request
	// highestUsedTimestamp is the highest of the writes and of the captured cuts since this cut was armed.
	highestUsedTimestamp uint64
	// isCapturing is set by the capture request, which waits for writers.
	isCapturing bool
	// replyTo names the request that waits.
	replyTo env.ReplyAddress
	writers commit.WriterList

	// preserved maps a key to its stored value at timestamp, or to nil if it was absent.
	preserved      map[string][]byte
	preservedBytes int
	// hasLostRow is true if a row was overwritten while only the disk had it. The cut is then abandoned.
	hasLostRow bool
}

func (c *armedCut) hasWaitingRequest() bool {
	return c.isCapturing || c.load != nil || c.advanceRequest != nil
}

// cutLoad is polled by AdvanceCuts.
type cutLoad struct {
	read.LoadHandler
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

func (t *Table) addOpenCut(timestamp uint64, owner lock.Owner, openTime time.Duration) {
	cut := openCut{timestamp: timestamp, owner: owner, finalDeadline: computeFinalDeadline(timestamp, openTime)}
	cut.renewDeadline(t.Now)
	t.openCuts = append(t.openCuts, cut)
}

func (c *openCut) renewDeadline(now time.Duration) {
	if c.deadline = now + OpenCutTimeout; wire.IsReaderCut(c.timestamp) {
		c.deadline = min(now+readerCutTimeout, c.finalDeadline)
	}
}

func (t *Table) findArmedCut(timestamp uint64) *armedCut {
	if index := slices.IndexFunc(t.armedCuts, func(c *armedCut) bool { return c.timestamp == timestamp }); index >= 0 {
		return t.armedCuts[index]
	}
	return nil
}

func (t *Table) findOpenCut(timestamp uint64) (index int) {
	return slices.IndexFunc(t.openCuts, func(c openCut) bool { return c.timestamp == timestamp })
}

// HandleArm arms a cut and its barrier.
func (t *Table) HandleArm(request *env.Request, arm *wire.CutArmRequest) {
	if clock := t.log.GetClock(); isMovableCut(arm) && arm.CutTimestamp <= clock {
		arm.CutTimestamp += ((clock-arm.CutTimestamp)/wire.ReaderCutStep + 1) * wire.ReaderCutStep
	}
	switch timestamp := arm.CutTimestamp; {
	case !barrier.IsValidTimestamp(timestamp):
		t.SendInvalid(request.ReplyTo, fmt.Errorf("cut timestamp is %d, expected a multiple of %d up to %d", timestamp, wire.BarrierAlignment, barrier.MaxTimestamp))
	case !t.matchesCutMap(arm.ShardMap):
		t.SendWrongShard(request.ReplyTo)
	case timestamp <= t.log.GetClock() || t.findArmedCut(timestamp) != nil:
		t.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
	case t.countCuts(wire.IsReaderCut(timestamp)) >= MaxCutCount:
		t.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
	case wire.IsReaderCut(timestamp):
		t.armReaderCut(request, arm)
	default:
		t.armCut(request, arm)
	}
}

// HasBackupCuts reports whether a cut that is not a reader's is armed or open.
func (t *Table) HasBackupCuts() bool { return t.countCuts(false) > 0 }

// countCuts returns the number of armed and open cuts of one kind.
func (t *Table) countCuts(isReaderCut bool) (count int) {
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
func (t *Table) armCut(request *env.Request, arm *wire.CutArmRequest) {
	b := t.barriers.ArmCutBarrier(request, arm)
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
		timestamp: arm.CutTimestamp, barrier: b, deadline: t.Now + armedCutTimeout, preserved: map[string][]byte{}, load: load, replyTo: request.ReplyTo,
		isMovable: isMovableCut(arm), shardMap: arm.ShardMap, ownedSlots: t.OwnedSlots,
	})
	t.updateHooks()
}

func (t *Table) endLoad(cut *armedCut) {
	if cut.load != nil {
		t.locks.ReleaseRequest(&cut.load.locks)
		cut.load = nil
	}
}

// HandleCapture follows the release of the barrier. Every later vote of this shard is above the cut, so only
// the attempts that already have a timestamp here can still commit at or below it.
func (t *Table) HandleCapture(replyTo env.ReplyAddress, timestamp uint64) {
	switch cut := t.findArmedCut(timestamp); {
	case cut != nil && cut.barrier.IsReleasedAt(cut.timestamp):
		t.endLoad(cut)
		cut.isCapturing, cut.replyTo = true, replyTo
		cut.writers = t.manager.ListWritersUpTo(cut.timestamp)
	case t.findOpenCut(timestamp) >= 0:
		t.log.RespondAfterBatch(replyTo, &wire.Response{})
	default:
		t.SendRefusal(replyTo, kv.RefusalConflict, 0)
	}
}

// HandleRenew postpones the timeout of an open cut. It reports any other as closed, which a deposed leader must not do.
func (t *Table) HandleRenew(replyTo env.ReplyAddress, timestamp uint64) {
	index := t.findOpenCut(timestamp)
	if index < 0 {
		t.log.RespondAfterBatch(replyTo, &wire.Response{Code: wire.CodeCutClosed, Leader: wire.NoLeader})
		return
	}
	t.openCuts[index].renewDeadline(t.Now)
	t.SendResponse(replyTo, &wire.Response{})
}

// HandleClose ends an armed or open cut. It answers once no later leader can have the cut open.
func (t *Table) HandleClose(request *env.Request, timestamp uint64) {
	mayClose := func(owner lock.Owner) bool { return request.Owner == lock.Owner{} || request.Owner == owner }
	if cut := t.findArmedCut(timestamp); cut != nil && mayClose(cut.barrier.GetOwner()) {
		t.abandonCut(cut, kv.RefusalConflict)
	}
	if index := t.findOpenCut(timestamp); index >= 0 && mayClose(t.openCuts[index].owner) {
		t.closeCut(index)
	}
	t.log.RespondAfterBatch(request.ReplyTo, &wire.Response{})
}

func (t *Table) closeCut(index int) {
	t.log.AddStateRecord(appendCutClose(t.Scratch[:0], t.openCuts[index].timestamp))
	t.openCuts = slices.Delete(t.openCuts, index, index+1)
}

func (t *Table) abandonCut(cut *armedCut, reason kv.RefusalReason) {
	if cut.hasWaitingRequest() {
		t.SendRefusal(cut.replyTo, reason, 0)
	}
	t.endLoad(cut)
	t.disarmCut(cut)
}

func (t *Table) disarmCut(cut *armedCut) {
	t.barriers.AbandonBarrier(cut.barrier)
	t.chargeDeferral(cut)
	t.armedCuts = slices.DeleteFunc(t.armedCuts, func(other *armedCut) bool { return other == cut })
	t.updateHooks()
}

// updateHooks makes the write observer and the loads of overwritten rows follow the armed cuts.
func (t *Table) updateHooks() {
	if len(t.armedCuts) > 0 {
		t.manager.SetWriteObserver(t)
		t.locks.SetWriteBudget(kv.MaxReadBytes)
	} else {
		t.manager.SetWriteObserver(nil)
		t.locks.SetWriteBudget(0)
	}
}

// ObserveWrite preserves the row of entry for the armed cuts below timestamp.
func (t *Table) ObserveWrite(entry *lock.Entry, write lock.Write, timestamp uint64) {
	for _, cut := range t.armedCuts {
		cut.highestUsedTimestamp = max(cut.highestUsedTimestamp, timestamp)
		value, isPreserved := cut.preserved[entry.Key]
		switch {
		case timestamp > cut.timestamp && !isPreserved:
			key := strings.Clone(entry.Key)
			if row, isInMemory := t.locks.PeekFullRow(entry); !isInMemory {
				cut.hasLostRow = true
			} else if row.Exists() {
				value = protocol.AppendStoredValue(nil, key, &row)
			}
			cut.preserved[key] = value
			cut.preservedBytes += len(key) + len(value) + preservedRowOverheadBytes
		case timestamp <= cut.timestamp && isPreserved && write != (lock.Write{}):
			// Deltas commute, so this one was decided after a delta with a later timestamp.
			row := protocol.MustDecodeStoredValue(entry.Key, value)
			if !mutation.IsActive("backup-misses-late-delta") {
				write.ApplyTo(&row, timestamp)
			}
			cut.preserved[strings.Clone(entry.Key)] = format.AppendRow(nil, &row)
		}
	}
}

// AdvanceCuts captures the cuts that are complete, and ends those that have timed out.
func (t *Table) AdvanceCuts() {
	for _, cut := range slices.Backward(t.armedCuts) {
		switch refusal := t.manager.RemoveFinished(&cut.writers); {
		case refusal == kv.RefusalInDoubt:
			t.abandonCut(cut, refusal)
		case t.Now >= cut.deadline || cut.barrier.IsAbandoned():
			t.abandonCut(cut, kv.RefusalTimeout)
		case cut.preservedBytes > maxPreservedBytes:
			t.abandonCut(cut, kv.RefusalOverloaded)
		case cut.hasLostRow, t.hasMigratedSince(cut):
			t.abandonCut(cut, kv.RefusalConflict)
		case cut.load != nil && cut.load.isDone:
			t.endLoad(cut)
			t.barriers.SendArmResponse(cut.replyTo, cut.barrier)
		case cut.advanceRequest != nil:
			t.continueAdvance(cut)
		case cut.isCapturing && len(cut.writers) == 0:
			t.captureCut(cut)
		}
	}
	pause := t.Now - t.advanceTime
	t.advanceTime = t.Now
	for index := range slices.Backward(t.openCuts) {
		cut := &t.openCuts[index]
		if pause >= minPause && !mutation.IsActive("pause-expires-a-snapshot") {
			cut.deadline = min(cut.deadline+pause, cut.finalDeadline)
		}
		if t.Now >= cut.deadline {
			t.closeCut(index)
		}
	}
}

// captureCut logs the preserved rows and the open record. A batch applies its rows after its records,
// so the open batch is sealed first: the view that the record opens then has every write so far.
func (t *Table) captureCut(cut *armedCut) {
	if !mutation.IsActive("cut-opens-before-its-rows") {
		t.log.SealBatch()
	}
	for _, key := range slices.Sorted(maps.Keys(cut.preserved)) {
		t.Scratch = appendCutRow(t.Scratch[:0], cut.timestamp, key, cut.preserved[key])
		t.log.AddStateRecord(t.Scratch)
		t.log.SealIfFull()
	}
	if cut.shardMap != nil {
		t.log.AddStateRecord(appendCutMap(t.Scratch[:0], cut.timestamp, cut.shardMap))
	}
	t.log.AddStateRecord(appendCutOpen(t.Scratch[:0], cut.timestamp, len(cut.preserved)))
	t.addOpenCut(cut.timestamp, cut.barrier.GetOwner(), t.Now)
	t.log.RespondAfterBatch(cut.replyTo, &wire.Response{})
	t.disarmCut(cut)
	for _, other := range t.armedCuts {
		other.highestUsedTimestamp = max(other.highestUsedTimestamp, cut.timestamp)
	}
}

// StepDown sends the clients of waiting requests to the next leader.
func (t *Table) StepDown() {
	for _, cut := range t.armedCuts {
		if cut.hasWaitingRequest() {
			t.SendNotLeader(cut.replyTo)
		}
	}
}
