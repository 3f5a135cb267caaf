package server

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

var commitKind = itemKind{
	acquireItem: func() batchItem { return commitItems.Get().(*commitItem) },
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
	itemState
	transactionID []byte
	outcome       kv.Outcome
	retryToken    []byte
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

// commitScratch is reused for the results of one call.
type commitScratch struct {
	result  puckettv1.CommitResult
	outcome puckettv1.Outcome
}

func (c *commitItem) buildResult(scratch *commitScratch) (_ proto.Message, label string) {
	result := &scratch.result
	*result = puckettv1.CommitResult{Index: c.index, TransactionId: unsafe.String(unsafe.SliceData(c.transactionID), len(c.transactionID))}
	if c.err == nil {
		result.Outcome = &scratch.outcome
		fillOutcome(result.Outcome, &c.outcome, c.retryToken)
		return result, c.outcome.Status.String()
	}
	if mismatch, isMismatch := errors.AsType[*client.MismatchError](c.err); isMismatch {
		result.Outcome = encodeOutcome(&mismatch.Outcome, nil)
	}
	result.Error = encodeItemError(c.err)
	return result, result.Error.Code
}

func (c *commitItem) releaseItem() {
	c.itemState, c.outcome.Failure.Key, c.retryToken = itemState{}, "", nil
	commitItems.Put(c)
}
