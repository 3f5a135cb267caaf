package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

const (
	taskQueueLength = 64
	// warmupCheckInterval is how often a node asks its store whether it has loaded its caches.
	warmupCheckInterval = 100 * time.Millisecond
)

// eventLoop owns the components of a replica. Other goroutines may use only tasks, stopped, stop
// and the methods of transport that allow it.
type eventLoop struct {
	transport *transport.Transport
	log       *wal.Log
	store     *storage.DiskStore
	engine    *txn.Engine
	replica   *replica.Replica
	pacer     pacer

	getTime func() time.Duration
	// now is read once for all the messages of a poll. It is 0 until the first of them.
	now time.Duration
	// deadline is the time by which the replica must advance again.
	deadline time.Duration
	// nextWarmupCheck is never once the store is warm.
	nextWarmupCheck time.Duration

	tasks chan func()
	// stopReason points to the first argument of stop.
	stopReason atomic.Pointer[error]
	stopped    chan struct{}
}

// stop makes run return err, which may be nil. Any goroutine may call it.
func (l *eventLoop) stop(err error) {
	l.stopReason.CompareAndSwap(nil, &err)
	l.transport.Wake()
}

// run iterates until ctx ends or the disk fails.
func (l *eventLoop) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { l.stop(nil) })()
	return l.catchFailure(func() error {
		for l.stopReason.Load() == nil {
			l.iterate()
		}
		return *l.stopReason.Load()
	})
}

// catchFailure converts the panic that follows a failed read into its error. Every other panic is
// a violated invariant, and ends the process.
func (l *eventLoop) catchFailure(action func() error) (err error) {
	defer func() {
		if reason := l.stopReason.Load(); reason != nil && *reason != nil && recover() != nil {
			err = *reason
		}
	}()
	return action()
}

// iterate handles everything that is ready as one batch, and sends the results with one write per peer.
func (l *eventLoop) iterate() {
	wasWaitingForCommit, appliedIndex := l.replica.HasProposalsInFlight(), l.replica.GetAppliedIndex()
	l.poll(l.deadline - l.getTime())
	batchStart := l.getEventTime()
	l.advance()
	// A paced leader holds its output briefly for a commit, whose answers then share the packets.
	for wasWaitingForCommit && l.replica.GetAppliedIndex() == appliedIndex && l.now < l.pacer.getCommitDeadline() {
		timeout := l.pacer.getCommitDeadline() - l.now
		l.now = 0
		l.transport.FlushUrgent()
		l.transport.PollUrgent(timeout, l)
		l.poll(0)
		batchStart = l.getEventTime()
		l.advance()
	}
	l.transport.Flush()
	if nextStart := l.pacer.endIteration(batchStart); nextStart > l.now {
		sleep(nextStart - l.getTime())
	}
}

func (l *eventLoop) poll(timeout time.Duration) {
	l.now = 0
	l.transport.Poll(timeout, l)
}

// advance passes on the completions of the disk, and lets the replica do all its pending work.
func (l *eventLoop) advance() {
	l.now = l.getTime()
	sequence, err := l.log.Poll()
	if err != nil {
		l.stop(err)
		return
	}
	if sequence != 0 {
		l.replica.HandleSynced(l.now, sequence)
	}
	l.store.Poll()
	for range len(l.tasks) {
		(<-l.tasks)()
	}
	l.checkWarmup()
	l.replica.SetProposalInterval(l.pacer.getProposalInterval())
	l.deadline = min(l.replica.Advance(l.now), l.nextWarmupCheck)
	l.log.Submit()
}

func (l *eventLoop) checkWarmup() {
	if l.now < l.nextWarmupCheck {
		return
	}
	isWarm := l.store.GetStatistics().IsWarm
	l.replica.SetWarm(isWarm)
	l.nextWarmupCheck = l.now + warmupCheckInterval
	if isWarm {
		l.nextWarmupCheck = never
	}
}

func (l *eventLoop) getEventTime() time.Duration {
	if l.now == 0 {
		l.now = l.getTime()
	}
	return l.now
}

// HandleMessage implements transport.Handler.
func (l *eventLoop) HandleMessage(from wire.Address, payload []byte) {
	if !from.IsClient() {
		l.pacer.recordMessage(from, payload)
	} else if !l.authorizeRequest(from, payload) {
		return
	}
	l.replica.HandleMessage(l.getEventTime(), from, payload)
}

// HandleDisconnect implements transport.Handler.
func (l *eventLoop) HandleDisconnect(peer wire.Address) {
	l.replica.HandleDisconnect(l.getEventTime(), peer)
}

// authorizeRequest reports whether payload is a request that the role of client permits. It answers
// a request that is not permitted, and ignores every other kind of message.
func (l *eventLoop) authorizeRequest(client wire.Address, payload []byte) bool {
	if len(payload) < 2 || wire.Kind(payload[0]) != wire.KindRequest {
		return false
	}
	if l.transport.GetRole(client) >= wire.Method(payload[1]).GetRequiredRole() {
		return true
	}
	var request wire.Request
	if request.Decode(payload) == nil {
		response := wire.Response{Method: request.Method, ID: request.ID, Code: wire.CodeDenied, Leader: wire.NoLeader}
		l.transport.Send(client, response.Append(nil))
	}
	return false
}

// callOnLoop returns the result of task, which runs on the event loop before the replica advances.
func callOnLoop[T any](ctx context.Context, n *node, task func(*eventLoop) T) (result T, err error) {
	loop, err := n.getLoop()
	if err != nil {
		return result, err
	}
	results := make(chan T, 1)
	select {
	case loop.tasks <- func() { results <- task(loop) }:
	case <-loop.stopped:
		return result, errNoLoop
	case <-ctx.Done():
		return result, ctx.Err()
	}
	loop.transport.Wake()
	return receive(ctx, loop, results)
}

// receive waits for a result that loop will produce unless it stops first.
func receive[T any](ctx context.Context, loop *eventLoop, results <-chan T) (result T, err error) {
	select {
	case result = <-results:
		return result, nil
	case <-loop.stopped:
		return result, errNoLoop
	case <-ctx.Done():
		return result, ctx.Err()
	}
}
