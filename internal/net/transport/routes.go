package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// A segment that is unacknowledged for twice the recent peak delay, within these limits, is
	// sent again directly. A fixed timeout would make an overloaded host abandon its relays.
	minSegmentTimeout = 50 * time.Millisecond
	maxSegmentTimeout = 800 * time.Millisecond
	// suspensionInterval is how long the substitutes of a failed relay are preferred to it.
	suspensionInterval = 2 * time.Second
)

// relayState is what one source knows about a relay.
type relayState struct {
	address wire.Address
	// confirmedTime is the latest send time of an acknowledged segment that this relay carried.
	confirmedTime time.Duration
	// resumeTime ends the relay's suspension.
	resumeTime time.Duration
}

// route is the relay on the source's host and the one on the destination's. Within one host they
// are the same.
type route struct{ entry, exit *relayState }

func (r route) confirmDelivery(sendTime time.Duration) {
	r.entry.confirmedTime, r.exit.confirmedTime = max(r.entry.confirmedTime, sendTime), max(r.exit.confirmedTime, sendTime)
}

// hostState is the path from one source to the nodes of one host.
type hostState struct {
	candidates []*relayState // in order of preference
	route      route
	// peakDelay is the decaying maximum of the time from a segment to its acknowledgement.
	peakDelay time.Duration
}

func (h *hostState) getTimeout() time.Duration { return max(2*h.peakDelay, minSegmentTimeout) }

func (h *hostState) recordDelay(delay time.Duration) {
	h.peakDelay = min(max(h.peakDelay, delay), maxSegmentTimeout/2)
}

// chooseRelay returns the first candidate that is not suspended, or else the one that failed first.
func (h *hostState) chooseRelay(now time.Duration) *relayState {
	return slices.MinFunc(h.candidates, func(a, b *relayState) int {
		return cmp.Compare(max(a.resumeTime, now), max(b.resumeTime, now))
	})
}

// routeTable has one source's current route to each host. It is empty if relays are not used.
type routeTable struct {
	hostByNode []int
	hosts      []hostState
	localHost  int
	relays     map[wire.Address]*relayState
}

func newRouteTable(layout topology, self wire.Address) routeTable {
	table := routeTable{hostByNode: layout.hostByNode, localHost: layout.hostByNode[self], relays: map[wire.Address]*relayState{}}
	for _, addresses := range layout.relaysByHost {
		var host hostState
		for _, address := range addresses {
			table.relays[address] = &relayState{address: address}
			host.candidates = append(host.candidates, table.relays[address])
		}
		table.hosts = append(table.hosts, host)
	}
	table.chooseRoutes(0)
	return table
}

func (t *routeTable) getHost(node wire.Address) *hostState { return &t.hosts[t.hostByNode[node]] }

func (t *routeTable) chooseRoutes(now time.Duration) {
	for index := range t.hosts {
		t.hosts[index].route = route{t.hosts[t.localHost].chooseRelay(now), t.hosts[index].chooseRelay(now)}
	}
}

// decayDelays halves each peak delay in about 11 calls.
func (t *routeTable) decayDelays() {
	for index := range t.hosts {
		t.hosts[index].peakDelay -= t.hosts[index].peakDelay / 16
	}
}
