package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func TestKnownIssueLargeWaitersFillTheirClientsWindow(t *testing.T) {
	const waiterCount, valueBytes = 50, 200_000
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
		var violation error
		if !unrelated.IsDone {
			violation = fmt.Errorf("a commit of an unused row waits behind %d lock waiters of its client", waiterCount)
		}
		knownbug.ExpectFailure(t, "Large lock waiters can delay their client's other large commits", violation)
		votes.Release()
		f.AwaitCalls(append(calls, unrelated)...)
	})
}
