package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func TestLargeWaitersDelayNoOtherLargeCommitOfTheirClient(t *testing.T) {
	// The waiters exceed both the client's window and the leader's queue.
	const waiterCount, valueBytes = 400, 200_000
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		lockedKey := f.NewKey("locked/", 0)
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		calls := []*call{f.client.Commit(f.NewTransactionID(1), kv.Put(lockedKey, nil), kv.Put(f.NewKey("row/", 1), nil))}
		f.waitForMessage(votes)
		for range waiterCount {
			calls = append(calls, f.client.Commit(f.NewTransactionID(0), kv.Put(lockedKey, make([]byte, valueBytes))))
		}
		unrelated := f.client.Commit(f.NewTransactionID(0), kv.Put(f.NewKey("row/", 0), make([]byte, valueBytes)))
		control := f.AddClient(0).Commit(f.NewTransactionID(0), kv.Put(f.NewKey("row/", 0), make([]byte, valueBytes)))
		f.RunFor(200 * time.Millisecond)
		f.requireTrue(control.IsDone && !calls[1].IsDone, "expected another client's commit to end while the waiters wait")
		f.requireTrue(unrelated.Outcome.Status == kv.StatusCommitted, "a commit of an unused row is %v behind %d lock waiters of its client", unrelated.Outcome.Status, waiterCount)
		votes.Release()
		committedCount := f.countStatus(calls, kv.StatusCommitted)
		f.requireTrue(committedCount == len(calls), "%d of %d waiters have committed", committedCount, len(calls))
	})
}
