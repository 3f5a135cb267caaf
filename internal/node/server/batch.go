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

const typicalResultBytes = 80

// resultQueue passes finished items from the SDK's goroutines to the goroutine of their call.
type resultQueue struct {
	mutex sync.Mutex
	items []batchItem
	// changed has a value if items has become non-empty since the last receive.
	changed chan struct{}
}

func (q *resultQueue) addItem(item batchItem) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	isFirst := len(q.items) == 1
	q.mutex.Unlock()
	if isFirst {
		sendSignal(q.changed)
	}
}

// takeItems returns the finished items, and collects further ones in the memory of spare.
func (q *resultQueue) takeItems(spare []batchItem) (items []batchItem) {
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
type batchRunner struct {
	itemKind
	service   *storeService
	queue     resultQueue
	counter   resultCounter
	scratch   commitScratch
	nextIndex uint64
}

func newBatchRunner(service *storeService, kind itemKind, procedure string) *batchRunner {
	return &batchRunner{
		itemKind: kind, service: service, queue: resultQueue{changed: make(chan struct{}, 1)},
		counter: resultCounter{counters: service.metrics.resultCount, method: path.Base(procedure)},
	}
}

// startRequests starts all requests of message, or none if it fails. It first calls reserveBytes with
// the sum of their reservedBytes. A message without a timeout has defaultTimeout.
func (r *batchRunner) startRequests(ctx context.Context, message []byte, defaultTimeout time.Duration, reserveBytes func(int64) error) error {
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
		*item.getState() = itemState{index: r.nextIndex, reservedBytes: itemBytes[index], queue: &r.queue}
		r.nextIndex++
		item.startRequest(&submitter, request)
	}
	return nil
}

// encodeResponse releases items, and returns a message with their results and the sum of their reservedBytes.
func (r *batchRunner) encodeResponse(items []batchItem) (response []byte, reservedBytes int64) {
	response = make([]byte, 0, typicalResultBytes*len(items))
	for _, item := range items {
		result, label := item.buildResult(&r.scratch)
		response = apiwire.AppendMessageElement(response, result)
		r.counter.addResult(label)
		reservedBytes += item.getState().reservedBytes
		item.releaseItem()
	}
	r.counter.flushRun()
	return response, reservedBytes
}

// newBatchMethod returns a method that answers one message of requests with all their results.
func newBatchMethod[Request, Response proto.Message](
	service *storeService, kind itemKind, procedure string,
) func(context.Context, *apiwire.Encoded[Request]) (*apiwire.Encoded[Response], error) {
	return func(ctx context.Context, request *apiwire.Encoded[Request]) (*apiwire.Encoded[Response], error) {
		runner, call := newBatchRunner(service, kind, procedure), getMeteredCall(ctx)
		err := runner.startRequests(ctx, request.Data, cmp.Or(computeCallTimeout(ctx), session.DefaultTimeout), func(byteCount int64) error {
			return call.batchPool.reserveOrRefuse(call, byteCount)
		})
		if err != nil {
			return nil, convertError(err)
		}
		// A canceled call also waits, so that its reservation lasts as long as its requests.
		items := make([]batchItem, runner.nextIndex)
		var finished []batchItem
		for remainingCount := len(items); remainingCount > 0; remainingCount -= len(finished) {
			<-runner.queue.changed
			finished = runner.queue.takeItems(finished)
			for _, item := range finished {
				items[item.getState().index] = item
			}
		}
		response, _ := runner.encodeResponse(items)
		return &apiwire.Encoded[Response]{Data: response}, nil
	}
}
