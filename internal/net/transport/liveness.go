package transport

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/forward"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// The kernel's timeouts miss a connection whose bytes a proxy acknowledges and then discards, and a Unix
// socket has none. So a node or relay answers all input with some output, if necessary an empty frame
// with flagReceipt, and a sender that reads nothing closes the connection. Its next frame dials again.
//
// Any byte counts in both directions, so a large frame on a slow path is not a timeout. Clients send no
// receipts and are not timed out, because only they can dial.
//
// An idle connection carries requests for a receipt. Otherwise the hops of a failover would find their
// silent connections one after another.
const (
	livenessCheckInterval = time.Second
	// maxSilentCheckCount counts checks instead of time, so that a pause of this process is not a timeout.
	maxSilentCheckCount = 5
	// maxIdleCheckCount is the number of checks without traffic after which the next one requests a receipt.
	maxIdleCheckCount = 2
)

// livenessState is the part of a connection that detects a silent peer.
type livenessState struct {
	// isReceiptDue is true if input other than receipts has followed the last output, and
	// isInputExpected if output other than receipts has followed the last input.
	isReceiptDue, isInputExpected bool
	// silentCheckCount counts the checks that expected input since the last input, and idleCheckCount the others.
	silentCheckCount, idleCheckCount int
	// byteTime is that of the last input, and messageTime that of the last input that may belong to a message.
	byteTime, messageTime time.Duration
}

var _ forward.InputMonitor = (*Transport)(nil)

// GetInputAges implements forward.InputMonitor.
func (t *Transport) GetInputAges(node wire.Address) (byteAge, messageAge time.Duration) {
	l := t.getLink(node)
	if l == nil || l.peer.current == nil {
		return math.MaxInt64, math.MaxInt64
	}
	now := readClock()
	return now - l.peer.current.byteTime, now - l.peer.current.messageTime
}

func (c *connection) expectInput() {
	c.isReceiptDue, c.isInputExpected = false, true
	c.endpoint.scheduleLivenessCheck()
}

func (c *connection) scheduleReceipt() {
	c.isReceiptDue = !c.endpoint.self.IsClient()
	c.endpoint.scheduleLivenessCheck()
}

func (e *endpoint) scheduleLivenessCheck() {
	if e.livenessCheckTime == never {
		e.livenessCheckTime = readClock() + livenessCheckInterval
	}
}

// checkLiveness sends the receipts that are due, probes the idle connections, and disconnects the silent peers.
func (e *endpoint) checkLiveness() {
	e.livenessCheckTime = never
	for _, p := range e.peers {
		c := p.current
		if c == nil {
			continue
		}
		hasUnsentBytes := len(c.unsent.data) > 0
		if c.isReceiptDue && !hasUnsentBytes && !mutation.IsActive("omit-receipts") {
			c.writeEmptyFrame(flagReceipt)
		}
		c.isReceiptDue = false
		if c.isClosed || p.address.IsClient() {
			continue
		}
		e.scheduleLivenessCheck()
		if !c.isInputExpected && !hasUnsentBytes {
			if c.idleCheckCount++; c.idleCheckCount <= maxIdleCheckCount || mutation.IsActive("skip-idle-probe") {
				continue
			}
			c.expectInput()
			c.writeEmptyFrame(flagReceiptRequest)
		}
		if c.silentCheckCount++; c.isClosed || c.silentCheckCount <= maxSilentCheckCount {
			continue
		}
		e.config.Logger.Warn("closing silent connection", "peer", getNode(p.address).String(), "timeout", maxSilentCheckCount*livenessCheckInterval)
		if !mutation.IsActive("keep-silent-connection") {
			e.disconnectPeer(p)
		}
	}
}
