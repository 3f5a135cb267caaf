package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// StopUnlistedProcesses stops the processes on the hosts of nodes that were started with an earlier
// cluster file and are not in the current one, such as the destination of a cancelled move. It returns their names.
func (s *Supervisor) StopUnlistedProcesses(nodes LocalNodes) (stoppedNames []string, err error) {
	for _, name := range s.findUnlistedProcesses(nodes) {
		if stopErr := StopInstance(s.config.GetDirectory(), name); stopErr != nil {
			err = errors.Join(err, fmt.Errorf("node %s: %w", name, stopErr))
		} else {
			stoppedNames = append(stoppedNames, name)
		}
	}
	return stoppedNames, err
}

// findUnlistedProcesses identifies the host of a process by its listen address, because several hosts can share a directory.
func (s *Supervisor) findUnlistedProcesses(nodes LocalNodes) (names []string) {
	isSelectedHost := map[string]bool{}
	for _, address := range nodes.Instances {
		isSelectedHost[parseHost(s.config.Nodes[address].HTTPListenAddress)] = true
	}
	for _, destination := range nodes.Destinations {
		isSelectedHost[parseHost(destination.HTTPListenAddress)] = true
	}
	listedNodes := slices.Concat(s.config.Nodes, s.config.Incoming)
	for _, name := range ListRunningInstances(s.config.GetDirectory()) {
		content, err := os.ReadFile(s.getRunPath(name + addressesExtension))
		httpAddress, _, isComplete := strings.Cut(string(content), "\n")
		host := parseHost(httpAddress)
		isListed := slices.ContainsFunc(listedNodes, func(listed clusterfile.Node) bool {
			return listed.GetName() == name && parseHost(listed.HTTPListenAddress) == host
		})
		if err == nil && isComplete && isSelectedHost[host] && !isListed {
			names = append(names, name)
		}
	}
	return names
}

func parseHost(listenAddress string) string {
	host, _, _ := net.SplitHostPort(listenAddress) // Loading the cluster file has validated listenAddress.
	return host
}

// stopLiveProcess is Supervisor.Stop for a process that is known only by its PID file.
func stopLiveProcess(pidPath string) error {
	for _, step := range []struct {
		signal  syscall.Signal
		timeout time.Duration
	}{{syscall.SIGTERM, stopTimeout}, {syscall.SIGKILL, signalTimeout}} {
		if err := errors.Join(signalLiveProcess(pidPath, step.signal), signalLiveProcess(pidPath, syscall.SIGCONT)); err != nil {
			return err
		}
		for deadline := time.Now().Add(step.timeout); time.Now().Before(deadline); time.Sleep(exitPollInterval) {
			if pid, err := readLivePID(pidPath); pid == 0 {
				return err
			}
		}
	}
	return fmt.Errorf("the process still runs %v after SIGKILL", signalTimeout)
}
