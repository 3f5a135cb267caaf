package exchange

import (
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// OutcomeCallback receives the result of a call that returns a kv.Outcome. Refusal and an unknown
// result are statuses. An error is a *MismatchError, or wraps ErrDenied, ErrIDExpired or kv.ErrInvalid. See GetFailedOutcome.
type OutcomeCallback func(kv.Outcome, error)

// HandleResponse passes the result of DecodeOutcome to done.
func (done OutcomeCallback) HandleResponse(_ int, response *wire.Response, wasUnknown bool) {
	done(DecodeOutcome(response, wasUnknown))
}

// CallbackWrapper returns the callback that replaces done for the commit of transactionID, which is valid during the call.
// isRetry is Options.WasUnknown.
type CallbackWrapper func(transactionID string, isRetry bool, done OutcomeCallback) OutcomeCallback

// wrapFailedCommit applies Config.WrapFailedCommit to the handler of e.
func (r *Router) wrapFailedCommit(e *exchange) {
	if done, isCallback := e.Handler.(OutcomeCallback); isCallback && r.config.WrapFailedCommit != nil && r.request.Decode(e.payload) == nil {
		e.Handler = r.config.WrapFailedCommit(r.request.Body.(*wire.CommitRequest).TransactionID, e.IsRetry, done)
	}
}

// DecodeOutcome returns the result of a call whose exchange ended with response. wasUnknown is that of Handler.
func DecodeOutcome(response *wire.Response, wasUnknown bool) (outcome kv.Outcome, err error) {
	switch response.Code {
	case wire.CodeOK:
		outcome = response.Outcome
	case wire.CodeRefused:
		outcome = NewRefusedOutcome(NewRefusedError(&response.Outcome), wasUnknown)
		outcome.IsIDChecked, outcome.RestorePoint = response.Outcome.IsIDChecked, response.Outcome.RestorePoint
	case wire.CodeMismatch:
		return kv.Outcome{}, GetError(response)
	default:
		outcome, err = GetFailedOutcome(GetError(response), wasUnknown)
	}
	outcome.AttemptCount, outcome.Explanation = max(response.Outcome.AttemptCount, 1), response.Outcome.Explanation
	return outcome, err
}

// getCommitStatus returns the status of DecodeOutcome.
func getCommitStatus(response *wire.Response, wasUnknown bool) kv.Status {
	if response.Code == wire.CodeOK {
		return response.Outcome.Status
	}
	outcome, _ := DecodeOutcome(response, wasUnknown)
	return outcome.Status
}

// GetFailedOutcome returns the result of a call that ended with err before it learned an outcome. With
// wasUnknown the status is kv.StatusUnknown, and the error never wraps kv.ErrInvalid or ErrRoleTooLow, which mean "no effect".
func GetFailedOutcome(err error, wasUnknown bool) (kv.Outcome, error) {
	if refused, isRefused := errors.AsType[*RefusedError](err); isRefused && refused.Reason != kv.RefusalNone {
		return NewRefusedOutcome(*refused, wasUnknown), nil
	}
	if !wasUnknown {
		return kv.Outcome{}, err
	}
	if errors.Is(err, kv.ErrInvalid) {
		err = errors.New(err.Error())
	} else if errors.Is(err, ErrRoleTooLow) {
		err = fmt.Errorf("%w: the token's role is too low for the retry", ErrDenied)
	}
	return kv.Outcome{Status: kv.StatusUnknown}, fmt.Errorf("an earlier request may have committed, and its retry failed: %w", err)
}

// NewRefusedOutcome returns the outcome of a call whose last request ended with refusal.
// wasUnknown says whether an earlier request may still commit.
func NewRefusedOutcome(refusal RefusedError, wasUnknown bool) kv.Outcome {
	if wasUnknown {
		return kv.Outcome{Status: kv.StatusUnknown, RetryAfter: refusal.RetryAfter}
	}
	return kv.Outcome{Status: kv.StatusRefused, Refusal: refusal.Reason, RetryAfter: refusal.RetryAfter}
}
