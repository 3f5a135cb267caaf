package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func countNodes(document *catalog.Document, host catalog.HostID) int {
	return len(listHostNodes(document, host))
}

// runUntilPhase returns the first data replica that reaches phase.
func (m *model) runUntilPhase(phase catalog.Phase) (id catalog.ReplicaID) {
	m.t.Helper()
	m.runUntil("the phase "+string(phase), func(d *catalog.Document) bool {
		index := slices.IndexFunc(d.Data.Replicas, func(entry catalog.Replica) bool { return entry.Operation.Phase == phase })
		id = d.ListReplicas()[len(d.Catalog.Replicas)+max(index, 0)]
		return index >= 0
	})
	return id
}

func (m *model) expectReport(expectedText string) {
	m.t.Helper()
	if actual := fmt.Sprint(m.report); !strings.Contains(actual, expectedText) {
		m.t.Errorf("the report is %s, expected %q", actual, expectedText)
	}
}

func TestReportPromisesAReplacementOnlyWithASpare(t *testing.T) {
	m := newModel(t, 2, 3)
	m.setHostDown(getHostID(0), true)
	m.runFor(modelReplaceAfter / 2)
	if m.expectReport("add a host"); len(m.report.Alerts) > 0 {
		t.Errorf("the alerts are %q, expected none before replace_after", m.report.Alerts)
	}
	m.addHost(catalog.NoZone)
	m.runFor(modelReplaceAfter / 10)
	m.expectReport("will be replaced in")
}

func TestDeadHostIsReplacedAfterTheDelayAndRefilledWhenItReturns(t *testing.T) {
	m, dead := newModel(t, 48, 12), getHostID(0)
	m.setHostDown(dead, true)
	if m.runFor(modelReplaceAfter); m.loadDocument().Version.Revision != 0 {
		t.Fatal("the document has changed before replace_after")
	}
	m.expectConvergence()
	for index := 3; index < 12; index += 3 {
		if nodeCount := countNodes(m.loadDocument(), getHostID(index)); nodeCount != 16 {
			t.Errorf("host %s has %d nodes, expected 16", getHostID(index), nodeCount)
		}
	}
	for id, process := range m.processes {
		if process.isRunning && id.Group == catalog.DataGroup && id.Address.GetReplica() == 0 && process.sharingNodeCount < 15 {
			t.Errorf("%+v has the memory of one of %d nodes, expected at least 15", id, process.sharingNodeCount)
		}
	}
	m.setHostDown(dead, false)
	if m.expectConvergence(); countNodes(m.loadDocument(), dead) != 12 {
		t.Errorf("the returned host has %d nodes, expected 12", countNodes(m.loadDocument(), dead))
	}
}

func TestReplacementsNeedNoMoveAfterwards(t *testing.T) {
	for index := range 12 {
		m := newModel(t, 48, 12)
		before := m.loadDocument()
		m.setHostDown(getHostID(index), true)
		m.expectConvergence()
		for address, entry := range m.loadDocument().Data.Replicas {
			previous, expectedCount := before.Data.Replicas[address], replica.Generation(0)
			if previous.Instance.HostID == getHostID(index) {
				expectedCount = 1
			}
			if actualCount := entry.NextGeneration - previous.NextGeneration; actualCount != expectedCount {
				t.Errorf("without host %d, replica %d has had %d new instances, expected %d", index, address, actualCount, expectedCount)
			}
		}
	}
}

func TestReplacementDoesNotStart(t *testing.T) {
	const other = 3
	for name, c := range map[string]struct {
		prepare      func(*model, *catalog.Document)
		expectedText string
	}{
		"in maintenance":     {func(_ *model, d *catalog.Document) { d.Hosts[0].State = catalog.HostMaintenance }, "in maintenance"},
		"while paused":       {func(_ *model, d *catalog.Document) { d.Settings.IsPaused = true }, "is paused"},
		"without a host":     {func(m *model, _ *catalog.Document) { m.setHostDown(getHostID(other), true) }, "add a host"},
		"without disk space": {func(m *model, _ *catalog.Document) { m.hosts[getHostID(other)].freeBytes = 1 << 20 }, "add a host"},
		"at max_nodes":       {func(_ *model, d *catalog.Document) { d.Hosts[other].MaxNodeCount = 2 }, "add a host"},
		"beside a dead zone": {func(m *model, _ *catalog.Document) {
			m.setHostDown(getHostID(1), true)
			m.setHostDown(getHostID(4), true)
		}, "its peers cannot exclude it"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 4, 6)
			m.updateDocument(func(d *catalog.Document) error { c.prepare(m, d); return nil })
			m.setHostDown(getHostID(0), true)
			m.runFor(3 * modelReplaceAfter)
			for address, entry := range m.loadDocument().Data.Replicas {
				if entry.NextGeneration != 1 {
					t.Errorf("replica %d is %+v, expected no change", address, entry)
				}
			}
			m.expectReport(c.expectedText)
		})
	}
}

func TestMissedPollDoesNotPostponeAReplacementButAReadmissionDoes(t *testing.T) {
	for _, isReadmitted := range []bool{false, true} {
		m := newModel(t, 2, 6)
		m.setHostDown(getHostID(0), true)
		m.runFor(modelReplaceAfter / 2)
		m.setHostDown(getHostID(0), !isReadmitted)
		m.setHostDown(getHostID(1), !isReadmitted)
		m.runFor(2 * time.Second)
		m.setHostDown(getHostID(0), true)
		m.setHostDown(getHostID(1), false)
		if m.runFor(modelReplaceAfter/2 + 2*time.Second); (m.loadDocument().Catalog.Replicas[0].NextGeneration == 1) != isReadmitted {
			t.Errorf("with isReadmitted %t, the replica is %+v", isReadmitted, m.loadDocument().Catalog.Replicas[0])
		}
	}
}

func TestOneSpareReceivesAllNodesOfADeadHost(t *testing.T) {
	m := newModel(t, 8, 6)
	first, second := m.addHost(catalog.NoZone), m.addHost(catalog.NoZone)
	if m.expectConvergence(); countNodes(m.loadDocument(), first) != 0 {
		t.Fatal("a spare has received nodes without a failure")
	}
	m.setHostDown(getHostID(1), true)
	m.expectConvergence()
	if document := m.loadDocument(); countNodes(document, first) != 4 || document.FindHost(first).Zone != 1 || document.FindHost(second).Zone != catalog.NoZone {
		t.Errorf("the hosts are %+v, expected 4 nodes of zone 1 on one spare", document.Hosts)
	}
}

func TestCatalogReplicaThatFailsLastUsesNoSecondSpare(t *testing.T) {
	m := newModel(t, 1, 3)
	m.addHost(catalog.NoZone)
	second := m.addHost(catalog.NoZone)
	m.isIsolated[catalog.ReplicaID{Group: catalog.DataGroup, Address: 2}] = true
	m.runFor(modelReplaceAfter / 2)
	m.setHostDown(getHostID(2), true)
	clear(m.isIsolated)
	if m.expectConvergence(); m.loadDocument().FindHost(second).Zone != catalog.NoZone {
		t.Errorf("the hosts are %+v, expected one spare", m.loadDocument().Hosts)
	}
}

func TestReinstallationEndsOneDrain(t *testing.T) {
	for _, isInvitedFirst := range []bool{false, true} {
		m, hostID, now := newModel(t, 1, 3), getHostID(1), time.Now()
		expectState := func(expected catalog.HostState) {
			t.Helper()
			if m.runFor(modelReplaceAfter / 2); m.loadDocument().FindHost(hostID).State != expected {
				t.Fatalf("isInvitedFirst %t: the state is %s, expected %s", isInvitedFirst, m.loadDocument().FindHost(hostID).State, expected)
			}
		}
		drainHost := func(d *catalog.Document) error {
			d.FindHost(hostID).State = catalog.HostDraining
			return nil
		}
		if !isInvitedFirst {
			m.updateDocument(drainHost)
		}
		var secret string
		m.updateDocument(func(d *catalog.Document) error {
			secret = d.AddReinstallation(*d.FindHost(hostID), now, now.Add(time.Hour))
			return nil
		})
		m.updateDocument(drainHost)
		expectState(catalog.HostDraining)
		m.setHostDown(hostID, true)
		redeemInvitation := func(d *catalog.Document) error { return d.RedeemInvitation(secret, "reinstalled", now) }
		m.updateDocument(redeemInvitation)
		expectState(catalog.HostDraining)
		m.setHostDown(hostID, false)
		expectState(catalog.HostActive)
		m.updateDocument(drainHost)
		m.updateDocument(redeemInvitation)
		expectState(catalog.HostDraining)
	}
}

// retireAtOnePeer leaves a replica that only its first peer has retired, and whose host has returned.
func (m *model) retireAtOnePeer() (id catalog.ReplicaID, host catalog.HostID) {
	id = m.runUntilPhase(catalog.PhaseRetiring)
	round := m.planRound(&m.controller)
	m.deliverCall(&round, round.Calls[slices.IndexFunc(round.Calls, func(call Call) bool { return call.Successor.ReplicaID == id })])
	host = m.loadDocument().GetReplica(id).Instance.HostID
	m.setHostDown(host, false)
	return id, host
}

func TestInstanceThatReturnsDuringItsRetirementGetsTheNewGeneration(t *testing.T) {
	m := newModel(t, 2, 6)
	m.setHostDown(getHostID(3), true)
	id, host := m.retireAtOnePeer()
	directory := m.processes[m.latest[id]].directory
	m.expectConvergence()
	if instance := m.loadDocument().GetReplica(id).Instance; instance.HostID != host || instance.Generation != 1 || m.processes[m.latest[id]].directory != directory {
		t.Errorf("the instance is %+v, expected generation 1 in the same directory", instance)
	}
}

func TestInstanceThatMayHaveASuccessorIsStoppedAndReplaced(t *testing.T) {
	m := newModel(t, 2, 6)
	m.updateDocument(func(d *catalog.Document) error {
		d.GetReplica(getDataID(listHostNodes(d, getHostID(3))[0])).MayHaveSuccessor = true
		return nil
	})
	m.setHostDown(getHostID(3), true)
	id, _ := m.retireAtOnePeer()
	directory := m.processes[m.latest[id]].directory
	if m.expectConvergence(); !directory.isDeleted {
		t.Errorf("the replica is %+v, expected it to have left its directory", m.loadDocument().GetReplica(id))
	}
}

func TestInstanceBelowAMinGenerationIsReplacedAfterARecovery(t *testing.T) {
	m, id := newModel(t, 2, 6), getDataID(0)
	m.processes[m.latest[id.ListPeers()[0]]].directory.minGenerations[0] = 1
	m.updateDocument(func(d *catalog.Document) error {
		d.GetReplica(id).NextGeneration, d.GetReplica(id).MayHaveSuccessor = 5, true
		return nil
	})
	m.expectConvergence()
}

func TestReplacementContinuesOnAnotherHostIfItsDestinationDies(t *testing.T) {
	for _, phase := range []catalog.Phase{catalog.PhaseRetiring, catalog.PhaseCopying} {
		m := newModel(t, 6, 9)
		m.setHostDown(getHostID(0), true)
		id := m.runUntilPhase(phase)
		entry := m.loadDocument().GetReplica(id)
		m.setHostDown(cmp.Or(entry.Operation.Destination.HostID, entry.Instance.HostID), true)
		m.expectConvergence()
	}
}

func TestNewInstanceThatDoesNotStartIsReplacedOnlyAfterTheStartAllowance(t *testing.T) {
	m := newModel(t, 6, 9)
	m.setHostDown(getHostID(0), true)
	id := m.runUntilPhase(catalog.PhaseCopying)
	m.isIsolated[id] = true
	for _, expectedGeneration := range []replica.Generation{1, 2} {
		if m.runFor(startAllowance * 3 / 4); m.loadDocument().GetReplica(id).Instance.Generation != expectedGeneration {
			t.Fatalf("the replica is %+v, expected generation %d", m.loadDocument().GetReplica(id), expectedGeneration)
		}
	}
}

func TestMoveEndsDespiteAFailure(t *testing.T) {
	getDestination := func(d *catalog.Document, id catalog.ReplicaID) catalog.HostID {
		return d.GetReplica(id).Operation.Destination.HostID
	}
	getSource := func(d *catalog.Document, id catalog.ReplicaID) catalog.HostID {
		return d.GetReplica(id).Instance.HostID
	}
	getPeer := func(d *catalog.Document, id catalog.ReplicaID) catalog.HostID { return getSource(d, id.ListPeers()[0]) }
	for name, getVictim := range map[string]func(*catalog.Document, catalog.ReplicaID) catalog.HostID{"destination": getDestination, "source": getSource, "peer": getPeer} {
		for _, sourcePhase := range []admin.MovePhase{"", admin.MoveReserved, admin.MoveSealed} {
			t.Run(name+" "+string(sourcePhase), func(t *testing.T) {
				m := newModel(t, 6, 6)
				m.addHost(0)
				id := m.runUntilPhase(catalog.PhaseMoving)
				m.runUntil("the source's phase", func(*catalog.Document) bool { return m.processes[m.latest[id]].move.Phase == sourcePhase })
				m.setHostDown(getVictim(m.loadDocument(), id), true)
				m.expectConvergence()
			})
		}
	}
}

func TestDrainedHostIsReleasedOnlyOnceItsSuccessorsAreReady(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		m := newModel(t, 4, 3)
		drained := getHostID(0)
		m.addHost(0)
		m.setHostDown(drained, isDown)
		m.updateDocument(func(d *catalog.Document) error {
			d.Settings.ReplaceAfter = time.Hour
			return d.DrainHosts([]string{string(drained)})
		})
		m.runUntil("the release", func(d *catalog.Document) bool {
			return d.FindHost(drained) == nil || d.FindHost(drained).State == catalog.HostRemoved
		})
		document := m.loadDocument()
		for _, id := range document.ListReplicas() {
			if document.GetReplica(id).Instance.HostID == drained || !m.isCurrent(document.GetInstanceID(id)) {
				t.Errorf("with isDown %t, replica %v is %+v at the release", isDown, id, document.GetReplica(id))
			}
		}
	}
}

func TestDrainRespectsMaxNodes(t *testing.T) {
	m := newModel(t, 9, 9)
	m.updateDocument(func(d *catalog.Document) error {
		d.Hosts[3].MaxNodeCount = 3
		return d.DrainHosts([]string{d.Hosts[0].Address})
	})
	if m.expectConvergence(); countNodes(m.loadDocument(), getHostID(3)) != 3 {
		t.Errorf("the full host has %d nodes, expected 3", countNodes(m.loadDocument(), getHostID(3)))
	}
}

func TestRollingRestartStopsOneBatchOfOneHostAtATime(t *testing.T) {
	for _, hostCount := range []int{1, 3} {
		m := newModel(t, 12, hostCount)
		m.updateDocument(func(d *catalog.Document) error { d.RequestRestart(); return nil })
		restartCount := 0
		for range 100 {
			calls := m.runStep().Calls
			for index, call := range calls {
				isSameShard := func(other Call) bool { return slices.Contains(call.Target.ListPeers(), other.Target.ReplicaID) }
				if index >= restartBatchSize || m.processes[call.Target].host != m.processes[calls[0].Target].host || slices.ContainsFunc(calls, isSameShard) {
					t.Fatalf("the batch is %+v", calls)
				}
			}
			restartCount += len(calls)
		}
		if m.expectConvergence(); restartCount != len(m.latest) {
			t.Errorf("%d restarts, expected %d", restartCount, len(m.latest))
		}
	}
}

func TestRollingRestartWaitsForANodeThatDoesNotBecomeReady(t *testing.T) {
	m := newModel(t, 12, 3)
	m.updateDocument(func(d *catalog.Document) error { d.RequestRestart(); return nil })
	m.isIsolated[m.runStep().Calls[1].Target.ReplicaID] = true
	for range 10 {
		if calls := m.runStep().Calls; len(calls) > 0 {
			t.Fatalf("the calls are %+v, expected none", calls)
		}
	}
	m.expectReport("the rolling restart is waiting for node")
}

func TestRollingRestartKeepsOneWarmReplicaOfEachShard(t *testing.T) {
	m := newModel(t, 1, 3)
	m.updateDocument(func(d *catalog.Document) error { d.RequestRestart(); return nil })
	m.advanceCluster(func() bool { return true })
	document := m.loadDocument()
	snapshot := m.pollCluster(document)
	for _, status := range snapshot.Agents {
		status.OutdatedInstances = nil
	}
	lastInstance := document.GetInstanceID(getDataID(2))
	snapshot.Agents[document.GetReplica(getDataID(2)).Instance.HostID].OutdatedInstances = []catalog.InstanceID{lastInstance}
	snapshot.Nodes[lastInstance].Storage.IsWarm = true
	for expected, isPeerWarm := range []bool{false, true} {
		snapshot.Nodes[document.GetInstanceID(getDataID(0))].Storage.IsWarm = isPeerWarm
		if calls := NewRestartPlanner(1)(document, &Observations{Snapshot: snapshot}, 0).Calls; len(calls) != expected {
			t.Errorf("with isPeerWarm %t the calls are %+v, expected %d", isPeerWarm, calls, expected)
		}
	}
}

func TestControllerStopsIfTheCatalogMayHaveLostAChange(t *testing.T) {
	dataInstance, catalogInstance := catalog.InstanceID{ReplicaID: getDataID(1)}, catalog.InstanceID{ReplicaID: catalog.ReplicaID{Group: catalog.CatalogGroup}}
	grown, err := keyspace.NewInitialMap(2).WithShardCount(3)
	if err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(Snapshot){
		"an unlisted shard":    func(s Snapshot) { s.Nodes[dataInstance].Shard = &txn.ShardReport{Map: grown} },
		"a known generation":   func(s Snapshot) { s.KnownGenerations[getDataID(0)] = 1 },
		"a minimum generation": func(s Snapshot) { s.Nodes[dataInstance].MinGenerations = [3]replica.Generation{1} },
		"a recovery epoch":     func(s Snapshot) { s.Nodes[catalogInstance].Term = format.RecoveryEpoch(1).GetFirstTerm() },
	} {
		m := newModel(t, 2, 3)
		m.updateDocument(func(d *catalog.Document) error { d.RequestRestart(); return nil })
		m.advanceCluster(func() bool { return true })
		document := m.loadDocument()
		snapshot := m.pollCluster(document)
		change(snapshot)
		if decision := Plan(document, &Observations{Snapshot: snapshot}, 0); !decision.HasStopped || decision.Document != nil || len(decision.Calls) > 0 {
			t.Errorf("with %s the decision is %+v, expected only an alert", name, decision)
		}
	}
}

func TestAcceptedLossOfADataShardIsRecorded(t *testing.T) {
	m := newModel(t, 2, 3)
	document := m.loadDocument()
	snapshot := m.pollCluster(document)
	snapshot.Nodes[catalog.InstanceID{ReplicaID: getDataID(4)}].Term = format.RecoveryEpoch(7).GetFirstTerm()
	if next := Plan(document, &Observations{Snapshot: snapshot}, 0).Document; next == nil || next.Data.RecoveryEpochs[1] != 7 {
		t.Errorf("the document is %+v, expected the recovery epoch 7 for shard 1", next)
	}
}

func TestRestartBatchHasOneNodeOfEachReadyShard(t *testing.T) {
	for _, c := range []struct{ unreadyNode, expected string }{
		{"", "[[0.0 1.0] [0.1 1.1] [0.2 1.2]]"},
		// Only the node that is not ready may restart, which can be what repairs it.
		{"1.1", "[[0.0 1.1] [0.1 1.0] [0.2 1.2]]"},
	} {
		m := newModel(t, 2, 1)
		document := m.loadDocument()
		var observations Observations
		observations.Snapshot = m.pollCluster(document)
		host := observations.Agents[getHostID(0)]
		for _, id := range document.ListReplicas()[len(document.Catalog.Replicas):] {
			host.OutdatedInstances = append(host.OutdatedInstances, document.GetInstanceID(id))
			observations.Nodes[document.GetInstanceID(id)].IsReady = id.String() != c.unreadyNode
		}
		var batches [][]catalog.ReplicaID
		for range 3 {
			var batch []catalog.ReplicaID
			for _, call := range NewRestartPlanner(restartBatchSize)(document, &observations, 0).Calls {
				batch, observations.Nodes[call.Target].IsReady = append(batch, call.Target.ReplicaID), true
				host.OutdatedInstances = slices.DeleteFunc(host.OutdatedInstances, func(id catalog.InstanceID) bool { return id == call.Target })
			}
			batches = append(batches, batch)
		}
		if actual := fmt.Sprint(batches); actual != c.expected {
			t.Errorf("with the unready node %q, the batches are %s, expected %s", c.unreadyNode, actual, c.expected)
		}
	}
}
