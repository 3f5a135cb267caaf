package simulator

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/checker"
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
	lossy.RunFor(lossy.drawDuration(time.Second))
	// The replica that survives stops amid undecided transactions.
	lossy.startBurst(3 * maxBurstSize)
	lossy.RunFor(lossy.drawDuration(maxBurstSpread / 2))
	shard := keyspace.ShardID(random.IntN(config.Cluster.ShardCount))
	var resumedHistory format.RecoveryEpoch
	lossy.RunAcceptedLoss(shard, func() {
		resumedHistory = checked.GetRecoveryEpoch(shard)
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
	lossy.RunFor(settlingTime)
	lossy.deleteWorkloadRows()
	client := checked.AddClient(0)
	for _, transactionID := range checked.transactionIDs {
		checked.expectAnswers(client.GetOutcome(transactionID))
	}
	if checked.GetRecoveryEpoch(shard) > resumedHistory {
		return checked.checkHistoryWithoutReplay()
	}
	return checked.checkHistory()
}

// jumpedDeltaCountPattern matches a version whose delta count no workload reaches by additions.
var jumpedDeltaCountPattern = regexp.MustCompile(`\d\+\d{10,}`)

// checkHistoryWithoutReplay is for a run in which the absent replica discarded its files before the further disk had caught up.
// That begins another history, whose jump of the delta counts the checker's replay does not model.
func (r *run) checkHistoryWithoutReplay() error {
	if err := r.checkHistory(); r.Err() != nil {
		return err
	}
	result := checker.Check(r.history, checker.Options{WorkerCount: 1})
	if result.Verdict == checker.VerdictFail && !slices.ContainsFunc(result.Violations, func(violation checker.Violation) bool {
		return violation.Property != checker.PropertySerializability && violation.Property != checker.PropertyAtomicity ||
			!jumpedDeltaCountPattern.MatchString(violation.String())
	}) {
		return nil
	}
	return result.Err()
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
