package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

var (
	healthyLoad   = health.HostLoad{SparePercent: 55, UsedCores: 0.4, CoreCount: 8}
	hotLoad       = health.HostLoad{SparePercent: 55, UsedCores: 1, CoreCount: 8}
	saturatedLoad = health.HostLoad{SparePercent: 10, UsedCores: 0.4, CoreCount: 8}
)

// startHostLoads reports the result of getLoad to every running node five times a second.
func (g *group) startHostLoads(getLoad func(*simcluster.Node) health.HostLoad) {
	for _, node := range g.GetNodes() {
		if node.IsRunning() {
			node.Replica.SetHostLoad(node.GetClock(), getLoad(node))
		}
	}
	g.ScheduleAction(200*time.Millisecond, func() { g.startHostLoads(getLoad) })
}

// startGroupOnHosts returns a loaded group whose replicas report the elements of loads, which the test may change.
func startGroupOnHosts(t *testing.T, config simcluster.Config, loads ...health.HostLoad) *group {
	t.Helper()
	g := startGroup(t, config)
	g.startLoad(4 * time.Millisecond)
	if len(loads) > 0 {
		g.startHostLoads(func(node *simcluster.Node) health.HostLoad { return loads[node.Address] })
	}
	g.RunFor(time.Second)
	return g
}

// slowness slows a node, and returns the function that ends that.
type slowness func(g *group, node *simcluster.Node) (undo func())

func newSlowLink(delay time.Duration) slowness {
	return func(_ *group, node *simcluster.Node) func() {
		node.SetLinkDelay(delay)
		return func() { node.SetLinkDelay(0) }
	}
}

func newStalls(runTime, pause time.Duration) slowness {
	return func(_ *group, node *simcluster.Node) func() { return node.StartStalls(runTime, pause) }
}

func slowDisk(_ *group, node *simcluster.Node) func() {
	node.SetSyncDelay(80 * time.Millisecond)
	return func() { node.SetSyncDelay(0) }
}

var slownesses = map[string]struct {
	injectFault slowness
	reason      health.Reason
	timeout     time.Duration
}{
	"delay of 5 ms":    {newSlowLink(5 * time.Millisecond), health.ReasonHighLatency, 1500 * time.Millisecond},
	"delay of 40 ms":   {newSlowLink(40 * time.Millisecond), health.ReasonHighLatency, 1700 * time.Millisecond},
	"CPU quota":        {newStalls(30*time.Millisecond, 70*time.Millisecond), health.ReasonHighLatency, 2 * time.Second},
	"pauses of 200 ms": {newStalls(230*time.Millisecond, 200*time.Millisecond), health.ReasonHighLatency, 2500 * time.Millisecond},
	"slow disk":        {slowDisk, health.ReasonSlowDisk, 5 * time.Second},
}

func (g *group) countTransfers() (count uint64) {
	for _, node := range g.GetNodes() {
		count += node.GetStatus().TransferCount
	}
	return count
}

func (g *group) expectTransferCount(duration time.Duration, expected uint64) {
	g.t.Helper()
	g.RunFor(duration)
	if actual := g.countTransfers(); actual != expected {
		g.t.Fatalf("%d transfers at %v, expected %d", actual, g.GetTime(), expected)
	}
}

func TestHealthMovesSlowLeaderOnceAndReturnsIt(t *testing.T) {
	for name, c := range slownesses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				g := startGroupOnHosts(t, simcluster.Config{Seed: seed})
				undo := c.injectFault(g, g.nodes[0])
				g.waitUntil("another node leads", c.timeout, func() bool { return g.FindLeader(0) != nil && g.FindLeader(0) != g.nodes[0] })
				g.expectTransferCount(30*time.Second, 1)
				if status := g.nodes[0].GetStatus(); status.LastTransferReason != c.reason || status.TransferCounts[c.reason] != 1 {
					t.Fatalf("seed %d: status is %+v, expected one transfer for the reason %s", seed, status, c.reason)
				}
				undo()
				// The peak of the scheduling delay decays for up to 10 s.
				g.waitForLeader(g.nodes[0], 4*time.Second+min(time.Duration(g.nodes[0].GetStatus().SchedulingDelayMS)*time.Second/20, 10*time.Second))
			}
		})
	}
}

// The first pause may cause an election instead of a transfer.
func TestHealthKeepsLeadershipFromHostThatStallsInLongPauses(t *testing.T) {
	for seed := range uint64(20) {
		g := startGroupOnHosts(t, simcluster.Config{Seed: seed})
		g.nodes[0].StartStalls(280*time.Millisecond, 250*time.Millisecond)
		g.RunFor(2500 * time.Millisecond)
		if stall := g.measureLongestStall(time.Minute); stall > 20*time.Millisecond {
			t.Errorf("seed %d: longest stall is %v, expected at most 20ms", seed, stall)
		}
	}
}

// One shard has no other leaders to compare with, and saturated hosts explain any jitter.
func TestHealthMovesPausingLeaderOfSmallCluster(t *testing.T) {
	saturatedLoads := []health.HostLoad{saturatedLoad, saturatedLoad, saturatedLoad}
	for name, c := range map[string]struct {
		runTime, pause, timeout time.Duration
		options                 replica.Options
		loads                   []health.HostLoad
	}{
		"rare pauses":                    {1850 * time.Millisecond, 150 * time.Millisecond, 20 * time.Second, replica.Options{}, nil},
		"rare pauses in a leader zone":   {1850 * time.Millisecond, 150 * time.Millisecond, 20 * time.Second, replica.Options{LeaderZone: "0"}, nil},
		"long pauses of saturated hosts": {282 * time.Millisecond, 250 * time.Millisecond, 7 * time.Second, replica.Options{}, saturatedLoads},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				g := startGroupOnHosts(t, simcluster.Config{Seed: seed, Options: c.options}, c.loads...)
				g.nodes[0].StartStalls(c.runTime, c.pause)
				g.RunFor(c.timeout)
				if stall := g.measureLongestStall(15 * time.Second); stall > 20*time.Millisecond {
					t.Errorf("seed %d: longest stall is %v, expected at most 20ms", seed, stall)
				}
			}
		})
	}
}

// Every leader is busy and slow, and no host has spare time.
func TestHealthMovesOverloadedLeaderOnlyFromSevereStealTime(t *testing.T) {
	for _, c := range []struct {
		stolenPercents [keyspace.ReplicaCount]int
		expectedCount  uint64
		expectedLeader int
	}{{[...]int{65, 50, 20}, 1, 2}, {[...]int{35, 0, 0}, 0, 0}, {[...]int{65, 60, 60}, 0, 0}} {
		var loads []health.HostLoad
		for _, percent := range c.stolenPercents {
			loads = append(loads, health.HostLoad{SparePercent: percent / 5, StolenPercent: percent, UsedCores: 0.9, CoreCount: 8})
		}
		g := startGroupOnHosts(t, simcluster.Config{}, loads...)
		g.startSlownessOfRole()
		g.expectTransferCount(4*time.Second, c.expectedCount)
		g.expectTransferCount(30*time.Second, c.expectedCount)
		g.waitForLeader(g.nodes[c.expectedLeader], time.Second)
	}
}

// The queue of a narrow link grows faster than the leader can transfer leadership through it.
func TestHealthReplacesLeaderBehindGrowingQueue(t *testing.T) {
	for seed := range uint64(10) {
		g := startGroupOnHosts(t, simcluster.Config{Seed: seed})
		for step := range 100 {
			g.ScheduleAction(time.Duration(step)*50*time.Millisecond, func() { g.nodes[0].SetLinkDelay(time.Duration(step) * 30 * time.Millisecond) })
		}
		g.waitUntil("another node leads", 2500*time.Millisecond, func() bool { return g.FindLeader(0) != nil && g.FindLeader(0) != g.nodes[0] })
	}
}

func TestHealthGivesTheEngineTheRoundTripOfTheBestLink(t *testing.T) {
	const delay = 40 * time.Millisecond
	g := startGroupOnHosts(t, simcluster.Config{})
	g.DelayMessages(delay)
	g.RunFor(10 * time.Second)
	if roundTrip := getEngine(g.FindLeader(0)).networkRoundTrip; roundTrip < 2*delay || roundTrip > 3*delay {
		t.Errorf("the engine has the round trip %v, expected %v to %v", roundTrip, 2*delay, 3*delay)
	}
}

// One connection of a narrow link can have most of its queue. The transfer fails in that queue.
func TestHealthReplacesLeaderWithOneLongQueueOnlyIfBothFollowersSeeADelay(t *testing.T) {
	for delay, expectsElection := range map[time.Duration]bool{time.Millisecond: false, 40 * time.Millisecond: true} {
		for seed := range uint64(10) {
			g := startGroupOnHosts(t, simcluster.Config{Seed: seed})
			leader := g.nodes[0]
			term := leader.GetStatus().Term
			g.DropMessages(simcluster.MatchName("MsgTimeoutNow"))
			g.DelayMessages(time.Second, matchFrom(leader), matchTo(g.nodes[1]))
			g.DelayMessages(delay, matchFrom(leader), matchTo(g.nodes[2]))
			g.RunFor(time.Second)
			if !expectsElection {
				g.RunFor(3 * time.Second)
			}
			if actual := g.nodes[2].GetStatus().Term > term; actual != expectsElection {
				t.Errorf("seed %d: a new term is %t with a delay of %v to the second follower, expected %t", seed, actual, delay, expectsElection)
			}
		}
	}
}

// Steal time pauses the leader, and one follower whose host is saturated too. The other follower need not wait for that.
func TestHealthReplacesSilentLeaderSoonAfterItsPauses(t *testing.T) {
	stolenLoad := health.HostLoad{SparePercent: 18, StolenPercent: 40, UsedCores: 0.3, CoreCount: 8}
	for _, successorLoad := range []health.HostLoad{healthyLoad, stolenLoad} {
		for seed := range uint64(10) {
			g := startGroupOnHosts(t, simcluster.Config{Seed: seed}, healthyLoad, saturatedLoad, successorLoad)
			g.nodes[0].StartStalls(700*time.Millisecond, 60*time.Millisecond)
			g.nodes[1].StartStalls(700*time.Millisecond, 60*time.Millisecond)
			g.expectTransferCount(2500*time.Millisecond, 0)
			g.nodes[0].LosePower()
			if stall := g.measureLongestStall(time.Second); stall > 450*time.Millisecond {
				t.Errorf("seed %d: longest stall is %v with the load %+v, expected at most 450ms", seed, stall, successorLoad)
			}
		}
	}
}

func TestHealthFindsTheOnlyHealthyReplica(t *testing.T) {
	for name, c := range slownesses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroupOnHosts(t, simcluster.Config{})
			c.injectFault(g, g.nodes[0])
			c.injectFault(g, g.nodes[1])
			g.waitForLeader(g.nodes[2], 2*c.timeout)
			g.expectTransferCount(time.Minute, 1)
		})
	}
}

func TestHealthMovesNoLeaderForSlowFollowersOrEqualReplicas(t *testing.T) {
	for name, c := range slownesses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, replicas := range [][]int{{1}, {2}, {1, 2}, {0, 1, 2}} {
				g := startGroupOnHosts(t, simcluster.Config{})
				for _, number := range replicas {
					c.injectFault(g, g.nodes[number])
					g.RunFor(37 * time.Millisecond)
				}
				g.expectTransferCount(time.Minute, 0)
			}
		})
	}
}

func TestHealthMovesNoLeaderForOneSlowLinkOrOnePause(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	for range 20 {
		g.nodes[0].Pause()
		g.RunFor(190 * time.Millisecond)
		g.nodes[0].Resume()
		g.expectTransferCount(3*time.Second, 0)
	}
	g.DelayMessages(20*time.Millisecond, simcluster.MatchBetween([]wire.Address{0}, []wire.Address{1}))
	g.expectTransferCount(time.Minute, 0)
}

// A longer pause causes an election, but must not count as a lasting condition, which would begin a backoff.
func TestHealthReturnsLeaderSoonAfterOneLongPause(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	for index := range 20 {
		g.nodes[0].Pause()
		g.RunFor(time.Duration(200+10*index) * time.Millisecond)
		g.nodes[0].Resume()
		g.RunFor(4 * time.Second)
		if status := g.nodes[0].GetStatus(); !status.IsServing || status.TransferCount > 0 {
			t.Fatalf("status after pause %d is %+v, expected a leader without a transfer", index, status)
		}
	}
}

func TestHealthSpreadsTheSuccessorsOfASilentZone(t *testing.T) {
	g := newGroup(t, simcluster.Config{ShardCount: 12})
	g.RunFor(time.Second)
	for _, node := range g.ListZone(0) {
		node.LosePower()
	}
	g.RunFor(2 * time.Second)
	var leaderCounts [keyspace.ReplicaCount]int
	for shard := range keyspace.ShardID(12) {
		leaderCounts[g.FindLeader(shard).Address.GetReplica()]++
	}
	if leaderCounts[1] != leaderCounts[2] {
		t.Errorf("the zones have %v leaders, expected equal counts in zones 1 and 2", leaderCounts)
	}
}

func TestHealthReturnsNoLeaderToSlowReplicaAfterARestart(t *testing.T) {
	for name, c := range slownesses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroupOnHosts(t, simcluster.Config{})
			g.nodes[0].Crash()
			g.waitForAnyLeader()
			g.nodes[0].Start()
			c.injectFault(g, g.nodes[0])
			g.expectTransferCount(time.Minute, 0)
		})
	}
}

func TestHealthLetsReplicaThatIsSlowAtIntervalsLeadEverMoreRarely(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	for range 40 {
		g.nodes[0].SetLinkDelay(20 * time.Millisecond)
		g.RunFor(2 * time.Second)
		g.nodes[0].SetLinkDelay(0)
		g.RunFor(6 * time.Second)
	}
	// The periods of 20, 40, 80 and 160 s fill the 320 s.
	if count := g.countTransfers(); count < 2 || count > 9 {
		t.Errorf("%d transfers, expected 2 to 9", count)
	}
}

// startSlownessOfRole delays the answers of whichever replica leads.
func (g *group) startSlownessOfRole() {
	if leader := g.FindLeader(0); leader != nil {
		leader.Pause()
		g.ScheduleAction(30*time.Millisecond, leader.Resume)
	}
	g.ScheduleAction(37*time.Millisecond, g.startSlownessOfRole)
}

func TestHealthStopsMovingLeaderThatIsSlowOnEveryReplica(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	g.startSlownessOfRole()
	// Each replica leaves once in each of the periods of 20, 40, 80 and 160 s.
	if g.RunFor(300 * time.Second); g.countTransfers() > 15 {
		t.Errorf("%d transfers, expected at most 15", g.countTransfers())
	}
}

func TestHealthMovesNoLeaderThatLoadExplains(t *testing.T) {
	for _, loads := range [][]health.HostLoad{{saturatedLoad, saturatedLoad, saturatedLoad}, {hotLoad, healthyLoad, healthyLoad}} {
		g := startGroupOnHosts(t, simcluster.Config{}, loads...)
		g.startSlownessOfRole()
		g.expectTransferCount(time.Minute, 0)
		g.nodes[0].SetLinkDelay(40 * time.Millisecond)
		g.expectTransferCount(5*time.Second, 1)
	}
}

func TestHealthMovesNoLeaderBetweenEqualHostsOrForStealTime(t *testing.T) {
	for _, load := range []health.HostLoad{healthyLoad, saturatedLoad, {SparePercent: 24, CoreCount: 8}} {
		g, random := startGroupOnHosts(t, simcluster.Config{}), rand.New(rand.NewPCG(1, 0))
		// The hypervisor takes a third of the leader's host, in short slices.
		g.nodes[0].StartStalls(4*time.Millisecond, 2*time.Millisecond)
		g.startHostLoads(func(node *simcluster.Node) health.HostLoad {
			noisy := load
			if noisy.SparePercent += random.IntN(10); node == g.nodes[0] {
				noisy.StolenPercent = min(33, noisy.SparePercent)
				noisy.SparePercent -= noisy.StolenPercent
			}
			return noisy
		})
		g.expectTransferCount(time.Minute, 0)
	}
}

// The successor's steal time is as high, but does not slow it. A return would gain nothing.
func TestHealthReturnsLeaderLateAfterItLeftStealTime(t *testing.T) {
	stolenLoad := health.HostLoad{SparePercent: 30, StolenPercent: 40, UsedCores: 0.3, CoreCount: 8}
	loads := []health.HostLoad{stolenLoad, stolenLoad, stolenLoad}
	g := startGroupOnHosts(t, simcluster.Config{}, loads...)
	g.RunFor(3 * time.Second)
	stopStalls := g.nodes[0].StartStalls(20*time.Millisecond, 40*time.Millisecond)
	g.expectTransferCount(3*time.Second, 1)
	stopStalls()
	loads[0], g.isLoadActive = healthyLoad, false
	g.expectTransferCount(2*time.Minute, 1)
	g.waitForLeader(g.nodes[0], 2*time.Minute)
}

// An election replaces this leader, so only its peers can keep leadership from it.
func TestHealthReturnsNoLeaderToHostWithMoreSteal(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{}, health.HostLoad{SparePercent: 30, StolenPercent: 40, UsedCores: 0.3, CoreCount: 8}, healthyLoad, healthyLoad)
	g.RunFor(3 * time.Second)
	g.nodes[0].Pause()
	g.RunFor(time.Second)
	g.nodes[0].Resume()
	g.isLoadActive = false
	g.expectTransferCount(time.Minute, 0)
}

// The hypervisor withholds time only while the host is busy, so it looks healthy without its leader.
func TestHealthReturnsLeaderLateToHostWithSteal(t *testing.T) {
	loads := []health.HostLoad{{SparePercent: 15, StolenPercent: 55, UsedCores: 0.3, CoreCount: 8}, healthyLoad, healthyLoad}
	g := startGroupOnHosts(t, simcluster.Config{}, loads...)
	stopStalls := g.nodes[0].StartStalls(20*time.Millisecond, 40*time.Millisecond)
	g.expectTransferCount(3*time.Second, 1)
	stopStalls()
	loads[0], g.isLoadActive = healthyLoad, false
	g.expectTransferCount(3*time.Minute, 1)
	g.waitForLeader(g.nodes[0], 2*time.Minute)
}

func TestHealthMovesLeaderOnlyToHostWithCapacity(t *testing.T) {
	loads := []health.HostLoad{saturatedLoad, {SparePercent: 26, CoreCount: 8}, saturatedLoad}
	g := startGroupOnHosts(t, simcluster.Config{}, loads...)
	g.expectTransferCount(time.Minute, 0)
	loads[0], loads[1] = healthyLoad, saturatedLoad
	g.RunFor(time.Second)
	g.nodes[0].SetLinkDelay(20 * time.Millisecond)
	g.expectTransferCount(time.Minute, 0)
	loads[2] = healthyLoad
	g.waitForLeader(g.nodes[2], time.Second)
}

// Each zone is one host with 8 cores. Three of the four leaders of zone 0 are hot.
func TestHealthSpreadsHotLeadersOverHostsOnce(t *testing.T) {
	for seed := range uint64(5) {
		g := newGroup(t, simcluster.Config{ShardCount: 12, Seed: seed})
		getUsedCores := func(node *simcluster.Node) float64 {
			switch shard := node.Address.GetShard(); {
			case !node.GetStatus().IsServing:
				return 0.3
			case shard == 0 || shard == 3 || shard == 6:
				return 1.3
			}
			return 0.4
		}
		getSparePercent := func(zone int) int {
			spareCores := 8.0
			for _, node := range g.GetNodes() {
				if node.Address.GetReplica() == zone {
					spareCores -= getUsedCores(node)
				}
			}
			return int(100 * spareCores / 8)
		}
		g.RunFor(time.Second)
		if actual := getSparePercent(0); actual > 20 {
			t.Fatalf("zone 0 starts with %d%% spare, expected it to be saturated", actual)
		}
		g.startHostLoads(func(node *simcluster.Node) health.HostLoad {
			return health.HostLoad{SparePercent: getSparePercent(node.Address.GetReplica()), UsedCores: getUsedCores(node), CoreCount: 8}
		})
		g.expectTransferCount(2*time.Minute, 1)
		if g.FindLeader(9).Address.GetReplica() != 0 || getSparePercent(0) < 25 {
			t.Errorf("seed %d: zone 0 has %d%% spare and the cold shard is led by %v, expected a hot leader to move", seed, getSparePercent(0), g.FindLeader(9).Address)
		}
	}
}

// The distant follower is ahead after each pause of the other. As the eager one it would then delay several commits.
func TestHealthKeepsDistantFollowerLazyDuringShortPausesOfTheOther(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	g.nodes[1].SetLinkDelay(5 * time.Millisecond)
	g.RunFor(2 * time.Second)
	g.nodes[2].StartStalls(300*time.Millisecond, 30*time.Millisecond)
	swapCount := g.nodes[0].GetStatus().FollowerSwapCount
	g.RunFor(3 * time.Second)
	if actual := g.nodes[0].GetStatus().FollowerSwapCount; actual != swapCount {
		t.Errorf("FollowerSwapCount has risen from %d to %d, expected no swap", swapCount, actual)
	}
}

// Its acknowledgements are never late enough to send an entry early to the other follower.
func TestHealthKeepsSlightlySlowFollowerLazy(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	g.nodes[1].StartStalls(2*time.Millisecond, 8*time.Millisecond)
	g.RunFor(2 * time.Second)
	if slowCount, healthyCount := g.countAppends(g.nodes[1], time.Second), g.countAppends(g.nodes[2], time.Second); slowCount > healthyCount/4 {
		t.Errorf("the slow follower got %d appends and the other %d, expected the slow one to be lazy", slowCount, healthyCount)
	}
	g.nodes[2].LosePower()
	g.RunFor(time.Second)
	if count := g.countAppends(g.nodes[1], time.Second); count < 90 {
		t.Errorf("the only follower got %d appends in a second, expected it to be eager", count)
	}
}

func (g *group) countAppends(node *simcluster.Node, duration time.Duration) int {
	appends := g.ObserveMessages(matchTo(node), matchAppend)
	defer appends.Remove()
	g.RunFor(duration)
	return len(appends.Messages)
}

func TestHealthKeepsSlowFollowerLazy(t *testing.T) {
	for _, slowReplica := range []int{1, 2} {
		g := startGroupOnHosts(t, simcluster.Config{})
		slow, healthy := g.nodes[slowReplica], g.nodes[3-slowReplica]
		stopStalls := slow.StartStalls(70*time.Millisecond, 50*time.Millisecond)
		g.RunFor(2 * time.Second)
		if slowCount, healthyCount := g.countAppends(slow, 5*time.Second), g.countAppends(healthy, 5*time.Second); slowCount > healthyCount/4 {
			t.Errorf("the slow follower got %d appends and the other %d, expected the slow one to be lazy", slowCount, healthyCount)
		}
		// Its pauses would limit the rate of entries. The leader's judgement of it outlasts them.
		stopStalls()
		g.RunFor(50 * time.Millisecond)
		healthy.LosePower()
		if count := g.countAppends(slow, time.Second); count < 200 {
			t.Errorf("the only follower got %d appends in a second, expected it to be eager", count)
		}
	}
}

// The target's requests for votes arrive after the slow leader has given up the transfer and appended more.
// The target then ends the term but cannot win the next, and the timeouts are long because CPU time is short.
func TestFailedTransferCausesNoLongStall(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{}, healthyLoad, saturatedLoad, healthyLoad)
	var requests *simcluster.Rule
	g.AddTrigger(func(*simcluster.Message) bool {
		requests = g.DeferMessages(matchFrom(g.nodes[2]))
		return true
	}, simcluster.MatchName("MsgTimeoutNow"))
	g.startStarvation(g.nodes[0], 150*time.Millisecond)
	g.waitUntil("the target campaigns", 5*time.Second, func() bool { return g.nodes[2].GetStatus().Role == replica.RoleCandidate })
	g.waitUntil("the leader has resumed", 5*time.Second, func() bool { return g.nodes[1].GetStatus().LastIndex > g.nodes[2].GetStatus().LastIndex })
	term := g.nodes[0].GetStatus().Term
	requests.Release()
	g.waitUntil("a later term has a leader", time.Second, func() bool { return g.FindLeader(0) != nil && g.FindLeader(0).GetStatus().Term > term })
}

// startRegions returns a loaded group in regions with the given one-way delays between replicas 0 and 1, 0 and 2, and 1 and 2.
func startRegions(t *testing.T, leaderZone int, delays [3]time.Duration) *group {
	t.Helper()
	g := startGroupOnHosts(t, simcluster.Config{Options: replica.Options{LeaderZone: replica.ZoneSettings[leaderZone]}, ZoneDelays: delays})
	g.waitForLeader(g.nodes[leaderZone], 5*time.Second)
	return g
}

func TestHealthKeepsLeaderInDistantLeaderZoneUntilItIsSlow(t *testing.T) {
	g := startRegions(t, 2, [3]time.Duration{5 * time.Millisecond, 30 * time.Millisecond, 30 * time.Millisecond})
	leader, count := g.nodes[2], g.countTransfers()
	leader.SetLinkDelay(10 * time.Millisecond)
	g.expectTransferCount(time.Minute, count)
	leader.SetLinkDelay(80 * time.Millisecond)
	g.expectTransferCount(time.Minute, count+1)
	leader.SetLinkDelay(0)
	g.waitForLeader(leader, 4*time.Second)
}

func TestHealthMovesLeaderOnceDuringRollingChangeOfLeaderZone(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	restartNode := func(node *simcluster.Node) {
		node.Crash()
		g.waitForAnyLeader()
		node.Options.LeaderZone = "2"
		node.Start()
	}
	// Each of the replicas 0 and 2 now prefers the other.
	restartNode(g.nodes[0])
	g.expectTransferCount(30*time.Second, 0)
	restartNode(g.nodes[2])
	restartNode(g.nodes[1])
	g.waitForLeader(g.nodes[2], 5*time.Second)
}

func TestHealthReturnsNoLeaderToSlowDiskOfBusyProcess(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	preferred := g.nodes[0]
	preferred.Crash()
	g.waitForAnyLeader()
	preferred.Start()
	preferred.SetSyncDelay(40 * time.Millisecond)
	// Pauses this rare add hardly any jitter, but keep the peak of the scheduling delay near the normal one.
	preferred.StartStalls(300*time.Millisecond, 20*time.Millisecond)
	g.expectTransferCount(time.Minute, 0)
}
