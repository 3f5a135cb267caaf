package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// commitAfterDelay commits operations, whose prepares for shard 2 arrive after two thirds of holdTimeout, and sets the deadline from the commit.
func (f *holdFixture) commitAfterDelay(transactionID string, operations ...kv.Operation) {
	f.t.Helper()
	prepares := f.DeferMessages(simcluster.MatchName("prepare"), func(m *simcluster.Message) bool { return m.To.GetShard() == 2 })
	commit := f.client.Commit(transactionID, operations...)
	f.RunFor(holdTimeout * 2 / 3)
	prepares.Release()
	f.deadline = f.GetTime() + holdTimeout
	f.requireStatus(commit, kv.StatusCommitted)
}

// restartLeader makes shard elect a leader while all its replicas run.
func (f *fixture) restartLeader(shard keyspace.ShardID) {
	leader := f.FindLeader(shard)
	leader.Crash()
	leader.Start()
}

func TestTimeoutOfDelayedHoldRunsFromItsCommitUnderTheNextLeader(t *testing.T) {
	runScenario(t, newConfig(3), func(base *fixture) {
		f := &holdFixture{fixture: base, holdID: base.NewTransactionID(0), keys: []string{base.createCounter("seats/", 2, 2)}}
		f.commitAfterDelay(f.holdID, kv.Add(f.keys[0], -2), kv.Hold(holdTimeout))
		deadline := f.requireState(kv.HoldActive).Deadline.Sub(time.Unix(0, 0)) - simcluster.WallClockOrigin
		f.requireTrue(deadline >= f.deadline, "the reported deadline is %v, expected at least %v", deadline, f.deadline)
		f.restartLeader(0)
		f.requireTimelyExpiry()
	})
}

// The hold's shard is a participant. With isRestored, its next leader receives the decision.
func TestTimeoutOfDelayedExtensionRunsFromItsCommitUnderTheNextLeader(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored ", isRestored), func(t *testing.T) {
			runHoldScenario(t, func(f *holdFixture) {
				decisions := f.DropMessages(matchDecisions, matchFromShard(1))
				f.commitAfterDelay(f.NewTransactionID(1), kv.ExtendHold(f.holdID, holdTimeout), kv.Put(f.NewKey("cart/", 2), nil))
				if !isRestored {
					decisions.Remove()
					f.RunFor(time.Second)
				}
				f.restartLeader(0)
				decisions.Remove()
				f.requireTimelyExpiry()
			})
		})
	}
}

// Each replica's clock is wrong in turn, so it is that of the leader that dates the extension, or that of its successor.
func TestOneWrongClockDoesNotMoveTheExpiryOfAHold(t *testing.T) {
	for replica := range keyspace.ReplicaCount {
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprintf("replica %d, offset %v", replica, offset), func(t *testing.T) {
				runHoldScenario(t, func(f *holdFixture) {
					f.GetGroup(0)[replica].SetWallClockOffset(offset)
					f.deadline = f.GetTime() + 2*holdTimeout
					f.commitOperations(0, kv.ExtendHold(f.holdID, 2*holdTimeout))
					f.RunFor(holdTimeout)
					// Another replica takes over, and still gets the clock of this one.
					f.DropMessages(simcluster.MatchFrom(f.FindLeader(0).Address), func(m *simcluster.Message) bool {
						return !m.To.IsClient() && !simcluster.MatchName("shard-pong")(m)
					})
					f.requireTimelyExpiry()
				})
			})
		}
	}
}

func TestFastClockBesideASilentReplicaDoesNotShortenAHold(t *testing.T) {
	for replica := 1; replica < keyspace.ReplicaCount; replica++ {
		runHoldScenario(t, func(f *holdFixture) {
			f.GetGroup(0)[replica].SetWallClockOffset(time.Hour)
			f.FindLeader(0).Crash()
			f.requireTimelyExpiry()
		})
	}
}

func TestLeaderWithoutAClockSampleCommitsNoHold(t *testing.T) {
	runScenario(t, newConfig(1), func(f *fixture) {
		key, pongs := f.createCounter("seats/", 0, 2), f.DropMessages(simcluster.MatchName("shard-pong"))
		f.crashLeader(0)
		f.commitOperations(0, kv.Add(key, -1))
		hold := f.client.Commit("hold", kv.Add(key, -1), kv.Hold(holdTimeout))
		f.RunFor(time.Second)
		f.requireTrue(!hold.IsDone, "the hold ended with %+v, expected it to wait for a follower's clock", hold.Outcome)
		pongs.Remove()
		f.requireStatus(hold, kv.StatusCommitted)
	})
}

func TestPongsForAnEarlierProcessDoNotMoveTheDeadlineOfAHold(t *testing.T) {
	runScenario(t, newConfig(1), func(base *fixture) {
		f := &holdFixture{fixture: base, holdID: base.NewTransactionID(0), keys: []string{base.createCounter("seats/", 0, 2)}}
		f.RunFor(20 * time.Second)
		leader, isRestarted := f.FindLeader(0), false
		pongs := f.DeferMessages(simcluster.MatchName("shard-pong"), func(*simcluster.Message) bool { return !isRestarted })
		f.requireTrue(f.RunUntil(2*time.Second, func() bool { return len(pongs.Messages) >= 2 }), "both followers must answer a ping within 2 s")
		pongTime := leader.GetClock()
		isRestarted = true
		leader.Crash()
		leader.Start()
		f.RunFor(pongTime - leader.GetClock())
		f.requireTrue(f.FindLeader(0) == leader, "node %v must lead again", leader.Address)
		pongs.Release()
		defer f.DropMessages(simcluster.MatchName("shard-pong")).Remove()
		f.deadline = f.GetTime() + holdTimeout
		f.requireStatus(f.client.Commit(f.holdID, kv.Add(f.keys[0], -2), kv.Hold(holdTimeout)), kv.StatusCommitted)
		deadline := f.requireState(kv.HoldActive).Deadline.Sub(time.Unix(0, 0)) - simcluster.WallClockOrigin
		f.requireTrue(deadline >= f.deadline, "the reported deadline is %v, expected at least %v", deadline, f.deadline)
	})
}
