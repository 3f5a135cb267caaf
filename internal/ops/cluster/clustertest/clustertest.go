// Package clustertest starts small clusters of real node processes for tests.
//
//	testCluster := clustertest.Start(t, 2)
//	config := testCluster.GetConfig() // config.Path is the cluster file.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const (
	startTimeout = 2 * time.Minute
	// executableVariable names a binary to test instead, such as a release or a race-detector build.
	executableVariable = "PUCKETT_TEST_EXECUTABLE"
	programsVariable   = "PUCKETT_TEST_PROGRAMS"
)

// buildExecutable links the binary into the Go build cache, so that all test packages share one
// copy and none has to delete it. go.mod lists cmd/puckett as a tool for this purpose.
var buildExecutable = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(executableVariable); path != "" {
		return path, nil
	}
	return runBuild(exec.Command("go", "tool", "-n", "puckett"))
})

// runBuild returns the path that command prints.
func runBuild(command *exec.Cmd) (string, error) {
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("build the puckett binary: %w\n%s", err, &diagnostics)
	}
	return strings.TrimSpace(string(output)), nil
}

// GetExecutable returns the path of a puckett binary that is built from the current sources.
func GetExecutable(tb testing.TB) string {
	tb.Helper()
	path, err := buildExecutable()
	if err != nil {
		tb.Fatal(err)
	}
	return path
}

// FindProgram returns the path of an installed program. Without it the test is skipped, or fails if programsVariable is set.
func FindProgram(tb testing.TB, name string) string {
	tb.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv(programsVariable) != "" {
		tb.Fatal(err)
	} else if err != nil {
		tb.Skipf("%v; .ci/run installs it", err)
	}
	return path
}

// Start returns a serving loopback cluster of shardCount shards with fault injection enabled. It
// ends with the test.
func Start(tb testing.TB, shardCount int) *cluster.Temporary {
	tb.Helper()
	return StartLayout(tb, clusterfile.Layout{ShardCount: shardCount})
}

// StartLayout is Start for a cluster with tuning, TLS or several loopback hosts.
func StartLayout(tb testing.TB, layout clusterfile.Layout) *cluster.Temporary {
	tb.Helper()
	options := cluster.Options{Executable: GetExecutable(tb), EnableFaultInjection: true}
	ctx, cancel := context.WithTimeout(tb.Context(), startTimeout)
	defer cancel()
	temporary, err := cluster.StartTemporary(ctx, tb.TempDir(), layout, options)
	if err != nil {
		tb.Fatalf("start a cluster of %d shards: %v", layout.ShardCount, err)
	}
	tb.Cleanup(func() {
		if tb.Failed() {
			for _, node := range temporary.FilterRunning(temporary.GetConfig().GetAllNodes(), false) {
				tb.Log(temporary.DescribeExit(node))
			}
		}
		PrintLogsAfterFailure(tb, temporary.GetConfig())
		if err := temporary.Close(); err != nil {
			tb.Errorf("close the cluster: %v", err)
		}
	})
	if err := temporary.WaitForPreferredLeaders(ctx); err != nil {
		tb.Log(err) // Most tests pass with any leader.
	}
	return temporary
}

// PrintLogsAfterFailure prints the end of each node's log in the directory of config, if the test has failed.
func PrintLogsAfterFailure(tb testing.TB, config *clusterfile.Config) {
	tb.Helper()
	if !tb.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(config.GetDirectory(), "logs", "*.log")) // A bad pattern matches nothing.
	for _, path := range paths {
		tb.Logf("%s ends with:\n%s", path, cluster.ReadLogTail(path))
	}
}

// StartExisting starts the stopped cluster of the cluster file at path, such as a restored one, with fault injection enabled. It ends with the test.
func StartExisting(tb testing.TB, path string) *cluster.Supervisor {
	tb.Helper()
	requireNoError := func(err error) {
		if err != nil {
			tb.Fatalf("cluster %s: %v", path, err)
		}
	}
	config, err := clusterfile.Load(path)
	requireNoError(err)
	supervisor, err := cluster.NewSupervisor(config, cluster.Options{Executable: GetExecutable(tb), EnableFaultInjection: true})
	requireNoError(err)
	nodes := config.GetAllNodes()
	tb.Cleanup(func() {
		PrintLogsAfterFailure(tb, config)
		requireNoError(errors.Join(supervisor.Kill(nodes...), supervisor.RemoveMarkers(nodes...)))
	})
	_, err = supervisor.StartHostNodes(tb.Context(), nodes)
	requireNoError(err)
	return supervisor
}
