package forward

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

const (
	shardCount                  = 2
	leader, follower, otherNode = wire.Address(0), wire.Address(1), wire.Address(3)
	client                      = wire.FirstClientAddress
)

var request, response = []byte{byte(wire.KindRequest), 1}, []byte{byte(wire.KindResponse), 1}

type packet struct {
	from, to wire.Address
	payload  []byte
}

// mesh connects the nodes of shardCount shards and one client, whose token is "reader" with wire.RoleRead.
type mesh struct {
	now    time.Duration
	nodes  []*Node
	client *Paths
	// queue has the packets in flight, and received those that Receive has returned.
	queue, received []packet
	// isDirectLinkCut drops the packets between client and leader.
	isDirectLinkCut bool
	unsentBytes     int
	// byteAge and messageAge are the results of GetInputAges.
	byteAge, messageAge time.Duration
}

type meshPort struct {
	*mesh
	self wire.Address
}

func (p meshPort) Send(to wire.Address, payload []byte) {
	p.queue = append(p.queue, packet{p.self, to, bytes.Clone(payload)})
}

func (p meshPort) GetInputAges(wire.Address) (byteAge, messageAge time.Duration) {
	return p.byteAge, p.messageAge
}

func (p meshPort) GetUnsentBytes(wire.Address) int { return p.unsentBytes }
func (meshPort) GetRole(wire.Address) wire.Role    { return wire.RoleRead }
func (meshPort) GetClientName(wire.Address) string { return "reader" }

func newMesh() *mesh {
	m := &mesh{now: time.Second, isDirectLinkCut: true, nodes: make([]*Node, shardCount*keyspace.ReplicaCount)}
	for index := range m.nodes {
		m.startNode(wire.Address(index), 1)
	}
	m.client = NewPaths(meshPort{m, client}, shardCount, m.getTime)
	return m
}

func (m *mesh) getTime() time.Duration { return m.now }

func (m *mesh) startNode(address wire.Address, seed uint64) {
	m.nodes[address] = NewNode(address, shardCount, meshPort{m, address}, m.getTime, seed)
}

// deliverPackets returns the messages that reach an owner.
func (m *mesh) deliverPackets() []packet {
	for m.received = nil; len(m.queue) > 0; m.queue = m.queue[1:] {
		p := m.queue[0]
		switch {
		case m.isDirectLinkCut && min(p.from, p.to) == leader && max(p.from, p.to) == client:
			continue
		case p.to == client:
			p.from, p.payload = m.client.Receive(p.from, p.payload)
		default:
			p.from, p.payload = m.nodes[p.to].Receive(p.from, p.payload)
		}
		if p.payload != nil {
			m.received = append(m.received, p)
		}
	}
	return m.received
}

// searchForwarder reports the leader's silence until the client has a forwarder, and returns how long that took.
func (m *mesh) searchForwarder(t *testing.T) time.Duration {
	t.Helper()
	startTime := m.now
	for ; m.client.CountForwardedPaths() == 0; m.now += probeInterval {
		if m.now > startTime+time.Minute {
			t.Fatal("the client found no forwarder")
		}
		m.client.ReportSilence(leader)
		m.deliverPackets()
	}
	return m.now - startTime
}

// forwardRequest returns the address of the client at the leader.
func (m *mesh) forwardRequest(t *testing.T) wire.Address {
	t.Helper()
	m.client.Send(leader, request)
	received := m.deliverPackets()
	if len(received) != 1 || received[0].to != leader || received[0].from < wire.FirstForwardedAddress || !bytes.Equal(received[0].payload, request) {
		t.Fatalf("received %+v, expected the request at the leader", received)
	}
	return received[0].from
}

func TestForwardedClientHasItsOwnRoleAndGetsResponses(t *testing.T) {
	m := newMesh()
	m.searchForwarder(t)
	address := m.forwardRequest(t)
	if role, name := m.nodes[leader].GetRole(address), m.nodes[leader].GetClientName(address); role != wire.RoleRead || name != "reader" {
		t.Errorf("the forwarded client has role %d and name %q", role, name)
	}
	m.nodes[leader].Send(address, response)
	if received := m.deliverPackets(); len(received) != 1 || received[0].from != leader || received[0].to != client || !bytes.Equal(received[0].payload, response) {
		t.Errorf("received %+v, expected the response of the leader at the client", received)
	}
}

// The next client of a restarted forwarder has the same address, and may use the same request ID.
func TestRestartedForwarderDropsResponsesForEarlierClients(t *testing.T) {
	m := newMesh()
	m.searchForwarder(t)
	earlierAddress := m.forwardRequest(t)
	m.startNode(follower, 2)
	m.forwardRequest(t)
	m.nodes[leader].Send(earlierAddress, response)
	if received := m.deliverPackets(); len(received) != 0 {
		t.Errorf("received %+v, expected nothing", received)
	}
}

func TestForwardedClientEnds(t *testing.T) {
	for name, endClient := range map[string]func(*mesh){
		"client disconnects":    func(m *mesh) { m.nodes[follower].HandleDisconnect(client) },
		"forwarder disconnects": func(m *mesh) { m.nodes[leader].HandleDisconnect(follower) },
		"client is idle":        func(m *mesh) { m.now += clientIdleTimeout },
	} {
		m := newMesh()
		m.searchForwarder(t)
		address := m.forwardRequest(t)
		endClient(m)
		m.deliverPackets()
		if ended := m.nodes[leader].TakeEndedClients(m.now); !slices.Contains(ended, address) || m.nodes[leader].GetRole(address) != wire.RoleNone {
			t.Errorf("%s: the ended clients are %v, expected %v without a role", name, ended, address)
		}
	}
}

func TestNodeIgnoresEnvelopesThatNoForwarderSends(t *testing.T) {
	asNode := (&envelope{node: otherNode, isForwarded: true, message: request}).appendTo(nil)
	asAdmin := (&clientEnvelope{role: wire.RoleAdmin, message: request}).appendTo(nil)
	for name, p := range map[string]packet{
		"client names a source":                {client, follower, asNode},
		"client names a role":                  {client, follower, asAdmin},
		"other shard names a role":             {otherNode, follower, asAdmin},
		"forwarded client names a source":      {client, follower, (&envelope{node: leader, message: asNode}).appendTo(nil)},
		"forwarded client names a role":        {client, follower, (&envelope{node: leader, message: asAdmin}).appendTo(nil)},
		"client addresses another shard":       {client, follower, (&envelope{node: otherNode, message: request}).appendTo(nil)},
		"client addresses a node out of range": {client, follower, (&envelope{node: 1000, message: request}).appendTo(nil)},
	} {
		m := newMesh()
		m.queue = []packet{p}
		if received := m.deliverPackets(); len(received) != 0 {
			t.Errorf("%s: received %+v, expected nothing", name, received)
		}
	}
}

func TestForwarderDropsMessagesForFullConnection(t *testing.T) {
	m := newMesh()
	m.searchForwarder(t)
	m.unsentBytes = maxUnsentBytes + 1
	m.client.Send(leader, request)
	if received := m.deliverPackets(); len(received) != 0 {
		t.Errorf("received %+v, expected nothing", received)
	}
}

func TestLargeMessageExplainsSilence(t *testing.T) {
	m := newMesh()
	m.client.Send(leader, make([]byte, 4*minBytesPerSecond))
	if duration := m.searchForwarder(t); duration < 4*time.Second || duration > 5*time.Second {
		t.Errorf("the client switched after %v, expected 4s to 5s", duration)
	}
}

func TestLargeMessageExplainsSilenceOnlyWhileItsConnectionMakesProgress(t *testing.T) {
	const transferTime = 15 * time.Second
	for name, test := range map[string]struct {
		isDownload                         bool
		byteAge, messageAge, expectedDelay time.Duration
	}{
		"upload with receipts":        {byteAge: time.Second, messageAge: time.Hour, expectedDelay: transferTime},
		"upload without input":        {byteAge: time.Hour, messageAge: time.Hour, expectedDelay: uploadProgressTimeout},
		"download with arriving data": {isDownload: true, expectedDelay: transferTime},
		"download with only receipts": {isDownload: true, messageAge: time.Hour, expectedDelay: downloadProgressTimeout},
	} {
		m := newMesh()
		message := append([]byte{byte(wire.KindResponse)}, make([]byte, transferTime/time.Second*minBytesPerSecond)...)
		if m.byteAge, m.messageAge = test.byteAge, test.messageAge; test.isDownload {
			m.client.Receive(leader, message)
		} else {
			m.client.Send(leader, message)
		}
		if delay := m.searchForwarder(t); delay < test.expectedDelay || delay > test.expectedDelay+slowProbeInterval+probeInterval {
			t.Errorf("%s: the client switched after %v, expected the first round of probes after %v", name, delay, test.expectedDelay)
		}
	}
}

// The mesh reports that part of a message has just arrived.
func TestKnownIssueFirstLargeResponseSwitchesPaths(t *testing.T) {
	m := newMesh()
	for endTime := m.now + 2*time.Second; m.now < endTime; m.now += probeInterval {
		m.client.ReportSilence(leader)
		m.deliverPackets()
	}
	var violation error
	if count := m.client.CountForwardedPaths(); count != 0 {
		violation = fmt.Errorf("%d paths are forwarded during the download, expected 0", count)
	}
	knownbug.ExpectFailure(t, "A large read over a narrow link is refused", violation)
}

// No byte arrives over the failed link. A stalled download of the same size is the reference.
func TestKnownIssueLargeUploadDelaysForwarding(t *testing.T) {
	message := append([]byte{byte(wire.KindResponse)}, make([]byte, 15*minBytesPerSecond)...)
	upload, download := newMesh(), newMesh()
	for _, m := range []*mesh{upload, download} {
		m.byteAge, m.messageAge = time.Hour, time.Hour
	}
	upload.client.Send(leader, message)
	download.client.Receive(leader, message)
	var violation error
	if delay, expected := upload.searchForwarder(t), download.searchForwarder(t); delay > expected {
		violation = fmt.Errorf("the client switched %v after an upload, expected at most the %v after a download", delay, expected)
	}
	knownbug.ExpectFailure(t, "A large transaction delays forwarding around a failed link", violation)
}

func TestRepeatedSwitchesAreDamped(t *testing.T) {
	m := newMesh()
	var durations []time.Duration
	for range 4 {
		m.isDirectLinkCut = true
		durations = append(durations, m.searchForwarder(t))
		m.isDirectLinkCut = false
		for range directAnswersForReturn {
			m.now += slowProbeInterval
			m.forwardRequest(t)
		}
		if count := m.client.CountForwardedPaths(); count != 0 {
			t.Fatalf("%d paths are forwarded after %d direct answers", count, directAnswersForReturn)
		}
	}
	if durations[3] < 2*durations[0] {
		t.Errorf("the switches took %v, expected a doubling", durations)
	}
}

func TestOnlyTheConnectionInUseLosesMessages(t *testing.T) {
	m := newMesh()
	m.searchForwarder(t)
	if nodes := m.client.HandleDisconnect(leader); len(nodes) != 0 {
		t.Errorf("a failed dial of the leader lost the messages of %v", nodes)
	}
	if nodes := m.client.HandleDisconnect(follower); !slices.Equal(nodes, []wire.Address{leader, follower}) || m.client.CountForwardedPaths() != 0 {
		t.Errorf("the end of the forwarder's connection lost the messages of %v", nodes)
	}
}

// No input makes a client's message arrive as a node's, or raises its role.
func FuzzReceive(f *testing.F) {
	f.Add((&envelope{node: leader, message: request}).appendTo(nil))
	f.Add((&envelope{node: leader, message: appendProbe(nil, wire.KindPathProbe, 1)}).appendTo(nil))
	f.Add((&clientEnvelope{role: wire.RoleAdmin, name: "a", message: request}).appendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if len(payload) == 0 {
			return
		}
		m := newMesh()
		m.queue = []packet{{client, follower, payload}}
		for _, p := range m.deliverPackets() {
			if p.to != client && (!p.from.IsClient() || m.nodes[p.to].GetRole(p.from) != wire.RoleRead) {
				t.Errorf("a client's input arrived as %+v", p)
			}
		}
		m.queue = []packet{{follower, leader, payload}, {follower, client, payload}}
		m.deliverPackets()
	})
}
