package transport

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// This file keeps Config.Placement current. A node tells each process that it is connected to about
// the moves that the process may lack: all of them when it connects with another digest, and
// afterwards each new one. So a move reaches every process that has a path of connections to its instance.

const (
	// discoveryDialCount is the number of other nodes that discoverPlacement dials.
	discoveryDialCount = 8
	// reconnectInterval is how often a client without a connection dials a node, only to hear of moves.
	// A node that has moved dials its peers as often.
	reconnectInterval = time.Second
)

// followPlacement applies each change of Config.Placement after initial, until Close.
func (t *Transport) followPlacement(initial *placement.Revision) {
	for revision := initial; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-revision.Replaced:
		}
		revision = t.config.Placement.GetRevision()
		t.endpoint.postTask(t.router.updateTopology)
		t.postToEndpoints((*endpoint).applyPlacement)
	}
}

// StayConnected makes a client keep at least one connection until Close, even if it sends nothing.
// Without one it would miss the moves, and could not ask for them once all the nodes that it knows have left.
func (t *Transport) StayConnected() {
	t.goroutines.Go(func() {
		for retry.Sleep(t.ctx, reconnectInterval) == nil {
			if t.counters.connectionCount.Load() == 0 {
				t.endpoint.postTask(t.endpoint.dialRandomNode)
			}
		}
	})
}

// AnnounceLocation makes a node dial each of its shard's other replicas to which it has no connection, until Close.
// Only a dial tells them where a replica has moved, and they may have crashed before they saved that.
func (t *Transport) AnnounceLocation() {
	t.goroutines.Go(func() {
		for retry.Sleep(t.ctx, reconnectInterval) == nil {
			t.endpoint.postTask(func() {
				for _, address := range t.config.Self.ListPeers() {
					if p := t.endpoint.getPeer(address); p.current == nil {
						t.endpoint.startDial(p)
					}
				}
			})
		}
	})
}

// applyPlacement ends the connections and dials to the former locations of nodes, and announces the moves.
func (e *endpoint) applyPlacement() {
	previous := e.announced
	e.announced = e.config.Placement.GetRevision()
	moved := e.announced.GetMovedEntries(previous)
	for address, p := range e.peers {
		// A paused machine would keep the dial from reaching the new location for seconds.
		if node := getNode(address); p.isDialing && previous.GetLocation(node) != e.announced.GetLocation(node) {
			p.cancelDial()
		}
		switch {
		case p.current == nil:
		case !address.IsClient() && p.current.location != e.config.Placement.GetRevision().GetLocation(getNode(address)):
			e.disconnectPeer(p)
		default:
			e.announceEntries(p, moved)
		}
	}
}

// isOutdated reports whether the node at the other end of h has moved since the handshake.
func (h *handshake) isOutdated() bool {
	return !h.remote.IsClient() && h.remoteLocation != h.config.Placement.GetRevision().Locations[getNode(h.remote)]
}

func (e *endpoint) announceEntries(p *peer, entries []placement.Entry) {
	if len(entries) > 0 && !e.self.IsClient() {
		e.queueAnnouncement(p, entries)
	}
}

// queueAnnouncement ignores the limit of the queue, because nothing repeats an announcement.
func (e *endpoint) queueAnnouncement(p *peer, entries []placement.Entry) {
	appendFrame(&p.output, &frameHeader{flags: flagPlacement}, placement.AppendEntries(nil, entries))
	e.markUnflushed(p)
}

// mergeAnnouncement handles the body of a frame with flagPlacement.
func (c *connection) mergeAnnouncement(body []byte) error {
	reader := codec.NewReader(body)
	entries := placement.ReadEntries(&reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: placement: %w", errCorruptFrame, err)
	}
	if c.peer.address.IsClient() {
		return fmt.Errorf("%w: a client announced a placement", errCorruptFrame)
	}
	c.endpoint.config.Placement.MergeEntries(entries)
	if len(entries) == 0 {
		c.endpoint.discoverPlacement(discoveryDialCount)
	}
	return nil
}

// AnnounceDeparture sends the clients an announcement without entries, which says that this node is
// about to move. An idle client could otherwise lose its connections one by one, and miss the later
// moves. Any goroutine may call it.
func (t *Transport) AnnounceDeparture() {
	t.endpoint.postTask(func() {
		for address, p := range t.endpoint.peers {
			if address.IsClient() {
				t.endpoint.queueAnnouncement(p, nil)
			}
		}
	})
}

// discoverPlacement makes a client with at most maxConnectionCount connections dial other nodes. All
// replicas that it needs may have moved, and any node tells it their locations.
func (e *endpoint) discoverPlacement(maxConnectionCount int) {
	if !e.self.IsClient() || int(e.counters.connectionCount.Load()) > maxConnectionCount {
		return
	}
	for range discoveryDialCount {
		e.dialRandomNode()
	}
}

func (e *endpoint) dialRandomNode() {
	node := wire.Address(rand.IntN(e.config.countNodes()))
	if !e.isNode(node) {
		return
	}
	if p := e.getPeer(node); !p.isDialing && p.current == nil {
		e.startDial(p)
		p.isDiscovery = true
	}
}
