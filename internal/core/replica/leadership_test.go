package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// All durations in this package's tests are simulated, and so exact for a seed.

func TestColdStartElectsPreferredLeaders(t *testing.T) {
	g := newGroup(t, simcluster.Config{ShardCount: 6})
	g.RunFor(150 * time.Millisecond)
	for shard := range keyspace.ShardID(6) {
		if expected := g.GetGroup(shard)[keyspace.GetPreferredLeader(shard)]; g.FindLeader(shard) != expected {
			t.Errorf("node %v has status %+v, expected to serve", expected.Address, expected.GetStatus())
		}
	}
}

func TestFaultOfLeaderStallsShardBriefly(t *testing.T) {
	cases := []struct {
		name        string
		injectFault func(g *group, leader *simcluster.Node)
		maxStall    time.Duration
	}{
		{"crash", func(_ *group, leader *simcluster.Node) { leader.Crash() }, 200 * time.Millisecond},
		{"power loss", func(_ *group, leader *simcluster.Node) { leader.LosePower() }, 280 * time.Millisecond},
		{"pause", func(_ *group, leader *simcluster.Node) { leader.Pause() }, 280 * time.Millisecond},
		{"cannot receive", func(g *group, leader *simcluster.Node) { g.DropMessages(matchTo(leader)) }, 520 * time.Millisecond},
		{"cannot send", func(g *group, leader *simcluster.Node) { g.DropMessages(matchFrom(leader)) }, 280 * time.Millisecond},
		{"stalled disk", func(_ *group, leader *simcluster.Node) { leader.SetDiskStalled(true) }, 50 * time.Millisecond},
		{"slow disk", func(_ *group, leader *simcluster.Node) { leader.SetSyncDelay(200 * time.Millisecond) }, 50 * time.Millisecond},
		{"hand-over", func(_ *group, leader *simcluster.Node) { leader.Replica.BeginHandOver() }, 25 * time.Millisecond},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			var longest time.Duration
			for seed := range uint64(20) {
				g := startGroup(t, simcluster.Config{Seed: seed})
				g.startLoad(4 * time.Millisecond)
				g.RunFor(time.Second + time.Duration(seed)*7*time.Millisecond)
				c.injectFault(g, g.nodes[0])
				longest = max(longest, g.measureLongestStall(5*time.Second))
				if leader := g.FindLeader(0); leader == nil || leader == g.nodes[0] {
					t.Fatalf("seed %d: leadership has not moved", seed)
				}
				g.nodes[0].Crash()
				g.expectConvergence()
				g.waitForLeader(g.nodes[0], 8*time.Second)
			}
			t.Logf("longest stall: %v", longest)
			if longest > c.maxStall {
				t.Errorf("longest stall is %v, expected at most %v", longest, c.maxStall)
			}
		})
	}
}

func TestShortPausesCauseNoElection(t *testing.T) {
	for name, loadInterval := range map[string]time.Duration{"loaded": 4 * time.Millisecond, "idle": time.Hour} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			g.startLoad(loadInterval)
			term, random := g.nodes[0].GetStatus().Term, rand.New(rand.NewPCG(1, 1))
			for range 300 {
				for _, node := range g.nodes {
					if random.IntN(2) == 0 {
						node.Pause()
						g.ScheduleAction(time.Duration(100+random.IntN(100))*time.Millisecond, node.Resume)
					}
				}
				g.RunFor(time.Duration(210+random.IntN(100)) * time.Millisecond)
			}
			if actual := g.nodes[0].GetStatus().Term; actual != term {
				t.Errorf("term is %d, expected %d", actual, term)
			}
		})
	}
}

func TestBusyLeaderIsReplacedBeforeElectionTimeout(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.startLoad(4 * time.Millisecond)
	g.RunFor(time.Second)
	g.nodes[0].Pause()
	if stall := g.measureLongestStall(2 * time.Second); stall > 450*time.Millisecond {
		t.Errorf("longest stall is %v of simulated time, expected at most 450ms", stall)
	}
}

func TestFollowerThatCannotReceiveDoesNotDisruptLeader(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.startLoad(4 * time.Millisecond)
	term := g.nodes[0].GetStatus().Term
	g.DropMessages(matchTo(g.nodes[1]))
	g.RunFor(5 * time.Second)
	g.expectConvergence()
	if actual := g.nodes[0].GetStatus().Term; actual != term {
		t.Errorf("term is %d, expected %d", actual, term)
	}
}

func TestSlowDisksEverywhereStillElectOneLeader(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	for _, node := range g.nodes {
		node.SetSyncDelay(700 * time.Millisecond)
	}
	g.nodes[0].Crash()
	g.waitUntil("a node leads", 10*time.Second, func() bool { return g.FindLeader(0) != nil })
	leader := g.FindLeader(0)
	g.startLoad(4 * time.Millisecond)
	g.RunFor(10 * time.Second)
	if g.FindLeader(0) != leader || leader.GetStatus().LeadershipCount != 1 {
		t.Errorf("node %v has status %+v, expected to keep its first term", leader.Address, leader.GetStatus())
	}
}

func TestRoundTripAboveElectionTimeoutStillCommits(t *testing.T) {
	for _, latency := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for seed := range uint64(100) {
			g := newGroup(t, simcluster.Config{Seed: seed, NetworkLatency: latency})
			g.startLoad(50 * time.Millisecond)
			g.waitUntil("keys commit", 80*latency, func() bool { return len(g.acknowledged) >= 10 })
		}
	}
}

func TestIdleGroupSendsFewMessages(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.RunFor(2 * time.Second)
	syncCount, messages := g.nodes[0].GetStatus().SyncCount, g.ObserveMessages()
	g.RunFor(30 * time.Second)
	// Each of 100 heartbeats goes to two followers and is answered.
	if count := len(messages.Messages); count > 400 {
		t.Errorf("%d messages in 30 s, expected at most 400", count)
	}
	if actual := g.nodes[0].GetStatus().SyncCount; actual != syncCount {
		t.Errorf("sync count is %d, expected %d", actual, syncCount)
	}
}

func TestElectionTimeoutBelowTheHeartbeatIntervalKeepsTheLeader(t *testing.T) {
	for _, options := range []replica.Options{{HeartbeatInterval: 10 * time.Second}, {HeartbeatInterval: time.Second}, {ElectionTimeout: time.Millisecond}} {
		g := newGroup(t, simcluster.Config{Options: options})
		g.RunFor(2 * time.Minute)
		term := g.waitForAnyLeader().GetStatus().Term
		for range 1200 {
			g.RunFor(100 * time.Millisecond)
			for _, node := range g.nodes {
				if status := node.GetStatus(); status.Term != term || status.Leader == wire.NoLeader {
					t.Fatalf("heartbeat_interval=%v, election_timeout=%v: a node has leader %d in term %d, expected one in term %d",
						options.HeartbeatInterval, options.ElectionTimeout, status.Leader, status.Term, term)
				}
			}
		}
	}
}

func TestLeadershipReturnsOnlyToWarmReplica(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	preferred := g.nodes[0]
	preferred.Crash()
	temporaryLeader := g.waitForAnyLeader()
	preferred.WarmupDuration = 5 * time.Second
	preferred.Start()
	g.RunFor(preferred.WarmupDuration)
	if g.FindLeader(0) != temporaryLeader {
		t.Fatalf("node %v no longer leads", temporaryLeader.Address)
	}
	g.waitForLeader(preferred, 3*time.Second)
}

func TestHandOverAnswersLoggedEntriesFirst(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader := g.nodes[0]
	key := g.proposeKey(leader)
	g.waitUntil("the entry is proposed", time.Second, leader.Replica.HasProposalsInFlight)
	leader.Replica.BeginHandOver()
	g.waitUntil("leadership is handed over", time.Second, leader.Replica.IsHandedOver)
	if !g.acknowledged[key] {
		t.Errorf("%s was not acknowledged", key)
	}
	leader.Replica.RequestCheckpoint()
	leader.Wake()
	g.waitUntil("the checkpoint is durable", time.Second, leader.Replica.IsCheckpointed)
	if _, found := leader.Store.CloneDurable().Get(key); !found {
		t.Errorf("the checkpoint lacks %s", key)
	}
}

// The timeout of a transfer grows with the measured commit latency, which a clock jump distorts.
func TestFailedTransferResumesProposalsAfterClockJump(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader := g.nodes[0]
	g.DropMessages(simcluster.MatchName("MsgTimeoutNow"))
	g.startLoad(4 * time.Millisecond)
	g.waitUntil("an entry is proposed", time.Second, leader.Replica.HasProposalsInFlight)
	leader.JumpClock(8 * time.Hour)
	g.RunFor(20 * time.Millisecond)
	leader.Replica.BeginHandOver()
	if stall := g.measureLongestStall(5 * time.Second); stall > 400*time.Millisecond || leader.GetStatus().TransferCount == 0 {
		t.Errorf("longest stall is %v with status %+v, expected a transfer and at most 400ms", stall, leader.GetStatus())
	}
}

// The duration of an election extends the timeouts of the winner's followers.
func TestClockJumpOfCandidateDoesNotDelayNextElection(t *testing.T) {
	g := startGroup(t, simcluster.Config{SyncLatency: 20 * time.Millisecond})
	first, candidate := g.nodes[0], g.nodes[1]
	term := candidate.GetStatus().Term
	first.Crash()
	g.waitUntil("the candidate syncs a new term", 2*time.Second, func() bool { return candidate.GetStatus().Term > term })
	candidate.JumpClock(time.Hour)
	g.waitForLeader(candidate, time.Second)
	first.Start()
	g.RunFor(200 * time.Millisecond)
	candidate.LosePower()
	g.waitUntil("another node leads", 3*time.Second, func() bool { return g.FindLeader(0) != nil })
}

func TestLeaderThatCannotReachShardTransfers(t *testing.T) {
	g := startGroup(t, simcluster.Config{ShardCount: 2})
	leader := g.nodes[0]
	getEngine(leader).unreachableShards = []keyspace.ShardID{1}
	partition := g.DropMessages(matchFrom(leader), matchTo(g.FindLeader(1)))
	g.RunFor(8 * time.Second)
	if status := leader.GetStatus(); status.IsServing || status.LeadershipCount != 1 {
		t.Fatalf("status is %+v, expected a follower that has led once", status)
	}
	partition.Remove()
	g.waitForLeader(leader, 3*time.Second)
}

// Pings pass a narrow link at random, until the leader behind it is replaced. That shard's followers answer meanwhile.
func TestLeaderThatCannotReachShardBrieflyStays(t *testing.T) {
	g := startGroup(t, simcluster.Config{ShardCount: 2})
	leader := g.nodes[0]
	getEngine(leader).unreachableShards = []keyspace.ShardID{1}
	partition := g.DropMessages(matchFrom(leader), matchTo(g.FindLeader(1)))
	g.RunFor(2 * time.Second)
	partition.Remove()
	g.expectTransferCount(3*time.Second, 0)
}

func TestTwoLeadersPartitionedFromOtherShardsTransfer(t *testing.T) {
	g := startGroup(t, simcluster.Config{ShardCount: 2})
	leader, otherLeader := g.nodes[0], g.FindLeader(1)
	getEngine(leader).unreachableShards = []keyspace.ShardID{1}
	for replica := range keyspace.ReplicaCount {
		g.DropMessages(matchFrom(leader), matchTo(g.GetGroup(1)[replica]))
		g.DropMessages(matchFrom(otherLeader), matchTo(g.nodes[replica]))
	}
	g.RunFor(8 * time.Second)
	if status := leader.GetStatus(); status.IsServing || status.LeadershipCount != 1 {
		t.Fatalf("status is %+v, expected a follower that has led once", status)
	}
}

func TestShardWithoutQuorumCausesNoTransfer(t *testing.T) {
	g := startGroup(t, simcluster.Config{ShardCount: 2})
	g.GetGroup(1)[0].Crash()
	g.GetGroup(1)[1].Crash()
	getEngine(g.nodes[0]).unreachableShards = []keyspace.ShardID{1}
	g.RunFor(8 * time.Second)
	if count := g.nodes[0].GetStatus().TransferCount; count > 0 {
		t.Errorf("%d transfers, expected none", count)
	}
}

// Only the middle zone reaches both others, so every shard needs its leader there.
func TestLeadershipSettlesInZoneThatReachesBothOthers(t *testing.T) {
	const shardCount = 12
	g := newGroup(t, simcluster.Config{ShardCount: shardCount})
	g.RunFor(time.Second)
	isHealed := false
	isPartitioned := func(from, to wire.Address) bool {
		return !isHealed && from.GetReplica()+to.GetReplica() == 2 && from.GetReplica() != 1
	}
	g.DropMessages(func(m *simcluster.Message) bool { return isPartitioned(m.From, m.To) })
	countLeaderships := func() (count uint64) {
		for _, node := range g.GetNodes() {
			count += node.GetStatus().LeadershipCount
		}
		return count
	}
	// runTraffic reports the unreachable shards as an engine does, and returns how many there were.
	runTraffic := func(duration time.Duration) (unreachableCount int) {
		for range duration / (100 * time.Millisecond) {
			for _, node := range g.GetNodes() {
				engine := getEngine(node)
				engine.unreachableShards = nil
				for shard := range keyspace.ShardID(shardCount) {
					if leader := g.FindLeader(shard); engine.isServing && (leader == nil || isPartitioned(node.Address, leader.Address)) {
						engine.unreachableShards = append(engine.unreachableShards, shard)
						unreachableCount++
					}
				}
			}
			g.RunFor(100 * time.Millisecond)
		}
		return unreachableCount
	}
	initialCount := countLeaderships()
	runTraffic(3 * time.Second)
	unreachableCount := runTraffic(30 * time.Second)
	if moveCount := countLeaderships() - initialCount; moveCount > 2*shardCount/3 || unreachableCount > 0 {
		t.Errorf("leadership moved %d times, and a leader was unreachable %d times after 3 s, expected at most %d moves and none",
			moveCount, unreachableCount, 2*shardCount/3)
	}
	isHealed = true
	runTraffic(5 * time.Second)
	for shard := range keyspace.ShardID(shardCount) {
		if preferred := g.GetGroup(shard)[keyspace.GetPreferredLeader(shard)]; g.FindLeader(shard) != preferred {
			t.Errorf("node %v has status %+v after the partition, expected to lead", preferred.Address, preferred.GetStatus())
		}
	}
}

func TestLeadershipReturnsWhilePreferredLeaderOfOtherShardIsDown(t *testing.T) {
	g := startGroup(t, simcluster.Config{ShardCount: 2})
	leader, otherLeader := g.nodes[0], g.FindLeader(1)
	getEngine(leader).unreachableShards = []keyspace.ShardID{1}
	g.DropMessages(matchFrom(leader), matchTo(otherLeader))
	g.waitUntil("leadership moves", 5*time.Second, func() bool { return !leader.GetStatus().IsServing })
	otherLeader.LosePower()
	g.waitForLeader(leader, 5*time.Second)
}

func TestLeaderReportsFormatOnceBothFollowersHave(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader := g.nodes[0]
	g.nodes[2].Crash()
	leader.Crash()
	leader.Start()
	g.waitForLeader(leader, 5*time.Second)
	g.RunFor(time.Second)
	if actual := getEngine(leader).supportedFormat; actual != 0 {
		t.Fatalf("supported format is %d with one follower down, expected no report", actual)
	}
	g.nodes[2].Start()
	g.waitUntil("the leader reports the format", 2*time.Second, func() bool { return getEngine(leader).supportedFormat == format.CurrentVersion })
}
