package server

import (
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
)

// itemOverheadBytes is the memory of one request of a batch and of its result, besides the text that they repeat.
const itemOverheadBytes = 640

// batchItem executes one request of a batch or stream, and holds its result.
type batchItem interface {
	getState() *itemState
	// startRequest adds the item to its queue exactly once, on any goroutine. It does not retain request.
	startRequest(submitter *itemSubmitter, request []byte)
	// buildResult returns a message that is valid until releaseItem or the next use of scratch, and its label in metrics.
	buildResult(scratch *commitScratch) (result proto.Message, label string)
	releaseItem()
}

// itemState is what a batchItem of every method has.
type itemState struct {
	index         uint64
	reservedBytes int64
	queue         *resultQueue
	err           error
}

func (s *itemState) getState() *itemState { return s }

// itemKind creates the items of a batch method and of its stream method.
type itemKind struct {
	acquireItem func() batchItem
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
