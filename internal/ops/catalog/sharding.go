package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// CountGroups returns the number of data shards that have replicas.
func (d *Document) CountGroups() int { return len(d.Data.Replicas) / keyspace.ReplicaCount }

// HasReplica reports whether the group of id exists.
func (d *Document) HasReplica(id ReplicaID) bool {
	return int(id.Address) < len(d.GetGroup(id.Group).Replicas)
}

// GetSlotMap is clusterfile.Config.GetKeyspace.
func (d *Document) GetSlotMap() keyspace.Map {
	if d.Sharding == nil {
		return keyspace.NewInitialMap(d.CountGroups())
	}
	return d.Sharding.SlotMap
}

// SetShardingGoal fails if another goal is unfinished, unless goal cancels that. It is idempotent.
func (d *Document) SetShardingGoal(goal *clusterfile.ShardingGoal) error {
	if err := goal.Validate(d.CountGroups()); err != nil {
		return err
	}
	if pending := d.Sharding.GetGoal(); pending != nil && !goal.IsCancelled && pending.String() != goal.String() {
		return fmt.Errorf("'cluster %v' is unfinished; repeat that command, or run 'cluster reshard --cancel'", pending)
	}
	if d.Sharding == nil {
		d.Sharding = &clusterfile.Sharding{GroupCount: d.CountGroups(), SlotMap: d.GetSlotMap(), NextGeneration: 1}
	}
	d.Sharding.Goal = goal
	return nil
}

// AddGroups adds a replica on each of hosts, in the order of their addresses. groups needs only its Term and Metadata.
func (d *Document) AddGroups(groups clusterfile.NewGroups, hosts []*Host) {
	groups.FirstShard, groups.Generation = keyspace.ShardID(d.CountGroups()), d.Sharding.NextGeneration
	for _, host := range hosts {
		port := d.findFreePorts(host)
		instance := Instance{HostID: host.ID, Generation: groups.Generation, HTTPPort: port, BinaryPort: port + 1}
		d.Data.Replicas = append(d.Data.Replicas, Replica{Instance: instance, NextGeneration: groups.Generation + 1})
	}
	d.Sharding.GroupCount, d.Sharding.NewGroups = d.CountGroups(), &groups
}

// RemoveGroups keeps the first groupCount groups, and lists the instances of the others for deletion.
func (d *Document) RemoveGroups(groupCount int) {
	s := d.Sharding
	s.RemovedNodes = append(s.RemovedNodes, d.listNodesFrom(groupCount)...)
	s.NextGeneration++ // See clusterfile.Groups.IsAfter.
	for _, entry := range d.Data.Replicas[groupCount*keyspace.ReplicaCount:] {
		s.NextGeneration = max(s.NextGeneration, entry.NextGeneration)
	}
	maps.DeleteFunc(d.Data.RecoveryEpochs, func(shard keyspace.ShardID, _ format.RecoveryEpoch) bool { return int(shard) >= groupCount })
	d.Data.Replicas, s.GroupCount, s.NewGroups = d.Data.Replicas[:groupCount*keyspace.ReplicaCount], groupCount, nil
}

// listNodesFrom returns the assigned instances of the groups from firstShard on.
func (d *Document) listNodesFrom(firstShard int) (nodes []clusterfile.RemovedNode) {
	for address := firstShard * keyspace.ReplicaCount; address < len(d.Data.Replicas); address++ {
		id := ReplicaID{DataGroup, wire.Address(address)}
		for _, instance := range d.GetReplica(id).ListAssignedInstances() {
			nodes = append(nodes, clusterfile.RemovedNode{
				Address: id.Address, Generation: instance.Generation, Host: d.GetLocation(instance).Host, DataPath: d.GetDataPath(id, instance),
			})
		}
	}
	return nodes
}

// validateShardingChange checks that no generation of a deleted group is used again, and that only such groups are deleted.
func validateShardingChange(previous, next *Document) error {
	if next.Sharding == nil {
		if previous.Sharding != nil || previous.CountGroups() != next.CountGroups() {
			return errors.New("a change without sharding cannot alter the shard count, or follow one with it")
		}
		return nil
	}
	if _, isOutdated, err := next.GetSlotMap().MergeWith(previous.GetSlotMap()); err != nil || isOutdated {
		return errors.Join(errors.New("slot_map lacks a change of the previous one"), err)
	}
	deletable := slices.Concat(previous.Sharding.GetRemovedNodes(), previous.listNodesFrom(next.CountGroups()))
	for _, node := range next.Sharding.RemovedNodes {
		if !slices.Contains(deletable, node) {
			return fmt.Errorf("node %s in %s is listed as removed, but is not one of a deleted group", node.GetName(), node.DataPath)
		}
	}
	if previous.Sharding == nil {
		return nil
	}
	minGeneration := previous.Sharding.NextGeneration
	for address := len(previous.Data.Replicas); address < len(next.Data.Replicas); address++ {
		if generation := next.Data.Replicas[address].Instance.Generation; generation < minGeneration {
			return fmt.Errorf("the new replica %v has generation %d, expected at least %d", wire.Address(address), generation, minGeneration)
		}
	}
	if next.Sharding.NextGeneration < minGeneration {
		return fmt.Errorf("the next_generation of new groups is %d, expected at least %d", next.Sharding.NextGeneration, minGeneration)
	}
	return nil
}
