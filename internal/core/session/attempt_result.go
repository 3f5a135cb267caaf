package session

import (
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// attemptResult is the result of one attempt of an interactive transaction.
type attemptResult struct {
	outcome kv.Outcome
	err     error
	// isConflict says that another attempt may succeed, even if outcome is kv.StatusUnknown.
	isConflict bool
}

// newFailedResult returns the result of an attempt that a failed round ended.
func newFailedResult(roundErr error, reads *ReadSet) attemptResult {
	outcome, err := GetFailedOutcome(roundErr, reads.wasUnknown)
	return attemptResult{outcome: outcome, err: err, isConflict: isConflict(roundErr)}
}

// CommitReadSet commits operations if reads is still current. Unless the outcome is final, reads
// is then ready for another attempt with the same priority. It copies operations.
func (s *Session) CommitReadSet(options Options, reads *ReadSet, transactionID string, operations []kv.Operation, done OutcomeCallback) {
	scope, finish := s.beginFinalStep(options, reads, done)
	s.commitAttempt(scope, reads, transactionID, operations, finish)
}

// beginFinalStep returns the scope of a step that can end the transaction of reads, and the receiver of its result.
func (s *Session) beginFinalStep(options Options, reads *ReadSet, done OutcomeCallback) (callScope, func(attemptResult)) {
	reads.wasUnknown = reads.wasUnknown || options.WasUnknown
	scope := s.newScope(options)
	return scope, func(c attemptResult) {
		s.recordStep(scope, reads, c)
		done(c.outcome, c.err)
	}
}

func (s *Session) commitAttempt(scope callScope, reads *ReadSet, transactionID string, operations []kv.Operation, done func(attemptResult)) {
	if reads.owner == (lock.Owner{}) {
		reads.owner = s.newOwner()
	}
	if !reads.HasReads() {
		reads.setFingerprintFromOperations(operations)
	}
	request := wire.Request{
		Method: wire.MethodCommit, Owner: reads.owner, TransactionID: transactionID,
		Operations: operations, Reads: reads.stamps, IsInteractive: true, Fingerprint: reads.fingerprint, IsPinned: reads.contentionScore > 0,
	}
	scope.wasUnknown = reads.wasUnknown
	d := exchangeConfig{callScope: scope, shard: reads.contendedShard, isContinuation: len(reads.stamps) > 0, rerunsConflicts: true}
	if !request.IsPinned {
		d.shard = s.selectCoordinator(&request)
	}
	reads.lastShard = d.shard
	d.handler = handlerFunc(func(_ int, response *wire.Response, wasUnknown bool) {
		outcome, err := getOutcome(response, wasUnknown)
		isConflict := response.Code == wire.CodeRefused && response.Outcome.Refusal == kv.RefusalConflict
		if !outcome.Status.IsFinal() {
			// The coordinator releases the locks, but only if the request reached it.
			if !isConflict {
				s.Release(reads)
			}
			// The retry token of an expired ID must lead to that error, and not to kv.StatusUnknown forever.
			reads.wasUnknown = wasUnknown && response.Code != wire.CodeIDExpired
			reads.restartAttempt()
		}
		done(attemptResult{outcome: outcome, err: err, isConflict: isConflict})
	})
	s.startExchange(d, &request)
}

// ValidateReadSet ends a transaction that has decided not to commit, and says whether that decision
// is valid. kv.StatusNotFound means that it is: reads held at Outcome.Timestamp, and transactionID
// has no outcome. A final status means that an earlier request with transactionID ended first, and
// may be what the transaction read. Otherwise reads is ready for another attempt.
func (s *Session) ValidateReadSet(options Options, reads *ReadSet, transactionID string, done OutcomeCallback) {
	scope, finish := s.beginFinalStep(options, reads, done)
	s.validateAttempt(scope, reads, transactionID, finish)
}

func (s *Session) validateAttempt(scope callScope, reads *ReadSet, transactionID string, done func(attemptResult)) {
	s.validateStamps(scope, reads, func(timestamp uint64, err error) {
		if err != nil {
			done(newFailedResult(err, reads))
			return
		}
		// The look-up follows the validation, so it finds every commit that the reads have observed.
		d := exchangeConfig{callScope: scope, shard: s.shardMap.GetTransactionShard(transactionID), isContinuation: true}
		d.handler = handlerFunc(func(_ int, response *wire.Response, _ bool) {
			c := getLookupResult(response, reads, timestamp)
			reads.restartAttempt()
			done(c)
		})
		s.startExchange(d, &wire.Request{Method: wire.MethodGetOutcome, TransactionID: transactionID})
	})
}

func getLookupResult(response *wire.Response, reads *ReadSet, readTimestamp uint64) attemptResult {
	recorded := response.Outcome
	recorded.IsDuplicate, recorded.AttemptCount = true, 0
	switch {
	case response.Code != wire.CodeOK:
		return newFailedResult(getError(response), reads)
	case recorded.Status == kv.StatusAborted:
		return attemptResult{outcome: recorded}
	case recorded.Status.IsFinal() && format.IsRerun(&recorded, reads.fingerprint):
		recorded.IsRerun = true
		return attemptResult{outcome: recorded}
	case recorded.Status.IsFinal():
		return attemptResult{err: &MismatchError{Outcome: recorded}}
	case reads.wasUnknown:
		// A delayed commit request of an earlier attempt can still arrive.
		return attemptResult{outcome: kv.Outcome{Status: kv.StatusUnknown}}
	default:
		return attemptResult{outcome: kv.Outcome{Status: kv.StatusNotFound, Timestamp: readTimestamp, RestorePoint: recorded.RestorePoint}}
	}
}
