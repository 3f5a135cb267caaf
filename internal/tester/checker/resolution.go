package checker

import (
	"fmt"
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

// checkResolutionTime measures for how long ResolveOutcome was retried while no fault was active.
func (t *transactionCalls) checkResolutionTime() {
	var longest time.Duration
	var polling history.Interval
	isPolled := false
	for index := range t.calls {
		call := &t.calls[index]
		if call.Kind != history.KindResolveOutcome {
			continue
		}
		if !isPolled || call.Invoked > polling.Completed+maxPollingGap {
			polling = call.Interval
		}
		polling.Completed, isPolled = max(polling.Completed, call.Completed), true
		waiting := polling
		if t.final != nil {
			waiting.Completed = min(waiting.Completed, t.final.Completed)
		}
		longest = max(longest, getLongestHealthyPeriod(t.metadata.Faults, waiting))
	}
	if !isPolled {
		return
	}
	t.checkedCounts[PropertyResolution]++
	t.maxResolveAfterHeal = max(t.maxResolveAfterHeal, longest)
	if longest > MaxResolveAfterHeal {
		t.reportCalls(PropertyResolution, fmt.Sprintf("stayed unresolved for %v without a fault, the limit is %v", longest, MaxResolveAfterHeal))
	}
}

// getLongestHealthyPeriod returns the longest part of interval that overlaps no fault.
func getLongestHealthyPeriod(faults []history.Fault, interval history.Interval) time.Duration {
	longest := getHealthyPeriod(faults, interval.Invoked, interval.Completed)
	for index := range faults {
		if healed := faults[index].End; healed > interval.Invoked && healed < interval.Completed {
			longest = max(longest, getHealthyPeriod(faults, healed, interval.Completed))
		}
	}
	return longest
}

// getHealthyPeriod returns the time from start to the next fault, or to end if that is earlier.
func getHealthyPeriod(faults []history.Fault, start, end time.Duration) time.Duration {
	for index := range faults {
		if fault := &faults[index]; fault.Kind != ClockSkewKind && fault.End > start {
			end = min(end, fault.Start)
		}
	}
	return max(end-start, 0)
}
