package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

const (
	// detectorTimeout ends a detector that a mutation has sent into an endless loop. That is not a detection.
	detectorTimeout = 15 * time.Minute
	// cleanupTimeout is how long an interrupted detector has to stop its processes.
	cleanupTimeout = 30 * time.Second
	// shortRunCount is the number of seeds of shortSimulatorDetector.
	shortRunCount = 200
)

//go:embed workload.yaml
var processWorkload []byte

// detection is the result of one detector on one mutation.
type detection struct {
	// summary is empty if the detector found nothing.
	summary string
	output  string
}

// detector is one way of testing a mutation.
type detector struct {
	name string
	// getCommand builds the detector and returns its command line.
	getCommand func(ctx context.Context, b *builder, s *settings) ([]string, error)
	// summarize says what the output of a failed command reports, or returns "" if it does not say.
	summarize func(output string) string
}

const scenarioPackage, replicaPackage = "./internal/tester/scenarios", "./internal/core/replica"

var (
	simulatorDetector      = &detector{"simulator", getSimulatorCommand, summarizeSimulation}
	shortSimulatorDetector = &detector{"short simulation", getShortSimulatorCommand, summarizeSimulation}
	clockDetector          = &detector{"wrong clocks", getClockCommand, summarizeViolations}
	processDetector        = &detector{"processes", getProcessCommand, summarizeViolations}

	scenarioDetector     = newTestDetector("scenarios", scenarioPackage)
	oneRoundDetector     = newTestDetector("one-round scenarios", scenarioPackage, "-test.run", "OneRound|Intent|Recovery|Withdrawal")
	retentionDetector    = newTestDetector("retention scenarios", scenarioPackage, "-test.run", "TestRetention|TestMinTimestamp")
	lossScenarioDetector = newTestDetector("loss scenarios", scenarioPackage, "-test.run", "TestAcceptedLoss")
	rejoinDetector       = newTestDetector("rejoin tests", replicaPackage, "-test.skip", "RandomFaults|GoldenFiles")
	lossDetector         = newTestDetector("loss tests", replicaPackage, "-test.skip", "RandomFaults", "-test.run", "Overrid|RecoveryEpoch|AcceptedLoss")
	logDetector          = newTestDetector("log tests", "./internal/disk/wal", "-test.run", "PowerLoss|Crashes")
	transportDetector    = newTestDetector("transport tests", "./internal/net/transport", "-test.run", "DiscardingProxy|Receipts")
)

// newTestDetector returns a detector that runs the tests of a package with flags, in an empty directory.
func newTestDetector(name, packagePath string, flags ...string) *detector {
	// One failure is a detection, and a later test can take longer than detectorTimeout with a mutation.
	flags = append(flags, "-test.failfast")
	if packagePath == scenarioPackage {
		// This omits the scenarios that build their own, unmutated, node binary.
		flags = append(flags, "-test.short")
	}
	getCommand := func(ctx context.Context, b *builder, s *settings) ([]string, error) {
		binaryPath, err := b.buildBinary(ctx, packagePath, "test", "-c", "-vet=off")
		command := append([]string{binaryPath}, flags...)
		if s.test != "" {
			command = append(command, "-test.run", "^Test"+s.test)
		}
		return command, err
	}
	return &detector{name, getCommand, summarizeTests}
}

// newClusterTestDetector is newTestDetector for tests that start nodes through package clustertest. Those have the mutation too.
func newClusterTestDetector(name, packagePath string, flags ...string) *detector {
	tests := newTestDetector(name, packagePath, flags...)
	getCommand := func(ctx context.Context, b *builder, s *settings) ([]string, error) {
		nodePath, buildErr := b.buildBinary(ctx, "./cmd/puckett", "build")
		command, err := tests.getCommand(ctx, b, s)
		return append([]string{"env", "PUCKETT_TEST_EXECUTABLE=" + nodePath}, command...), errors.Join(buildErr, err)
	}
	return &detector{name, getCommand, summarizeTests}
}

func getSimulatorCommand(ctx context.Context, b *builder, s *settings) ([]string, error) {
	binaryPath, err := b.buildBinary(ctx, "./cmd/puckett", "build")
	return []string{binaryPath, "simulate", "--runs", strconv.Itoa(s.runCount), "--workers", strconv.Itoa(coresPerJob)}, err
}

// getShortSimulatorCommand runs only the first seeds, which find most mutations sooner than the scenarios do.
func getShortSimulatorCommand(ctx context.Context, b *builder, s *settings) ([]string, error) {
	return getSimulatorCommand(ctx, b, &settings{runCount: min(s.runCount, shortRunCount)})
}

func getProcessCommand(ctx context.Context, b *builder, _ *settings) ([]string, error) {
	binaryPath, err := b.buildBinary(ctx, "./cmd/puckett", "build")
	return []string{binaryPath, "run", b.getPath("workload.yaml"), "--shards", "3"}, err
}

func getClockCommand(ctx context.Context, b *builder, _ *settings) ([]string, error) {
	binaryPath, err := b.buildBinary(ctx, "./cmd/puckett", "build")
	return []string{binaryPath, "run", "clocks", "--shards", "2", "--tls"}, err
}

// run tests the store with the named mutation, or with none if mutationName is empty.
func (d *detector) run(ctx context.Context, b *builder, mutationName string, s *settings) (detection, error) {
	arguments, err := d.getCommand(ctx, b, s)
	if err != nil {
		return detection{}, err
	}
	directory, err := os.MkdirTemp(b.directory, "")
	if err != nil {
		return detection{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, detectorTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.WaitDelay = directory, cleanupTimeout
	command.Env = append(command.Environ(), mutation.Variable+"="+mutationName)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.CombinedOutput()
	if err == nil {
		return detection{}, nil
	}
	if summary := d.summarize(string(output)); summary != "" && ctx.Err() == nil {
		return detection{summary: summary, output: string(output)}, nil
	}
	return detection{}, fmt.Errorf("%s ended without a verdict: %w\n%s", d.name, errors.Join(err, ctx.Err()), output)
}

var (
	failedSeedPattern = regexp.MustCompile(`(?s)seed (\d+) failed: (.*?)\nrepeat with`)
	violationPattern  = regexp.MustCompile(`promise \d \((\w+)\) violated`)
	failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: Test(Case\d+|\w+)`)
)

func findDistinctMatches(pattern *regexp.Regexp, text string) (matches []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		if !slices.Contains(matches, match[1]) {
			matches = append(matches, match[1])
		}
	}
	return matches
}

func summarizeViolations(output string) string {
	if properties := findDistinctMatches(violationPattern, output); len(properties) > 0 {
		return "checker (" + strings.Join(properties, ", ") + ")"
	}
	return ""
}

// summarizeSimulation names the first failed seed and the kind of check that it failed.
func summarizeSimulation(output string) string {
	match := failedSeedPattern.FindStringSubmatch(output)
	if match == nil {
		return ""
	}
	cause := summarizeViolations(match[2])
	switch {
	case cause != "":
	case strings.HasPrefix(match[2], "verdict inconclusive"):
		return ""
	case strings.Contains(match[2], "liveness:"):
		cause = "liveness check"
	case strings.HasPrefix(match[2], "panic:") || strings.Contains(match[2], "invariant of node"):
		cause = "assertion in the store"
	default:
		cause = "replication monitor"
	}
	return "seed " + match[1] + ", " + cause
}

func summarizeTests(output string) string {
	const maxNameCount = 3
	names := findDistinctMatches(failedTestPattern, output)
	slices.Sort(names)
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], fmt.Sprintf("%d more", len(names)-maxNameCount))
	}
	return strings.Join(names, ", ")
}
