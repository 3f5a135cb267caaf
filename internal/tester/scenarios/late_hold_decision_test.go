package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

func TestHoldTimeoutRunsFromItsDecisionThroughAPartition(t *testing.T) {
	const timeout, lockWait, partitionDuration, margin = 8 * time.Second, 2 * time.Second, 4 * time.Second, 500 * time.Millisecond
	for _, changesCoordinator := range []bool{false, true} {
		t.Run(fmt.Sprint("changesCoordinator=", changesCoordinator), func(t *testing.T) {
			runScenario(t, newDefaultConfig(3), func(f *fixture) {
				f.client.Timeout = waitTimeout
				counter, holdID, row := f.createCounter("counter/", 2, 1), f.NewTransactionID(1), f.NewKey("row/", 2)
				f.requireStatus(f.client.Commit(holdID, kv.Add(counter, -1), kv.Hold(time.Minute)), kv.StatusCommitted)
				blocker := f.DeferMessages(matchDecisions, matchFromShard(1))
				f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Put(row, nil)), kv.StatusCommitted)
				extension := f.client.Commit(f.NewTransactionID(0), kv.ExtendHold(holdID, timeout), kv.Put(row, nil))
				f.RunFor(lockWait)
				f.requireTrue(!extension.IsDone, "the extension did not wait for the lock: %+v", extension.Outcome)
				decisions := f.DropMessages(matchDecisions, matchFromShard(0))
				blocker.Release()
				f.requireStatus(extension, kv.StatusCommitted)

				partition := f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
				if changesCoordinator {
					f.crashLeader(0)
				}
				f.RunFor(partitionDuration)
				decisions.Remove()
				partition.Remove()
				f.RunFor(timeout - partitionDuration - margin)
				f.requireCounter(counter, 0)
				f.RunFor(2 * margin)
				f.requireCounter(counter, 1)
			})
		})
	}
}
