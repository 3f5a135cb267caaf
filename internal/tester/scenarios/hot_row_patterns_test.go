package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// startUndecided starts a transaction of shard 1 with operations on shard 0, and returns once that has prepared.
func (f *fixture) startUndecided(operations ...kv.Operation) (*call, *simcluster.Rule) {
	votes := f.DeferMessages(simcluster.MatchName("vote"))
	undecided := f.client.Commit(f.NewTransactionID(1), operations...)
	f.waitForMessage(votes)
	return undecided, votes
}

// A cart change releases a hold and takes seats again, so it has additions of both signs on one row.
func TestAdditionsOfBothSignsDelayNoOtherAddition(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		counter := f.createCounter("counter/", 0, 10)
		change, votes := f.startUndecided(kv.Add(counter, 2), kv.Add(counter, -1))
		others := []*call{
			f.client.Commit(f.NewTransactionID(0), kv.Add(counter, -1)),
			f.client.Commit(f.NewTransactionID(0), kv.Add(counter, 2), kv.Add(counter, -3)),
		}
		f.RunFor(50 * time.Millisecond)
		f.requireTrue(others[0].IsDone && others[1].IsDone && !change.IsDone, "expected both additions to end while the change is undecided")
		votes.Release()
		f.requireTrue(f.countStatus(append(others, change), kv.StatusCommitted) == 3, "expected three commits")
		f.requireCounter(counter, 9)
	})
}

// The sum of each change is 0, but one of its intermediate values needs the last unit at a bound.
func TestAdditionsOfBothSignsReserveTheirIntermediateValues(t *testing.T) {
	for _, direction := range []int64{-1, 1} {
		runScenario(t, newDefaultConfig(2), func(f *fixture) {
			counter := f.NewKey("counter/", 0)
			f.commitOperations(0, kv.PutCounter(counter, 0, -1, 1))
			change, addition := []kv.Operation{kv.Add(counter, direction), kv.Add(counter, -direction)}, []kv.Operation{kv.Add(counter, direction)}
			for _, c := range []struct {
				first, second []kv.Operation
				expected      kv.Status
			}{{change, addition, kv.StatusCommitted}, {addition, change, kv.StatusRejected}} {
				f.commitOperations(0, kv.PutCounter(counter, 0, -1, 1))
				first, votes := f.startUndecided(c.first...)
				second := f.client.Commit(f.NewTransactionID(0), c.second...)
				f.RunFor(50 * time.Millisecond)
				f.requireTrue(!second.IsDone, "%v ended as %v while %v was undecided", c.second, second.Outcome.Status, c.first)
				votes.Release()
				f.requireStatus(first, kv.StatusCommitted)
				f.requireStatus(second, c.expected)
			}
		})
	}
}

// Each buyer thinks for 10 ms, so only 1,000 could take a turn within the timeout.
func TestBuyersThatDeclineShareTheLockOfASoldOutRow(t *testing.T) {
	const seatCount, buyerCount = 5, 2000
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		stock := f.createCounter("counter/", 0, seatCount)
		purchase := simulator.Transaction{Rounds: [][]string{{stock}}, ThinkTime: 10 * time.Millisecond, Decide: func(rows []kv.Row) []kv.Operation {
			if rows[0].Counter == 0 {
				return nil
			}
			return []kv.Operation{kv.Add(stock, -1)}
		}}
		var buyers []*call
		for range buyerCount {
			buyers = append(buyers, f.client.Transact(f.NewTransactionID(1), purchase))
		}
		f.RunFor(time.Second)
		declinedCount := 0
		for _, buyer := range buyers {
			if errors.Is(buyer.Err, simulator.ErrDeclined) {
				declinedCount++
			}
		}
		f.requireTrue(declinedCount == buyerCount-seatCount, "%d buyers have declined after 1 s, expected %d", declinedCount, buyerCount-seatCount)
		f.commitOperations(0, kv.Add(stock, 1))
		f.requireStatus(f.client.Transact(f.NewTransactionID(1), purchase), kv.StatusCommitted)
	})
}
