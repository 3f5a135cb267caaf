package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// startStarvation lets node run for 2 ms at a time, between pauses of 0.5 to 1 times maxPause, until
// stopStarvation is called.
func (g *group) startStarvation(node *simcluster.Node, maxPause time.Duration) (stopStarvation func()) {
	random, isStopped := rand.New(rand.NewPCG(uint64(g.GetTime()), uint64(node.Address))), false
	var pauseNode func()
	pauseNode = func() {
		if isStopped {
			return
		}
		node.Pause()
		pause := maxPause/2 + time.Duration(random.Int64N(int64(maxPause/2)))
		g.ScheduleAction(pause, node.Resume)
		g.ScheduleAction(pause+2*time.Millisecond, pauseNode)
	}
	pauseNode()
	return func() { isStopped = true }
}

// starveGroup starves nodes[0] with leaderPause and the others with followerPause.
func (g *group) starveGroup(leaderPause, followerPause time.Duration) (stopStarvation func()) {
	stops := []func(){g.startStarvation(g.nodes[0], leaderPause), g.startStarvation(g.nodes[1], followerPause), g.startStarvation(g.nodes[2], followerPause)}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func TestCPUStarvationCausesNoLeaderChange(t *testing.T) {
	cases := map[string]struct {
		leaderPause, followerPause time.Duration
		isHostSaturated            bool
	}{
		"leader is silent beyond the election timeout":     {1200 * time.Millisecond, 100 * time.Millisecond, false},
		"followers are silent beyond the election timeout": {100 * time.Millisecond, 1200 * time.Millisecond, false},
		"leader polls its syncs late":                      {300 * time.Millisecond, 8 * time.Millisecond, true},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				g := startGroup(t, simcluster.Config{Seed: seed})
				g.startLoad(4 * time.Millisecond)
				for _, node := range g.nodes {
					node.SetSyncDelay(3 * time.Millisecond)
				}
				if c.isHostSaturated {
					g.startHostLoads(func(*simcluster.Node) health.HostLoad { return saturatedLoad })
				}
				g.RunFor(time.Second)
				initial := g.nodes[0].GetStatus()
				g.starveGroup(c.leaderPause, c.followerPause)
				g.RunFor(30 * time.Second)
				if status := g.nodes[0].GetStatus(); status.Term != initial.Term || status.TransferCount > 0 || status.AppliedIndex == initial.AppliedIndex {
					t.Fatalf("seed %d: status is %+v, expected commits in term %d and no transfer", seed, status, initial.Term)
				}
			}
		})
	}
}

// Where the followers' hosts are not saturated, such a leader does leave, but its disk is not the reason.
func TestCPUStarvationOfALeaderDoesNotCountAsASlowDisk(t *testing.T) {
	for seed := range uint64(10) {
		g := startGroupOnHosts(t, simcluster.Config{Seed: seed, SyncLatency: 3 * time.Millisecond})
		g.starveGroup(300*time.Millisecond, 8*time.Millisecond)
		g.RunFor(30 * time.Second)
		if status := g.nodes[0].GetStatus(); status.IsServing || status.TransferCount != status.TransferCounts[health.ReasonHighLatency] {
			t.Fatalf("seed %d: status is %+v, expected a follower that has left only for high latency", seed, status)
		}
	}
}

func TestLatePongsCauseNoTransferDuringCPUStarvation(t *testing.T) {
	g := startGroup(t, simcluster.Config{ShardCount: 2})
	g.starveGroup(200*time.Millisecond, 50*time.Millisecond)
	g.RunFor(2 * time.Second)
	// The answers of shard 1 reach the leader in bursts that are more than two normal rounds apart.
	getEngine(g.nodes[0]).unreachableShards = []keyspace.ShardID{1}
	for range 20 {
		pongs := g.DeferMessages(matchFrom(g.FindLeader(1)), matchTo(g.nodes[0]))
		g.RunFor(1500 * time.Millisecond)
		pongs.Release()
	}
	if count := g.nodes[0].GetStatus().TransferCount; count > 0 {
		t.Errorf("%d transfers, expected none", count)
	}
}

func TestFaultyLeaderIsReplacedDuringCPUStarvation(t *testing.T) {
	faults := map[string]func(*simcluster.Node){
		"power loss":   (*simcluster.Node).LosePower,
		"stalled disk": func(leader *simcluster.Node) { leader.SetDiskStalled(true) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			g.startLoad(4 * time.Millisecond)
			g.starveGroup(200*time.Millisecond, 50*time.Millisecond)
			g.RunFor(5 * time.Second)
			injectFault(g.nodes[0])
			g.waitUntil("another node leads", 7*time.Second, func() bool { return g.nodes[1].GetStatus().IsServing || g.nodes[2].GetStatus().IsServing })
		})
	}
}

func TestFailoverIsFastAfterStarvationOrPause(t *testing.T) {
	delays := map[string]func(g *group){
		"starvation": func(g *group) {
			stopStarvation := g.starveGroup(300*time.Millisecond, 100*time.Millisecond)
			g.RunFor(5 * time.Second)
			stopStarvation()
			g.RunFor(15 * time.Second)
		},
		"pause of a follower": func(g *group) {
			g.nodes[1].Pause()
			g.RunFor(5 * time.Second)
			g.nodes[1].Resume()
			g.RunFor(500 * time.Millisecond)
		},
	}
	for name, delayGroup := range delays {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			g.startLoad(4 * time.Millisecond)
			delayGroup(g)
			g.nodes[0].LosePower()
			if stall := g.measureLongestStall(5 * time.Second); stall > 700*time.Millisecond {
				t.Errorf("longest stall is %v, expected at most 700ms", stall)
			}
		})
	}
}

func TestLeadershipReturnsOnlyAfterCPUStarvation(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.startLoad(4 * time.Millisecond)
	preferred := g.nodes[0]
	preferred.Crash()
	temporaryLeader := g.waitForAnyLeader()
	preferred.Start()
	stopStarvation := g.starveGroup(80*time.Millisecond, 80*time.Millisecond)
	g.RunFor(20 * time.Second)
	if count := temporaryLeader.GetStatus().TransferCount; count > 0 {
		t.Fatalf("%d transfers during the starvation, expected none", count)
	}
	stopStarvation()
	g.waitForLeader(preferred, 10*time.Second)
}

func TestLeadersOfOneZoneReturnAtDifferentTimes(t *testing.T) {
	g := newGroup(t, simcluster.Config{ShardCount: 12})
	g.RunFor(time.Second)
	preferred := []*simcluster.Node{g.GetGroup(0)[0], g.GetGroup(3)[0], g.GetGroup(6)[0], g.GetGroup(9)[0]}
	for _, node := range preferred {
		node.Crash()
	}
	g.RunFor(time.Second)
	for _, node := range preferred {
		node.Start()
	}
	countLeaders := func() (count int) {
		for _, node := range preferred {
			if node.GetStatus().IsServing {
				count++
			}
		}
		return count
	}
	g.waitUntil("one leader has returned", 5*time.Second, func() bool { return countLeaders() > 0 })
	firstTime := g.GetTime()
	g.waitUntil("all leaders have returned", 5*time.Second, func() bool { return countLeaders() == len(preferred) })
	if spread := g.GetTime() - firstTime; spread < 600*time.Millisecond {
		t.Errorf("%d leaders returned within %v, expected at least 600ms", len(preferred), spread)
	}
}
