package transport

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// A busy client on another machine would exchange a packet with each leader of a host in every
// iteration. It sends its purchases through that host's relay instead, and gets their responses that way.
//
// The relay is only a second path of the client's own connection to a node, which has the client's
// role and whose end ends both. The node offers its relay on that connection, with a random key that
// marks the segments of both ends. Each end retains its segments until they are acknowledged, and
// repeats them on the connection if the relay fails. The receiver drops duplicates, so a failed relay
// delays messages, but neither loses nor repeats one. See journal/client-relays.md.

// clientKey identifies one connection of a client to one node. 0 is none.
type clientKey uint64

// clientKeyBytes is the size of the clientKey that ends the body of a segment with flagClient.
const clientKeyBytes = 8

// clientPath is one end's state of the relayed path between a client and a node.
type clientPath struct {
	// key and all sequence numbers are valid only on connection.
	key        clientKey
	connection *connection
	// offeredRelay is the relay of the node's latest offer.
	offeredRelay wire.Address
	// relay carries the next segment, and is 0 if the next frame goes directly.
	relay wire.Address
	// returnAddress is the address of the client at the relay. Only the node sets it.
	returnAddress wire.Address
}

// isIndependent reports whether a request or a response may be reordered with the others of its connection.
func isIndependent(payload []byte) bool {
	return wire.PeekMethod(payload).GetDescriptor().IsRelayable
}

func (k clientKey) appendTo(body []byte) []byte {
	return binary.LittleEndian.AppendUint64(body, uint64(k))
}

// cutClientKey separates the key from the messages of body.
func cutClientKey(body []byte) (messages []byte, key clientKey, err error) {
	length := len(body) - clientKeyBytes
	if length < 0 {
		return nil, 0, fmt.Errorf("%w: body of %d bytes has no client key", errCorruptFrame, len(body))
	}
	return body[:length], clientKey(binary.LittleEndian.Uint64(body[length:])), nil
}

// offerRelay tells a client about the relay of this node, if that has changed and serves other leaders too.
func (r *router) offerRelay(now time.Duration, l *link) {
	if len(r.routes.groups) == 0 {
		return
	}
	r.refreshRoutes(now)
	group, path := &r.routes.groups[r.routes.localGroup], &l.clientPath
	if group.leaderCount < 2 || path.offeredRelay == group.route.exit.address {
		return
	}
	for path.key == 0 {
		var keyBytes [clientKeyBytes]byte
		_, _ = rand.Read(keyBytes[:]) // It never returns an error.
		path.key = clientKey(binary.LittleEndian.Uint64(keyBytes[:]))
	}
	path.offeredRelay, path.connection, r.linksByKey[path.key] = group.route.exit.address, l.peer.current, l
	r.endpoint.sendFrame(l.peer, &frameHeader{flags: flagRelayOffer, exit: path.offeredRelay}, path.key.appendTo(nil))
}

// acceptRelay is a client's side of offerRelay.
func (r *router) acceptRelay(now time.Duration, l *link, relay wire.Address, body []byte) error {
	_, key, err := cutClientKey(body)
	if err != nil {
		return err
	}
	if !isRelay(relay) || getNode(relay) >= placement.MaxNodeCount {
		return fmt.Errorf("%w: offer of the relay %v", errCorruptFrame, relay)
	}
	if !r.endpoint.isNode(getNode(relay)) {
		return nil // The client keeps its path to l, since it has yet to hear of the relay's node.
	}
	r.repeatClientSegments(now, l)
	l.clientPath, l.outbound.isUsable, r.linksByKey[key] = clientPath{key: key, connection: l.peer.current, offeredRelay: relay}, false, l
	return nil
}

// chooseClientRelays makes a client use each relay through which the flush of links merges frames.
func (r *router) chooseClientRelays(links []*link) {
	for _, l := range links {
		if l.isRelayable && l.clientPath.offeredRelay != 0 {
			r.frameCounts[l.clientPath.offeredRelay]++
		}
	}
	for _, l := range links {
		if path := &l.clientPath; r.frameCounts[path.offeredRelay] > 1 {
			path.relay = path.offeredRelay
		}
	}
	clear(r.frameCounts)
}

// sendClientFrame sends body between a client and a node, in either direction. A client uses a
// relay only after an empty segment has been acknowledged over it, and chooses again for each flush.
func (r *router) sendClientFrame(now time.Duration, l *link, body []byte) {
	e, path, window := r.endpoint, &l.clientPath, &l.outbound
	relayAddress := path.relay
	if e.self.IsClient() {
		path.relay = 0
	}
	if relayAddress != 0 && l.isRelayable && len(body) <= maxSegmentBytes && now >= window.nextProbeTime {
		switch relay := e.getPeer(relayAddress); {
		case relay.current == nil:
			e.startDial(relay)
		case window.isUsable && window.hasCapacity():
			r.sendClientSegment(now, l, relay, body)
			return
		case len(window.segments) == 0:
			r.sendClientSegment(now, l, relay, nil)
		}
	}
	r.sendFrame(now, l, l.peer, &frameHeader{}, body)
}

func (r *router) sendClientSegment(now time.Duration, l *link, relay *peer, body []byte) {
	header := frameHeader{flags: flagClient | flagSequenced, destination: l.address}
	if l.address.IsClient() {
		header.setClient(l.clientPath.returnAddress)
	}
	l.outbound.addSegment(now, &header, body)
	// Earlier segments may still be on the connection, and the receiver would take them for duplicates.
	header.flags &^= flagOldest
	r.sendFrame(now, l, relay, &header, l.clientPath.key.appendTo(body))
	r.endpoint.counters.relayedSegments.Add(1)
	r.scheduleScan(now)
}

// findClientLink returns the link and the messages of a segment with flagClient. The link is nil if its connection has ended.
func (r *router) findClientLink(body []byte) (l *link, messages []byte, err error) {
	messages, key, err := cutClientKey(body)
	return r.linksByKey[key], messages, err
}

// handleClientHeader is handleHeader between a client and a node. It reports whether the frame is no
// duplicate. A node responds over the path of the latest request.
func (r *router) handleClientHeader(now time.Duration, l *link, from *connection, header *frameHeader, hasMessages bool) (isNew bool) {
	if header.flags&flagAcknowledgement != 0 {
		l.outbound.acknowledgeSegments(now, header.acknowledged)
	}
	if header.flags&flagSequenced != 0 {
		if !l.inbound.acceptSegment(now, header) {
			return false
		}
		r.scheduleScan(now)
	}
	switch path := &l.clientPath; {
	case !l.address.IsClient() || !hasMessages:
	case isRelay(from.peer.address):
		if path.relay != from.peer.address {
			r.routes.recordDelivery(from.peer.address)
		}
		path.relay, path.returnAddress, l.outbound.isUsable = from.peer.address, header.getClient(), true
		r.offerRelay(now, l)
	case !from.isLocal:
		path.relay = 0
		r.offerRelay(now, l)
	}
	return true
}

// repeatClientSegments sends the unacknowledged segments of l on its connection, which then carries all frames for probeInterval.
// If that has ended, endClientPath is about to drop them: the next connection could not detect duplicates.
func (r *router) repeatClientSegments(now time.Duration, l *link) {
	window := &l.outbound
	if len(window.segments) == 0 || l.peer.current != l.clientPath.connection {
		return
	}
	for _, segment := range window.segments {
		r.sendFrame(now, l, l.peer, &frameHeader{flags: flagSequenced | flagOldest, sequence: window.firstSequence}, window.bodies.data[:segment.bodyLength])
		window.bodies.discardPrefix(segment.bodyLength)
		window.firstSequence++
	}
	r.endpoint.counters.relayFallbacks.Add(uint64(len(window.segments)))
	window.segments, window.isUsable, window.nextProbeTime = window.segments[:0], false, now+probeInterval
}

// scanClientLinks is scanLinks between clients and nodes.
func (r *router) scanClientLinks(readTime, now time.Duration) {
	for _, l := range r.linksByKey {
		if len(l.outbound.segments) > 0 && readTime-l.outbound.progressTime >= minRemoteSegmentTimeout {
			r.repeatClientSegments(now, l)
		}
		if l.inbound.firstArrivalTime != 0 && now-l.inbound.firstArrivalTime >= acknowledgementIntervals*maxRelayInterval {
			r.sendFrame(now, l, l.peer, &frameHeader{}, nil)
		}
		if len(l.outbound.segments) > 0 || l.inbound.firstArrivalTime != 0 {
			r.scheduleScan(now)
		}
	}
}

// endClientPath follows the end of the connection of l. Its successor has a new key and new sequence numbers.
func (r *router) endClientPath(l *link) {
	delete(r.linksByKey, l.clientPath.key)
	l.outbound.bodies.releaseStorage()
	l.clientPath, l.outbound, l.inbound = clientPath{}, sendWindow{}, receiveWindow{}
}

// leaveClientRelay follows the end of the connection to relay, whose successor numbers its clients anew.
func (r *router) leaveClientRelay(now time.Duration, relay wire.Address) {
	for _, l := range r.linksByKey {
		if path := &l.clientPath; path.relay == relay || path.offeredRelay == relay {
			r.repeatClientSegments(now, l)
			path.relay, l.outbound.isUsable = 0, false
		}
	}
}
