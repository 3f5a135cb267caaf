package transport

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestMessagesOfAllSizesArriveInOrder(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		c.connectMember(c.nodes[0], 1)
		random := rand.NewChaCha8([32]byte{1})
		var payloads [][]byte
		for _, size := range []int{1, 127, 128, maxRecordBytes, targetBodyBytes - 1, wire.MaxMessageBytes, 2, 1 << 20, 3} {
			payload := make([]byte, size)
			_, _ = random.Read(payload)
			payloads = append(payloads, payload)
			c.nodes[0].Send(1, payload)
		}
		c.waitForMessages(c.nodes[1], len(payloads))
		for index, message := range c.nodes[1].messages {
			if message.from != 0 || !bytes.Equal(message.payload, payloads[index]) {
				t.Errorf("message %d has %d bytes from %v, expected %d bytes from 0.0", index, len(message.payload), message.from, len(payloads[index]))
			}
		}
		if queuedBytes := countQueuedBytes(c.nodes[0], 1); queuedBytes != 0 {
			t.Errorf("%d bytes queued after delivery, expected 0", queuedBytes)
		}
	})
}

func TestFlushWritesOncePerDestination(t *testing.T) {
	c := newTestCluster(t, 6, Config{})
	sender := c.nodes[0]
	c.connectMember(sender, 1)
	c.connectMember(sender, 3)
	initialWrites := sender.GetStatistics().Writes
	for number := range 100 {
		sender.Send(1, makeMessage(wire.FirstGroupKind, number))
		sender.Send(3, makeMessage(wire.FirstShardKind, number))
	}
	sender.Flush()
	if writeCount := sender.GetStatistics().Writes - initialWrites; writeCount != 2 {
		t.Errorf("%d writes, expected 2", writeCount)
	}
}

func TestSimultaneousDialsLeaveOneConnectionAndLoseNothing(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		const nodeCount, roundCount = 6, 20
		c := newTestCluster(t, nodeCount, config)
		for round := range roundCount {
			for from, node := range c.nodes {
				for to := range nodeCount - 1 {
					node.Send(wire.Address((from+1+to)%nodeCount), makeMessage(wire.FirstShardKind, round))
				}
				node.Flush()
			}
			c.pollMembers()
		}
		c.waitUntil("all messages arrive and each pair has one connection", func() bool {
			return !slices.ContainsFunc(c.nodes, func(node *testMember) bool {
				return len(node.messages) != roundCount*(nodeCount-1) || node.GetStatistics().ConnectionCount != nodeCount-1
			})
		})
		for address, node := range c.nodes {
			if len(node.disconnects) > 0 {
				t.Errorf("node %d saw disconnections from %v, expected none", address, node.disconnects)
			}
		}
	})
}

func TestRestartedNodeIsReconnected(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		sender := c.nodes[0]
		c.connectMember(sender, 1)
		c.stopMember(c.nodes[1])
		c.waitForDisconnect(sender, 1)

		sender.disconnects = nil
		sender.Send(1, makeMessage(wire.FirstGroupKind, 1))
		c.waitForDisconnect(sender, 1)
		if countQueuedBytes(sender, 1) != 0 || sender.GetRefusal(1) != nil {
			t.Errorf("after a failed dial: %d bytes queued and refusal %v, expected none", countQueuedBytes(sender, 1), sender.GetRefusal(1))
		}

		restarted := c.startNode(1, openListener(t, c.addresses[1]))
		sender.Send(1, makeMessage(wire.FirstGroupKind, 2))
		c.waitForMessages(restarted, 1)
		requireNumbers(t, restarted, 2)
	})
}

// A host that lost power closes no connection, so its successor's dial must replace the old one.
func TestNewConnectionReplacesHalfOpenConnection(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	c.connectMember(c.nodes[1], 0)
	c.nodes[1].isPaused = true
	successor := c.startNode(1, openListener(t, "127.0.0.1:0"))
	c.connectMember(successor, 0)
	c.waitForDisconnect(c.nodes[0], 1)
	c.nodes[0].Send(1, makeMessage(wire.FirstGroupKind, 7))
	c.waitForMessages(successor, 1)
	requireNumbers(t, successor, 7)
}

func TestEditedAddressMovesConnection(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	sender := c.nodes[0]
	c.connectMember(sender, 1)
	c.connectMember(sender, 2)
	listener := openListener(t, "127.0.0.1:0")
	replacement := c.startNode(1, listener)
	addresses := slices.Clone(c.addresses)
	addresses[1] = listener.Addr().String()
	sender.config.Placement.MergeConfigured(parseLocations(addresses))
	c.waitForDisconnect(sender, 1)
	sender.Send(1, makeMessage(wire.FirstGroupKind, 1))
	c.waitForMessages(replacement, 1)
	if slices.Contains(sender.disconnects, 2) {
		t.Error("node 0.2 was disconnected although its address did not change")
	}
}

func TestClientExchangesMessagesAndDisconnects(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		node, client := c.nodes[2], c.startClient()
		address := c.connectMember(client, 2)
		if !address.IsClient() || node.GetRole(address) != wire.RoleAdmin {
			t.Fatalf("client has address %v and role %d, expected a client with RoleAdmin", address, node.GetRole(address))
		}
		node.Send(address, makeMessage(wire.KindResponse, 5))
		c.waitForMessages(client, 1)
		requireNumbers(t, client, 5)

		c.stopMember(client)
		c.waitForDisconnect(node, address)
		node.Send(address, makeMessage(wire.KindResponse, 6))
		statistics := node.GetStatistics()
		if node.GetRole(address) != wire.RoleNone || statistics.ClientCount != 0 || len(node.clientLinks) != 0 {
			t.Errorf("state of a closed client remains: role %d, %+v", node.GetRole(address), statistics)
		}
	})
}

func TestPausedPeerHasBoundedQueue(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		sender, client := c.nodes[0], c.startClient()
		c.connectMember(sender, 1)
		clientAddress := c.connectMember(client, 0)
		c.nodes[1].isPaused, client.isPaused = true, true
		payload := make([]byte, 1<<20)
		for _, to := range []wire.Address{1, clientAddress} {
			for range 2 * maxQueuedBytes / len(payload) {
				sender.Send(to, payload)
				sender.Flush()
				if queuedBytes := countQueuedBytes(sender, to); queuedBytes > maxQueuedBytes+2*len(payload) {
					t.Fatalf("%d bytes queued for %v, expected about %d at most", queuedBytes, to, maxQueuedBytes)
				}
			}
		}
		c.waitForDisconnect(sender, clientAddress)
		c.connectMember(sender, 2)
		if sender.GetStatistics().OverflowDrops == 0 {
			t.Error("OverflowDrops is 0, expected more")
		}
	})
}

// The test hangs, and so fails, if a Wake is lost.
func TestWakeEndsUnlimitedPoll(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		node := newTestCluster(t, 3, config).nodes[0]
		requests := make(chan struct{}, 1)
		defer close(requests)
		go func() {
			for range requests {
				node.Wake()
			}
		}()
		for range 1000 {
			requests <- struct{}{}
			node.Poll(math.MaxInt64, node)
		}
		node.Close()
		node.Wake()
		if len(node.messages)+len(node.disconnects) > 0 {
			t.Errorf("Wake caused messages %v and disconnections %v, expected none", node.messages, node.disconnects)
		}
	})
}

func TestPollWithoutEventWaitsForTimeout(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		node := newTestCluster(t, 3, config).nodes[0]
		for _, timeout := range []time.Duration{100 * time.Microsecond, 30 * time.Millisecond, 5 * time.Millisecond} {
			startTime := time.Now()
			node.Poll(timeout, node)
			if elapsed := time.Since(startTime); elapsed < timeout {
				t.Errorf("Poll(%v) returned after %v", timeout, elapsed)
			}
		}
	})
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	table := makeTable("127.0.0.1:1")
	for name, config := range map[string]Config{
		"no nodes":             {Placement: makeTable()},
		"self out of range":    {Placement: table, Self: 1, Listener: openListener(t, "127.0.0.1:0")},
		"negative relay count": {Placement: table, Options: Options{RelayCount: -1}},
	} {
		if _, err := New(config); err == nil {
			t.Errorf("%s: New succeeded, expected an error", name)
		}
	}
}

// countQueuedBytes returns the number of bytes for to that the kernel has not accepted yet.
func countQueuedBytes(sender *testMember, to wire.Address) int {
	if l := sender.getLink(to); l != nil {
		return len(l.pending.data) + l.peer.getQueuedBytes()
	}
	return 0
}
