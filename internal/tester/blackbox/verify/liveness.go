package verify

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	resolutionLimit = 10 * time.Second
	// minProbeCount probes are all on the isolated shard with a probability of at most 2^-minProbeCount.
	minProbeCount = 30
	// slotCount is the number of hash slots, of which each shard owns an equal range.
	slotCount = 4096
)

// checkResolution verifies that ResolveOutcome did not keep failing for resolutionLimit while the shards of t had majorities.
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
		if !fault.KeepsMajorities && fault.overlapsInterval(failing) && (fault.Shard == nil || v.usesShard(t, *fault.Shard)) {
			longest, healTime = max(longest, fault.Start-healTime), fault.End
		}
	}
	longest = max(longest, failing.End-healTime)
	v.assertProperty(PropertyResolution, longest <= resolutionLimit, "%q stayed unknown for %v while its shards had majorities, within %s", t.ID, longest, failing.formatPeriod())
}

// usesShard reports whether shard has the ID of t, its hold or one of its rows.
func (v *verifier) usesShard(t *Transaction, shard int) bool {
	// Only an order key can have a tag, which is its ID.
	hashedTexts := append(slices.Collect(maps.Keys(t.Deltas)), t.ID, cmp.Or(t.getHoldID(), t.ID))
	if !strings.Contains(t.OrderKey, "{") {
		hashedTexts = append(hashedTexts, t.OrderKey)
	}
	return slices.ContainsFunc(hashedTexts, func(text string) bool {
		return int(xxhash.Sum64String(text)%slotCount)*v.ShardCount/slotCount == shard
	})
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
