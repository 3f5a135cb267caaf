package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// appendLoad puts rows with ascending keys in the slot of tag.
type appendLoad struct {
	*load
	tag   string
	calls []*call
}

func (a *appendLoad) getKey(index int) string { return fmt.Sprintf("~{%s}%06d", a.tag, index) }

func (f *fixture) startAppends(interval time.Duration, tag string, valueBytes int) *appendLoad {
	a, value := &appendLoad{tag: tag}, make([]byte, valueBytes)
	a.load = f.startOpenLoop(interval, func() *call {
		a.calls = append(a.calls, f.client.Commit(f.NewTransactionID(0), kv.Put(a.getKey(len(a.calls)), value)))
		return a.calls[len(a.calls)-1]
	})
	return a
}

// finishMigration requires the goal within timeout, and that shard 1 then has every committed row.
func (a *appendLoad) finishMigration(resharder *simulator.Resharder, timeout time.Duration) {
	f := a.f
	f.t.Helper()
	f.requireTrue(f.RunUntil(timeout, func() bool { return resharder.LastStep.IsDone }), "the step is %+v, expected the end of the migration", resharder.LastStep)
	resharder.Stop()
	a.stopCalls()
	f.AwaitCalls(a.calls...)
	// Shard 1 applies a row after its client has the outcome.
	f.RunFor(time.Second)
	rows := f.FindLeader(1).CollectRows(getKeySlots(a.tag).ContainsKey)
	for index := range a.calls {
		_, isStored := rows[a.getKey(index)]
		f.requireTrue(isStored == (f.countStatus(a.calls[index:index+1], kv.StatusCommitted) == 1), "row %d is stored: %v, expected that only after a commit", index, isStored)
	}
}

// The slot receives 2 MiB a second, and pages of rows copy less than half of that.
func TestHandoverCopyEndsBesideAppendedRows(t *testing.T) {
	c := newHandoverConfig(2)
	c.Transaction.StagedChunkBytes = 0
	runSeeds(t, c, 1, func(f *fixture) {
		appends := f.startAppends(4*time.Millisecond, f.NewKey("order/", 0), 8<<10)
		f.DelayMessages(150*time.Millisecond, matchFromShard(0), matchToShard(1))
		appends.finishMigration(f.startHandover(1, appends.tag), 4*time.Second)
		f.requireTrue(f.countStatus(appends.calls, kv.StatusCommitted) == len(appends.calls), "a commit has failed, expected none")
	})
}

// startOutpacedHandover returns once the outbox, which is written several times as fast as it is pulled, has exceeded its slack.
func (f *fixture) startOutpacedHandover() (*appendLoad, *simulator.Resharder) {
	appends := f.startAppends(5*time.Millisecond, f.NewKey("order/", 0), 200)
	f.DelayMessages(20*time.Millisecond, simcluster.MatchName("slot-data"))
	pulls := f.DeferMessages(simcluster.MatchName("slot-pull"), func(*simcluster.Message) bool { return f.getMigrationState(1).Cursor.HasAllRows })
	resharder := f.startHandover(1, appends.tag)
	f.waitForMessage(pulls)
	// The target turns to a follower after the timeout of its pull.
	f.RunFor(700 * time.Millisecond)
	pulls.Release()
	f.RunFor(time.Second)
	f.requireTrue(f.isInPhase(0, protocol.MigrationExporting), "the export has ended, expected a backlog")
	return appends, resharder
}

func (f *fixture) getMigrationState(shard keyspace.ShardID) migration.State {
	if leader := f.FindLeader(shard); leader != nil {
		return leader.GetMigrationState()
	}
	return migration.State{}
}

func TestHandoverThrottlesWritesThatOutpaceItsTarget(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 1, func(f *fixture) {
		appends, resharder := f.startOutpacedHandover()
		appends.finishMigration(resharder, 40*time.Second)
	})
}

func TestHandoverStopsThrottlingWithoutItsTarget(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 1, func(f *fixture) {
		appends, resharder := f.startOutpacedHandover()
		f.DropMessages(simcluster.MatchName("slot-pull"))
		f.RunFor(3 * time.Second)
		f.commitOperations(0, kv.Put(appends.tag, nil))
		resharder.Stop()
		appends.stopCalls()
	})
}

// The second export has no change in its outbox, so only its pages can have the debit.
func TestHandoverAfterACancellationCopiesCurrentRows(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		counter := f.createCounter("counter/", 0, 10)
		for index := range 5 {
			f.commitOperations(0, kv.Put(fmt.Sprintf("~{%s}%d", counter, index), make([]byte, 32)))
		}
		// The first follower that is asked has then applied the export, so it serves both copies.
		f.DelayMessages(100*time.Millisecond, simcluster.MatchName("slot-pull"))
		answers := f.DeferMessages(simcluster.MatchName("slot-data"))
		resharder := f.startHandover(1, counter)
		f.waitForMessage(answers)
		resharder.Goal.Slots = nil
		f.waitForPhase(0, protocol.MigrationPurging)
		answers.Release()
		f.reachGoal(resharder)
		f.AwaitPurges()
		f.commitOperations(0, kv.Add(counter, -1))
		f.handOverKeys(1, counter)
		f.requireCounter(counter, 9)
	})
}
