package transact

import (
	"cmp"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// finishFetch passes done the rows of keys, which have been fetched. Only the active row of a hold has the additions
// that its release makes, so it first reads that row for each release of the attempt.
//
// The hold rows need no validation, because they are read after the counters. A hold that commits or is reversed
// later changes its counters, and the commit is rejected if a hold has ended.
func (a *Attempt) finishFetch(keys []string, done RowsCallback) {
	t, holdIDs := a.transaction, a.listReleasedHolds()
	if a.fetchErr != nil || a.isAbandoned || len(keys) == 0 || len(holdIDs) == 0 {
		done(a.getRows(keys, nil))
		return
	}
	reversals, remainingCount := map[string][]kv.Operation{}, len(holdIDs)
	for _, holdID := range holdIDs {
		t.readReversal(holdID, func(reversal []kv.Operation, err error) {
			reversals[holdID], a.fetchErr = reversal, cmp.Or(a.fetchErr, err)
			if remainingCount--; remainingCount > 0 {
				return
			}
			if a.fetchErr != nil {
				t.runner.Release(&t.reads)
				t.reads.restartAttempt()
			}
			done(a.getRows(keys, reversals))
		})
	}
}

// listReleasedHolds omits the releases that make the commit request invalid.
func (a *Attempt) listReleasedHolds() (holdIDs []string) {
	for index := range a.record.Operations {
		operation := &a.record.Operations[index]
		if operation.Kind == kv.OperationReleaseHold && len(holdIDs) < kv.MaxReleaseCount && kv.ValidateTransactionID(operation.Key) == nil {
			holdIDs = append(holdIDs, operation.Key)
		}
	}
	return holdIDs
}

// readReversal passes done the additions that reverse a hold, or none if it is not active. The read keeps no lock.
func (t *transaction) readReversal(holdID string, done func([]kv.Operation, error)) {
	router := t.runner.router
	spec := exchange.Spec{Scope: t.scope, Shard: router.GetKeyspace().GetTransactionShard(holdID), IsContinuation: true, RerunsConflicts: true}
	spec.Handler = exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) { done(t.decodeReversal(holdID, response)) })
	router.StartExchange(spec, &wire.Request{
		Method: wire.MethodFetch, Owner: t.reads.owner, Lock: wire.LockShared, IsConfirmed: true, Keys: []string{keyspace.ActiveHoldPrefix + holdID},
	})
}

func (t *transaction) decodeReversal(holdID string, response *wire.Response) ([]kv.Operation, error) {
	counter := exchange.ResponseCounter{RemainingCount: 1}
	switch {
	case !counter.AcceptResponse(response, len(response.Fetched), 1):
		return nil, counter.Err
	case response.Fetched[0].Row.Exists():
		hold, err := format.DecodeActiveHold(response.Fetched[0].Row.Value)
		if err != nil {
			return nil, fmt.Errorf("decode the active row of hold %q: %w", holdID, err)
		}
		return hold.Reversal, nil
	case t.reads.hasHandoff():
		// The undecided writer of a fetched row may be the hold itself.
		return nil, &exchange.RefusedError{Reason: kv.RefusalConflict}
	default:
		return nil, nil
	}
}
