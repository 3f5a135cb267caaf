package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// CreateTemporaryForAgents is CreateTemporary with the ports of agents, of their catalog, and of every node that a host can receive.
func CreateTemporaryForAgents(parentDirectory string, layout clusterfile.Layout, options Options) (*Temporary, error) {
	// A host can have one replica of each shard, and the former instance of each.
	return createTemporary(parentDirectory, layout, options, catalog.ReservedPortCount, 2*layout.ShardCount)
}

// StartHostCopy copies the files of host to a new cluster directory, and starts its nodes there. They end with this process.
func (t *Temporary) StartHostCopy(directory, host string) error {
	nodes, err := t.config.GetHostNodes(host)
	if err != nil {
		return err
	}
	paths := []string{pki.DefaultDirectoryName}
	for _, address := range nodes {
		paths = append(paths, t.config.Nodes[address].DataPath)
	}
	for _, path := range paths {
		err = errors.Join(err, os.CopyFS(filepath.Join(directory, path), os.DirFS(t.config.ResolvePath(path))))
	}
	if err = errors.Join(err, os.Link(t.config.Path, filepath.Join(directory, clusterfile.FileName))); err != nil {
		return fmt.Errorf("copy the cluster directory for host %s: %w", host, err)
	}
	config, err := clusterfile.Load(directory)
	if err != nil {
		return err
	}
	supervisor, err := NewSupervisor(config, t.options)
	if err != nil {
		return err
	}
	return supervisor.Start(nodes...)
}

// Agent is an agent process. It ends with this process, and the nodes that it starts end with it.
type Agent struct {
	LogPath string
	process *child
}

// StartAgent launches the agent of host in directory, with the options of the cluster's nodes.
func (t *Temporary) StartAgent(directory, host string) (*Agent, error) {
	logFile, err := openLogFile(filepath.Join(directory, "logs", "agent-"+host+".log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(t.options.Executable, append([]string{"agent", directory, "--host", host, "--attach-nodes"}, t.options.listTestFlags()...)...)
	command.Stderr, command.SysProcAttr = logFile, newProcessAttributes(false)
	process, err := startChild(command, 0)
	if err != nil {
		return nil, err
	}
	return &Agent{LogPath: logFile.Name(), process: process}, nil
}

// GetPID returns the ID of the process.
func (a *Agent) GetPID() int { return a.process.pid }

// HasExited reports whether the process has ended.
func (a *Agent) HasExited() bool { return a.process.hasExited() }

// GetUsage measures the process, without its nodes.
func (a *Agent) GetUsage() Usage { return a.process.getUsage() }

// Kill sends SIGKILL, and waits until the process has ended.
func (a *Agent) Kill() {
	if !a.HasExited() {
		_ = syscall.Kill(a.process.pid, syscall.SIGKILL) // It may just have exited.
	}
	<-a.process.exited
}

// KillAllInstances is a power loss of the nodes in clusterDirectories: it kills them together, and removes their restart markers.
func KillAllInstances(clusterDirectories ...string) (err error) {
	for deadline := time.Now().Add(signalTimeout); ; time.Sleep(exitPollInterval) {
		var running []string
		for _, directory := range clusterDirectories {
			for _, name := range ListRunningInstances(directory) {
				running = append(running, name)
				_ = signalLiveProcess(getInstancePath(directory, name, pidExtension), syscall.SIGKILL) // The next iteration repeats it.
			}
		}
		if len(running) == 0 {
			break
		} else if time.Now().After(deadline) {
			return fmt.Errorf("nodes %v still run %v after SIGKILL", running, signalTimeout)
		}
	}
	for _, directory := range clusterDirectories {
		config, loadErr := clusterfile.Load(directory)
		if loadErr != nil {
			continue // No node has run without a cluster file.
		}
		paths, _ := filepath.Glob(getInstancePath(directory, "*", pidExtension)) // A bad pattern matches nothing.
		for _, path := range paths {
			address, generation, parseErr := clusterfile.ParseInstanceName(strings.TrimSuffix(filepath.Base(path), pidExtension))
			err = errors.Join(err, parseErr, RemoveInstanceFiles(config, address, generation))
		}
	}
	return err
}
