package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: a backup is a prefix of the strict serial order.
//
// One shard passes the cut late. A client commits on the other shard, and then on that one.
func TestRuleBackupKeepsTheOrderOfOneClient(t *testing.T) {
	for _, lateness := range []time.Duration{30 * time.Millisecond, 2 * time.Second} {
		runScenario(t, newConfig(2), func(f *fixture) {
			first, second := f.NewKey("note", 0), f.NewKey("note", 1)
			lateAdvances := f.DeferMessages(simcluster.MatchName("barrier-advance-request"), matchToShard(1))
			backup := f.AddClient(0).Backup()
			f.waitForMessage(lateAdvances)
			f.RunFor(10 * time.Millisecond)
			f.ScheduleAction(lateness, lateAdvances.Release)
			startTime := f.GetTime()
			earlier := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put(first, nil)), kv.StatusCommitted)
			f.requireTrue(f.GetTime()-startTime < 300*time.Millisecond, "a purchase waited %v for a cut", f.GetTime()-startTime)
			later := f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Put(second, nil)), kv.StatusCommitted)
			f.AwaitCalls(backup)
			cut := backup.Outcome.Timestamp
			f.requireTrue(backup.Err != nil || earlier.Timestamp <= cut || later.Timestamp > cut,
				"the cut at %d has the commit at %d without the earlier one at %d", cut, later.Timestamp, earlier.Timestamp)
			f.requireTrue(backup.Err == nil || lateness > time.Second, "the backup failed after a delay of %v: %v", lateness, backup.Err)
		})
	}
}

// Rule: an open cut is readable while any replica that applied it is running.
func TestRuleBackupSurvivesTheLossOfALeader(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		seats, wallet := f.createStock(1, 10), f.createWallet(0)
		pages := f.DeferMessages(simcluster.MatchName("cut-scan-request"))
		backup := f.AddClient(0).Backup()
		f.waitForMessage(pages)
		f.FindLeader(1).Crash()
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seats).startCommit(f.client), kv.StatusCommitted)
		pages.Release()
		f.AwaitCalls(backup)
		// The checker compares the backup's rows with the history.
		f.requireTrue(backup.Err == nil, "the backup failed: %v", backup.Err)
	})
}

// Rule: the release of one cut does not resume the decisions that a later cut defers.
func TestRuleConcurrentBackupsDeferDecisionsIndependently(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		lowerClient, higherClient := f.AddClient(0), f.AddClient(0)
		matchFrom := func(client *simulator.Client) simcluster.Filter {
			return func(m *simcluster.Message) bool { return m.From == client.Address }
		}
		releases := f.DeferMessages(simcluster.MatchName("barrier-release-request"), matchFrom(lowerClient))
		lateAdvances := f.DeferMessages(simcluster.MatchName("barrier-advance-request"), matchFrom(higherClient), matchToShard(1))
		lower := lowerClient.Backup()
		f.waitForMessage(releases)
		higher := higherClient.Backup()
		f.waitForMessage(lateAdvances)
		f.RunFor(10 * time.Millisecond)
		f.ScheduleAction(10*time.Millisecond, releases.Release)
		f.ScheduleAction(50*time.Millisecond, lateAdvances.Release)
		earlier := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put(f.NewKey("note", 0), nil)), kv.StatusCommitted)
		later := f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Put(f.NewKey("note", 1), nil)), kv.StatusCommitted)
		f.AwaitCalls(lower)
		f.AwaitCalls(higher)
		f.requireTrue(lower.Err == nil && higher.Err == nil, "the backups ended with the errors %v and %v", lower.Err, higher.Err)
		cut := higher.Outcome.Timestamp
		f.requireTrue(earlier.Timestamp > cut && later.Timestamp > cut, "the commits are at %d and %d, expected both above the cut at %d", earlier.Timestamp, later.Timestamp, cut)
	})
}
