package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func runHandoverHoldScenario(t *testing.T, script func(f *holdFixture, holdKey string)) {
	runSeeds(t, newHandoverConfig(3), 3, func(base *fixture) {
		f := newHoldFixture(base)
		script(f, keyspace.ActiveHoldPrefix+f.holdID)
	})
}

func TestHandoverKeepsTheDeadlineOfAHold(t *testing.T) {
	runHandoverHoldScenario(t, func(f *holdFixture, holdKey string) {
		f.RunFor(holdTimeout / 2)
		f.handOverKeys(1, holdKey, f.keys[1])
		f.requireTimelyExpiry()
	})
}

// Both the shard time and the hold clock of the target are an hour ahead.
func TestHandoverKeepsTheClockOfAHold(t *testing.T) {
	runHandoverHoldScenario(t, func(f *holdFixture, holdKey string) {
		f.lengthenHold(0)
		f.setWallClockOffsets(1, time.Hour)
		f.crashLeader(1)
		f.handOverKeys(1, holdKey)
		f.RunFor(longHoldTimeout / 4)
		f.requireState(kv.HoldActive)
		// An extension on the target, and a further migration, continue the same clock.
		f.lengthenHold(1)
		f.setWallClockOffsets(0, time.Hour)
		f.RunFor(longHoldTimeout / 4)
		f.HealFaults()
		f.AwaitReadiness()
		f.restartFromCheckpoints(1)
		f.handOverKeys(0, holdKey)
		f.deadline += 200 * time.Millisecond
		f.requireTimelyExpiry()
	})
}

func TestHandoverEndsTheTimerOfAHold(t *testing.T) {
	runHandoverHoldScenario(t, func(f *holdFixture, holdKey string) {
		f.handOverKeys(1, holdKey)
		f.lengthenHold(2)
		f.handOverKeys(0, holdKey)
		f.requireTimelyExpiry()
	})
}

func TestHandoverWaitsForARunningExpiry(t *testing.T) {
	runHandoverHoldScenario(t, func(f *holdFixture, holdKey string) {
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		f.waitForMessage(votes)
		resharder := f.startHandover(1, holdKey, f.keys[1])
		f.RunFor(100 * time.Millisecond)
		votes.Release()
		f.reachGoal(resharder)
		f.RunFor(maxExpiryDelay)
		f.requireState(kv.HoldExpired)
		f.requireCounter(f.keys[1], 2)
	})
}

// The deadline passes while no shard owns the hold.
func TestHandoverDelaysAnExpiryByAtMostItsPause(t *testing.T) {
	runHandoverHoldScenario(t, func(f *holdFixture, holdKey string) {
		f.RunFor(f.deadline - 500*time.Millisecond - f.GetTime())
		handover := f.deferHandover()
		resharder := f.startHandover(1, holdKey)
		f.RunFor(time.Second)
		handover.Release()
		f.reachGoal(resharder)
		f.RunFor(time.Second)
		f.requireState(kv.HoldExpired)
	})
}
