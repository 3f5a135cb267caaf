package agent_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

const oldFormat, newFormat = format.PreviousVersion, format.CurrentVersion

// installBinary replaces the machine's binary by a copy of that at path, as a package manager does.
func (m *machine) installBinary(path string) {
	content, err := os.ReadFile(path)
	requireNoError(m.t, err)
	m.executable = filepath.Join(m.directory, "..", "installed")
	// A process that forks while the file is open would make its execution fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	requireNoError(m.t, errors.Join(os.WriteFile(m.executable+".new", content, 0o700), os.Rename(m.executable+".new", m.executable)))
}

// waitUntilInstalled installs the binary at path on machines, and returns its digest once their agents have stored it.
func (c *testCluster) waitUntilInstalled(path string, machines ...*machine) string {
	digest, err := agent.ComputeDigest(path)
	requireNoError(c.t, err)
	for _, m := range machines {
		m.installBinary(path)
	}
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(c.t, err)
	c.waitUntil(func() error {
		overview, err := managed.GetOverview(c.t.Context())
		requireNoError(c.t, err)
		for _, host := range overview.Hosts {
			if slices.ContainsFunc(machines, func(m *machine) bool { return m.address == host.Address }) && (host.Status == nil || host.Status.Builds.FindBuild(digest) == nil) {
				return fmt.Errorf("host %s has not stored the build %s", host.Address, digest)
			}
		}
		return nil
	})
	return string(digest)
}

// expectFormats checks every node of the data and of the catalog.
func (c *testCluster) expectFormats(supportedFormat, activeFormat format.Version) {
	c.t.Helper()
	for _, directory := range agent.ListClusterDirectories(c.machines[0].directory) {
		config, err := clusterfile.Load(directory)
		requireNoError(c.t, err)
		credentials, err := config.LoadClientCredentials()
		requireNoError(c.t, err)
		nodes := monitor.New(config, credentials)
		defer nodes.CloseConnections()
		for _, node := range config.GetAllNodes() {
			c.waitUntil(func() error {
				status, err := nodes.GetStatus(c.t.Context(), node)
				if err == nil && (status.SupportedFormat != supportedFormat || status.ActiveFormat != activeFormat) {
					c.t.Fatalf("node %v of %s supports format %d with %d active, expected %d and %d", node, directory, status.SupportedFormat, status.ActiveFormat, supportedFormat, activeFormat)
				}
				return err
			})
		}
	}
}

func TestUpgradeRollbackAndFinalization(t *testing.T) {
	t.Parallel()
	oldPath, newPath := clustertest.BuildPreviousExecutable(t), clustertest.GetExecutable(t)
	c := startClusterWithExecutable(t, oldPath, 1, 3)
	c.expectFailure("has no agents", "upgrade")
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	oldDigest := c.waitUntilInstalled(oldPath, c.machines...)
	verifyKeys := c.startWriter()
	c.expectFailure("no previous build", "upgrade", "--rollback")
	c.expectFailure("hexadecimal digits", "upgrade", "--build", "../installed")

	newDigest := c.waitUntilInstalled(newPath, c.machines[:2]...)
	c.expectFailure(c.machines[2].address+" lacks the build", "upgrade", "--build", newDigest)
	c.waitUntilInstalled(newPath, c.machines[2])
	c.requireCommand("upgrade", "--build", newDigest)
	c.expectFormats(newFormat, oldFormat)

	// A catalog that the new build creates must not prevent the rollback.
	document := c.loadDocument()
	_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, document.Hosts, nil)
	requireNoError(t, err)
	c.requireRecoveredSetting(2, document.Settings.CopiesPerHost, c.machines...)
	c.waitUntil(func() error {
		if paths := listCatalogDirectories(c.machines[0].directory); len(paths) != 1 {
			return fmt.Errorf("the catalogs are %v, expected only the new one", paths)
		}
		return nil
	})
	c.waitForLayout(1, 1, 1)
	c.expectFormats(newFormat, oldFormat)

	for range 2 {
		if output := c.requireCommand("upgrade", "--rollback"); !strings.Contains(output, "run build "+oldDigest) {
			t.Errorf("the output of a rollback is %q, expected the build %s", output, oldDigest)
		}
		c.expectFormats(oldFormat, oldFormat)
	}
	_, err = runExecutable(t, newPath, "cluster", "finalize", c.directory)
	expectError(t, err, "nothing was changed")

	_, err = runExecutable(t, newPath, "cluster", "upgrade", c.directory)
	requireNoError(t, err)
	_, err = runExecutable(t, newPath, "cluster", "finalize", c.directory)
	requireNoError(t, err)
	c.expectFormats(newFormat, newFormat)
	c.expectFailure("is finalized", "upgrade", "--rollback")
	verifyKeys(false)

	// A host whose installed binary is outdated again still starts the target build.
	rebooted := c.machines[1]
	rebooted.losePower()
	rebooted.installBinary(oldPath)
	rebooted.startAgent()
	c.requireCommand("upgrade", "--build", newDigest)
	c.expectFormats(newFormat, newFormat)

	c.joinMachine("--spare")
	c.waitForCommand("lacks the target build "+newDigest, "status")
	if version, err := os.ReadFile(filepath.Join(c.machines[3].directory, clusterfile.ActiveFormatFileName)); string(version) != fmt.Sprintln(newFormat) {
		t.Errorf("the active-format file of a new host has %q with the error %v, expected %d", version, err, newFormat)
	}
}

func TestBuildWhoseNodesExitPausesTheUpgradeAndIsRolledBack(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 3)
	oldPath, brokenPath := clustertest.GetExecutable(t), filepath.Join(t.TempDir(), "broken")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = %s ] && exec '%s' \"$1\"\nexit 1\n", agent.DescribeBuildCommand, oldPath)
	requireNoError(t, os.WriteFile(brokenPath, []byte(script), 0o600))
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	c.waitUntilInstalled(oldPath, c.machines...)
	verifyKeys := c.startWriter()
	c.expectFailure("the agents continue without this command", "upgrade", "--timeout", "1s", "--build", c.waitUntilInstalled(brokenPath, c.machines...))
	c.waitForCommand("2 of 3 nodes ready", "status")
	c.requireCommand("upgrade", "--rollback")
	c.waitForLayout(1, 1, 1)
	verifyKeys(false)
}

// copyAsNextBuild returns the path of the tested program with another digest.
func copyAsNextBuild(t *testing.T) string {
	content, err := os.ReadFile(clustertest.GetExecutable(t))
	path := filepath.Join(t.TempDir(), "next")
	requireNoError(t, errors.Join(err, os.WriteFile(path, append(content, 0), 0o600)))
	return path
}

// waitUntilRestartedWithoutTargetBuild waits until a late host has started its nodes for an upgrade, with the binary that was installed.
func (c *testCluster) waitUntilRestartedWithoutTargetBuild() {
	c.waitForCommand("lacks the target build", "status")
	c.waitUntil(func() error {
		managed, err := agent.OpenCluster(c.directory)
		requireNoError(c.t, err)
		overview, err := managed.GetOverview(c.t.Context())
		if err == nil && slices.ContainsFunc(overview.Hosts, func(host agent.HostOverview) bool {
			return host.Status == nil || len(host.Status.OutdatedInstances) > 0
		}) {
			err = errors.New("the rolling restart has not ended")
		}
		return err
	})
}

func TestUpgradeAfterAgentRestartsReachesALateHostAndRollsBack(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 3)
	oldPath, nextPath, late := clustertest.GetExecutable(t), copyAsNextBuild(t), c.machines[2]
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	oldDigest := c.waitUntilInstalled(oldPath, c.machines...)
	late.losePower()
	for _, m := range c.machines[:2] {
		m.killAgent()
		m.installBinary(nextPath)
		m.startAgent()
	}
	nextDigest := c.waitUntilInstalled(nextPath, c.machines[:2]...)
	c.expectFailure("the agents continue without this command", "upgrade", "--timeout", "1s", "--build", nextDigest)
	late.startAgent()
	c.waitUntilRestartedWithoutTargetBuild()
	c.waitUntilInstalled(nextPath, late)
	c.requireCommand("upgrade", "--build", nextDigest)
	for _, pid := range late.listPIDs() {
		if digest, err := agent.ComputeDigest(fmt.Sprintf("/proc/%d/exe", pid)); string(digest) != nextDigest {
			t.Errorf("process %d runs build %s with the error %v, expected %s", pid, digest, err, nextDigest)
		}
	}
	if output := c.requireCommand("upgrade", "--rollback"); !strings.Contains(output, "run build "+oldDigest) {
		t.Errorf("the output of a rollback is %q, expected the build %s", output, oldDigest)
	}
}

func TestUpgradeRestartsTheNodesThatAPreviousAgentStartedWithoutTheTargetBuild(t *testing.T) {
	t.Parallel()
	oldPath, newPath := clustertest.BuildPreviousExecutable(t), clustertest.GetExecutable(t)
	c := startClusterWithExecutable(t, oldPath, 1, 3)
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	c.waitUntilInstalled(oldPath, c.machines...)
	late := c.machines[2]
	late.losePower()
	newDigest := c.waitUntilInstalled(newPath, c.machines[:2]...)
	c.executable = newPath
	c.expectFailure("the agents continue without this command", "upgrade", "--timeout", "1s", "--build", newDigest)
	late.startAgent()
	c.waitUntilRestartedWithoutTargetBuild()
	c.waitUntilInstalled(newPath, late)
	c.requireCommand("upgrade", "--build", newDigest)
	c.expectFormats(newFormat, oldFormat)
}

func TestFinalizeRefusesAgentsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	oldPath, newPath := clustertest.BuildPreviousExecutable(t), clustertest.GetExecutable(t)
	c := startClusterWithExecutable(t, oldPath, 1, 3)
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	c.waitUntilInstalled(oldPath, c.machines...)
	newDigest := c.waitUntilInstalled(newPath, c.machines...)
	c.executable = newPath
	// Without a target build, the nodes start with the installed binary, and the agents keep theirs.
	c.requireCommand("restart")
	c.expectFormats(newFormat, oldFormat)
	c.expectFailure("run 'cluster upgrade' first", "finalize")
	c.requireCommand("upgrade", "--build", newDigest)
	c.requireCommand("finalize")
	c.expectFormats(newFormat, newFormat)
}

func TestRestartEndsWithADamagedCopyOfTheTargetBuild(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 3)
	oldPath, nextPath := clustertest.GetExecutable(t), copyAsNextBuild(t)
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	nextDigest := c.waitUntilInstalled(nextPath, c.machines...)
	c.requireCommand("upgrade", "--build", nextDigest)
	// The two builds differ only in a byte after their end.
	storedPath, damagedPath := filepath.Join(c.machines[2].directory, "bin", nextDigest), filepath.Join(c.machines[2].directory, "damaged")
	c.machines[2].installBinary(oldPath)
	requireNoError(t, errors.Join(os.Link(c.machines[2].executable, damagedPath), os.Rename(damagedPath, storedPath)))
	c.requireCommand("restart")
}

func TestRestartNamesANodeThatNoAgentCanStop(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	m := c.machines[2]
	m.losePower()
	process := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "node", "--cluster", m.directory, "--id", "0.2")
	process.Stderr = t.Output()
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	c.waitForCommand("3 of 3 nodes ready", "status")
	m.startAgent()
	c.waitUntil(func() error {
		_, err := c.runCommand("restart", "--timeout", "3s")
		if err == nil {
			t.Fatal("the restart has succeeded, expected an error that names node 0.2")
		} else if strings.Contains(err.Error(), "has no process for node 0.2") {
			return nil
		}
		return err
	})
}

func TestRollbackAfterAllHostsHaveRebootedWithTheNextBuild(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 3)
	oldPath, nextPath := clustertest.GetExecutable(t), copyAsNextBuild(t)
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	oldDigest := c.waitUntilInstalled(oldPath, c.machines...)
	for _, m := range c.machines {
		m.losePower()
		m.installBinary(nextPath)
		m.startAgent()
		c.waitForLayout(1, 1, 1)
	}
	c.requireCommand("upgrade", "--build", c.waitUntilInstalled(nextPath, c.machines...))
	if output := c.requireCommand("upgrade", "--rollback"); !strings.Contains(output, "run build "+oldDigest) {
		t.Errorf("the output of a rollback is %q, expected the build %s", output, oldDigest)
	}
}

// The next build replaces the binary and all nodes before the first agent starts.
func TestKnownIssueRollbackAfterALateAdoptionLacksThePreviousBuild(t *testing.T) {
	c, nextPath := startUnmanagedCluster(t, 1, 3), copyAsNextBuild(t)
	oldDigest, err := agent.ComputeDigest(clustertest.GetExecutable(t))
	requireNoError(t, err)
	for _, m := range c.machines {
		m.installBinary(nextPath)
		_, err := runExecutable(t, m.executable, "cluster", "restart", m.directory, "--host", m.address)
		requireNoError(t, err)
	}
	c.adoptCluster()
	c.requireCommand("upgrade", "--build", c.waitUntilInstalled(nextPath, c.machines...))
	output, violation := c.runCommand("upgrade", "--rollback")
	if violation != nil {
		expectError(t, violation, "no previous build")
	} else if !strings.Contains(output, "run build "+string(oldDigest)) {
		t.Errorf("the output of a rollback is %q, expected the build %s", output, oldDigest)
	}
	knownbug.ExpectFailure(t, "`upgrade --rollback` can lack the previous build", violation)
}

// A build whose agent exits has this effect on the first host of an upgrade.
func TestControllerRunsWhileTheCatalogsLeaderLacksItsAgent(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(t, err)
	waitForOneController := func() (m *machine) {
		c.waitUntil(func() error {
			overview, err := managed.GetOverview(t.Context())
			requireNoError(t, err)
			hosts := slices.DeleteFunc(overview.Hosts, func(host agent.HostOverview) bool { return host.Status == nil || host.Status.Report == nil })
			if len(hosts) != 1 {
				return fmt.Errorf("%d agents run a controller, expected 1", len(hosts))
			}
			m = c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address == hosts[0].Address })]
			return nil
		})
		return m
	}
	waitForOneController().killAgent()
	waitForOneController().killAgent()
	waitForOneController()
}
