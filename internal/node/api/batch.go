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

// maxPartSelectionBytes limits the selections for which a message reserves memory at once.
const maxPartSelectionBytes = 4 << 20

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
	isStream  bool
}

func newBatchRunner(service *Service, kind itemKind, procedure string) *batchRunner {
	return &batchRunner{
		itemKind: kind, service: service, queue: resultQueue{changed: make(chan struct{}, 1)},
		counter: resultCounter{counters: service.metrics.resultCount, method: path.Base(procedure)},
	}
}

// startRequests starts the requests of message. It first calls reserveBytes with the sum of their reservedBytes, and starts none if that
// fails. A message with large selections has several such parts. If a later one fails, a batch refuses the remaining
// requests, and a stream ends. A message without a timeout has defaultTimeout.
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
	timeout := min(cmp.Or(batch.Timeout, defaultTimeout), maxCallTimeout)
	submitter := itemSubmitter{store: store, queue: &r.queue, excess: &r.service.excess}
	itemBytes, startRequest := make([]int64, 0, len(batch.Elements)), r.startRequest
	for remaining := batch.Elements; len(remaining) > 0; remaining = remaining[len(itemBytes):] {
		var totalBytes int64
		if itemBytes, totalBytes = r.estimatePart(remaining, itemBytes[:0]); totalBytes > maxBatchBytes {
			return fmt.Errorf("%w: the results of %d requests need %d bytes, the limit for one message is %d", kv.ErrInvalid, len(itemBytes), totalBytes, maxBatchBytes)
		}
		if err == nil {
			err = reserveBytes(totalBytes)
		}
		if err != nil && (r.isStream || len(remaining) == len(batch.Elements)) {
			if r.isTransaction {
				store.ReportRefusals(client.CallOptions{Timeout: timeout}, len(remaining))
			}
			return err
		} else if err != nil {
			startRequest = r.refuseRequest
		}
		remainingTime := timeout - time.Since(arrivalTime)
		submitter.timeout = cmp.Or(min(remainingTime, cmp.Or(computeCallTimeout(ctx), remainingTime)), -1)
		for index, byteCount := range itemBytes {
			startRequest(&submitter, batchItem{index: r.nextIndex, reservedBytes: byteCount}, remaining[index])
			r.nextIndex++
		}
	}
	return nil
}

// estimatePart appends the reservedBytes of the first requests, up to the one whose selections reach maxPartSelectionBytes.
func (r *batchRunner) estimatePart(requests [][]byte, itemBytes []int64) (_ []int64, totalBytes int64) {
	for index, partSelectionBytes := 0, 0; index < len(requests) && partSelectionBytes < maxPartSelectionBytes; index++ {
		requestBytes, selectionBytes := r.estimateBytes(requests[index])
		itemBytes, partSelectionBytes = append(itemBytes, int64(requestBytes+selectionBytes)), partSelectionBytes+selectionBytes
		totalBytes += itemBytes[index]
	}
	return itemBytes, totalBytes
}

func (r *batchRunner) encodeResponse(results []itemResult) []byte {
	response := make([]byte, 0, typicalResultBytes*len(results))
	for index := range results {
		message, label := r.buildMessage(&results[index], &r.scratch)
		response = apiwire.AppendMessageElement(response, message)
		r.counter.addResult(label)
		r.service.excess.releaseResult(&results[index])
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
		var totalBytes int64
		err := runner.startRequests(ctx, request.Data, cmp.Or(computeCallTimeout(ctx), session.DefaultTimeout), func(byteCount int64) error {
			// The only call of a class gets any reservation.
			if totalBytes += byteCount; totalBytes > maxBatchBytes {
				return session.ErrOverloaded
			}
			return admission.GetCall(ctx).ReserveItems(byteCount)
		})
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
