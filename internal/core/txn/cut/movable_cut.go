package cut

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/barrier"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Any client can advance a clock past a cut that is not yet armed. So a repeated attempt at a reader's cut is
// movable: its timestamp is the highest threshold of the arm round, like that of any other barrier.
// A cut moves only to a timestamp above all applied writes, where it has no row to preserve. It then equals a
// cut that was armed at that timestamp, except that its barrier has deferred more decisions.

func isMovableCut(arm *wire.CutArmRequest) bool {
	return wire.IsReaderCut(arm.CutTimestamp) && arm.IsMovable
}

// MoveCut handles the first wire.BarrierAdvanceRequest of a movable cut, and returns false for any other.
// That advance does not use the budget for client timestamps, which other clients can spend. If the timestamp
// is far above the clock, the request waits until the pong of another leader has advanced the clock.
func (t *Table) MoveCut(request *env.Request, timestamp uint64) (isHandled bool) {
	index := slices.IndexFunc(t.armedCuts, func(c *armedCut) bool { return c.isMovable && c.barrier.IsOwnedBy(request) })
	if index < 0 {
		return false
	}
	cut := t.armedCuts[index]
	if cut.hasWaitingRequest() || timestamp != cut.timestamp && !t.canMoveCut(cut, timestamp) {
		t.abandonCut(cut, kv.RefusalConflict)
		t.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
		return true
	}
	if timestamp != cut.timestamp {
		cut.preserved, cut.preservedBytes = map[string][]byte{}, 0
		if !mutation.IsActive("moved-cut-keeps-its-timestamp") {
			cut.timestamp = timestamp
		}
	}
	cut.isMovable, cut.replyTo = false, request.ReplyTo
	cut.advanceRequest = &env.Request{Request: wire.Request{Owner: request.Owner}, ReplyTo: request.ReplyTo}
	if !t.isNearClock(timestamp) {
		t.peers.PingAllLeadersNow()
	}
	return true
}

func (t *Table) canMoveCut(cut *armedCut, timestamp uint64) bool {
	return barrier.IsValidTimestamp(timestamp) && wire.IsReaderCut(timestamp) &&
		timestamp > max(cut.timestamp, cut.highestUsedTimestamp) && t.findArmedCut(timestamp) == nil
}

// continueAdvance answers cut.advanceRequest, or repeats the pings, which may be lost or reach a former leader.
func (t *Table) continueAdvance(cut *armedCut) {
	if !t.isNearClock(cut.timestamp) {
		t.peers.PingAllLeaders()
		return
	}
	t.log.AdvanceClock(cut.timestamp)
	t.barriers.HandleAdvance(cut.advanceRequest, cut.timestamp)
	cut.advanceRequest = nil
}
