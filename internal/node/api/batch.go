package api

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// maxBatchBytes limits the estimated memory of one message's items, so that each valid message fits in
// its class. Only bounds reads of more than 100,000 keys exceed it.
const maxBatchBytes = admission.MaxClassBytes * 7 / 8

const typicalResultBytes = 80

// resultQueue passes results from the SDK's goroutines to the goroutine of their call.
type resultQueue struct {
	mutex   sync.Mutex
	results []itemResult
	// changed has a value if results has become non-empty since the last receive.
	changed chan struct{}
}

func (q *resultQueue) addResult(result *itemResult) {
	q.mutex.Lock()
	q.results = append(q.results, *result)
	isFirst := len(q.results) == 1
	q.mutex.Unlock()
	if isFirst {
		sendSignal(q.changed)
	}
}

// takeResults returns the queued results, and collects further ones in the memory of spare.
func (q *resultQueue) takeResults(spare []itemResult) (results []itemResult) {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results, q.results = q.results, spare[:0]
	return results
}

// releaseMemory frees the capacity of an empty queue.
func (q *resultQueue) releaseMemory() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.results) == 0 {
		q.results = nil
	}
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
	service   *Service
	queue     resultQueue
	counter   resultCounter
	scratch   commitScratch
	nextIndex uint64
}

func newBatchRunner(service *Service, kind itemKind, procedure string) *batchRunner {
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
	store, err := r.service.GetClient()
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
	timeout := min(cmp.Or(batch.Timeout, defaultTimeout), maxCallTimeout)
	if err := reserveBytes(totalBytes); err != nil {
		if r.isTransaction {
			store.ReportRefusals(client.CallOptions{Timeout: timeout}, len(batch.Elements))
		}
		return err
	}
	timeout -= time.Since(arrivalTime)
	submitter := itemSubmitter{store: store, queue: &r.queue, timeout: cmp.Or(min(timeout, cmp.Or(computeCallTimeout(ctx), timeout)), -1)}
	for index, request := range batch.Elements {
		r.startRequest(&submitter, batchItem{index: r.nextIndex, reservedBytes: itemBytes[index]}, request)
		r.nextIndex++
	}
	return nil
}

func (r *batchRunner) encodeResponse(results []itemResult) []byte {
	response := make([]byte, 0, typicalResultBytes*len(results))
	for index := range results {
		message, label := r.buildMessage(&results[index], &r.scratch)
		response = apiwire.AppendMessageElement(response, message)
		r.counter.addResult(label)
	}
	r.counter.flushRun()
	return response
}

// newBatchMethod returns a method that answers one message of requests with all their results.
func newBatchMethod[Request, Response proto.Message](
	service *Service, kind itemKind, procedure string,
) func(context.Context, *apiwire.Encoded[Request]) (*apiwire.Encoded[Response], error) {
	return func(ctx context.Context, request *apiwire.Encoded[Request]) (*apiwire.Encoded[Response], error) {
		runner := newBatchRunner(service, kind, procedure)
		err := runner.startRequests(ctx, request.Data, cmp.Or(computeCallTimeout(ctx), session.DefaultTimeout), admission.GetCall(ctx).ReserveItems)
		if err != nil {
			return nil, err
		}
		// A canceled call also waits, so that its reservation lasts as long as its requests.
		results := make([]itemResult, runner.nextIndex)
		var finished []itemResult
		for remainingCount := len(results); remainingCount > 0; remainingCount -= len(finished) {
			<-runner.queue.changed
			finished = runner.queue.takeResults(finished)
			for index := range finished {
				results[finished[index].index] = finished[index]
			}
		}
		return &apiwire.Encoded[Response]{Data: runner.encodeResponse(results)}, nil
	}
}
