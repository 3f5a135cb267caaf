package transact

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/session/commit"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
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
	outcome, err := exchange.GetFailedOutcome(roundErr, reads.wasUnknown)
	return attemptResult{outcome: outcome, err: err, isConflict: exchange.IsConflict(roundErr)}
}

// CommitReadSet commits operations if reads is still current. Unless the outcome is final, reads
// is then ready for another attempt with the same priority. It copies operations.
func (r *Runner) CommitReadSet(options exchange.Options, reads *ReadSet, transactionID string, operations []kv.Operation, done commit.OutcomeCallback) {
	scope, finish := r.beginFinalStep(options, reads, done)
	var requestHash uint64
	requestHash, r.hashBuffer = format.HashRequest(r.hashBuffer, operations, reads.stamps)
	r.commitAttempt(scope, reads, transactionID, operations, func(c attemptResult) {
		if !c.isConflict {
			finish(c)
			return
		}
		// A repeated request conflicts with its own writes, and a coordinator other than the ID's shard reports
		// that without asking for the outcome. Unlike Transact, the caller may not make another attempt.
		r.lookUpOutcome(scope, transactionID, func(response *wire.Response) {
			switch {
			case response.Code != wire.CodeOK:
				// A conflict would tell the caller that the ID has no outcome.
				failed := newFailedResult(exchange.GetError(response), reads)
				failed.outcome.AttemptCount = c.outcome.AttemptCount
				finish(failed)
			case !response.Outcome.Status.IsFinal():
				finish(c)
			case isRepeat(response, requestHash):
				finish(attemptResult{outcome: getDuplicateOutcome(response, c.outcome.AttemptCount)})
			default:
				finish(getLookupResult(response, reads, 0))
			}
		})
	})
}

// isRepeat reports whether lookup has the outcome of the request with requestHash.
func isRepeat(lookup *wire.Response, requestHash uint64) bool {
	return lookup.Code == wire.CodeOK && lookup.Outcome.Status.IsFinal() && lookup.Outcome.RequestHash == requestHash
}

// getDuplicateOutcome returns the outcome of lookup as a coordinator reports it to a repeated request.
func getDuplicateOutcome(lookup *wire.Response, attemptCount int) kv.Outcome {
	outcome := lookup.Outcome
	outcome.IsDuplicate, outcome.AttemptCount, outcome.Hold = true, attemptCount, nil
	return outcome
}

func (r *Runner) lookUpOutcome(scope exchange.Scope, transactionID string, done func(*wire.Response)) {
	spec := exchange.Spec{Scope: scope, Shard: r.router.GetKeyspace().GetTransactionShard(transactionID), IsContinuation: true}
	spec.Handler = exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) { done(response) })
	r.router.StartExchange(spec, &wire.Request{Method: wire.MethodGetOutcome, TransactionID: transactionID})
}

// beginFinalStep returns the scope of a step that can end the transaction of reads, and the receiver of its result.
func (r *Runner) beginFinalStep(options exchange.Options, reads *ReadSet, done commit.OutcomeCallback) (exchange.Scope, func(attemptResult)) {
	reads.wasUnknown = reads.wasUnknown || options.WasUnknown
	scope := r.router.NewScope(options)
	return scope, func(c attemptResult) {
		r.recordStep(scope, reads, c)
		done(c.outcome, c.err)
	}
}

func (r *Runner) commitAttempt(scope exchange.Scope, reads *ReadSet, transactionID string, operations []kv.Operation, done func(attemptResult)) {
	if reads.owner == (lock.Owner{}) {
		reads.owner = r.router.NewOwner()
	}
	if !reads.HasReads() {
		reads.setFingerprintFromOperations(operations)
	}
	request := wire.Request{
		Method: wire.MethodCommit, Owner: reads.owner, TransactionID: transactionID,
		Operations: operations, Reads: reads.stamps, IsInteractive: true, Fingerprint: reads.fingerprint, IsPinned: reads.contentionScore > 0,
	}
	scope.WasUnknown = reads.wasUnknown
	spec := exchange.Spec{Scope: scope, Shard: reads.contendedShard, IsContinuation: len(reads.stamps) > 0, RerunsConflicts: true}
	if !request.IsPinned {
		spec.Shard = commit.SelectCoordinator(r.router.GetKeyspace(), &request)
	}
	reads.lastShard = spec.Shard
	spec.Handler = exchange.HandlerFunc(func(_ int, response *wire.Response, wasUnknown bool) {
		outcome, err := exchange.DecodeOutcome(response, wasUnknown)
		isConflict := response.Code == wire.CodeRefused && response.Outcome.Refusal == kv.RefusalConflict
		if !outcome.Status.IsFinal() {
			// The coordinator releases the locks, but only if the request reached it.
			if !isConflict {
				r.Release(reads)
			}
			// The retry token of an expired ID must lead to that error, and not to kv.StatusUnknown forever.
			// With a Message, the expired ID is that of a hold, and the transaction can still get an outcome.
			reads.wasUnknown = wasUnknown && (response.Code != wire.CodeIDExpired || response.Message != "")
			reads.restartAttempt()
		}
		done(attemptResult{outcome: outcome, err: err, isConflict: isConflict})
	})
	r.router.StartExchange(spec, &request)
}

// ValidateReadSet ends a transaction that has decided not to commit, and says whether that decision
// is valid. kv.StatusNotFound means that it is: reads held at Outcome.Timestamp, and transactionID
// has no outcome. A final status means that an earlier request with transactionID ended first, and
// may be what the transaction read. Otherwise reads is ready for another attempt.
func (r *Runner) ValidateReadSet(options exchange.Options, reads *ReadSet, transactionID string, done commit.OutcomeCallback) {
	scope, finish := r.beginFinalStep(options, reads, done)
	r.validateAttempt(scope, reads, transactionID, finish)
}

func (r *Runner) validateAttempt(scope exchange.Scope, reads *ReadSet, transactionID string, done func(attemptResult)) {
	r.validateStamps(scope, reads, func(timestamp uint64, err error) {
		if err != nil {
			done(newFailedResult(err, reads))
			return
		}
		// The look-up follows the validation, so it finds every commit that the reads have observed.
		r.lookUpOutcome(scope, transactionID, func(response *wire.Response) {
			c := getLookupResult(response, reads, timestamp)
			reads.restartAttempt()
			done(c)
		})
	})
}

func getLookupResult(response *wire.Response, reads *ReadSet, readTimestamp uint64) attemptResult {
	recorded := response.Outcome
	recorded.IsDuplicate, recorded.AttemptCount = true, 0
	switch {
	case response.Code != wire.CodeOK:
		return newFailedResult(exchange.GetError(response), reads)
	case recorded.Status == kv.StatusAborted:
		return attemptResult{outcome: recorded}
	case recorded.Status.IsFinal() && format.IsRerun(&recorded, reads.fingerprint):
		recorded.IsRerun = true
		return attemptResult{outcome: recorded}
	case recorded.Status.IsFinal():
		return attemptResult{err: &exchange.MismatchError{Outcome: recorded}}
	case reads.wasUnknown:
		// A delayed commit request of an earlier attempt can still arrive.
		return attemptResult{outcome: kv.Outcome{Status: kv.StatusUnknown}}
	default:
		return attemptResult{outcome: kv.Outcome{Status: kv.StatusNotFound, Timestamp: readTimestamp, RestorePoint: recorded.RestorePoint}}
	}
}

// recordStep is RecordCall for a step that has ended the transaction of reads, unless another attempt
// follows. The earlier steps may have run in other sessions, so the start is the transaction's priority.
func (r *Runner) recordStep(scope exchange.Scope, reads *ReadSet, result attemptResult) {
	if result.isConflict {
		return
	}
	if ageMicros := r.router.GetWallClock() - reads.owner.Priority; ageMicros > 0 && ageMicros < wire.MaxTimeout.Microseconds() {
		scope.SubmitTime = min(scope.SubmitTime, r.router.GetTime()-time.Duration(ageMicros)*time.Microsecond)
	}
	r.router.RecordCall(reads.lastShard, &scope, result.outcome.Status)
}
