package scenarios

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

// createFares returns the keys of counters on shard 0 with one hash tag and these values.
func (f *fixture) createFares(values ...int64) (keys []string) {
	f.t.Helper()
	tag := f.NewKey("train", 0)
	var puts []kv.Operation
	for index, value := range values {
		keys = append(keys, fmt.Sprintf("fare/{%s}/%d", tag, index))
		puts = append(puts, kv.PutCounter(keys[index], value, 0, math.MaxInt64))
	}
	f.commitOperations(0, puts...)
	return keys
}

// Rule: add_first waits for the undecided additions of an earlier key that might fit.
func TestFareRuleCheapestFareIsAwaited(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		fares := f.createFares(1, 1)
		failing, slowVote := f.prepareOnShard0(true, kv.AddFirst(fares, -1))
		buyer := f.startCommit(0, kv.AddFirst(fares, -1))
		f.requirePending(buyer)
		slowVote.Release()
		f.requireStatus(failing, kv.StatusRejected)
		f.requireSelection(buyer, 0, fares[0])
		f.requireSelection(f.startCommit(1, kv.AddFirst(fares, -1)), 0, fares[1])
		f.requireRejectionReason(f.startCommit(1, kv.AddFirst(fares, -1)), kv.FailureNoCandidate, fares[0])
	})
}

// Rule: a skipped key stays exhausted until the decision, also under a new leader. Other buyers skip it meanwhile, and so does a
// refund that is too small to matter.
func TestFareRuleSkippedKeyStaysExhausted(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("changesLeader=", changesLeader), func(t *testing.T) {
			runScenario(t, newDefaultConfig(2), func(f *fixture) {
				fares, decisions := f.createFares(0, 9), f.DropMessages(matchDecisions, matchToShard(0))
				f.requireSelection(f.startCommit(1, kv.AddFirst(fares, -2)), 0, fares[1])
				if changesLeader {
					f.crashLeader(0)
				}
				f.requireSelection(f.startCommit(0, kv.AddFirst(fares, -1)), 0, fares[1])
				f.commitOperations(0, kv.Add(fares[0], 1))
				refund := f.startCommit(0, kv.Add(fares[0], 1))
				f.requirePending(refund)
				decisions.Remove()
				f.requireStatus(refund, kv.StatusCommitted)
				f.requireCounter(fares[1], 6)
			})
		})
	}
}

// Rule: an undecided result_min delays the additions that could cross it, on every path and under a new leader.
func TestFareRuleUndecidedConditionDelaysAdditions(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		stock, decisions := f.createFares(10)[0], f.DropMessages(matchDecisions, matchFromShard(1))
		f.commitOperations(1, kv.Add(stock, -2).WithResultMin(5))
		f.crashLeader(0)
		f.commitOperations(2, kv.Add(stock, -3))
		f.requireRejectionReason(f.startCommit(2, kv.Add(stock, -3).WithResultMin(5)), kv.FailureBelowMinimum, stock)
		buyer := f.startCommit(2, kv.Add(stock, -1))
		f.requirePending(buyer)
		decisions.Remove()
		f.requireStatus(buyer, kv.StatusCommitted)
		f.requireCounter(stock, 4)
	})
}

func TestFareLimitOfARiderFollowsTheRequest(t *testing.T) {
	runOnce(t, newConfig(2), func(f *fixture) {
		limit := f.NewKey("limit/", 0)
		addition := kv.AddOrCreate(limit, 3, 0, math.MaxInt64)
		f.requireRejectionReason(f.startCommit(1, addition.WithResultMax(2)), kv.FailureAboveMaximum, limit)
		f.commitOperations(1, addition.WithResultMax(4))
		f.requireRejectionReason(f.startCommit(1, addition.WithResultMax(4)), kv.FailureAboveMaximum, limit)
		f.commitOperations(1, addition.WithResultMax(6))
	})
}

// Buyers keep skipping the cheapest fare, so one of their conditions on it is always undecided. Its refund must not starve.
func TestFareRefundPassesAStreamOfBuyers(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		fares := f.createFares(0, 1_000_000)
		buyers := f.startOpenLoop(200*time.Microsecond, func() *call { return f.startCommit(1, kv.AddFirst(fares, -1)) })
		f.RunFor(20 * time.Millisecond)
		startTime := f.GetTime()
		f.commitOperations(2, kv.Add(fares[0], 1))
		f.requireTrue(f.GetTime()-startTime < 100*time.Millisecond, "the refund took %v, expected less than 100ms", f.GetTime()-startTime)
		f.RunFor(50 * time.Millisecond)
		buyers.stopCalls()
		f.requireCounter(fares[0], 0)
		f.requireTrue(buyers.maxLatency < 100*time.Millisecond, "a buyer took %v, expected less than 100ms", buyers.maxLatency)
	})
}

// Rule: an addition with result bounds becomes no member, whose reservation has no condition.
func TestFareRuleMemberServesNoConditionalAddition(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		counter := f.createCounter("counter/", 0, 98)
		f.requireRejectionReason(f.startCommit(1, kv.Add(counter, -1).WithResultMin(98)), kv.FailureBelowMinimum, counter)
	})
}
