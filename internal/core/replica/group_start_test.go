package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// newCrashedGroup returns a group whose stopped replicas each have 6 MB of entries to replay, and need warmupDuration for their caches.
func newCrashedGroup(t *testing.T, config simcluster.Config, warmupDuration time.Duration) *group {
	t.Helper()
	config.CheckpointWriteCount, config.Options.CheckpointLogBytes, config.Options.CatchUpBytesPerSecond = 1<<20, 1<<30, 256<<10
	g := startGroup(t, config)
	g.keySuffix = strings.Repeat("-", 1000)
	g.startLoad(time.Millisecond)
	g.waitUntil("6000 keys are acknowledged", time.Minute, func() bool { return len(g.acknowledged) >= 6000 })
	g.keySuffix = strings.Repeat("-", 500)
	g.expectConvergence()
	for _, node := range g.nodes {
		node.Crash()
		node.WarmupDuration = warmupDuration
	}
	return g
}

func (g *group) startNodes() {
	for _, node := range g.nodes {
		node.Start()
	}
}

// The paced replay of a follower would take 20 s.
func TestStartOfSlowLeaderPreparesOneSuccessor(t *testing.T) {
	for name, leaderWarmupDuration := range map[string]time.Duration{"cold leader": time.Minute, "warm leader": 500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			g := newCrashedGroup(t, simcluster.Config{}, 500*time.Millisecond)
			g.nodes[0].WarmupDuration = leaderWarmupDuration
			g.startNodes()
			g.startLoad(catchUpLoadInterval)
			g.waitForLeader(g.nodes[0], time.Second)
			g.nodes[0].StartStalls(40*time.Millisecond, 60*time.Millisecond)
			g.waitUntil("the leader leaves", 3*time.Second, func() bool { return g.countTransfers() > 0 })
			if g.nodes[1].GetStatus().IsReady == g.nodes[2].GetStatus().IsReady {
				t.Errorf("IsReady is %t on both followers, expected only one to have replayed its log", g.nodes[1].GetStatus().IsReady)
			}
			g.waitUntil("another node leads", time.Second, func() bool { return g.FindLeader(0) != nil && g.FindLeader(0) != g.nodes[0] })
			g.expectConvergence()
		})
	}
}

// The followers' hosts are busy enough to explain the leader's jitter. The simulator has no CPU time, so slow reads prolong the replay.
func TestStartOfStarvedLeaderEndsInATransferUnlessAllHostsAreExhausted(t *testing.T) {
	for load, expectedCount := range map[health.HostLoad]uint64{
		{SparePercent: 20, UsedCores: 0.3, CoreCount: 8}: 1, {SparePercent: 5, UsedCores: 0.3, CoreCount: 8}: 0, {SparePercent: 5, UsedCores: 0.05, CoreCount: 8}: 1,
	} {
		g := newCrashedGroup(t, simcluster.Config{ReadLatency: 15 * time.Millisecond, Options: replica.Options{MessageBytes: 5000}}, time.Second)
		g.startNodes()
		g.startHostLoads(func(*simcluster.Node) health.HostLoad { return load })
		g.waitUntil("the preferred leader is elected", 5*time.Second, g.nodes[0].Replica.IsLeader)
		g.nodes[0].StartStalls(10*time.Millisecond, 220*time.Millisecond)
		g.expectTransferCount(6*time.Second, expectedCount)
		if hasServingFollower := g.nodes[1].GetStatus().IsServing || g.nodes[2].GetStatus().IsServing; hasServingFollower != (expectedCount > 0) {
			t.Errorf("another node serves is %t with load %+v, expected %t", hasServingFollower, load, expectedCount > 0)
		}
	}
}

func TestStartOfFollowerYieldsToLeaders(t *testing.T) {
	for name, c := range map[string]struct {
		warmupDuration, expectedDelay time.Duration
		load                          health.HostLoad
	}{
		"until its leader is warm":    {2 * time.Second, 2 * time.Second, healthyLoad},
		"while its host is exhausted": {2 * time.Second, 5 * time.Second, saturatedLoad},
		"for a bounded time":          {time.Minute, 5 * time.Second, healthyLoad},
	} {
		t.Run(name, func(t *testing.T) {
			g := newCrashedGroup(t, simcluster.Config{}, c.warmupDuration)
			g.startNodes()
			g.startHostLoads(func(*simcluster.Node) health.HostLoad { return c.load })
			g.startLoad(catchUpLoadInterval)
			follower, startTime, keyCount := g.nodes[1], g.GetTime(), len(g.acknowledged)
			appliedIndex := follower.Replica.GetAppliedIndex()
			g.waitUntil("the follower applies", 10*time.Second, func() bool { return follower.Replica.GetAppliedIndex() > appliedIndex })
			if delay := g.GetTime() - startTime; delay < c.expectedDelay || delay > c.expectedDelay+time.Second {
				t.Errorf("the follower applied after %v, expected within 1s after %v", delay, c.expectedDelay)
			}
			if commitCount := len(g.acknowledged) - keyCount; commitCount < 100 {
				t.Errorf("%d commits meanwhile, expected at least 100", commitCount)
			}
			g.nodes[0].Crash()
			if stall := g.measureLongestStall(2 * time.Second); stall > time.Second {
				t.Errorf("longest stall without the leader is %v, expected at most 1s", stall)
			}
		})
	}
}

func TestStartReturnsLeadershipBeforeTheReplay(t *testing.T) {
	config := simcluster.Config{ReadLatency: 15 * time.Millisecond, Options: replica.Options{MessageBytes: 5000}}
	g := newCrashedGroup(t, config, 3*time.Second)
	g.nodes[1].Start()
	g.nodes[2].Start()
	g.waitUntil("another node is elected", 10*time.Second, func() bool { return g.nodes[1].Replica.IsLeader() || g.nodes[2].Replica.IsLeader() })
	g.nodes[0].Start()
	if leader := g.waitForAnyLeader(); leader != g.nodes[0] || g.countTransfers() != 1 {
		t.Errorf("node %v serves first after %d transfers, expected the preferred leader after one", leader.Address, g.countTransfers())
	}
	g.commitKeys(1)
	g.expectConvergence()
}

func TestStartKeepsTheLeaderBesideAStarvedPreferredReplica(t *testing.T) {
	config := simcluster.Config{ReadLatency: 15 * time.Millisecond, Options: replica.Options{MessageBytes: 5000}}
	g := newCrashedGroup(t, config, 3*time.Second)
	isolation := g.DropMessages(matchFrom(g.nodes[0]))
	g.startNodes()
	g.nodes[0].StartStalls(10*time.Millisecond, 90*time.Millisecond)
	g.waitUntil("another node is elected", 10*time.Second, func() bool { return g.nodes[1].Replica.IsLeader() || g.nodes[2].Replica.IsLeader() })
	g.RunFor(500 * time.Millisecond)
	isolation.Remove()
	if leader := g.waitForAnyLeader(); leader == g.nodes[0] || g.countTransfers() != 0 {
		t.Errorf("node %v serves first after %d transfers, expected the elected leader", leader.Address, g.countTransfers())
	}
}
