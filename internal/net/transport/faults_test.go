package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func TestFaultsNeedEnableFlag(t *testing.T) {
	node := newTestCluster(t, 3, Config{}).nodes[0]
	for _, err := range []error{node.SetFaults(Faults{Delay: time.Second}), node.ResetConnections()} {
		if !errors.Is(err, errFaultInjectionDisabled) {
			t.Errorf("error %v, expected %v", err, errFaultInjectionDisabled)
		}
	}
}

func TestInvalidFaultsAreRejected(t *testing.T) {
	node := newTestCluster(t, 3, Config{EnableFaultInjection: true}).nodes[0]
	for _, faults := range []Faults{{Jitter: -1}, {Delay: time.Hour}, {DropOutbound: []wire.Address{placement.MaxNodeCount}}} {
		if node.SetFaults(faults) == nil {
			t.Errorf("SetFaults(%+v) succeeded, expected an error", faults)
		}
	}
}

// requireLatency sends one message per frame, and checks their order and their least latency.
func (c *testCluster) requireLatency(sender, receiver *testMember, to wire.Address, minLatency time.Duration) {
	c.t.Helper()
	receiver.messages = nil
	var sendTimes []time.Time
	for number := range 30 {
		sendTimes = append(sendTimes, time.Now())
		sender.Send(to, makeMessage(wire.FirstGroupKind, number))
		c.pollMembers()
	}
	c.waitForMessages(receiver, len(sendTimes))
	requireNumbers(c.t, receiver, makeRange(len(sendTimes))...)
	for index, message := range receiver.messages {
		if latency := message.receiveTime.Sub(sendTimes[index]); latency < minLatency {
			c.t.Errorf("message %d to %v took %v, expected at least %v", index, to, latency, minLatency)
		}
	}
}

func TestInjectedLatencyIsLowerBoundAndKeepsOrder(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		config.EnableFaultInjection = true
		c := newTestCluster(t, 3, config)
		client := c.startMember(func(config *Config) { config.EnableFaultInjection = false })
		clientAddress := c.connectMember(client, 0)
		faults := Faults{RoundTrip: 10 * time.Millisecond, Jitter: 10 * time.Millisecond}
		requireNoError(t, c.nodes[1].SetFaults(faults))
		for _, faults.Delay = range []time.Duration{0, 15 * time.Millisecond} {
			requireNoError(t, c.nodes[0].SetFaults(faults))
			minLatency := faults.RoundTrip/2 + faults.Delay
			c.requireLatency(c.nodes[0], c.nodes[1], 1, minLatency)
			c.requireLatency(c.nodes[1], c.nodes[0], 0, minLatency)
			c.requireLatency(c.nodes[0], client, clientAddress, minLatency)
			c.requireLatency(client, c.nodes[0], 0, minLatency)
		}
		if statistics := c.nodes[0].GetStatistics(); statistics.LatencyDelays != 180 || statistics.FaultDelays != 120 {
			t.Errorf("LatencyDelays %d and FaultDelays %d, expected 180 and 120", statistics.LatencyDelays, statistics.FaultDelays)
		}
	})
}

func TestRemovingDelayKeepsOrder(t *testing.T) {
	c := newTestCluster(t, 3, Config{EnableFaultInjection: true})
	for number, delay := range []time.Duration{50 * time.Millisecond, 0} {
		requireNoError(t, c.nodes[0].SetFaults(Faults{Delay: delay}))
		c.nodes[0].Send(1, makeMessage(wire.FirstGroupKind, number))
		c.nodes[0].Flush()
	}
	c.waitForMessages(c.nodes[1], 2)
	requireNumbers(t, c.nodes[1], 0, 1)
}

func TestPartitionDropsOneDirection(t *testing.T) {
	for name, testCase := range map[string]struct {
		faults              Faults
		isClient, isInbound bool
	}{
		"node inbound":    {Faults{DropInbound: []wire.Address{1}}, false, true},
		"node outbound":   {Faults{DropOutbound: []wire.Address{1}}, false, false},
		"client inbound":  {Faults{DropClientInbound: true}, true, true},
		"client outbound": {Faults{DropClientOutbound: true}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, Config{EnableFaultInjection: true})
			target, other := c.nodes[0], c.nodes[1]
			if testCase.isClient {
				other = c.startClient()
			}
			otherAddress := c.connectMember(other, 0)
			blocked, unblocked := other, target
			if testCase.isInbound {
				blocked, unblocked = target, other
			}
			for number, faults := range []Faults{testCase.faults, {}} {
				requireNoError(t, target.SetFaults(faults))
				target.Send(otherAddress, makeMessage(wire.FirstGroupKind, number))
				other.Send(0, makeMessage(wire.FirstGroupKind, number))
				c.waitUntil("one frame is dropped", func() bool { return target.GetStatistics().FaultDrops == 1 })
				c.waitForMessages(unblocked, number+1)
			}
			c.waitForMessages(blocked, 1)
			requireNumbers(t, blocked, 1)
			requireNumbers(t, unblocked, 0, 1)
		})
	}
}

func TestResetConnectionsLosesFramesInFlight(t *testing.T) {
	c := newTestCluster(t, 3, Config{EnableFaultInjection: true})
	sender, receiver := c.nodes[0], c.nodes[1]
	c.connectMember(sender, 1)
	requireNoError(t, receiver.SetFaults(Faults{Delay: 500 * time.Millisecond}))
	sender.Send(1, makeMessage(wire.FirstGroupKind, 1))
	c.waitUntil("the frame is held", func() bool { return receiver.GetStatistics().FaultDelays == 1 })
	requireNoError(t, errors.Join(receiver.ResetConnections(), receiver.SetFaults(Faults{})))
	c.waitForDisconnect(sender, 1)
	c.waitForDisconnect(receiver, 0)
	sender.Send(1, makeMessage(wire.FirstGroupKind, 2))
	c.waitForMessages(receiver, 1)
	requireNumbers(t, receiver, 2)
	if resetCount := receiver.GetStatistics().FaultResets; resetCount != 1 {
		t.Errorf("FaultResets %d, expected 1", resetCount)
	}
}
