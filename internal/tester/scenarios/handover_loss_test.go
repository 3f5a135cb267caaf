package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// runHandoverLossScenario gives script a counter of shard 0 with the value 10. The checker rejects a history with a loss, so the
// scripts have their own checks. Every slot must end with one owner.
func runHandoverLossScenario(t *testing.T, script func(f *fixture, counter string)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newHandoverConfig(2)
			c.Cluster.Seed = seed
			f := newFixture(t, c)
			script(f, f.createCounter("counter/", 0, 10))
			if f.AwaitPurges(); f.Err() != nil {
				t.Fatal(f.Err())
			}
		})
	}
}

// stopSurvivor stops a follower of shard. The result replaces the two other replicas, so that the shard loses all later entries.
func (f *fixture) stopSurvivor(shard keyspace.ShardID) (acceptLoss func()) {
	survivor := f.crashFollower(shard)
	return func() {
		f.replacePeersAcceptingLoss(survivor)
		f.waitUntil("the shard has verified its slots", func() bool {
			leader := f.FindLeader(shard)
			return leader != nil && leader.GetShardReport().Obstacle == ""
		})
		f.AwaitReadiness()
	}
}

// crashFollower lets the follower apply the whole log first.
func (f *fixture) crashFollower(shard keyspace.ShardID) *simcluster.Node {
	f.RunFor(200 * time.Millisecond)
	follower := f.getPeers(f.FindLeader(shard))[0]
	follower.Crash()
	return follower
}

func (f *fixture) replacePeersAcceptingLoss(survivor *simcluster.Node) {
	for _, node := range f.getPeers(survivor) {
		node.ReplaceAcceptingLoss()
	}
	for _, node := range f.GetGroup(survivor.Address.GetShard()) {
		node.Start()
	}
}

func TestHandoverOutlivesTheLossOfItsRelease(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, counter string) {
		acceptLoss := f.stopSurvivor(0)
		f.handOverKeys(1, counter)
		f.commitOperations(1, kv.Add(counter, -1))
		acceptLoss()
		f.requireCounter(counter, 9)
	})
}

func TestHandoverOutlivesTheLossOfItsAdoption(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, counter string) {
		handover, resharder := f.deferHandover(), f.startHandover(1, counter)
		f.waitForMessage(handover)
		acceptLoss := f.stopSurvivor(1)
		handover.Release()
		f.reachGoal(resharder)
		f.waitForPhase(0, protocol.MigrationIdle)
		acceptLoss()
		f.requireCounter(counter, 10)
	})
}

func TestHandoverRepeatsALostImportWhileItsSourceHasTheRows(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, counter string) {
		acceptLoss, handover := f.stopSurvivor(1), f.deferHandover()
		resharder := f.startHandover(1, counter)
		f.waitForMessage(handover)
		acceptLoss()
		handover.Remove()
		f.reachGoal(resharder)
		f.requireCounter(counter, 10)
	})
}

// The target and the client have heard of a release that the source then loses.
func TestHandoverEndsWithAReleaseThatIsLostFirst(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, counter string) {
		acceptLoss := f.stopSurvivor(0)
		isReleased := func(*simcluster.Message) bool { return f.GetLatestSlotMap().GetShard(counter) == 1 }
		handover, resharder := f.DeferMessages(simcluster.MatchName("slot-data"), isReleased), f.startHandover(1, counter)
		f.waitForMessage(handover)
		resharder.Stop()
		f.client.GetSession().MergeKeyspace(f.GetLatestSlotMap())
		acceptLoss()
		handover.Release()
		f.RunFor(time.Second)
		f.commitOperations(1, kv.Add(counter, -1))
		f.requireCounter(counter, 9)
	})
}

// Without the gap, an addition on the target would repeat a version of the abandoned recovery epoch.
func TestHandoverKeepsTheDeltaCountGap(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, counter string) {
		f.stopSurvivor(0)()
		f.handOverKeys(1, counter)
		f.restartFromCheckpoints(1)
		f.commitOperations(1, kv.Add(counter, -1))
		read := f.client.Read(counter)
		f.requireCounters(read, 9)
		f.requireTrue(read.Rows[0].Version.DeltaCount >= 1<<32, "the version is %+v, expected a delta count above the gap", read.Rows[0].Version)
	})
}

func TestHandoverOutlivesTheLossOfAnEpoch(t *testing.T) {
	for _, shard := range []keyspace.ShardID{0, 2} {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			runHandoverLossScenario(t, func(f *fixture, counter string) {
				f.createGroups(3)
				acceptLoss := f.stopSurvivor(shard)
				f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 3}))
				acceptLoss()
				f.AwaitPurges()
				for coordinator := range keyspace.ShardID(2) {
					f.commitOperations(coordinator, kv.Put(counter, nil))
				}
				f.requireTrue(f.getReport(shard).Map.GetShardCount() == 3, "the report is %+v, expected 3 shards", f.getReport(shard))
			})
		})
	}
}

// Shard 0 is the only earlier member, or the only later one.
func TestHandoverOutlivesTheLossOfAllRecordsOfAnEpoch(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, counter string) {
		for _, shardCount := range []int{1, 2} {
			acceptLoss := f.stopSurvivor(0)
			f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: shardCount}))
			f.handOverKeys(keyspace.ShardID(shardCount-1), counter)
			acceptLoss()
			f.AwaitPurges()
			f.requireCounter(counter, 10)
		}
		// The shard count is the same before and after the lost epochs.
		acceptLoss := f.stopSurvivor(0)
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 1}))
		acceptLoss()
		acceptLoss = f.stopSurvivor(0)
		for _, shardCount := range []int{2, 1} {
			f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: shardCount}))
		}
		acceptLoss()
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 2}))
	})
}

// The survivor lacks even the format record, and the third replica never reports its format.
func TestHandoverOutlivesTheLossOfTheFormatRecord(t *testing.T) {
	c := newHandoverConfig(2)
	c.Cluster.StartsOnPreviousBuild, c.Cluster.InitialFormat = true, format.MinPeerVersion
	f := &fixture{Scenario: simulator.NewScenario(c), t: t}
	f.AwaitReadiness()
	f.client = f.AddClient(0)
	f.installBuild(simcluster.NextFormat, f.GetNodes()...)
	counter, survivor := f.createCounter("counter/", 0, 10), f.getPeers(f.FindLeader(0))[0]
	f.RunFor(200 * time.Millisecond)
	appends := f.DropMessages(simcluster.MatchName("MsgApp"), simcluster.MatchTo(survivor.Address))
	for _, node := range f.GetNodes() {
		node.ActivateFormat(simcluster.NextFormat)
	}
	f.handOverKeys(1, counter)
	f.commitOperations(1, kv.Add(counter, -1))
	absent, rejoining := f.getPeers(survivor)[0], f.getPeers(survivor)[1]
	absent.LosePower()
	rejoining.WipeDisk()
	rejoining.LosePower()
	rejoining.Start()
	appends.Remove()
	f.RunFor(2 * time.Second)
	f.requireTrue(rejoining.OverrideRejoin() == nil, "node %v refuses the override", rejoining.Address)
	f.waitUntil("shard 0 has a leader", func() bool { return f.FindLeader(0) != nil })
	f.requireCounter(counter, 9)
}

func TestAddedShardTellsAnInheritedRecoveryEpochFromALoss(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, _ string) {
		requireInherited := func(expected bool) {
			f.RunFor(time.Second)
			for _, node := range f.GetGroup(1) {
				recoveryEpoch := node.Replica.GetRecoveryEpoch()
				actual := node.Engine.(*txn.Engine).IsRecoveryEpochInherited(recoveryEpoch)
				f.requireTrue(recoveryEpoch > 0 && actual == expected, "node %v has recovery epoch %d, inherited %v, expected inherited %v", node.Address, recoveryEpoch, actual, expected)
			}
		}
		f.stopSurvivor(1)()
		requireInherited(false)
		for _, shardCount := range []int{1, 2} {
			f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: shardCount}))
		}
		f.restartFromCheckpoints(1)
		requireInherited(true)
		f.stopSurvivor(1)()
		requireInherited(false)
	})
}
