package server

import (
	"errors"
	"strings"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
)

// itemOverheadBytes is the memory of one request of a batch and of its result, besides the text that they repeat.
const itemOverheadBytes = 640

// batchItem executes one request of a batch or stream, and holds its result for a Response.
type batchItem[Response any] interface {
	getState() *itemState[Response]
	// startRequest adds the item to its queue exactly once, on any goroutine. It does not retain request.
	startRequest(submitter *itemSubmitter, request []byte)
	// appendResult returns the result's label in metrics. The result is valid until releaseItem.
	appendResult(response *Response) (label string)
	releaseItem()
}

// itemState is what a batchItem of every method has.
type itemState[Response any] struct {
	index         uint64
	reservedBytes int64
	queue         *resultQueue[Response]
	err           error
}

func (s *itemState[Response]) getState() *itemState[Response] { return s }

// itemKind creates the items of a batch method and of its stream method.
type itemKind[Response any] struct {
	acquireItem func() batchItem[Response]
	// estimateBytes returns the memory of an item from its start until its result is sent.
	estimateBytes func(request []byte) int
}

// itemSubmitter is what the requests of one message share. One goroutine uses it.
type itemSubmitter struct {
	store   *client.Client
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
