package verify

import "time"

const (
	resolutionLimit = 10 * time.Second
	// minProbeCount probes are all on the isolated shard with a probability of at most 2^-minProbeCount.
	minProbeCount = 30
)

// checkResolution verifies that ResolveOutcome did not keep failing for resolutionLimit while all shards had a majority.
func (v *verifier) checkResolution(t *Transaction) {
	failing := Interval{Start: never}
	for _, call := range t.Calls {
		if call.Method == MethodResolve && !call.Status.IsFinal() && call.Start < t.getInterval().End {
			failing = Interval{min(failing.Start, call.Start), max(failing.End, call.Start)}
		}
	}
	if failing.Start == never {
		return
	}
	var longest time.Duration
	healTime := failing.Start
	for _, fault := range v.Faults {
		if !fault.KeepsMajorities && fault.overlapsInterval(failing) {
			longest, healTime = max(longest, fault.Start-healTime), fault.End
		}
	}
	longest = max(longest, failing.End-healTime)
	v.assertProperty(PropertyResolution, longest <= resolutionLimit, "%q stayed unknown for %v while all shards had a majority, within %s", t.ID, longest, failing.formatPeriod())
}

// checkIsolation verifies that probes, which write only their order row, commit while one shard is isolated.
func (v *verifier) checkIsolation() {
	for _, fault := range v.Faults {
		if !fault.IsolatesOneShard {
			continue
		}
		// The first half of the interval includes the injection.
		start := (fault.Start + fault.End) / 2
		var probeCount, commitCount int
		for _, t := range v.Transactions {
			if len(t.Deltas) == 0 && t.getHoldID() == "" && len(t.Calls) > 0 && t.Calls[0].Start > start && t.Calls[0].End < fault.End {
				if probeCount++; t.Calls[0].Status == StatusCommitted {
					commitCount++
				}
			}
		}
		if probeCount >= minProbeCount {
			v.assertProperty(PropertyIsolation, commitCount > 0, "none of %d probes committed during %+v", probeCount, fault)
		}
	}
}
