package scenarios

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

const (
	holdTimeout = 3 * time.Second
	// maxExpiryDelay is the promised time from the timeout to the return of the seats.
	maxExpiryDelay = 2 * time.Second
)

// holdFixture has a hold with an ID of shard 0, on both seats of a row on shard 1 and of one on shard 2.
type holdFixture struct {
	*fixture
	holdID   string
	keys     []string
	deadline time.Duration
}

func newHoldFixture(base *fixture) *holdFixture {
	f := &holdFixture{fixture: base, holdID: base.NewTransactionID(0), keys: []string{base.createCounter("seats/", 1, 2), base.createCounter("seats/", 2, 2)}}
	f.deadline = f.GetTime() + holdTimeout
	f.requireStatus(f.client.Commit(f.holdID, kv.Add(f.keys[0], -2), kv.Add(f.keys[1], -2), kv.Hold(holdTimeout)), kv.StatusCommitted)
	return f
}

func runHoldScenario(t *testing.T, script func(f *holdFixture)) {
	runScenario(t, newConfig(3), func(base *fixture) { script(newHoldFixture(base)) })
}

func (f *holdFixture) requireState(expected kv.HoldState) *kv.HoldStatus {
	f.t.Helper()
	hold := f.requireStatus(f.AddClient(0).GetOutcome(f.holdID), kv.StatusCommitted).Hold
	f.requireTrue(hold != nil && hold.State == expected, "hold is %+v, expected %v", hold, expected)
	return hold
}

func (f *holdFixture) requireFailure(expected kv.Failure, operations ...kv.Operation) {
	f.t.Helper()
	failure := f.requireStatus(f.client.Commit(f.NewTransactionID(1), operations...), kv.StatusRejected).Failure
	f.requireTrue(failure == expected, "failure is %+v, expected %+v", failure, expected)
}

// requireTimelyExpiry requires that the hold is active shortly before its deadline, and reversed within the promised delay.
func (f *holdFixture) requireTimelyExpiry() {
	f.t.Helper()
	f.RunFor(f.deadline - 200*time.Millisecond - f.GetTime())
	f.requireState(kv.HoldActive)
	f.RunFor(f.deadline + maxExpiryDelay - f.GetTime())
	f.requireBounds(f.keys[0], 2, 2)
	f.requireState(kv.HoldExpired)
}

func TestLateConfirmationOfHoldIsRejected(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		f.requireTimelyExpiry()
		f.requireFailure(kv.Failure{Reason: kv.FailureHoldExpired, OperationIndex: 1, Key: f.holdID}, kv.Put("order", nil), kv.ConfirmHold(f.holdID))
		f.requireFailure(kv.Failure{Reason: kv.FailureHoldExpired, Key: f.holdID}, kv.ReleaseHold(f.holdID))
		f.requireFailure(kv.Failure{Reason: kv.FailureHoldNotFound, Key: "absent"}, kv.ReleaseHold("absent"), kv.Add(f.keys[0], -3))
	})
}

func TestHoldExpiresAfterEveryNodeHasRestarted(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		for _, node := range f.GetNodes() {
			node.Crash()
			node.Start()
		}
		f.requireTimelyExpiry()
	})
}

func TestWallClockJumpDoesNotMoveTheExpiryOfAHold(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		runHoldScenario(t, func(f *holdFixture) {
			f.FindLeader(0).SetWallClockOffset(offset)
			f.requireTimelyExpiry()
		})
	}
}

func TestSuccessorWithLateClockExtendsHoldByAtMostItsTimeout(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		for _, node := range f.GetGroup(0) {
			node.SetWallClockOffset(-time.Hour)
		}
		f.FindLeader(0).Crash()
		f.waitUntil("shard 0 has a leader", func() bool { return f.FindLeader(0) != nil })
		f.deadline = f.GetTime() + holdTimeout
		f.requireTimelyExpiry()
	})
}

func TestReleasedHoldReturnsSeatsToLaterOperations(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		f.requireFailure(kv.Failure{Reason: kv.FailureBelowMinimum, Key: f.keys[0]}, kv.Add(f.keys[0], -1), kv.ReleaseHold(f.holdID))
		f.requireFailure(kv.Failure{Reason: kv.FailureBelowMinimum, OperationIndex: 1, Key: f.keys[0]}, kv.ReleaseHold(f.holdID), kv.Add(f.keys[0], -3))
		f.requireState(kv.HoldActive)
		f.commitOperations(2, kv.ReleaseHold(f.holdID), kv.Add(f.keys[0], -1), kv.Hold(holdTimeout))
		f.requireCounter(f.keys[0], 1)
		f.requireState(kv.HoldReleased)
		f.RunFor(holdTimeout + maxExpiryDelay)
		f.requireCounter(f.keys[0], 2)
	})
}

func TestFailedReversalOfHoldIsRecorded(t *testing.T) {
	for reason, change := range map[kv.FailureReason]func(key string) kv.Operation{
		kv.FailureRowAbsent:    kv.Delete,
		kv.FailureNotCounter:   func(key string) kv.Operation { return kv.Put(key, nil) },
		kv.FailureAboveMaximum: func(key string) kv.Operation { return kv.SetMax(key, 1) },
	} {
		runHoldScenario(t, func(f *holdFixture) {
			f.commitOperations(0, change(f.keys[1]))
			f.requireFailure(kv.Failure{Reason: reason, Key: f.keys[1]}, kv.ReleaseHold(f.holdID))
			f.requireTimelyExpiry()
			failed := f.requireState(kv.HoldExpired).FailedReversals
			f.requireTrue(len(failed) == 1 && failed[0].Key == f.keys[1] && failed[0].Delta == 2 && failed[0].Reason == reason, "failed reversals are %+v, expected %v", failed, reason)
			count := simulator.GetEngineStatus(f.FindLeader(0)).Counters.FailedReversals
			f.requireTrue(count == 1, "the leader counts %d failed reversals, expected 1", count)
		})
	}
}

// The client has heard of the confirmation, which the hold's shard has only prepared when the timeout ends.
func TestPreparedConfirmationOfHoldExcludesExpiry(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		decisions := f.DeferMessages(matchDecisions)
		f.commitOperations(1, kv.ConfirmHold(f.holdID))
		f.requireState(kv.HoldEnding)
		f.RunFor(holdTimeout + maxExpiryDelay)
		lookup := f.client.GetOutcome(f.holdID)
		f.ScheduleAction(100*time.Millisecond, decisions.Release)
		hold := f.requireStatus(lookup, kv.StatusCommitted).Hold
		f.requireTrue(hold.State == kv.HoldConfirmed, "hold is %+v, expected confirmed", hold)
		f.RunFor(maxExpiryDelay)
		f.requireCounter(f.keys[0], 0)
	})
}

// The checker orders a lookup by the timestamp after the hold's, which no end that follows it may have.
func TestLookupOfActiveHoldTakesATimestamp(t *testing.T) {
	runOnce(t, newConfig(1), func(f *fixture) {
		hold := f.requireStatus(f.client.Commit("hold", kv.Add(f.createCounter("seats/", 0, 1), -1), kv.Hold(holdTimeout)), kv.StatusCommitted)
		f.requireStatus(f.client.GetOutcome("hold"), kv.StatusCommitted)
		end := f.requireStatus(f.client.Commit("end", kv.ConfirmHold("hold")), kv.StatusCommitted)
		f.requireTrue(end.Timestamp > hold.Timestamp+1, "the hold has timestamp %d and its end %d, expected one between them", hold.Timestamp, end.Timestamp)
	})
}

func TestHoldExpiresOnceItsRowIsReachable(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		for _, node := range f.GetGroup(2) {
			node.Crash()
		}
		f.RunFor(holdTimeout + 10*time.Second)
		f.requireBounds(f.keys[0], 0, 0)
		f.HealFaults()
		f.AwaitReadiness()
		f.RunFor(maxExpiryDelay)
		f.requireCounter(f.keys[1], 2)
	})
}

// The row of this hold exceeds the values that the lock table usually keeps.
func TestLargestHoldIsReleased(t *testing.T) {
	runOnce(t, newConfig(3), func(f *fixture) {
		var operations []kv.Operation
		for index := range kv.MaxHoldAdditionCount {
			operations = append(operations, kv.AddOrCreate(fmt.Sprint(strings.Repeat("k", kv.MaxHoldKeyBytes/kv.MaxHoldAdditionCount-3), index), 1, 0, math.MaxInt64))
		}
		f.requireStatus(f.client.Commit("hold", append(operations, kv.Hold(time.Hour))...), kv.StatusCommitted)
		f.RunFor(time.Second)
		f.commitOperations(1, append(slices.Repeat([]kv.Operation{kv.CheckAbsent("absent")}, kv.MaxOperationCount-1), kv.ReleaseHold("hold"))...)
		f.requireCounter(operations[0].Key, 0)
	})
}

// The leader handles a message, pauses before the end of that iteration, and then receives the hold in it.
func TestPauseOfTheLeaderDoesNotShortenAHold(t *testing.T) {
	c := newConfig(1)
	c.Cluster.Options.ElectionTimeout = time.Second // Another leader would commit the hold with a current time.
	runScenario(t, c, func(base *fixture) {
		f := &holdFixture{fixture: base, holdID: "hold", keys: []string{base.createCounter("seats/", 0, 2)}}
		leader, requests := f.FindLeader(0), f.DeferMessages(simcluster.MatchName("bounds-request"))
		f.client.GetBounds(f.keys...)
		request := f.waitForMessage(requests)
		requests.Release()
		f.RunFor(10 * time.Millisecond)
		leader.PauseAfterMessage(request)
		f.RunFor(300 * time.Millisecond)
		f.deadline = f.GetTime() + holdTimeout
		hold := f.client.Commit(f.holdID, kv.Add(f.keys[0], -2), kv.Hold(holdTimeout))
		f.RunFor(10 * time.Millisecond)
		leader.Resume()
		f.requireStatus(hold, kv.StatusCommitted)
		f.requireTrue(f.FindLeader(0) == leader, "the leader changed during the pause")
		f.requireTimelyExpiry()
	})
}

// The shard of its large value coordinates the hold, and the hold's own shard has yet to hear the decision.
func TestLookupOfAPreparedHoldWaitsForItsDecision(t *testing.T) {
	runScenario(t, newConfig(2), func(base *fixture) {
		f := &holdFixture{fixture: base, holdID: base.NewTransactionID(0), keys: []string{base.createCounter("seats/", 1, 2)}}
		decisions := f.DeferMessages(matchDecisions)
		f.deadline = f.GetTime() + holdTimeout
		f.requireStatus(f.client.Commit(f.holdID, kv.Add(f.keys[0], -2), kv.Put(f.NewKey("cart/", 1), make([]byte, 32<<10)), kv.Hold(holdTimeout)), kv.StatusCommitted)
		f.waitForMessage(decisions)
		f.ScheduleAction(100*time.Millisecond, decisions.Release)
		f.requireState(kv.HoldActive)
		f.requireTimelyExpiry()
	})
}
