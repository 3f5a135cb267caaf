package clusterfile

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// newMapAfter returns the map of a cluster that was created with one shard, and has had each of shardCounts since.
func newMapAfter(t *testing.T, shardCounts ...int) keyspace.Map {
	slotMap := keyspace.NewInitialMap(1)
	for _, shardCount := range shardCounts {
		var err error
		if slotMap, err = slotMap.WithShardCount(shardCount); err != nil {
			t.Fatal(err)
		}
	}
	return slotMap
}

func TestShardingFollowsOnlyTheChangeOfItsOwnGoal(t *testing.T) {
	stored := newMapAfter(t, 3)
	finished := &Sharding{GroupCount: 3, SlotMap: stored}
	growing := &Sharding{GroupCount: 5, SlotMap: stored, Goal: &ShardingGoal{ShardCount: 5}}
	shrinking := &Sharding{GroupCount: 3, SlotMap: stored, Goal: &ShardingGoal{ShardCount: 2}}
	for name, c := range map[string]struct {
		sharding   *Sharding
		logged     keyspace.Map
		isOutdated bool
	}{
		"no report":                 {finished, keyspace.Map{}, false},
		"no change":                 {nil, newMapAfter(t), false},
		"first change":              {nil, stored, true},
		"same epoch":                {finished, stored, false},
		"same epoch, another count": {finished, newMapAfter(t, 2), true},
		"stale report":              {&Sharding{GroupCount: 2, SlotMap: newMapAfter(t, 3, 2)}, stored, false},
		"change without a goal":     {finished, newMapAfter(t, 3, 2), true},
		"own growth":                {growing, newMapAfter(t, 3, 5), false},
		"another growth":            {growing, newMapAfter(t, 3, 4), true},
		"shrink during a growth":    {growing, newMapAfter(t, 3, 2), true},
		"two changes":               {growing, newMapAfter(t, 3, 2, 5), true},
		"own shrink":                {shrinking, newMapAfter(t, 3, 2), false},
		"growth during a shrink":    {shrinking, newMapAfter(t, 3, 4), true},
	} {
		if err := c.sharding.CheckFollowsLog(c.logged); errors.Is(err, ErrOutdated) != c.isOutdated {
			t.Errorf("%s: the error is %v, expected ErrOutdated: %t", name, err, c.isOutdated)
		}
	}
}

func TestNextGenerationCountsEachRemovalAfterAGrowth(t *testing.T) {
	growing := &Groups{SlotMap: newMapAfter(t, 2), NextGeneration: 5, Nodes: make([]placement.Entry, 3*keyspace.ReplicaCount)}
	for name, testCase := range map[string]struct {
		logged   keyspace.Map
		expected replica.Generation
	}{
		"admission":               {newMapAfter(t, 2, 3), 5},
		"admission and shrink":    {newMapAfter(t, 2, 3, 1), 6},
		"cancellation and shrink": {newMapAfter(t, 2, 1), 7},
	} {
		if actual := growing.ComputeNextGeneration(testCase.logged); actual != testCase.expected {
			t.Errorf("%s: ComputeNextGeneration returned %d, expected %d", name, actual, testCase.expected)
		}
	}
}
