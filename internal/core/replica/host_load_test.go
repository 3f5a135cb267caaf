package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

var (
	healthyLoad   = replica.HostLoad{SparePercent: 55, StallPercent: 3, UsedCores: 0.4, CoreCount: 8}
	slowLoad      = replica.HostLoad{SparePercent: 70, StallPercent: 60, UsedCores: 0.2, CoreCount: 8}
	saturatedLoad = replica.HostLoad{SparePercent: 10, StallPercent: 5, UsedCores: 0.4, CoreCount: 8}
)

// startHostLoads reports the result of getLoad to every running node five times a second.
func (g *group) startHostLoads(getLoad func(*simcluster.Node) replica.HostLoad) {
	for _, node := range g.GetNodes() {
		if node.IsRunning() {
			node.Replica.SetHostLoad(node.GetClock(), getLoad(node))
		}
	}
	g.ScheduleAction(200*time.Millisecond, func() { g.startHostLoads(getLoad) })
}

// startGroupOnHosts returns a loaded group whose replicas report the elements of loads, which the test may change.
func startGroupOnHosts(t *testing.T, loads []replica.HostLoad) *group {
	t.Helper()
	g := startGroup(t, simcluster.Config{})
	g.startLoad(4 * time.Millisecond)
	g.startHostLoads(func(node *simcluster.Node) replica.HostLoad { return loads[node.Address] })
	return g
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

func TestLeaderLeavesSlowHostAndReturnsAfterItsRecovery(t *testing.T) {
	loads := []replica.HostLoad{slowLoad, slowLoad, healthyLoad}
	g := startGroupOnHosts(t, loads)
	g.waitForLeader(g.nodes[2], 1200*time.Millisecond)
	g.expectTransferCount(time.Minute, 1)
	// Between the two thresholds, nothing moves.
	loads[0].StallPercent = 16
	g.expectTransferCount(time.Minute, 1)
	loads[0] = healthyLoad
	g.waitForLeader(g.nodes[0], 3*time.Second)
}

func TestLeaderLeavesMildStallOnlyForAHostWithCapacity(t *testing.T) {
	stalledLoad := replica.HostLoad{SparePercent: 45, StallPercent: 20, UsedCores: 0.4, CoreCount: 8}
	busyLoad := replica.HostLoad{SparePercent: 27, CoreCount: 8}
	loads := []replica.HostLoad{stalledLoad, busyLoad, stalledLoad}
	g := startGroupOnHosts(t, loads)
	g.expectTransferCount(time.Minute, 0)
	loads[2] = healthyLoad
	g.expectTransferCount(2*time.Second, 0)
	g.waitForLeader(g.nodes[2], 5*time.Second)
	g.expectTransferCount(time.Minute, 1)
}

func TestLeadershipDoesNotReturnToSlowHostAfterARestart(t *testing.T) {
	g := startGroupOnHosts(t, []replica.HostLoad{slowLoad, healthyLoad, healthyLoad})
	g.nodes[0].Crash()
	g.waitForAnyLeader()
	g.nodes[0].Start()
	g.expectTransferCount(time.Minute, 0)
}

func TestHostThatIsSlowAtIntervalsLeadsEverMoreRarely(t *testing.T) {
	loads := []replica.HostLoad{healthyLoad, healthyLoad, healthyLoad}
	g := startGroupOnHosts(t, loads)
	for range 40 {
		loads[0] = slowLoad
		g.RunFor(2 * time.Second)
		loads[0] = healthyLoad
		g.RunFor(6 * time.Second)
	}
	// The periods of 10, 20, 40, 80 and 160 s fill the 320 s.
	if count := g.countTransfers(); count < 2 || count > 11 {
		t.Errorf("%d transfers, expected 2 to 11", count)
	}
}

func TestEqualHostsMoveNoLeader(t *testing.T) {
	for _, load := range []replica.HostLoad{healthyLoad, slowLoad, saturatedLoad, {SparePercent: 24, CoreCount: 8}, {StallPercent: 25, SparePercent: 30, CoreCount: 8}} {
		g, random := startGroup(t, simcluster.Config{}), rand.New(rand.NewPCG(1, 0))
		g.startLoad(20 * time.Millisecond)
		g.startHostLoads(func(*simcluster.Node) replica.HostLoad {
			noisy := load
			noisy.SparePercent, noisy.StallPercent = load.SparePercent+random.IntN(10), load.StallPercent+random.IntN(10)
			return noisy
		})
		g.expectTransferCount(time.Minute, 0)
	}
}

func TestLeaderStaysUnlessAnotherHostHasCapacity(t *testing.T) {
	busyLoad := replica.HostLoad{SparePercent: 26, CoreCount: 8}
	for _, loads := range [][]replica.HostLoad{{slowLoad, {CoreCount: 8}, {}}, {saturatedLoad, busyLoad, slowLoad}} {
		startGroupOnHosts(t, loads).expectTransferCount(time.Minute, 0)
	}
}

// Each zone is one host with 8 cores. Three of the four leaders of zone 0 are hot.
func TestHotLeadersSpreadOverHostsAndStay(t *testing.T) {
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
		g.startHostLoads(func(node *simcluster.Node) replica.HostLoad {
			return replica.HostLoad{SparePercent: getSparePercent(node.Address.GetReplica()), UsedCores: getUsedCores(node), CoreCount: 8}
		})
		g.expectTransferCount(2*time.Minute, 1)
		if g.FindLeader(9).Address.GetReplica() != 0 || getSparePercent(0) < 25 {
			t.Errorf("seed %d: zone 0 has %d%% spare and the cold shard is led by %v, expected a hot leader to move", seed, getSparePercent(0), g.FindLeader(9).Address)
		}
	}
}

func TestCommitsDoNotWaitForFollowerOnSlowHost(t *testing.T) {
	g := startGroupOnHosts(t, []replica.HostLoad{healthyLoad, slowLoad, healthyLoad})
	g.RunFor(time.Second)
	countAppends := func(node *simcluster.Node) int {
		appends := g.ObserveMessages(matchTo(node), matchAppend)
		defer appends.Remove()
		g.RunFor(time.Second)
		return len(appends.Messages)
	}
	if slow, healthy := countAppends(g.nodes[1]), countAppends(g.nodes[2]); slow > healthy/4 {
		t.Errorf("the slow follower got %d appends and the other %d, expected the slow one to be lazy", slow, healthy)
	}
	g.nodes[2].LosePower()
	g.RunFor(time.Second)
	if count := countAppends(g.nodes[1]); count < 200 {
		t.Errorf("the only follower got %d appends in a second, expected it to be eager", count)
	}
}

// The target's requests for votes arrive after the slow leader has given up the transfer and appended more.
// The target then ends the term but cannot win the next, and the timeouts are long because CPU time is short.
func TestFailedTransferCausesNoLongStall(t *testing.T) {
	loads := []replica.HostLoad{slowLoad, slowLoad, healthyLoad}
	g := startGroupOnHosts(t, loads)
	var requests *simcluster.Rule
	g.AddTrigger(func(*simcluster.Message) bool {
		requests = g.DeferMessages(matchFrom(g.nodes[2]))
		return true
	}, simcluster.MatchName("MsgTimeoutNow"))
	g.startStarvation(g.nodes[0], 150*time.Millisecond)
	g.waitUntil("the target campaigns", 5*time.Second, func() bool { return g.nodes[2].GetStatus().Role == replica.RoleCandidate })
	loads[0] = healthyLoad
	g.waitUntil("the leader has resumed", 5*time.Second, func() bool { return g.nodes[1].GetStatus().LastIndex > g.nodes[2].GetStatus().LastIndex })
	term := g.nodes[0].GetStatus().Term
	requests.Release()
	g.waitUntil("a later term has a leader", time.Second, func() bool { return g.FindLeader(0) != nil && g.FindLeader(0).GetStatus().Term > term })
}
