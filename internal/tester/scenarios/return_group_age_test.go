package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// slowReturnInterval is the interval of the return groups in runWithSlowVotes.
const slowReturnInterval = 32 * flow.MinGroupInterval

// runWithSlowVotes runs script once shard 0 has measured the vote delay that results in slowReturnInterval.
func runWithSlowVotes(t *testing.T, concurrency env.ConcurrencyMode, script func(f *fixture)) {
	c := newDefaultConfig(3)
	c.Cluster.SyncLatency, c.Transaction.Concurrency = 30*time.Millisecond, concurrency
	runOnce(t, c, func(f *fixture) {
		wallet := f.createCounter("money/", 1, 0)
		for range 100 {
			f.commitOperations(0, kv.Add(wallet, 1))
		}
		f.client.Timeout = waitTimeout
		script(f)
	})
}

// runUntilBoundary runs until offset after the next multiple of interval on the wall clock.
func (f *fixture) runUntilBoundary(interval, offset time.Duration) {
	f.RunFor(interval - (f.GetTime()+simcluster.WallClockOrigin-offset)%interval)
}

// startReport reads key, writes another row after thinkTime, and counts its attempts in attemptCount.
func (f *fixture) startReport(key string, thinkTime time.Duration, attemptCount *int) *call {
	return f.client.Transact(f.NewTransactionID(0), simulator.Transaction{Rounds: [][]string{{key}}, ThinkTime: thinkTime, Decide: func([]kv.Row) []kv.Operation {
		*attemptCount++
		return []kv.Operation{kv.Put(f.NewKey("report/", 0), nil)}
	}})
}

// Rule: a cart change whose time slice ends becomes no older. The lock of a third attempt lasts 400 ms, which exceeds that slice.
func TestClaimRuleBlockedCartChangeRevokesNoOlderLock(t *testing.T) {
	runOnce(t, newDefaultConfig(3), func(f *fixture) {
		coaches := f.createCoaches(0, 1, 3)
		f.commitOperations(0, claimAdjacentSeats(coaches, 3))
		f.client.Timeout = waitTimeout
		f.runUntilBoundary(2*lock.MaxReturnInterval, time.Millisecond)
		changes := f.startOpenLoop(20*time.Millisecond, func() *call {
			return f.startCommit(0, kv.ReleaseBits(coaches[0], 8, 1, []int{0}), claimAdjacentSeats(coaches, 1))
		})
		var attemptCount int
		f.requireStatus(f.startReport(coaches[0], 380*time.Millisecond, &attemptCount), kv.StatusCommitted)
		changes.stopCalls()
		f.requireTrue(attemptCount <= 3, "the Transact took %d attempts, expected at most 3", attemptCount)
	})
}

// A buyer that has just arrived should be no backlog, however slow its clock is.
func TestKnownIssueSlowClientClockDoublesTheReturnInterval(t *testing.T) {
	var violation error
	// With one of these offsets, the refund's group is one that a doubled interval omits.
	for _, offset := range []time.Duration{0, slowReturnInterval} {
		runWithSlowVotes(t, env.ConcurrencyAdaptive, func(f *fixture) {
			// An idle shard would discard its vote delay.
			for endTime := f.GetTime() + offset; f.GetTime() < endTime; {
				f.commitOperations(0, kv.Put(f.NewKey("note/", 1), nil))
			}
			refund, _, fares := f.startGroupedRefund(0, slowReturnInterval)
			f.client = f.AddClient(-time.Minute)
			lastFare := fares[0] + "/last"
			f.commitOperations(0, kv.PutCounter(lastFare, 1, 0, 1))
			f.runUntilBoundary(slowReturnInterval, -slowReturnInterval/5)
			purchase := kv.AddFirst([]string{fares[0], lastFare}, -1)
			_, slowVote := f.prepareOnShard0(false, purchase)
			buyer := f.startCommit(0, purchase)
			f.runUntilBoundary(slowReturnInterval, 10*time.Millisecond)
			f.requireTrue(!buyer.IsDone && !refund.IsDone, "the buyer has the outcome %+v, and the refund %+v; expected both to wait", buyer.Outcome, refund.Outcome)
			slowVote.Release()
			f.requireStatus(refund, kv.StatusCommitted)
			if groupCount := f.getStatus(0).Counters.GroupedReturns; groupCount > 1 {
				violation = fmt.Errorf("the refund has joined %d groups, expected 1", groupCount)
			}
		})
	}
	knownbug.ExpectFailure(t, "A busy train's holds can expire late", violation)
}

func TestKnownIssueExpiryWaitsForABacklogOfBuyers(t *testing.T) {
	const holdTimeout, maxDelay = time.Second, 2 * time.Second
	t.Parallel()
	runOnce(t, newSoldOutConfig(2*time.Millisecond, 50*time.Millisecond), func(f *fixture) {
		s := f.newSoldOutSale()
		buyers, refunds := f.startOpenLoop(3333*time.Microsecond, s.startBuyer), f.startOpenLoop(16*time.Millisecond, s.startRefundOrBuyer)
		buyers.onEnd, refunds.onEnd = s.recordCall, s.recordCall
		holds := f.startOpenLoop(100*time.Millisecond, func() *call {
			// No buyer uses the segments 4 to 7.
			holdID, train := f.NewTransactionID(0), s.random.IntN(len(s.coaches))
			c := f.client.Commit(holdID, kv.ClaimBits(s.coaches[train], 8, 1<<4, 1, 0), kv.AddFirst(s.fares[train], -1), kv.Hold(holdTimeout))
			s.cartCalls[c] = cartHolds{nextID: holdID}
			return c
		})
		var holdIDs []string
		var lookupTimes []time.Duration
		holds.onEnd = func(c *call) {
			if c.Outcome.Status == kv.StatusCommitted {
				holdIDs, lookupTimes = append(holdIDs, s.cartCalls[c].nextID), append(lookupTimes, f.GetTime()+holdTimeout+maxDelay)
			}
		}
		f.RunFor(holdTimeout + maxDelay)
		var violation error
		for index := 0; index < min(len(holdIDs), 300) && violation == nil; index++ {
			if lookupTimes[index] < f.GetTime() {
				continue
			}
			f.RunFor(lookupTimes[index] - f.GetTime())
			lookup := f.client.GetOutcome(holdIDs[index])
			if f.requireStatus(lookup, kv.StatusCommitted); lookup.Outcome.Hold.State == kv.HoldActive {
				violation = fmt.Errorf("hold %d is active %v after its timeout", index, maxDelay)
			}
		}
		for _, l := range []*load{buyers, refunds, holds} {
			l.stopCalls()
		}
		knownbug.ExpectFailure(f.t, "A busy train's holds can expire late", violation)
	})
}

func TestKnownIssueSlowReturnGroupRevokesAnOlderLock(t *testing.T) {
	runWithSlowVotes(t, env.ConcurrencyLocking, func(f *fixture) {
		fares := f.createFares(1, 0)
		f.queueBuyersOfLastUnit(fares)
		f.runUntilBoundary(slowReturnInterval, -20*time.Millisecond)
		var attemptCount int
		report := f.startReport(fares[0], 40*time.Millisecond, &attemptCount)
		f.RunFor(10 * time.Millisecond)
		f.requireStatus(f.startCommit(0, kv.Add(fares[0], 1)), kv.StatusCommitted)
		f.requireStatus(report, kv.StatusCommitted)
		var violation error
		if attemptCount > 1 {
			violation = fmt.Errorf("the Transact took %d attempts beside a younger refund, expected 1", attemptCount)
		}
		knownbug.ExpectFailure(f.t, "Slow commits give a busy train's returns precedence", violation)
	})
}
