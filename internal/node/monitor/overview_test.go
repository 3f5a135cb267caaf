package monitor

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const testShardCount = 4

// newHealthySamples describes a cluster in which replica 0 leads every shard.
func newHealthySamples(uptime time.Duration, committedCount uint64) []nodeSample {
	samples := make([]nodeSample, testShardCount*keyspace.ReplicaCount)
	for index := range samples {
		status := &samples[index].status
		status.Process = admin.Process{PID: 100 + index, Uptime: uptime}
		status.Term, status.IsReady, status.IsServing = 1, true, index%keyspace.ReplicaCount == 0
		if status.IsServing {
			status.Txn.Counters.Committed = committedCount
		}
	}
	return samples
}

func buildTestOverview(t *testing.T, previous, current []nodeSample) *Overview {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: testShardCount})
	if err != nil {
		t.Fatal(err)
	}
	return buildOverview(config, previous, current)
}

func TestOverviewClassifiesShards(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	samples[4].status.IsReady, samples[4].status.Reason = false, "catching up"
	samples[9] = nodeSample{err: errors.New("connection refused")}
	for _, leader := range []int{0, 3} {
		samples[leader].status.Txn.UnreachableShards = []keyspace.ShardID{2, 3}
	}
	samples[6].status.Txn.UnreachableShards = []keyspace.ShardID{0, 1, 3}
	overview := buildTestOverview(t, samples, samples)
	var states []ShardState
	for _, shard := range overview.Shards {
		states = append(states, shard.State)
	}
	if expected := []ShardState{ShardHealthy, ShardDegraded, ShardPartitioned, ShardUnavailable}; !slices.Equal(states, expected) {
		t.Errorf("states are %v, expected %v", states, expected)
	}
	down := overview.Shards[3].Replicas[0]
	if overview.ReadyNodeCount != 10 || overview.ServingShardCount != 3 || down.State != ReplicaDown || down.Reason != "connection refused" {
		t.Errorf("overview is %+v, expected 10 ready nodes, 3 serving shards and node 3.0 down", overview)
	}
}

func TestOverviewIgnoresResetCounters(t *testing.T) {
	previous, current := newHealthySamples(time.Second, 1000), newHealthySamples(3*time.Second, 1200)
	current[0].status.Txn.CommitLatency.RecordDuration(20 * time.Millisecond)
	current[3].status.Process.PID, current[3].status.Txn.Counters.Committed = 1, 5
	current[6].status.Process.Corruptions, current[6].status.Txn.Counters.Committed = 1, 5
	current[9].status = admin.Status{Process: current[9].status.Process}
	traffic := buildTestOverview(t, previous, current).Traffic
	if traffic.CommittedPerSecond != 100 || traffic.P99Millis < 16 || traffic.P99Millis > 24 {
		t.Errorf("traffic is %+v, expected that of shard 0: 100 a second at about 20 ms", traffic)
	}
}

func TestOverviewRanksListsOfCurrentLeaders(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	samples[1].status.IsServing, samples[1].status.Term = true, 2
	for node, key := range map[int]string{0: "deposed", 1: "warm", 3: "hot"} {
		samples[node].status.Txn.HotKeys = []lock.KeyStatus{{Key: key, ContentionScore: float32(node)}}
		samples[node].status.Txn.InDoubt = []txn.InDoubtAttempt{{Attempt: key, AgeMillis: int64(node)}}
	}
	overview := buildTestOverview(t, samples, samples)
	if len(overview.HotKeys) != 2 || overview.HotKeys[0].Key != "hot" || len(overview.InDoubt) != 2 || overview.InDoubt[0].Shard != 1 {
		t.Errorf("lists are %+v and %+v, expected shard 1 first and nothing of the deposed leader", overview.HotKeys, overview.InDoubt)
	}
}
