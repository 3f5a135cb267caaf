package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// beginRecoveryEpoch replaces two replicas of shard 0 with --accept-data-loss, once the third has every commit.
func (f *fixture) beginRecoveryEpoch() {
	f.RunFor(time.Second)
	for _, node := range f.GetGroup(0)[1:] {
		node.ReplaceAcceptingLoss()
		node.Start()
	}
	f.waitUntil("shard 0 serves in a later recovery epoch", func() bool { return f.GetRecoveryEpoch(0) > 0 && f.FindLeader(0) != nil })
	f.AwaitReadiness()
}

// The first addition that a counter gets in a recovery epoch is above the barrier. With hasEarlierAddition, one below
// the barrier is applied after it.
func TestAcceptedLossLeavesOneVersionForEachStateOfACounter(t *testing.T) {
	for _, hasEarlierAddition := range []bool{false, true} {
		t.Run(fmt.Sprint("hasEarlierAddition=", hasEarlierAddition), func(t *testing.T) {
			runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
				counter := f.createCounter("counter/", 0, 100)
				f.beginRecoveryEpoch()
				reader := f.addBarrierClient()
				initialRead := reader.Read(counter)
				f.requireCounters(initialRead, 100)

				decisions := f.DeferMessages(matchDecisions, matchFromShard(1))
				if hasEarlierAddition {
					f.commitOperations(1, kv.Add(counter, -1))
				}
				rowRequests := f.DeferMessages(simcluster.MatchName("barrier-read-request"))
				barrierRead := reader.Read(counter)
				f.waitForMessage(rowRequests)
				f.commitOperations(0, kv.Add(counter, -10))
				decisions.Release()
				rowRequests.Release()

				expectedCounter, expectedVersion := int64(100), initialRead.Rows[0].Version
				if f.AwaitCalls(barrierRead); hasEarlierAddition {
					finalRead := reader.Read(counter)
					f.requireCounters(finalRead, 89)
					expectedCounter, expectedVersion = 99, finalRead.Rows[0].Version
					expectedVersion.DeltaCount--
				}
				f.requireCounters(barrierRead, expectedCounter)
				version := barrierRead.Rows[0].Version
				f.requireTrue(version == expectedVersion, "the barrier read has version %+v, expected %+v", version, expectedVersion)
			})
		})
	}
}
