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

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

const (
	// detectorTimeout ends a detector that a mutation has sent into an endless loop. That is not a detection.
	detectorTimeout = 15 * time.Minute
	// cleanupTimeout is how long an interrupted detector has to stop its processes.
	cleanupTimeout = 30 * time.Second
)

//go:embed workload.yaml
var processWorkload []byte

// detection is the result of one detector on one variant.
type detection struct {
	// summary is empty if the detector found nothing.
	summary string
	output  string
}

// detector is one way of testing a variant.
type detector struct {
	name string
	// getCommand builds the detector and returns its command line.
	getCommand func(ctx context.Context, v *variant, s *settings) ([]string, error)
	// summarize says what the output of a failed command reports, or returns "" if it does not say.
	summarize func(output string) string
}

var (
	simulatorDetector    = detector{"simulator", getSimulatorCommand, summarizeSimulation}
	scenarioDetector     = detector{"scenarios", getScenarioCommand, summarizeTests}
	oneRoundDetector     = detector{"one-round scenarios", getOneRoundCommand, summarizeTests}
	retentionDetector    = detector{"retention scenarios", getRetentionCommand, summarizeTests}
	logDetector          = detector{"log tests", getLogTestCommand, summarizeTests}
	rejoinDetector       = detector{"rejoin tests", getRejoinTestCommand, summarizeTests}
	lossDetector         = detector{"loss tests", getLossTestCommand, summarizeTests}
	lossScenarioDetector = detector{"loss scenarios", getLossScenarioCommand, summarizeTests}
	transportDetector    = detector{"transport tests", getTransportTestCommand, summarizeTests}
	clockDetector        = detector{"wrong clocks", getClockCommand, summarizeViolations}
	processDetector      = detector{"processes", getProcessCommand, summarizeViolations}
)

func getSimulatorCommand(ctx context.Context, v *variant, s *settings) ([]string, error) {
	binaryPath, err := v.buildBinary(ctx, "./cmd/puckett", "build")
	return []string{binaryPath, "simulate", "--runs", strconv.Itoa(s.runCount), "--workers", strconv.Itoa(coresPerJob)}, err
}

func getScenarioCommand(ctx context.Context, v *variant, _ *settings) ([]string, error) {
	binaryPath, err := v.buildBinary(ctx, "./internal/tester/scenarios", "test", "-c", "-vet=off")
	// -test.short omits the scenarios that build their own, unmutated, node binary. One failure is a detection, and
	// a later scenario can take longer than detectorTimeout with a mutation.
	return []string{binaryPath, "-test.short", "-test.failfast"}, err
}

func getOneRoundCommand(ctx context.Context, v *variant, s *settings) ([]string, error) {
	arguments, err := getScenarioCommand(ctx, v, s)
	return append(arguments, "-test.run", "OneRound|Intent|Recovery|Withdrawal"), err
}

func getRetentionCommand(ctx context.Context, v *variant, s *settings) ([]string, error) {
	arguments, err := getScenarioCommand(ctx, v, s)
	return append(arguments, "-test.run", "TestRetention|TestMinTimestamp"), err
}

func getLogTestCommand(ctx context.Context, v *variant, _ *settings) ([]string, error) {
	binaryPath, err := v.buildBinary(ctx, "./internal/disk/wal", "test", "-c", "-vet=off")
	return []string{binaryPath, "-test.run", "PowerLoss|Crashes"}, err
}

func getTransportTestCommand(ctx context.Context, v *variant, _ *settings) ([]string, error) {
	binaryPath, err := v.buildBinary(ctx, "./internal/net/transport", "test", "-c", "-vet=off")
	return []string{binaryPath, "-test.run", "DiscardingProxy|Receipts", "-test.failfast"}, err
}

func getRejoinTestCommand(ctx context.Context, v *variant, _ *settings) ([]string, error) {
	binaryPath, err := v.buildBinary(ctx, "./internal/core/replica", "test", "-c", "-vet=off")
	return []string{binaryPath, "-test.skip", "RandomFaults", "-test.failfast"}, err
}

func getLossTestCommand(ctx context.Context, v *variant, s *settings) ([]string, error) {
	arguments, err := getRejoinTestCommand(ctx, v, s)
	return append(arguments, "-test.run", "Overrid|RecoveryEpoch|AcceptedLoss"), err
}

func getLossScenarioCommand(ctx context.Context, v *variant, s *settings) ([]string, error) {
	arguments, err := getScenarioCommand(ctx, v, s)
	return append(arguments, "-test.run", "TestAcceptedLoss"), err
}

func getProcessCommand(ctx context.Context, v *variant, _ *settings) ([]string, error) {
	binaryPath, err := v.buildBinary(ctx, "./cmd/puckett", "build")
	workloadPath := v.getPath("workload.yaml")
	return []string{binaryPath, "run", workloadPath, "--shards", "3"}, errors.Join(err, os.WriteFile(workloadPath, processWorkload, 0o600))
}

func getClockCommand(ctx context.Context, v *variant, _ *settings) ([]string, error) {
	binaryPath, err := v.buildBinary(ctx, "./cmd/puckett", "build")
	return []string{binaryPath, "run", "clocks", "--shards", "2", "--tls"}, err
}

func (d *detector) run(ctx context.Context, v *variant, s *settings) (detection, error) {
	arguments, err := d.getCommand(ctx, v, s)
	if err != nil {
		return detection{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, detectorTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.WaitDelay = v.directory, cleanupTimeout
	command.Env = append(command.Environ(), knownbug.MutationVariable+"=1")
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
