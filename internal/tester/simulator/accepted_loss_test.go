package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

func TestSeedsPassAfterAnAcceptedLoss(t *testing.T) {
	const runCount = 100
	totals, failures := RunSeeds(t.Context(), Batch{FirstSeed: firstLossSeed, RunCount: runCount})
	for _, failure := range failures {
		t.Errorf("repeat with: puckett simulate --seed %d --trace\n%v", failure.Seed, failure.Err)
	}
	if totals.CommitCount < runCount {
		t.Errorf("totals are %+v, expected %d runs with commits", totals, runCount)
	}
}

func TestSeedsPassWithAnAcceptedLossDuringTheWorkload(t *testing.T) {
	runCustomSeeds(t, runLossDuringWorkload)
}

func TestSeedsPassWithAnAcceptedLossDuringMigrations(t *testing.T) {
	runCustomSeeds(t, func(config Config, random *rand.Rand) error {
		config.HasMigrations, config.Cluster.StartsOnPreviousBuild = true, false
		return runLossDuringWorkload(config, random)
	})
}

// runLossDuringWorkload runs two workloads with disjoint keys. The first spans the loss, so its history is not checked, but
// its IDs must resolve and its locks must end. The second starts when the shard resumes, before the absent replica
// returns and a further disk is lost, and must pass the checker.
func runLossDuringWorkload(config Config, random *rand.Rand) error {
	const maxBurstInterval, maxBurstSize = 600 * time.Millisecond, 8
	// A scan or backup would have the rows of the other workload.
	pointKinds := []callKind{(*workload).readKeys, (*workload).readKeys, (*workload).readBounds, (*workload).repeatTransaction, (*workload).queryOutcome}
	checked := newCustomRun(NewScenario(config), random, slices.Concat(writeKinds, pointKinds)...)
	// The seed is part of each key, and of the seed of each session.
	config.Cluster.Seed++
	lossy := newCustomRun(attachScenario(checked.Cluster, config), random, slices.Concat(writeKinds, otherKinds)...)
	lossy.workload.idPrefix = "lossy-"
	if random.IntN(2) == 0 {
		lossy.enableHolds()
	}
	lossy.AwaitReadiness()
	lossy.expectAnswers(lossy.workload.loadRows(lossy.AddClient(0)))
	lossy.repeatUntilHealing(maxBurstInterval, func() { lossy.startBurst(maxBurstSize) })
	// RunAcceptedLoss needs its shard to exist throughout.
	finishMigrations := lossy.scheduleGoals(config.Cluster.ShardCount)
	lossy.RunFor(lossy.drawDuration(time.Second))
	// The replica that survives stops amid undecided transactions.
	lossy.startBurst(3 * maxBurstSize)
	lossy.RunFor(lossy.drawDuration(maxBurstSpread / 2))
	shard := keyspace.ShardID(random.IntN(config.Cluster.ShardCount))
	lossy.RunAcceptedLoss(shard, func() {
		loader := checked.AddClient(0)
		checked.pollCluster(func() error {
			load := checked.workload.loadRows(loader)
			if checked.AwaitCalls(load); load.Outcome.Status != kv.StatusCommitted {
				return fmt.Errorf("liveness: after the shard has resumed, the load has the outcome %+v, expected a commit", load.Outcome)
			}
			return nil
		})
		checked.repeatUntilHealing(maxBurstInterval, func() { checked.startBurst(maxBurstSize) })
	})
	lossy.isHealing, checked.isHealing = true, true
	checked.RunFor(maxBurstSpread)
	checked.recoverFromFaults()
	for _, client := range lossy.clients {
		lossy.AwaitCalls(slices.Clone(client.pending)...)
	}
	lossy.recoverFromFaults()
	finishMigrations()
	lossy.RunFor(settlingTime)
	lossy.deleteWorkloadRows()
	client := checked.AddClient(0)
	for _, transactionID := range checked.transactionIDs {
		checked.expectAnswers(client.GetOutcome(transactionID))
	}
	return checked.checkHistory()
}

// deleteWorkloadRows deletes each row that r.workload can have written.
func (r *run) deleteWorkloadRows() {
	var operations []kv.Operation
	for _, prefix := range []string{walletPrefix, stockPrefix, listPrefix, mixedPrefix} {
		for _, key := range r.workload.listKeys(prefix) {
			operations = append(operations, kv.Delete(key))
		}
	}
	for _, transaction := range r.workload.transactions {
		operations = append(operations, kv.Delete("order/{"+transaction.id+"}"))
	}
	client := r.AddClient(0)
	client.Timeout = recoveryTimeout
	for batch := range slices.Chunk(operations, 100) {
		r.expectAnswers(r.workload.startCommit(client, batch...))
	}
}
