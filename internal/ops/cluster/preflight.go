package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node"
)

// portReleaseTimeout is how long the start of a destination waits for a port that is in use.
const portReleaseTimeout = 15 * time.Second

// waitUntilCanStart repeats checkCanStart for those of nodes that do not run, while a port is in use. A plan
// can reuse the ports of a sealed source or a cancelled destination that has not exited yet.
func (s *Supervisor) waitUntilCanStart(ctx context.Context, nodes []wire.Address) error {
	deadline := time.Now().Add(portReleaseTimeout)
	return retry.RunUntilSuccess(ctx, movePollInterval, func() error {
		isLastAttempt := time.Now().After(deadline)
		err := s.checkCanStart(s.FilterRunning(nodes, false))
		if err != nil && (isLastAttempt || !errors.Is(err, errPortInUse)) {
			return retry.MarkPermanent(err)
		}
		return err
	})
}

// checkCanStart verifies what a start of nodes needs: the binary, the tuning, the credentials, the
// data directories, the log files and the ports. The nodes may be running, and are not disturbed.
func (s *Supervisor) checkCanStart(nodes []wire.Address) error {
	if _, err := exec.LookPath(s.options.Executable); err != nil {
		return fmt.Errorf("find the puckett binary: %w", err)
	}
	if err := s.checkStart(s.config, nodes); err != nil {
		return err
	}
	return forEachNode(nodes, func(address wire.Address) error {
		logFile, err := openLogFile(s.GetLogPath(address))
		if err != nil {
			return err
		}
		return errors.Join(logFile.Close(), s.checkPorts(address))
	})
}

// checkPorts fails if node cannot bind a listen address that it has not bound already.
func (s *Supervisor) checkPorts(node wire.Address) error {
	var boundAddresses []string
	if s.IsRunning(node) {
		content, err := os.ReadFile(s.getRunPath(s.config.Nodes[node].GetName() + addressesExtension))
		if err != nil {
			return fmt.Errorf("read the listen addresses of the running process: %w", err)
		}
		boundAddresses = strings.Fields(string(content))
	}
	for _, address := range s.getListenAddresses(node) {
		if slices.Contains(boundAddresses, address) {
			continue
		}
		if err := checkPortIsFree(address); err != nil {
			return err
		}
	}
	return nil
}

func (s *Supervisor) getListenAddresses(node wire.Address) []string {
	return []string{s.config.Nodes[node].HTTPListenAddress, s.config.Nodes[node].BinaryListenAddress}
}

// checkRunningDirectories applies node.CheckRunningDirectory to those of nodes that have open files.
func (s *Supervisor) checkRunningDirectories(ctx context.Context, nodes []wire.Address) error {
	return forEachNode(s.FilterRunning(nodes, true), func(address wire.Address) error {
		// A process that has just started has not locked its directory yet.
		if status, err := s.GetStatus(ctx, address); err == nil && status.HasOpenedFiles {
			return node.CheckRunningDirectory(&s.config.Nodes[address])
		}
		return nil
	})
}

// checkRunningNodes fails if a running replica of the shards of nodes answers that it could not
// work with a node that starts now. One that does not answer is left to the caller.
func (s *Supervisor) checkRunningNodes(ctx context.Context, nodes []wire.Address) error {
	return forEachNode(getShardReplicas(nodes), func(node wire.Address) error { return s.CheckCompatible(ctx, node) })
}

// getShardReplicas returns nodes and their peers, each once.
func getShardReplicas(nodes []wire.Address) []wire.Address {
	replicas := slices.Clone(nodes)
	for _, node := range nodes {
		replicas = append(replicas, node.ListPeers()...)
	}
	slices.Sort(replicas)
	return slices.Compact(replicas)
}
