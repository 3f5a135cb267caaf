// Command mutations shows that the tester can fail. It activates each of a list of mutations in the store,
// one at a time, and reports which tests detect it. The mutations exist only in temporary binaries, which have the build tag "mutation".
//
//	go run ./internal/tester/mutations [-all] [-processes] [-verbose] [NAME...]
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
	"time"

	"golang.org/x/sync/errgroup"
)

// coresPerJob is the number of simulations that run at once for one mutation.
const coresPerJob = 2

// maxControlRunCount limits the seeds of the control, which no failure ends early.
const maxControlRunCount = 3000

type settings struct {
	runCount, jobCount       int
	usesProcesses, isVerbose bool
	runsAllDetectors         bool
	// test is that of a trial's mutation.
	test string
}

func main() {
	var s settings
	flag.IntVar(&s.runCount, "runs", 12000, "the most simulator seeds for one mutation")
	flag.IntVar(&s.jobCount, "jobs", max(runtime.GOMAXPROCS(0)/coresPerJob, 1), "mutations tested at once")
	flag.BoolVar(&s.usesProcesses, "processes", false, "also run every mutation on a real cluster, for about 30 s each")
	flag.BoolVar(&s.runsAllDetectors, "all", false, "continue after the first test that detects a mutation, as -processes does")
	flag.BoolVar(&s.isVerbose, "verbose", false, "print the output of each test that detects a mutation")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := testMutations(ctx, &s, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutations:", err)
		os.Exit(1)
	}
}

func selectMutations(names []string) ([]*definition, error) {
	var selected []*definition
	for index := range allMutations {
		if len(names) == 0 || slices.Contains(names, allMutations[index].name) {
			selected = append(selected, &allMutations[index])
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(selected, func(m *definition) bool { return m.name == name }) {
			return nil, fmt.Errorf("no mutation is named %q; see internal/tester/mutations/*_mutations.go", name)
		}
	}
	return selected, nil
}

// trial is the test of one mutation. A control has no mutation, and shows that its one detector passes without one.
type trial struct {
	mutation   *definition
	detectors  []*detector
	report     strings.Builder
	isDetected bool
	err        error
	duration   time.Duration
}

// newTrials returns the controls first, since no failure ends them early.
func newTrials(selected []*definition, s *settings) []*trial {
	var controls, trials []*trial
	hasControl := map[*detector]bool{}
	for _, m := range selected {
		t := &trial{mutation: m, detectors: m.getDetectors()}
		if s.usesProcesses && !slices.Contains(t.detectors, processDetector) {
			t.detectors = append(slices.Clip(t.detectors), processDetector)
		}
		for _, d := range t.detectors {
			if !hasControl[d] {
				hasControl[d] = true
				controls = append(controls, &trial{detectors: []*detector{d}})
			}
		}
		trials = append(trials, t)
	}
	return append(controls, trials...)
}

func testMutations(ctx context.Context, s *settings, names []string) (err error) {
	if s.runCount < 1 || s.jobCount < 1 {
		return fmt.Errorf("-runs is %d and -jobs is %d, expected at least 1", s.runCount, s.jobCount)
	}
	selected, err := selectMutations(names)
	if err != nil {
		return err
	}
	moduleRoot, err := findModuleRoot(ctx)
	if err != nil {
		return err
	}
	b, err := newBuilder(moduleRoot)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.remove()) }()
	trials := newTrials(selected, s)
	finished := make(chan *trial)
	go func() {
		var jobs errgroup.Group
		jobs.SetLimit(s.jobCount)
		for _, t := range trials {
			jobs.Go(func() error {
				startTime := time.Now()
				t.err = t.run(ctx, b, s)
				t.duration = time.Since(startTime)
				finished <- t
				return nil
			})
		}
	}()
	if err := printTrials(ctx, finished, len(trials)); err != nil {
		return err
	}
	fmt.Printf("\nall %d mutations were detected\n", len(selected))
	return nil
}

func (t *trial) run(ctx context.Context, b *builder, s *settings) error {
	name := ""
	if s = new(*s); t.mutation != nil {
		name, s.test = t.mutation.name, t.mutation.test
	} else {
		s.runCount = min(s.runCount, maxControlRunCount)
	}
	for _, d := range t.detectors {
		found, err := d.run(ctx, b, name, s)
		if err != nil {
			return err
		}
		if found.summary == "" {
			continue
		}
		t.isDetected = true
		fmt.Fprintf(&t.report, "    %s: %s\n", d.name, found.summary)
		if s.isVerbose || t.mutation == nil {
			fmt.Fprintf(&t.report, "\n%s\n", found.output)
		}
		if !s.runsAllDetectors && !s.usesProcesses {
			break
		}
	}
	return nil
}

// getVerdict returns the heading of the trial's report, and whether the result is the expected one.
func (t *trial) getVerdict() (heading string, isExpected bool) {
	name := "control of " + t.detectors[0].name
	if t.mutation != nil {
		name = fmt.Sprintf("%s (promise %d)", t.mutation.name, t.mutation.promise)
	}
	switch {
	case t.err != nil:
		return fmt.Sprintf("ERROR     %s: %v", name, t.err), false
	case t.mutation == nil && t.isDetected:
		return "FAILED    " + name, false
	case t.mutation == nil:
		return "passed    " + name, true
	case t.isDetected:
		return "detected  " + name, true
	}
	return "SURVIVED  " + name, false
}

// printTrials prints trialCount trials as they finish.
func printTrials(ctx context.Context, finished <-chan *trial, trialCount int) error {
	unexpectedCount := 0
	for range trialCount {
		t := <-finished
		if ctx.Err() != nil {
			continue
		}
		heading, isExpected := t.getVerdict()
		fmt.Printf("%s, %.0f s\n%s", heading, t.duration.Seconds(), t.report.String())
		if !isExpected {
			unexpectedCount++
		}
	}
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted")
	case unexpectedCount > 0:
		return fmt.Errorf("%d of %d trials had an unexpected result", unexpectedCount, trialCount)
	}
	return nil
}
