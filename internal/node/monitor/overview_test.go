package monitor

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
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
		status.Term, status.HasOpenedFiles, status.IsReady, status.IsServing = 1, true, true, index%keyspace.ReplicaCount == 0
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

// requireShardStates compares the state and the reason of each shard.
func requireShardStates(t *testing.T, overview *Overview, expected ...string) {
	t.Helper()
	var actual []string
	for _, shard := range overview.Shards {
		actual = append(actual, string(shard.State)+": "+shard.Reason)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("shards are %q, expected %q", actual, expected)
	}
}

func newCalls(shard keyspace.ShardID, count, refusedCount uint64, latency time.Duration) wire.ShardCalls {
	calls := wire.ShardCalls{Shard: shard, CallStatistics: wire.CallStatistics{RefusedCount: refusedCount}}
	calls.Latency.RecordDurations(latency, count)
	return calls
}

func TestOverviewFollowsTheCallsThatClientsReport(t *testing.T) {
	previous, current := newHealthySamples(time.Second, 0), newHealthySamples(3*time.Second, 0)
	previous[0].status.Calls = []wire.ShardCalls{newCalls(2, 1000, 1000, time.Second)}
	current[0].status.Calls = []wire.ShardCalls{newCalls(0, 1000, 9, time.Millisecond), newCalls(1, 100, 0, 2*time.Second), newCalls(2, 1150, 1040, time.Second)}
	current[4].status.Calls = []wire.ShardCalls{newCalls(2, 50, 0, time.Second)}
	current[4].status.Calls[0].UnknownCount = 10
	// The nodes refused many retries of those calls, and decided the others quickly.
	current[3].status.Txn.Counters.Refused = 9000
	current[3].status.Txn.CommitLatency.RecordDurations(time.Millisecond, 100)
	overview := buildTestOverview(t, previous, current)
	requireShardStates(t, overview, "healthy: ", "slow: its transactions take 1792 ms at p50 and 2043 ms at p99",
		"failing: 25% of its transactions are refused or end unknown", "healthy: ")
	if traffic := overview.Traffic; traffic.RefusedPerSecond != 24.5 || traffic.UnknownPerSecond != 5 || traffic.P99Millis < 1536 {
		t.Errorf("traffic is %+v, expected 24.5 refused and 5 unknown a second, and a p99 of about 2 s", traffic)
	}
}

func TestOverviewTellsASlowShardFromThoseThatWaitForIt(t *testing.T) {
	previous, current := newHealthySamples(time.Second, 0), newHealthySamples(2*time.Second, 0)
	current[0].status.Calls = []wire.ShardCalls{newCalls(0, 100, 0, time.Second), newCalls(1, 10, 0, time.Second)}
	current[3].status.Calls = []wire.ShardCalls{newCalls(1, 90, 0, time.Millisecond)}
	shards := buildTestOverview(t, previous, current).Shards
	if shards[0].IsTailOnly || !shards[1].IsTailOnly || shards[1].State != ShardSlow || shards[2].IsTailOnly {
		t.Errorf("shards are %+v, expected IsTailOnly only for the slow shard 1", shards)
	}
}

func TestOverviewShowsAPartitionBetweenTwoShards(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	samples[0].status.Txn.UnreachableShards = []keyspace.ShardID{1}
	requireShardStates(t, buildTestOverview(t, samples, samples), "degraded: its leader cannot reach shards [1]", "healthy: ", "healthy: ", "healthy: ")
}

func TestOverviewCountsAnInDoubtAttemptOnce(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	for node, key := range map[int]string{0: "seats", 6: "wallet"} {
		status := &samples[node].status.Txn
		status.InDoubtCount, samples[node].status.InDoubtIDs = 3, []string{"3/1/7", "unlisted", "only " + key}
		status.InDoubt = []txn.InDoubtAttempt{{Attempt: "3/1/7", Coordinator: 3, AgeMillis: int64(node), Keys: []string{key}}}
	}
	overview := buildTestOverview(t, samples, samples)
	expected := []InDoubtAttempt{{[]keyspace.ShardID{0, 2}, txn.InDoubtAttempt{Attempt: "3/1/7", Coordinator: 3, AgeMillis: 6, Keys: []string{"seats", "wallet"}}}}
	if overview.InDoubtCount != 4 || !reflect.DeepEqual(overview.InDoubt, expected) {
		t.Errorf("%d attempts are in doubt, with the list %+v; expected 4 and %+v", overview.InDoubtCount, overview.InDoubt, expected)
	}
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
	requireShardStates(t, overview, "healthy: ", "degraded: ", "partitioned: 2 other shards cannot reach its leader", "unavailable: it has no serving leader")
	down := overview.Shards[3].Replicas[0]
	if overview.ReadyNodeCount != 10 || overview.ServingShardCount != 3 || down.State != ReplicaDown || down.Reason != "connection refused" {
		t.Errorf("overview is %+v, expected 10 ready nodes, 3 serving shards and node 3.0 down", overview)
	}
}

func TestOverviewIgnoresResetCounters(t *testing.T) {
	previous, current := newHealthySamples(time.Second, 1000), newHealthySamples(3*time.Second, 1200)
	current[0].status.Calls = []wire.ShardCalls{newCalls(0, 1, 0, 20*time.Millisecond)}
	current[3].status.Calls = []wire.ShardCalls{newCalls(0, 1, 0, time.Second)}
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
	if len(overview.HotKeys) != 2 || overview.HotKeys[0].Key != "hot" || len(overview.InDoubt) != 2 || overview.InDoubt[0].Shards[0] != 1 {
		t.Errorf("lists are %+v and %+v, expected shard 1 first and nothing of the deposed leader", overview.HotKeys, overview.InDoubt)
	}
}

func TestIdleShardWithFullDisksDoesNotCountAsServing(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	for _, node := range []int{0, 1, 3} {
		samples[node].status.Process.DiskTotalBytes = 1 << 30
	}
	overview := buildTestOverview(t, samples, samples)
	requireShardStates(t, overview, "unavailable: it cannot serve, because disks are full: 0.0, 0.1", "healthy: ", "healthy: ", "healthy: ")
	if expected := []string{"a data disk of 127.0.0.1 has only 0 MiB free"}; overview.ServingShardCount != 3 || !slices.Equal(overview.Warnings, expected) {
		t.Errorf("%d shards serve and the warnings are %q, expected 3 and %q", overview.ServingShardCount, overview.Warnings, expected)
	}
}

func TestShardThatVerifiesItsSlotsDoesNotCountAsServing(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	samples[0].status.Shard, samples[3].status.Shard = &txn.ShardReport{Obstacle: "it needs all maps"}, &txn.ShardReport{}
	overview := buildTestOverview(t, samples, samples)
	if requireShardStates(t, overview, "unavailable: it needs all maps", "healthy: ", "healthy: ", "healthy: "); overview.ServingShardCount != 3 {
		t.Errorf("%d shards serve, expected 3", overview.ServingShardCount)
	}
}

func TestFeedIsNotActiveWhileAShardIsUnavailable(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	for node := range samples {
		samples[node].status.Txn.Feeds = []txn.FeedStatus{{Name: "mail", IsStarted: true, IsExpired: node == 0}}
	}
	samples[0] = nodeSample{err: errors.New("connection refused")}
	if feeds := buildTestOverview(t, samples, samples).Feeds; len(feeds) != 1 || feeds[0].State != FeedUnknown {
		t.Errorf("feeds are %+v, expected one in the state %s", feeds, FeedUnknown)
	}
}

func TestRetiredShardStallsABackupOnlyWithABacklog(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	for node := range samples {
		samples[node].status.Txn.Feeds = []txn.FeedStatus{{Name: "backup", IsBackup: true, IsStarted: true}}
	}
	last := &samples[9].status
	last.Process.Uptime = time.Hour
	for _, c := range []struct {
		role       protocol.ShardRole
		backlogAge time.Duration
		expected   FeedState
	}{{protocol.RoleActive, 0, FeedStalled}, {protocol.RoleRetired, 0, FeedActive}, {protocol.RoleRetired, time.Minute, FeedStalled}} {
		last.Shard, last.Txn.Feeds[0].BacklogAge = &txn.ShardReport{Role: c.role}, c.backlogAge
		if feeds := buildTestOverview(t, samples, samples).Feeds; len(feeds) != 1 || feeds[0].State != c.expected {
			t.Errorf("with role %v and a backlog of %v, feeds are %+v, expected one in the state %s", c.role, c.backlogAge, feeds, c.expected)
		}
	}
}

func TestOnlyAShardThatHasJoinedMustHaveEachFeed(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	for node := range 9 {
		samples[node].status.Txn.Feeds = []txn.FeedStatus{{Name: "mail", IsStarted: true}}
	}
	for role, expected := range map[protocol.ShardRole]FeedState{protocol.RoleJoining: FeedActive, protocol.RoleActive: FeedIncomplete} {
		samples[9].status.Shard = &txn.ShardReport{Role: role}
		if feeds := buildTestOverview(t, samples, samples).Feeds; len(feeds) != 1 || feeds[0].State != expected {
			t.Errorf("with role %v, feeds are %+v, expected one in the state %s", role, feeds, expected)
		}
	}
}
