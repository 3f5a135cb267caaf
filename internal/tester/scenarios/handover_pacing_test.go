package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// The slot has 16 pages, and its target has no transactions, like a new shard.
func TestHandoverIsPacedByTheBusiestHostOfItsTarget(t *testing.T) {
	c := newHandoverConfig(2)
	c.Transaction.StagedChunkBytes = 0
	for _, expected := range []struct {
		sparePercent, slotCount  int
		minDuration, maxDuration time.Duration
	}{
		{50, 100, 0, 500 * time.Millisecond},
		{0, 100, 1500 * time.Millisecond, 2500 * time.Millisecond},
		{0, 1, 0, 500 * time.Millisecond},
	} {
		runSeeds(t, c, 1, func(f *fixture) {
			tag := f.NewKey("row/", 0)
			for index := range 32 {
				f.commitOperations(0, kv.Put(fmt.Sprintf("{%s}%d", tag, index), make([]byte, 64<<10)))
			}
			follower := f.GetGroup(1)[(f.FindLeader(1).Address.GetReplica()+1)%keyspace.ReplicaCount]
			follower.Replica.SetHostLoad(follower.GetClock(), health.HostLoad{SparePercent: expected.sparePercent, CoreCount: 8})
			f.RunFor(time.Second)
			slots, startTime := getKeySlots(tag), f.GetTime()
			for slot := range keyspace.Slot(expected.slotCount - 1) {
				slots.AddSlot(slot)
			}
			f.reachGoal(f.StartResharder(reshard.Goal{Slots: slots, Target: 1}))
			duration := f.GetTime() - startTime
			f.requireTrue(duration >= expected.minDuration && duration < expected.maxDuration, "the migration took %v, expected %+v", duration, expected)
		})
	}
}

// With 100 ms after each page, the copy or the purge of 400 rows would exceed maxCopyAge.
func TestHandoverMeetsErasureDeadlinesOnSaturatedHosts(t *testing.T) {
	for name, saturatedShard := range map[string]keyspace.ShardID{"purge": 0, "copy": 1} {
		t.Run(name, func(t *testing.T) {
			runErasureScenario(t, func(f *fixture, key string) {
				for index := range 400 {
					f.commitOperations(0, kv.Put(fmt.Sprintf("{%s}%d", key, index), []byte(erasedValue)))
				}
				for _, node := range f.GetGroup(saturatedShard) {
					node.Replica.SetHostLoad(node.GetClock(), health.HostLoad{CoreCount: 8})
				}
				f.RunFor(time.Second)
				// Too many slots for a separation of hot ones.
				slots := getKeySlots(key)
				for slot := range keyspace.Slot(100) {
					slots.AddSlot(slot)
				}
				resharder := f.StartResharder(reshard.Goal{Slots: slots, Target: 1})
				f.waitForPhase(0, protocol.MigrationExporting)
				// Only an export with a change in its outbox expires.
				f.commitOperations(0, kv.Put(key, nil))
				f.RunFor(maxCopyAge)
				f.requireTrue(resharder.LastStep.IsDone, "the step is %+v after %v, expected the end of the migration", resharder.LastStep, maxCopyAge)
				f.requireTrue(!f.hasErasedValue(0), "the source has migrated rows after %v, expected none", maxCopyAge)
				f.reachGoal(resharder)
			})
		})
	}
}

// A source of format 6 ends each answer at SlotPull.ByteLimit, so larger answers are dropped. The slot receives 2 MiB a second.
func TestHandoverCatchesUpWithAnOldSource(t *testing.T) {
	const maxChunkBytes = 64 << 10
	c := newHandoverConfig(2)
	c.Transaction.StagedChunkBytes = 0
	c.Cluster.StartsOnPreviousBuild, c.Cluster.InitialFormat = true, format.Version6
	f := &fixture{Scenario: simulator.NewScenario(c), t: t}
	f.AwaitReadiness()
	f.client = f.AddClient(0)
	f.installBuild(simcluster.NextFormat, f.GetGroup(1)...)
	pulls := f.ObserveMessages(simcluster.MatchName("slot-pull"))
	f.DropMessages(simcluster.MatchName("slot-data"), func(message *simcluster.Message) bool {
		r := codec.NewReader(pulls.Messages[len(pulls.Messages)-1].Payload[1:])
		return len(message.Payload) > protocol.ReadSlotPull(&r).ByteLimit+maxChunkBytes
	})
	f.DelayMessages(200*time.Millisecond, matchFromShard(0), matchToShard(1))
	appends := f.startAppends(4*time.Millisecond, f.NewKey("order/", 0), 8<<10)
	appends.finishMigration(f.startHandover(1, appends.tag), 4*time.Second)
	f.requireTrue(f.FindLeader(1).GetShardFormat() == format.Version6, "the target has format %d, expected 6", f.FindLeader(1).GetShardFormat())
}

// Each debit holds its slot for 300 ms, as on an overloaded shard, whose own votes do not show that.
func TestHandoverDrainsSlowHoldersAtItsFirstAttempt(t *testing.T) {
	c := newHandoverConfig(3)
	c.Transaction.StagedChunkBytes = 0
	runSeeds(t, c, 2, func(f *fixture) {
		counter := f.createCounter("counter/", 0, 1000)
		f.DelayMessages(300*time.Millisecond, matchFromShard(1), matchToShard(0))
		debits := f.startOpenLoop(10*time.Millisecond, func() *call { return f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -1)) })
		f.RunFor(time.Second)
		resharder := f.startHandover(2, counter)
		f.requireTrue(f.RunUntil(600*time.Millisecond, func() bool { return f.isInPhase(0, protocol.MigrationReleased) }), "the slot is not released after 600 ms")
		f.reachGoal(resharder)
		debits.stopCalls()
	})
}

func TestHandoverSparesTheLeaderOnceAFollowerAnswers(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 1, func(f *fixture) {
		tag, leader, leaderPullCount := f.NewKey("row/", 0), f.FindLeader(0).Address, 0
		for index := range 10 {
			f.commitOperations(0, kv.Put(fmt.Sprintf("{%s}%d", tag, index), make([]byte, 32)))
		}
		f.DropMessages(simcluster.MatchName("slot-pull"), func(message *simcluster.Message) bool {
			if message.To == leader && !f.getMigrationState(1).Cursor.HasAllRows {
				leaderPullCount++
			}
			return leaderPullCount == 0
		})
		f.handOverKeys(1, tag)
		f.requireTrue(leaderPullCount == 1, "the leader has served %d pages, expected 1", leaderPullCount)
	})
}
