package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// maxInjectedDelay keeps delays within the range of a frame header.
const maxInjectedDelay = 10 * time.Minute

var errFaultInjectionDisabled = errors.New("fault injection is not enabled")

// Faults is the complete set of injected network faults of one node. The zero value is none.
type Faults struct {
	// RoundTrip is the latency between all nodes and to clients. Every node must have the same
	// value. Each message is delayed by half of RoundTrip plus a random fraction of half of Jitter.
	RoundTrip time.Duration `json:"round_trip,omitempty"`
	Jitter    time.Duration `json:"jitter,omitempty"`
	// Delay, plus a random fraction of DelayJitter, is added to each message that this node sends or
	// receives.
	Delay       time.Duration `json:"delay,omitempty"`
	DelayJitter time.Duration `json:"delay_jitter,omitempty"`
	// DropInbound and DropOutbound list the nodes from which and to which messages are silently
	// dropped. Setting them at one end of a link is sufficient. Connections stay established.
	DropInbound  []wire.Address `json:"drop_inbound,omitempty"`
	DropOutbound []wire.Address `json:"drop_outbound,omitempty"`
	// DropClientInbound and DropClientOutbound do the same for all clients.
	DropClientInbound  bool `json:"drop_client_inbound,omitempty"`
	DropClientOutbound bool `json:"drop_client_outbound,omitempty"`
}

// SetFaults replaces the injected faults. It fails unless Config.EnableFaultInjection is set. Any
// goroutine may call it.
func (t *Transport) SetFaults(faults Faults) error {
	if !t.config.EnableFaultInjection {
		return errFaultInjectionDisabled
	}
	injector, err := newFaultInjector(faults, t.nodeCount, &t.counters)
	if err != nil {
		return fmt.Errorf("set network faults: %w", err)
	}
	t.faults.Store(injector)
	return nil
}

// ResetConnections closes all connections and discards what is in flight. It fails unless
// Config.EnableFaultInjection is set. Any goroutine may call it.
func (t *Transport) ResetConnections() error {
	if !t.config.EnableFaultInjection {
		return errFaultInjectionDisabled
	}
	t.postToEndpoints(func(e *endpoint) { e.counters.faultResets.Add(e.disconnectAll()) })
	return nil
}

// faultInjector applies one immutable Faults value, and counts the effects.
type faultInjector struct {
	faults            Faults
	inbound, outbound dropFilter
	counters          *counters
}

// dropFilter is one direction of a partition.
type dropFilter struct {
	nodes   []bool // by address; nil drops none
	clients bool
}

func newFaultInjector(faults Faults, nodeCount int, counters *counters) (*faultInjector, error) {
	for _, duration := range []time.Duration{faults.RoundTrip, faults.Jitter, faults.Delay, faults.DelayJitter} {
		if duration < 0 || duration > maxInjectedDelay {
			return nil, fmt.Errorf("duration %v is outside 0s to %v", duration, maxInjectedDelay)
		}
	}
	for _, node := range slices.Concat(faults.DropInbound, faults.DropOutbound) {
		if uint64(node) >= uint64(nodeCount) {
			return nil, fmt.Errorf("node %v is outside a cluster of %d nodes", node, nodeCount)
		}
	}
	return &faultInjector{
		faults: faults, counters: counters,
		inbound:  newDropFilter(faults.DropInbound, faults.DropClientInbound, nodeCount),
		outbound: newDropFilter(faults.DropOutbound, faults.DropClientOutbound, nodeCount),
	}, nil
}

func newDropFilter(nodes []wire.Address, clients bool, nodeCount int) dropFilter {
	filter := dropFilter{clients: clients}
	if len(nodes) > 0 {
		filter.nodes = make([]bool, nodeCount)
	}
	for _, node := range nodes {
		filter.nodes[node] = true
	}
	return filter
}

// matchesAddress treats a relay as the node that runs it.
func (f *dropFilter) matchesAddress(address wire.Address) bool {
	if address.IsClient() {
		return f.clients
	}
	return f.nodes != nil && f.nodes[getNode(address)]
}

func (f *faultInjector) dropsInbound(from wire.Address) bool { return f.dropsFrame(&f.inbound, from) }

func (f *faultInjector) dropsOutbound(to wire.Address) bool { return f.dropsFrame(&f.outbound, to) }

func (f *faultInjector) dropsFrame(filter *dropFilter, address wire.Address) bool {
	isDropped := filter.matchesAddress(address)
	if isDropped {
		f.counters.faultDrops.Add(1)
	}
	return isDropped
}

// getMinLatency returns the least delay of any frame.
func (f *faultInjector) getMinLatency() time.Duration { return f.faults.RoundTrip / 2 }

// drawLatency returns the one-way latency of one frame.
func (f *faultInjector) drawLatency() time.Duration {
	latency := drawDuration(f.getMinLatency(), f.faults.Jitter/2)
	if latency > 0 {
		f.counters.latencyDelays.Add(1)
	}
	return latency
}

// drawDelay returns the extra delay of one frame that enters or leaves this node.
func (f *faultInjector) drawDelay() time.Duration {
	delay := drawDuration(f.faults.Delay, f.faults.DelayJitter)
	if delay > 0 {
		f.counters.faultDelays.Add(1)
	}
	return delay
}

func drawDuration(base, jitter time.Duration) time.Duration {
	if jitter == 0 {
		return base
	}
	return base + rand.N(jitter)
}
