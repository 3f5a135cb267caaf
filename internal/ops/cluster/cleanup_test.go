package cluster_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// roleVariable makes a copy of the test binary run as victimRole.
const roleVariable, victimRole = "PUCKETT_TEST_ROLE", "victim"

func TestMain(m *testing.M) {
	clustertest.RunWithWatchdog(m, func(directory string) {
		if config, err := clusterfile.Load(directory); err == nil && killAllInstances(config) == nil {
			_ = os.RemoveAll(config.GetDirectory()) // No process is left to receive an error.
		}
	})
}

// registerCleanup ends the nodes of config with the test, or with the test binary.
func registerCleanup(t *testing.T, config *clusterfile.Config) {
	clustertest.WatchDirectory(t, config.GetDirectory())
	t.Cleanup(func() {
		clustertest.PrintLogsAfterFailure(t, config)
		requireNoError(t, killAllInstances(config))
	})
}

// killAllInstances kills the processes of all generations of the replicas, and removes their markers.
func killAllInstances(original *clusterfile.Config) (err error) {
	const maxGeneration = 3
	for generation := range replica.Generation(maxGeneration + 1) {
		config := *original
		config.Nodes = slices.Clone(config.Nodes)
		for index := range config.Nodes {
			config.Nodes[index].Generation = generation
		}
		supervisor, supervisorErr := cluster.NewSupervisor(&config, cluster.Options{Credentials: cluster.NoCredentials})
		if supervisorErr != nil {
			return supervisorErr
		}
		err = errors.Join(err, supervisor.Kill(config.GetAllNodes()...), supervisor.RemoveMarkers(config.GetAllNodes()...))
	}
	return err
}

func TestNodesEndWithAKilledTestBinary(t *testing.T) {
	if os.Getenv(roleVariable) == victimRole {
		i := newInstallation(t, 1, 1)
		i.requireCommand("up")
		fmt.Println(i.directory)
		_, _ = io.Copy(io.Discard, os.Stdin) // It blocks until the kill.
		return
	}
	victim := exec.CommandContext(newContext(t), os.Args[0], "-test.run=^"+t.Name()+"$")
	victim.Env = append(os.Environ(), roleVariable+"="+victimRole, "TMPDIR="+t.TempDir(), "PUCKETT_TEST_EXECUTABLE="+clustertest.GetExecutable(t))
	_, inputErr := victim.StdinPipe()
	output, err := victim.StdoutPipe()
	requireNoError(t, errors.Join(inputErr, err, victim.Start()))
	directory, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	i := openInstallation(t, strings.TrimSpace(directory))
	i.expectAllRunning()
	requireNoError(t, victim.Process.Kill())
	_ = victim.Wait() // It reports the kill.
	waitUntil(newContext(t), t, func() bool {
		_, err := os.Stat(i.directory)
		return errors.Is(err, os.ErrNotExist)
	})
	for _, node := range i.config.GetAllNodes() {
		if _, err := i.processes.GetStatus(t.Context(), node); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("the status request to node %v ended with %v, expected a refused connection", node, err)
		}
	}
}
