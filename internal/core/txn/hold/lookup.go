package hold

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// These limit the wait of a lookup for the decision that may end its hold, and the number of lookups that wait.
const (
	maxHoldLookupDelay    = time.Second
	maxWaitingLookupCount = 1 << 13
)

// LookupTable answers the outcome queries for committed IDs, which include the state of the ID's hold.
type LookupTable struct {
	*env.Environment
	locks   *lock.Table
	log     *batchlog.Log
	waiting []lookup
}

// NewLookupTable returns a table without lookups.
func NewLookupTable(e *env.Environment, locks *lock.Table, log *batchlog.Log) *LookupTable {
	return &LookupTable{Environment: e, locks: locks, log: log}
}

// lookup is an outcome query for a committed hold. A client may have heard of an end or extension that this shard
// has only prepared, so it waits for that decision.
type lookup struct {
	replyTo  env.ReplyAddress
	outcome  kv.Outcome
	deadline time.Duration
	// active and ended are pinned, and have their rows.
	active, ended *lock.Entry
}

// LookUpHold answers an outcome query for a committed ID, whose hold rows are in memory.
func (t *LookupTable) LookUpHold(request *env.Request, holdID string, outcome *kv.Outcome) {
	query := lookup{
		replyTo: request.ReplyTo, outcome: *outcome, deadline: t.Now,
		active: t.locks.PinKey(keyspace.ActiveHoldPrefix + holdID), ended: t.locks.PinKey(keyspace.EndedHoldPrefix + holdID),
	}
	if len(t.waiting) < maxWaitingLookupCount {
		query.deadline += min(request.Timeout/2, maxHoldLookupDelay)
	}
	if !t.answerHoldLookup(query) {
		t.waiting = append(t.waiting, query)
	}
}

// answerHoldLookup returns false if the lookup must wait.
func (t *LookupTable) answerHoldLookup(query lookup) (isAnswered bool) {
	key := query.active.Key
	row, hasWriter := t.locks.PeekRow(key)
	hasWriter = hasWriter && !mutation.IsActive("hold-lookup-ignores-prepared-end")
	if !row.Exists() {
		key, row = query.ended.Key, *t.locks.GetRow(query.ended)
	} else if hasWriter && t.Now < query.deadline {
		return false
	}
	if row.Exists() {
		status, err := format.DecodeHoldStatus(key, &row)
		if err != nil {
			panic(fmt.Sprintf("hold row %x of key %q: %v", row.Value, key, err))
		}
		// Like any exact read, this one has a timestamp of its own, below that of a later end.
		t.log.TakeTimestamp()
		if query.outcome.Hold = status; hasWriter && status.State == kv.HoldActive {
			status.State = kv.HoldEnding
		}
	}
	t.log.RespondAfterBatch(query.replyTo, &wire.Response{Outcome: query.outcome})
	t.locks.UnpinEntry(query.active)
	t.locks.UnpinEntry(query.ended)
	return true
}

// AdvanceLookups answers the lookups that need not wait any longer.
func (t *LookupTable) AdvanceLookups() {
	if len(t.waiting) > 0 {
		t.waiting = slices.DeleteFunc(t.waiting, t.answerHoldLookup)
	}
}

// HasLookups reports whether a lookup waits.
func (t *LookupTable) HasLookups() bool { return len(t.waiting) > 0 }

// StepDown sends the clients of waiting lookups to the next leader.
func (t *LookupTable) StepDown() {
	for index := range t.waiting {
		t.SendNotLeader(t.waiting[index].replyTo)
	}
}
