package transport

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestStalledClientsHaveBoundedMemory(t *testing.T) {
	const clientCount, maxExpectedBytes = 12, 96 << 20
	payload := make([]byte, wire.MaxMessageBytes)
	for name, stallClient := range map[string]func(node, client *testMember, address wire.Address){
		"unread output": func(node, _ *testMember, address wire.Address) {
			node.Send(address, payload)
			node.Flush()
		},
		"incomplete input": func(_, client *testMember, _ wire.Address) {
			var frame buffer
			appendFrame(&frame, &frameHeader{}, payload)
			client.endpoint.peers[0].current.writeFrames(frame.data[:len(frame.data)-1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, Config{})
			node, activeClient := c.nodes[0], c.startClient()
			activeAddress := c.connectMember(activeClient, 0)
			for range clientCount {
				client := c.startClient()
				stallClient(node, client, c.connectMember(client, 0))
				if countQueuedBytes(client, 0) > 0 {
					c.waitUntil("the input is sent", func() bool { return countQueuedBytes(client, 0) == 0 })
				}
				client.isPaused = true
			}
			activeClient.messages = nil
			node.Send(activeAddress, payload)
			c.waitForMessages(activeClient, 1)
			bufferedBytes := 0
			for _, p := range node.endpoint.peers {
				if p.current != nil {
					bufferedBytes += len(p.current.input.data) + len(p.current.unsent.data)
				}
			}
			if bufferedBytes > maxExpectedBytes || slices.Contains(node.disconnects, activeAddress) {
				t.Errorf("%d bytes buffered and disconnects %v, expected at most %d bytes and no disconnect of %v", bufferedBytes, node.disconnects, maxExpectedBytes, activeAddress)
			}
		})
	}
}
