package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxHoldLookupDelay limits the wait of a lookup for the decision that may end its hold.
const maxHoldLookupDelay = time.Second

// holdLookup is an outcome query for a committed hold. A client may have heard of an end or extension that this shard
// has only prepared, so it waits for that decision.
type holdLookup struct {
	replyTo  replyAddress
	outcome  kv.Outcome
	deadline time.Duration
	// active and ended are pinned, and have their rows.
	active, ended *lock.Entry
}

// lookUpHold answers an outcome query for a committed ID, whose hold rows are in memory.
func (r *reader) lookUpHold(request *clientRequest, outcome *kv.Outcome) {
	lookup := holdLookup{
		replyTo: request.replyTo, outcome: *outcome, deadline: r.now,
		active: r.locks.PinKey(keyspace.ActiveHoldPrefix + request.TransactionID), ended: r.locks.PinKey(keyspace.EndedHoldPrefix + request.TransactionID),
	}
	if len(r.holdLookups) < maxDeferredReadCount {
		lookup.deadline += min(request.Timeout/2, maxHoldLookupDelay)
	}
	if !r.answerHoldLookup(lookup) {
		r.holdLookups = append(r.holdLookups, lookup)
	}
}

// answerHoldLookup returns false if the lookup must wait.
func (r *reader) answerHoldLookup(lookup holdLookup) (isAnswered bool) {
	key := lookup.active.Key
	row, hasWriter := r.locks.PeekRow(key)
	if !row.Exists() {
		key, row = lookup.ended.Key, *r.locks.GetRow(lookup.ended)
	} else if hasWriter && r.now < lookup.deadline {
		return false
	}
	if row.Exists() {
		status, err := format.DecodeHoldRow(key, &row)
		if err != nil {
			panic(fmt.Sprintf("hold row %x of key %q: %v", row.Value, key, err))
		}
		// Like any exact read, this one has a timestamp of its own, below that of a later end.
		r.log.takeTimestamp()
		if lookup.outcome.Hold = status; hasWriter && status.State == kv.HoldActive {
			status.State = kv.HoldEnding
		}
	}
	r.log.respondAfterBatch(lookup.replyTo, &wire.Response{Outcome: lookup.outcome})
	r.locks.UnpinEntry(lookup.active)
	r.locks.UnpinEntry(lookup.ended)
	return true
}

func (r *reader) advanceHoldLookups() {
	if len(r.holdLookups) > 0 {
		r.holdLookups = slices.DeleteFunc(r.holdLookups, r.answerHoldLookup)
	}
}
