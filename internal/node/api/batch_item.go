package api

import (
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

// itemOverheadBytes is the memory of one request of a batch and of its result, besides the text that they repeat.
const itemOverheadBytes = 640

// batchItem identifies one request of a batch or stream.
type batchItem struct {
	index         uint64
	reservedBytes int64
}

// itemResult is a finished request. Results are passed by value, in arrays, because each object that three
// goroutines write in turn costs several CPU cache misses. See journal/api-streams.md.
type itemResult struct {
	batchItem
	// excessBytes is the charge in an excessBudget.
	excessBytes int64
	err         error
	// transactionID, outcome and retryToken are set for a commit, and keys and bounds for a bounds read.
	transactionID string
	outcome       kv.Outcome
	retryToken    []byte
	keys          []string
	bounds        []kv.Bounds
}

// itemKind executes the requests of a batch method and of its stream method.
type itemKind struct {
	isTransaction bool
	// streamClass has the requests of a stream, whose route names only the class of its overhead.
	streamClass admission.Class
	// estimateBytes returns the memory of a request from its start until its result is sent.
	estimateBytes func(request []byte) (requestBytes, selectionBytes int)
	// refuseRequest adds a result that refuses request as overloaded. It is nil if selectionBytes is always 0.
	refuseRequest func(submitter *itemSubmitter, item batchItem, request []byte)
	// startRequest adds one result to the submitter's queue, on any goroutine. It does not retain request.
	startRequest func(submitter *itemSubmitter, item batchItem, request []byte)
	// buildMessage returns a message that is valid until the next use of scratch, and its label in metrics.
	buildMessage func(result *itemResult, scratch *commitScratch) (message proto.Message, label string)
}

// itemSubmitter is what the requests of one message share. One goroutine uses it.
type itemSubmitter struct {
	store   *client.Client
	queue   *resultQueue
	excess  *excessBudget
	timeout time.Duration
	// commit is reused for each request.
	commit apiwire.CommitRequest
}

func (s *itemSubmitter) getOptions(minTimestamp uint64) client.CallOptions {
	return client.CallOptions{Timeout: s.timeout, MinTimestamp: minTimestamp}
}

func encodeItemError(err error) *puckettv1.Error {
	converted := convertError(err)
	message := &puckettv1.Error{Code: converted.Code().String(), Message: strings.ToValidUTF8(converted.Message(), "\uFFFD")}
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		message.RetryAfter = encodeRetryDelay(refused.RetryAfter)
	}
	return message
}
