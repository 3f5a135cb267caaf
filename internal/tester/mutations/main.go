// Command plantedbugs shows that the tester can fail. It plants each of a list of bugs in the store,
// one at a time, and reports which tests catch it. The bugs exist only in temporary binaries.
//
//	go run ./internal/tester/mutations [-processes] [-verbose] [NAME...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// coresPerJob is the number of simulations that run at once for one bug.
const coresPerJob = 2

type settings struct {
	runCount, jobCount       int
	usesProcesses, isVerbose bool
}

func main() {
	var s settings
	flag.IntVar(&s.runCount, "runs", 3000, "the most simulator seeds for one bug")
	flag.IntVar(&s.jobCount, "jobs", max(runtime.GOMAXPROCS(0)/coresPerJob, 1), "bugs tested at once")
	flag.BoolVar(&s.usesProcesses, "processes", false, "also run every bug on a real cluster, for about 30 s each")
	flag.BoolVar(&s.isVerbose, "verbose", false, "print the output of each test that catches a bug")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := testBugs(ctx, &s, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "plantedbugs:", err)
		os.Exit(1)
	}
}

func selectBugs(names []string) ([]*mutation, error) {
	var selected []*mutation
	for index := range bugs {
		if len(names) == 0 || slices.Contains(names, bugs[index].name) {
			selected = append(selected, &bugs[index])
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(selected, func(b *mutation) bool { return b.name == name }) {
			return nil, fmt.Errorf("no bug is named %q; see internal/tester/mutations/bugs.go", name)
		}
	}
	return selected, nil
}

// trial is the test of one variant. The control has no bug, and shows that the detectors pass without one.
type trial struct {
	planted   *mutation
	detectors []*detector
	// report is complete once done is closed.
	report   strings.Builder
	isCaught bool
	err      error
	done     chan struct{}
}

func newTrials(selected []*mutation, s *settings) []*trial {
	control := &trial{done: make(chan struct{})}
	trials := []*trial{control}
	for _, planted := range selected {
		t := &trial{planted: planted, done: make(chan struct{})}
		if !planted.needsProcesses {
			t.detectors = []*detector{&simulatorDetector, &scenarioDetector}
		}
		if planted.needsProcesses || s.usesProcesses {
			t.detectors = append(t.detectors, &processDetector)
		}
		for _, d := range t.detectors {
			if !slices.Contains(control.detectors, d) {
				control.detectors = append(control.detectors, d)
			}
		}
		trials = append(trials, t)
	}
	return trials
}

func testBugs(ctx context.Context, s *settings, names []string) error {
	if s.runCount < 1 || s.jobCount < 1 {
		return fmt.Errorf("-runs is %d and -jobs is %d, expected at least 1", s.runCount, s.jobCount)
	}
	selected, err := selectBugs(names)
	if err != nil {
		return err
	}
	moduleRoot, err := findModuleRoot(ctx)
	if err != nil {
		return err
	}
	trials := newTrials(selected, s)
	go func() {
		var jobs errgroup.Group
		jobs.SetLimit(s.jobCount)
		for _, t := range trials {
			jobs.Go(func() error {
				defer close(t.done)
				t.err = t.run(ctx, moduleRoot, s)
				return nil
			})
		}
	}()
	return printTrials(ctx, trials)
}

func (t *trial) run(ctx context.Context, moduleRoot string, s *settings) (err error) {
	v, err := newVariant(moduleRoot, t.planted)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, v.remove()) }()
	for _, d := range t.detectors {
		found, err := d.run(ctx, v, s)
		if err != nil {
			return err
		}
		if found.summary == "" {
			continue
		}
		t.isCaught = true
		fmt.Fprintf(&t.report, "    %s: %s\n", d.name, found.summary)
		if s.isVerbose || t.planted == nil {
			fmt.Fprintf(&t.report, "\n%s\n", found.output)
		}
	}
	return nil
}

// getVerdict returns the heading of the trial's report, and whether the result is the expected one.
func (t *trial) getVerdict() (heading string, isExpected bool) {
	name := "control (no bug)"
	if t.planted != nil {
		name = fmt.Sprintf("%s (promise %d)", t.planted.name, t.planted.promise)
	}
	switch {
	case t.err != nil:
		return fmt.Sprintf("ERROR     %s: %v", name, t.err), false
	case t.planted == nil && t.isCaught:
		return "FAILED    " + name, false
	case t.planted == nil:
		return "passed    " + name, true
	case t.isCaught:
		return "caught    " + name, true
	}
	return "SURVIVED  " + name, false
}

// printTrials prints the trials in order, as they finish.
func printTrials(ctx context.Context, trials []*trial) error {
	unexpectedCount := 0
	for _, t := range trials {
		<-t.done
		if ctx.Err() != nil {
			continue
		}
		heading, isExpected := t.getVerdict()
		fmt.Printf("%s\n%s", heading, t.report.String())
		if !isExpected {
			unexpectedCount++
		}
	}
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted")
	case unexpectedCount > 0:
		return fmt.Errorf("%d of %d trials had an unexpected result", unexpectedCount, len(trials))
	}
	fmt.Printf("\nall %d bugs were caught\n", len(trials)-1)
	return nil
}
