package transport

import (
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// The test hangs, and so fails, if the Wake is lost.
func TestPauseOutlastsMessagesAndKeepsAWake(t *testing.T) {
	const duration = 20 * time.Millisecond
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		receiver := c.nodes[0]
		c.connectMember(c.nodes[1], 0)
		receiver.Wake()
		receiver.Pause(duration)
		receiver.Poll(math.MaxInt64, receiver)

		c.nodes[1].Send(0, makeMessage(wire.FirstGroupKind, 1))
		c.nodes[1].Flush()
		receiver.Wake()
		startTime := time.Now()
		receiver.Pause(duration)
		if elapsed := time.Since(startTime); elapsed < duration || len(receiver.messages) > 0 {
			t.Errorf("Pause took %v and delivered %d messages, expected at least %v and none", elapsed, len(receiver.messages), duration)
		}
		c.waitForMessages(receiver, 1)
	})
}
