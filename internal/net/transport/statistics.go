package transport

import "sync/atomic"

// Statistics has counters since New, and the gauges ConnectionCount and ClientCount. They include
// the node's relay.
type Statistics struct {
	ConnectionCount  uint64 `json:"connection_count"`
	ClientCount      uint64 `json:"client_count"`
	MessagesSent     uint64 `json:"messages_sent"`
	MessagesReceived uint64 `json:"messages_received"`
	BytesSent        uint64 `json:"bytes_sent"`
	BytesReceived    uint64 `json:"bytes_received"`
	// Writes, Reads and Waits count socket writes, socket reads and blocking waits.
	Writes uint64 `json:"writes"`
	Reads  uint64 `json:"reads"`
	Waits  uint64 `json:"waits"`
	// Disconnects counts established connections that broke.
	Disconnects uint64 `json:"disconnects"`
	// RefusedConnections counts incoming connections that were refused.
	RefusedConnections uint64 `json:"refused_connections"`
	// OverflowDrops counts frames dropped because a queue was full.
	OverflowDrops uint64 `json:"overflow_drops"`
	// RelayedSegments counts frames sent through a relay, RelayFallbacks those that had to be sent
	// again directly, and ForwardedSegments those that this node forwarded as a relay.
	RelayedSegments   uint64 `json:"relayed_segments"`
	RelayFallbacks    uint64 `json:"relay_fallbacks"`
	ForwardedSegments uint64 `json:"forwarded_segments"`
	// FaultDrops counts the frames that an injected partition dropped, LatencyDelays those that
	// Faults.RoundTrip delayed, and FaultResets the connections that ResetConnections closed.
	FaultDrops    uint64 `json:"fault_drops"`
	LatencyDelays uint64 `json:"latency_delays"`
	FaultResets   uint64 `json:"fault_resets"`
	// FaultDelays counts the frames with messages that a LinkFault delayed, FaultLosses the writes and reads
	// of which it lost a packet, and FaultThrottledBytes the data that has passed its limit on bandwidth.
	FaultDelays         uint64 `json:"fault_delays"`
	FaultLosses         uint64 `json:"fault_losses"`
	FaultThrottledBytes uint64 `json:"fault_throttled_bytes"`
}

// counters is the concurrently readable form of Statistics.
type counters struct {
	connectionCount, clientCount                             atomic.Int64
	messagesSent, messagesReceived, bytesSent, bytesReceived atomic.Uint64
	writes, reads, waits                                     atomic.Uint64
	disconnects, refusedConnections, overflowDrops           atomic.Uint64
	relayedSegments, relayFallbacks, forwardedSegments       atomic.Uint64
	faultDrops, latencyDelays, faultDelays, faultResets      atomic.Uint64
	faultLosses, faultThrottledBytes                         atomic.Uint64
}

// GetStatistics returns the counters. Any goroutine may call it.
func (t *Transport) GetStatistics() Statistics {
	c := &t.counters
	return Statistics{
		ConnectionCount:     uint64(c.connectionCount.Load()),
		ClientCount:         uint64(c.clientCount.Load()),
		MessagesSent:        c.messagesSent.Load(),
		MessagesReceived:    c.messagesReceived.Load(),
		BytesSent:           c.bytesSent.Load(),
		BytesReceived:       c.bytesReceived.Load(),
		Writes:              c.writes.Load(),
		Reads:               c.reads.Load(),
		Waits:               c.waits.Load(),
		Disconnects:         c.disconnects.Load(),
		RefusedConnections:  c.refusedConnections.Load(),
		OverflowDrops:       c.overflowDrops.Load(),
		RelayedSegments:     c.relayedSegments.Load(),
		RelayFallbacks:      c.relayFallbacks.Load(),
		ForwardedSegments:   c.forwardedSegments.Load(),
		FaultDrops:          c.faultDrops.Load(),
		LatencyDelays:       c.latencyDelays.Load(),
		FaultDelays:         c.faultDelays.Load(),
		FaultLosses:         c.faultLosses.Load(),
		FaultThrottledBytes: c.faultThrottledBytes.Load(),
		FaultResets:         c.faultResets.Load(),
	}
}
