package transport

import (
	"time"

	"github.com/puckett-rail/puckett/internal/wire"
)

const (
	// Relays are used from startRelayRate frames a second to other shards, until the rate is below
	// half of that. At lower rates they save little CPU time and would delay a lone request.
	startRelayRate = 2000
	rateInterval   = 50 * time.Millisecond
	// maxSegmentBytes is the size above which a frame fills its own packets, and goes directly.
	maxSegmentBytes = 16 << 10
	// maxWindowBytes limits a sendWindow. Further frames go directly.
	maxWindowBytes = targetBodyBytes
	// acknowledgementDelay is how long an acknowledgement waits for a frame to carry it.
	acknowledgementDelay = 10 * time.Millisecond
	// segmentTimeout is how long a segment may be unacknowledged before it is sent directly.
	segmentTimeout = 50 * time.Millisecond
	// scanInterval is the resolution of acknowledgementDelay and segmentTimeout.
	scanInterval = 5 * time.Millisecond
	// probeInterval is how long a link stays direct after a timeout.
	probeInterval = 100 * time.Millisecond
	// suspensionInterval is how long a failed relay is avoided.
	suspensionInterval = 2 * time.Second
)

// relayState is what one source knows about a relay.
type relayState struct {
	address wire.Address
	// confirmedTime is the latest send time of an acknowledged segment that this relay carried.
	confirmedTime time.Duration
	resumeTime    time.Duration
}

// router sends each frame directly or through relays, and recovers from a relay's failure.
//
// A link uses a route only after an empty segment, a probe, has been acknowledged over it, so a
// route that is already broken delays no message. If a route breaks later, its unacknowledged
// segments are sent again directly, which can duplicate and reorder messages.
type router struct {
	endpoint *endpoint
	links    []*link // by node address; nil until used
	topology topology
	relays   map[wire.Address]*relayState

	startRate     float64
	isRelaying    bool
	rateStartTime time.Duration
	frameCount    int // relayable frames since rateStartTime
	nextScanTime  time.Duration
	// routeByHost is the current route to each host. It is valid while isRelaying.
	routeByHost []route
}

func newRouter(e *endpoint) *router {
	r := &router{
		endpoint: e, links: make([]*link, len(e.config.NodeAddresses)),
		relays: map[wire.Address]*relayState{}, startRate: startRelayRate, nextScanTime: never,
	}
	r.updateTopology()
	return r
}

func (r *router) updateTopology() {
	e := r.endpoint
	if !e.self.IsClient() && !e.config.Options.DisableRelays {
		r.topology = newTopology(*e.nodeAddresses.Load(), e.self, e.config.Options.RelayCount)
		r.routeByHost = make([]route, len(r.topology.relaysByHost))
	}
}

func (r *router) getLink(node wire.Address) *link {
	if r.links[node] == nil {
		r.links[node] = &link{address: node, peer: r.endpoint.getPeer(node)}
	}
	return r.links[node]
}

// sendPending sends the pending messages of l as one frame.
func (r *router) sendPending(now time.Duration, l *link) {
	body := l.pending.data
	if l.isRelayable && len(body) <= maxSegmentBytes && r.prepareRoute(now, l) {
		r.sendSegment(now, l, body)
	} else {
		r.sendDirectly(now, l, body)
	}
	l.pending.release()
}

// prepareRoute reports whether the next frame of l can be relayed, and probes its route if needed.
func (r *router) prepareRoute(now time.Duration, l *link) bool {
	if len(r.routeByHost) == 0 {
		return false
	}
	r.measureRate(now)
	if !r.isRelaying {
		return false
	}
	window := &l.outbound
	if currentRoute := r.routeByHost[r.topology.hostByNode[l.address]]; window.route != currentRoute {
		if len(window.segments) > 0 {
			return false // they are acknowledged or time out on the old route first
		}
		window.reset(currentRoute)
	}
	if !window.isVerified && window.route.entry != nil && len(window.segments) == 0 && now >= window.nextProbeTime {
		r.sendSegment(now, l, nil)
	}
	return window.isVerified && len(window.bodies.data)+maxSegmentBytes <= maxWindowBytes
}

// measureRate counts a relayable frame. Once per rateInterval it decides whether to use relays.
func (r *router) measureRate(now time.Duration) {
	r.frameCount++
	elapsed := now - r.rateStartTime
	if elapsed < rateInterval {
		return
	}
	rate := float64(r.frameCount) / elapsed.Seconds()
	r.isRelaying = rate >= r.startRate || r.isRelaying && rate >= r.startRate/2
	r.rateStartTime, r.frameCount = now, 0
	r.chooseRoutes(now)
}

func (r *router) chooseRoutes(now time.Duration) {
	clear(r.routeByHost)
	if !r.isRelaying {
		return
	}
	entry := r.chooseRelay(now, r.topology.hostByNode[r.endpoint.self])
	for host := range r.routeByHost {
		if exit := r.chooseRelay(now, host); entry != nil && exit != nil {
			r.routeByHost[host] = route{entry, exit}
		}
	}
}

// chooseRelay returns the first relay of host that is not suspended, or nil.
func (r *router) chooseRelay(now time.Duration, host int) *relayState {
	for _, address := range r.topology.relaysByHost[host] {
		if r.relays[address] == nil {
			r.relays[address] = &relayState{address: address}
		}
		if relay := r.relays[address]; now >= relay.resumeTime {
			return relay
		}
	}
	return nil
}

func (r *router) sendDirectly(now time.Duration, l *link, body []byte) {
	r.sendFrame(now, l, l.peer, &frameHeader{}, body)
}

func (r *router) sendSegment(now time.Duration, l *link, body []byte) {
	header := r.makeSegmentHeader(l)
	header.flags |= flagSequenced
	l.outbound.add(now, &header, body)
	r.sendFrame(now, l, r.endpoint.getPeer(l.outbound.route.entry.address), &header, body)
	r.endpoint.counters.relayedSegments.Add(1)
	r.scheduleScan(now)
}

func (r *router) makeSegmentHeader(l *link) frameHeader {
	return frameHeader{flags: flagRelayed, source: r.endpoint.self, destination: l.address, exit: l.outbound.route.exit.address}
}

// sendFrame completes header and applies the outbound faults, once for the whole route.
func (r *router) sendFrame(now time.Duration, l *link, firstHop *peer, header *frameHeader, body []byte) {
	l.inbound.attachAcknowledgement(header)
	faults := r.endpoint.faults.Load()
	if faults.dropsOutbound(l.address) || faults.dropsOutbound(firstHop.address) {
		return
	}
	header.sendTime, header.delay = makeTimestamp(now), faults.drawLatency()+faults.drawDelay()
	r.endpoint.sendFrame(firstHop, header, body)
}

// handleHeader processes the sequence fields of a frame from l. It runs on arrival, so injected
// latency does not count against segmentTimeout.
func (r *router) handleHeader(now time.Duration, l *link, header *frameHeader) {
	if header.flags&flagSequenced != 0 {
		l.inbound.add(now, header)
		r.scheduleScan(now)
	}
	if header.flags&flagAcknowledgement == 0 {
		return
	}
	if sendTime, isNew := l.outbound.acknowledge(header.acknowledged); isNew {
		entry, exit := l.outbound.route.entry, l.outbound.route.exit
		entry.confirmedTime, exit.confirmedTime = max(entry.confirmedTime, sendTime), max(exit.confirmedTime, sendTime)
	}
}

func (r *router) scheduleScan(now time.Duration) {
	r.nextScanTime = min(r.nextScanTime, now+scanInterval)
}

// scanLinks sends overdue acknowledgements and segments. All sockets must have been read since
// readTime, so that a stall of this process is not taken for a relay's.
func (r *router) scanLinks(readTime, now time.Duration) {
	if now < r.nextScanTime {
		return
	}
	r.nextScanTime = never
	for _, l := range r.links {
		if l == nil {
			continue
		}
		if segments := l.outbound.segments; len(segments) > 0 && readTime-segments[0].sendTime >= segmentTimeout {
			r.handleTimeout(now, l)
		}
		if l.inbound.firstArrivalTime != 0 && now-l.inbound.firstArrivalTime >= acknowledgementDelay {
			r.sendAcknowledgement(now, l)
		}
		if len(l.outbound.segments) > 0 || l.inbound.firstArrivalTime != 0 {
			r.scheduleScan(now)
		}
	}
}

// sendAcknowledgement uses the relay only while it is known to work, since nothing repeats a lost
// acknowledgement.
func (r *router) sendAcknowledgement(now time.Duration, l *link) {
	window := &l.outbound
	if !window.isVerified || now-window.route.entry.confirmedTime > segmentTimeout {
		r.sendDirectly(now, l, nil)
		return
	}
	header := r.makeSegmentHeader(l)
	r.sendFrame(now, l, r.endpoint.getPeer(window.route.entry.address), &header, nil)
}

// handleTimeout suspends the first relay of the route that has delivered no later segment to any
// destination. If there is none, the destination itself is slow or cut off.
func (r *router) handleTimeout(now time.Duration, l *link) {
	window := &l.outbound
	for _, relay := range []*relayState{window.route.entry, window.route.exit} {
		if relay.confirmedTime < window.segments[0].sendTime {
			r.suspendRelay(now, relay)
			return
		}
	}
	r.fallBack(now, l)
	window.nextProbeTime = now + probeInterval
}

// handleDisconnect reacts to a broken connection to a node or a relay.
func (r *router) handleDisconnect(now time.Duration, address wire.Address) {
	if relay := r.relays[address]; relay != nil {
		r.suspendRelay(now, relay)
	} else if !isRelay(address) && r.links[address] != nil {
		r.links[address].outbound.reset(route{})
	}
}

func (r *router) suspendRelay(now time.Duration, relay *relayState) {
	relay.resumeTime = now + suspensionInterval
	r.chooseRoutes(now)
	for _, l := range r.links {
		if l != nil && (l.outbound.route.entry == relay || l.outbound.route.exit == relay) {
			r.fallBack(now, l)
		}
	}
}

// fallBack sends the unacknowledged messages of l directly, and forgets its route.
func (r *router) fallBack(now time.Duration, l *link) {
	window := &l.outbound
	if len(window.bodies.data) > 0 {
		r.endpoint.counters.relayFallbacks.Add(uint64(len(window.segments)))
		r.sendDirectly(now, l, window.bodies.data)
	}
	window.reset(route{})
}
