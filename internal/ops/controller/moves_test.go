package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// startStalledDrain returns a model with one running move and two planned ones, from the first host to the fourth.
func startStalledDrain(t *testing.T) (m *model, moving catalog.ReplicaID) {
	m = newModel(t, 6, 6)
	m.stalledHost = getHostID(3)
	m.updateDocument(func(d *catalog.Document) error {
		d.Settings.CopiesPerHost = 1
		return d.DrainHosts([]string{string(getHostID(0))})
	})
	moving = m.runUntilPhase(catalog.PhaseMoving)
	m.runFor(5 * time.Second)
	if plannedCount := countPhase(m.loadDocument(), catalog.PhasePlanned); plannedCount != 2 {
		t.Fatalf("%d moves are planned, expected 2", plannedCount)
	}
	return m, moving
}

func TestOperatorEndsPlannedAndRunningMoves(t *testing.T) {
	for name, change := range map[string]func(*catalog.Document){
		"cancel-moves":                   func(d *catalog.Document) { d.CancelMoves() },
		"is_paused":                      func(d *catalog.Document) { d.Settings.IsPaused = true },
		"maintenance of the source":      func(d *catalog.Document) { d.Hosts[0].State = catalog.HostMaintenance },
		"maintenance of the destination": func(d *catalog.Document) { d.Hosts[3].State = catalog.HostMaintenance },
	} {
		for expectedMoveCount, isSealed := range []bool{false, true} {
			m, moving := startStalledDrain(t)
			if isSealed {
				m.stalledHost = ""
				m.runUntil("the seal", func(*catalog.Document) bool { return m.processes[m.latest[moving]].move.Phase == admin.MoveSealed })
			}
			m.updateDocument(func(d *catalog.Document) error { change(d); return nil })
			m.runFor(3 * time.Second)
			m.stalledHost = ""
			m.runFor(time.Second)
			if document := m.loadDocument(); countNodes(document, getHostID(0)) != 3-expectedMoveCount || !isSealed && CountMoves(document) > 0 {
				t.Errorf("%s with isSealed %t: the source has %d nodes and %d moves remain, expected %d and 0",
					name, isSealed, countNodes(document, getHostID(0)), CountMoves(document), 3-expectedMoveCount)
			}
			m.updateDocument(func(d *catalog.Document) error {
				d.Settings.IsPaused, d.Hosts[0].State, d.Hosts[3].State = false, catalog.HostActive, catalog.HostActive
				return nil
			})
			m.expectConvergence()
		}
	}
}

func TestNewRateReachesARunningMove(t *testing.T) {
	m, moving := startStalledDrain(t)
	m.updateDocument(func(d *catalog.Document) error { return d.SetValue("bytes_per_second", "1000") })
	m.runStep()
	if actual := m.processes[getDestinationID(m.loadDocument(), moving)].copyOptions.BytesPerSecond; actual != 1000 {
		t.Errorf("the destination has the rate %d, expected 1000", actual)
	}
	if calls := m.runStep().Calls; len(calls) > 0 {
		t.Errorf("the calls after the change are %+v, expected none", calls)
	}
}

func TestCancelledMovesToANewHostKeepItsBasePortInUse(t *testing.T) {
	m := newModel(t, 6, 3)
	added := m.addHost(0)
	m.runUntilPhase(catalog.PhasePlanned)
	m.updateDocument(func(d *catalog.Document) error { d.CancelMoves(); return nil })
	m.hosts[added].ignoresCatalog = true
	m.runFor(3 * time.Second)
	m.hosts[added].ignoresCatalog = false
	m.expectConvergence()
	document := m.loadDocument()
	if basePort := document.FindHost(added).BasePort; !slices.ContainsFunc(document.Data.Replicas, func(entry catalog.Replica) bool {
		return entry.Instance.HostID == added && entry.Instance.HTTPPort == basePort
	}) {
		t.Errorf("the replicas are %+v, expected one on port %d of %s", document.Data.Replicas, basePort, added)
	}
}

func TestMovesLeaveTheSpaceThatTheirDestinationReserves(t *testing.T) {
	m, destination := newModel(t, 8, 6), getHostID(3)
	// The 4 nodes of the destination and 2 more fit.
	m.replicaBytes, m.hosts[destination].totalBytes, m.hosts[destination].freeBytes = 1<<20, 1<<40, 6*reservedBytesPerNode+1<<20
	m.updateDocument(func(d *catalog.Document) error { return d.DrainHosts([]string{string(getHostID(0))}) })
	m.runUntilIdle()
	if nodeCount := countNodes(m.loadDocument(), destination); nodeCount != 6 {
		t.Errorf("the destination has %d nodes, expected 6", nodeCount)
	}
	m.expectReport("add a host")
}

func TestMoveWhoseDestinationReportsALackOfSpaceIsCancelled(t *testing.T) {
	m, moving := startStalledDrain(t)
	destination := getDestinationID(m.loadDocument(), moving)
	m.isStalledHostFull = true
	if m.runFor(5 * time.Second); getDestinationID(m.loadDocument(), moving) == destination {
		t.Errorf("the replica is %+v, expected the end of its move", m.loadDocument().GetReplica(moving))
	}
}

func TestDrainThatWaitsForASilentNodeOfItsDestinationRaisesAnAlert(t *testing.T) {
	m, destination := newModel(t, 4, 6), getHostID(3)
	m.updateDocument(func(d *catalog.Document) error { return d.DrainHosts([]string{string(getHostID(0))}) })
	document := m.loadDocument()
	silent := document.GetInstanceID(getDataID(listHostNodes(document, destination)[0]))
	document.Settings.ReplaceAfter = time.Hour
	for _, c := range []struct {
		now        time.Duration
		alertCount int
	}{{0, 0}, {maxBalancingDelay, 0}, {exclusionAllowance, 1}} {
		snapshot := m.pollCluster(document)
		delete(snapshot.Nodes, silent)
		m.controller.RecordSnapshot(document, snapshot, c.now)
		if m.report = Plan(document, &m.controller, c.now).Report; len(m.report.Alerts) != c.alertCount {
			t.Errorf("the alerts after %v are %v, expected %d", c.now, m.report.Alerts, c.alertCount)
		}
		m.expectReport("all nodes of " + string(destination) + " answer")
	}
}

// cancelRemovalToSpare cancels the removal of the first host after its copy to a spare has lasted long enough for the catalog's replica to move.
func cancelRemovalToSpare(t *testing.T, activeFormat format.Version, hasDeadHost bool) (m *model, spare catalog.HostID) {
	m = newModel(t, 2, 3)
	spare = m.addHost(catalog.NoZone)
	m.updateDocument(func(d *catalog.Document) error {
		d.Release.ActiveFormat, d.Hosts[0].State = activeFormat, catalog.HostDraining
		return nil
	})
	m.runUntil("a data move to the spare", func(d *catalog.Document) bool {
		return slices.ContainsFunc(d.Data.Replicas, func(entry catalog.Replica) bool { return entry.Operation.Phase == catalog.PhaseMoving })
	})
	m.stalledHost = spare
	m.runFor(10 * time.Second)
	m.setHostDown(getHostID(1), hasDeadHost)
	m.updateDocument(func(d *catalog.Document) error { d.CancelMoves(); return nil })
	m.runFor(3 * time.Second)
	m.stalledHost = ""
	return m, spare
}

func TestCancelledRemovalReturnsItsSpare(t *testing.T) {
	m, spare := cancelRemovalToSpare(t, format.Version7, false)
	m.expectConvergence()
	if document := m.loadDocument(); document.FindHost(spare).Zone != catalog.NoZone || countNodes(document, spare) != 0 {
		t.Errorf("the spare is %+v with %d nodes, expected no zone and no node", document.FindHost(spare), countNodes(document, spare))
	}
}

func TestSpareOfACancelledRemovalReplacesADeadHost(t *testing.T) {
	m, spare := cancelRemovalToSpare(t, format.Version7, true)
	m.expectConvergence()
	if document := m.loadDocument(); document.FindHost(spare).Zone != 1 || countNodes(document, spare) != 2 {
		t.Errorf("the spare is %+v with %d nodes, expected 2 nodes of zone 1", document.FindHost(spare), countNodes(document, spare))
	}
}

func TestRemovalMovesTheCatalogToASpareAfterADataNode(t *testing.T) {
	m := newModel(t, 2, 3)
	spare := m.addHost(catalog.NoZone)
	m.updateDocument(func(d *catalog.Document) error {
		d.Release.ActiveFormat, d.Hosts[0].State = format.Version7, catalog.HostDraining
		return nil
	})
	m.runUntil("a move of the catalog", func(d *catalog.Document) bool { return d.Catalog.Replicas[0].Operation.Phase != "" })
	if document := m.loadDocument(); countNodes(document, spare) == 0 || document.FindHost(spare).IsZoneProvisional {
		t.Errorf("the spare is %+v with %d nodes, expected a permanent zone and a node", document.FindHost(spare), countNodes(document, spare))
	}
	m.expectConvergence()
}

func TestRemovalMarksNoSpareBeforeFinalization(t *testing.T) {
	m := newModel(t, 2, 3)
	spare := m.addHost(catalog.NoZone)
	m.updateDocument(func(d *catalog.Document) error { d.Hosts[0].State = catalog.HostDraining; return nil })
	m.runUntilPhase(catalog.PhasePlanned)
	if host := m.loadDocument().FindHost(spare); host.Zone != 0 || host.IsZoneProvisional {
		t.Errorf("the spare is %+v, expected zone 0 without IsZoneProvisional", host)
	}
}
