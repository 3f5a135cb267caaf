package monitor

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// newServingTopology has two shards of generation 1, which replica 0 leads.
func newServingTopology() (*clusterfile.Config, []*admin.Status) {
	config := &clusterfile.Config{ShardCount: 2, InitialShardCount: 2, Nodes: make([]clusterfile.Node, 2*keyspace.ReplicaCount)}
	statuses := make([]*admin.Status, len(config.Nodes))
	for index := range statuses {
		status := &admin.Status{Address: wire.Address(index), Generation: 1}
		config.Nodes[index].Generation, status.Term, status.HasRejoined, statuses[index] = 1, 5, true, status
		if status.Address.GetReplica() == 0 {
			status.Shard = &txn.ShardReport{Map: keyspace.NewInitialMap(2)}
		}
	}
	return config, statuses
}

func TestRemovalNeedsTheEvidenceOfCurrentLeaders(t *testing.T) {
	removedNode, reusedNode := wire.GetNodeAddress(2, 1), wire.GetNodeAddress(1, 1)
	for name, c := range map[string]struct {
		node        wire.Address
		change      func(statuses []*admin.Status)
		isConfirmed bool
	}{
		"all members omit the shard": {removedNode, func([]*admin.Status) {}, true},
		"a follower is down":         {removedNode, func(s []*admin.Status) { s[1] = nil }, true},
		"no node answers":            {removedNode, func(s []*admin.Status) { clear(s) }, false},
		"a member has no leader":     {removedNode, func(s []*admin.Status) { s[3] = nil }, false},
		"a leader is deposed":        {removedNode, func(s []*admin.Status) { s[1], s[2].Term = nil, 6 }, false},
		"a member verifies a loss":   {removedNode, func(s []*admin.Status) { s[0].Shard.Obstacle = "loss" }, false},
		"a later group is a member":  {reusedNode, func([]*admin.Status) {}, true},
		"the later group is joining": {reusedNode, func(s []*admin.Status) { s[3].Shard.Role = protocol.RoleJoining }, false},
		"the instance itself serves": {reusedNode, func(s []*admin.Status) { s[4].Generation = 0 }, false},
		"the successor lacks data":   {reusedNode, func(s []*admin.Status) { s[4].HasRejoined = false }, false},
	} {
		config, statuses := newServingTopology()
		c.change(statuses)
		if err := newTopology(config, statuses).ConfirmRemoval(c.node, 0); (err == nil) != c.isConfirmed || err != nil && !errors.Is(err, ErrRemovalUnconfirmed) {
			t.Errorf("%s: the error is %v, expected a confirmation: %t", name, err, c.isConfirmed)
		}
	}
}

func TestReshardingOfAnotherFileIsRefused(t *testing.T) {
	for report, isRefused := range map[*txn.ShardReport]bool{
		{Phase: protocol.MigrationPurging}: false, {Phase: protocol.MigrationExporting}: true, {Role: protocol.RoleRetired}: true,
	} {
		config, statuses := newServingTopology()
		statuses[3].Shard = report
		if err := newTopology(config, statuses).CheckNoOtherResharding(); (err != nil) != isRefused {
			t.Errorf("the report %+v has the error %v, expected a refusal: %t", report, err, isRefused)
		}
	}
}

func TestJoiningGroupThatOwnsSlotsIsRecreated(t *testing.T) {
	initial := keyspace.NewInitialMap(1)
	grown, growthErr := initial.WithShardCount(2)
	migrated, err := grown.WithMigration(1, keyspace.NewSlotSet(7), 1)
	if err = errors.Join(growthErr, err); err != nil {
		t.Fatal(err)
	}
	leader := &admin.Status{Address: wire.GetNodeAddress(1, 0), Shard: &txn.ShardReport{Map: initial, Role: protocol.RoleJoining}}
	for slotMap, expected := range map[*keyspace.Map]bool{&initial: false, &grown: false, &migrated: true} {
		if actual := isRecreatedGroup(leader, []nodeSample{{status: admin.Status{Shard: &txn.ShardReport{Map: *slotMap}}}}); actual != expected {
			t.Errorf("beside a member of epoch %d, isRecreatedGroup is %t, expected %t", slotMap.GetEpoch(), actual, expected)
		}
	}
}

func TestFileThatLacksAShardIsRefusedWithoutALeader(t *testing.T) {
	for epoch, isOutdated := range []bool{false, true} {
		config, statuses := newServingTopology()
		follower := statuses[1]
		clear(statuses)
		statuses[1], follower.MembershipEpoch, follower.CurrentShardCount = follower, keyspace.MembershipEpoch(epoch), 3
		if err := newTopology(config, statuses).CheckFileIsCurrent(); errors.Is(err, clusterfile.ErrOutdated) != isOutdated {
			t.Errorf("with a follower of epoch %d the error is %v, expected ErrOutdated: %t", epoch, err, isOutdated)
		}
	}
}
