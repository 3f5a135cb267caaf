package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// machineShardCount is large enough for a leader to compare itself with the others.
const machineShardCount = 9

// runOnMachines runs script under 1,000 commits a second, with the defaults of a cluster of several machines.
func runOnMachines(t *testing.T, cluster simcluster.Config, script func(f *fixture, l *load)) {
	t.Parallel()
	c := newDefaultConfig(machineShardCount)
	c.Cluster = cluster
	c.Cluster.ShardCount, c.Cluster.WakeInterval, c.Cluster.Options.MaxProposalsInFlight = machineShardCount, 2*time.Millisecond, 8
	runOnce(t, c, func(f *fixture) {
		f.client.Timeout = 2 * time.Second
		l := f.startUncontendedCommits(machineShardCount, 1000)
		f.RunFor(1500 * time.Millisecond)
		l.onEnd = func(c *call) {
			f.requireTrue(c.Outcome.Status == kv.StatusCommitted, "outcome is %+v, expected a commit", c.Outcome)
		}
		script(f, l)
		l.stopCalls()
	})
}

// requireLatency runs for duration, and limits the latency of every call that ends meanwhile.
func (l *load) requireLatency(duration, limit time.Duration) {
	l.f.t.Helper()
	commitCount, maxLatency := l.measureCommits(duration)
	l.f.t.Logf("at %v: %d commits, and a latency of at most %v", l.f.GetTime(), commitCount, maxLatency)
	l.f.requireTrue(commitCount > 0 && maxLatency <= limit, "%d commits and a latency of %v, expected at most %v", commitCount, maxLatency, limit)
}

func (f *fixture) countLeaders(zone int) (count int) {
	for _, node := range f.ListZone(zone) {
		if f.FindLeader(node.Address.GetShard()) == node {
			count++
		}
	}
	return count
}

func TestSlowMachineDelaysBuyersOnlyUntilItIsDetected(t *testing.T) {
	for name, injectFault := range map[string]func(*simcluster.Node){
		"link":   func(node *simcluster.Node) { node.SetLinkDelay(25 * time.Millisecond) },
		"disk":   func(node *simcluster.Node) { node.SetSyncDelay(60 * time.Millisecond) },
		"quota":  func(node *simcluster.Node) { node.StartStalls(10*time.Millisecond, 30*time.Millisecond) },
		"pauses": func(node *simcluster.Node) { node.StartStalls(280*time.Millisecond, 250*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnMachines(t, simcluster.Config{}, func(f *fixture, l *load) {
				for _, node := range f.ListZone(1) {
					injectFault(node)
				}
				f.RunFor(2500 * time.Millisecond)
				l.requireLatency(3*time.Second, 35*time.Millisecond)
			})
		})
	}
}

// Each connection stalls too rarely for the probes within the shard.
func TestSlowMachineThatLosesPacketsLosesItsLeader(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, _ *load) {
		var shard keyspace.ShardID
		wideLoad := f.startOpenLoop(2*time.Millisecond, func() *call {
			var puts []kv.Operation
			for participant := range keyspace.ShardID(machineShardCount) {
				puts = append(puts, kv.Put(f.NewKey("row/", participant), nil))
			}
			shard = (shard + 1) % machineShardCount
			return f.client.Commit(f.NewTransactionID(shard), puts...)
		})
		defer wideLoad.stopCalls()
		f.RunFor(time.Second)
		leader := f.FindLeader(4)
		leader.SetRetransmissionFraction(0.001)
		f.RunFor(4 * time.Second)
		for _, node := range f.GetNodes() {
			counts := node.GetStatus().TransferCounts
			f.requireTrue(node == leader && counts[health.ReasonLateVotes] == 1 || node != leader && len(counts) == 0,
				"node %v has the transfers %v, expected only one of %v for late votes", node.Address, counts, leader.Address)
		}
	})
}

// The pauses add only 5 ms of jitter, and few votes are in progress when one begins.
func TestSlowMachineThatKeepsPausingLosesItsLeader(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, l *load) {
		lasting, passing := f.FindLeader(0), f.FindLeader(4)
		lasting.StartStalls(1350*time.Millisecond, 150*time.Millisecond)
		f.ScheduleAction(5*time.Second, passing.StartStalls(1350*time.Millisecond, 150*time.Millisecond))
		f.RunFor(13 * time.Second)
		l.requireLatency(2*time.Second, 35*time.Millisecond)
		f.requireTrue(passing.GetStatus().TransferCount == 0, "status after four pauses is %+v, expected no transfer", passing.GetStatus())
	})
}

// The leaders of zone 0 are in zone 1, so the median of all leaders is slow.
func TestSlowMachineWithMostLeadersLosesThem(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, _ *load) {
		for shard := keyspace.ShardID(0); shard < machineShardCount; shard += keyspace.ReplicaCount {
			nodes := f.GetGroup(shard)
			nodes[2].Replica.BeginHandOver()
			f.RunFor(200 * time.Millisecond)
			nodes[0].Replica.BeginHandOver()
			f.waitUntil("zone 1 has the leader", func() bool { return f.FindLeader(shard) == nodes[1] })
			nodes[2].Replica.CancelHandOver()
		}
		f.RunFor(time.Second)
		for _, node := range f.ListZone(1) {
			node.StartStalls(10*time.Millisecond, 30*time.Millisecond)
		}
		f.RunFor(1800 * time.Millisecond)
		f.requireTrue(f.countLeaders(1) == 0, "the slow zone has %d leaders, expected none", f.countLeaders(1))
	})
}

// The leader has no sync in progress, by which its replica would notice the stall.
func TestSlowMachineWhoseScanStallsLosesItsLeader(t *testing.T) {
	runOnce(t, newConfig(1), func(f *fixture) {
		f.commitOperations(0, kv.Put("row/1", nil))
		f.RunFor(2 * time.Second)
		leader := f.FindLeader(0)
		// The leader reads the page only once the followers have answered.
		responses := f.DeferMessages(simcluster.MatchTo(leader.Address), simcluster.MatchFrom(leader.Address.ListPeers()...))
		f.client.Timeout = 3 * time.Second
		scan := f.client.Scan(session.ScanRequest{Prefix: "row/"})
		f.RunFor(30 * time.Millisecond)
		leader.SetDiskStalled(true)
		responses.Release()
		f.AwaitCalls(scan)
		f.requireTrue(scan.Err == nil && len(scan.Page.Entries) == 1, "page is %+v with error %v, expected one row", scan.Page, scan.Err)
	})
}

// A saturated host explains the latency of a leader only if the other leaders have it too.
func TestSlowMachineAmongSaturatedOnesLosesItsLeaders(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, _ *load) {
		for _, node := range f.GetNodes() {
			node.Replica.SetHostLoad(node.GetClock(), health.HostLoad{SparePercent: 15, UsedCores: 0.3, CoreCount: 8})
		}
		for _, node := range f.ListZone(1) {
			node.StartStalls(10*time.Millisecond, 30*time.Millisecond)
		}
		f.RunFor(2500 * time.Millisecond)
		f.requireTrue(f.countLeaders(1) == 0, "the slow zone has %d leaders, expected none", f.countLeaders(1))
	})
}

func TestSlowMachinesOfAllLeadersMoveNone(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, _ *load) {
		for shard := range keyspace.ShardID(machineShardCount) {
			f.FindLeader(shard).StartStalls(10*time.Millisecond, 30*time.Millisecond)
		}
		f.RunFor(5 * time.Second)
		for _, node := range f.GetNodes() {
			f.requireTrue(node.GetStatus().TransferCount == 0, "node %v has status %+v, expected no transfer", node.Address, node.GetStatus())
		}
	})
}

func TestLeaderChangeThatIsPlannedDelaysBuyersBriefly(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, l *load) {
		l.requireLatency(time.Second, 25*time.Millisecond)
		for zone := range keyspace.ReplicaCount {
			for _, node := range f.ListZone(zone) {
				node.Replica.BeginHandOver()
				node.Wake()
			}
			l.requireLatency(500*time.Millisecond, 40*time.Millisecond)
			f.requireTrue(f.countLeaders(zone) == 0, "zone %d has %d leaders, expected none", zone, f.countLeaders(zone))
			for _, node := range f.ListZone(zone) {
				node.Replica.CancelHandOver()
			}
			l.requireLatency(2500*time.Millisecond, 40*time.Millisecond)
		}
	})
}

func TestLeaderChangeAfterSilentLossOfAZoneIsQuick(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, l *load) {
		for _, node := range f.ListZone(1) {
			node.LosePower()
		}
		l.requireLatency(2*time.Second, 300*time.Millisecond)
	})
}

func TestLeaderChangeOrShortOneWayPartitionLeavesNoBuyerUnknown(t *testing.T) {
	for name, matchSide := range map[string]func(...wire.Address) simcluster.Filter{"inbound": simcluster.MatchTo, "outbound": simcluster.MatchFrom} {
		t.Run(name, func(t *testing.T) {
			runOnMachines(t, simcluster.Config{}, func(f *fixture, l *load) {
				for index, milliseconds := range []int{120, 180, 250, 400, 600, 900} {
					partition := f.DropMessages(matchSide(f.FindLeader(keyspace.ShardID(index)).Address))
					f.ScheduleAction(time.Duration(milliseconds)*time.Millisecond, partition.Remove)
					l.requireLatency(2*time.Second, time.Second)
				}
			})
		})
	}
}

// The leader answers the later requests, so the client sends no probe. It repeats its commits after half of their timeout.
func TestLeaderChangeIsNotNeededAfterAVeryShortPartition(t *testing.T) {
	runOnMachines(t, simcluster.Config{}, func(f *fixture, l *load) {
		for index, matchSide := range []func(...wire.Address) simcluster.Filter{simcluster.MatchTo, simcluster.MatchFrom} {
			partition := f.DropMessages(matchSide(f.FindLeader(keyspace.ShardID(index)).Address))
			f.ScheduleAction(50*time.Millisecond, partition.Remove)
			l.requireLatency(2200*time.Millisecond, 1100*time.Millisecond)
		}
	})
}

// Every coordinator has late votes from that zone.
func TestSlowMachinesOfAZoneThatLosesPacketsLoseTheirLeaders(t *testing.T) {
	p := startPeakLoad(t)
	for _, node := range p.ListZone(0) {
		node.SetRetransmissionFraction(0.001)
	}
	startTime := p.GetTime()
	p.finishLoad(3 * time.Second)
	p.expectLatency(startTime+2500*time.Millisecond, 40*time.Millisecond)
}

func TestLeaderZoneCommitsInTwoLongRoundTripsAndSurvivesItsRegion(t *testing.T) {
	const delay = 15 * time.Millisecond
	cluster := simcluster.Config{ZoneDelays: [3]time.Duration{delay, delay, delay}, ClientZone: 1, Options: replica.Options{LeaderZone: "1"}}
	runOnMachines(t, cluster, func(f *fixture, l *load) {
		l.requireLatency(2*time.Second, 4*delay+25*time.Millisecond)
		for _, node := range f.ListZone(1) {
			node.LosePower()
		}
		l.requireLatency(2*time.Second, time.Second)
		// The successors are a third round trip away from the client, and each vote may be a fourth.
		l.requireLatency(time.Second, 8*delay+25*time.Millisecond)
		f.HealFaults()
		f.waitUntil("all leaders have returned", func() bool { return f.countLeaders(1) == machineShardCount })
	})
}
