package transact

import (
	"time"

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
	// needsResolution says that the reads have validated, and that the ID has no outcome but may still get one.
	needsResolution bool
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
	identity := r.identifyRequest(reads, operations)
	r.commitAttempt(scope, reads, transactionID, operations, identity, func(c attemptResult) {
		if !c.isConflict {
			r.checkRefusal(scope, reads, transactionID, identity, c, finish)
			return
		}
		// A repeated request conflicts with its own writes, and a coordinator other than the ID's shard reports
		// that without asking for the outcome. Unlike Transact, the caller may not make another attempt.
		r.router.LookUpOutcome(scope, transactionID, func(lookup *wire.Response) {
			result := reads.applyLookup(c, lookup, identity)
			if lookup.Code != wire.CodeOK {
				// A conflict would tell the caller that the ID has no outcome.
				result = newFailedResult(exchange.GetError(lookup), reads)
			}
			result.outcome.AttemptCount = c.outcome.AttemptCount
			finish(result)
		})
	})
}

// checkRefusal passes done result, after a lookup of transactionID if result is a refusal that allows one.
func (r *Runner) checkRefusal(scope exchange.Scope, reads *ReadSet, transactionID string, identity requestIdentity, result attemptResult, done func(attemptResult)) {
	if result.outcome.Status != kv.StatusRefused || !exchange.NeedsIDCheck(result.outcome.Refusal) {
		done(result)
		return
	}
	r.router.CheckID(scope, transactionID, func(lookup *wire.Response) { done(reads.applyLookup(result, lookup, identity)) })
}

// applyLookup returns the outcome that lookup has found, or else the non-final result.
func (r *ReadSet) applyLookup(result attemptResult, lookup *wire.Response, identity requestIdentity) attemptResult {
	if lookup.Code == wire.CodeOK && lookup.Outcome.Status.IsFinal() {
		return r.matchOutcome(lookup.Outcome, identity)
	}
	if result.outcome.IsIDChecked = lookup.Code == wire.CodeOK && result.outcome.Status == kv.StatusRefused; result.outcome.IsIDChecked {
		result.outcome.RestorePoint = lookup.Outcome.RestorePoint
	}
	return result
}

// beginFinalStep returns the scope of a step that can end the transaction of reads, and the receiver of its result.
func (r *Runner) beginFinalStep(options exchange.Options, reads *ReadSet, done commit.OutcomeCallback) (exchange.Scope, func(attemptResult)) {
	reads.wasUnknown = reads.wasUnknown || options.WasUnknown
	reads.traceparent = exchange.GetTraceparent(&options)
	scope := r.router.NewScope(options)
	return scope, func(c attemptResult) {
		r.recordStep(scope, reads, c)
		done(c.outcome, c.err)
	}
}

func (r *Runner) commitAttempt(scope exchange.Scope, reads *ReadSet, transactionID string, operations []kv.Operation, identity requestIdentity, done func(attemptResult)) {
	if reads.owner == (lock.Owner{}) {
		reads.owner = r.router.NewOwner()
	}
	body := &wire.CommitRequest{
		TransactionID: transactionID, Traceparent: reads.traceparent,
		Operations: operations, Reads: reads.stamps, IsInteractive: true, Fingerprint: identity.fingerprint, IsPinned: reads.contentionScore > 0,
		IsOptimistic: len(reads.lockedShards) == 0,
	}
	scope.WasUnknown = reads.wasUnknown
	spec := exchange.Spec{Scope: scope, Shard: reads.contendedShard, IsContinuation: len(reads.stamps) > 0, RerunsConflicts: true}
	if !body.IsPinned {
		spec.Shard = commit.SelectCoordinator(r.router.GetKeyspace(), body)
	}
	reads.lastShard = spec.Shard
	spec.Handler = exchange.HandlerFunc(func(_ int, response *wire.Response, wasUnknown bool) {
		outcome, err := exchange.DecodeOutcome(response, wasUnknown)
		if response.Code == wire.CodeMismatch {
			// The coordinator does not know the transaction's earlier requests.
			matched := reads.matchOutcome(response.Outcome, identity)
			outcome, err = matched.outcome, matched.err
		}
		isConflict := response.Code == wire.CodeRefused && response.Outcome.Refusal == kv.RefusalConflict
		if !outcome.Status.IsFinal() {
			// The coordinator releases the locks, but only if the request reached it.
			if !isConflict {
				r.Release(reads)
			}
			// The retry token of an expired ID must lead to that error, and not to kv.StatusUnknown forever.
			// With a HoldID, the expired ID is that of a hold, and the transaction can still get an outcome.
			reads.wasUnknown = wasUnknown && (response.Code != wire.CodeIDExpired || response.HoldID != "")
			reads.addSentHash(identity.requestHash)
			reads.restartAttempt()
		}
		done(attemptResult{outcome: outcome, err: err, isConflict: isConflict})
	})
	r.router.StartExchange(spec, &wire.Request{Owner: reads.owner, Body: body})
}

// ValidateReadSet ends a transaction that has decided not to commit, and says whether that decision
// is valid. kv.StatusNotFound means that it is: reads held at Outcome.Timestamp, and transactionID
// has no outcome. A final status means that an earlier request with transactionID ended first, and
// may be what the transaction read. Otherwise reads is ready for another attempt.
func (r *Runner) ValidateReadSet(options exchange.Options, reads *ReadSet, transactionID string, done commit.OutcomeCallback) {
	scope, finish := r.beginFinalStep(options, reads, done)
	r.validateAttempt(scope, reads, transactionID, func(c attemptResult) {
		r.checkRefusal(scope, reads, transactionID, requestIdentity{fingerprint: reads.fingerprint}, c, finish)
	})
}

func (r *Runner) validateAttempt(scope exchange.Scope, reads *ReadSet, transactionID string, done func(attemptResult)) {
	r.validateStamps(scope, reads, func(timestamp uint64, err error) {
		if err != nil {
			done(newFailedResult(err, reads))
			return
		}
		// The look-up follows the validation, so it finds every commit that the reads have observed.
		r.router.LookUpOutcome(scope, transactionID, func(response *wire.Response) {
			c := getLookupResult(response, reads, timestamp)
			reads.restartAttempt()
			done(c)
		})
	})
}

func getLookupResult(response *wire.Response, reads *ReadSet, readTimestamp uint64) attemptResult {
	switch {
	case response.Code != wire.CodeOK:
		return newFailedResult(exchange.GetError(response), reads)
	case response.Outcome.Status.IsFinal():
		response.Outcome.AttemptCount = 0
		return reads.matchOutcome(response.Outcome, requestIdentity{fingerprint: reads.fingerprint})
	case reads.wasUnknown:
		// A delayed commit request of an earlier attempt can still arrive.
		return attemptResult{outcome: kv.Outcome{Status: kv.StatusUnknown}, needsResolution: true}
	default:
		return attemptResult{outcome: kv.Outcome{Status: kv.StatusNotFound, Timestamp: readTimestamp, RestorePoint: response.Outcome.RestorePoint}}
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
