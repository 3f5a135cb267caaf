package exchange

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// A refusal describes one request. It may come from another shard than that of the transaction ID, or from a deposed
// leader, so the ID may have committed nevertheless. Only a lookup shows that it has not. See journal/client-outcomes.md.

// maxIDCheckTime limits the delay that the lookup adds to a refusal.
const maxIDCheckTime = 250 * time.Millisecond

// NeedsIDCheck reports whether a refusal with reason is followed by a lookup of its ID. These reasons can last, and
// leave time for one. The others end a call at its deadline, or ask it not to add load.
func NeedsIDCheck(reason kv.RefusalReason) bool {
	return reason == kv.RefusalUnreachable || reason == kv.RefusalInDoubt || reason == kv.RefusalDiskFull
}

// LookUpOutcome asks the shard of transactionID for its outcome, as a later round of the call with scope.
func (r *Router) LookUpOutcome(scope Scope, transactionID string, done func(*wire.Response)) {
	spec := Spec{Scope: scope, Shard: r.config.Keyspace.GetTransactionShard(transactionID), IsContinuation: true}
	spec.Handler = HandlerFunc(func(_ int, response *wire.Response, _ bool) { done(response) })
	r.StartExchange(spec, &wire.Request{Body: &wire.GetOutcomeRequest{TransactionID: transactionID}})
}

// CheckID is LookUpOutcome after a refusal.
func (r *Router) CheckID(scope Scope, transactionID string, done func(*wire.Response)) {
	if mutation.IsActive("refusal-assumes-no-outcome") {
		done(&wire.Response{Outcome: kv.Outcome{Status: kv.StatusNotFound}})
		return
	}
	scope.Deadline, scope.MinTimestamp = min(scope.Deadline, r.config.Clock()+maxIDCheckTime), 0
	r.LookUpOutcome(scope, transactionID, done)
}

// newIDCheckHandler returns the handler for the refusal of the commit e. It passes e.Handler the recorded outcome of
// the ID as a coordinator would, or else the refusal.
func (r *Router) newIDCheckHandler(e *exchange) Handler {
	if r.request.Decode(e.payload) != nil {
		return e.Handler
	}
	commit := r.request.Body.(*wire.CommitRequest)
	handler, scope, transactionID := e.Handler, e.Scope, strings.Clone(commit.TransactionID)
	var requestHash uint64
	requestHash, r.buffer = format.HashRequest(r.buffer, commit.Operations, nil)
	return HandlerFunc(func(groupIndex int, response *wire.Response, _ bool) {
		refusal := response.Outcome
		r.CheckID(scope, transactionID, func(lookup *wire.Response) {
			result := wire.Response{Code: wire.CodeRefused, Outcome: refusal}
			if recorded := lookup.Outcome; lookup.Code == wire.CodeOK && recorded.Status.IsFinal() {
				recorded.IsDuplicate, recorded.AttemptCount, recorded.Hold = true, refusal.AttemptCount, nil
				result = wire.Response{Outcome: recorded}
				if recorded.Status != kv.StatusAborted && recorded.RequestHash != requestHash {
					result.Code = wire.CodeMismatch
				}
			} else if lookup.Code == wire.CodeOK {
				result.Outcome.IsIDChecked, result.Outcome.RestorePoint = true, lookup.Outcome.RestorePoint
			}
			handler.HandleResponse(groupIndex, &result, false)
		})
	})
}
