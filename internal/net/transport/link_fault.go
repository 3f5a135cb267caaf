package transport

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// packetPayloadBytes is the data in a TCP packet on a network with an MTU of 1,500 bytes.
	packetPayloadBytes = 1448
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	// maxLossFraction keeps the expected sum of the doubling timeouts finite.
	maxLossFraction = 0.4
)

// LinkFault slows some connections of a node as a bad network slows TCP: their data arrives complete and in order, but late.
// Unlike Faults.RoundTrip it acts on each hop, so relays and their acknowledgements are late too.
type LinkFault struct {
	// Nodes and IncludesClients select the other ends of the connections. A node stands for its relay too.
	Nodes           []wire.Address `json:"nodes,omitempty"`
	IncludesClients bool           `json:"includes_clients,omitempty"`
	// IsOutboundOnly spares the data that this node receives.
	IsOutboundOnly bool `json:"is_outbound_only,omitempty"`

	// Delay, plus a random fraction of Jitter, is added to each write or read.
	Delay  time.Duration `json:"delay,omitempty"`
	Jitter time.Duration `json:"jitter,omitempty"`
	// LossFraction is the share of the packets that need a retransmission.
	LossFraction float64 `json:"loss_fraction,omitempty"`
	// BytesPerSecond limits each direction. All nodes with the same BandwidthFile share the limit.
	// That file must have BandwidthFileBytes zero bytes at first.
	BytesPerSecond int64  `json:"bytes_per_second,omitempty"`
	BandwidthFile  string `json:"bandwidth_file,omitempty"`
}

type direction int

const (
	inbound direction = iota
	outbound
	directionCount
)

// activeLinkFault is a validated LinkFault.
type activeLinkFault struct {
	LinkFault
	peers addressFilter
	// bandwidth is nil without BytesPerSecond.
	bandwidth *sharedBandwidth
}

func newActiveLinkFault(fault LinkFault) (active activeLinkFault, err error) {
	active.LinkFault = fault
	active.peers, err = newAddressFilter(fault.Nodes, fault.IncludesClients)
	switch err = errors.Join(err, validateDelays(fault.Delay, fault.Jitter)); {
	case err != nil:
	case !(fault.LossFraction >= 0 && fault.LossFraction <= maxLossFraction):
		err = fmt.Errorf("loss fraction %v is outside 0 to %v", fault.LossFraction, maxLossFraction)
	case fault.BytesPerSecond < 0:
		err = fmt.Errorf("%d bytes per second, expected at least 0", fault.BytesPerSecond)
	case fault.BytesPerSecond > 0:
		active.bandwidth, err = openSharedBandwidth(fault.BandwidthFile, fault.BytesPerSecond)
	}
	return active, err
}

func (f *activeLinkFault) matchesStream(peer wire.Address, d direction) bool {
	return (d == outbound || !f.IsOutboundOnly) && f.peers.matchesAddress(peer)
}

// drawLossDelay returns how long the loss of packets delays byteCount bytes, and 0 if none is lost.
//
// TCP detects a loss a round trip after the next packet, and otherwise by a timeout. idleTime, the time since the
// connection's previous data, estimates the time until its next. A lost retransmission always needs the timeout, which doubles.
func (f *activeLinkFault) drawLossDelay(byteCount int, idleTime, roundTrip time.Duration) time.Duration {
	packetCount := (byteCount + packetPayloadBytes - 1) / packetPayloadBytes
	if f.LossFraction == 0 || rand.Float64() < math.Pow(1-f.LossFraction, float64(packetCount)) {
		return 0
	}
	delay := roundTrip
	if rand.IntN(packetCount) == 0 {
		delay += min(idleTime, minRetransmissionTimeout) // The last packet is the lost one.
	}
	for timeout := minRetransmissionTimeout + roundTrip; delay < maxInjectedDelay && rand.Float64() < f.LossFraction; timeout *= 2 {
		delay += timeout
	}
	return delay
}
