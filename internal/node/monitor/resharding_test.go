package monitor

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// setLeaderReports gives the leader of each member of slotMap its report.
func setLeaderReports(samples []nodeSample, slotMap keyspace.Map) {
	for shard := range keyspace.ShardID(slotMap.GetShardCount()) {
		samples[shard*keyspace.ReplicaCount].status.Shard = &txn.ShardReport{Map: slotMap, Slots: slotMap.GetShardSlots(shard)}
	}
}

func TestOnlyMembersAreUnavailable(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	setLeaderReports(samples, keyspace.NewInitialMap(2))
	for node := keyspace.ReplicaCount; node < len(samples); node++ {
		samples[node] = nodeSample{err: errors.New("connection refused")}
	}
	overview := buildTestOverview(t, samples, samples)
	if requireShardStates(t, overview, "healthy: ", "unavailable: it has no serving leader", "joining: ", "joining: "); overview.UnavailableShardCount != 1 {
		t.Errorf("%d shards are unavailable, expected 1", overview.UnavailableShardCount)
	}
}

func TestMigratedSlotIsListedOnceAtItsOwner(t *testing.T) {
	samples, slotMap := newHealthySamples(time.Second, 0), keyspace.NewInitialMap(testShardCount)
	setLeaderReports(samples, slotMap)
	const slot = keyspace.SlotCount - 1
	owner := slotMap.GetSlotShard(slot)
	samples[(owner+1)%testShardCount*keyspace.ReplicaCount].status.SlotLoads = []lock.SlotLoad{{Slot: slot, AccessesPerSecond: 40}}
	samples[owner*keyspace.ReplicaCount].status.SlotLoads = []lock.SlotLoad{{Slot: slot, AccessesPerSecond: 27}}
	expected := []HotSlot{{owner, lock.SlotLoad{Slot: slot, AccessesPerSecond: 67}}}
	if actual := buildTestOverview(t, samples, samples).HotSlots; !slices.Equal(actual, expected) {
		t.Errorf("the busiest slots are %+v, expected %+v", actual, expected)
	}
}

func TestStalledBackupOfAgentsAdvisesNoRestart(t *testing.T) {
	samples := newHealthySamples(time.Minute, 0)
	for node := range samples {
		samples[node].status.IsManaged, samples[node].status.Txn.Feeds = true, []txn.FeedStatus{{Name: "backup", IsStarted: true, IsBackup: true}}
	}
	if warnings := strings.Join(buildTestOverview(t, samples, samples).Warnings, "; "); !strings.Contains(warnings, "the agents' backup") || strings.Contains(warnings, "--follow") {
		t.Errorf("warnings are %q, expected advice for the agents' backup", warnings)
	}
}

func TestCancelledShrinkHasNoWarning(t *testing.T) {
	report := &txn.ShardReport{RemovalObstacle: "a feed"}
	report.LastID = 1
	for _, wasCancelled := range []bool{false, true} {
		var overview Overview
		overview.addRole(&Shard{ID: 2}, report, &clusterfile.Sharding{WasCancelled: wasCancelled})
		if hasWarning := len(overview.Warnings) > 0; hasWarning == wasCancelled {
			t.Errorf("WasCancelled is %t, and the warnings are %q, expected one only without a cancellation", wasCancelled, overview.Warnings)
		}
	}
}
