package transport

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestNewClientReplacesTheIdleClient(t *testing.T) {
	c := newTestCluster(t, 1, Config{MaxClientCount: 2})
	node, active, idle, added := c.nodes[0], c.startClient(), c.startClient(), c.startClient()
	sendRequest := func(client *testMember) {
		expectedCount := len(node.messages) + 1
		client.Send(0, makeMessage(wire.KindRequest, expectedCount))
		c.waitUntil("the request arrives", func() bool { return len(node.messages) == expectedCount })
	}
	sendRequest(active)
	c.waitUntil("the idle client connects", func() bool { return idle.IsConnected(0) && node.counters.clientCount.Load() == 2 })
	sendRequest(active)
	sendRequest(added)
	c.waitUntil("the idle client is disconnected", func() bool { return len(idle.disconnects) == 1 })
	if sendRequest(active); len(active.disconnects) > 0 || node.counters.clientCount.Load() != 2 {
		t.Errorf("%d disconnections of the active client and %d clients, expected 0 and 2", len(active.disconnects), node.counters.clientCount.Load())
	}
}
