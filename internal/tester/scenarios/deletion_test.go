package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func (f *fixture) beginDeletion(prefix string) (deletion session.Deletion) {
	begin := f.client.BeginDeletion(prefix, &deletion)
	f.AwaitCalls(begin)
	f.requireTrue(begin.Err == nil, "the deletion did not begin: %v", begin.Err)
	return deletion
}

func TestLateDeletionKeepsANewerRow(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		key, slowClient := f.createCounter("deleted/", 0, 1), f.AddClient(0)
		commits := f.DeferMessages(simcluster.MatchName("commit-request"), simcluster.MatchFrom(slowClient.Address))
		slowClient.Timeout = time.Second
		latePage := slowClient.DeletePage(f.NewTransactionID(1), f.beginDeletion("deleted/"))
		f.requireTrue(f.countStatus([]*call{latePage}, kv.StatusUnknown) == 1, "the delayed page ended with %+v, expected unknown", latePage.Outcome)
		f.requireStatus(f.client.DeletePage(f.NewTransactionID(0), f.beginDeletion("deleted/")), kv.StatusCommitted)
		f.commitOperations(0, kv.PutCounter(key, 2, 0, 2))
		commits.Release()
		f.RunFor(time.Second)
		f.requireCounter(key, 2)
	})
}

func TestDeletionRemovesACounterThatKeepsReceivingAdditions(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		keys := []string{f.createCounter("deleted/", 0, 1), f.createCounter("deleted/", 1, 1)}
		for index := range 1000 {
			f.ScheduleAction(time.Duration(index)*time.Millisecond, func() {
				f.client.Commit(f.NewTransactionID(keyspace.ShardID(index%3)), kv.Add(keys[index%2], 1))
			})
		}
		endTime := f.GetTime() + time.Second
		f.RunFor(100 * time.Millisecond)
		f.requireStatus(f.AddClient(0).DeletePage(f.NewTransactionID(2), f.beginDeletion("deleted/")), kv.StatusCommitted)
		f.requireTrue(f.GetTime() < endTime, "the deletion committed only after the last addition")
		f.RunFor(time.Second)
	})
}
