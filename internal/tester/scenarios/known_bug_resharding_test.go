package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// Each snapshot is open for two seconds, and all that were open at the start of the shrink are closed.
func TestKnownIssueOverlappingSnapshotsDelayAShrink(t *testing.T) {
	const snapshotCount = 20
	runSeeds(t, newHandoverConfig(2), 1, func(f *fixture) {
		snapshot, resharder := f.openSnapshot(), f.StartResharder(reshard.Goal{ShardCount: 1})
		f.requireObstacle(resharder, "snapshot")
		for range snapshotCount {
			next := f.openSnapshot()
			f.closeSnapshot(snapshot)
			snapshot = next
			f.RunFor(time.Second)
		}
		var violation error
		if !resharder.LastStep.IsDone {
			violation = fmt.Errorf("after %d later snapshots the shrink has the status %q, expected its end", snapshotCount, resharder.LastStep.Status)
		}
		knownbug.ExpectFailure(f.t, "Overlapping snapshots delay a shrink without limit", violation)
		f.closeSnapshot(snapshot)
		f.reachGoal(resharder)
	})
}

func TestKnownIssueMigrationIgnoresTheWriteLimit(t *testing.T) {
	const rowCount, rowBytes = 16, 64 << 10
	c := newHandoverConfig(2)
	c.Transaction.StagedChunkBytes = 0
	runSeeds(t, c, 1, func(f *fixture) {
		tag := f.NewKey("row/", 0)
		for index := range rowCount {
			f.commitOperations(0, kv.Put(fmt.Sprintf("{%s}%d", tag, index), make([]byte, rowBytes)))
		}
		f.setWriteLimit(writeLimit, rowstore.PressureAtLimit, f.GetGroup(limitedShard)...)
		startTime := f.GetTime()
		f.handOverKeys(limitedShard, tag)
		var violation error
		if rate := rowCount * rowBytes / (f.GetTime() - startTime).Seconds(); rate > 2*writeLimit {
			violation = fmt.Errorf("the migration wrote %.0f bytes a second, expected about %d", rate, writeLimit)
		}
		knownbug.ExpectFailure(f.t, "Slow compactions can still stall a shard", violation)
		f.setWriteLimit(0, rowstore.PressureNone, f.GetGroup(limitedShard)...)
	})
}

// A page ends after MaxPageRowCount omitted rows, so the pulls count the rows that the source reads.
func TestKnownIssueMigrationOfOneSlotScansTheWholeShard(t *testing.T) {
	const pageRowCount, otherRowCount = 10, 500
	c := newHandoverConfig(2)
	c.Transaction.StagedChunkBytes, c.Cluster.MaxPageRowCount = 0, pageRowCount
	runSeeds(t, c, 1, func(f *fixture) {
		countPulls := func(key string) int {
			f.commitOperations(0, kv.Put(key, nil))
			pulls := f.ObserveMessages(simcluster.MatchName("slot-pull"))
			defer pulls.Remove()
			f.handOverKeys(1, key)
			return len(pulls.Messages)
		}
		firstKey, secondKey, otherTag := f.NewKey("hot/", 0), f.NewKey("hot/", 0), f.NewKey("other/", 0)
		f.requireTrue(getKeySlots(firstKey, secondKey, otherTag).CountSlots() == 3, "two of the keys %s, %s and %s share a slot", firstKey, secondKey, otherTag)
		initialPullCount := countPulls(firstKey)
		var puts []kv.Operation
		for index := range otherRowCount {
			puts = append(puts, kv.Put(fmt.Sprintf("{%s}%d", otherTag, index), nil))
		}
		f.commitOperations(0, puts...)
		var violation error
		if pullCount := countPulls(secondKey); pullCount > initialPullCount+otherRowCount/pageRowCount/2 {
			violation = fmt.Errorf("a slot with one row needed %d pulls beside %d rows of another slot, expected about the %d without them", pullCount, otherRowCount, initialPullCount)
		}
		knownbug.ExpectFailure(f.t, "Hot slots leave an overloaded shard slowly", violation)
	})
}
