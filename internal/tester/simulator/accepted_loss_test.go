package simulator

import "testing"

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
