package transport

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestLinkFaultSparesOtherPeersAndDirections(t *testing.T) {
	c := newTestCluster(t, 3, Config{EnableFaultInjection: true})
	const delay = 15 * time.Millisecond
	requireNoError(t, c.nodes[0].SetFaults(Faults{Links: []LinkFault{{Nodes: []wire.Address{1}, IsOutboundOnly: true, Delay: delay}}}))
	c.requireLatency(c.nodes[0], c.nodes[1], 1, delay)
	c.requireLatency(c.nodes[1], c.nodes[0], 0, 0)
	c.requireLatency(c.nodes[0], c.nodes[2], 2, 0)
	if count := c.nodes[0].GetStatistics().FaultDelays; count != 30 {
		t.Errorf("FaultDelays is %d, expected 30", count)
	}
}

func TestPacketLossLosesAndReordersNoMessage(t *testing.T) {
	c := newTestCluster(t, 3, Config{EnableFaultInjection: true})
	requireNoError(t, c.nodes[0].SetFaults(Faults{Links: []LinkFault{{Nodes: []wire.Address{1}, LossFraction: 0.05}}}))
	c.connectMember(c.nodes[0], 1)
	for c.nodes[0].GetStatistics().FaultLosses < 5 {
		c.requireLatency(c.nodes[0], c.nodes[1], 1, 0)
		c.requireLatency(c.nodes[1], c.nodes[0], 0, 0)
	}
}

func TestLossDelayFollowsPacketCountAndIdleTime(t *testing.T) {
	const drawCount, roundTrip = 100_000, time.Millisecond
	fault := activeLinkFault{LinkFault: LinkFault{LossFraction: 0.1}}
	for _, c := range []struct {
		byteCount                        int
		idleTime                         time.Duration
		expectedLosses, expectedTimeouts float64
	}{{100, 0, 0.1, 0.01}, {100, time.Second, 0.1, 0.1}, {2 * packetPayloadBytes, 0, 0.19, 0.019}} {
		var lossCount, timeoutCount float64
		for range drawCount {
			delay := fault.drawLossDelay(c.byteCount, c.idleTime, roundTrip)
			if delay >= roundTrip {
				lossCount++
			}
			if delay >= minRetransmissionTimeout {
				timeoutCount++
			}
		}
		// The tolerance is over nine standard deviations.
		for _, ratio := range []float64{lossCount / drawCount / c.expectedLosses, timeoutCount / drawCount / c.expectedTimeouts} {
			if ratio < 0.7 || ratio > 1.3 {
				t.Errorf("%+v gave %v losses and %v timeouts in %d draws", c, lossCount, timeoutCount, drawCount)
			}
		}
	}
}

func TestNodesShareOneBandwidth(t *testing.T) {
	const messageBytes, messageCount, bytesPerSecond = 10_000, 10, 1_000_000
	c := newTestCluster(t, 3, Config{EnableFaultInjection: true})
	fault := LinkFault{Nodes: []wire.Address{2}, BytesPerSecond: bytesPerSecond, BandwidthFile: filepath.Join(t.TempDir(), "bandwidth")}
	if c.nodes[0].SetFaults(Faults{Links: []LinkFault{fault}}) == nil {
		t.Fatal("an absent bandwidth file was accepted")
	}
	requireNoError(t, os.WriteFile(fault.BandwidthFile, make([]byte, BandwidthFileBytes), 0o600))
	message := make([]byte, messageBytes)
	copy(message, makeMessage(wire.FirstGroupKind, 0))
	start := time.Now()
	for _, sender := range c.nodes[:2] {
		requireNoError(t, sender.SetFaults(Faults{Links: []LinkFault{fault}}))
		for range messageCount {
			sender.Send(2, message)
		}
	}
	c.waitForMessages(c.nodes[2], 2*messageCount)
	if elapsed, expected := time.Since(start), 2*messageCount*messageBytes*time.Second/bytesPerSecond; elapsed < expected {
		t.Errorf("the messages took %v, expected at least %v", elapsed, expected)
	}
}

func TestOnlyNodesOfOneSeparateHostShareASocketName(t *testing.T) {
	c := newTestCluster(t, 3, Config{Options: Options{HasSeparateHosts: true}})
	client := c.startMember(func(config *Config) { config.Options.HasSeparateHosts = false })
	c.connectMember(client, 0)
	c.connectMember(c.nodes[1], 0)
	if isClientLocal, isNodeLocal := client.endpoint.peers[0].current.isLocal, c.nodes[1].endpoint.peers[0].current.isLocal; isClientLocal || isNodeLocal != hasLocalSockets {
		t.Errorf("a Unix socket connects the client: %t, and a node of the same host: %t", isClientLocal, isNodeLocal)
	}
}
