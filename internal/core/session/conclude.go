package session

import (
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// conclusion is the result of one attempt of an interactive transaction.
type conclusion struct {
	outcome kv.Outcome
	err     error
	// isConflict says that another attempt may succeed, even if outcome is kv.StatusUnknown.
	isConflict bool
}

// newFailedConclusion returns the conclusion of an attempt that a failed round ended.
func newFailedConclusion(roundErr error, reads *ReadSet) conclusion {
	outcome, err := getFailedOutcome(roundErr, reads.wasUnknown)
	return conclusion{outcome: outcome, err: err, isConflict: isConflict(roundErr)}
}

// CommitReadSet commits operations if reads is still current. Unless the outcome is final, reads
// is then ready for another attempt with the same priority. It copies operations.
func (s *Session) CommitReadSet(options Options, reads *ReadSet, transactionID string, operations []kv.Operation, done OutcomeCallback) {
	reads.wasUnknown = reads.wasUnknown || options.WasUnknown
	s.commitAttempt(s.newScope(options), reads, transactionID, operations, func(c conclusion) { done(c.outcome, c.err) })
}

func (s *Session) commitAttempt(scope scope, reads *ReadSet, transactionID string, operations []kv.Operation, done func(conclusion)) {
	if reads.owner == (lock.Owner{}) {
		reads.owner = s.newOwner()
	}
	request := wire.Request{
		Method: wire.MethodCommit, Owner: reads.owner, TransactionID: transactionID,
		Operations: operations, Reads: reads.stamps, IsInteractive: true, IsPinned: reads.heat > 0,
	}
	scope.wasUnknown = reads.wasUnknown
	d := dispatch{scope: scope, shard: reads.hottestShard, isContinuation: len(reads.stamps) > 0, rerunsConflicts: true}
	if !request.IsPinned {
		d.shard = s.shardMap.GetTransactionShard(transactionID)
	}
	d.handler = handlerFunc(func(_ int, response *wire.Response, wasUnknown bool) {
		outcome, err := getOutcome(response, wasUnknown)
		isConflict := response.Code == wire.CodeRefused && response.Outcome.Refusal == kv.RefusalConflict
		if !outcome.Status.IsFinal() {
			// The coordinator releases the locks, but only if the request reached it.
			if !isConflict {
				s.Release(reads)
			}
			reads.wasUnknown = wasUnknown
			reads.restartAttempt()
		}
		done(conclusion{outcome: outcome, err: err, isConflict: isConflict})
	})
	s.startExchange(d, &request)
}

// ValidateReadSet ends a transaction that has decided not to commit, and says whether that decision
// stands. kv.StatusNotFound means that it does: reads held at Outcome.Timestamp, and transactionID
// has no outcome. A final status means that an earlier request with transactionID ended first, and
// may be what the transaction read. Otherwise reads is ready for another attempt.
func (s *Session) ValidateReadSet(options Options, reads *ReadSet, transactionID string, done OutcomeCallback) {
	reads.wasUnknown = reads.wasUnknown || options.WasUnknown
	s.validateAttempt(s.newScope(options), reads, transactionID, func(c conclusion) { done(c.outcome, c.err) })
}

func (s *Session) validateAttempt(scope scope, reads *ReadSet, transactionID string, done func(conclusion)) {
	s.validateStamps(scope, reads, func(timestamp uint64, err error) {
		if err != nil {
			done(newFailedConclusion(err, reads))
			return
		}
		// The look-up follows the validation, so it finds every commit that the reads have observed.
		d := dispatch{scope: scope, shard: s.shardMap.GetTransactionShard(transactionID), isContinuation: true, awaitsDecision: true}
		d.handler = handlerFunc(func(_ int, response *wire.Response, _ bool) {
			c := concludeLookup(response, reads, timestamp)
			reads.restartAttempt()
			done(c)
		})
		s.startExchange(d, &wire.Request{Method: wire.MethodGetOutcome, TransactionID: transactionID})
	})
}

func concludeLookup(response *wire.Response, reads *ReadSet, readTimestamp uint64) conclusion {
	recorded := response.Outcome
	recorded.IsDuplicate, recorded.AttemptCount = true, 0
	switch {
	case response.Code != wire.CodeOK:
		return newFailedConclusion(getError(response), reads)
	case recorded.Status == kv.StatusAborted, recorded.Status.IsFinal() && recorded.IsInteractive:
		return conclusion{outcome: recorded}
	case recorded.Status.IsFinal():
		return conclusion{err: &MismatchError{Outcome: recorded}}
	case reads.wasUnknown:
		// A delayed commit request of an earlier attempt can still arrive.
		return conclusion{outcome: kv.Outcome{Status: kv.StatusUnknown}}
	default:
		return conclusion{outcome: kv.Outcome{Status: kv.StatusNotFound, Timestamp: readTimestamp}}
	}
}
