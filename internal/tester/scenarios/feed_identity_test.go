package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// awaitFeedCall requires that call succeeds exactly if expectsSuccess.
func (f *fixture) awaitFeedCall(expectsSuccess bool, call func(done func(error))) {
	var result error
	f.AwaitStep(func(done func()) {
		call(func(err error) {
			result = err
			done()
		})
	})
	f.requireTrue((result == nil) == expectsSuccess, "the feed call returned %v, expected success: %v", result, expectsSuccess)
}

// createAndDeleteFeed returns a rule whose Release repeats the requests with requestName.
func (f *fixture) createAndDeleteFeed(requestName string) *simcluster.Rule {
	requests := f.ObserveMessages(simcluster.MatchName(requestName))
	f.awaitFeedCall(true, func(done func(error)) { f.client.CreateFeed(kv.Feed{Name: "all"}, time.Second, done) })
	f.awaitFeedCall(true, func(done func(error)) { f.client.DeleteFeed("all", time.Second, done) })
	requests.Remove()
	return requests
}

// Rule: a deletion applies only to the feed that its caller has seen.
func TestRuleRepeatedDeletionKeepsALaterFeed(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		deletions := f.createAndDeleteFeed("feed-delete-request")
		f.createFeed()
		deletions.Release()
		f.createCounter("counter/", 0, 5)
	})
}

func (f *fixture) interruptFeedCreation() {
	dropped := f.DropMessages(simcluster.MatchName("feed-start-request"))
	f.awaitFeedCall(false, func(done func(error)) { f.client.CreateFeed(kv.Feed{Name: "all"}, time.Second, done) })
	dropped.Remove()
}

// Rule: a deletion advances the clocks, so a later feed has another ID even if the deleted one never started.
func TestRuleFeedHasAnotherIDThanAnIncompleteOne(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		f.interruptFeedCreation()
		deletions := f.ObserveMessages(simcluster.MatchName("feed-delete-request"))
		f.awaitFeedCall(true, func(done func(error)) { f.client.DeleteFeed("all", time.Second, done) })
		f.createFeed()
		deletions.Release()
		f.createCounter("counter/", 0, 5)
	})
}

// Rule: a start applies only to the feed that its caller has created.
func TestRuleRepeatedStartDoesNotStartALaterFeed(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		starts := f.createAndDeleteFeed("feed-start-request")
		f.interruptFeedCreation()
		starts.Release()
		f.createFeed()
		f.createCounter("counter/", 0, 5)
	})
}

// Rule: a creation has no effect after a deletion that its caller has not seen, also under another leader.
func TestRuleRepeatedCreationDoesNotUndoADeletion(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		runScenario(t, newConfig(2), func(f *fixture) {
			creations := f.createAndDeleteFeed("feed-create-request")
			if changesLeader {
				f.crashLeader(0)
			}
			for _, creation := range creations.Messages {
				creation.To = f.FindLeader(creation.To.GetShard()).Address
			}
			creations.Release()
			f.createCounter("counter/", 0, 5)
			feeds := simulator.GetEngineStatus(f.FindLeader(0)).Feeds
			f.requireTrue(len(feeds) == 0, "shard 0 has the feeds %v, expected none", feeds)
		})
	}
}

// Rule: a deletion invalidates the delayed requests of earlier creations before it lists the feeds.
func TestRuleDelayedCreationDoesNotSurviveADeletion(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		creations := f.DeferMessages(simcluster.MatchName("feed-create-request"))
		f.awaitFeedCall(false, func(done func(error)) { f.client.CreateFeed(kv.Feed{Name: "all"}, time.Second, done) })
		f.AddTrigger(func(*simcluster.Message) bool {
			f.ScheduleAction(0, creations.Release)
			return true
		}, simcluster.MatchName("feed-list-response"), simcluster.MatchFrom(f.FindLeader(0).Address))
		f.awaitFeedCall(true, func(done func(error)) { f.client.DeleteFeed("all", time.Second, done) })
		f.requireTrue(len(creations.Messages) == 0, "%d creation requests are undelivered, expected 0", len(creations.Messages))
		f.createCounter("counter/", 0, 5)
		feeds := simulator.GetEngineStatus(f.FindLeader(0)).Feeds
		f.requireTrue(len(feeds) == 0, "shard 0 has the feeds %v, expected none", feeds)
	})
}
