package controller

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func TestAllBudgetsAreLoweredInOneRoundDespiteAPauseAndADeadPeer(t *testing.T) {
	m := newModel(t, 12, 3)
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 24})
	m.runUntil("the new groups", func(d *catalog.Document) bool { return d.CountGroups() == 24 })
	m.updateDocument(func(d *catalog.Document) error {
		d.Settings.IsPaused = true
		return nil
	})
	m.setHostDown(getHostID(2), true)
	m.runStep()
	for id, process := range m.processes {
		if id.Group == catalog.DataGroup && process.isRunning && process.sharingNodeCount != 24 {
			t.Errorf("%+v has the memory of one of %d nodes, expected 24", id, process.sharingNodeCount)
		}
	}
}

func TestGrowthWaitsForTheUpgradeOfANodeThatWouldReopen(t *testing.T) {
	m := newModel(t, 12, 3)
	process := m.processes[m.latest[getDataID(4)]]
	process.hasEarlierBuild = true
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 24})
	m.runFor(maxBalancingDelay)
	if m.expectReport("node 1.1 runs an earlier build"); m.loadDocument().Sharding.NewGroups == nil {
		t.Fatal("the new groups were admitted, although node 1.1 has not lowered its memory budget")
	}
	process.isRunning = false
	m.expectShardCount(24)
}

func TestGrowthWaitsUntilBudgetsAreLoweredInPlace(t *testing.T) {
	m := newModel(t, 12, 3)
	m.dropsMemoryCalls = true
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 24})
	m.runFor(maxBalancingDelay)
	if m.expectReport("has lowered its memory budget"); m.loadDocument().Sharding.NewGroups == nil {
		t.Fatal("the new groups were admitted, although no node has lowered its memory budget")
	}
	m.dropsMemoryCalls = false
	m.expectShardCount(24)
}

func TestMovesWaitUntilBudgetsAreLoweredInPlace(t *testing.T) {
	m := newModel(t, 12, 6)
	m.dropsMemoryCalls = true
	m.updateDocument(func(d *catalog.Document) error { return d.DrainHosts([]string{string(getHostID(3))}) })
	m.runFor(time.Minute)
	m.expectReport("has lowered its memory budget")
	if moveCount := countPhase(m.loadDocument(), catalog.PhasePlanned); moveCount != 6 {
		t.Fatalf("%d moves have not started, expected all 6", moveCount)
	}
	m.dropsMemoryCalls = false
	m.expectConvergence()
}

func TestControllerAndNodesCountTheSameNodesOfAMachine(t *testing.T) {
	for _, hosts := range [][]string{{"127.0.0.1"}, {"127.0.0.1", "127.0.0.2", "localhost"}, {"a", "b", "c", "d", "e", "f"}} {
		config, err := clusterfile.New("/", clusterfile.Layout{ShardCount: 5, Hosts: hosts})
		if err != nil {
			t.Fatal(err)
		}
		document := catalog.NewDocument(config)
		if len(hosts) == 6 {
			document.Hosts[0].State = catalog.HostDraining
			PlanMoves(document)
		}
		if config, err = document.BuildConfig(catalog.DataGroup, &document.Hosts[0], "/"); err != nil {
			t.Fatal(err)
		}
		nodeCounts := (&planner{Document: document}).countMachineNodes()
		for _, member := range config.Nodes {
			host := document.GetReplica(getDataID(member.Address)).Instance.HostID
			if expected := node.CountHostNodes(config, member.Address); nodeCounts[host] != expected {
				t.Errorf("hosts %v: the controller counts %d nodes beside %v, expected %d", hosts, nodeCounts[host], member.Address, expected)
			}
		}
	}
}
