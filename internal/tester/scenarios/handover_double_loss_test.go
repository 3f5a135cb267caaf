package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// runDoubleLossScenario gives script a counter that shard 0 of 3 has released and shard 1 has not adopted. loseLog returns
// a shard of lossShards to its state before the migration, and runs until it has a leader. The counter must end with one owner.
func runDoubleLossScenario(t *testing.T, lossShards []keyspace.ShardID, script func(f *fixture, loseLog func(keyspace.ShardID))) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newHandoverConfig(3)
			c.Cluster.Seed = seed
			f := newFixture(t, c)
			counter, survivors := f.createCounter("counter/", 0, 10), map[keyspace.ShardID]*simcluster.Node{}
			for _, shard := range lossShards {
				survivors[shard] = f.crashFollower(shard)
			}
			handover, resharder := f.deferHandover(), f.startHandover(1, counter)
			f.waitForMessage(handover)
			resharder.Stop()
			script(f, func(shard keyspace.ShardID) {
				f.replacePeersAcceptingLoss(survivors[shard])
				f.waitUntil("the shard has a leader", func() bool { return f.FindLeader(shard) != nil })
				// A transfer to the preferred leader would start the verification again.
				f.RunFor(5 * time.Second)
			})
			handover.Remove()
			f.AwaitReadiness()
			f.RunFor(time.Second)
			var owners []keyspace.ShardID
			for shard := range keyspace.ShardID(3) {
				if f.getReport(shard).Slots.ContainsKey(counter) {
					owners = append(owners, shard)
				}
			}
			f.requireTrue(len(owners) == 1, "the owners of the slot are %v, expected one", owners)
			if f.AwaitPurges(); f.Err() != nil {
				t.Fatal(f.Err())
			}
			f.commitOperations(2, kv.Add(counter, -1))
			f.requireCounter(counter, 9)
		})
	}
}

// The third shard verifies its slots between the release and its loss.
func TestHandoverOutlivesLossesOfAThirdShardAndItsSource(t *testing.T) {
	runDoubleLossScenario(t, []keyspace.ShardID{0, 2}, func(_ *fixture, loseLog func(keyspace.ShardID)) {
		loseLog(2)
		loseLog(0)
	})
}

// The target has the source's answer, and waits for the third shard while the source loses the release.
func TestHandoverOutlivesLossesOfItsTargetAndItsSource(t *testing.T) {
	for _, isAnswerDelayed := range []bool{false, true} {
		t.Run(fmt.Sprint("delayed answer ", isAnswerDelayed), func(t *testing.T) {
			runDoubleLossScenario(t, []keyspace.ShardID{0, 1}, func(f *fixture, loseLog func(keyspace.ShardID)) {
				thirdAnswers := f.DropMessages(simcluster.MatchName("ownership"), matchFromShard(2), matchToShard(1))
				isDelaying := isAnswerDelayed
				sourceAnswers := f.DeferMessages(simcluster.MatchName("ownership"), matchFromShard(0), func(*simcluster.Message) bool { return isDelaying })
				loseLog(1)
				isDelaying = false
				loseLog(0)
				sourceAnswers.Release()
				f.RunFor(time.Second)
				thirdAnswers.Remove()
			})
		})
	}
}

// Only the hints of other processes have the release.
func TestHandoverOutlivesLossesOfAllItsRecords(t *testing.T) {
	runDoubleLossScenario(t, []keyspace.ShardID{0, 1}, func(f *fixture, loseLog func(keyspace.ShardID)) {
		f.client.GetSession().MergeKeyspace(f.GetLatestSlotMap())
		queries := f.DropMessages(simcluster.MatchName("ownership"))
		loseLog(1)
		loseLog(0)
		queries.Remove()
	})
}
