package apiclient

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// A batch collects requests for batchInterval, or until it has maxBatchBytes.
	batchInterval = 250 * time.Microsecond
	maxBatchBytes = 128 << 10
	// A request joins a batch whose deadline differs by at most 1/toleranceDivisor of its timeout. The earlier one applies.
	toleranceDivisor = 50
	// maxQueuedBytes limits the requests that wait for a sender. Further ones are refused as overloaded.
	maxQueuedBytes = 32 << 20
	// expiryInterval is the time between two searches for requests past their deadline.
	expiryInterval = 20 * time.Millisecond
	connectTimeout = 2 * time.Second
)

var errTimeout = &session.RefusedError{Reason: kv.RefusalTimeout}

// callback receives the answer to one request.
type callback interface {
	// failCall ends the call without a result. If wasSent, a server may have received the request.
	failCall(err error, wasSent bool)
}

// batch is the requests that are sent together, in one message of a stream or as one call each.
type batch[Call callback] struct {
	// requests is the concatenation of the encoded requests.
	requests []byte
	calls    []batchedCall[Call]
	// closeTime ends the collection of requests, and sendTime adds the injected latency to it.
	closeTime, sendTime, deadline time.Time
	wasResent                     bool
	// firstIndex and unansweredCount are set when a sender takes the batch.
	firstIndex      uint64
	unansweredCount int
}

type batchedCall[Call callback] struct {
	call Call
	// requestEnd is the offset in batch.requests after the request.
	requestEnd int
	isAnswered bool
}

// pipeline collects the requests of one method into batches. Any connected sender that is not blocked by
// flow control takes the next batch.
type pipeline[Call callback] struct {
	network workload.Network
	calls   sync.WaitGroup
	// batches has unused *batch[Call].
	batches sync.Pool
	// hasQueued has a value if queue may be non-empty.
	hasQueued chan struct{}

	mutex       sync.Mutex
	queue       []*batch[Call]
	queuedBytes int
}

// startPipeline starts goroutines in group, which end with ctx. It waits for their first
// connections, so that the first requests do not measure those.
func startPipeline[Call callback](
	ctx context.Context, group *sync.WaitGroup, network workload.Network, targets []target, runLink linkFunction[Call],
) *pipeline[Call] {
	p := &pipeline[Call]{network: network, hasQueued: make(chan struct{}, 1)}
	p.batches.New = func() any { return new(batch[Call]) }
	senders := make([]*sender[Call], len(targets))
	var starting sync.WaitGroup
	defer starting.Wait()
	for index, server := range targets {
		starting.Add(1)
		senders[index] = &sender[Call]{pipeline: p, server: server, markStarted: sync.OnceFunc(starting.Done)}
		time.AfterFunc(connectTimeout, senders[index].markStarted)
		group.Go(func() { senders[index].runLinks(ctx, runLink) })
	}
	group.Go(func() {
		for retry.Sleep(ctx, expiryInterval) == nil {
			p.failBatches(p.takeExpired(), errTimeout, false)
			for _, current := range senders {
				p.failBatches(current.takeExpired(), errTimeout, true)
			}
		}
	})
	return p
}

// addCall copies request. A timeout of 0 is the default.
func (p *pipeline[Call]) addCall(now time.Time, timeout time.Duration, request []byte, call Call) {
	if timeout < 0 {
		call.failCall(errTimeout, false)
		return
	}
	deadline := now.Add(cmp.Or(timeout, client.DefaultTimeout))
	p.mutex.Lock()
	if p.queuedBytes > maxQueuedBytes {
		p.mutex.Unlock()
		call.failCall(session.ErrOverloaded, false)
		return
	}
	defer p.mutex.Unlock()
	b := p.findOpenBatch(now, deadline)
	if b == nil {
		b = p.batches.Get().(*batch[Call])
		b.closeTime, b.deadline = now.Add(batchInterval), deadline
		p.enqueueBatch(b)
		p.calls.Add(1)
	} else if deadline.Before(b.deadline) {
		b.deadline = deadline
	}
	b.requests, p.queuedBytes = append(b.requests, request...), p.queuedBytes+len(request)
	b.calls = append(b.calls, batchedCall[Call]{call: call, requestEnd: len(b.requests)})
}

// iterateRequests does not access b after it has yielded the last request, whose answer may release b.
func (b *batch[Call]) iterateRequests() iter.Seq[[]byte] {
	requests, calls := b.requests, b.calls
	return func(yield func([]byte) bool) {
		for index, start := 0, 0; index < len(calls); index++ {
			request := requests[start:calls[index].requestEnd]
			if start += len(request); !yield(request) {
				return
			}
		}
	}
}

// findOpenBatch requires p.mutex. It searches all open batches, because workers that lag by different
// times interleave their deadlines. A message for each of their requests would make them lag further.
func (p *pipeline[Call]) findOpenBatch(now, deadline time.Time) *batch[Call] {
	tolerance := deadline.Sub(now) / toleranceDivisor
	for _, b := range slices.Backward(p.queue) {
		if b.wasResent || !now.Before(b.closeTime) {
			break
		}
		if deadline.Sub(b.deadline).Abs() <= tolerance && len(b.requests) < maxBatchBytes && len(b.calls) < apiwire.MaxBatchLength {
			return b
		}
	}
	return nil
}

// enqueueBatch requires p.mutex.
func (p *pipeline[Call]) enqueueBatch(b *batch[Call]) {
	b.sendTime = b.closeTime.Add(drawRoundTrip(p.network))
	p.queue, p.queuedBytes = append(p.queue, b), p.queuedBytes+len(b.requests)
	p.signalQueued()
}

func (p *pipeline[Call]) signalQueued() {
	select {
	case p.hasQueued <- struct{}{}:
	default:
	}
}

// takeBatch waits for the send time of the first batch. It returns nil once ctx has ended.
func (p *pipeline[Call]) takeBatch(ctx context.Context) *batch[Call] {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.hasQueued:
		}
		b, delay := p.takeDueBatch()
		for ; delay > 0; b, delay = p.takeDueBatch() {
			time.Sleep(delay)
		}
		if b != nil {
			return b
		}
	}
}

// takeDueBatch returns the first batch or the time until it is due, or neither if there is none.
func (p *pipeline[Call]) takeDueBatch() (b *batch[Call], delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		return nil, 0
	}
	if delay = time.Until(p.queue[0].sendTime); delay > 0 {
		return nil, delay
	}
	b, p.queue = p.queue[0], p.queue[1:]
	if p.queuedBytes -= len(b.requests); len(p.queue) > 0 {
		p.signalQueued()
	}
	return b, 0
}

func (p *pipeline[Call]) takeExpired() (expired []*batch[Call]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue, expired = splitExpired(p.queue)
	for _, b := range expired {
		p.queuedBytes -= len(b.requests)
	}
	return expired
}

func splitExpired[Call callback](batches []*batch[Call]) (remaining, expired []*batch[Call]) {
	now := time.Now()
	return slices.DeleteFunc(batches, func(b *batch[Call]) bool {
		if now.After(b.deadline) {
			expired = append(expired, b)
		}
		return now.After(b.deadline)
	}), expired
}

// resendBatch queues the unanswered requests of a batch whose link has ended.
func (p *pipeline[Call]) resendBatch(sent *batch[Call]) {
	b, requestStart := &batch[Call]{closeTime: time.Now(), deadline: sent.deadline, wasResent: true}, 0
	for _, call := range sent.calls {
		if !call.isAnswered {
			b.requests = append(b.requests, sent.requests[requestStart:call.requestEnd]...)
			b.calls = append(b.calls, batchedCall[Call]{call: call.call, requestEnd: len(b.requests)})
		}
		requestStart = call.requestEnd
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.enqueueBatch(b)
}

func (p *pipeline[Call]) failBatches(batches []*batch[Call], err error, wasSent bool) {
	for _, b := range batches {
		for _, call := range b.calls {
			if !call.isAnswered {
				call.call.failCall(err, wasSent || b.wasResent)
			}
		}
		p.calls.Done()
	}
}

// releaseBatch ends a batch whose requests are all answered.
func (p *pipeline[Call]) releaseBatch(b *batch[Call]) {
	b.requests, b.calls, b.wasResent = b.requests[:0], b.calls[:0], false
	p.batches.Put(b)
	p.calls.Done()
}
