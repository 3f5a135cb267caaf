package session

import (
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// OutcomeCallback receives the result of a call that returns a kv.Outcome. Refusal and an unknown
// result are statuses. An error is a *MismatchError, or wraps ErrDenied, ErrIDExpired or kv.ErrInvalid. See GetFailedOutcome.
type OutcomeCallback func(kv.Outcome, error)

func (done OutcomeCallback) handleResponse(_ int, response *wire.Response, wasUnknown bool) {
	done(getOutcome(response, wasUnknown))
}

func getOutcome(response *wire.Response, wasUnknown bool) (outcome kv.Outcome, err error) {
	switch response.Code {
	case wire.CodeOK:
		outcome = response.Outcome
	case wire.CodeRefused:
		outcome = NewRefusedOutcome(newRefusedError(&response.Outcome), wasUnknown)
	case wire.CodeMismatch:
		return kv.Outcome{}, getError(response)
	default:
		outcome, err = GetFailedOutcome(getError(response), wasUnknown)
	}
	outcome.AttemptCount = max(response.Outcome.AttemptCount, 1)
	return outcome, err
}

// getCommitStatus returns the status of getOutcome.
func getCommitStatus(response *wire.Response, wasUnknown bool) kv.Status {
	if response.Code == wire.CodeOK {
		return response.Outcome.Status
	}
	outcome, _ := getOutcome(response, wasUnknown)
	return outcome.Status
}

// GetFailedOutcome returns the result of a call that ended with err before it learned an outcome. With
// wasUnknown the status is kv.StatusUnknown, and the error never wraps kv.ErrInvalid, which means "no effect".
func GetFailedOutcome(err error, wasUnknown bool) (kv.Outcome, error) {
	if refused, isRefused := errors.AsType[*RefusedError](err); isRefused && refused.Reason != kv.RefusalNone {
		return NewRefusedOutcome(*refused, wasUnknown), nil
	}
	if !wasUnknown {
		return kv.Outcome{}, err
	}
	if errors.Is(err, kv.ErrInvalid) {
		err = errors.New(err.Error())
	}
	return kv.Outcome{Status: kv.StatusUnknown}, fmt.Errorf("an earlier request may have committed, and its retry failed: %w", err)
}

// Commit applies operations atomically, at most once for transactionID. It copies its arguments.
func (s *Session) Commit(options Options, transactionID string, operations []kv.Operation, done OutcomeCallback) {
	request := wire.Request{Method: wire.MethodCommit, Owner: s.newOwner(), TransactionID: transactionID, Operations: operations}
	s.callTransactionShard(options, &request, done)
}

// GetOutcome returns the recorded outcome of transactionID, or kv.StatusNotFound. It waits for the decision of
// an attempt in progress. Without an answer, done receives kv.StatusUnknown and an error that wraps a *RefusedError.
func (s *Session) GetOutcome(options Options, transactionID string, done OutcomeCallback) {
	s.callTransactionShard(options, &wire.Request{Method: wire.MethodGetOutcome, TransactionID: transactionID}, lookupCallback(done))
}

// ResolveOutcome returns the final outcome of transactionID, and aborts the ID if it has none.
// Without a response, the status is kv.StatusUnknown.
func (s *Session) ResolveOutcome(options Options, transactionID string, done OutcomeCallback) {
	request := wire.Request{Method: wire.MethodResolve, Owner: s.newOwner(), TransactionID: transactionID}
	s.callTransactionShard(options, &request, resolveCallback(done))
}

// getQueryOutcome is getOutcome for GetOutcome and ResolveOutcome. Their status describes the
// transaction, which may have committed, so the refusal of the query becomes kv.StatusUnknown.
func getQueryOutcome(response *wire.Response, wasUnknown bool) (kv.Outcome, error) {
	outcome, err := getOutcome(response, wasUnknown)
	if outcome.Status == kv.StatusRefused {
		outcome.Status = kv.StatusUnknown
	}
	return outcome, err
}

type resolveCallback OutcomeCallback

func (done resolveCallback) handleResponse(_ int, response *wire.Response, wasUnknown bool) {
	done(getQueryOutcome(response, wasUnknown))
}

type lookupCallback OutcomeCallback

func (done lookupCallback) handleResponse(_ int, response *wire.Response, wasUnknown bool) {
	outcome, err := getQueryOutcome(response, wasUnknown)
	if outcome.Status == kv.StatusUnknown {
		err = &lookupError{cause: newRefusedError(&outcome)}
	}
	done(outcome, err)
}

func (s *Session) callTransactionShard(options Options, request *wire.Request, handler responseHandler) {
	shard := s.selectCoordinator(request)
	s.startExchange(exchangeConfig{
		callScope: s.newScope(options), shard: shard, handler: handler, isTransaction: request.Method == wire.MethodCommit, endsHold: kv.EndsHold(request.Operations),
	}, request)
}

// handlerFunc adapts a function to responseHandler.
type handlerFunc func(groupIndex int, response *wire.Response, wasUnknown bool)

func (f handlerFunc) handleResponse(groupIndex int, response *wire.Response, wasUnknown bool) {
	f(groupIndex, response, wasUnknown)
}
