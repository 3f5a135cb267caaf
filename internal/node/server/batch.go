package server

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// maxBatchBytes limits the estimated memory of one message's items, so that each valid message fits in
// the batch pool. Only bounds reads of more than 100,000 keys exceed it.
const maxBatchBytes = batchPoolBytes * 7 / 8

// resultQueue passes finished items from the SDK's goroutines to the goroutine of their call.
type resultQueue[Response any] struct {
	mutex sync.Mutex
	items []batchItem[Response]
	// changed has a value if items has become non-empty since the last receive.
	changed chan struct{}
}

func (q *resultQueue[Response]) addItem(item batchItem[Response]) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	isFirst := len(q.items) == 1
	q.mutex.Unlock()
	if isFirst {
		sendSignal(q.changed)
	}
}

// takeItems returns the finished items, and collects further ones in the memory of spare.
func (q *resultQueue[Response]) takeItems(spare []batchItem[Response]) (items []batchItem[Response]) {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items, q.items = q.items, spare[:0]
	return items
}

// sendSignal gives a value to a channel of capacity 1, unless it has one.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// batchRunner starts the requests of one batch or stream, and builds responses from their results.
// One goroutine may do each.
type batchRunner[Response any] struct {
	itemKind[Response]
	service   *storeService
	queue     resultQueue[Response]
	counter   resultCounter
	nextIndex uint64
}

func newBatchRunner[Response any](service *storeService, kind itemKind[Response], procedure string) *batchRunner[Response] {
	return &batchRunner[Response]{
		itemKind: kind, service: service, queue: resultQueue[Response]{changed: make(chan struct{}, 1)},
		counter: resultCounter{counters: service.metrics.resultCount, method: path.Base(procedure)},
	}
}

// startRequests starts all requests of message, or none if it fails. It first calls reserveBytes with
// the sum of their reservedBytes. A message without a timeout has defaultTimeout.
func (r *batchRunner[Response]) startRequests(ctx context.Context, message []byte, defaultTimeout time.Duration, reserveBytes func(int64) error) error {
	arrivalTime := time.Now()
	var batch apiwire.Batch
	if err := batch.Decode(message); err != nil {
		return err
	}
	store, err := r.service.getClient()
	if err != nil {
		return err
	}
	itemBytes, totalBytes := make([]int64, len(batch.Elements)), int64(0)
	for index, request := range batch.Elements {
		itemBytes[index] = int64(r.estimateBytes(request))
		totalBytes += itemBytes[index]
	}
	if totalBytes > maxBatchBytes {
		return fmt.Errorf("%w: the results of %d requests need %d bytes, the limit for one message is %d", kv.ErrInvalid, len(batch.Elements), totalBytes, maxBatchBytes)
	}
	if err := reserveBytes(totalBytes); err != nil {
		return err
	}
	timeout := min(cmp.Or(batch.Timeout, defaultTimeout), maxCallTimeout) - time.Since(arrivalTime)
	submitter := itemSubmitter{store: store, timeout: cmp.Or(min(timeout, cmp.Or(computeCallTimeout(ctx), timeout)), -1)}
	for index, request := range batch.Elements {
		item := r.acquireItem()
		*item.getState() = itemState[Response]{index: r.nextIndex, reservedBytes: itemBytes[index], queue: &r.queue}
		r.nextIndex++
		item.startRequest(&submitter, request)
	}
	return nil
}

// buildResponse returns a message that is valid until the items are released.
func (r *batchRunner[Response]) buildResponse(items []batchItem[Response]) *Response {
	response := new(Response)
	for _, item := range items {
		r.counter.addResult(item.appendResult(response))
	}
	r.counter.flushRun()
	return response
}

// newBatchMethod returns a method that answers one message of requests with all their results.
func newBatchMethod[Request proto.Message, Response any](service *storeService, kind itemKind[Response], procedure string) func(context.Context, *apiwire.Encoded[Request]) (*Response, error) {
	return func(ctx context.Context, request *apiwire.Encoded[Request]) (*Response, error) {
		runner, call := newBatchRunner(service, kind, procedure), getMeteredCall(ctx)
		err := runner.startRequests(ctx, request.Data, cmp.Or(computeCallTimeout(ctx), session.DefaultTimeout), func(byteCount int64) error {
			return call.batchPool.reserveOrRefuse(call, byteCount)
		})
		if err != nil {
			return nil, convertError(err)
		}
		// A canceled call also waits, so that its reservation lasts as long as its requests.
		items := make([]batchItem[Response], runner.nextIndex)
		var finished []batchItem[Response]
		for remainingCount := len(items); remainingCount > 0; remainingCount -= len(finished) {
			<-runner.queue.changed
			finished = runner.queue.takeItems(finished)
			for _, item := range finished {
				items[item.getState().index] = item
			}
		}
		call.releaseResults = func() { releaseItems(items) }
		return runner.buildResponse(items), nil
	}
}

// releaseItems returns the sum of their reservedBytes.
func releaseItems[Response any](items []batchItem[Response]) (reservedBytes int64) {
	for _, item := range items {
		reservedBytes += item.getState().reservedBytes
		item.releaseItem()
	}
	return reservedBytes
}
