package transport

import (
	"math"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// startDiscardingProxy forwards connections to target. After discardTraffic, those that are established
// stay open and lose all bytes.
func startDiscardingProxy(t *testing.T, target string) (address string, discardTraffic func()) {
	listener := openListener(t, "127.0.0.1:0")
	var generation atomic.Int64
	var goroutines sync.WaitGroup
	forwardBytes := func(source, destination net.Conn, initialGeneration int64) {
		defer source.Close()
		data := make([]byte, 4096)
		for {
			size, err := source.Read(data)
			if err != nil {
				return
			}
			if generation.Load() == initialGeneration {
				_, _ = destination.Write(data[:size]) // The other goroutine's read reports the failure.
			}
		}
	}
	goroutines.Go(func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", target)
			if err != nil {
				_ = downstream.Close()
				continue
			}
			go forwardBytes(downstream, upstream, generation.Load())
			go forwardBytes(upstream, downstream, generation.Load())
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		goroutines.Wait()
	})
	return listener.Addr().String(), func() { generation.Add(1) }
}

// runLivenessChecks makes each running member check checkCount times, without the real interval.
func (c *testCluster) runLivenessChecks(checkCount int) {
	for range checkCount {
		for _, member := range c.members {
			if !member.isPaused {
				member.endpoint.checkLiveness()
			}
		}
		c.pollMembers()
	}
}

// idleTimeoutCheckCount is the number of checks after the last input that close an idle connection.
const idleTimeoutCheckCount = maxIdleCheckCount + maxSilentCheckCount + 1

// expectClosedAfterChecks requires that checkCount checks close silent. Bytes that were in transit restart the idle timeout.
func (c *testCluster) expectClosedAfterChecks(silent *connection, checkCount int) {
	c.t.Helper()
	receivedBytes := &silent.endpoint.counters.bytesReceived
	for deadline := time.Now().Add(testTimeout); checkCount > 0 && time.Now().Before(deadline); {
		previousBytes := receivedBytes.Load()
		c.runLivenessChecks(1)
		if checkCount--; receivedBytes.Load() != previousBytes {
			checkCount = idleTimeoutCheckCount
		}
	}
	if !silent.isClosed || silent.peer.current == silent {
		c.t.Errorf("the silent connection to %v is open, expected it to be closed", getNode(silent.peer.address))
	}
}

func TestConnectionThroughDiscardingProxyIsReplaced(t *testing.T) {
	c := newTestCluster(t, 3, Config{Options: Options{UseOnlyTCP: true}})
	proxyAddress, discardTraffic := startDiscardingProxy(t, c.addresses[1])
	c.stopMember(c.nodes[0])
	c.addresses[1] = proxyAddress
	senders := []*testMember{c.startNode(0, openListener(t, "127.0.0.1:0")), c.startClient()}
	for _, sender := range senders {
		c.connectMember(sender, 1)
	}
	discardTraffic()
	for _, sender := range senders {
		sender.Send(1, makeMessage(wire.KindRequest, 1))
	}
	for _, sender := range senders {
		c.waitForDisconnect(sender, 1)
		c.connectMember(sender, 1)
	}
}

func TestIdleConnectionThroughDiscardingProxyIsClosed(t *testing.T) {
	c := newTestCluster(t, 3, Config{Options: Options{UseOnlyTCP: true}})
	proxyAddress, discardTraffic := startDiscardingProxy(t, c.addresses[1])
	c.addresses[1] = proxyAddress
	client := c.startClient()
	c.connectMember(client, 1)
	c.runLivenessChecks(1)
	c.waitUntil("the receipt arrives", func() bool { return !client.endpoint.peers[1].current.isInputExpected })
	discardTraffic()
	c.expectClosedAfterChecks(client.endpoint.peers[1].current, idleTimeoutCheckCount)
}

func TestIdleRelayConnectionThroughDiscardingProxyIsClosed(t *testing.T) {
	c := newTestCluster(t, 3, Config{Options: Options{UseOnlyTCP: true}})
	proxyAddress, discardTraffic := startDiscardingProxy(t, c.addresses[1])
	c.addresses[1] = proxyAddress
	client := c.startClient()
	relayPeer := client.endpoint.getPeer(1 | relayFlag)
	client.endpoint.startDial(relayPeer)
	c.waitUntil("the relay is connected", func() bool { return relayPeer.current != nil })
	relayConnection := relayPeer.current
	c.runLivenessChecks(maxIdleCheckCount + 1)
	c.waitUntil("the relay's receipt arrives", func() bool { return !relayConnection.isInputExpected })
	discardTraffic()
	c.expectClosedAfterChecks(relayConnection, idleTimeoutCheckCount)
}

func TestSilentNodeAndRelayAreDisconnected(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		sender := c.nodes[0]
		c.connectMember(sender, 1)
		c.nodes[1].isPaused = true
		sender.Send(1, makeMessage(wire.FirstGroupKind, 1))
		c.expectClosedAfterChecks(sender.endpoint.peers[1].current, maxSilentCheckCount+2)

		relayPeer := sender.endpoint.getPeer(2 | relayFlag)
		sender.endpoint.startDial(relayPeer)
		c.waitUntil("the relay is connected", func() bool { return relayPeer.current != nil })
		isBlocked, resume := make(chan struct{}), make(chan struct{})
		defer close(resume)
		c.waitUntil("the relay runs", c.nodes[2].HasRelay)
		c.nodes[2].getRelay().endpoint.postTask(func() {
			close(isBlocked)
			<-resume
		})
		<-isBlocked
		sender.endpoint.sendFrame(relayPeer, &frameHeader{flags: flagRelayProbe, exit: relayPeer.address}, nil)
		c.expectClosedAfterChecks(relayPeer.current, maxSilentCheckCount+2)
	})
}

// The sender does not poll between its checks, so no byte in transit can restart the count.
func TestSilentConnectionClosesAfterExactCheckCount(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		for _, address := range []wire.Address{1, 2 | relayFlag} {
			for hasOutput, expectedCount := range map[bool]int{false: idleTimeoutCheckCount, true: maxSilentCheckCount + 1} {
				c := newTestCluster(t, 3, config)
				sender := c.nodes[0]
				silentPeer := sender.endpoint.getPeer(address)
				sender.endpoint.startDial(silentPeer)
				c.waitUntil("the peer is connected", func() bool { return silentPeer.current != nil && len(silentPeer.current.unsent.data) == 0 })
				silent := silentPeer.current
				if silent.livenessState = (livenessState{}); hasOutput {
					sender.endpoint.sendFrame(silentPeer, &frameHeader{flags: flagRelayProbe, exit: address}, nil)
					sender.Flush()
				}
				checkCount := 0
				for ; !silent.isClosed && checkCount <= expectedCount; checkCount++ {
					sender.endpoint.checkLiveness()
				}
				if checkCount != expectedCount {
					t.Errorf("address %#x, hasOutput %t: isClosed is %t after %d checks, expected a close by check %d", uint32(address), hasOutput, silent.isClosed, checkCount, expectedCount)
				}
			}
		}
	})
}

func TestInputAgesDistinguishReceiptsFromPartsOfMessages(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 1, config)
		client, node := c.startClient(), c.members[0]
		if byteAge, messageAge := client.GetInputAges(0); min(byteAge, messageAge) != math.MaxInt64 {
			t.Errorf("the ages without a connection are %v and %v, expected math.MaxInt64", byteAge, messageAge)
		}
		sending := node.getLink(c.connectMember(client, 0)).peer.current
		receiving := client.getLink(0).peer.current
		sending.writeEmptyFrame(flagReceipt)
		c.waitUntil("a receipt is the last input", func() bool { return receiving.byteTime > receiving.messageTime })
		var frame buffer
		appendFrame(&frame, &frameHeader{}, make([]byte, 1000))
		sendTime := readClock()
		sending.writeFrames(frame.data[:500])
		c.waitUntil("an incomplete frame counts as part of a message", func() bool { return receiving.messageTime >= sendTime })
		if byteAge, messageAge := client.GetInputAges(0); max(byteAge, messageAge) > readClock()-sendTime {
			t.Errorf("the ages are %v and %v, expected at most the time since the write", byteAge, messageAge)
		}
	})
}

func TestReceiptsKeepOneWayConnectionsOpen(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		receiver, client := c.nodes[1], c.startClient()
		for _, sender := range []*testMember{c.nodes[0], client} {
			for range 2 * maxSilentCheckCount {
				c.connectMember(sender, 1)
				c.runLivenessChecks(1)
				c.waitUntil("the receipt arrives", func() bool { return !sender.endpoint.peers[1].current.isInputExpected })
			}
		}
		clientAddress := c.connectMember(client, 1)
		receiver.Send(clientAddress, makeMessage(wire.KindRequest, 1))
		c.waitForMessages(client, 1)
		for range 2 * (maxIdleCheckCount + maxSilentCheckCount) {
			client.endpoint.checkLiveness()
			c.waitUntil("the receipt for the idle connection arrives", func() bool {
				if receiver.endpoint.peers[clientAddress].current.isReceiptDue {
					receiver.endpoint.checkLiveness()
				}
				return !client.endpoint.peers[1].current.isInputExpected
			})
		}
		for _, member := range c.members {
			if len(member.disconnects) > 0 {
				t.Errorf("disconnections %v, expected none", member.disconnects)
			}
		}
	})
}
