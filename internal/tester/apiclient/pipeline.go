package apiclient

import (
	"cmp"
	"context"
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
	// A message collects requests for batchInterval, or until it has maxBatchBytes.
	batchInterval = 250 * time.Microsecond
	maxBatchBytes = 128 << 10
	// deadlineTolerance is the most by which a request's deadline differs from its message's.
	deadlineTolerance = 5 * time.Millisecond
	// maxQueuedBytes limits the requests that wait for a stream. Further ones are refused as overloaded.
	maxQueuedBytes = 32 << 20
	// expiryInterval is the time between two searches for requests past their deadline.
	expiryInterval = 20 * time.Millisecond
)

var errTimeout = &session.RefusedError{Reason: kv.RefusalTimeout}

// streamCall is the callback of one request.
type streamCall interface {
	// failCall ends the call without a result. If wasSent, a server may have received the request.
	failCall(err error, wasSent bool)
}

// batch is the requests of one message.
type batch[Call streamCall] struct {
	message []byte
	calls   []batchedCall[Call]
	// closeTime ends the collection of requests, and sendTime adds the injected latency to it.
	closeTime, sendTime, deadline time.Time
	wasResent                     bool
	// firstIndex and unansweredCount are set when a stream takes the batch.
	firstIndex      uint64
	unansweredCount int
}

type batchedCall[Call streamCall] struct {
	call Call
	// messageEnd is the offset in the message after the request.
	messageEnd int
	isAnswered bool
}

// pipeline collects the requests of one method into messages. Any open stream that is not blocked by
// flow control takes the next message.
type pipeline[Call streamCall] struct {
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

// startPipeline starts goroutines in group, which end with ctx.
func startPipeline[Call streamCall](
	ctx context.Context, group *sync.WaitGroup, network workload.Network, targets []target, procedure string, newDecoder func() resultDecoder[Call],
) *pipeline[Call] {
	p := &pipeline[Call]{network: network, hasQueued: make(chan struct{}, 1)}
	p.batches.New = func() any { return new(batch[Call]) }
	streams := make([]*stream[Call], len(targets))
	for index, server := range targets {
		streams[index] = &stream[Call]{pipeline: p, server: server, procedure: procedure, decoder: newDecoder()}
		group.Go(func() { streams[index].runStreams(ctx) })
	}
	group.Go(func() {
		for retry.Sleep(ctx, expiryInterval) == nil {
			p.failBatches(p.takeExpired(), errTimeout, false)
			for _, current := range streams {
				p.failBatches(current.takeExpired(), errTimeout, true)
			}
		}
	})
	return p
}

// addCall copies request. A timeout of 0 is the default.
func (p *pipeline[Call]) addCall(timeout time.Duration, request []byte, call Call) {
	now := time.Now()
	deadline := now.Add(cmp.Or(timeout, client.DefaultTimeout))
	p.mutex.Lock()
	if p.queuedBytes > maxQueuedBytes {
		p.mutex.Unlock()
		call.failCall(session.ErrOverloaded, false)
		return
	}
	defer p.mutex.Unlock()
	if len(p.queue) == 0 || !p.queue[len(p.queue)-1].acceptsCall(now, deadline) {
		b := p.batches.Get().(*batch[Call])
		b.closeTime, b.deadline = now.Add(batchInterval), deadline
		p.enqueueBatch(b)
		p.calls.Add(1)
	}
	b := p.queue[len(p.queue)-1]
	p.queuedBytes -= len(b.message)
	b.message = apiwire.AppendElement(b.message, request)
	p.queuedBytes += len(b.message)
	b.calls = append(b.calls, batchedCall[Call]{call: call, messageEnd: len(b.message)})
}

func (b *batch[Call]) acceptsCall(now, deadline time.Time) bool {
	return !b.wasResent && now.Before(b.closeTime) && deadline.Sub(b.deadline).Abs() < deadlineTolerance &&
		len(b.message) < maxBatchBytes && len(b.calls) < apiwire.MaxBatchLength
}

// enqueueBatch requires p.mutex.
func (p *pipeline[Call]) enqueueBatch(b *batch[Call]) {
	b.sendTime = b.closeTime.Add(drawRoundTrip(p.network))
	p.queue, p.queuedBytes = append(p.queue, b), p.queuedBytes+len(b.message)
	p.signalQueued()
}

func (p *pipeline[Call]) signalQueued() {
	select {
	case p.hasQueued <- struct{}{}:
	default:
	}
}

// takeBatch waits for the send time of the first message. It returns nil once ctx has ended.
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

// takeDueBatch returns the first message or the time until it is due, or neither if there is none.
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
	if p.queuedBytes -= len(b.message); len(p.queue) > 0 {
		p.signalQueued()
	}
	return b, 0
}

func (p *pipeline[Call]) takeExpired() (expired []*batch[Call]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue, expired = splitExpired(p.queue)
	for _, b := range expired {
		p.queuedBytes -= len(b.message)
	}
	return expired
}

func splitExpired[Call streamCall](batches []*batch[Call]) (remaining, expired []*batch[Call]) {
	now := time.Now()
	return slices.DeleteFunc(batches, func(b *batch[Call]) bool {
		if now.After(b.deadline) {
			expired = append(expired, b)
		}
		return now.After(b.deadline)
	}), expired
}

// resendBatch queues the unanswered requests of a batch whose stream has ended.
func (p *pipeline[Call]) resendBatch(sent *batch[Call]) {
	b, messageStart := &batch[Call]{closeTime: time.Now(), deadline: sent.deadline, wasResent: true}, 0
	for _, call := range sent.calls {
		if !call.isAnswered {
			b.message = append(b.message, sent.message[messageStart:call.messageEnd]...)
			b.calls = append(b.calls, batchedCall[Call]{call: call.call, messageEnd: len(b.message)})
		}
		messageStart = call.messageEnd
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
	b.message, b.calls, b.wasResent = b.message[:0], b.calls[:0], false
	p.batches.Put(b)
	p.calls.Done()
}
