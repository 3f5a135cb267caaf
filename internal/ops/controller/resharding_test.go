package controller

import (
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func (m *model) setGoal(goal clusterfile.ShardingGoal) {
	m.t.Helper()
	m.updateDocument(func(d *catalog.Document) error { return d.SetShardingGoal(&goal) })
}

// expectShardCount checks that the goal is reached, and that no running host has a file of a deleted group.
func (m *model) expectShardCount(expectedCount int) {
	m.t.Helper()
	m.expectConvergence()
	document := m.loadDocument()
	if sharding := document.Sharding; sharding.Goal != nil || sharding.NewGroups != nil || sharding.GroupCount != expectedCount || sharding.SlotMap.GetShardCount() != expectedCount {
		m.t.Fatalf("the sharding is %+v, expected %d shards and no goal", sharding, expectedCount)
	}
	for shard, state := range m.shards {
		if state.Role != protocol.RoleActive || *state.Slots != *document.GetSlotMap().GetShardSlots(keyspace.ShardID(shard)) {
			m.t.Errorf("shard %d has the role %d and the slots %v, expected an active one with those of the document", shard, state.Role, state.Slots)
		}
	}
	for id, process := range m.processes {
		if m.isOfDeletedGroup(id) && !m.hosts[process.host].isDown && (process.isRunning || !process.directory.isDeleted) {
			m.t.Errorf("%+v of a deleted group remains as %+v", id, process)
		}
	}
	if index := slices.IndexFunc(document.Sharding.RemovedNodes, func(node clusterfile.RemovedNode) bool { return !m.hosts[catalog.HostID(node.Host)].isDown }); index >= 0 {
		m.t.Errorf("%+v is still listed as removed", document.Sharding.RemovedNodes[index])
	}
}

func TestGrowthIsBalancedWithoutAMove(t *testing.T) {
	for _, hostCount := range []int{1, 3, 12} {
		m := newModel(t, 12, hostCount)
		for _, shardCount := range []int{24, 12, 17} {
			m.setGoal(clusterfile.ShardingGoal{ShardCount: shardCount})
			m.expectShardCount(shardCount)
		}
		for address, entry := range m.loadDocument().Data.Replicas {
			if first := m.shards[address/keyspace.ReplicaCount].firstGeneration; entry.Instance.Generation != first {
				t.Errorf("on %d hosts, replica %d has generation %d, expected %d", hostCount, address, entry.Instance.Generation, first)
			}
		}
	}
}

func TestMigrationsWaitForLowerMemoryBudgets(t *testing.T) {
	m := newModel(t, 12, 3)
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 24})
	m.runUntil("the start of the new groups", func(d *catalog.Document) bool { return d.CountGroups() == 24 && d.Sharding.NewGroups == nil })
	for id, process := range m.processes {
		if id.Group == catalog.DataGroup && process.sharingNodeCount != 24 {
			t.Errorf("%+v has the memory of one of %d nodes, expected 24", id, process.sharingNodeCount)
		}
	}
}

// A host whose data disk is not mounted reports no free space.
func TestHostWithoutFreeSpaceReceivesNoReplica(t *testing.T) {
	m := newModel(t, 4, 3)
	host := m.addHost(0)
	m.hosts[host].freeBytes = 0
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 6})
	m.runUntil("the end of the growth", func(d *catalog.Document) bool { return d.Sharding.Goal == nil })
	m.runFor(2 * maxBalancingDelay)
	for id, process := range m.processes {
		if process.host == host {
			t.Errorf("%+v is on the host without free space", id)
		}
	}
}

func TestHostWithoutFreeSpaceGivesReplicasToAnAddedHost(t *testing.T) {
	m := newModel(t, 4, 3)
	m.hosts[getHostID(0)].freeBytes = 0
	added := m.addHost(0)
	m.runUntil("the moves to the added host", func(d *catalog.Document) bool { return len(listHostNodes(d, added)) == 2 })
}

func TestGrowthContinuesOnASpareIfAHostDiesBeforeItsNewNodeStarts(t *testing.T) {
	m := newModel(t, 2, 3)
	spare := m.addHost(catalog.NoZone)
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 3})
	m.runUntil("a new group", func(d *catalog.Document) bool { return d.CountGroups() == 3 })
	m.setHostDown(getHostID(2), true)
	m.runUntil("the end of the growth", func(d *catalog.Document) bool { return d.Sharding.Goal == nil })
	if document := m.loadDocument(); document.Sharding.WasCancelled || countNodes(document, spare) != 3 {
		t.Errorf("the spare has %d nodes, and WasCancelled is %t, expected 3 and false", countNodes(document, spare), document.Sharding.WasCancelled)
	}
}

func TestCancellationDeletesGroupsThatCannotStart(t *testing.T) {
	m := newModel(t, 2, 3)
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 3})
	m.runUntil("a new group", func(d *catalog.Document) bool { return d.CountGroups() == 3 })
	m.setHostDown(getHostID(2), true)
	m.runFor(modelReplaceAfter / 2)
	if progress := m.report.Resharding; progress == nil || !strings.Contains(progress.Status, string(getHostID(2))) {
		t.Errorf("the progress is %v, expected a wait for the host that is down", progress)
	}
	m.setGoal(clusterfile.ShardingGoal{IsCancelled: true})
	m.runUntil("the cancellation", func(d *catalog.Document) bool { return d.Sharding.Goal == nil })
	m.setHostDown(getHostID(2), false)
	if m.expectShardCount(2); !m.loadDocument().Sharding.WasCancelled {
		t.Error("the document does not record the cancellation")
	}
}

// A recovered catalog can return to a document from before the shards heard of the new groups.
func TestCancellationKeepsGroupsThatAShardKnows(t *testing.T) {
	m := newModel(t, 2, 3)
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 3})
	m.runUntil("a new group", func(d *catalog.Document) bool { return d.CountGroups() == 3 })
	outdated := m.loadDocument()
	m.runUntil("the next epoch", func(*catalog.Document) bool { return m.shards[0].Map.GetShardCount() == 3 })
	m.store = catalog.NewMemoryStore(outdated)
	m.setGoal(clusterfile.ShardingGoal{IsCancelled: true})
	m.expectShardCount(3)
}

func TestGrowthWaitsForAHostWithCapacity(t *testing.T) {
	m := newModel(t, 2, 3)
	m.updateDocument(func(d *catalog.Document) error { d.Hosts[1].MaxNodeCount = 2; return nil })
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 3})
	m.runFor(modelReplaceAfter)
	if progress := m.report.Resharding; m.loadDocument().CountGroups() != 2 || !strings.Contains(progress.Status, "zone 1 has no active host") {
		t.Fatalf("the progress is %v, expected a wait for zone 1", progress)
	}
	m.addHost(1)
	m.expectShardCount(3)
}

func TestGoalIsRefused(t *testing.T) {
	growth := &clusterfile.ShardingGoal{ShardCount: 3}
	for expectedText, prepare := range map[string]func(*model, *catalog.Document, Snapshot){
		"has no serving leader": func(_ *model, d *catalog.Document, s Snapshot) { delete(s.Nodes, d.GetInstanceID(getDataID(3))) },
		"cluster finalize":      func(_ *model, d *catalog.Document, s Snapshot) { s.Nodes[d.GetInstanceID(getDataID(3))].Shard = nil },
		"has not logged format": func(_ *model, d *catalog.Document, s Snapshot) {
			leader := s.Nodes[d.GetInstanceID(getDataID(3))]
			leader.Shard, leader.ActiveFormat = nil, format.Version6
		},
		"copy the one with which": func(m *model, d *catalog.Document, s Snapshot) {
			d.Catalog, s.Nodes[d.GetInstanceID(getDataID(3))].Shard.Map = catalog.Group{}, requireMap(m.shards[0].Map.WithShardCount(5))
		},
	} {
		m := newModel(t, 2, 3)
		document := m.loadDocument()
		snapshot := m.pollCluster(document)
		if err := checkShardingGoal(document, snapshot, growth); err != nil {
			t.Fatal(err)
		}
		prepare(m, document, snapshot)
		if err := checkShardingGoal(document, snapshot, growth); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the error is %v, expected one with %q", err, expectedText)
		}
	}
}

func requireMap(slotMap keyspace.Map, err error) keyspace.Map {
	if err != nil {
		panic(err)
	}
	return slotMap
}

// drawGoal replaces or cancels the goal.
func (r *randomRun) drawGoal() {
	document := r.loadDocument()
	switch choice := r.random.IntN(4); {
	case document.Sharding.GetGoal() != nil && choice > 0:
	case choice == 0:
		r.setGoal(clusterfile.ShardingGoal{IsCancelled: true})
	case choice == 1:
		slot := keyspace.Slot(r.random.IntN(keyspace.SlotCount))
		r.setGoal(clusterfile.ShardingGoal{Slots: keyspace.NewSlotSet(slot), Target: keyspace.ShardID(r.random.IntN(document.CountGroups()))})
	default:
		r.setGoal(clusterfile.ShardingGoal{ShardCount: 2 + r.random.IntN(7)})
	}
}
