package transport

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// startSuccessor starts the instance of node with generation 1, of which no other member knows.
func (c *testCluster) startSuccessor(node wire.Address) *testMember {
	listener := openListener(c.t, "127.0.0.1:0")
	location := parseLocations([]string{listener.Addr().String()})[0]
	location.Generation = 1
	return c.startMember(func(config *Config) {
		config.Self, config.Listener, config.Generation = node, listener, 1
		config.Placement.MergeEntries([]placement.Entry{{Node: node, Location: location}})
	})
}

func (c *testCluster) waitForMove(member *testMember, node wire.Address) {
	c.t.Helper()
	c.waitUntil("the member knows of the move", func() bool { return member.config.Placement.GetRevision().Locations[node].Generation == 1 })
}

// sendUntilReceived repeats a message as a caller does after each disconnection.
func (c *testCluster) sendUntilReceived(sender *testMember, to wire.Address, receiver *testMember) {
	c.t.Helper()
	c.waitUntil("the new holder has a message", func() bool {
		sender.Send(to, makeMessage(wire.KindRequest, 1))
		return len(receiver.messages) > 0
	})
}

func TestMoveReachesConnectedNodesAndClients(t *testing.T) {
	c := newTestCluster(t, 6, Config{})
	client := c.startClient()
	c.connectMember(c.nodes[0], 3)
	c.connectMember(client, 3)
	c.connectMember(client, 1)
	successor := c.startSuccessor(1)
	c.connectMember(successor, 0)
	c.waitForDisconnect(client, 1)
	c.sendUntilReceived(client, 1, successor)

	lateClient := c.startClient()
	c.connectMember(lateClient, 3)
	c.waitForMove(lateClient, 1)
}

func TestFormerInstanceIsRefusedAndLearnsOfTheMove(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	former := c.nodes[1]
	c.connectMember(c.startSuccessor(1), 0)
	former.Send(0, makeMessage(wire.FirstGroupKind, 1))
	c.waitForDisconnect(former, 0)
	c.waitForMove(former, 1)
	requireNumbers(t, c.nodes[0])

	// It neither dials nor accepts a node that has not heard of the move.
	former.Send(2, makeMessage(wire.FirstGroupKind, 2))
	c.waitForDisconnect(former, 2)
	c.nodes[2].Send(1, makeMessage(wire.FirstGroupKind, 3))
	c.waitForMove(c.nodes[2], 1)
	requireNumbers(t, c.nodes[2])
	requireNumbers(t, former)
}

func TestClientFindsMovedShardThroughOtherNodes(t *testing.T) {
	c := newTestCluster(t, 6, Config{})
	var successors []*testMember
	for node := range wire.Address(3) {
		c.stopMember(c.nodes[node])
		successors = append(successors, c.startSuccessor(node))
		for other := range wire.Address(3) {
			c.connectMember(successors[node], 3+other)
		}
	}
	c.sendUntilReceived(c.startClient(), 0, successors[0])
}

func TestIdleClientConnectsToOtherNodesBeforeADeparture(t *testing.T) {
	c := newTestCluster(t, 30, Config{})
	client := c.startClient()
	c.connectMember(client, 0)
	c.nodes[0].AnnounceDeparture()
	c.waitUntil("the client has another connection", func() bool { return client.GetStatistics().ConnectionCount > 1 })
}

// A refusal would make the SDK fail its calls.
func TestReusedPortIsNoRefusal(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	c.stopMember(c.nodes[0])
	c.stopMember(c.nodes[1])
	c.startNode(1, openListener(t, c.addresses[0]))
	other := c.members[len(c.members)-1]
	other.config.Placement.MergeEntries(c.startSuccessor(0).config.Placement.GetRevision().GetMovedEntries(nil))
	client := c.startClient()
	client.Send(0, makeMessage(wire.KindRequest, 1))
	c.waitForDisconnect(client, 0)
	if generation := client.config.Placement.GetRevision().Locations[0].Generation; generation != 1 || client.GetRefusal(0) != nil {
		t.Errorf("generation %d and refusal %v, expected generation 1 and no refusal", generation, client.GetRefusal(0))
	}
}

func TestMoveResetsOnlyChangedRoutes(t *testing.T) {
	const movedLeader, otherLeader wire.Address = 4, 8
	r := newRelayTest(t, Config{}, "127.0.0.1", "127.0.0.1", "localhost")
	// The members no longer poll, so only updateTopology changes a window.
	moveNode := func(node wire.Address, host string) {
		entry := r.source.config.Placement.GetRevision().GetEntry(node)
		entry.Host, entry.Generation = host, 1
		r.source.config.Placement.MergeEntries([]placement.Entry{entry})
		r.source.router.updateTopology()
	}
	r.sendUntil("all links are relayed", r.isRelayed)
	before := map[wire.Address]sendWindow{}
	for _, destination := range r.destinations {
		before[destination] = *r.getWindow(destination)
	}
	isReset := func(destination wire.Address) bool {
		return r.getWindow(destination).firstSequence != before[destination].firstSequence
	}
	moveNode(movedLeader, "localhost")
	for _, destination := range r.destinations {
		if expected := destination == movedLeader; isReset(destination) != expected {
			t.Errorf("after the move of node %v, the link to %v is reset: %t, expected %t", movedLeader, destination, !expected, expected)
		}
	}
	moveNode(getNode(before[otherLeader].route.exit.address), "127.0.0.2")
	if !isReset(otherLeader) || r.getWindow(otherLeader).route == before[otherLeader].route {
		t.Errorf("the link to %v has kept its route after the move of its exit relay", otherLeader)
	}
}

// A paused process accepts connections, and answers no handshake.
func TestMoveEndsTheDialOfASilentFormerLocation(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	silent := openListener(t, "127.0.0.1:0")
	location := parseLocations([]string{silent.Addr().String()})[0]
	location.Generation = 1
	client := c.startClient()
	client.config.Placement.MergeEntries([]placement.Entry{{Node: 1, Location: location}})
	c.waitUntil("the loop has the location", func() bool { return client.endpoint.announced.Locations[1] == location })
	client.Send(1, makeMessage(wire.KindRequest, 1))
	client.Flush()
	conn, err := silent.Accept()
	requireNoError(t, err)
	defer conn.Close()
	acceptTime := time.Now()

	location.Generation, location.BinaryPort = 2, c.nodes[2].config.Placement.GetRevision().Locations[1].BinaryPort
	client.config.Placement.MergeEntries([]placement.Entry{{Node: 1, Location: location}})
	c.waitForDisconnect(client, 1)
	if elapsed := time.Since(acceptTime); elapsed > handshakeTimeout*9/10 {
		t.Errorf("the dial ended after %v, expected it to end before its timeout of %v", elapsed, handshakeTimeout)
	}
}
