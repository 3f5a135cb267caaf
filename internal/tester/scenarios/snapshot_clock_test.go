package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func TestSnapshotOpensWhileAnotherClientAdvancesAClock(t *testing.T) {
	const hintBudget, advanceDistance, advanceInterval, advancesPerCommit = 1 << 40, 2 * wire.MaxReaderCutDistance, 200 * time.Microsecond, 5
	runScenario(t, newConfig(2), func(f *fixture) {
		keys := []string{f.createCounter("units/", 0, 0), f.createCounter("units/", 1, 0)}
		// Shard 1 spends its budget for client timestamps. Shard 0 follows through a commit, and keeps its budget.
		f.advanceClock(1, hintBudget)
		f.commitOperations(0, kv.Add(keys[1], 1))
		var commits []*call
		var advanceCount uint64
		for range cut.MaxCutCount + 1 {
			audit, deadline := f.AddClient(0).AuditSnapshot("units/", keys...), f.GetTime()+time.Second
			for !audit.IsDone {
				f.requireTrue(f.GetTime() < deadline, "the audit of a snapshot has not ended within 1 s")
				advanceCount++
				f.client.SendClockAdvance(0, hintBudget+advanceCount*advanceDistance)
				if advanceCount%advancesPerCommit == 0 {
					shard := keyspace.ShardID(len(commits) % len(keys))
					commits = append(commits, f.client.Commit(f.NewTransactionID(shard), kv.Add(keys[shard], 1)))
				}
				f.RunFor(advanceInterval)
			}
			f.requireTrue(audit.Err == nil, "the audit of a snapshot failed: %v", audit.Err)
		}
		committedCount := f.countStatus(commits, kv.StatusCommitted)
		f.requireTrue(committedCount == len(commits), "%d additions committed, expected %d", committedCount, len(commits))
	})
}
