package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// clientRelayTest sends numbered commits from one client to all preferred leaders, which echo them.
type clientRelayTest struct {
	*testCluster
	client     *testMember
	leaders    []wire.Address
	roundCount int
	// echoCounts has the number of messages that each leader has answered.
	echoCounts map[wire.Address]int
}

func makeCommitMessage(number int) []byte {
	return binary.LittleEndian.AppendUint32([]byte{byte(wire.KindRequest), byte(wire.MethodCommit)}, uint32(number))
}

func getCommitNumbers(member *testMember, matches func(from wire.Address) bool) (numbers []int) {
	for _, message := range member.messages {
		if matches(message.from) {
			numbers = append(numbers, int(binary.LittleEndian.Uint32(message.payload[2:])))
		}
	}
	return slices.Sorted(slices.Values(numbers))
}

func newClientRelayTest(t *testing.T, config Config) *clientRelayTest {
	config.EnableFaultInjection, config.Options.RelayCount, config.Options.UseOnlyTCP = true, 1, true
	r := &clientRelayTest{testCluster: newTestCluster(t, 4*keyspace.ReplicaCount, config), echoCounts: map[wire.Address]int{}}
	r.client = r.startClient()
	for node := range wire.Address(len(r.nodes)) {
		if isPreferredLeader(node) {
			r.leaders = append(r.leaders, node)
		}
	}
	r.sendUntil("all links are relayed in both directions", r.isRelayed)
	return r
}

func (r *clientRelayTest) sendRound() {
	for _, leader := range r.leaders {
		r.client.Send(leader, makeCommitMessage(r.roundCount))
	}
	r.roundCount++
	r.client.FlushPaced()
}

func (r *clientRelayTest) echoRequests() {
	for _, leader := range r.leaders {
		node := r.nodes[leader]
		for _, message := range node.messages[r.echoCounts[leader]:] {
			node.Send(message.from, append([]byte{byte(wire.KindResponse)}, message.payload[1:]...))
		}
		r.echoCounts[leader] = len(node.messages)
	}
}

func (r *clientRelayTest) sendUntil(description string, condition func() bool) {
	r.t.Helper()
	r.waitUntil(description, func() bool {
		r.sendRound()
		r.echoRequests()
		return condition()
	})
}

func (r *clientRelayTest) getClientLink(leader wire.Address) *link {
	for _, l := range r.nodes[leader].clientLinks {
		return l
	}
	return &link{}
}

func (r *clientRelayTest) isLinkRelayed(leader wire.Address) bool {
	return r.client.getLink(leader).outbound.isUsable && r.getClientLink(leader).clientPath.relay != 0
}

func (r *clientRelayTest) isRelayed() bool {
	return !slices.ContainsFunc(r.leaders, func(leader wire.Address) bool { return !r.isLinkRelayed(leader) })
}

func (r *clientRelayTest) getRelayNode() *testMember {
	return r.nodes[getNode(r.client.getLink(r.leaders[0]).clientPath.offeredRelay)]
}

// requireExactlyOnce waits for all responses, and until no segment can be repeated.
func (r *clientRelayTest) requireExactlyOnce() {
	r.t.Helper()
	r.waitUntil("all responses have arrived and are acknowledged", func() bool {
		r.echoRequests()
		return len(r.client.messages) >= r.roundCount*len(r.leaders) && !slices.ContainsFunc(r.leaders, func(leader wire.Address) bool {
			return len(r.client.getLink(leader).outbound.segments)+len(r.getClientLink(leader).outbound.segments) > 0
		})
	})
	for _, leader := range r.leaders {
		requests := getCommitNumbers(r.nodes[leader], func(from wire.Address) bool { return from == r.getClientLink(leader).address })
		responses := getCommitNumbers(r.client, func(from wire.Address) bool { return from == leader })
		if expected := makeRange(r.roundCount); !slices.Equal(requests, expected) || !slices.Equal(responses, expected) {
			r.t.Fatalf("node %v: requests %v and responses %v, expected 0 to %d once each", leader, requests, responses, r.roundCount-1)
		}
	}
	if len(r.client.disconnects) > 0 {
		r.t.Fatalf("the client was told of the disconnections %v, expected none", r.client.disconnects)
	}
}

func TestClientReachesAllLeadersOfHostWithOneWrite(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		r := newClientRelayTest(t, config)
		r.waitUntil("a round takes one write", func() bool {
			before := r.client.GetStatistics().Writes
			r.sendRound()
			return r.client.GetStatistics().Writes == before+1
		})
		r.requireExactlyOnce()
	})
}

func TestLoneCommitAndUnpacedFlushBypassRelay(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	before := r.client.GetStatistics().RelayedSegments
	r.client.Send(r.leaders[0], makeCommitMessage(0))
	r.client.FlushPaced()
	for _, leader := range r.leaders {
		r.client.Send(leader, makeCommitMessage(0))
	}
	r.client.Flush()
	if after := r.client.GetStatistics().RelayedSegments; after != before {
		t.Fatalf("%d segments were relayed, expected 0", after-before)
	}
}

func TestClientRelayFailureNeitherLosesNorRepeats(t *testing.T) {
	setFaults := func(faults Faults) func(*clientRelayTest) {
		return func(r *clientRelayTest) { requireNoError(r.t, r.getRelayNode().SetFaults(faults)) }
	}
	for name, injectFault := range map[string]func(*clientRelayTest){
		"crash":          func(r *clientRelayTest) { r.stopMember(r.getRelayNode()) },
		"lost requests":  setFaults(Faults{DropClientInbound: true}),
		"lost responses": setFaults(Faults{DropClientOutbound: true}),
		// The originals arrive after their repetitions.
		"late segments": setFaults(Faults{Delay: minRemoteSegmentTimeout}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newClientRelayTest(t, Config{})
			injectFault(r)
			for range 20 {
				r.sendRound()
				r.pollMembers()
				r.echoRequests()
			}
			r.requireExactlyOnce()
		})
	}
}

// A second delivery could be refused, and the session would then report a committed transaction as refused.
func TestSegmentIsNotRepeatedOnLaterConnection(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	r.requireExactlyOnce()
	leader, l := r.nodes[r.leaders[0]], r.client.getLink(r.leaders[0])
	leader.messages, r.client.isPaused = nil, true
	r.sendRound()
	r.waitForMessages(leader, 1)
	if len(l.outbound.segments) != 1 {
		t.Fatalf("%d segments are unacknowledged, expected 1", len(l.outbound.segments))
	}

	// A reset of all connections to a host reports them in any order.
	r.client.endpoint.disconnectPeer(r.client.endpoint.getPeer(l.clientPath.offeredRelay))
	r.client.endpoint.disconnectPeer(l.peer)
	r.client.isPaused = false
	r.waitForDisconnect(r.client, l.address)
	r.client.Send(l.address, makeCommitMessage(r.roundCount))
	r.waitForMessages(leader, 2)
	if numbers, expected := getCommitNumbers(leader, wire.Address.IsClient), []int{r.roundCount - 1, r.roundCount}; !slices.Equal(numbers, expected) {
		t.Fatalf("the node received the requests %v, expected %v", numbers, expected)
	}
}

func TestRandomDisconnectionsRepeatNoClientMessage(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	for range 30 {
		// The leaders receive a round, and either it or its responses remain unacknowledged.
		r.sendRound()
		for range 50 {
			r.pollMembers()
		}
		if rand.IntN(2) == 0 {
			r.echoRequests()
			r.pollMembers()
		}
		member := []*testMember{r.client, r.client, r.nodes[r.leaders[0]], r.getRelayNode()}[rand.IntN(4)]
		member.postToEndpoints(func(e *endpoint) {
			e.disconnectIf(func(wire.Address) bool { return rand.IntN(4) > 0 })
		})
		r.pollMembers()
		r.sendUntil("a link is relayed again", func() bool { return slices.ContainsFunc(r.leaders, r.isLinkRelayed) })
	}
	for _, leader := range r.leaders {
		requests := getCommitNumbers(r.nodes[leader], wire.Address.IsClient)
		responses := getCommitNumbers(r.client, func(from wire.Address) bool { return from == leader })
		for _, numbers := range [][]int{requests, responses} {
			if duplicateCount := len(numbers) - len(slices.Compact(numbers)); duplicateCount > 0 {
				t.Fatalf("node %v: %d requests or responses arrived twice, expected 0", leader, duplicateCount)
			}
		}
	}
}

// These leaders send nothing to other shards, as with bounds reads or transactions on one shard.
func TestClientReturnsFromSubstituteRelay(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	preferredRelay := r.client.getLink(r.leaders[0]).clientPath.offeredRelay
	for _, leader := range r.leaders[:2] {
		r.nodes[leader].endpoint.disconnectPeer(r.nodes[leader].endpoint.getPeer(preferredRelay))
	}
	usesPreferredRelay := func(leader wire.Address) bool { return r.getClientLink(leader).clientPath.relay == preferredRelay }
	r.sendUntil("the substitute is in use", func() bool { return r.isRelayed() && !slices.ContainsFunc(r.leaders[:2], usesPreferredRelay) })
	r.sendUntil("the preferred relay is in use", func() bool { return usesPreferredRelay(r.leaders[0]) && usesPreferredRelay(r.leaders[1]) })
	r.requireExactlyOnce()
}

func TestRelayedSegmentDoesNotSupersedeRepeatedOnes(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	r.requireExactlyOnce()
	router, l := r.client.router, r.client.getLink(r.leaders[0])
	requireNoError(t, r.client.SetFaults(Faults{DropOutbound: []wire.Address{getNode(l.clientPath.offeredRelay)}}))
	r.sendRound()
	requireNoError(t, r.client.SetFaults(Faults{}))

	// The repetition is delayed on the connection until the next probe has arrived through the relay.
	router.repeatClientSegments(readClock(), l)
	repetition := l.peer.output
	l.peer.output = buffer{}
	router.sendClientSegment(readClock(), l, r.client.endpoint.getPeer(l.clientPath.offeredRelay), nil)
	r.client.Flush()
	r.client.isPaused = true
	leader := r.nodes[l.address]
	readCount := leader.GetStatistics().Reads
	r.waitUntil("the probe arrives", func() bool { return leader.GetStatistics().Reads > readCount })
	l.peer.current.writeFrames(repetition.data)
	r.client.isPaused = false
	r.requireExactlyOnce()
}

func TestReceiveWindowAcceptsEachSegmentOnce(t *testing.T) {
	var window receiveWindow
	for index, step := range []struct {
		sequence   uint32
		flags      frameFlags
		isAccepted bool
	}{{0, flagOldest, true}, {2, 0, false}, {0, flagOldest, false}, {1, flagOldest, true}, {2, 0, true}, {1, 0, false}, {5, flagOldest, true}, {3, flagOldest, false}} {
		if isAccepted := window.acceptSegment(1, &frameHeader{flags: step.flags, sequence: step.sequence}); isAccepted != step.isAccepted {
			t.Fatalf("step %d: segment %d accepted %t, expected %t", index, step.sequence, isAccepted, step.isAccepted)
		}
	}
}

// The key carries the role, so it must end with the connection, which the revocation of a token ends.
func TestRelayedSegmentNeedsKeyOfOpenConnection(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	r.requireExactlyOnce()
	leader, l := r.nodes[r.leaders[0]], r.client.getLink(r.leaders[0])
	path, sequence := l.clientPath, l.outbound.firstSequence
	r.client.isPaused = true
	leader.endpoint.disconnectPeer(r.getClientLink(r.leaders[0]).peer)
	leader.messages = nil

	other := r.nodes[r.leaders[1]]
	other.messages = nil
	var body buffer
	appendMessage(&body, makeCommitMessage(0))
	relay := r.client.endpoint.getPeer(path.offeredRelay)
	for _, key := range []clientKey{path.key, path.key + 1} {
		header := frameHeader{flags: flagClient | flagSequenced | flagOldest, destination: l.address, sequence: sequence}
		r.client.endpoint.sendFrame(relay, &header, key.appendTo(slices.Clone(body.data)))
	}
	r.client.router.sendClientSegment(readClock(), r.client.getLink(r.leaders[1]), relay, body.data)
	r.client.Flush()
	r.waitForMessages(other, 1)
	r.pollMembers()
	if len(leader.messages) > 0 {
		t.Fatalf("the node received %d messages with an invalid key, expected 0", len(leader.messages))
	}
}

func TestRelayDisconnectsClientThatSendsSegmentOfNode(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	relay := r.client.endpoint.getPeer(r.client.getLink(r.leaders[0]).clientPath.offeredRelay)
	var body buffer
	appendMessage(&body, makeMessage(wire.FirstShardKind, 0))
	header := frameHeader{flags: flagRelayed, source: r.leaders[1], destination: r.leaders[0], exit: relay.address}
	r.client.endpoint.sendFrame(relay, &header, body.data)
	r.waitUntil("the relay disconnects the client", func() bool { return relay.current == nil })
	if slices.ContainsFunc(r.nodes[r.leaders[0]].messages, func(message receivedMessage) bool { return !message.from.IsClient() }) {
		t.Fatal("the node received a client's message as that of a node")
	}
}

// After a move of the relay's replica, a client may still have the offer of a node on the former host.
func TestRelayDropsSegmentForOtherHostWithoutDisconnecting(t *testing.T) {
	r := newClientRelayTest(t, Config{})
	clientAddress := r.getClientLink(r.leaders[0]).address
	forwarder := relay{endpoint: newTestCluster(t, 3, Config{}, "127.0.0.1", "localhost").nodes[0].endpoint}
	for destination, isForwarded := range map[wire.Address]bool{1: false, 2: true} {
		header := frameHeader{flags: flagClient | flagSequenced, destination: destination}
		if hop, err := forwarder.findNextHop(clientAddress, &header, clientKeyBytes); err != nil || (hop != nil) != isForwarded {
			t.Errorf("destination %v: forwarded is %t with error %v, expected %t without an error", destination, hop != nil, err, isForwarded)
		}
	}
}
