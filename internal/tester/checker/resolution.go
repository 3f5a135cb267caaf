package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

const (
	// MaxResolveAfterHeal is the promised time from healing to the resolution of an unknown outcome.
	MaxResolveAfterHeal = 10 * time.Second
	// maxPollingGap is the longest pause between two ResolveOutcome calls that counts as waiting for
	// the store. A longer pause is the client's choice.
	maxPollingGap = time.Second
	// ClockSkewKind is the history.Fault.Kind that must not delay resolution.
	ClockSkewKind = "clock_skew"
)

// checkResolutionTime measures for how long ResolveOutcome was retried while the shards of the ID were reachable.
// An ID that was retried only during their outage is no evidence for the limit.
func (t *transactionCalls) checkResolutionTime() {
	var longest time.Duration
	var polling history.Interval
	var excused []history.Interval
	isPolled := false
	for index := range t.calls {
		call := &t.calls[index]
		if call.Kind != history.KindResolveOutcome {
			continue
		}
		if !isPolled {
			excused = t.listExcusedPeriods()
		}
		if !isPolled || call.Invoked > polling.Completed+maxPollingGap {
			polling = call.Interval
		}
		polling.Completed, isPolled = max(polling.Completed, call.Completed), true
		waiting := polling
		if t.final != nil {
			waiting.Completed = min(waiting.Completed, t.final.Completed)
		}
		longest = max(longest, getLongestHealthyPeriod(excused, waiting))
	}
	if longest == 0 {
		return
	}
	t.checkedCounts[PropertyResolution]++
	t.maxResolveAfterHeal = max(t.maxResolveAfterHeal, longest)
	switch {
	case longest > MaxResolveAfterHeal+t.metadata.MaxGeneratorLag:
		t.reportCalls(PropertyResolution, fmt.Sprintf("stayed unresolved for %v while its shards were reachable, the limit is %v", longest, MaxResolveAfterHeal))
	case longest > MaxResolveAfterHeal:
		t.skippedCounts[PropertyResolution]++
	}
}

// listExcusedPeriods returns the periods in which a fault left the shard of the ID, or that of one of its keys,
// without a reachable majority. A fault whose effect the history does not record counts in full.
func (t *transactionCalls) listExcusedPeriods() (periods []history.Interval) {
	var outages []history.Outage
	if t.metadata.ShardCount > 0 {
		shards := t.collectShards(t.calls...)
		outages = slices.DeleteFunc(slices.Clone(t.metadata.Outages), func(outage history.Outage) bool { return !outage.AffectsShards(shards) })
	}
	for _, fault := range t.metadata.Faults {
		switch {
		case fault.Kind == ClockSkewKind:
		case t.metadata.ShardCount == 0 || len(fault.Nodes) == 0:
			periods = append(periods, history.Interval{Invoked: fault.Start, Completed: fault.End})
		default:
			// An outage includes the restart of the nodes, which is part of the time after healing.
			for _, outage := range outages {
				if start, end := max(fault.Start, outage.Start), min(fault.End, outage.End); start < end {
					periods = append(periods, history.Interval{Invoked: start, Completed: end})
				}
			}
		}
	}
	return periods
}

// getLongestHealthyPeriod returns the longest part of interval that overlaps none of excused.
func getLongestHealthyPeriod(excused []history.Interval, interval history.Interval) time.Duration {
	longest := getHealthyPeriod(excused, interval.Invoked, interval.Completed)
	for _, period := range excused {
		if healed := period.Completed; healed > interval.Invoked && healed < interval.Completed {
			longest = max(longest, getHealthyPeriod(excused, healed, interval.Completed))
		}
	}
	return longest
}

// getHealthyPeriod returns the time from start to the next of excused, or to end if that is earlier.
func getHealthyPeriod(excused []history.Interval, start, end time.Duration) time.Duration {
	for _, period := range excused {
		if period.Completed > start {
			end = min(end, period.Invoked)
		}
	}
	return max(end-start, 0)
}
