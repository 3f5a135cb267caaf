package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// createFeed returns a complete feed of all transactions. The end of the scenario checks it.
func (f *fixture) createFeed() *simulator.Feed {
	feed := f.CreateFeed(kv.Feed{Name: "all"}, false, nil)
	f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
	return feed
}

// Rule: an intent from before a feed lacks its operations, so it cannot commit after the feed's start.
func TestRuleFeedStartsAfterEveryEarlierIntent(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		prepares := f.DeferMessages(simcluster.MatchName("prepare"))
		f.DropMessages(simcluster.MatchName("vote"), simcluster.MatchTo(f.FindLeader(0).Address))
		f.startDebit(f.client)
		f.createFeed()
		prepares.Release()
		f.waitUntil("both participants have prepared", func() bool {
			return simulator.GetEngineStatus(f.FindLeader(1)).PreparedCount+simulator.GetEngineStatus(f.FindLeader(2)).PreparedCount == 2
		})
		f.waitForRecovery(f.crashLeader(0), 0, 1)
	})
}

// The end of the scenario requires the transaction in the feed.
func TestFeedHasARecoveredTransactionWithoutOperations(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		f.createFeed()
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		check := f.client.Transact(f.transactionID, simulator.Transaction{
			Rounds: [][]string{f.keys}, Decide: func([]kv.Row) []kv.Operation { return nil }, CommitsWithoutOperations: true,
		})
		f.waitUntil("the intent is applied", func() bool { return simulator.GetEngineStatus(f.FindLeader(0)).DecisionCount == 1 })
		f.DropMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(0).Address))
		votes.Release()
		f.requireStatus(check, kv.StatusCommitted)
		f.waitForRecovery(f.crashLeader(0), 1, 0)
	})
}

// Rule: a read up to the present includes a commit that was answered in one round, and is still in recovery.
func TestRuleFeedPresentIncludesACommitInRecovery(t *testing.T) {
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		consumer := f.createFeed().Consumers[0]
		// The commit's timestamp is then above every clock, also that of a new leader, which skips 2^16 timestamps.
		f.advanceClock(1, 1<<20+1<<17)
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		debit := f.startDebit(f.client)
		f.DropMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(0).Address))
		votes.Release()
		answered := f.requireStatus(debit, kv.StatusCommitted)
		inquiries := f.DeferMessages(simcluster.MatchName("inquiry"))
		leader := f.crashLeader(0)
		f.AwaitStep(consumer.Poll)

		// The participants answer before the recovery, with a resolved timestamp just below the commit's.
		read := f.DeferMessages(simcluster.MatchName("feed-read-request"), simcluster.MatchTo(leader.Address))
		f.AwaitStep(func(done func()) {
			consumer.Poll(done)
			f.RunFor(20 * time.Millisecond)
			inquiries.Release()
			f.waitForRecovery(leader, 1, 0)
			read.Release()
		})
		for range 20 {
			if !consumer.HasReachedPresent() {
				f.AwaitStep(consumer.Poll)
			}
		}
		f.requireTrue(consumer.HasReachedPresent() && consumer.Checkpoint.Timestamp >= answered.Timestamp, "the consumer is at %d, expected at least %d", consumer.Checkpoint.Timestamp, answered.Timestamp)
	})
}

func TestFeedOfAnIdleClusterCausesNoLogWrite(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		consumer := f.createFeed().Consumers[0]
		f.createCounter("counter/", 0, 5)
		pollRepeatedly := func() (batchCount uint64) {
			for range 5 {
				f.AwaitStep(consumer.Poll)
				f.RunFor(100 * time.Millisecond)
			}
			return simulator.GetEngineStatus(f.FindLeader(0)).Counters.Batches + simulator.GetEngineStatus(f.FindLeader(1)).Counters.Batches
		}
		before, after := pollRepeatedly(), pollRepeatedly()
		f.requireTrue(consumer.HasReachedPresent() && before == after, "%d batches after %d, expected no more", after, before)
	})
}

// With commit_rounds=1, an in-doubt intent keeps the resolved timestamp of a whole backlog constant.
// A reader that buffered that backlog would deliver it in one poll.
func TestFeedDeliversTheBacklogOfAnInDoubtIntentInBoundedSteps(t *testing.T) {
	const commitCount, valueBytes, maxPollBytes = 400, 16 << 10, 3 << 20
	runIntentScenario(t, withIntents(newConfig(3)), func(f *intentFixture) {
		consumer := f.createFeed().Consumers[0]
		votes := f.DropMessages(simcluster.MatchName("vote"))
		f.startDebit(f.client)
		f.IsolateNodes(getAddresses(f.GetGroup(2)...)...)
		f.crashLeader(0)
		votes.Remove()
		put := kv.Put(f.NewKey("order/", 0), make([]byte, valueBytes))
		var timestamps []uint64
		for range commitCount {
			timestamps = append(timestamps, f.requireStatus(f.client.Commit(f.NewTransactionID(0), put), kv.StatusCommitted).Timestamp)
		}
		f.HealFaults()
		for deadline := f.GetTime() + waitTimeout; len(timestamps) > 0; {
			f.requireTrue(f.GetTime() < deadline, "%d commits are undelivered, expected 0", len(timestamps))
			f.AwaitStep(consumer.Poll)
			deliveredCount, _ := slices.BinarySearch(timestamps, consumer.Checkpoint.Timestamp+1)
			f.requireTrue(deliveredCount*valueBytes <= maxPollBytes, "one poll delivered %d bytes, expected at most %d", deliveredCount*valueBytes, maxPollBytes)
			timestamps = timestamps[deliveredCount:]
		}
	})
}
