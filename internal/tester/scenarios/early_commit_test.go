package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// A buyer waits for the units of a commit in one round, whose coordinator cannot log its commit record.
//
// Rule: the participant stays prepared after an early commit, under any leader, so the recovery of the intent commits too.
func TestEarlyCommitPrecedesTheRecordAndSurvivesRecovery(t *testing.T) {
	for name, asksAfterAnswer := range map[string]bool{"query before the answer": false, "query after the answer": true} {
		t.Run(name, func(t *testing.T) {
			runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
				votes := f.DeferMessages(simcluster.MatchName("vote"))
				debit := f.startDebit(f.client)
				f.DropMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(0).Address))
				if asksAfterAnswer {
					votes.Release()
					f.AwaitCalls(debit)
				}
				buyer := f.client.Commit(f.NewTransactionID(1), kv.Add(f.keys[1], -5))
				f.RunFor(10 * time.Millisecond)
				votes.Release()
				f.RunFor(30 * time.Millisecond)
				earlyCommitCount := simulator.GetEngineStatus(f.FindLeader(1)).Counters.EarlyCommits
				f.requireTrue(buyer.IsDone && earlyCommitCount == 1, "%d early commits and the buyer's outcome %+v, expected 1 and a rejection", earlyCommitCount, buyer.Outcome)
				f.requireStatus(buyer, kv.StatusRejected)
				f.requireStatus(debit, kv.StatusCommitted)

				inquiries := f.DeferMessages(simcluster.MatchName("inquiry"), matchToShard(1))
				successor := f.crashLeader(0)
				f.crashLeader(1)
				inquiries.Release()
				f.waitForRecovery(successor, 1, 0)
				f.requireAllCounters(4)
			})
		})
	}
}

// Rule: a decision of two rounds is no early commit, because a crash can undo it.
func TestRuleQueryRevealsNoUnloggedDecisionWithoutIntent(t *testing.T) {
	runIntentScenario(t, newDefaultConfig(3), func(f *intentFixture) {
		appends := f.DeferMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(0).Address))
		debitClient := f.AddClient(0)
		debitClient.Commit(f.transactionID, kv.Add(f.keys[0], -1), kv.Add(f.keys[1], -1))
		f.waitUntil("the debit is decided", func() bool {
			return simulator.GetEngineStatus(f.FindLeader(0)).Counters.Committed == 2 && len(appends.Messages) > 0
		})
		debitClient.Kill(true)
		buyer := f.client.Commit(f.NewTransactionID(1), kv.Add(f.keys[1], -5))
		f.RunFor(30 * time.Millisecond)
		f.crashLeader(0)
		f.requireStatus(buyer, kv.StatusCommitted)
	})
}
