package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func countPhase(document *catalog.Document, phase catalog.Phase) (replicaCount int) {
	for _, entry := range document.Data.Replicas {
		if entry.Operation.Phase == phase {
			replicaCount++
		}
	}
	return replicaCount
}

func TestStalledMovesDelayNoReplacementAndRaiseAnAlert(t *testing.T) {
	m := newModel(t, 12, 6)
	m.updateDocument(func(d *catalog.Document) error { return d.SetValue("copies_per_host", "1") })
	m.stalledHost = m.addHost(0)
	dead := getHostID(0)
	if id := m.runUntilPhase(catalog.PhaseMoving); m.loadDocument().GetReplica(id).Instance.HostID == dead {
		dead = getHostID(3)
	}
	m.setHostDown(dead, true)
	m.runFor(modelReplaceAfter + time.Minute)
	if nodeCount := countNodes(m.loadDocument(), dead); nodeCount > 0 || len(m.report.Alerts) > 0 {
		t.Errorf("the dead host has %d nodes, and the alerts are %v, expected neither", nodeCount, m.report.Alerts)
	}
	m.runFor(minMoveTimeout)
	m.expectReport("moves to " + string(m.stalledHost) + " make no progress")
	m.stalledHost = ""
	m.expectConvergence()
}

func TestHostReceivesThreeTimesAsManyReplacementsAsMoves(t *testing.T) {
	m := newModel(t, 48, 6)
	m.setHostDown(getHostID(5), true)
	m.runUntilPhase(catalog.PhaseRetiring)
	if actual := countPhase(m.loadDocument(), catalog.PhaseRetiring); actual != 6 {
		t.Errorf("%d replacements have begun, expected 6", actual)
	}
}

// Every replacement of the first batch loses a peer, so the test does not depend on the size of that batch.
func TestReplacementsThatLackASecondPeerDelayNoOther(t *testing.T) {
	m, dead := newModel(t, 48, 6), getHostID(0)
	m.setHostDown(dead, true)
	m.runUntilPhase(catalog.PhaseRetiring)
	document := m.loadDocument()
	for _, address := range listHostNodes(document, dead) {
		if document.GetReplica(getDataID(address)).Operation.Phase == catalog.PhaseRetiring {
			m.failedInstances = append(m.failedInstances, document.GetInstanceID(getDataID(address+1)))
		}
	}
	m.runFor(5 * time.Minute)
	if nodeCount := countNodes(m.loadDocument(), dead); nodeCount != len(m.failedInstances) {
		t.Errorf("the dead host has %d nodes, expected only the %d that lack a peer", nodeCount, len(m.failedInstances))
	}
}

func TestSecondDeadHostDelaysOnlyTheReplacementsOfItsShards(t *testing.T) {
	m, dead, second := newModel(t, 48, 6), getHostID(0), getHostID(1)
	m.updateDocument(func(d *catalog.Document) error { return d.SetValue("copies_per_host", "1") })
	m.setHostDown(dead, true)
	m.runUntilPhase(catalog.PhaseRetiring)
	m.setHostDown(second, true)
	m.runFor(10 * time.Minute)
	document := m.loadDocument()
	for _, address := range listHostNodes(document, dead) {
		if peer := getDataID(address + 1); document.GetReplica(peer).Instance.HostID != second {
			t.Errorf("node %v is still on the dead host, although both of its peers run; the report is %v", address, m.report)
		}
	}
}

func TestReplacementsKeepTheirSlotsDuringAShortSilenceOfAPeer(t *testing.T) {
	m := newModel(t, 48, 6)
	m.setHostDown(getHostID(0), true)
	m.runUntilPhase(catalog.PhaseRetiring)
	m.setHostDown(getHostID(1), true)
	for range 3 {
		m.runStep()
		if document := m.loadDocument(); countPhase(document, catalog.PhaseRetiring)+countPhase(document, catalog.PhaseCopying) > 6 {
			t.Fatalf("more than 6 replacements are in progress; the report is %v", m.report)
		}
	}
}

func TestTakeoverWaitsForTheSpaceOfItsOwnCopies(t *testing.T) {
	for _, concurrentCount := range []int{1, 4} {
		for _, spareCount := range []int{1, 2} {
			m, dead := newModel(t, 8, 3), getHostID(2)
			spare := m.addHost(catalog.NoZone)
			m.hosts[spare].freeBytes = uint64(concurrentCount) * reservedBytesPerNode
			if spareCount == 2 {
				m.addHost(catalog.NoZone)
			}
			m.setHostDown(dead, true)
			m.runUntil("the end of the takeover", func(d *catalog.Document) bool {
				if copyCount := countPhase(d, catalog.PhaseRetiring) + countPhase(d, catalog.PhaseCopying); copyCount > concurrentCount || len(m.report.Alerts) > 0 {
					t.Fatalf("%d spares: %d copies and the alerts %v, expected at most %d and none", spareCount, copyCount, m.report.Alerts, concurrentCount)
				}
				return countNodes(d, dead) == 0
			})
			if nodeCount := countNodes(m.loadDocument(), spare); nodeCount != 8 {
				t.Errorf("the first of %d spares has %d nodes, expected 8", spareCount, nodeCount)
			}
		}
	}
}

func TestStalledMoveThatReservesTheSpaceOfAHostDelaysNoReplacement(t *testing.T) {
	m, dead := newModel(t, 8, 3), getHostID(0)
	m.stalledHost = m.addHost(0)
	m.hosts[m.stalledHost].freeBytes = reservedBytesPerNode
	m.addHost(catalog.NoZone)
	m.runUntilPhase(catalog.PhaseMoving)
	p := &planner{Document: m.loadDocument(), Observations: &m.controller, now: m.now}
	p.countLoads()
	if host := p.selectFreeHost(getDataID(listHostNodes(p.Document, dead)[0])); host == nil || host.Zone != catalog.NoZone {
		t.Errorf("the destination is %+v, expected the spare", host)
	}
}

func TestDrainMovesEachReplicaThatFits(t *testing.T) {
	for largeShard := range keyspace.ShardID(8) {
		m, drained, destination := newModel(t, 8, 6), getHostID(3), getHostID(0)
		m.extraBytes, m.hosts[destination].freeBytes = map[keyspace.ShardID]uint64{largeShard: 1 << 30}, 1<<30
		expectedCount := 0
		if m.loadDocument().Data.Replicas[int(largeShard)*keyspace.ReplicaCount].Instance.HostID == drained {
			expectedCount = 1
		}
		m.updateDocument(func(d *catalog.Document) error { return d.DrainHosts([]string{string(drained)}) })
		m.runUntilIdle()
		if nodeCount := countNodes(m.loadDocument(), drained); nodeCount != expectedCount || len(m.report.Alerts) != expectedCount {
			t.Errorf("large shard %d: %d nodes remain, and the alerts are %v, expected %d of each", largeShard, nodeCount, m.report.Alerts, expectedCount)
		}
	}
}

func TestMovesAvoidAndLeaveAHostWithoutSpace(t *testing.T) {
	const replicaBytes = 1 << 30
	for name, c := range map[string]struct {
		phase     catalog.Phase
		freeBytes uint64
	}{"before the plan": {"", replicaBytes}, "planned": {catalog.PhasePlanned, replicaBytes}, "moving": {catalog.PhaseMoving, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			m, drained := newModel(t, 8, 6), getHostID(0)
			m.replicaBytes, m.stalledHost = replicaBytes, m.addHost(0)
			if c.phase != "" {
				m.runUntilPhase(c.phase)
			}
			m.hosts[m.stalledHost].freeBytes = c.freeBytes
			m.runFor(2 * maxBalancingDelay)
			m.updateDocument(func(d *catalog.Document) error { return d.DrainHosts([]string{string(drained)}) })
			m.runUntilIdle()
			if document := m.loadDocument(); countNodes(document, getHostID(3)) != 8 || CountMoves(document) > 0 {
				t.Errorf("the host with space has %d nodes, and %d moves remain, expected 8 and 0", countNodes(document, getHostID(3)), CountMoves(document))
			}
		})
	}
}

func TestOutdatedAgentReceivesTheDocumentAndNoReplica(t *testing.T) {
	m := newModel(t, 4, 6)
	spare, member := m.addHost(catalog.NoZone), m.addHost(1)
	m.hosts[spare].ignoresCatalog, m.hosts[member].ignoresCatalog = true, true
	m.updateDocument(func(d *catalog.Document) error { return d.SetValue("copies_per_host", "3") })
	m.runFor(outdatedAgentTimeout + time.Second)
	if actual := m.runStep().OutdatedHosts; !slices.Equal(actual, []catalog.HostID{spare, member}) {
		t.Errorf("the outdated hosts are %v, expected %s and %s", actual, spare, member)
	}
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 6})
	m.runUntil("the end of the growth", func(d *catalog.Document) bool { return d.Sharding.Goal == nil })
	m.setHostDown(getHostID(0), true)
	m.runUntilIdle()
	if document := m.loadDocument(); countNodes(document, spare)+countNodes(document, member)+CountMoves(document) > 0 || countNodes(document, getHostID(3)) != 6 {
		t.Errorf("the replicas are %+v, expected none on an outdated host, and all of zone 0 on %s", document.Data.Replicas, getHostID(3))
	}
}

func TestSpareWithoutTheActiveFormatReceivesNoReplica(t *testing.T) {
	for caseIndex := range 4 {
		m, outdatedIndex := newModel(t, 2, 3), caseIndex%2
		spares := []catalog.HostID{m.addHost(catalog.NoZone), m.addHost(catalog.NoZone)}
		outdated, upgraded := spares[outdatedIndex], spares[1-outdatedIndex]
		m.hosts[outdated].maxFormat, m.hosts[upgraded].maxFormat = format.PreviousVersion, format.CurrentVersion
		if isFinalizedByAgents := caseIndex < 2; isFinalizedByAgents {
			m.updateDocument(func(d *catalog.Document) error { d.Release.ActiveFormat = format.CurrentVersion; return nil })
		} else {
			m.activeFormat = format.CurrentVersion
		}
		m.setHostDown(getHostID(0), true)
		m.runUntilIdle()
		if document := m.loadDocument(); countNodes(document, outdated) != 0 || countNodes(document, upgraded) != 2 {
			t.Errorf("the replicas are %+v, expected none on %s, and those of zone 0 on %s", document.Data.Replicas, outdated, upgraded)
		}
	}
}
