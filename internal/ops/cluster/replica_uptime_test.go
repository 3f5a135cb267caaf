package cluster_test

import "testing"

func TestReplicaUptimeContinuesAcrossAMoveButNotARestart(t *testing.T) {
	m := startPendingMove(t)
	m.expectOutput("The cluster has 4 hosts", "add-hosts", "--hosts", "127.0.0.4")
	m.verifyKeys()
	// The source's process started before that of the destination.
	if process := m.waitForTakeover().Process; process.ReplicaUptime <= process.Uptime {
		t.Errorf("after the move ReplicaUptime is %v, expected more than the Uptime of %v", process.ReplicaUptime, process.Uptime)
	}
	requireNoError(t, m.destinations.Kill(m.destination.Address))
	m.requireCommand("up")
	if process := m.waitForTakeover().Process; process.ReplicaUptime != process.Uptime {
		t.Errorf("after a restart ReplicaUptime is %v, expected the Uptime of %v", process.ReplicaUptime, process.Uptime)
	}
}
