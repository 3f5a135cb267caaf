package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
)

// Every leader loses power in the middle of a write, and later must form a majority without another replica.
// The simulated log is torn between records; TestCase13TornLogFrame tears a real log inside one.
func TestCase13PowerLossDuringWrite(t *testing.T) {
	const shardCount = 3
	runScenario(t, newConfig(shardCount), func(f *fixture) {
		l := f.startPurchases(shardCount, moderateRate)
		f.RunFor(time.Second)
		var victims []*simcluster.Node
		for shard := range keyspace.ShardID(shardCount) {
			victims = append(victims, f.FindLeader(shard))
		}
		f.waitUntil("a participant's leader is writing", victims[1].Replica.HasProposalsInFlight)
		for _, victim := range victims {
			victim.LosePowerWhileWriting()
		}
		f.RunFor(2 * time.Second)
		f.HealFaults()
		f.AwaitReadiness()
		for _, victim := range victims {
			f.getPeers(victim)[0].LosePower()
		}
		f.RunFor(2 * time.Second)
		f.requireFullGoodput(l, 2*time.Second)
		l.stopCalls()
	})
}

// delayEveryFifthSync makes node delay one sync in five by 3 s, until the scenario ends.
func (f *fixture) delayEveryFifthSync(node *simcluster.Node) {
	var adjustDelay func()
	adjustDelay = func() {
		node.SetSyncDelay(0)
		if f.isFinishing {
			return
		}
		if node.GetStatus().SyncCount%5 == 0 {
			node.SetSyncDelay(3 * time.Second)
		}
		f.ScheduleAction(time.Millisecond, adjustDelay)
	}
	adjustDelay()
}

// A disk stalls while its node's network is healthy. The cluster verifies throughout that no entry
// is applied before two replicas have synced it.
func TestCase14SlowDisk(t *testing.T) {
	stalls := map[string]func(f *fixture, node *simcluster.Node){
		"intermittent": (*fixture).delayEveryFifthSync,
		"blocked":      func(_ *fixture, node *simcluster.Node) { node.SetDiskStalled(true) },
	}
	for name, stallDisk := range stalls {
		for _, rate := range []int{moderateRate, hotRate} {
			t.Run(fmt.Sprintf("%s on the leader at %d a second", name, rate), func(t *testing.T) {
				runScenario(t, newConfig(2), func(f *fixture) {
					l, leader := f.startSlowDiskLoad(rate), f.FindLeader(1)
					stallDisk(f, leader)
					f.waitForSuccessor(leader)
					f.RunFor(time.Second)
					f.requireFullGoodput(l, 20*time.Second)
					f.requireTrue(f.FindLeader(1) != leader, "leadership returned to the slow node %v", leader.Address)
					l.stopCalls()
				})
			})
			for followerIndex := range 2 {
				t.Run(fmt.Sprintf("%s on follower %d at %d a second", name, followerIndex, rate), func(t *testing.T) {
					t.Parallel()
					runOnce(t, newConfig(2), func(f *fixture) {
						l := f.startSlowDiskLoad(rate)
						stallDisk(f, f.getPeers(f.FindLeader(1))[followerIndex])
						commitCount, maxLatency := l.measureCommits(20 * time.Second)
						f.requireTrue(commitCount >= 19*rate && maxLatency < 100*time.Millisecond, "%d commits with a latency of up to %v", commitCount, maxLatency)
						l.stopCalls()
					})
				})
			}
		}
	}
}

// startSlowDiskLoad starts purchases. At hotRate it returns once shard 1 reports their row as hot.
func (f *fixture) startSlowDiskLoad(rate int) *load {
	l := f.startPurchases(2, rate)
	if rate == hotRate {
		f.waitUntil("a row of shard 1 is hot", func() bool { return simulator.GetEngineStatus(f.FindLeader(1)).HotKeyCount > 0 })
	}
	return l
}
