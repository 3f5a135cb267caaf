package api

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

var commitKind = itemKind{
	isTransaction: true, streamClass: admission.ClassCommitBatch,
	estimateBytes: estimateCommitBytes, startRequest: startCommit, buildMessage: buildCommitMessage,
}

func estimateCommitBytes(request []byte) int {
	if apiwire.HasToken(request) {
		return admission.CallOverheadBytes + 2*len(request)
	}
	return itemOverheadBytes + len(request)
}

// startCommit needs a goroutine only for a request with a token.
func startCommit(submitter *itemSubmitter, item batchItem, encoded []byte) {
	request, queue := &submitter.commit, submitter.queue
	err := request.Decode(encoded)
	transactionID := cloneValidID(request.TransactionID)
	switch options := getCommitOptions(submitter.timeout, request); {
	case err != nil:
		queue.addResult(&itemResult{batchItem: item, transactionID: transactionID, err: err})
	case len(request.Token) == 0:
		submitter.store.CommitAsync(options, request.TransactionID, request.Operations, func(outcome kv.Outcome, err error) {
			queue.addResult(&itemResult{batchItem: item, transactionID: transactionID, outcome: outcome, err: err})
		})
	default:
		go commitFetched(submitter.store.WithOptions(options), queue, itemResult{batchItem: item, transactionID: transactionID}, bytes.Clone(encoded))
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

func commitFetched(store *client.Client, queue *resultQueue, result itemResult, encoded []byte) {
	var request apiwire.CommitRequest
	if result.err = request.Decode(encoded); result.err == nil {
		result.outcome, result.retryToken, result.err = store.CommitFetched(context.Background(), request.Token, request.TransactionID, request.Operations...)
	}
	queue.addResult(&result)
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
