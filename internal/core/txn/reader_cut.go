package txn

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// The read role may take a cut, so the shard limits everything that such a cut costs other clients:
// their number, their age, the time for which they defer decisions, and the advance of the clock.
// See journal/snapshots.md.
const (
	// readerCutTimeout exceeds kv.SnapshotIdleTimeout by the interval between a session's renewals.
	readerCutTimeout = kv.SnapshotIdleTimeout + 5*time.Second
	// A reader's cut defers a decision for at most readerDeferralTimeout, or readerDeferralVoteCount vote delays.
	readerDeferralTimeout, readerDeferralVoteCount = 250 * time.Millisecond, 4
	// A reader's cut costs readerCutCost, plus readerDeferralCostRatio times the duration for which it deferred
	// decisions. So readers take at most two cuts a second, and defer decisions for at most 2% of the time,
	// after a burst of readerBudgetBurst.
	readerCutCost, readerDeferralCostRatio, readerBudgetBurst = 500 * time.Millisecond, 50, 15 * time.Second
	// maxViewReadCount limits the reads of keys in the store's queue.
	maxViewReadCount = 64
)

// readerCutBudget is a token bucket whose tokens are time.
type readerCutBudget struct{ fullTime time.Duration }

func (b *readerCutBudget) spendTime(now, cost time.Duration) {
	b.fullTime = max(b.fullTime, now) + cost
}

func (t *cutTable) armReaderCut(request *clientRequest) {
	if retryDelay := t.readerBudget.fullTime - readerBudgetBurst - t.now; retryDelay > 0 {
		t.sendOverloaded(request.replyTo, retryDelay, false)
		return
	}
	t.readerBudget.spendTime(t.now, readerCutCost)
	request.DeferralTimeout = min(request.DeferralTimeout, max(readerDeferralTimeout, readerDeferralVoteCount*t.participant.peers.voteDelay))
	t.armCut(request)
}

// chargeDeferral is called once, after the barrier of cut has ended.
func (t *cutTable) chargeDeferral(cut *armedCut) {
	if wire.IsReaderCut(cut.timestamp) {
		t.readerBudget.spendTime(t.now, readerDeferralCostRatio*cut.barrier.deferralDuration)
	}
}

// handleViewRequest answers a page or a read of keys, in any role.
func (e *Engine) handleViewRequest(request *clientRequest) {
	timestamp := request.CutTimestamp
	switch view := e.views.views[timestamp]; {
	case wire.IsReaderCut(timestamp) && e.leader != nil && e.state.clock >= timestamp && !slices.Contains(e.state.openCuts, timestamp):
		// A leader whose clock has passed the cut has applied its open record, if any client received the cut.
		e.sendResponse(request.replyTo, &wire.Response{Code: wire.CodeCutClosed, Leader: wire.NoLeader})
	case view == nil:
		e.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
	case e.sender.GetUnsentBytes(request.replyTo.client) >= maxBacklogBytes:
		e.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
	case request.Method == wire.MethodCutRead:
		e.views.handleRead(request, view)
	default:
		e.views.handleScan(request, view)
	}
}

// discardReaderView makes a close take effect before its record arrives.
func (t *viewTable) discardReaderView(request *clientRequest) {
	if wire.IsReaderCut(request.CutTimestamp) && request.Owner == (lock.Owner{}) {
		t.discardedTimestamp = request.CutTimestamp
		t.closeView(request.CutTimestamp)
	}
}

func (t *viewTable) handleRead(request *clientRequest, view *cutView) {
	replyTo := request.replyTo
	if t.readCount >= maxViewReadCount {
		t.sendRefusal(replyTo, kv.RefusalOverloaded, 0)
		return
	}
	// The store has the rows of the keys that are not preserved.
	fetched := make([]lock.FetchedRow, len(request.Keys))
	var storedKeys []string
	var storedIndexes []int
	valueBytes := 0
	for index, key := range request.Keys {
		if position := view.findPreserved(key); position < len(view.preserved) && view.preserved[position].Key == key {
			value := view.preserved[position].Value
			fetched[index].Row = decodeFoundValue(key, value, len(value) > 0)
			valueBytes += len(fetched[index].Row.Value)
		} else {
			storedKeys, storedIndexes = append(storedKeys, strings.Clone(key)), append(storedIndexes, index)
		}
	}
	t.readCount++
	view.rows.BeginRead(storedKeys, kv.MaxReadBytes+len(storedKeys)*rowOverheadBytes, func(values [][]byte) {
		t.readCount--
		for position, value := range values {
			row := decodeFoundValue(storedKeys[position], value, len(value) > 0)
			fetched[storedIndexes[position]].Row, valueBytes = row, valueBytes+len(row.Value)
		}
		if len(values) < len(storedKeys) || valueBytes > kv.MaxReadBytes {
			t.rejectOversizedRead(replyTo)
		} else {
			t.sendResponse(replyTo, &wire.Response{Fetched: fetched})
		}
	})
}
