package cluster_test

import (
	"net"
	"testing"
)

func TestResizeReplacesACancelledDestinationThatStillDrains(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	m.requireCommand("up", "--host", "127.0.0.4")
	// A connection without a request delays the destination's exit by 5 s.
	conn, err := net.Dial("tcp", m.destination.HTTPAddress)
	requireNoError(t, err)
	defer conn.Close()
	m.expectOutput("Cancelled 1 moves", "cancel-moves")
	m.waitUntil("the destination has closed its port", func() bool {
		probe, err := net.Dial("tcp", m.destination.HTTPAddress)
		return err != nil || probe.Close() != nil
	})
	m.requireCommand("add-hosts", "--hosts", "127.0.0.4")
}
