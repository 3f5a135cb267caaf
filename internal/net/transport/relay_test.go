package transport

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const minSegmentTimeout = segmentTimeoutIntervals * minRelayInterval

// relayTest sends numbered messages from node 0.0 to the preferred leaders of all other shards.
type relayTest struct {
	*testCluster
	source       *testMember
	destinations []wire.Address
	sendTimes    []time.Time // by message number
}

func newRelayTest(t *testing.T, config Config, hosts ...string) *relayTest {
	return newRelayTestWithMesh(t, true, config, hosts...)
}

func newRelayTestWithMesh(t *testing.T, hasMesh bool, config Config, hosts ...string) *relayTest {
	config.EnableFaultInjection, config.Options.RelayCount = true, 1
	r := &relayTest{testCluster: newTestCluster(t, 5*keyspace.ReplicaCount, config, hosts...)}
	r.source = r.nodes[0]
	for _, node := range r.nodes {
		// With the limit on dials, a stall of the test could lose messages.
		node.router.hasMesh, node.router.dialInterval = hasMesh, 0
	}
	for node := range wire.Address(len(r.nodes)) {
		if node > 0 && isPreferredLeader(node) {
			r.destinations = append(r.destinations, node)
		}
	}
	r.sendUntil("all links are relayed", r.isRelayed)
	r.waitForAllMessages()
	return r
}

func (r *relayTest) sendRound() {
	r.sendTimes = append(r.sendTimes, time.Now())
	for _, destination := range r.destinations {
		r.source.Send(destination, makeMessage(wire.FirstShardKind, len(r.sendTimes)-1))
	}
}

func (r *relayTest) sendUntil(description string, condition func() bool) {
	r.t.Helper()
	r.waitUntil(description, func() bool {
		r.sendRound()
		return condition()
	})
}

func (r *relayTest) getWindow(destination wire.Address) *sendWindow {
	return &r.source.getLink(destination).outbound
}

func (r *relayTest) isRelayed() bool {
	return !slices.ContainsFunc(r.destinations, func(destination wire.Address) bool { return !r.getWindow(destination).isUsable })
}

// pauseRelay blocks the relay of node until resume is closed or the test ends. A route can name a relay
// to which no source has connected yet, so it starts the relay if necessary.
func (r *relayTest) pauseRelay(node *testMember, resume <-chan struct{}) {
	started, err := node.startRelay()
	requireNoError(r.t, err)
	started.endpoint.postTask(func() {
		select {
		case <-resume:
		case <-r.t.Context().Done():
		}
	})
}

// waitForAllMessages ignores order and duplicates.
func (r *relayTest) waitForAllMessages() {
	r.t.Helper()
	for _, destination := range r.destinations {
		r.waitUntil(fmt.Sprintf("node %v has every message", destination), func() bool {
			return len(slices.Compact(slices.Sorted(slices.Values(r.nodes[destination].getNumbers())))) == len(r.sendTimes)
		})
	}
}

func TestRelayMergesFramesIntoOneWrite(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		r := newRelayTest(t, config)
		r.source.Flush()
		r.waitUntil("a round takes one write", func() bool {
			before := r.source.GetStatistics()
			r.sendRound()
			r.source.Flush()
			after := r.source.GetStatistics()
			return after.Writes == before.Writes+1 && after.RelayedSegments == before.RelayedSegments+uint64(len(r.destinations))
		})
		r.waitForAllMessages()
		for _, message := range r.nodes[r.destinations[0]].messages {
			if message.from != 0 {
				t.Fatalf("message from %v, expected 0.0", message.from)
			}
		}
		r.waitUntil("all segments are acknowledged", func() bool { return r.source.router.nextScanTime == never })
	})
}

func TestRelayFailureLosesNoMessage(t *testing.T) {
	for _, hasMesh := range []bool{true, false} {
		t.Run(fmt.Sprintf("mesh %t", hasMesh), func(t *testing.T) { checkRelayFailures(t, hasMesh) })
	}
}

func checkRelayFailures(t *testing.T, hasMesh bool) {
	allNodes := make([]wire.Address, 5*keyspace.ReplicaCount)
	for node := range allNodes {
		allNodes[node] = wire.Address(node)
	}
	failures := map[string]func(*relayTest, *testMember){
		"kill": func(r *relayTest, node *testMember) { r.stopMember(node) },
		"pause": func(r *relayTest, node *testMember) {
			r.pauseRelay(node, nil)
		},
		"inbound partition": func(r *relayTest, node *testMember) {
			requireNoError(r.t, node.SetFaults(Faults{DropInbound: allNodes}))
		},
		"outbound partition": func(r *relayTest, node *testMember) {
			requireNoError(r.t, node.SetFaults(Faults{DropOutbound: allNodes}))
		},
	}
	for name, fail := range failures {
		for _, position := range []string{"only", "entry", "exit"} {
			t.Run(name+" of "+position+" relay", func(t *testing.T) {
				hosts := []string{"127.0.0.1", "localhost", "localhost"}
				if position == "only" {
					hosts = hosts[:1]
				}
				r := newRelayTestWithMesh(t, hasMesh, Config{}, hosts...)
				window := r.getWindow(r.destinations[0])
				failed := window.route.entry
				if position == "exit" {
					failed = window.route.exit
				}
				if isTwoHop := window.route.entry != window.route.exit; isTwoHop != (position != "only") {
					t.Fatalf("route from %v to %v with hosts %v", window.route.entry.address, window.route.exit.address, hosts)
				}
				fail(r, r.nodes[getNode(failed.address)])
				r.sendUntil("a substitute relay is in use", func() bool {
					return window.route.entry != failed && window.route.exit != failed
				})
				switchTime := readClock()
				r.sendUntil("segments are acknowledged over a substitute", func() bool {
					used := window.route
					return r.isRelayed() && used.entry != failed && used.exit != failed && min(used.entry.confirmedTime, used.exit.confirmedTime) > switchTime
				})
				r.waitForAllMessages()
			})
		}
	}
}

// The relay interval sets a timeout of 500 ms, so only three such stalls of the test would suspend all relays.
func TestLeadersDialOnlyRelays(t *testing.T) {
	r := newRelayTest(t, Config{WakeInterval: maxRelayInterval}, "127.0.0.1", "localhost", "localhost")
	waitForAcknowledgements := func() {
		r.waitForAllMessages()
		r.waitUntil("all segments are acknowledged", func() bool { return r.source.router.nextScanTime == never })
	}
	waitForAcknowledgements()
	r.stopMember(r.nodes[getNode(r.getWindow(r.destinations[0]).route.exit.address)])
	r.sendRound()
	waitForAcknowledgements()
	r.checkNoDirectConnection()
}

// A frame above maxSegmentBytes goes directly if it can, as does one whose segment is late.
func TestLeaderWithoutMeshRelaysUntilItMayDial(t *testing.T) {
	r := newRelayTestWithMesh(t, false, Config{WakeInterval: maxRelayInterval})
	r.source.router.nextDialTime = never
	r.sendTimes = append(r.sendTimes, time.Now())
	for _, destination := range r.destinations {
		r.source.Send(destination, append(makeMessage(wire.FirstShardKind, len(r.sendTimes)-1), make([]byte, maxSegmentBytes)...))
	}
	r.waitForAllMessages()
	r.checkNoDirectConnection()
}

func (r *relayTest) checkNoDirectConnection() {
	for _, destination := range r.destinations {
		if r.source.endpoint.getPeer(destination).current != nil {
			r.t.Errorf("node 0.0 is connected to %v, expected only connections to relays", destination)
		}
	}
}

func TestLeaderWithoutMeshDialsDestinationThatRelaysCannotReach(t *testing.T) {
	r := newRelayTestWithMesh(t, false, Config{})
	var relayNodes []wire.Address
	for _, relay := range r.source.router.routes.groups[0].candidates {
		relayNodes = append(relayNodes, getNode(relay.address))
	}
	blocked := r.nodes[r.destinations[0]]
	requireNoError(t, blocked.SetFaults(Faults{DropInbound: relayNodes}))
	firstBlocked := len(r.sendTimes)
	r.sendUntil("the first blocked message arrives", func() bool { return slices.Contains(blocked.getNumbers(), firstBlocked) })
	r.waitForAllMessages()
}

// Direct links between hosts would add packets to a network that is already slow.
func TestCongestionBetweenHostsKeepsLinksOnRelays(t *testing.T) {
	r := newRelayTest(t, Config{}, "127.0.0.1", "localhost", "localhost")
	group := r.source.router.routes.getGroup(r.destinations[0])
	for _, relay := range slices.Concat(group.candidates, r.source.router.routes.getGroup(0).candidates) {
		r.sendRound()
		r.source.Flush()
		r.source.router.suspendRelay(readClock(), relay)
		if l := r.source.getLink(r.destinations[0]); !l.outbound.isUsable || l.peer.isDialing || l.peer.current != nil {
			t.Fatalf("the link to %v goes directly after the suspension of %v, expected a relay", l.address, getNode(relay.address))
		}
	}
	r.waitForAllMessages()
}

func TestSuspendedRelayResumesOnlyAfterItAnswers(t *testing.T) {
	for _, position := range []string{"entry", "exit"} {
		t.Run(position, func(t *testing.T) {
			t.Parallel()
			r := newRelayTest(t, Config{}, "127.0.0.1", "localhost", "localhost")
			window, resume := r.getWindow(r.destinations[0]), make(chan struct{})
			routes := &r.source.router.routes
			preferred := route{entry: routes.getGroup(0).candidates[0], exit: routes.getGroup(r.destinations[0]).candidates[0]}
			r.sendUntil("the link uses its preferred relays", func() bool { return window.isUsable && window.route == preferred })
			paused := map[string]*relayState{"entry": preferred.entry, "exit": preferred.exit}[position]
			r.pauseRelay(r.nodes[getNode(paused.address)], resume)
			r.sendUntil("the relay is suspended", func() bool { return paused.suspendTime != 0 })
			firstProbeTime := paused.nextProbeTime
			r.sendUntil("the relay has been probed", func() bool { return paused.nextProbeTime > firstProbeTime })
			if window.route == preferred {
				t.Fatal("the link uses the paused relay, expected its substitute")
			}
			close(resume)
			r.sendUntil("the link has returned to its preferred relays", func() bool { return window.route == preferred })
			r.waitForAllMessages()
		})
	}
}

func TestLinkBetweenHostsGoesDirectlyWithoutAnyRelay(t *testing.T) {
	r := newRelayTest(t, Config{}, "127.0.0.1", "localhost", "localhost")
	for _, relay := range r.source.router.routes.getGroup(r.destinations[0]).candidates {
		r.stopMember(r.nodes[getNode(relay.address)])
	}
	r.sendRound()
	r.waitForAllMessages()
}

func TestLinkBetweenHostsDoesNotWaitForDisconnectedRelays(t *testing.T) {
	for _, hasMesh := range []bool{true, false} {
		for _, isSourceHost := range []bool{true, false} {
			t.Run(fmt.Sprintf("mesh %t, relays of the source %t", hasMesh, isSourceHost), func(t *testing.T) {
				r := newRelayTestWithMesh(t, hasMesh, Config{}, "127.0.0.1", "localhost", "localhost")
				router, l := r.source.router, r.source.getLink(r.destinations[0])
				group := router.routes.getGroup(l.address)
				if isSourceHost {
					group = router.routes.getGroup(0)
				}
				router.nextDialTime = never
				r.sendRound()
				r.source.Flush()
				for _, relay := range group.candidates {
					router.handleDisconnect(readClock(), relay.address)
				}
				if r.source.Flush(); l.outbound.isUsable || !l.peer.isDialing && l.peer.current == nil {
					t.Errorf("the link to %v waits for disconnected relays, expected a direct connection", l.address)
				}
			})
		}
	}
}

func TestEntryRelayReportsStoppedExitRelay(t *testing.T) {
	r := newRelayTest(t, Config{}, "127.0.0.1", "localhost", "localhost")
	group := r.source.router.routes.getGroup(r.destinations[0])
	group.minTimeout = time.Hour
	stopped := group.route.exit
	r.stopMember(r.nodes[getNode(stopped.address)])
	r.sendUntil("the exit relay has a substitute", func() bool { return group.route.exit != stopped })
	r.waitForAllMessages()
}

func TestPausedDestinationDoesNotSuspendRelay(t *testing.T) {
	r := newRelayTest(t, Config{})
	paused, healthy := r.destinations[0], r.destinations[1]
	r.nodes[paused].isPaused = true
	r.sendUntil("only the paused destination is direct", func() bool {
		return !r.getWindow(paused).isUsable && r.getWindow(healthy).isUsable
	})
	r.nodes[paused].isPaused = false
	r.sendUntil("all links are relayed again", r.isRelayed)
	r.waitForAllMessages()
}

func TestRelayDoesNotCrossPartition(t *testing.T) {
	for _, isSetAtSource := range []bool{true, false} {
		t.Run(fmt.Sprintf("set at source %t", isSetAtSource), func(t *testing.T) {
			r := newRelayTest(t, Config{})
			address := r.destinations[0]
			target, faults := r.nodes[address], Faults{DropInbound: []wire.Address{0}}
			if isSetAtSource {
				target, faults = r.source, Faults{DropOutbound: []wire.Address{address}}
			}
			requireNoError(t, target.SetFaults(faults))
			firstBlocked := len(r.sendTimes)
			r.sendUntil("the link falls back", func() bool {
				return !r.getWindow(address).isUsable && target.GetStatistics().FaultDrops > 100
			})
			if last := slices.Max(r.nodes[address].getNumbers()); last >= firstBlocked {
				t.Errorf("message %d arrived, expected none from %d on", last, firstBlocked)
			}
		})
	}
}

func TestRelayedFramesHaveInjectedLatencyOnce(t *testing.T) {
	r := newRelayTest(t, Config{}, "127.0.0.1", "localhost", "localhost")
	const roundTrip = 4 * minSegmentTimeout
	for _, node := range r.nodes {
		requireNoError(t, node.SetFaults(Faults{RoundTrip: roundTrip}))
	}
	firstDelayed, initialCount := len(r.sendTimes), r.source.GetStatistics().RelayedSegments
	r.sendUntil("segments are relayed", func() bool { return r.source.GetStatistics().RelayedSegments > initialCount+100 })
	r.waitForAllMessages()
	receiver := r.nodes[r.destinations[0]]
	for index, number := range receiver.getNumbers() {
		if latency := receiver.messages[index].receiveTime.Sub(r.sendTimes[number]); number >= firstDelayed && latency < roundTrip/2 {
			t.Errorf("message %d took %v, expected at least %v", number, latency, roundTrip/2)
		}
	}
	exit := r.nodes[getNode(r.source.router.routes.groups[1].candidates[0].address)].GetStatistics()
	if exit.ForwardedSegments == 0 || exit.LatencyDelays != 0 {
		t.Errorf("the exit relay forwarded %d segments and delayed %d, expected some and 0", exit.ForwardedSegments, exit.LatencyDelays)
	}
}

func TestPacedNodeDefersOnlyItsClients(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		node, client := c.nodes[0], c.startClient()
		c.connectMember(node, 1)
		client.Send(0, makeMessage(wire.KindRequest, 0))
		c.waitForMessages(node, 1)
		node.pace.RecordPace(readClock(), flow.Pace{WriteInterval: time.Hour, EpochDuration: time.Hour})
		node.pace.RecordClientFlush(readClock())
		initialWrites := node.GetStatistics().Writes
		node.Send(1, makeMessage(wire.FirstGroupKind, 1))
		node.Send(node.messages[0].from, makeMessage(wire.KindResponse, 2))
		for index, flush := range []func(){node.FlushPaced, node.Flush} {
			flush()
			if writeCount := node.GetStatistics().Writes - initialWrites; writeCount != uint64(index+1) {
				t.Errorf("%d writes after flush %d, expected %d", writeCount, index, index+1)
			}
		}
		c.waitForMessages(client, 1)
	})
}

func TestPacedNodeServesClientsAfterItsRelayFallsSilent(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		node, client := c.nodes[0], c.startClient()
		client.Send(0, makeMessage(wire.KindRequest, 0))
		c.waitForMessages(node, 1)
		node.pace.RecordPace(readClock(), flow.Pace{WriteInterval: 20 * time.Millisecond, EpochDuration: 60 * time.Millisecond})
		node.pace.RecordClientFlush(readClock())
		node.Send(node.messages[0].from, makeMessage(wire.KindResponse, 0))
		startTime := time.Now()
		for node.FlushPaced(); len(node.unflushed) > 0; node.FlushPaced() {
			node.Poll(testTimeout, node)
		}
		if time.Since(startTime) >= testTimeout {
			t.Error("Poll waited for its timeout, expected it to return for the deferred response")
		}
		client.Send(0, makeMessage(wire.KindRequest, 1))
		c.waitForMessages(client, 1)
		c.waitForMessages(node, 2)
	})
}

func TestRelayPublishesItsPace(t *testing.T) {
	const wakeInterval = 5 * time.Millisecond
	r := newRelayTest(t, Config{WakeInterval: wakeInterval})
	r.sendUntil("epochs follow each other and exceed the wake interval", func() bool {
		epoch := r.nodes[r.destinations[0]].GetEpoch()
		return epoch.Number > 2 && epoch.Duration > wakeInterval
	})
	r.waitUntil("the pace ends with the load", func() bool { return r.nodes[r.destinations[0]].GetEpoch().Duration == 0 })
}

func TestTopologyChoosesFollowersInAllZones(t *testing.T) {
	addresses := slices.Repeat([]string{"127.0.0.1:1"}, 48*keyspace.ReplicaCount)
	preferredRelays := map[wire.Address]bool{}
	for index, group := range newTopology(parseLocations(addresses), len(addresses)/keyspace.ReplicaCount, 0, nil).groups {
		preferredRelays[group.relays[0]] = true
		zones := map[int]bool{}
		for _, relay := range group.relays {
			zones[getNode(relay).GetReplica()] = !isPreferredLeader(getNode(relay))
		}
		if !zones[0] || !zones[1] || !zones[2] || group.leaderCount != 16 {
			t.Errorf("group %d has %d leaders and relays %d, expected 16 and a follower in each zone", index, group.leaderCount, group.relays)
		}
	}
	if len(preferredRelays) != 3 {
		t.Errorf("the preferred relays are %v, expected three", preferredRelays)
	}
	if small := newTopology(parseLocations(addresses[:8*keyspace.ReplicaCount]), 8, 0, nil); small.groups != nil {
		t.Errorf("8 shards have the groups %v, expected none", small.groups)
	}
}

func TestAcknowledgementStopsAtGap(t *testing.T) {
	var sender sendWindow
	var receiver receiveWindow
	sender.firstSequence = 1<<32 - 2
	for index := range 5 {
		var header frameHeader
		if sender.addSegment(1, &header, []byte{byte(index)}); index != 3 {
			receiver.recordSegment(1, &header)
		}
	}
	var reply frameHeader
	receiver.attachAcknowledgement(&reply)
	for _, expected := range []bool{true, false} {
		if _, isNew := sender.acknowledgeSegments(1, reply.acknowledged); isNew != expected || !slices.Equal(sender.bodies.data, []byte{3, 4}) {
			t.Errorf("isNew %t and retained %v, expected %t and [3 4]", isNew, sender.bodies.data, expected)
		}
	}
}

func TestSegmentTimeoutFollowsDelays(t *testing.T) {
	addresses := slices.Repeat([]string{"127.0.0.1:1"}, 48*keyspace.ReplicaCount)
	table := newRouteTable(newTopology(parseLocations(addresses), len(addresses)/keyspace.ReplicaCount, 0, nil), 0, minRelayInterval, nil)
	group := table.getGroup(4)
	for _, step := range []struct{ delay, expected time.Duration }{
		{time.Millisecond, minSegmentTimeout}, {minSegmentTimeout, 2 * minSegmentTimeout}, {time.Hour, maxSegmentTimeout},
	} {
		if group.recordDelay(step.delay); group.getTimeout() != step.expected {
			t.Errorf("timeout %v after a delay of %v, expected %v", group.getTimeout(), step.delay, step.expected)
		}
	}
	for range 3 * time.Second / refreshInterval {
		table.decayDelays()
	}
	if group.getTimeout() != minSegmentTimeout {
		t.Errorf("timeout %v after 3 s without delays, expected %v", group.getTimeout(), minSegmentTimeout)
	}
}

func TestSegmentTimeoutBetweenHostsOutlastsTCPRetransmission(t *testing.T) {
	addresses := slices.Repeat([]string{"127.0.0.1:1", "127.0.0.2:1", "127.0.0.3:1"}, 48)
	table := newRouteTable(newTopology(parseLocations(addresses), len(addresses)/keyspace.ReplicaCount, 0, nil), 0, minRelayInterval, nil)
	if timeout := table.getGroup(4).getTimeout(); timeout != minRemoteSegmentTimeout {
		t.Errorf("timeout %v, expected %v", timeout, minRemoteSegmentTimeout)
	}
}

func TestInjectedLatencyIsAddedToWaitInRelay(t *testing.T) {
	const relayInterval, oneWayLatency = 10 * time.Millisecond, 30 * time.Millisecond
	// The relay writes to four of its five leaders.
	r := newRelayTest(t, Config{WakeInterval: relayInterval * 5 / 4})
	for _, node := range r.nodes {
		requireNoError(t, node.SetFaults(Faults{RoundTrip: 2 * oneWayLatency}))
	}
	firstDelayed, endTime := len(r.sendTimes), time.Now().Add(30*relayInterval)
	r.sendUntil("30 relay intervals have passed", func() bool { return time.Now().After(endTime) })
	r.waitForAllMessages()
	var latencies []time.Duration
	receiver := r.nodes[r.destinations[0]]
	for index, number := range receiver.getNumbers() {
		if number >= firstDelayed {
			latencies = append(latencies, receiver.messages[index].receiveTime.Sub(r.sendTimes[number]))
		}
	}
	// Waits in the relay are uniform up to relayInterval.
	slices.Sort(latencies)
	if actual, expected := latencies[len(latencies)*3/4], oneWayLatency+relayInterval/3; actual < expected {
		t.Errorf("the third quartile of the latency is %v, expected at least %v", actual, expected)
	}
}
