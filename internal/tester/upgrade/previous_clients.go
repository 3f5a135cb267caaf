package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const backupTimeout = 2 * time.Minute

// RunUnderPreviousClients calls steps in order, while the Go client, a gateway and the continuous backup of the previous release
// use the cluster in directory. No call may fail, the history must pass the checker, and this build must restore all rows from the backup.
func RunUnderPreviousClients(t *testing.T, directory string, steps []func()) {
	t.Helper()
	executable, backupPath := clustertest.BuildPreviousExecutable(t), filepath.Join(t.TempDir(), "backup")
	backup := startProcess(t, io.Discard, executable, "backup", backupPath, "--follow", "--cluster", directory)
	for len(steps) > 0 {
		steps = runPreviousTester(t, executable, directory, steps)
	}
	ctx, cancel := context.WithTimeout(t.Context(), backupTimeout)
	defer cancel()
	expected := exportRows(t, directory)
	requireNoError(t, retry.RunUntilSuccess(ctx, time.Second, func() error {
		select {
		case <-backup.exited:
			t.Fatalf("the backup has ended with %v:\n%s", backup.err, &backup.output)
		default:
		}
		return compareRestoredRows(t, backupPath, expected)
	}))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// process is interrupted at the end of its test. err and output are valid once exited is closed.
type process struct {
	exited chan struct{}
	err    error
	output bytes.Buffer
}

func startProcess(t *testing.T, progress io.Writer, executable string, arguments ...string) *process {
	p, command := &process{exited: make(chan struct{})}, exec.CommandContext(t.Context(), executable, arguments...)
	command.Stdout = io.MultiWriter(&p.output, progress)
	command.Stderr, command.WaitDelay = command.Stdout, time.Minute
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	requireNoError(t, command.Start())
	go func() {
		defer close(p.exited)
		p.err = command.Wait()
	}()
	t.Cleanup(func() { <-p.exited })
	return p
}

func runPreviousTester(t *testing.T, executable, directory string, steps []func()) (remainingSteps []func()) {
	t.Helper()
	workloadPath, reportPath := filepath.Join(t.TempDir(), "workload.yaml"), filepath.Join(t.TempDir(), "report.json")
	requireNoError(t, os.WriteFile(workloadPath, fmt.Appendf(nil, workloadTemplate, runDuration), 0o600))
	started := make(streamStartSignal)
	tester := startProcess(t, started, executable, "run", workloadPath, "--cluster", directory, "--external-faults",
		"--protocol", "grpc-stream", "--feed-consumers", "1", "--report", reportPath)
	select {
	case <-started:
		steps = runSteps(t, steps)
	case <-tester.exited:
	}
	if <-tester.exited; tester.err != nil {
		t.Fatalf("the run has ended with %v:\n%s", tester.err, &tester.output)
	}
	var report struct {
		Verdict string
		Streams map[string]struct{ Offered, Committed, Rejected int }
	}
	content, err := os.ReadFile(reportPath)
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &report)))
	hasPassed := report.Verdict == "pass" && len(report.Streams) > 0
	for _, stream := range report.Streams {
		hasPassed = hasPassed && stream.Committed > 0 && stream.Committed+stream.Rejected == stream.Offered
	}
	if !hasPassed {
		t.Fatalf("the report is %+v, expected a pass without failed calls:\n%s", report, &tester.output)
	}
	return steps
}

func exportRows(t *testing.T, directory string) []byte {
	t.Helper()
	rows, err := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "export", "--cluster", directory).Output()
	requireNoError(t, err)
	return rows
}

func compareRestoredRows(t *testing.T, backupPath string, expected []byte) error {
	t.Helper()
	ports, err := cluster.ReservePorts(3 * clusterfile.PortsPerNode)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	directory := filepath.Join(t.TempDir(), "restored")
	restore := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "restore", backupPath, directory,
		"--shards", "1", "--hosts", "127.0.0.1", "--base-port", strconv.Itoa(ports.BasePort))
	if output, err := restore.CombinedOutput(); err != nil {
		return fmt.Errorf("restore: %w\n%s", err, output)
	}
	clustertest.StartExisting(t, directory)
	if actual := exportRows(t, directory); !bytes.Equal(actual, expected) {
		return fmt.Errorf("the export of the restored cluster has %d bytes, and differs from the %d of its source", len(actual), len(expected))
	}
	return nil
}
