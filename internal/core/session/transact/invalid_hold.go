package transact

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session/commit"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Earlier releases accepted hold operations that are now invalid. The retry of such a request may follow its commit,
// so kv.ErrInvalid, which means "no effect", has to wait for a lookup of the ID.

// usualAdditionCount is the number of a hold's keys that ValidateOperations checks without an allocation.
const usualAdditionCount = 8

// ValidateOperations is kv.ValidateOperations that also checks the reversal of a hold, as a shard does.
func ValidateOperations(operations []kv.Operation) error {
	err := kv.ValidateOperations(operations)
	if err == nil && slices.ContainsFunc(operations, func(operation kv.Operation) bool { return operation.Kind == kv.OperationHold }) {
		var reversal [usualAdditionCount]kv.Operation
		_, err = format.BuildReversal(reversal[:0], operations)
	}
	return err
}

// InvalidHoldRequest is a commit request that an earlier release may have accepted.
type InvalidHoldRequest struct {
	requestHash uint64
	err         error
}

// NewInvalidHoldRequest describes operations, which ValidateOperations has refused with err, after reads. It returns
// nil unless they include a hold or an extension.
func NewInvalidHoldRequest(operations []kv.Operation, reads *ReadSet, err error) *InvalidHoldRequest {
	if len(operations) > kv.MaxOperationCount || !slices.ContainsFunc(operations, func(operation kv.Operation) bool { return operation.Kind.HasTimeout() }) {
		return nil
	}
	requestHash, _ := format.HashRequest(nil, operations, reads.stamps)
	return &InvalidHoldRequest{requestHash: requestHash, err: err}
}

// AnswerInvalidHold passes done the outcome of transactionID if request has recorded it, and otherwise request's error.
// If the lookup is refused, so is the request.
func (r *Runner) AnswerInvalidHold(options exchange.Options, transactionID string, request *InvalidHoldRequest, done commit.OutcomeCallback) {
	r.lookUpOutcome(r.router.NewScope(options), transactionID, func(response *wire.Response) {
		switch {
		case isRepeat(response, request.requestHash):
			done(getDuplicateOutcome(response, 1), nil)
		case response.Code == wire.CodeOK || response.Code == wire.CodeInvalid:
			done(exchange.GetFailedOutcome(request.err, options.WasUnknown))
		default:
			done(exchange.GetFailedOutcome(exchange.GetError(response), options.WasUnknown))
		}
	})
}
