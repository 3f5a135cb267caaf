package runner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/kv"
)

func TestPhasesSeparateTypicalAndSlowestCommits(t *testing.T) {
	slow := kv.Explanation{Lock: 400 * time.Millisecond, Vote: 10 * time.Millisecond, Coordinator: 7}
	samples := []phaseSample{newPhaseSample(3*time.Second, 3*time.Second+415*time.Millisecond, &slow)}
	for len(samples) < minPhaseSampleCount {
		if phases := computePhases(samples); phases != nil {
			t.Fatalf("%d samples have the phases %+v, expected none", len(samples), phases)
		}
		typical := kv.Explanation{Client: 2 * time.Millisecond, Admission: 3 * time.Millisecond, Vote: 8 * time.Millisecond, Decision: 6 * time.Millisecond}
		samples = append(samples, newPhaseSample(0, 20*time.Millisecond, &typical))
	}
	phases := computePhases(samples)
	expected := []report.Phase{
		{Name: "generator", TypicalMS: 1, SlowestMS: 5}, {Name: "client", TypicalMS: 2}, {Name: "admission", TypicalMS: 3},
		{Name: "lock", SlowestMS: 400}, {Name: "vote", TypicalMS: 8, SlowestMS: 10}, {Name: "decision", TypicalMS: 6},
	}
	if !slices.Equal(phases.Means, expected) {
		t.Errorf("means are %+v, expected %+v", phases.Means, expected)
	}
	if !maps.Equal(phases.SlowestByCoordinator, map[int]int{7: 1}) || !maps.Equal(phases.SlowestBySecond, map[int]int{3: 1}) {
		t.Errorf("the slowest are at the coordinators %v in the seconds %v, expected one at shard 7 in second 3", phases.SlowestByCoordinator, phases.SlowestBySecond)
	}
}
