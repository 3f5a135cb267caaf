package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

const (
	// catchUpLoadInterval makes a leader propose about 200 KB a second, which counts as busy.
	catchUpLoadInterval = 3 * time.Millisecond
	outageDuration      = 6 * time.Second
)

// startLaggingGroup returns a group under load whose nodes[2] has been down for outageDuration, and
// the number of entries that it has missed.
func startLaggingGroup(t *testing.T, config simcluster.Config) (g *group, missedCount uint64) {
	t.Helper()
	config.NetworkLatency, config.SyncLatency = 200*time.Microsecond, 500*time.Microsecond
	config.Options.MessageBytes, config.Options.CachedLogBytes = 5000, 50_000
	if config.Options.CatchUpBytesPerSecond == 0 {
		config.Options.CatchUpBytesPerSecond = 1
	}
	g = startGroup(t, config)
	g.keySuffix = strings.Repeat("-", 500)
	g.startLoad(catchUpLoadInterval)
	g.nodes[2].Crash()
	g.RunFor(outageDuration)
	return g, g.nodes[0].GetStatus().LastIndex
}

// measureCatchUp returns the time until nodes[2] has applied nearly all entries of the leader.
func (g *group) measureCatchUp() time.Duration {
	g.t.Helper()
	startTime := g.GetTime()
	g.waitUntil("the follower catches up", time.Minute, func() bool {
		leader := g.FindLeader(0)
		return leader != nil && g.nodes[2].Replica.GetAppliedIndex()+30 >= leader.Replica.GetAppliedIndex()
	})
	return g.GetTime() - startTime
}

func TestCatchUpIsPacedOnlyWhileItDelaysClients(t *testing.T) {
	cases := []struct {
		name                     string
		options                  replica.Options
		beforeStart              func(g *group)
		minDuration, maxDuration time.Duration
	}{
		{"busy leader", replica.Options{}, func(*group) {}, outageDuration * 3 / 4, outageDuration * 5 / 4},
		{"higher rate", replica.Options{CatchUpBytesPerSecond: 700_000}, func(*group) {}, outageDuration / 5, outageDuration / 2},
		{"idle leader", replica.Options{}, func(g *group) { g.isLoadActive = false; g.RunFor(time.Second) }, 0, 2 * time.Second},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			g, _ := startLaggingGroup(t, simcluster.Config{Options: c.options})
			c.beforeStart(g)
			g.nodes[2].Start()
			if duration := g.measureCatchUp(); duration < c.minDuration || duration > c.maxDuration {
				t.Errorf("catch-up took %v, expected %v to %v", duration, c.minDuration, c.maxDuration)
			}
			g.expectConvergence()
		})
	}
}

func TestReplicasOfOneZoneBeginToApplyAtDifferentTimes(t *testing.T) {
	const shardCount, period = 4, 8 * time.Second
	g := newGroup(t, simcluster.Config{ShardCount: shardCount, Options: replica.Options{MessageBytes: 5000, CatchUpBytesPerSecond: 1 << 20}})
	g.keySuffix = strings.Repeat("-", 500)
	var proposeKeys func()
	proposeKeys = func() {
		for shard := range keyspace.ShardID(shardCount) {
			if leader := g.FindLeader(shard); leader != nil {
				g.proposeKey(leader)
			}
		}
		g.ScheduleAction(catchUpLoadInterval, proposeKeys)
	}
	g.RunFor(time.Second)
	returning := []*simcluster.Node{g.GetGroup(0)[2], g.GetGroup(1)[2], g.GetGroup(3)[2]}
	for _, node := range returning {
		node.Crash()
	}
	proposeKeys()
	g.RunFor(time.Second)
	startTime := g.GetTime()
	for _, node := range returning {
		node.Start()
	}
	for _, node := range returning {
		g.waitUntil("the replica applies", period, func() bool { return node.Replica.GetAppliedIndex() > 100 })
		offset := replica.GetStartOffset(node.Address.GetShard(), 8<<20, 1<<20)
		if elapsed := g.GetTime() - startTime; elapsed < offset || elapsed > offset+time.Second {
			t.Errorf("replica %v applied after %v, expected within 1s after %v", node.Address, elapsed, offset)
		}
	}
	if elapsed := g.GetTime() - startTime; elapsed < period/2 {
		t.Errorf("all replicas applied within %v, expected at least %v", elapsed, period/2)
	}
}

func TestLeaderSendsNoFasterThanFollowerApplies(t *testing.T) {
	g, missedCount := startLaggingGroup(t, simcluster.Config{})
	g.nodes[2].Start()
	g.RunFor(time.Second)
	if status := g.nodes[2].GetStatus(); status.LastIndex > missedCount/2 || status.LastIndex > status.AppliedIndex+50 {
		t.Errorf("status is %+v, expected less than half of %d entries and at most 50 unapplied", status, missedCount)
	}
}

func isWarmingUpInBackground(node *simcluster.Node) bool {
	return node.Replica.GetWarmupPace() == rowstore.WarmupBackground
}

func TestFollowerWarmsUpAfterItsCatchUp(t *testing.T) {
	g, _ := startLaggingGroup(t, simcluster.Config{})
	g.nodes[2].Start()
	g.RunFor(time.Second)
	if pace := g.nodes[2].Replica.GetWarmupPace(); pace != rowstore.WarmupPaused {
		t.Errorf("the warm-up pace is %d during the catch-up, expected WarmupPaused", pace)
	}
	g.measureCatchUp()
	g.waitUntil("the follower warms up", time.Second, func() bool { return isWarmingUpInBackground(g.nodes[2]) })
}

func TestPacingEndsWhenCommitsNeedTheFollower(t *testing.T) {
	configs := map[string]simcluster.Config{
		"log":            {},
		"state transfer": {CheckpointWriteCount: 100, Options: replica.Options{RetainedLogBytes: 500_000}},
	}
	for name, config := range configs {
		for failedReplica := range 2 {
			t.Run(name, func(t *testing.T) {
				g, _ := startLaggingGroup(t, config)
				g.nodes[2].Start()
				g.RunFor(200 * time.Millisecond)
				g.nodes[failedReplica].Crash()
				if stall := g.measureLongestStall(5 * time.Second); stall > time.Second {
					t.Errorf("longest stall without replica %d is %v, expected at most 1s", failedReplica, stall)
				}
			})
		}
	}
}

func TestStateTransferIsPacedAndSentOnce(t *testing.T) {
	g, _ := startLaggingGroup(t, simcluster.Config{CheckpointWriteCount: 100, Options: replica.Options{RetainedLogBytes: 500_000}})
	node := g.nodes[2]
	node.Start()
	g.waitUntil("the state transfer begins", time.Second, func() bool { return g.nodes[0].GetStatus().StateTransferSendCount > 0 })
	if g.RunUntil(2*time.Second, func() bool { return node.GetStatus().StateTransferInstallCount > 0 }) {
		t.Error("the state transfer was installed within 2s, expected pacing")
	}
	g.measureCatchUp()
	if count := g.nodes[0].GetStatus().StateTransferSendCount; count != 1 {
		t.Errorf("%d state transfers, expected 1", count)
	}
}

func TestOldEntriesAreReadOnlyAfterPrefetch(t *testing.T) {
	for name, disturb := range map[string]func(*group){
		"paced":            func(*group) {},
		"urgent":           func(g *group) { g.nodes[1].Crash() },
		"follower restart": func(g *group) { g.nodes[1].Crash(); g.nodes[1].Start() },
	} {
		t.Run(name, func(t *testing.T) {
			g, missedCount := startLaggingGroup(t, simcluster.Config{ReadLatency: 10 * time.Millisecond})
			g.nodes[2].Start()
			disturb(g)
			g.measureCatchUp()
			for _, node := range g.nodes {
				// After a start Raft reads the entry whose commit was not saved. The recovery has just read it too.
				if count := node.CountBlockingLogReads(); count > 1 {
					t.Errorf("node %v read %d of %d entries without a prefetch, expected at most 1", node.Address, count, missedCount)
				}
			}
		})
	}
}

func TestFollowersWarmUpAfterTheirLeader(t *testing.T) {
	const warmupDuration = 2 * time.Second
	g := newGroup(t, simcluster.Config{WarmupDuration: warmupDuration})
	g.RunFor(warmupDuration / 2)
	for index, expected := range []rowstore.WarmupPace{rowstore.WarmupUrgent, rowstore.WarmupPaused, rowstore.WarmupPaused} {
		if actual := g.nodes[index].Replica.GetWarmupPace(); actual != expected {
			t.Errorf("the warm-up pace of replica %d is %d while the leader is cold, expected %d", index, actual, expected)
		}
	}
	g.waitUntil("the followers warm up", warmupDuration, func() bool { return isWarmingUpInBackground(g.nodes[1]) && isWarmingUpInBackground(g.nodes[2]) })
}

func TestLargeStateTransferAccelerates(t *testing.T) {
	// At twice the rate of the load, the rows of this outage and the entries after them would take as long again.
	const longOutage = 100 * time.Second
	g, _ := startLaggingGroup(t, simcluster.Config{CheckpointWriteCount: 100, Options: replica.Options{RetainedLogBytes: 10 << 20}})
	g.RunFor(longOutage)
	g.nodes[2].Start()
	if duration := g.measureCatchUp(); duration > longOutage/2 {
		t.Errorf("catch-up took %v, expected at most %v", duration, longOutage/2)
	}
	if count := g.nodes[0].GetStatus().StateTransferSendCount; count != 1 {
		t.Errorf("%d state transfers, expected 1", count)
	}
}
