package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

const replicasPerShard = 3

// checkConservation compares the totals of the final rows with those of the initial rows and the
// committed inflow. It does not depend on the replay.
func (w *worker) checkConservation() {
	if !w.metadata.HasAssets {
		return
	}
	sum := w.sumTotals()
	w.compareTotals("seats", sum.initialAssets.Seats, sum.inflowAssets.Seats, sum.finalAssets.Seats)
	w.compareTotals("money", sum.initialAssets.Money, sum.inflowAssets.Money, sum.finalAssets.Money)
	w.checkSnapshotTotals(sum.initialAssets)
}

func (w *worker) compareTotals(name string, initial, inflow, final int64) {
	w.checkedCounts[PropertyConservation]++
	if expected := initial + inflow; final != expected {
		w.reportFinal(PropertyConservation, "the final total of %s is %d, which is %+d from the initial %d plus the committed inflow of %d", name, final, final-expected, initial, inflow)
	}
}

// checkAudits verifies that idle replicas hold no transaction state and agree with each other.
func (w *worker) checkAudits() {
	shardAudits := make(map[int][]history.Audit)
	// Without the final state no replica is audited, and checkCompleteness reports that.
	if w.metadata.HasFinalState {
		for shard := range cmp.Or(w.metadata.FinalShardCount, w.metadata.ShardCount) {
			shardAudits[shard] = nil
		}
	}
	for _, audit := range w.metadata.Audits {
		shardAudits[audit.Shard] = append(shardAudits[audit.Shard], audit)
		w.checkedCounts[PropertyLockRelease]++
		if audit.LockCount != 0 || audit.PreparedCount != 0 || audit.DecisionCount != 0 {
			w.reportFinal(PropertyLockRelease, "idle node %d.%d has %d locks, %d prepared transactions and %d unacknowledged decisions",
				audit.Shard, audit.Replica, audit.LockCount, audit.PreparedCount, audit.DecisionCount)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(shardAudits)) {
		audits := shardAudits[shard]
		if len(audits) < replicasPerShard {
			w.addInconclusiveReason("only %d of the %d replicas of shard %d were audited", len(audits), replicasPerShard, shard)
		}
		for _, audit := range audits[min(1, len(audits)):] {
			w.checkedCounts[PropertyReplicaAgreement]++
			if first := audits[0]; audit.Digest != first.Digest {
				w.reportFinal(PropertyReplicaAgreement, "node %d.%d has digest %s at applied index %d, but node %d.%d has %s at %d",
					shard, first.Replica, first.Digest, first.AppliedIndex, shard, audit.Replica, audit.Digest, audit.AppliedIndex)
			}
		}
	}
}
