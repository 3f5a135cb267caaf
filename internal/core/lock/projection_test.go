package lock

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

// Under an exclusive lock each evaluation of a bit operation copies the row, so the allocations count the evaluations.
func TestChoicesEvaluateEarlierStepsOnce(t *testing.T) {
	const exactCount = 200
	operations := []kv.Operation{kv.CheckExists(coachKeys[0])}
	for unit := range exactCount {
		operations = append(operations, kv.ClaimUnits(coachKeys[0], 8, 1, []int{unit}))
	}
	operations = append(operations, slices.Repeat([]kv.Operation{claimSeats(1)}, kv.MaxSelectionCount)...)
	f, _ := newTrainFixture(1000)
	allocationCount := testing.AllocsPerRun(1, func() {
		r := f.prepareTrainRequest(1, operations...)
		expectVerdict(t, Granted, r)
		if bits := r.Steps[len(r.Steps)-1].GetBits(); !slices.Equal(bits.GetUnits(), []int{exactCount + kv.MaxSelectionCount - 1}) {
			t.Errorf("the last choice has units %v, expected the first after all earlier steps", bits.GetUnits())
		}
		f.abortRequest(r)
	})
	if maxCount := 4 * len(operations); int(allocationCount) > maxCount {
		t.Errorf("%v allocations for %d operations, expected at most %d", allocationCount, len(operations), maxCount)
	}
}

func TestContentionScoreKeepsNoLargeValue(t *testing.T) {
	f, _ := newTrainFixture(kv.MaxBitRowBytes)
	first, second := f.prepareTrainRequest(1, claimSeats(1)), f.prepareTrainRequest(2, claimSeats(1))
	f.abortRequest(first)
	f.abortRequest(second)
	entry, _ := f.findEntry(coachKeys[0])
	if entry == nil || cap(entry.valueBuffer)+len(entry.row.Value) > 0 || entry.extension != nil {
		t.Fatalf("the entry of the contended key is %+v, expected one without its value", entry)
	}
	expectSelection(t, f.prepareTrainRequest(3, claimSeats(1)), coachKeys[0], 0)
}
