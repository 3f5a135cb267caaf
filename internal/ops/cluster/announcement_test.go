package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// The replacement restarts on its marker, so it needs no handshake, and its tuning keeps it from campaigning.
func TestReplacementAnnouncesItselfToPeersThatHaveLostItsLocation(t *testing.T) {
	t.Parallel()
	operator := newInstallation(t, 1, 3)
	machines := operator.installMachines()
	startMachines(machines)
	requireNoError(t, machines[2].processes.Kill(2))
	operator.requireCommand("replace-host", "127.0.0.3", "127.0.0.4")
	replacement := operator.copyInstallation()
	replacement.requireCommand("up", "--host", "127.0.0.4")
	requireNoError(t, replacement.processes.Kill(2))
	for zone, machine := range machines[:2] {
		requireNoError(t, errors.Join(machine.processes.Kill(wire.Address(zone)), os.RemoveAll(filepath.Join(machine.directory, "cluster.moves.json"))))
	}
	replacement.editFile("cluster.yaml", "\nhosts:", "\ntuning: {heartbeat_interval: 1h, election_timeout: 5h}\nhosts:")
	requireNoError(t, errors.Join(machines[0].processes.Start(0), machines[1].processes.Start(1), replacement.processes.Start(2)))
	waitUntil(newContext(t), t, func() bool {
		known, err := machines[0].processes.GetClient(0).GetPlacement(t.Context())
		return err == nil && len(known.Entries) == 1
	})
}

func TestMovedReplicasFindEachOtherWithoutSavedLocations(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	i.expectOutput("3 replicas to move", "add-hosts", "--hosts", addedHosts, "--plan-only")
	planned, instances := i.loadConfig(), i.newDestinationSupervisor()
	i.requireCommand("add-hosts", "--hosts", addedHosts)
	requireNoError(t, killAllInstances(i.config))
	// A directory at this path keeps the nodes from sharing their locations through the file, as on separate machines.
	movesPath := filepath.Join(i.directory, "cluster.moves.json")
	requireNoError(t, errors.Join(planned.Save(), os.RemoveAll(movesPath), os.Mkdir(movesPath, 0o700)))
	for _, destination := range planned.Incoming {
		requireNoError(t, instances.Start(destination.Address))
	}
	for _, destination := range planned.Incoming {
		waitUntil(newContext(t), t, func() bool { return instances.CheckServing(t.Context(), destination.Address) == nil })
	}
}
