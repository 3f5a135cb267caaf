package cut

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// The read role may take a cut, so the shard limits everything that such a cut costs other clients:
// their number, their age, the time for which they defer decisions, and the advance of the clock.
// See journal/snapshots.md.
const (
	// readerCutTimeout exceeds kv.SnapshotIdleTimeout by the interval between a session's renewals.
	readerCutTimeout = kv.SnapshotIdleTimeout + 5*time.Second
	// ReaderDeferralTimeout limits the deferral of a decision, unless readerDeferralVoteCount vote delays are longer.
	ReaderDeferralTimeout, readerDeferralVoteCount = 250 * time.Millisecond, 4
	// readerCutCost is what each cut takes from the budget, so readers take at most two cuts a second.
	readerCutCost = 500 * time.Millisecond
	// ReaderDeferralCostRatio multiplies the duration of a cut's deferrals, so these last at most 2% of the time.
	ReaderDeferralCostRatio = 50
	// ReaderBudgetBurst is the budget that readers may spend at once.
	ReaderBudgetBurst = 15 * time.Second
	// maxViewReadCount limits the reads of keys in the store's queue.
	maxViewReadCount = 64
	// storedRowOverheadBytes exceeds the size of a stored row without its value.
	storedRowOverheadBytes = 64
)

// readerCutBudget is a token bucket whose tokens are time.
type readerCutBudget struct{ fullTime time.Duration }

func (b *readerCutBudget) spendTime(now, cost time.Duration) {
	b.fullTime = max(b.fullTime, now) + cost
}

func (t *Table) armReaderCut(request *env.Request, arm *wire.CutArmRequest) {
	if retryDelay := t.readerBudget.fullTime - ReaderBudgetBurst - t.Now; retryDelay > 0 {
		t.SendOverloaded(request.ReplyTo, retryDelay, false)
		return
	}
	t.readerBudget.spendTime(t.Now, readerCutCost)
	arm.DeferralTimeout = min(arm.DeferralTimeout, max(ReaderDeferralTimeout, readerDeferralVoteCount*t.peers.GetVoteDelay()))
	t.armCut(request, arm)
}

// IsExemptAdvance reports whether the clock may advance to timestamp, which is above it, outside the budget for client
// timestamps. That holds for an armed cut within wire.MaxReaderCutDistance, because readerBudget limits the rate of cuts.
func (t *Table) IsExemptAdvance(timestamp uint64) bool {
	return t.isNearClock(timestamp) && t.findArmedCut(timestamp) != nil
}

func (t *Table) isNearClock(timestamp uint64) bool {
	return timestamp <= t.log.GetClock()+wire.MaxReaderCutDistance
}

// computeFinalDeadline returns the time at which the cut at timestamp, opened at openTime, expires despite renewals.
func computeFinalDeadline(timestamp uint64, openTime time.Duration) time.Duration {
	if wire.IsReaderCut(timestamp) {
		return openTime + kv.MaxSnapshotAge
	}
	return env.Never
}

// chargeDeferral is called once, after the barrier of cut has ended.
func (t *Table) chargeDeferral(cut *armedCut) {
	if wire.IsReaderCut(cut.timestamp) {
		t.readerBudget.spendTime(t.Now, ReaderDeferralCostRatio*cut.barrier.GetDeferralDuration())
	}
}

// DiscardReaderView makes a close take effect before its record arrives.
func (t *ViewTable) DiscardReaderView(timestamp uint64, owner lock.Owner) {
	if wire.IsReaderCut(timestamp) && owner == (lock.Owner{}) {
		t.discardedTimestamp = timestamp
		t.closeView(timestamp)
	}
}

// ReportExpiredViews sends leader a close request for each cut that has reached kv.MaxSnapshotAge on this replica.
// A leader that applied the open record late, or has no view, underestimates the age. No replica overestimates it.
func (t *ViewTable) ReportExpiredViews(leader wire.Address) {
	for _, timestamp := range *t.open {
		if view := t.views[timestamp]; view != nil && t.Now >= computeFinalDeadline(timestamp, view.openTime) {
			request := wire.Request{Body: &wire.CutCloseRequest{CutTimestamp: timestamp}}
			t.Sender.Send(leader, request.Append(nil))
		}
	}
}

// CloseExpiredCut handles a request of ReportExpiredViews, which has no response.
func (t *Table) CloseExpiredCut(timestamp uint64) {
	if index := t.findOpenCut(timestamp); index >= 0 {
		t.closeCut(index)
	}
}
