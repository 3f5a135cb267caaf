package transport

import "time"

// maxClientBytes limits the incomplete input and the unsent output of all clients together.
const maxClientBytes = 64 << 20

// clientBuffers is what one client's connection counts against maxClientBytes.
type clientBuffers struct {
	bufferedBytes int
	// progressTime is when the buffers last shrank or began to fill.
	progressTime time.Duration
}

func (c *connection) hasLargeInput() bool {
	return len(c.input.data) >= targetBodyBytes && c.peer.address.IsClient()
}

// countClientBytes must follow each change of c.input or c.unsent.
func (c *connection) countClientBytes() {
	byteCount := len(c.input.data) + len(c.unsent.data)
	if c.isClosed || !c.peer.address.IsClient() {
		byteCount = 0
	}
	if byteCount > 0 && (c.bufferedBytes == 0 || byteCount < c.bufferedBytes) {
		c.progressTime = readClock()
	}
	c.endpoint.clientBytes += byteCount - c.bufferedBytes
	c.bufferedBytes = byteCount
}

// evictStalledClients disconnects clients until the rest fit in maxClientBytes. It starts with the
// highest product of buffered bytes and time without progress, so an active client goes last.
func (e *endpoint) evictStalledClients() {
	for e.clientBytes > maxClientBytes {
		var evicted *peer
		now, highestCost := readClock(), 0.0
		for _, p := range e.peers {
			if c := p.current; c != nil {
				if cost := float64(c.bufferedBytes) * float64(now-c.progressTime+1); cost > highestCost {
					evicted, highestCost = p, cost
				}
			}
		}
		e.counters.overflowDrops.Add(1)
		e.disconnectPeer(evicted)
	}
}
