package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

const burstShardCount, burstKeyCount, burstCallCount, burstStock = 3, 10, 10_000, 100_000

// burstShape describes calls that each select two keys, read the first readCount and decrement the first writeCount.
type burstShape struct {
	readCount, writeCount int
	// isSorted orders the calls by their first key.
	isSorted       bool
	minCommitCount int
}

// Without a fault, each call of a burst commits, or is refused with a timeout because the keys cannot commit it in time.
func TestBurstOnTenHotKeysEndsAsCommitOrTimeout(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]burstShape{
		"one key":                 {1, 1, false, burstCallCount},
		"two keys":                {2, 2, false, burstCallCount / 2},
		"two keys, sorted":        {2, 2, true, burstCallCount / 3},
		"one read, two additions": {1, 2, true, burstCallCount / 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnce(t, newDefaultConfig(burstShardCount), shape.runBurst)
		})
	}
}

// The calls beyond the capacity of two keys should be refused at once.
func TestKnownIssueBurstOnTwoHotKeysTimesOut(t *testing.T) {
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		keys := []string{f.createCounter("c/", 0, burstStock), f.createCounter("c/", 1, burstStock)}
		f.client.Timeout = time.Second
		calls := make([]*call, 1000)
		for index := range calls {
			calls[index] = f.client.Transact(fmt.Sprint("burst", index), simulator.Transaction{
				Rounds: [][]string{keys}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(keys[0], -1), kv.Add(keys[1], -1)} },
			})
		}
		var violation error
		for index, c := range calls {
			if f.AwaitCalls(c); c.Outcome.Refusal == kv.RefusalTimeout {
				violation = fmt.Errorf("call %d has timed out, expected a commit or an early refusal", index)
			}
		}
		knownbug.ExpectFailure(f.t, "Busy rows can time out their buyers", violation)
	})
}

func (s burstShape) runBurst(f *fixture) {
	var keys []string
	for index := range burstKeyCount {
		keys = append(keys, f.createCounter("c/", keyspace.ShardID(index%burstShardCount), burstStock))
	}
	random := rand.New(rand.NewPCG(1, 1))
	calls, writtenKeys := make([]*call, burstCallCount), make([][]string, burstCallCount)
	for index := range calls {
		firstIndex := index % burstKeyCount
		if s.isSorted {
			firstIndex = index * burstKeyCount / burstCallCount
		}
		pair := []string{keys[firstIndex], keys[(firstIndex+1+random.IntN(burstKeyCount-1))%burstKeyCount]}
		writtenKeys[index] = pair[:s.writeCount]
		operations := []kv.Operation{kv.Add(pair[0], -1), kv.Add(pair[1], -1)}[:s.writeCount]
		calls[index] = f.client.Transact(fmt.Sprint("burst", index), simulator.Transaction{
			Rounds: [][]string{pair[:s.readCount]}, Decide: func([]kv.Row) []kv.Operation { return operations },
		})
	}
	f.requireCommitsOrTimeouts(calls, s.minCommitCount)
	soldCounts := map[string]int64{}
	for index, c := range calls {
		for _, key := range writtenKeys[index] {
			if c.Outcome.Status == kv.StatusCommitted {
				soldCounts[key]++
			}
		}
	}
	for _, key := range keys {
		f.requireCounter(key, burstStock-soldCounts[key])
	}
}

func (f *fixture) requireCommitsOrTimeouts(calls []*call, minCommitCount int) {
	f.t.Helper()
	unexpectedCounts := map[string]int{}
	for _, c := range calls {
		if f.AwaitCalls(c); c.Outcome.Status != kv.StatusCommitted && c.Outcome.Refusal != kv.RefusalTimeout {
			unexpectedCounts[fmt.Sprint(c.Outcome.Status, "/", c.Outcome.Refusal)]++
		}
	}
	f.requireTrue(len(unexpectedCounts) == 0, "outcomes %v, expected only commits and timeouts", unexpectedCounts)
	commitCount := f.countStatus(calls, kv.StatusCommitted)
	f.requireTrue(commitCount >= minCommitCount, "%d commits, expected at least %d", commitCount, minCommitCount)
}

// The last calls of a burst get their turn just before their deadline. Here one call is ready in each of the last 100 ms.
func TestTransactThatIsReadyJustBeforeItsDeadlineIsNotUnknown(t *testing.T) {
	t.Parallel()
	const callCount, minCommitCount = 100, 40
	runOnce(t, newDefaultConfig(burstShardCount), func(f *fixture) {
		var calls []*call
		for index := range callCount {
			key := f.NewKey("row/", 0)
			calls = append(calls, f.client.Transact(f.NewTransactionID(1), simulator.Transaction{
				Rounds: [][]string{{key}}, ThinkTime: exchange.DefaultTimeout - time.Duration(index)*time.Millisecond,
				Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Put(key, nil)} },
			}))
		}
		f.requireCommitsOrTimeouts(calls, minCommitCount)
	})
}
