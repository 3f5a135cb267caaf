package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

// maxViolationsPerProperty limits the counterexamples that are kept. All violations are counted.
const maxViolationsPerProperty = 3

// totals are the sums and maxima that a worker accumulates.
type totals struct {
	checkedCounts, violationCounts [propertyCount]int64
	// skippedCounts has the comparisons that an earlier violation on the same key, or the lag of the generator, prevented.
	skippedCounts [propertyCount]int64

	operationCount, finalRowCount                  int64
	committedCount, rejectedCount, unresolvedCount int64
	maxResolveAfterHeal                            time.Duration
	// initialAssets is relative to the total of the initial ranges.
	initialAssets, inflowAssets, finalAssets history.Assets
}

// findings are the conclusions of one worker.
type findings struct {
	totals
	// violations has the earliest of each property, in order.
	violations [propertyCount][]Violation
}

// reportViolation counts a violation, and keeps it if it is among the earliest. It calls getEvidence only then.
func (f *findings) reportViolation(property Property, interval history.Interval, summary string, getEvidence func() []string) {
	f.violationCounts[property]++
	violation := Violation{
		Property: property, Promise: propertyDefinitions[property].promise,
		Summary: summary, Start: interval.Invoked, End: interval.Completed,
	}
	kept := f.violations[property]
	index, _ := slices.BinarySearchFunc(kept, violation, compareViolations)
	if index == maxViolationsPerProperty {
		return
	}
	if getEvidence != nil {
		violation.Evidence = getEvidence()
	}
	f.violations[property] = slices.Insert(kept, index, violation)[:min(len(kept)+1, maxViolationsPerProperty)]
}

// reportFinal reports a violation that shows only after the run.
func (f *findings) reportFinal(property Property, format string, arguments ...any) {
	f.reportViolation(property, history.Interval{Invoked: endOfTime, Completed: endOfTime}, fmt.Sprintf(format, arguments...), nil)
}

// realTimeRelation relates a call of a cycle to the next one by real time.
const realTimeRelation = "completed before the invocation of"

// reportCycle reports every call of a cycle, each with its relation to the next.
func (f *findings) reportCycle(property Property, interval history.Interval, descriptions, relations []string) {
	f.reportViolation(property, interval, fmt.Sprintf("%d calls depend on each other in a cycle", len(descriptions)), func() (lines []string) {
		for index, description := range descriptions {
			lines = append(lines, fmt.Sprintf("(%d) %s; it %s (%d)", index+1, description, relations[index], (index+1)%len(descriptions)+1))
		}
		return lines
	})
}

func compareViolations(a, b Violation) int {
	return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.Property, b.Property), cmp.Compare(a.Summary, b.Summary))
}

func (c *check) sumTotals() totals {
	var sum totals
	for _, initial := range c.initialRanges {
		sum.initialAssets.Add(initial.assets, int64(initial.pattern.KeyCount))
	}
	for _, w := range c.workers {
		for property := range propertyCount {
			sum.checkedCounts[property] += w.checkedCounts[property]
			sum.skippedCounts[property] += w.skippedCounts[property]
			sum.violationCounts[property] += w.violationCounts[property]
		}
		sum.operationCount += w.operationCount
		sum.finalRowCount += w.finalRowCount
		sum.committedCount += w.committedCount
		sum.rejectedCount += w.rejectedCount
		sum.unresolvedCount += w.unresolvedCount
		sum.maxResolveAfterHeal = max(sum.maxResolveAfterHeal, w.maxResolveAfterHeal)
		sum.initialAssets.Add(w.initialAssets, 1)
		sum.inflowAssets.Add(w.inflowAssets, 1)
		sum.finalAssets.Add(w.finalAssets, 1)
	}
	return sum
}

func (c *check) buildResult() *Result {
	sum := c.sumTotals()
	result := &Result{
		Verdict: VerdictPass, InconclusiveReasons: c.inconclusiveReasons,
		OperationCount: sum.operationCount, FinalRowCount: sum.finalRowCount,
		CommittedCount: sum.committedCount, RejectedCount: sum.rejectedCount,
		BacktrackCount: c.totalBacktrackCount, MaxResolveAfterHeal: sum.maxResolveAfterHeal,
		InitialAssets: sum.initialAssets, InflowAssets: sum.inflowAssets, FinalAssets: sum.finalAssets,
	}
	for property := range propertyCount {
		result.Properties = append(result.Properties, sum.buildPropertyResult(property))
		result.Violations = append(result.Violations, c.getEarliestViolations(property)...)
	}
	slices.SortStableFunc(result.Violations, compareViolations)
	switch {
	case len(result.Violations) > 0:
		result.Verdict = VerdictFail
	case len(result.InconclusiveReasons) > 0:
		result.Verdict = VerdictInconclusive
	}
	return result
}

func (t *totals) buildPropertyResult(property Property) PropertyResult {
	definition := propertyDefinitions[property]
	result := PropertyResult{
		Property: property, Promise: definition.promise, Description: definition.description, Verdict: VerdictPass,
		CheckedCount: max(t.checkedCounts[property], t.violationCounts[property]), ViolationCount: t.violationCounts[property],
		SkippedCount: t.skippedCounts[property],
	}
	// An unresolved ID prevents the replay.
	needsAllOutcomes := property == PropertyResolution || property == PropertySerializability || property == PropertyAtomicity
	switch {
	case result.ViolationCount > 0:
		result.Verdict = VerdictFail
	case result.SkippedCount > 0, needsAllOutcomes && t.unresolvedCount > 0:
		result.Verdict = VerdictInconclusive
	case result.CheckedCount == 0:
		result.Verdict = VerdictNotExercised
	}
	return result
}

func (c *check) getEarliestViolations(property Property) []Violation {
	var violations []Violation
	for _, w := range c.workers {
		violations = append(violations, w.violations[property]...)
	}
	slices.SortFunc(violations, compareViolations)
	violations = violations[:min(len(violations), maxViolationsPerProperty)]
	for index := range violations {
		violation := &violations[index]
		for _, fault := range c.metadata.Faults {
			if fault.Start <= violation.End && violation.Start <= fault.End {
				violation.ActiveFaults = append(violation.ActiveFaults, describeFault(fault))
			}
		}
	}
	return violations
}
