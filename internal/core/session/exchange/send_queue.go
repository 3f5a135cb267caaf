package exchange

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// maxInFlightBytes limits the unanswered requests of one shard, so that they fit in the send queue
// of its connection.
const maxInFlightBytes = 8 << 20

// Under overload, a commit whose timeout is below usefulLatencyFactor times the latency would often end as unknown.
const usefulLatencyFactor = 2

// sendQueue holds the exchanges of one shard that wait for a leader or for the in-flight limit. They have
// had no effect there, so under overload they are refused without any cost to the cluster.
type sendQueue struct {
	// commits are subject to window and backlog. others go first.
	commits, others exchangeList
	// bulk has the commits of flow.BulkBytes or more.
	bulk    exchangeList
	window  flow.Window
	backlog flow.Backlog
	// usefulDeadline is the least deadline of a commit that was sent when the last response arrived.
	usefulDeadline time.Duration
}

// isNewCommit reports whether e starts a small transaction. Other exchanges continue one, or are
// cheap, or are bulk commits.
func (e *exchange) isNewCommit() bool {
	return e.method == wire.MethodCommit && !e.IsContinuation && !e.EndsHold && !e.isBulk()
}

func (q *sendQueue) hasQueuedExchanges() bool { return q.commits.first != nil || q.others.first != nil }

func (q *sendQueue) takeWindow(e *exchange) {
	if e.holdsWindow = e.isNewCommit(); e.holdsWindow {
		q.window.BeginRequest()
	}
}

func (r *route) canSendNow(e *exchange) bool {
	switch {
	case !r.isServing || e.IsContinuation:
		return r.isServing
	case e.isBulk():
		return r.bulk.first == nil && r.bulkInFlight.byteCount < maxInFlightBytes && r.bulkWaiters.first == nil
	case e.isNewCommit():
		return !r.hasQueuedExchanges() && r.inFlight.byteCount < maxInFlightBytes && r.window.HasCapacity()
	default:
		return r.others.first == nil && r.inFlight.byteCount < maxInFlightBytes
	}
}

func (q *sendQueue) recordResponse(now time.Duration, e *exchange, isCongested bool) {
	q.window.RecordResponse(now, isCongested, now-e.sendTime, e.timeout)
	q.usefulDeadline = now + usefulLatencyFactor*(now-e.sendTime)
}

// getUsefulTimeout returns the least time that a commit needs under overload. Once few are in flight, the mean
// latency is out of date. The last response then decides, and less as it ages, because refusals give no responses.
func (q *sendQueue) getUsefulTimeout(now time.Duration) time.Duration {
	usefulTimeout := usefulLatencyFactor * q.window.GetLatency()
	if q.commits.first == nil && !q.window.IsBusy() {
		return min(usefulTimeout, max(q.usefulDeadline-now, 0))
	}
	return usefulTimeout
}

// isFull reports whether new calls exceed the memory limit. A shard without a leader gets half of
// it, so that it cannot cause the refusal of calls to other shards, and so do bulk commits.
func (r *Router) isFull(route *route, e *exchange) bool {
	halfBytes := r.config.MaxQueuedBytes / 2
	return r.queuedBytes > r.config.MaxQueuedBytes || e.isBulk() && r.bulkBytes-int(e.size) > halfBytes ||
		!route.isServing && route.commits.byteCount+route.others.byteCount+route.bulk.byteCount > halfBytes
}

// enqueueNewExchange refuses a commit that would wait too long for its leader. During an election it
// refuses only if it did so before, because the wait then says nothing about the capacity.
func (r *Router) enqueueNewExchange(route *route, e *exchange) {
	if (route.isServing || route.backlog.IsRefusing(r.config.Clock())) && e.isNewCommit() && !e.WasUnknown {
		if retryDelay := route.backlog.CheckArrival(r.config.Clock(), e.timeout); retryDelay > 0 {
			r.finishExchange(e, &wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: kv.RefusalOverloaded, RetryAfter: retryDelay}})
			return
		}
	}
	r.enqueueExchange(route, e)
}

// Overload describes the commits that a caller should refuse at one shard. The zero value refuses none.
type Overload struct {
	flow.ArrivalLimit
	// FreeCount commits would be sent at once. They do not count toward ArrivalLimit.
	FreeCount  int
	RetryDelay time.Duration
}

// GetOverload returns the zero value unless refusals have begun at shard. hasRefused reports that the
// caller has itself refused a commit since its last call.
func (r *Router) GetOverload(shard keyspace.ShardID, hasRefused bool) Overload {
	now, route := r.config.Clock(), r.routes[shard]
	if hasRefused {
		route.backlog.RecordRefusal(now)
	}
	if !route.backlog.IsRefusing(now) || r.isClosed || route.isBlockedByFullDisks() {
		return Overload{}
	}
	overload := Overload{ArrivalLimit: route.backlog.GetArrivalLimit(now, route.getUsefulTimeout(now)), RetryDelay: route.backlog.GetRetryDelay(now)}
	if route.commits.first == nil {
		overload.FreeCount = route.window.GetFreeCount()
	}
	return overload
}

func (r *Router) enqueueExchange(route *route, e *exchange) {
	if !route.isServing {
		if !r.config.Keyspace.IsInitial() && r.rerouteExchange(e, false) {
			return
		}
		r.startDiscovery(route)
	}
	if route.cannotElectLeader() && !e.isUnknown() {
		r.failExchange(e, kv.RefusalUnreachable)
		return
	}
	e.state = stateQueued
	switch {
	case e.isNewCommit():
		route.commits.pushExchange(e)
		route.backlog.AddItem(r.config.Clock())
	case e.isBulk():
		route.bulk.pushExchange(e)
	default:
		route.others.pushExchange(e)
	}
	r.exchanges.setDueTime(e, Never)
}

func (q *sendQueue) dequeueExchange(now time.Duration, e *exchange, isSent bool) {
	switch e.state = stateBackoff; {
	case e.isNewCommit():
		q.commits.removeExchange(e)
		q.backlog.RemoveItem(now, isSent)
	case e.isBulk():
		q.bulk.removeExchange(e)
	default:
		q.others.removeExchange(e)
	}
}

// isTooLate reports whether the window has delayed a queued commit for so long that it would probably expire
// at its leader. While arrivals are being refused, a newer commit makes better use of its position.
func (q *sendQueue) isTooLate(now time.Duration, e *exchange) bool {
	if q.backlog.IsRefusing(now) {
		return e.Deadline-now < max(e.timeout-e.timeout/flow.WaitsPerTimeout, q.getUsefulTimeout(now)) && q.window.IsBusy()
	}
	return e.Deadline-now < max(e.timeout/3, q.getUsefulTimeout(now)) && !q.window.HasCapacity()
}

// sendQueued sends what the limits allow, and refuses the commits that are too late.
func (r *Router) sendQueued(route *route) {
	r.sendQueuedBulk(route)
	for route.hasQueuedExchanges() && route.isServing && route.inFlight.byteCount < maxInFlightBytes {
		now, e := r.config.Clock(), cmp.Or(route.others.first, route.commits.first)
		switch {
		case e.isNewCommit() && !e.isUnknown() && route.isTooLate(now, e):
			r.failExchange(e, kv.RefusalOverloaded)
		case e.isNewCommit() && !route.window.HasCapacity():
			return
		default:
			e.prefetchSuccessors()
			route.dequeueExchange(now, e, true)
			r.resendExchange(route, e)
		}
	}
}

// prefetchSuccessors starts to load the payload of the next exchange in a queue, and the exchange after that.
func (e *exchange) prefetchSuccessors() {
	if next := e.next; next != nil {
		if prefetch.LoadSlice(next.payload[:min(len(next.payload), maxRetainedPayloadBytes)]); next.next != nil {
			prefetch.LoadObject(next.next)
		}
	}
}

// visitQueued calls visit once for each exchange that is queued now. visit must detach it.
func (q *sendQueue) visitQueued(visit func(*exchange)) {
	for _, list := range [...]*exchangeList{&q.others, &q.commits, &q.bulk} {
		for last, isDone := list.last, list.last == nil; !isDone; {
			e := list.first
			isDone = e == last
			visit(e)
		}
	}
}
