package transport

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// DefaultRelayInterval is the default of Options.RelayInterval.
	DefaultRelayInterval = time.Millisecond
	// MaxRelayInterval is its limit.
	MaxRelayInterval = 10 * time.Millisecond
	// Each cycle writes to every destination. While the host is short of CPU time, the interval grows to
	// relayWakeDelayFactor times the excess of the wake delay, up to maxStretchedRelayInterval.
	relayWakeDelayFactor      = 8
	maxStretchedRelayInterval = 16 * time.Millisecond
)

// relay forwards segments without parsing their messages, and merges all those for one next hop
// into one write. It keeps no state that must survive: sources detect loss end to end. It has its
// own goroutine and connections, so that its node's loop and disk cannot delay it.
type relay struct {
	endpoint       *endpoint
	forwardedCount uint64 // since the start of the cycle
	isStopping     atomic.Bool
	stopped        chan struct{}
}

// startRelay returns the node's relay, which starts when the first source connects to it.
func (t *Transport) startRelay() (*relay, error) {
	t.relayMutex.Lock()
	defer t.relayMutex.Unlock()
	if t.relay != nil {
		return t.relay, nil
	}
	r := &relay{stopped: make(chan struct{})}
	var err error
	if r.endpoint, err = newEndpoint(t.shared, t.config.Self|relayFlag, r); err != nil {
		return nil, err
	}
	t.relay = r
	go r.runLoop()
	return r, nil
}

// HasRelay reports whether this process runs a relay. A busy relay occupies one P, so the process
// needs a higher GOMAXPROCS. Any goroutine may call it.
func (t *Transport) HasRelay() bool { return t.getRelay() != nil }

func (t *Transport) getRelay() *relay {
	t.relayMutex.Lock()
	defer t.relayMutex.Unlock()
	return t.relay
}

func (r *relay) runLoop() {
	defer close(r.stopped)
	e := r.endpoint
	interval := e.config.Options.RelayInterval
	var wakeDelay flow.WakeDelay
	for !r.isStopping.Load() {
		e.waitForEvents(interval, scopeAll)
		for r.forwardedCount == 0 && !r.isStopping.Load() {
			e.waitForEvents(never, scopeAll)
		}
		nextCycleTime := readClock() + max(interval, min(relayWakeDelayFactor*wakeDelay.GetExcess(), maxStretchedRelayInterval))
		e.flushPeers()
		e.counters.forwardedSegments.Add(r.forwardedCount)
		r.forwardedCount = 0
		e.waitForEvents(nextCycleTime-readClock(), scopeLocal)
		wakeDelay.RecordSample(readClock() - nextCycleTime)
	}
}

// stopLoop waits until the relay's goroutine has exited.
func (r *relay) stopLoop() {
	r.isStopping.Store(true)
	r.endpoint.poller.wake()
	<-r.stopped
}

func (r *relay) handleFrame(now time.Duration, from *connection, header *frameHeader, body []byte) error {
	e := r.endpoint
	if header.flags&flagRelayed == 0 || !e.isNode(header.destination) || !isRelay(header.exit) || !e.isNode(getNode(header.exit)) {
		return fmt.Errorf("%w: no route to %v through %v", errCorruptFrame, header.destination, getNode(header.exit))
	}
	nextHop := header.exit
	if nextHop == e.self {
		nextHop = header.destination
	}
	faults := e.faults.Load()
	if faults.dropsInbound(from.peer.address) || faults.dropsOutbound(nextHop) {
		return nil
	}
	header.delay += faults.drawDelay() + faults.drawDelay() // the segment enters and leaves this node
	// The injected delay runs from the last relay, so that the waits in relays add to it.
	header.sendTime = makeTimestamp(now)
	e.sendFrame(e.getPeer(nextHop), header, body)
	r.forwardedCount++
	return nil
}

// handleDisconnect reports the loss of another relay to the sources, which would otherwise wait for a timeout.
func (r *relay) handleDisconnect(address wire.Address) {
	if !isRelay(address) {
		return
	}
	for _, p := range r.endpoint.peers {
		if p.current != nil && !isRelay(p.address) {
			r.endpoint.sendFrame(p, &frameHeader{flags: flagExitLost, exit: address}, nil)
		}
	}
}
