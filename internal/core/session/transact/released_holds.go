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
// The hold rows need no validation: they are read after the counters and before those are validated, and a state
// that differs between two reads is a conflict. Several holds are read twice, so that their states held at one time.
func (a *Attempt) finishFetch(keys []string, done RowsCallback) {
	t, holdIDs := a.transaction, a.listReleasedHolds()
	if a.fetchErr != nil || a.isAbandoned || len(keys) == 0 || len(holdIDs) == 0 {
		done(a.getRows(keys, nil))
		return
	}
	if a.holdStates == nil {
		a.holdStates = map[string]bool{}
	}
	knownCount := len(a.holdStates)
	reversals, remainingCount := map[string][]kv.Operation{}, len(holdIDs)
	for _, holdID := range holdIDs {
		a.readReversal(holdID, func(reversal []kv.Operation, err error) {
			reversals[holdID], a.fetchErr = reversal, cmp.Or(a.fetchErr, err)
			if remainingCount--; remainingCount > 0 {
				return
			}
			if a.fetchErr != nil {
				t.runner.Release(&t.reads)
				t.reads.restartAttempt()
			} else if len(a.holdStates) > max(knownCount, 1) {
				a.finishFetch(keys, done)
				return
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
func (a *Attempt) readReversal(holdID string, done func([]kv.Operation, error)) {
	t, router := a.transaction, a.transaction.runner.router
	spec := exchange.Spec{Scope: t.scope, Shard: router.GetKeyspace().GetTransactionShard(holdID), IsContinuation: true, RerunsConflicts: true}
	spec.Handler = exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) {
		if response.Code == wire.CodeWrongShard {
			a.readReversal(holdID, done)
		} else {
			done(a.decodeReversal(holdID, response))
		}
	})
	router.StartExchange(spec, &wire.Request{Owner: t.reads.owner, Body: &wire.FetchRequest{
		Lock: wire.LockShared, IsConfirmed: true, Keys: []string{keyspace.ActiveHoldPrefix + holdID},
	}})
}

func (a *Attempt) decodeReversal(holdID string, response *wire.Response) ([]kv.Operation, error) {
	if counter := (exchange.ResponseCounter{RemainingCount: 1}); !counter.AcceptResponse(response, len(response.Fetched), 1) {
		return nil, counter.Err
	}
	row := &response.Fetched[0].Row
	wasActive, isKnown := a.holdStates[holdID]
	// The undecided writer of a handed-off row may be the hold itself.
	if isKnown && wasActive != row.Exists() || !row.Exists() && a.transaction.reads.hasHandoff() {
		return nil, &exchange.RefusedError{Reason: kv.RefusalConflict}
	}
	if a.holdStates[holdID] = row.Exists(); !row.Exists() {
		return nil, nil
	}
	hold, err := format.DecodeActiveHold(row.Value)
	if err != nil {
		return nil, fmt.Errorf("decode the active row of hold %q: %w", holdID, err)
	}
	hold.GuardReversal(row.Version.Timestamp)
	return hold.Reversal, nil
}
