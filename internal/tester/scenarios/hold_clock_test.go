package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// longHoldTimeout is long enough to tell a late expiry from a timeout that has started again.
const longHoldTimeout = 20 * time.Second

// lengthenHold restarts the timeout of the hold with longHoldTimeout, in a transaction of coordinator.
func (f *holdFixture) lengthenHold(coordinator keyspace.ShardID) {
	f.deadline = f.GetTime() + longHoldTimeout
	f.commitOperations(coordinator, kv.ExtendHold(f.holdID, longHoldTimeout), kv.Put(f.NewKey("cart/", coordinator), nil))
}

func (f *holdFixture) setWallClockOffsets(shard keyspace.ShardID, offset time.Duration) {
	for _, node := range f.GetGroup(shard) {
		node.SetWallClockOffset(offset)
	}
}

func TestHoldClockOutlastsTwoFastWallClocks(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		for _, node := range f.GetGroup(0)[1:] {
			node.SetWallClockOffset(time.Hour)
		}
		f.FindLeader(0).Crash()
		f.requireTimelyExpiry()
	})
}

// The coordinator of the extension stores a deadline that has already passed.
func TestHoldClockOutlastsTheSlowWallClocksOfACoordinator(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		f.setWallClockOffsets(1, -time.Hour)
		f.RunFor(holdTimeout / 2)
		f.lengthenHold(1)
		f.RunFor(longHoldTimeout / 2)
		f.FindLeader(0).Crash()
		f.requireTimelyExpiry()
	})
}

func TestHoldClockAdvancesThroughManyLeaderChanges(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		f.lengthenHold(0)
		f.setWallClockOffsets(0, time.Hour)
		for range 6 {
			f.waitUntil("no transfer is in progress", func() bool { return f.FindLeader(0) != nil })
			leader := f.FindLeader(0)
			leader.Pause()
			f.RunFor(time.Second)
			leader.Resume()
			f.RunFor(2 * time.Second)
		}
		f.requireTimelyExpiry()
	})
}

// The shard is idle, so only the periodic records keep the time before the restart.
func TestHoldClockStopsWhileAllReplicasAreDown(t *testing.T) {
	const downtime = 5 * time.Second
	for _, hasCheckpoint := range []bool{false, true} {
		t.Run(fmt.Sprint("hasCheckpoint=", hasCheckpoint), func(t *testing.T) {
			runHoldScenario(t, func(f *holdFixture) {
				f.lengthenHold(0)
				f.RunFor(longHoldTimeout/2 + 200*time.Millisecond)
				for _, node := range f.GetGroup(0) {
					if hasCheckpoint {
						node.Replica.RequestCheckpoint()
						node.Wake()
					}
				}
				f.RunFor(200 * time.Millisecond)
				f.setWallClockOffsets(0, time.Hour)
				for _, node := range f.GetGroup(0) {
					node.Crash()
					f.ScheduleAction(downtime, node.Start)
				}
				f.deadline += downtime
				f.requireTimelyExpiry()
			})
		})
	}
}

// The jump advances the hold clock of the next leader, so the shard time decides.
func TestHoldClockJumpBesideASilentReplicaDoesNotShortenAHold(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		f.RunFor(200 * time.Millisecond)
		f.FindLeader(0).Crash()
		f.RunFor(10 * time.Millisecond)
		f.GetGroup(0)[1].SetWallClockOffset(time.Hour)
		for _, node := range f.GetGroup(0)[1:] {
			node.JumpClock(time.Minute)
		}
		f.requireTimelyExpiry()
	})
}
