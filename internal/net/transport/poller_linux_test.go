package transport

import (
	"runtime"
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
	for index := range 2 {
		_, err = unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
		requireNoError(t, err)
		node.Poll(testTimeout, node)
		node.Poll(0, node)
		if readyCount != index+1 {
			t.Errorf("onReady was called %d times after %d writes", readyCount, index+1)
		}
	}
}

func TestTCPPeerThatStopsReadingIsDisconnected(t *testing.T) {
	c := newTestCluster(t, 3, Config{Options: Options{UseOnlyTCP: true}})
	c.connectMember(c.nodes[0], 1)
	c.nodes[1].isPaused = true
	c.nodes[0].Send(1, make([]byte, wire.MaxMessageBytes))
	c.waitForDisconnect(c.nodes[0], 1)
	if unsentBytes := c.nodes[0].endpoint.unsentBytes; unsentBytes != 0 {
		t.Errorf("%d unsent bytes remain, expected 0", unsentBytes)
	}
}

func TestOnePollReadsFewBytesOfLargeMessages(t *testing.T) {
	const clientCount, maxExpectedBytes = 8, 1 << 20
	c := newTestCluster(t, 3, Config{})
	node := c.nodes[0]
	var clients []*testMember
	for range clientCount {
		clients = append(clients, c.startClient())
		c.connectMember(clients[len(clients)-1], 0)
	}
	node.messages = nil
	for _, client := range clients {
		client.Send(0, make([]byte, 4<<20))
	}
	for deadline := time.Now().Add(time.Minute); len(node.messages) < clientCount; {
		if time.Now().After(deadline) {
			t.Fatalf("%d messages arrived, expected %d", len(node.messages), clientCount)
		}
		for _, client := range clients {
			client.Flush()
			client.Poll(0, client)
		}
		startBytes := node.GetStatistics().BytesReceived
		node.Poll(0, node)
		// The first reads of a message do not count, because it is not yet known to be large.
		if byteCount := node.GetStatistics().BytesReceived - startBytes; byteCount > maxExpectedBytes && startBytes > clientCount*maxExpectedBytes {
			t.Fatalf("one poll read %d bytes, expected at most %d", byteCount, maxExpectedBytes)
		}
	}
}

// A waiter that parks has yieldTime 0.
func TestBusyWaiterLeavesOneProcessorFree(t *testing.T) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	requireNoError(t, err)
	defer closeDescriptors(set)
	w, err := newWaiter([]int{set}, true)
	requireNoError(t, err)
	defer w.close()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for freeCount := range 2 {
		runtime.GOMAXPROCS(int(keeperCount.Load()) + freeCount)
		w.averageWait = 0
		w.waitForSet(set, make([]unix.EpollEvent, 1), time.Millisecond)
		if hasKeptProcessor := w.yieldTime != 0; hasKeptProcessor != (freeCount > 0) {
			t.Errorf("with %d free Ps the waiter kept its own: %t, expected %t", freeCount, hasKeptProcessor, freeCount > 0)
		}
	}
}
