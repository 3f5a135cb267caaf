package cluster_test

import (
	"net"
	"os"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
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

func TestResizeWaitsForTheReleaseOfADestinationsPort(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	// The listener replaces a process of the previous plan that has not exited.
	listener, err := net.Listen("tcp", m.destination.BinaryListenAddress)
	requireNoError(t, err)
	defer listener.Close()
	var output string
	result := make(chan error, 1)
	go func() {
		var err error
		output, err = m.runCommand("add-hosts", "--hosts", "127.0.0.4")
		result <- err
	}()
	// Each check creates the log file before it binds the ports, so the second creation follows a failed check.
	for range 2 {
		m.waitUntil("the command checks the ports or exits", func() bool {
			return len(result) > 0 || os.Remove(m.destinations.GetLogPath(m.destination.Address)) == nil
		})
	}
	requireNoError(t, listener.Close())
	if err := <-result; err != nil {
		t.Fatalf("add-hosts: %v\n%s", err, output)
	}
	m.verifyKeys()
}

func TestDownStopsOnlyItsHostsProcessesThatTheClusterFileOmits(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 2, 6)
	i.requireCommand("up")
	originalContent := i.readFile("cluster.yaml")
	i.requireCommand("remove-hosts", "--hosts", "127.0.0.4", "--plan-only")
	destination, destinations := i.loadConfig().Incoming[0], i.newDestinationSupervisor()
	t.Cleanup(func() { requireNoError(t, destinations.Kill(destination.Address)) })
	i.requireCommand("up", "--host", destination.Host)
	requireNoError(t, fileutil.WriteFile(i.config.Path, []byte(originalContent), 0o600))

	if i.requireCommand("down", "--host", "127.0.0.4"); !destinations.IsRunning(destination.Address) {
		t.Fatalf("down on 127.0.0.4 stopped the destination on %s", destination.Host)
	}
	if i.requireCommand("down", "--host", destination.Host); destinations.IsRunning(destination.Address) {
		t.Errorf("the destination still runs after down on %s", destination.Host)
	}
	for _, instance := range i.config.Nodes {
		if expected := instance.Host != "127.0.0.4" && instance.Host != destination.Host; i.processes.IsRunning(instance.Address) != expected {
			t.Errorf("IsRunning of node %v on %s is %t, expected %t", instance.Address, instance.Host, !expected, expected)
		}
	}
}
