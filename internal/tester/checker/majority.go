package checker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// checkMajorities verifies that the ID was not both first sent and reported as committed within a confirmed outage of its shards.
// Consecutive outages do not add up, because a request can pass during one and its vote during the next.
func (t *transactionCalls) checkMajorities() {
	first := &t.calls[0]
	// The invocation time of an expiry is an estimate.
	if !history.TransactionKinds.Contains(first.Kind) || len(first.Requests) == 0 || isExpiry(first) {
		return
	}
	outages := t.metadata.ConfirmedOutages
	index := slices.IndexFunc(outages, func(outage history.Outage) bool { return outage.End > first.Invoked })
	if index < 0 || outages[index].Start > first.Invoked {
		return
	}
	shards, end := t.collectRequiredShards(history.Interval{Invoked: first.Invoked, Completed: outages[index].End}), outages[index].End
	if !outages[index].AffectsShards(shards) {
		return
	}
	if first.Completed < end {
		t.checkedCounts[PropertyMajorities]++
	}
	if t.final != nil && t.final.Outcome.Status == kv.StatusCommitted && t.final.Completed < end {
		t.reportCalls(PropertyMajorities, fmt.Sprintf("committed while its shards %v had no connected majorities, in an outage that lasted until %v",
			slices.Sorted(maps.Keys(shards)), end))
	}
}

func isExpiry(call *history.Record) bool {
	operations := call.Requests[0].Operations
	return len(operations) > 0 && operations[0].Kind == kv.OperationExpireHold
}

// collectRequiredShards returns the shards without which the decided request, or else the first, cannot commit during period.
// A slot that migrates then requires neither of its owners.
func (t *transactionCalls) collectRequiredShards(period history.Interval) map[keyspace.ShardID]bool {
	request := t.calls[0].Requests[0]
	for index := 0; t.final != nil && index < len(t.calls); index++ {
		if decided := findRequest(&t.calls[index], t.final.Outcome.RequestHash); decided != nil {
			request = *decided
		}
	}
	shards, slotMaps := map[keyspace.ShardID]bool{}, t.metadata.ListSlotMaps(period)
	visitSlots([]history.Record{{Kind: history.KindCommit, TransactionID: t.calls[0].TransactionID, Requests: []history.Request{request}}}, func(slot keyspace.Slot) {
		if owner := slotMaps[0].GetSlotShard(slot); !slices.ContainsFunc(slotMaps, func(other keyspace.Map) bool { return other.GetSlotShard(slot) != owner }) {
			shards[owner] = true
		}
	})
	return shards
}
