package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// commitHolds commits holds of one unit with IDs of shard 0, and returns at their common deadline.
func (f *fixture) commitHolds(key string, holdCount int) {
	const groupSize = 200
	deadline := f.GetTime() + 20*time.Second
	for range holdCount / groupSize {
		var holds []*call
		for range groupSize {
			holds = append(holds, f.client.Commit(f.NewTransactionID(0), kv.Add(key, -1), kv.Hold(deadline-f.GetTime())))
		}
		f.requireTrue(f.countStatus(holds, kv.StatusCommitted) == len(holds), "a hold did not commit")
	}
	f.RunFor(deadline - f.GetTime())
}

// The count is one shard's part of a million holds on 48 shards.
func TestBacklogOfHoldExpiriesIsPacedAndDelaysNoShortHold(t *testing.T) {
	const holdCount, shortTimeout = 21_000, 200 * time.Millisecond
	runOnce(t, newConfig(2), func(f *fixture) {
		key, otherKey := f.createCounter("seats/", 1, holdCount), f.createCounter("seats/", 1, 1)
		f.commitHolds(key, holdCount)
		f.commitOperations(0, kv.Add(otherKey, -1), kv.Hold(shortTimeout))
		f.RunFor(shortTimeout + 50*time.Millisecond)
		f.requireBounds(otherKey, 1, 1)
		status := simulator.GetEngineStatus(f.FindLeader(0))
		f.requireTrue(status.OverdueHoldCount > holdCount*3/4, "%d of %d holds are overdue, expected most of them", status.OverdueHoldCount, holdCount)
		f.RunFor(maxExpiryDelay)
		f.requireCounter(key, holdCount)
	})
}

// The isolated leader decides expiries that never commit, and its successor repeats them.
func TestHoldExpiriesCountOnceThroughALeaderChange(t *testing.T) {
	const holdCount = 1000
	runOnce(t, newConfig(1), func(f *fixture) {
		key := f.createCounter("seats/", 0, holdCount)
		f.commitHolds(key, holdCount)
		f.RunFor(100 * time.Millisecond)
		isolation := f.IsolateNodes(f.FindLeader(0).Address)
		f.RunFor(5 * time.Second)
		isolation.Remove()
		f.RunFor(maxExpiryDelay)
		f.requireCounter(key, holdCount)
		var expiredCount uint64
		for _, node := range f.GetGroup(0) {
			expiredCount += simulator.GetEngineStatus(node).Counters.ExpiredHolds
		}
		f.requireTrue(expiredCount == holdCount, "the replicas count %d expiries, expected %d", expiredCount, holdCount)
	})
}

func TestExpiriesThatNeedASilentShardDelayNoOther(t *testing.T) {
	const holdCount, timeout = 8000, 20 * time.Second
	runScript(t, newConfig(2), func(f *fixture) {
		key, localKey := f.createCounter("seats/", 1, holdCount), f.createCounter("seats/", 0, 1)
		var deadline time.Duration
		f.ScheduleAction(timeout-time.Second, func() {
			for _, node := range f.GetGroup(1) {
				node.Crash()
			}
			deadline = f.GetTime() + timeout
			f.client.Commit(f.NewTransactionID(0), kv.Add(localKey, -1), kv.Hold(timeout))
		})
		f.commitHolds(key, holdCount)
		f.RunFor(deadline + 50*time.Millisecond - f.GetTime())
		f.requireBounds(localKey, 1, 1)
		overdueCount := f.getStatus(0).OverdueHoldCount
		f.requireTrue(overdueCount == holdCount, "%d holds are overdue, expected %d", overdueCount, holdCount)
		for _, node := range f.GetGroup(1) {
			node.Start()
		}
		f.waitUntil("all holds have expired", func() bool { return f.getStatus(0).ActiveHoldCount == 0 })
		f.requireCounter(key, holdCount)
	})
}

func TestNewLeaderRestoresTheOldestAndNewestHoldsFirst(t *testing.T) {
	const holdCount, pageCount, pageLatency = 200, 50, 100 * time.Millisecond
	c := newConfig(1)
	c.Cluster.MaxPageRowCount, c.Cluster.ReadLatency, c.Cluster.UncachedPercent = holdCount/pageCount, pageLatency, 0
	runScript(t, c, func(f *fixture) {
		longKey, shortKey, middleKey := f.createCounter("seats/", 0, holdCount), f.createCounter("seats/", 0, 2), f.createCounter("seats/", 0, 1)
		var holds []*call
		for index := range holdCount {
			holds = append(holds, f.client.Commit(fmt.Sprint("cart/", 1000+index), kv.Add(longKey, -1), kv.Hold(20*time.Second)))
		}
		f.requireTrue(f.countStatus(holds, kv.StatusCommitted) == holdCount, "a hold did not commit")
		for _, holdID := range []string{"cart/0", "cart/9"} {
			f.requireStatus(f.client.Commit(holdID, kv.Add(shortKey, -1), kv.Hold(time.Second)), kv.StatusCommitted)
		}
		middleID := fmt.Sprint("cart/", 1000+holdCount/2, "/short")
		f.requireStatus(f.client.Commit(middleID, kv.Add(middleKey, -1), kv.Hold(time.Second)), kv.StatusCommitted)
		f.crashLeader(0)
		f.RunFor(maxExpiryDelay)
		f.requireBounds(shortKey, 2, 2)
		restoredCount := f.getStatus(0).ActiveHoldCount
		f.requireTrue(restoredCount < holdCount, "all %d holds are restored, expected the scan to be in progress", restoredCount)
		f.RunFor(time.Second)
		var violation error
		if f.requireStatus(f.client.GetOutcome(middleID), kv.StatusCommitted).Hold.State == kv.HoldActive {
			violation = fmt.Errorf("hold %q is active %v after its timeout", middleID, maxExpiryDelay)
		}
		knownbug.ExpectFailure(t, "After a failover, a hold can wait for the scan of a million others", violation)
		f.RunFor(20 * time.Second)
		f.requireCounter(longKey, holdCount)
	})
}
