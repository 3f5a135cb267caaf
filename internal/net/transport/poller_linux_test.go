package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestWatchedDescriptorIsReportedOncePerWrite(t *testing.T) {
	node := newTestCluster(t, 3, Config{}).nodes[0]
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	requireNoError(t, err)
	defer closeDescriptors(descriptor)
	readyCount := 0
	requireNoError(t, node.WatchDescriptor(descriptor, func() { readyCount++ }))
	for index, poll := range []func(time.Duration, Handler){node.Poll, node.PollUrgent} {
		_, err = unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
		requireNoError(t, err)
		poll(testTimeout, node)
		node.Poll(0, node)
		node.PollUrgent(0, node)
		if readyCount != index+1 {
			t.Errorf("onReady was called %d times after %d writes", readyCount, index+1)
		}
	}
}

func TestPeerThatStopsReadingIsDisconnected(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	c.connectMember(c.nodes[0], 1)
	c.nodes[1].isPaused = true
	c.nodes[0].Send(1, make([]byte, wire.MaxMessageBytes))
	c.waitForDisconnect(c.nodes[0], 1)
	if unsentBytes := c.nodes[0].endpoint.unsentBytes; unsentBytes != 0 {
		t.Errorf("%d unsent bytes remain, expected 0", unsentBytes)
	}
}
