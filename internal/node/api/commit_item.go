package api

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

var commitKind = itemKind{
	isTransaction: true, streamClass: admission.ClassCommitBatch,
	estimateBytes: estimateCommitBytes, refuseRequest: refuseCommitItem, startRequest: startCommit, buildMessage: buildCommitMessage,
}

func estimateCommitBytes(request []byte) (requestBytes, selectionBytes int) {
	if selectionBytes = apiwire.MeasureResult(request); apiwire.HasToken(request) {
		return admission.CallOverheadBytes + 2*len(request), selectionBytes
	}
	return itemOverheadBytes + len(request), selectionBytes
}

func refuseCommitItem(submitter *itemSubmitter, item batchItem, encoded []byte) {
	result := itemResult{batchItem: item, err: submitter.commit.Decode(encoded), transactionID: cloneValidID(submitter.commit.TransactionID)}
	if result.err == nil {
		submitter.store.ReportRefusals(client.CallOptions{Timeout: submitter.timeout}, 1)
		result.outcome = session.NewRefusedOutcome(*session.ErrOverloaded, false)
	}
	submitter.queue.addResult(&result)
}

// maxExcessBytes is the limit of an excessBudget.
const maxExcessBytes = 32 << 20

// excessBudget counts the results of a server's batches and streams that exceed their reservation. Those have the recorded
// outcome of another request with the same ID, whose size no estimate can know.
type excessBudget struct{ usedBytes atomic.Int64 }

// chargeResult replaces an outcome that has no memory with the status unknown, after which the client repeats its request.
func (b *excessBudget) chargeResult(result *itemResult) *itemResult {
	outcome := &result.outcome
	if result.err != nil {
		if mismatch, isMismatch := errors.AsType[*client.MismatchError](result.err); isMismatch {
			outcome = &mismatch.Outcome
		}
	}
	if excessBytes := int64(cost.MeasureResult(outcome)) - result.reservedBytes; excessBytes > 0 {
		if result.excessBytes = excessBytes; b.usedBytes.Add(excessBytes) > maxExcessBytes {
			b.releaseResult(result)
			result.outcome, result.err = session.NewRefusedOutcome(*session.ErrOverloaded, true), nil
		}
	}
	return result
}

func (b *excessBudget) releaseResult(result *itemResult) {
	if result.excessBytes != 0 {
		b.usedBytes.Add(-result.excessBytes)
		result.excessBytes = 0
	}
}

// startCommit needs a goroutine only for a request with a token.
func startCommit(submitter *itemSubmitter, item batchItem, encoded []byte) {
	request, queue, excess := &submitter.commit, submitter.queue, submitter.excess
	err := request.Decode(encoded)
	transactionID := cloneValidID(request.TransactionID)
	switch options := getCommitOptions(submitter.timeout, request); {
	case err != nil:
		queue.addResult(&itemResult{batchItem: item, transactionID: transactionID, err: err})
	case len(request.Token) == 0:
		submitter.store.CommitAsync(options, request.TransactionID, request.Operations, func(outcome kv.Outcome, err error) {
			queue.addResult(excess.chargeResult(&itemResult{batchItem: item, transactionID: transactionID, outcome: outcome, err: err}))
		})
	default:
		go commitFetched(submitter.store.WithOptions(options), queue, excess, itemResult{batchItem: item, transactionID: transactionID}, bytes.Clone(encoded))
	}
}

// getCommitOptions returns options that share no memory with request.
func getCommitOptions(timeout time.Duration, request *apiwire.CommitRequest) client.CallOptions {
	return client.CallOptions{Timeout: timeout, MinTimestamp: request.MinTimestamp, Explain: request.Explain, Traceparent: strings.Clone(request.Traceparent)}
}

// cloneValidID returns an empty string for an ID that a response cannot repeat.
func cloneValidID(transactionID string) string {
	if kv.ValidateTransactionID(transactionID) != nil {
		return ""
	}
	return strings.Clone(transactionID)
}

func commitFetched(store *client.Client, queue *resultQueue, excess *excessBudget, result itemResult, encoded []byte) {
	var request apiwire.CommitRequest
	if result.err = request.Decode(encoded); result.err == nil {
		result.outcome, result.retryToken, result.err = store.CommitFetched(context.Background(), request.Token, request.TransactionID, request.Operations...)
	}
	queue.addResult(excess.chargeResult(&result))
}

// commitScratch is reused for the results of one call.
type commitScratch struct {
	message puckettv1.CommitResult
	outcome puckettv1.Outcome
}

func buildCommitMessage(result *itemResult, scratch *commitScratch) (_ proto.Message, label string) {
	message := &scratch.message
	*message = puckettv1.CommitResult{Index: result.index, TransactionId: result.transactionID}
	if selectWriteError(&result.outcome, result.err) == nil {
		message.Outcome = &scratch.outcome
		fillOutcome(message.Outcome, &result.outcome, result.retryToken)
		return message, result.outcome.Status.String()
	}
	if mismatch, isMismatch := errors.AsType[*client.MismatchError](result.err); isMismatch {
		message.Outcome = encodeOutcome(&mismatch.Outcome, nil)
	}
	message.Error = encodeItemError(result.err)
	return message, message.Error.Code
}
