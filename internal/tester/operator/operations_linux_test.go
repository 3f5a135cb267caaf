package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const minShardCount, maxShardCount, maxHostsPerZone = 2, 4, 2

type operationKind string

const (
	reshardKind     operationKind = "reshard"
	migrateKind     operationKind = "migrate"
	resizeKind      operationKind = "add-hosts or remove-hosts"
	restartKind     operationKind = "restart"
	downKind        operationKind = "down"
	backupKind      operationKind = "backup"
	tokenKind       operationKind = "token"
	settingKind     operationKind = "set"
	outdatedKind    operationKind = "a start with an outdated file, or recover-catalog"
	cancelMovesKind operationKind = "cancel-moves"
	cancelGoalKind  operationKind = "reshard --cancel"
)

// operation is a command that can be interrupted and repeated.
type operation struct {
	// start runs the command with a copy of the cluster directory.
	start func(directory string) *process
	// zone is that of the replicas that the operation stops or moves, or noZone. A fault in another zone would be a second one.
	zone int
	// changesLayout is true for the operations that cancelOperations ends.
	changesLayout bool
	// mayFail is true if the command is not repeated after a failure.
	mayFail bool
	// complete, if set, is what the operator does after a successful command.
	complete func()
	// verify, if set, checks the effect of a successful command once the cluster is redundant.
	verify func() error
	// undo, if set, follows the operation, whatever its result.
	undo func()
}

func (f *fixture) drawOperation(kind operationKind) *operation {
	switch kind {
	case reshardKind:
		return f.drawResharding()
	case migrateKind:
		return f.drawMigration()
	case resizeKind:
		return f.drawResize()
	case restartKind:
		return f.drawRestart()
	case downKind:
		return f.drawStop()
	case backupKind:
		return f.drawBackup()
	case settingKind:
		return f.drawSetting()
	case tokenKind:
		op := &operation{zone: noZone, start: func(directory string) *process { return f.startCommand("cluster", "token", "list", directory) }}
		op.complete = func() { f.rotateToken(selectRandom(f, f.copies), fmt.Sprint("token-", f.random.Uint32())) }
		return op
	case outdatedKind:
		if f.hasAgents {
			return f.newCatalogRecovery()
		}
		return f.drawOutdatedStart()
	case cancelMovesKind:
		return f.newClusterOperation("cancel-moves")
	case cancelGoalKind:
		return f.newClusterOperation("reshard", "--cancel")
	}
	panic("unknown operation kind " + kind)
}

func selectRandom[T any](f *fixture, candidates []T) T {
	return candidates[f.random.IntN(len(candidates))]
}

func (f *fixture) drawMachine() *machine {
	return selectRandom(f, f.listZoneMachines(f.random.IntN(keyspace.ReplicaCount)))
}

func (f *fixture) newClusterOperation(subcommand string, flags ...string) *operation {
	return &operation{zone: noZone, start: func(directory string) *process {
		return f.startCommand(append([]string{"cluster", subcommand, directory}, flags...)...)
	}}
}

func (f *fixture) drawResharding() *operation {
	shardCount := minShardCount + f.random.IntN(maxShardCount-minShardCount)
	if shardCount >= len(f.status.Shards) {
		shardCount++
	}
	op := f.newClusterOperation("reshard", "--shards", strconv.Itoa(shardCount))
	op.changesLayout = true
	op.verify = func() error {
		if len(f.status.Shards) != shardCount {
			return fmt.Errorf("the cluster has %d shards, expected %d", len(f.status.Shards), shardCount)
		}
		return nil
	}
	return op
}

func (f *fixture) drawMigration() *operation {
	const slotCount = 512
	firstSlot, target := f.random.IntN(keyspace.SlotCount-slotCount), f.random.IntN(len(f.status.Shards))
	op := f.newClusterOperation("migrate", "--slots", fmt.Sprintf("%d-%d", firstSlot, firstSlot+slotCount-1), "--to", strconv.Itoa(target))
	op.changesLayout = true
	op.verify = func() error {
		slotMap := f.querySlotMap()
		for slot := firstSlot; slot < firstSlot+slotCount; slot++ {
			if shard := int(slotMap.GetSlotShard(keyspace.Slot(slot))); shard != target {
				return fmt.Errorf("slot %d belongs to shard %d, expected %d", slot, shard, target)
			}
		}
		return nil
	}
	return op
}

// querySlotMap returns the map in the logs of the shards.
func (f *fixture) querySlotMap() (slotMap keyspace.Map) {
	f.waitUntil(func() error {
		supervisor := f.openSupervisor()
		defer supervisor.CloseConnections()
		var isComplete bool
		if slotMap, isComplete = supervisor.QueryTopology(f.Context()).MergeMemberMaps(); !isComplete {
			return fmt.Errorf("the leaders in %s do not have the complete slot map", supervisor.GetConfig().Path)
		}
		return nil
	})
	return slotMap
}

// drawResize removes a host if the drawn zone has a second one, and otherwise adds one to the zone with the fewest.
func (f *fixture) drawResize() *operation {
	var flags []string
	if rate := selectRandom(f, []string{"0", "1000000"}); !f.hasAgents {
		flags = []string{"--bytes-per-second", rate}
	}
	if m := f.drawMachine(); len(f.listZoneMachines(m.zone)) >= maxHostsPerZone {
		op := f.newClusterOperation("remove-hosts", append(flags, "--hosts", m.address)...)
		op.zone, op.changesLayout = m.zone, true
		op.complete = func() {
			if f.isAlive(m) {
				f.destroyMachine(m)
			}
		}
		return op
	}
	m := f.addMachine()
	op := f.newClusterOperation("add-hosts", append(flags, "--hosts", m.address)...)
	op.zone, op.changesLayout = 0, true
	for zone := range keyspace.ReplicaCount {
		if len(f.listZoneMachines(zone)) < len(f.listZoneMachines(op.zone)) {
			op.zone = zone
		}
	}
	if f.hasAgents {
		// The agents begin the moves once the machine has joined, so it joins before any disturbance.
		invite := op.start
		op.start = func(directory string) *process {
			p := invite(directory)
			if p.waitForExit() == nil && m.invitation == "" {
				f.joinMachine(m, p.output)
			}
			return p
		}
	}
	op.verify = func() error {
		if !f.isAlive(m) && !m.isLost {
			return fmt.Errorf("the cluster does not list the added host %s", m.address)
		}
		return nil
	}
	return op
}

func (f *fixture) isAlive(m *machine) bool {
	return slices.Contains(f.listMachines(func(*machine) bool { return true }), m)
}

// newHostOperation runs subcommand in the directory of m, whose cluster file can be outdated too.
func (f *fixture) newHostOperation(m *machine, subcommand string) *operation {
	return &operation{zone: m.zone, start: func(string) *process {
		p, err := f.startHostCommand(m, subcommand)
		if err != nil {
			return f.startCommand("--version") // The machine was destroyed before a repetition.
		}
		return p
	}}
}

func (f *fixture) drawRestart() *operation {
	if f.hasAgents {
		return f.newClusterOperation("restart")
	}
	return f.newHostOperation(f.drawMachine(), "restart")
}

func (f *fixture) drawStop() *operation {
	m := f.drawMachine()
	op := f.newHostOperation(m, "down")
	if stopNodes := op.start; f.hasAgents {
		op.start = func(directory string) *process {
			m.agent.stop(syscall.SIGTERM)
			return stopNodes(directory)
		}
	}
	return op
}

// newCatalogRecovery is refused unless a disturbance stops the catalog. One that has begun must be repeated.
func (f *fixture) newCatalogRecovery() *operation {
	op := f.newClusterOperation("recover-catalog")
	op.mayFail = true
	op.undo = func() {
		f.repeatUntilSuccess(func() error {
			if p := op.start(f.currentCopy); p.waitForExit() != nil && !strings.Contains(p.output, "nothing to recover") {
				return errors.Join(p.err, f.runOnMachines(f.startAgent))
			}
			return nil
		})
	}
	return op
}

// drawOutdatedStart gives a host the file of any copy, and restarts or stops its nodes with that.
func (f *fixture) drawOutdatedStart() *operation {
	m, source := f.drawMachine(), selectRandom(f, f.copies)
	f.printEvent("machine %s receives the file of %s", m.address, source)
	requireNoError(f.T, copyClusterFile(source, m.getDirectory()))
	op := f.newHostOperation(m, selectRandom(f, []string{"restart", "down"}))
	op.mayFail = true
	return op
}

// drawBackup takes a single backup. Without agents it also restarts the continuous one.
func (f *fixture) drawBackup() *operation {
	f.restartFollower()
	location, requiredCount := filepath.Join(backupDirectory, fmt.Sprint("single-", f.random.Uint32())), f.ledger.getConfirmedCount()
	return &operation{
		zone: noZone,
		start: func(directory string) *process {
			// A kill can come after the last write, and a finished backup is never replaced.
			if f.startCommand("backup", location, "--verify").waitForExit() == nil {
				requireNoError(f.T, os.RemoveAll(location))
			}
			return f.startCommand("backup", location, "--cluster", directory, "--rate", "5000")
		},
		complete: func() { f.requiredCounts[location] = requiredCount },
	}
}

// drawSetting begins a rolling restart, or suspends the agents' work on one host or on all. Without agents it is a migration.
func (f *fixture) drawSetting() *operation {
	if !f.hasAgents {
		return f.drawMigration()
	}
	m := f.drawMachine()
	settings := selectRandom(f, []struct{ change, reversal []string }{
		{change: []string{fmt.Sprintf("checkpoint_interval=%ds", 2+f.random.IntN(20))}},
		{change: []string{"bytes_per_second=" + selectRandom(f, []string{"0", "1000000"})}},
		{[]string{"is_paused=true"}, []string{"is_paused=false"}},
		{[]string{"--host", m.address, "state=maintenance"}, []string{"--host", m.address, "state=active"}},
	})
	op := f.newClusterOperation("set", settings.change...)
	op.undo = func() {
		if settings.reversal != nil && (len(settings.reversal) == 1 || f.isAlive(m)) {
			f.repeatCommand(append([]string{"cluster", "set", f.currentCopy}, settings.reversal...)...)
		}
	}
	return op
}
