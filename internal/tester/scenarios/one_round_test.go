package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// intentFixture has a counter of 5 on each of three shards. Shard 0 coordinates a transaction that takes 1 from each.
type intentFixture struct {
	*fixture
	transactionID string
	keys          []string
}

func runIntentScenario(t *testing.T, c config, script func(f *intentFixture)) {
	runSeeds(t, c, seedCount, func(base *fixture) {
		f := &intentFixture{fixture: base, transactionID: base.NewTransactionID(0)}
		for shard := range keyspace.ShardID(3) {
			f.keys = append(f.keys, f.createCounter("counter/", shard, 5))
		}
		script(f)
	})
}

// startDebit returns once the coordinator has applied its intent.
func (f *intentFixture) startDebit(client *simulator.Client) *call {
	debit := client.Commit(f.transactionID, kv.Add(f.keys[0], -1), kv.Add(f.keys[1], -1), kv.Add(f.keys[2], -1))
	f.waitUntil("the intent is applied", func() bool { return simulator.GetEngineStatus(f.FindLeader(0)).DecisionCount == 1 })
	return debit
}

func (f *intentFixture) requireAllCounters(expected int64) {
	f.t.Helper()
	f.requireCounters(f.AddClient(0).Read(f.keys...), expected, expected, expected)
}

func (f *fixture) waitForRecovery(leader *simcluster.Node, commitCount, abortCount uint64) {
	f.t.Helper()
	f.waitUntil("the intent is recovered", func() bool {
		counters := simulator.GetEngineStatus(leader).Counters
		return counters.RecoveredCommits == commitCount && counters.RecoveredAborts == abortCount
	})
}

// The coordinator answers without logging anything after its intent. Its successor derives the same outcome.
func TestOneRoundCommitSurvivesTheLossOfItsDecision(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		debit := f.startDebit(f.client)
		// The successor does not have this clock.
		f.DropMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(0).Address))
		f.AddClient(0).GetBounds(f.keys[0], f.keys[0], f.keys[0])
		f.RunFor(10 * time.Millisecond)
		votes.Release()
		answered := f.requireStatus(debit, kv.StatusCommitted)

		f.waitForRecovery(f.crashLeader(0), 1, 0)
		recorded := f.requireStatus(f.client.GetOutcome(f.transactionID), kv.StatusCommitted)
		f.requireTrue(recorded.Timestamp == answered.Timestamp, "recorded timestamp is %d, expected %d", recorded.Timestamp, answered.Timestamp)
		f.requireAllCounters(4)
	})
}

// Rule: a commit in one round waits for the coordinator's intent as for a vote.
func TestRuleAnswerWaitsForTheIntent(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		appends := f.DeferMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(0).Address))
		votes := f.ObserveMessages(simcluster.MatchName("vote"))
		debit := f.client.Commit(f.transactionID, kv.Add(f.keys[0], -1), kv.Add(f.keys[1], -1))
		f.waitForMessage(votes)
		f.RunFor(20 * time.Millisecond)
		f.requireTrue(!debit.IsDone, "the commit ended with %+v before its intent was durable", debit.Outcome)
		appends.Release()
		f.requireStatus(debit, kv.StatusCommitted)
	})
}

// Rule: an inquiry durably fences a participant that has not prepared.
//
// The successor aborts the attempt. The deposed coordinator then receives its last vote. A deposed
// leader of the participant cannot set the fence, and must not answer.
func TestRuleRecoveryFencesUnpreparedParticipant(t *testing.T) {
	for name, isDeposed := range map[string]bool{"current participant": false, "deposed participant": true} {
		t.Run(name, func(t *testing.T) {
			runIntentScenario(t, withIntents(newDualLeaderConfig(3)), func(f *intentFixture) {
				prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(2))
				debit := f.startDebit(f.addClientOf(f.FindLeader(0)))
				inquiries := f.DeferMessages(simcluster.MatchName("inquiry"), matchToShard(2))
				deposed, successor := f.deposeLeader(0)
				inquiry := f.waitForMessage(inquiries)
				if isDeposed {
					deposedParticipant, _ := f.deposeLeader(2)
					f.deliverTo(inquiry, deposedParticipant)
					f.RunFor(20 * time.Millisecond)
					f.requireTrue(simulator.GetEngineStatus(successor).Counters.RecoveredAborts == 0, "a deposed participant answered the inquiry")
				}
				participant := f.FindLeader(2)
				f.deliverTo(inquiry, participant)
				f.waitForRecovery(successor, 0, 1)

				votes := f.ObserveMessages(simcluster.MatchName("vote"), simcluster.MatchTo(deposed.Address), matchFromShard(2))
				f.deliverTo(prepares.Messages[0], participant)
				f.waitForMessage(votes)
				f.RunFor(20 * time.Millisecond)
				f.requireTrue(!debit.IsDone, "the deposed coordinator answered %+v for an aborted attempt", debit.Outcome)
			})
		})
	}
}

// Rule: nobody hears of an abort until the withdrawal of the intent is durable.
//
// A deposed coordinator tries to abort after shard 1 has answered its successor, which then commits.
func TestRuleAbortWaitsForTheWithdrawal(t *testing.T) {
	causes := map[string]func(f *intentFixture, deposed *simcluster.Node, failedVote *simcluster.Message){
		"timeout":      func(f *intentFixture, _ *simcluster.Node, _ *simcluster.Message) { f.RunFor(2 * time.Second) },
		"failed guard": func(f *intentFixture, deposed *simcluster.Node, v *simcluster.Message) { f.deliverTo(v, deposed) },
		"step-down": func(f *intentFixture, deposed *simcluster.Node, _ *simcluster.Message) {
			deposed.JumpClock(time.Minute)
			f.waitUntil("the coordinator steps down", func() bool { return !deposed.GetStatus().IsServing })
		},
	}
	for name, causeAbort := range causes {
		t.Run(name, func(t *testing.T) {
			runIntentScenario(t, withIntents(newDualLeaderConfig(3)), func(f *intentFixture) {
				f.commitOperations(2, kv.Add(f.keys[2], -5))
				client := f.addClientOf(f.FindLeader(0))
				client.Timeout = 2 * time.Second
				votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2), simcluster.MatchTo(f.FindLeader(0).Address))
				prepares := f.ObserveMessages(simcluster.MatchName("prepare"), matchToShard(2))
				debit := f.startDebit(client)
				failedVote := f.waitForMessage(votes)
				f.commitOperations(2, kv.Add(f.keys[2], 5))
				f.DeliverMessage(prepares.Messages[0])

				inquiries := f.DeferMessages(simcluster.MatchName("inquiry"), matchToShard(2))
				deposed, successor := f.deposeLeader(0)
				f.RunFor(20 * time.Millisecond)
				causeAbort(f, deposed, failedVote)
				f.RunFor(20 * time.Millisecond)
				inquiries.Release()
				f.waitForRecovery(successor, 1, 0)
				f.requireStatus(debit, kv.StatusUnknown)
				f.HealFaults()
				f.requireAllCounters(4)
			})
		})
	}
}

// Rule: a recovery commits a transaction with reads only if no guard has failed. A participant with a failed
// guard is prepared too, because it keeps the reads locked.
func TestRuleRecoveryCommitsNoFailedGuard(t *testing.T) {
	for debit, commitCount := range map[int64]uint64{1: 1, 6: 0} {
		runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
			votes := f.DeferMessages(simcluster.MatchName("vote"))
			f.client.Transact(f.transactionID, simulator.Transaction{
				Rounds: [][]string{{f.keys[1]}},
				Decide: func([]kv.Row) []kv.Operation {
					return []kv.Operation{kv.Add(f.keys[0], -1), kv.Add(f.keys[1], -1), kv.Add(f.keys[2], -debit)}
				},
			})
			f.waitForMessage(votes)
			f.RunFor(20 * time.Millisecond)
			successor := f.crashLeader(0)
			votes.Remove()
			f.waitForRecovery(successor, commitCount, 1-commitCount)
			f.requireAllCounters(5 - int64(commitCount))
		})
	}
}

// Rule: a recovery does not count the vote on the original prepare if that reports a failed guard. Such a
// vote reaches a recovery if the same replica is elected again.
func TestRuleRecoveryIgnoresLateVoteWithFailure(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		votes := f.DeferMessages(simcluster.MatchName("vote"), simcluster.MatchFrom(f.FindLeader(2).Address))
		f.client.Transact(f.transactionID, simulator.Transaction{
			Rounds: [][]string{{f.keys[1]}},
			Decide: func([]kv.Row) []kv.Operation {
				return []kv.Operation{kv.Add(f.keys[0], -1), kv.Add(f.keys[1], -1), kv.Add(f.keys[2], -6)}
			},
		})
		f.waitForMessage(votes)
		f.RunFor(20 * time.Millisecond)
		successor := f.crashLeader(0)
		f.RunFor(20 * time.Millisecond)
		lateVote := *votes.Messages[0]
		lateVote.To = successor.Address
		f.DeliverMessage(&lateVote)
		f.RunFor(20 * time.Millisecond)
		votes.Release()
		f.waitForRecovery(successor, 0, 1)
		f.requireAllCounters(5)
	})
}

// Rule: a leader that steps down with an intent reports that the request may still commit.
func TestRuleStepDownWithAnIntentIsUnknown(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		coordinator := f.FindLeader(0)
		client := f.addClientOf(coordinator)
		client.Timeout = 3 * time.Second
		f.DropMessages(simcluster.MatchName("vote"), simcluster.MatchTo(coordinator.Address))
		debit := f.startDebit(client)
		f.DropMessages(simcluster.MatchName("commit-request"))
		coordinator.Replica.BeginHandOver()
		coordinator.Wake()
		f.waitForRecovery(f.waitForSuccessor(coordinator), 1, 0)
		f.requireStatus(debit, kv.StatusUnknown)
	})
}

// Rule: the abort of a recovery is revealed only once it is durable.
//
// The leader that recovers is deposed. Its successor commits, and shard 2 applies that before shard 1.
// Shard 2 then tells the deposed leader that it has not prepared.
func TestRuleDeposedRecoveryAbortsNothing(t *testing.T) {
	runIntentScenario(t, withIntents(newDualLeaderConfig(3)), func(f *intentFixture) {
		first := f.FindLeader(0)
		votes := f.DropMessages(simcluster.MatchName("vote"))
		f.startDebit(f.client)
		inquiries := f.DeferMessages(simcluster.MatchName("inquiry"), matchToShard(2))
		f.RunFor(40 * time.Millisecond)
		first.Replica.BeginHandOver()
		first.Wake()
		f.waitForSuccessor(first)
		inquiry := f.waitForMessage(inquiries)
		inquiries.Remove()
		f.DropMessages(simcluster.MatchName("inquiry"), simcluster.MatchFrom(inquiry.From))
		votes.Remove()
		f.DropMessages(matchDecisions, matchToShard(1))
		deposed, successor := f.deposeLeader(0)
		f.waitForRecovery(successor, 1, 0)
		f.RunFor(40 * time.Millisecond)

		f.DeliverMessage(inquiry)
		f.waitForRecovery(deposed, 0, 1)
		f.RunFor(20 * time.Millisecond)
		f.HealFaults()
		f.requireAllCounters(4)
	})
}

// The coordinator's leader crashes as shard 2 is cut off. The attempt can neither commit nor abort, and
// is in doubt on both reachable shards. It blocks only the requests that need it to end.
func TestRecoveryWithoutAParticipantBlocksOnlyItsOwnUnits(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		votes := f.DropMessages(simcluster.MatchName("vote"))
		f.startDebit(f.client)
		f.RunFor(40 * time.Millisecond)
		f.IsolateNodes(getAddresses(f.GetGroup(2)...)...)
		successor := f.crashLeader(0)
		votes.Remove()
		f.RunFor(3 * time.Second)
		for shard, key := range f.keys[:2] {
			f.requireTrue(simulator.GetEngineStatus(f.FindLeader(keyspace.ShardID(shard))).InDoubtCount == 1, "shard %d has no attempt in doubt", shard)
			startTime, read := f.GetTime(), f.client.Read(key)
			f.AwaitCalls(read)
			f.requireTrue(read.Err != nil && f.GetTime()-startTime < 100*time.Millisecond, "the read ended with error %v after %v, expected a prompt refusal", read.Err, f.GetTime()-startTime)
		}
		f.commitOperations(0, kv.Add(f.keys[0], -4), kv.Add(f.keys[1], -4))
		f.requireStatus(f.client.ResolveOutcome(f.transactionID), kv.StatusUnknown)

		f.HealFaults()
		f.waitForRecovery(successor, 1, 0)
		f.RunFor(time.Second)
		f.requireCounters(f.client.Read(f.keys...), 0, 0, 4)
	})
}

// Rule: a cut and a barrier read wait for an intent at or below their timestamp, whose commit can be below the clock.
func TestRuleCutAndBarrierReadWaitForAnIntent(t *testing.T) {
	observers := map[string]func(f *intentFixture, client *simulator.Client) *call{
		"cut":  func(_ *intentFixture, client *simulator.Client) *call { return client.Backup() },
		"read": func(f *intentFixture, client *simulator.Client) *call { return client.Read(f.keys...) },
	}
	for name, startObserver := range observers {
		t.Run(name, func(t *testing.T) {
			runIntentScenario(t, withIntents(withBarrierReads(newConfig(3))), func(f *intentFixture) {
				client, votes := f.addBarrierClient(), f.DeferMessages(simcluster.MatchName("vote"))
				debit := f.startDebit(f.client)
				f.RunFor(20 * time.Millisecond)
				observer := startObserver(f, client)
				f.RunFor(50 * time.Millisecond)
				votes.Release()
				timestamp := f.requireStatus(debit, kv.StatusCommitted).Timestamp
				// The checker compares the observed rows with the history.
				f.AwaitCalls(observer)
				f.requireTrue(observer.Err == nil && timestamp < observer.Outcome.Timestamp,
					"the observer ended with error %v at %d, expected a timestamp above %d", observer.Err, observer.Outcome.Timestamp, timestamp)
			})
		})
	}
}

// Rule: a commit in one round above a barrier is not answered until all shards have passed it, by the
// leader that has the barrier or by a deposed one.
//
// Shard 2 passes the barrier late. A client commits on shards 0 and 1, and then on shard 2.
func TestRuleBarrierReadHasNoCommitWithoutAnEarlierOneRoundCommit(t *testing.T) {
	for name, isDeposed := range map[string]bool{"same leader": false, "deposed leader": true} {
		t.Run(name, func(t *testing.T) {
			runIntentScenario(t, withIntents(withBarrierReads(newDualLeaderConfig(3))), func(f *intentFixture) {
				prepares := f.DeferMessages(simcluster.MatchName("prepare"))
				earlier := f.addClientOf(f.FindLeader(0)).Commit(f.transactionID, kv.Add(f.keys[1], -1))
				f.waitForMessage(prepares)
				inquiries := f.DeferMessages(simcluster.MatchName("inquiry"))
				if isDeposed {
					f.deposeLeader(0)
				}
				reader := f.addClientOf(f.FindLeader(0))
				f.AwaitCalls(reader.GetBounds(f.keys...))
				lateRequests := f.DeferMessages(simcluster.MatchName("barrier-advance-request", "barrier-read-request"), matchToShard(2))
				read := reader.Read(f.keys[1:]...)
				f.RunFor(10 * time.Millisecond)
				prepares.Release()
				f.requireStatus(earlier, kv.StatusCommitted)
				f.commitOperations(2, kv.Add(f.keys[2], -1))
				lateRequests.Release()
				inquiries.Release()
				f.AwaitCalls(read)
				f.requireTrue(read.Err == nil && read.Rows[0].Counter <= read.Rows[1].Counter, "the read returned %+v with error %v", read.Rows, read.Err)
			})
		})
	}
}
