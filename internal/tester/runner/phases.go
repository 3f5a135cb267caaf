package runner

import (
	"cmp"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// explainInterval is the number of a worker's commits for each one that requests a kv.Explanation.
	explainInterval = 256
	// minPhaseSampleCount gives the slowest 1% at least one sample.
	minPhaseSampleCount = 100
)

// phaseNames are the consecutive phases of a commit: the generator's lag, and the stages of a kv.Explanation.
var phaseNames = [...]string{"generator", "client", "admission", "lock", "vote", "decision"}

// phaseSample is one explained commit. durations follows phaseNames.
type phaseSample struct {
	arrival, latency time.Duration
	durations        [len(phaseNames)]time.Duration
	coordinator      int
}

// shouldExplain selects the scheduled commits that become samples.
func (w *worker) shouldExplain(c *call) bool {
	if c.role != roleScheduled || !w.commitsThroughSDK {
		return false
	}
	w.scheduledCommitCount++
	return w.scheduledCommitCount%explainInterval == 0
}

// takePhaseSample moves the explanation of an answered call, if it has one, to the worker's samples.
func (w *worker) takePhaseSample(c *call) {
	if explanation := c.outcome.Explanation; explanation != nil {
		w.phaseSamples, c.outcome.Explanation = append(w.phaseSamples, newPhaseSample(c.dueTime, c.interval.Completed, explanation)), nil
	}
}

func newPhaseSample(arrival, answerTime time.Duration, explanation *kv.Explanation) phaseSample {
	latency := answerTime - arrival
	return phaseSample{arrival: arrival, latency: latency, coordinator: explanation.Coordinator, durations: [...]time.Duration{
		latency - explanation.GetTotal(), explanation.Client, explanation.Admission, explanation.Lock, explanation.Vote, explanation.Decision,
	}}
}

// computePhases sorts samples. It returns nil for fewer than minPhaseSampleCount.
func computePhases(samples []phaseSample) *report.Phases {
	count := len(samples)
	if count < minPhaseSampleCount {
		return nil
	}
	slices.SortFunc(samples, func(a, b phaseSample) int { return cmp.Compare(a.latency, b.latency) })
	typical, slowest := samples[count*45/100:count*55/100], samples[count-count/100:]
	phases := &report.Phases{SampleCount: count, SlowestByCoordinator: map[int]int{}, SlowestBySecond: map[int]int{}}
	for index, name := range phaseNames {
		phases.Means = append(phases.Means, report.Phase{Name: name, TypicalMS: computeMeanMS(typical, index), SlowestMS: computeMeanMS(slowest, index)})
	}
	for index := range slowest {
		phases.SlowestByCoordinator[slowest[index].coordinator]++
		phases.SlowestBySecond[int(slowest[index].arrival/time.Second)]++
	}
	return phases
}

func computeMeanMS(samples []phaseSample, phaseIndex int) float64 {
	var total time.Duration
	for index := range samples {
		total += samples[index].durations[phaseIndex]
	}
	return report.ToMilliseconds(total / time.Duration(len(samples)))
}
