package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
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
	// Links slow some of this node's connections. Delay and DelayJitter stand for one that includes all.
	Links       []LinkFault   `json:"links,omitempty"`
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
	injector, err := newFaultInjector(faults, &t.counters)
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
	faults   Faults
	drops    [directionCount]addressFilter
	links    []activeLinkFault
	counters *counters
}

func newFaultInjector(faults Faults, counters *counters) (*faultInjector, error) {
	f := &faultInjector{faults: faults, counters: counters}
	var inboundErr, outboundErr error
	f.drops[inbound], inboundErr = newAddressFilter(faults.DropInbound, faults.DropClientInbound)
	f.drops[outbound], outboundErr = newAddressFilter(faults.DropOutbound, faults.DropClientOutbound)
	err := errors.Join(inboundErr, outboundErr, validateDelays(faults.RoundTrip, faults.Jitter))
	links := faults.Links
	if faults.Delay != 0 || faults.DelayJitter != 0 {
		everyLink := LinkFault{IncludesClients: true, Delay: faults.Delay, Jitter: faults.DelayJitter}
		for node := range wire.Address(placement.MaxNodeCount) {
			everyLink.Nodes = append(everyLink.Nodes, node)
		}
		links = append(slices.Clip(links), everyLink)
	}
	for _, link := range links {
		active, linkErr := newActiveLinkFault(link)
		f.links, err = append(f.links, active), errors.Join(err, linkErr)
	}
	return f, err
}

func validateDelays(delays ...time.Duration) error {
	for _, delay := range delays {
		if delay < 0 || delay > maxInjectedDelay {
			return fmt.Errorf("duration %v is outside 0s to %v", delay, maxInjectedDelay)
		}
	}
	return nil
}

// addressFilter is a set of nodes, and all or no clients. It may have nodes of shards that are added later.
type addressFilter struct {
	nodes   []bool // by address; nil has none
	clients bool
}

func newAddressFilter(nodes []wire.Address, clients bool) (addressFilter, error) {
	filter := addressFilter{clients: clients}
	if len(nodes) > 0 {
		filter.nodes = make([]bool, placement.MaxNodeCount)
	}
	for _, node := range nodes {
		if node >= placement.MaxNodeCount {
			return addressFilter{}, fmt.Errorf("node %v is outside the largest cluster, of %d nodes", node, placement.MaxNodeCount)
		}
		filter.nodes[node] = true
	}
	return filter, nil
}

// matchesAddress treats a relay as the node that runs it.
func (f *addressFilter) matchesAddress(address wire.Address) bool {
	if address.IsClient() {
		return f.clients
	}
	return int(getNode(address)) < len(f.nodes) && f.nodes[getNode(address)]
}

func (f *faultInjector) dropsInbound(from wire.Address) bool {
	return f.dropsFrame(&f.drops[inbound], from)
}

func (f *faultInjector) dropsOutbound(to wire.Address) bool {
	return f.dropsFrame(&f.drops[outbound], to)
}

func (f *faultInjector) dropsFrame(filter *addressFilter, address wire.Address) bool {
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

func drawDuration(base, jitter time.Duration) time.Duration {
	if jitter == 0 {
		return base
	}
	return base + rand.N(jitter)
}
