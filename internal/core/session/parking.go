package session

import (
	"cmp"
	"time"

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

// parking holds the exchanges of one shard that wait for a leader or for room in flight. They have
// had no effect there, so under overload they are refused without any cost to the cluster.
type parking struct {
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
	return e.method == wire.MethodCommit && !e.isContinuation && !e.endsHold && !e.isBulk()
}

func (p *parking) hasParkedExchanges() bool { return p.commits.first != nil || p.others.first != nil }

func (p *parking) takeWindow(e *exchange) {
	if e.holdsWindow = e.isNewCommit(); e.holdsWindow {
		p.window.BeginRequest()
	}
}

func (r *route) canSendNow(e *exchange) bool {
	switch {
	case !r.isServing || e.isContinuation:
		return r.isServing
	case e.isBulk():
		return r.bulk.first == nil && r.bulkInFlight.byteCount < maxInFlightBytes
	case e.isNewCommit():
		return !r.hasParkedExchanges() && r.inFlight.byteCount < maxInFlightBytes && r.window.HasRoom()
	default:
		return r.others.first == nil && r.inFlight.byteCount < maxInFlightBytes
	}
}

func (p *parking) recordResponse(now, sendTime time.Duration, isCongested bool) {
	p.window.RecordResponse(isCongested, now-sendTime)
	p.usefulDeadline = now + usefulLatencyFactor*(now-sendTime)
}

// getUsefulTimeout returns the least time that a commit needs under overload. Once few are in flight, the mean
// latency is out of date. The last response then decides, and less as it ages, because refusals give no responses.
func (p *parking) getUsefulTimeout(now time.Duration) time.Duration {
	usefulTimeout := usefulLatencyFactor * p.window.GetLatency()
	if p.commits.first == nil && !p.window.IsBusy() {
		return min(usefulTimeout, max(p.usefulDeadline-now, 0))
	}
	return usefulTimeout
}

// isFull reports whether new calls exceed the memory limit. A shard without a leader gets half of
// it, so that it cannot cause the refusal of calls to other shards, and so do bulk commits.
func (s *Session) isFull(route *route, e *exchange) bool {
	halfBytes := s.config.MaxQueuedBytes / 2
	return s.queuedBytes > s.config.MaxQueuedBytes || e.isBulk() && s.bulkBytes-int(e.size) > halfBytes ||
		!route.isServing && route.commits.byteCount+route.others.byteCount+route.bulk.byteCount > halfBytes
}

// parkNewExchange refuses a commit that would wait too long for its leader. During an election it
// refuses only if it did so before, because the wait then says nothing about the capacity.
func (s *Session) parkNewExchange(route *route, e *exchange) {
	if (route.isServing || route.backlog.IsRefusing(s.config.Clock())) && e.isNewCommit() && !e.wasUnknown {
		if retryDelay := route.backlog.CheckArrival(s.config.Clock(), e.timeout); retryDelay > 0 {
			s.finishExchange(e, &wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: kv.RefusalOverloaded, RetryAfter: retryDelay}})
			return
		}
	}
	s.parkExchange(route, e)
}

// Overload describes the commits that a caller should refuse at one shard. The zero value refuses none.
type Overload struct {
	flow.Advice
	// FreeCount commits would be sent at once. They do not count toward Advice.
	FreeCount  int
	RetryDelay time.Duration
}

// GetOverload returns the zero value unless refusals have begun at shard. hasRefused reports that the
// caller has itself refused a commit since its last call.
func (s *Session) GetOverload(shard keyspace.ShardID, hasRefused bool) Overload {
	now, route := s.config.Clock(), &s.routes[shard]
	if hasRefused {
		route.backlog.RecordRefusal(now)
	}
	if !route.backlog.IsRefusing(now) || s.isClosed {
		return Overload{}
	}
	overload := Overload{Advice: route.backlog.GetAdvice(now, route.getUsefulTimeout(now)), RetryDelay: route.backlog.GetRetryDelay(now)}
	if route.commits.first == nil {
		overload.FreeCount = route.window.GetFreeCount()
	}
	return overload
}

func (s *Session) parkExchange(route *route, e *exchange) {
	if !route.isServing {
		s.startDiscovery(route)
	}
	if route.isUnreachable && !e.isUnknown() {
		s.failExchange(e, kv.RefusalUnreachable)
		return
	}
	e.state = stateParked
	switch {
	case e.isNewCommit():
		route.commits.pushExchange(e)
		route.backlog.AddItem(s.config.Clock())
	case e.isBulk():
		route.bulk.pushExchange(e)
	default:
		route.others.pushExchange(e)
	}
	s.exchanges.setDueTime(e, Never)
}

func (p *parking) unparkExchange(now time.Duration, e *exchange, isSent bool) {
	switch e.state = stateBackoff; {
	case e.isNewCommit():
		p.commits.removeExchange(e)
		p.backlog.RemoveItem(now, isSent)
	case e.isBulk():
		p.bulk.removeExchange(e)
	default:
		p.others.removeExchange(e)
	}
}

// isTooLate reports whether the window has delayed a parked commit for so long that it would probably expire
// at its leader. While arrivals are being refused, a newer commit makes better use of its position.
func (p *parking) isTooLate(now time.Duration, e *exchange) bool {
	if p.backlog.IsRefusing(now) {
		return e.deadline-now < max(e.timeout-e.timeout/flow.WaitsPerTimeout, p.getUsefulTimeout(now)) && p.window.IsBusy()
	}
	return e.deadline-now < max(e.timeout/3, p.getUsefulTimeout(now)) && !p.window.HasRoom()
}

// sendParked sends what has room, and refuses the commits that are too late.
func (s *Session) sendParked(route *route) {
	s.sendParkedBulk(route)
	for route.hasParkedExchanges() && route.isServing && route.inFlight.byteCount < maxInFlightBytes {
		now, e := s.config.Clock(), cmp.Or(route.others.first, route.commits.first)
		switch {
		case e.isNewCommit() && !e.isUnknown() && route.isTooLate(now, e):
			s.failExchange(e, kv.RefusalOverloaded)
		case e.isNewCommit() && !route.window.HasRoom():
			return
		default:
			route.unparkExchange(now, e, true)
			s.resendExchange(route, e)
		}
	}
}

// visitParked calls visit once for each exchange that is parked now. visit must detach it.
func (p *parking) visitParked(visit func(*exchange)) {
	for _, list := range [...]*exchangeList{&p.others, &p.commits, &p.bulk} {
		for last, isDone := list.last, list.last == nil; !isDone; {
			e := list.first
			isDone = e == last
			visit(e)
		}
	}
}
