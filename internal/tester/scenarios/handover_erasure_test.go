package scenarios

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

const (
	handoverErasureTime = time.Minute
	// maxCopyAge is the part of handoverErasureTime that the files do not need, with the time for an election and a purge.
	maxCopyAge  = handoverErasureTime/12 + 2*time.Second
	erasedValue = "personal data"
)

// runErasureScenario gives script a key of shard 0 without a row.
func runErasureScenario(t *testing.T, script func(f *fixture, key string)) {
	c := newHandoverConfig(2)
	c.Transaction.ErasureTime = handoverErasureTime
	runSeeds(t, c, 2, func(f *fixture) { script(f, f.NewKey("rider/", 0)) })
}

// hasErasedValue reports whether a row of a running replica of shard has erasedValue.
func (f *fixture) hasErasedValue(shard keyspace.ShardID) bool {
	for _, node := range f.GetGroup(shard) {
		if !node.IsRunning() {
			continue
		}
		for _, value := range node.CollectRows(func(string) bool { return true }) {
			if strings.Contains(value, erasedValue) {
				return true
			}
		}
	}
	return false
}

// No leader of the source stays for as long as the age limit.
func TestHandoverErasesItsOutboxWhileTheTargetIsUnreachable(t *testing.T) {
	runErasureScenario(t, func(f *fixture, key string) {
		offers, resharder := f.DropMessages(simcluster.MatchName("slot-offer")), f.startHandover(1, key)
		f.waitForPhase(0, protocol.MigrationExporting)
		f.commitOperations(0, kv.Put(key, []byte(erasedValue)))
		f.commitOperations(0, kv.Delete(key))
		endTime := f.GetTime() + maxCopyAge
		f.RunFor(maxCopyAge / 2)
		f.requireTrue(f.hasErasedValue(0), "the outbox lacks the value before the age limit")
		f.restartFromCheckpoints(0)
		f.RunFor(endTime - f.GetTime())
		f.requireTrue(!f.hasErasedValue(0), "the source has the value %v after its deletion", maxCopyAge)
		offers.Remove()
		f.reachGoal(resharder)
	})
}

func TestHandoverErasesItsImportWhileTheSourceIsUnreachable(t *testing.T) {
	runErasureScenario(t, func(f *fixture, key string) {
		f.commitOperations(0, kv.Put(key, []byte(erasedValue)))
		pulls := f.DropMessages(simcluster.MatchName("slot-pull"), func(*simcluster.Message) bool { return f.hasErasedValue(1) })
		resharder := f.startHandover(1, key)
		f.waitUntil("the target has the value", func() bool { return f.hasErasedValue(1) })
		laterPulls := f.DropMessages(simcluster.MatchName("slot-pull"))
		pulls.Remove()
		f.commitOperations(0, kv.Delete(key))
		f.RunFor(maxCopyAge)
		f.requireTrue(!f.hasErasedValue(1), "the target has the value %v after its deletion", maxCopyAge)
		laterPulls.Remove()
		f.reachGoal(resharder)
	})
}

// The source has released the slots, so the import must not end.
func TestHandoverCopiesAgainWhatItsTargetHasErased(t *testing.T) {
	runErasureScenario(t, func(f *fixture, key string) {
		counter := f.createCounter("counter/", 0, 10)
		f.commitOperations(0, kv.Put(key, []byte(erasedValue)))
		handover, resharder := f.deferHandover(), f.startHandover(1, key, counter)
		f.waitForMessage(handover)
		f.requireTrue(f.hasErasedValue(1), "the target lacks the value at the release")
		f.RunFor(maxCopyAge)
		f.requireTrue(!f.hasErasedValue(1), "the target has the value %v after the last answer", maxCopyAge)
		handover.Release()
		f.reachGoal(resharder)
		f.requireCounter(counter, 10)
	})
}

// The source cannot tell an adoption whose confirmation is lost from a target that still needs the rows.
func TestKnownIssueReleasedSourceKeepsRowsWithoutAConfirmation(t *testing.T) {
	c := newHandoverConfig(2)
	c.Transaction.ErasureTime = handoverErasureTime
	f := newFixture(t, c)
	key := f.NewKey("rider/", 0)
	f.commitOperations(0, kv.Put(key, []byte(erasedValue)))
	f.DropMessages(simcluster.MatchName("slot-offer"), matchFromShard(1))
	f.startHandover(1, key)
	f.waitForPhase(0, protocol.MigrationReleased)
	f.commitOperations(1, kv.Delete(key))
	f.RunFor(maxCopyAge)
	var violation error
	if f.hasErasedValue(0) {
		violation = errors.New("the source has a row that its target has deleted")
	}
	knownbug.ExpectFailure(t, "A handover without a confirmation delays erasure", violation)
}

// Each attempt reaches its target only after maxCopyAge, like the copy of a large shard.
func TestKnownIssueLongMigrationRepeatsWithAShortErasureTime(t *testing.T) {
	runErasureScenario(t, func(f *fixture, key string) {
		startTimes := map[keyspace.MigrationID]time.Duration{}
		offers := f.DropMessages(simcluster.MatchName("slot-offer"), func(*simcluster.Message) bool {
			id := f.FindLeader(0).GetShardReport().Migration.ID
			if _, hasStarted := startTimes[id]; !hasStarted {
				startTimes[id] = f.GetTime()
			}
			return f.GetTime() < startTimes[id]+maxCopyAge
		})
		resharder := f.startHandover(1, key)
		for endTime := f.GetTime() + 3*maxCopyAge; f.GetTime() < endTime; f.RunFor(time.Second) {
			f.commitOperations(0, kv.Put(key, nil))
		}
		var violation error
		if step := resharder.LastStep; !step.IsDone {
			violation = errors.New(step.Status)
			f.requireTrue(strings.Contains(step.Status, "erasure_time"), "the status is %q, expected it to name erasure_time", step.Status)
		}
		knownbug.ExpectFailure(t, "A long migration repeats with a short erasure_time", violation)
		offers.Remove()
		f.reachGoal(resharder)
	})
}
