package controller

import (
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// modelShard follows the commands of package reshard. The simulator covers that protocol, and this model the groups around it.
type modelShard struct {
	txn.ShardReport
	// firstGeneration is that of the nodes with which the group was created.
	firstGeneration replica.Generation
	// remainingStepCount is the rest of an export's duration.
	remainingStepCount int
}

func newModelShards(shardCount int) (shards []*modelShard) {
	slotMap := keyspace.NewInitialMap(shardCount)
	for shard := range keyspace.ShardID(shardCount) {
		shards = append(shards, &modelShard{ShardReport: txn.ShardReport{Map: slotMap, Slots: slotMap.GetShardSlots(shard)}})
	}
	return shards
}

func (s *modelShard) mergeMap(other keyspace.Map) {
	var err error
	if s.Map, _, err = s.Map.MergeWith(other); err != nil {
		panic(err)
	}
}

func (s *modelShard) executeCommand(command *txn.ShardCommand) {
	switch export := command.Migration; {
	case command.Action == migration.ActionExport:
		if s.Phase == protocol.MigrationIdle && export.ID > s.LastID && export.Slots.ExcludeSlots(s.Slots).CountSlots() == 0 {
			s.Phase, s.Migration, s.LastID, s.remainingStepCount = protocol.MigrationExporting, export, export.ID, copyStepCount
		}
	case command.Action == migration.ActionCancel:
		if s.Migration.ID == export.ID {
			s.Phase = protocol.MigrationIdle
		}
	case command.Action == migration.ActionRetire:
		if s.Role == protocol.RoleActive && s.Slots.CountSlots() == 0 && command.Map.GetEpoch() == s.Map.GetEpoch() {
			s.Role, s.RemainingShardCount = protocol.RoleRetired, command.RemainingShardCount
		}
	case command.Map.GetEpoch() > s.Map.GetEpoch():
		if s.mergeMap(*command.Map); command.Action == migration.ActionActivate {
			s.Role = protocol.RoleActive
		}
	}
}

// advanceMigrations releases and adopts slots in one step. It cancels a migration whose target has retired.
func (m *model) advanceMigrations() {
	for _, source := range m.shards {
		if source.remainingStepCount--; source.Phase != protocol.MigrationExporting || source.remainingStepCount > 0 {
			continue
		}
		export := source.Migration
		if source.Phase = protocol.MigrationIdle; int(export.Target) >= len(m.shards) || m.shards[export.Target].Role != protocol.RoleActive {
			continue
		}
		released, err := source.Map.WithMigration(export.ID, export.Slots, export.Target)
		if err != nil {
			m.t.Fatal(err)
		}
		target := m.shards[export.Target]
		source.Map, source.Slots = released, source.Slots.ExcludeSlots(export.Slots)
		target.mergeMap(released)
		target.Slots, target.LastID = target.Map.GetShardSlots(export.Target), max(target.LastID, export.ID)
	}
}

// followGroups follows each commit. It fails the test if a group is deleted while it is a member.
func (m *model) followGroups(document *catalog.Document) {
	for len(m.shards) > document.CountGroups() {
		shard := len(m.shards) - 1
		isMember := slices.ContainsFunc(m.shards[:document.CountGroups()], func(other *modelShard) bool { return other.Map.GetShardCount() > shard })
		if removed := m.shards[shard]; removed.Role == protocol.RoleActive || removed.Slots.CountSlots() > 0 || isMember {
			m.t.Fatalf("shard %d is deleted in the state %+v", shard, removed)
		}
		m.shards = m.shards[:shard]
	}
	for address := len(m.shards) * keyspace.ReplicaCount; address < len(document.Data.Replicas); address++ {
		id := getDataID(wire.Address(address))
		instance := document.GetInstanceID(id)
		if previous, wasUsed := m.latest[id]; wasUsed && previous.Generation >= instance.Generation || m.processes[instance] != nil {
			m.t.Fatalf("the new %+v does not supersede %+v", instance, previous)
		}
		m.latest[id], m.contactTimes[id] = instance, 0
		m.processes[instance] = &modelProcess{host: document.GetReplica(id).Instance.HostID, directory: &modelDirectory{}}
		if delete(m.exclusions, id); id.Address.GetReplica() == 0 {
			report := txn.ShardReport{Map: document.GetSlotMap(), Slots: keyspace.NewSlotSet(), Role: protocol.RoleJoining}
			m.shards = append(m.shards, &modelShard{ShardReport: report, firstGeneration: instance.Generation})
		}
	}
}

func (m *model) isOfDeletedGroup(id catalog.InstanceID) bool {
	shard := int(id.Address.GetShard())
	return id.Group == catalog.DataGroup && (shard >= len(m.shards) || id.Generation < m.shards[shard].firstGeneration)
}

// listRemovedInstances returns those that the agent of host deletes once it has document.
func listRemovedInstances(document *catalog.Document, host catalog.HostID) (ids []catalog.InstanceID) {
	for _, node := range document.Sharding.GetRemovedNodes() {
		if node.Host == string(host) {
			ids = append(ids, catalog.InstanceID{ReplicaID: getDataID(node.Address), Generation: node.Generation})
		}
	}
	return ids
}

func (m *model) deleteRemovedNodes(host catalog.HostID, document *catalog.Document) {
	for _, node := range document.Sharding.GetRemovedNodes() {
		// After a cancelled retirement, the directory has the name of an earlier generation.
		_, generation, _ := clusterfile.ParseInstanceName(filepath.Base(node.DataPath))
		id := catalog.InstanceID{ReplicaID: getDataID(node.Address), Generation: generation}
		if !m.isOfDeletedGroup(id) {
			m.t.Fatalf("%+v is deleted, but its group exists", id)
		} else if process := m.processes[id]; process != nil && node.Host == string(host) {
			process.directory.isDeleted = true
		}
	}
}

// describeShard makes the first current replica the leader, if another is current too.
func (m *model) describeShard(id catalog.InstanceID, status *admin.Status) {
	var current []catalog.InstanceID
	for zone := range keyspace.ReplicaCount {
		if member := m.latest[catalog.ReplicaID{Group: id.Group, Address: wire.GetNodeAddress(id.Address.GetShard(), zone)}]; m.isCurrent(member) {
			current = append(current, member)
		}
	}
	if id.Group == catalog.DataGroup && len(current) > 1 && current[0] == id {
		status.IsServing, status.Shard = true, new(m.shards[id.Address.GetShard()].ShardReport)
	}
}
