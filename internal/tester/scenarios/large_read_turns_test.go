package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Without think time, the pace of the large reads limits the turns. Reruns also lock the large row, and then exceed
// read.MaxWaitingFetchBytes. A counter that is already hot causes no reruns, so the large rows wait in the session.
func TestTurnsOnAHotRowContinueBesideLargeReadsOfAnotherShard(t *testing.T) {
	for name, c := range map[string]struct {
		callerCount int
		thinkTime   time.Duration
		isHot       bool
	}{
		"paced reads":     {1000, 0, false},
		"waiting fetches": {400, 10 * time.Millisecond, false},
		"partial results": {400, 10 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnce(t, newDefaultConfig(3), func(f *fixture) {
				counter, seatMap := f.createCounter("counter/", 0, 1_000_000), f.NewKey("map/", 1)
				f.commitOperations(1, kv.Put(seatMap, make([]byte, 250_000)))
				f.client.Timeout = 10 * time.Second
				startCall := func(keys ...string) *call {
					return f.client.Transact(f.NewTransactionID(2), simulator.Transaction{
						Rounds: [][]string{keys}, ThinkTime: c.thinkTime, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(counter, -1)} },
					})
				}
				if c.isHot {
					smallCallers := f.startClosedLoop(6, func() *call { return startCall(counter) })
					smallCallers.measureCommits(time.Second)
					smallCallers.stopCalls()
				}
				var calls []*call
				callers := f.startClosedLoop(c.callerCount, func() *call {
					calls = append(calls, startCall(counter, seatMap))
					return calls[len(calls)-1]
				})
				callers.measureCommits(100 * time.Millisecond)
				callers.stopCalls()
				f.AwaitCalls(calls...)
				commitCount := f.countStatus(calls, kv.StatusCommitted)
				f.requireTrue(commitCount == len(calls), "%d calls committed, expected %d", commitCount, len(calls))
			})
		})
	}
}
