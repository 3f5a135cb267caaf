package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const (
	oldFormat, newFormat = format.PreviousVersion, format.CurrentVersion
	waitTimeout          = 2 * time.Minute
	pollInterval         = 50 * time.Millisecond
)

// The nodes of `cluster restart` are detached.
func TestMain(m *testing.M) {
	clustertest.RunWithWatchdog(m, func(directory string) {
		if _, err := cluster.StopAllInstances(directory); err == nil {
			_ = os.RemoveAll(directory) // No process is left to receive an error.
		}
	})
}

// builds has the paths of two binaries.
type builds struct{ old, new string }

// host is a machine with its own copy of the cluster directory.
type host struct {
	*cluster.Supervisor
	address, directory string
	nodes              []wire.Address
}

// fixture is a cluster with TLS on three hosts. No node runs in the directory of operator.
type fixture struct {
	*testing.T
	builds
	operator *cluster.Temporary
	hosts    []host
	// initialFormat is active until the finalization.
	initialFormat format.Version
}

// startFixture starts all nodes with the old build.
func startFixture(t *testing.T, builds builds, initialFormat format.Version) *fixture {
	t.Helper()
	f := &fixture{T: t, builds: builds, initialFormat: initialFormat}
	layout := clusterfile.Layout{ShardCount: 2, Hosts: []string{"127.0.1.1", "127.0.1.2", "127.0.1.3"}, ForceTLS: true}
	options := cluster.Options{Executable: builds.old}
	f.createCluster(layout, options)
	for _, address := range layout.Hosts {
		h := host{address: address, directory: filepath.Join(t.TempDir(), "cluster")}
		f.requireSuccess(exec.CommandContext(t.Context(), "cp", "-a", f.operator.GetConfig().GetDirectory(), h.directory).Run())
		clustertest.WatchDirectory(t, h.directory)
		config, err := clusterfile.Load(h.directory)
		f.requireSuccess(err)
		h.nodes, err = config.GetHostNodes(address)
		f.requireSuccess(err)
		h.Supervisor, err = cluster.NewSupervisor(config, options)
		f.requireSuccess(err)
		t.Cleanup(func() {
			clustertest.PrintLogsAfterFailure(t, config)
			f.requireSuccess(errors.Join(h.Kill(h.nodes...), h.RemoveMarkers(h.nodes...)))
		})
		f.requireSuccess(h.Start(h.nodes...))
		f.hosts = append(f.hosts, h)
	}
	f.waitUntilServing()
	return f
}

// createCluster sets f.operator to a cluster whose directories have f.initialFormat, as after the old build's `cluster init`.
func (f *fixture) createCluster(layout clusterfile.Layout, options cluster.Options) {
	f.Helper()
	var err error
	f.operator, err = cluster.CreateTemporary(f.TempDir(), layout, options)
	f.requireSuccess(err)
	f.Cleanup(func() { f.requireSuccess(f.operator.Close()) })
	for _, node := range f.operator.GetConfig().Nodes {
		f.requireSuccess(datadir.WriteManifest(node.DataDirectory, datadir.Manifest{FormatVersion: f.initialFormat}))
	}
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) getDirectory() string { return f.operator.GetConfig().GetDirectory() }

func (f *fixture) runCommand(executable string, arguments ...string) (output string, _ error) {
	content, err := exec.CommandContext(f.Context(), executable, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %q: %w\n%s", executable, arguments, err, content)
	}
	return string(content), err
}

func (f *fixture) requireOutput(expectedText, executable string, arguments ...string) {
	f.Helper()
	output, err := f.runCommand(executable, arguments...)
	if f.requireSuccess(err); !strings.Contains(output, expectedText) {
		f.Fatalf("%q printed %q, expected %q", arguments, output, expectedText)
	}
}

func (f *fixture) requireFailure(expectedText, executable string, arguments ...string) {
	f.Helper()
	if output, err := f.runCommand(executable, arguments...); err == nil || !strings.Contains(output, expectedText) {
		f.Fatalf("%q printed %q, expected a failure with %q", arguments, output, expectedText)
	}
}

func (f *fixture) restartHost(h host, executable string) {
	f.Helper()
	f.requireOutput("Restarted 2 of 2 nodes.", executable, "cluster", "restart", h.directory, "--host", h.address)
}

func (f *fixture) waitUntil(check func() error) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	f.requireSuccess(retry.RunUntilSuccess(ctx, pollInterval, check))
}

func (f *fixture) waitForAllNodes(check func(wire.Address) error) {
	f.Helper()
	for _, node := range f.operator.GetConfig().GetAllNodes() {
		f.waitUntil(func() error { return check(node) })
	}
}

func (f *fixture) waitUntilServing() {
	f.Helper()
	f.waitForAllNodes(func(node wire.Address) error { return f.operator.CheckServing(f.Context(), node) })
}

// waitForFormats waits until every node has a build with supportedFormat, and it and its shard have activeFormat.
func (f *fixture) waitForFormats(supportedFormat, activeFormat format.Version) {
	f.Helper()
	f.waitForAllNodes(func(node wire.Address) error {
		status, err := f.operator.GetStatus(f.Context(), node)
		if err == nil && (status.SupportedFormat != supportedFormat || status.ActiveFormat != activeFormat || status.Txn.FormatVersion != activeFormat) {
			err = fmt.Errorf("node %v supports format %d, and has %d active and %d in its shard; expected %d, %d and %[6]d",
				node, status.SupportedFormat, status.ActiveFormat, status.Txn.FormatVersion, supportedFormat, activeFormat)
		}
		return err
	})
}

// listBuilds returns the builds in the output of `cluster status`.
func (f *fixture) listBuilds() []monitor.Build {
	f.Helper()
	output, err := f.runCommand(f.old, "cluster", "status", "--json", f.getDirectory())
	var overview struct {
		Builds []monitor.Build `json:"builds"`
	}
	f.requireSuccess(errors.Join(err, json.Unmarshal([]byte(output), &overview)))
	return overview.Builds
}
