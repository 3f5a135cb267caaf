// Command groupmodel is an explicit-state model of the grouped prepares that journal/grouped-prepares.md designs. It shares no
// code with the store. It exits with 1 if the protocol violates an invariant, or if a mutation violates none.
//
//	go run ./internal/tester/groupmodel [-traces] [-jobs N]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

var (
	onFirst, onBoth = attemptPlan{participants: 0b01}, attemptPlan{participants: 0b11}
	onOtherRow      = attemptPlan{participants: 0b01, row: 1}
)

var scenarios = []*scenario{
	{name: "recovery", attempts: []attemptPlan{onFirst, onFirst}, unitCount: 2, maxLeaderChangeCount: 1, hasAborts: true},
	{name: "duplicates", attempts: []attemptPlan{onFirst}, unitCount: 3, maxDuplicateCount: 2, maxLeaderChangeCount: 1, hasBranches: true, hasAborts: true},
	{name: "partial-decisions", attempts: []attemptPlan{onBoth, onFirst}, unitCount: 2, hasAborts: true},
	{name: "last-unit", attempts: []attemptPlan{onFirst, onFirst}, unitCount: 1, maxDuplicateCount: 1, hasBranches: true, hasAborts: true},
	{name: "timestamps", attempts: []attemptPlan{onFirst, onOtherRow}, unitCount: 1, hasCut: true, hasExclusiveLock: true},
	{name: "two-participants", attempts: []attemptPlan{onBoth, onFirst}, unitCount: 2, maxDuplicateCount: 1, maxLeaderChangeCount: 1, hasAborts: true, isLarge: true},
	{name: "two-leader-changes", attempts: []attemptPlan{onFirst, onFirst}, unitCount: 2, maxDuplicateCount: 1, maxLeaderChangeCount: 2, hasBranches: true, hasAborts: true, isLarge: true},
	{name: "three-members", attempts: []attemptPlan{onFirst, onFirst, onFirst}, unitCount: 2, maxLeaderChangeCount: 1, hasAborts: true, isLarge: true},
	{name: "cut-with-faults", attempts: []attemptPlan{onFirst, onOtherRow}, unitCount: 2, maxLeaderChangeCount: 1, hasCut: true, hasExclusiveLock: true, isLarge: true},
}

func formatTrace(r result) string { return "\n    " + strings.Join(r.trace, "\n    ") }

// checkScenario fails if the protocol has a violation, or if nothing commits.
func checkScenario(c *scenario) (report string, err error) {
	switch r := newModel(c, noMutation).searchStates(); {
	case r.violation != noViolation:
		return "", fmt.Errorf("scenario %s: %v, after:%s", c.name, r.violation, formatTrace(r))
	case r.commitCount == 0:
		return "", fmt.Errorf("scenario %s: none of %d states has an applied commit", c.name, r.stateCount)
	default:
		return fmt.Sprintf("%-20s %9d states: %d with an applied commit, %d with a partly decided group, %d with a surplus holder",
			c.name, r.stateCount, r.commitCount, r.partialGroupCount, r.surplusMemberCount), nil
	}
}

// detectMutation fails unless the scenario of the mutation finds a violation.
func detectMutation(mutation mutation, includesTrace bool) (report string, err error) {
	name, scenarioName := mutations[mutation].name, mutations[mutation].scenarioName
	c := scenarios[slices.IndexFunc(scenarios, func(c *scenario) bool { return c.name == scenarioName })]
	r := newModel(c, mutation).searchStates()
	if r.violation == noViolation {
		return "", fmt.Errorf("mutation %s has no violation in the %d states of scenario %s", name, r.stateCount, scenarioName)
	}
	if report = fmt.Sprintf("%-38s %v", name, r.violation); includesTrace {
		report += formatTrace(r)
	}
	return report, nil
}

func main() {
	printsTraces := flag.Bool("traces", false, "print the counterexample of each mutation")
	jobCount := flag.Int("jobs", 4, "concurrent searches")
	flag.Parse()
	reports := make([]string, len(scenarios)+int(mutationCount)-1)
	errs := make([]error, len(reports))
	var jobs errgroup.Group
	jobs.SetLimit(max(*jobCount, 1))
	for index := range reports {
		jobs.Go(func() error {
			if index < len(scenarios) {
				reports[index], errs[index] = checkScenario(scenarios[index])
			} else {
				reports[index], errs[index] = detectMutation(mutation(index-len(scenarios)+1), *printsTraces)
			}
			return nil
		})
	}
	err := errors.Join(jobs.Wait(), errors.Join(errs...))
	fmt.Println(strings.Join(reports, "\n"))
	if err != nil {
		fmt.Fprintln(os.Stderr, "groupmodel:", err)
		os.Exit(1)
	}
}
