package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const replicaCount = 3

// errCreation reports that `cluster init` or `restore` failed.
var errCreation = errors.New("create a cluster")

// executable is the path of the puckett binary.
type executable string

// runCommand kills the process when ctx ends.
func (e executable) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, string(e), arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("puckett %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// nodeNumber is replicaCount times the shard plus the replica, as in /admin/faults.
type nodeNumber int

func (n nodeNumber) getShard() int  { return int(n) / replicaCount }
func (n nodeNumber) getZone() int   { return int(n) % replicaCount }
func (n nodeNumber) String() string { return fmt.Sprint(n.getShard(), ".", n.getZone()) }

// localCluster is a cluster on loopback addresses that this process has started with `puckett cluster up`.
type localCluster struct {
	executable executable
	directory  string
	ports      *cluster.PortReservation
}

// startLocalCluster runs `puckett creationArguments... directory`, and starts the resulting cluster.
func startLocalCluster(ctx context.Context, e executable, directory string, shardCount int, creationArguments ...string) (*localCluster, error) {
	const portsPerNode = 3
	ports, err := cluster.ReservePorts(portsPerNode * replicaCount * shardCount)
	if err != nil {
		return nil, err
	}
	if err := e.runCommand(ctx, append(creationArguments, directory, "--base-port", strconv.Itoa(ports.BasePort))...); err != nil {
		ports.Release()
		return nil, fmt.Errorf("%w: %w", errCreation, err)
	}
	c := &localCluster{e, directory, ports}
	if err := c.startNodes(ctx); err != nil {
		return nil, errors.Join(err, c.stopCluster(ctx))
	}
	return c, nil
}

func (c *localCluster) runClusterCommand(ctx context.Context, name string, arguments ...string) error {
	return c.executable.runCommand(ctx, append([]string{"cluster", name, c.directory, "--enable-fault-injection", "--timeout", recoveryTimeout.String()}, arguments...)...)
}

// startNodes starts the nodes that do not run, and waits until all serve.
func (c *localCluster) startNodes(ctx context.Context) error { return c.runClusterCommand(ctx, "up") }

var crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// stopCluster also fails if any node has crashed by itself.
func (c *localCluster) stopCluster(ctx context.Context) error {
	defer c.ports.Release()
	err := c.executable.runCommand(context.WithoutCancel(ctx), "cluster", "down", c.directory)
	for _, path := range listPaths(c.directory, "logs", "*") {
		text, readErr := os.ReadFile(path)
		if err = errors.Join(err, readErr); crashPattern.Match(text) {
			err = errors.Join(err, fmt.Errorf("%s: %s", path, crashPattern.Find(text)))
		}
	}
	return err
}

// listPaths returns the paths that match the joined elements of a pattern.
func listPaths(elements ...string) []string {
	paths, _ := filepath.Glob(filepath.Join(elements...)) // It fails only for a malformed pattern.
	return paths
}

// findProcess ignores a PID file whose process has exited or belongs to another program.
func (c *localCluster) findProcess(node nodeNumber) (pid int, isRunning bool) {
	for _, path := range listPaths(c.directory, "run", node.String()+"*.pid") {
		text, _ := os.ReadFile(path) // A missing file gives no command line.
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
		if commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); bytes.Contains(commandLine, []byte(c.directory)) {
			return pid, true
		}
	}
	return 0, false
}

// signalNodes fails if a node does not run.
func (c *localCluster) signalNodes(signal syscall.Signal, nodes []nodeNumber) (err error) {
	for _, node := range nodes {
		if pid, isRunning := c.findProcess(node); isRunning {
			err = errors.Join(err, syscall.Kill(pid, signal))
		} else {
			err = errors.Join(err, fmt.Errorf("node %v has exited without a fault", node))
		}
	}
	return err
}

// findDataDirectory returns that of the node's current generation.
func (c *localCluster) findDataDirectory(node nodeNumber) (string, error) {
	paths := listPaths(c.directory, "data", node.String()+"*", "log")
	if len(paths) != 1 {
		return "", fmt.Errorf("node %v has the logs %v, expected one", node, paths)
	}
	return filepath.Dir(paths[0]), nil
}
