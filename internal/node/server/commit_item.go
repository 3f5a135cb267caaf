package server

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"unsafe"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

var commitKind = itemKind[puckettv1.CommitBatchResponse]{
	acquireItem: func() batchItem[puckettv1.CommitBatchResponse] { return commitItems.Get().(*commitItem) },
	estimateBytes: func(request []byte) int {
		if apiwire.HasToken(request) {
			return callOverheadBytes + 2*len(request)
		}
		return itemOverheadBytes + len(request)
	},
}

var commitItems = sync.Pool{New: func() any {
	item := new(commitItem)
	item.onOutcome = item.handleOutcome
	return item
}}

// commitItem runs a commit without a token with no allocation and no goroutine.
type commitItem struct {
	itemState[puckettv1.CommitBatchResponse]
	transactionID  []byte
	outcome        kv.Outcome
	retryToken     []byte
	result         puckettv1.CommitResult
	outcomeMessage puckettv1.Outcome
	// onOutcome is a method value that is allocated once.
	onOutcome func(kv.Outcome, error)
}

func (c *commitItem) startRequest(submitter *itemSubmitter, encoded []byte) {
	request := &submitter.commit
	err := request.Decode(encoded)
	if c.transactionID = c.transactionID[:0]; kv.ValidateTransactionID(request.TransactionID) == nil {
		c.transactionID = append(c.transactionID, request.TransactionID...)
	}
	switch options := submitter.getOptions(request.MinTimestamp); {
	case err != nil:
		c.handleOutcome(kv.Outcome{}, err)
	case len(request.Token) == 0:
		submitter.store.CommitAsync(options, request.TransactionID, request.Operations, c.onOutcome)
	default:
		go c.commitFetched(submitter.store.WithOptions(options), bytes.Clone(encoded))
	}
}

func (c *commitItem) commitFetched(store *client.Client, encoded []byte) {
	var request apiwire.CommitRequest
	var outcome kv.Outcome
	err := request.Decode(encoded)
	if err == nil {
		outcome, c.retryToken, err = store.CommitFetched(context.Background(), request.Token, request.TransactionID, request.Operations...)
	}
	c.handleOutcome(outcome, err)
}

func (c *commitItem) handleOutcome(outcome kv.Outcome, err error) {
	c.outcome, c.err = outcome, err
	c.queue.addItem(c)
}

func (c *commitItem) appendResult(response *puckettv1.CommitBatchResponse) (label string) {
	result := &c.result
	result.Index, result.TransactionId = c.index, unsafe.String(unsafe.SliceData(c.transactionID), len(c.transactionID))
	if response.Results = append(response.Results, result); c.err == nil {
		result.Outcome = &c.outcomeMessage
		fillOutcome(result.Outcome, &c.outcome, c.retryToken)
		return c.outcome.Status.String()
	}
	if mismatch, isMismatch := errors.AsType[*client.MismatchError](c.err); isMismatch {
		result.Outcome = encodeOutcome(&mismatch.Outcome, nil)
	}
	result.Error = encodeItemError(c.err)
	return result.Error.Code
}

func (c *commitItem) releaseItem() {
	*c = commitItem{transactionID: c.transactionID, onOutcome: c.onOutcome}
	commitItems.Put(c)
}
