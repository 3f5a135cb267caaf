// Package agenthosts runs a temporary cluster as agents do on separate machines: each loopback address has its own
// cluster directory and agent process. It can destroy such a host.
package agenthosts

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const pollInterval = 100 * time.Millisecond

// Cluster is a managed cluster whose processes and files end with Close. The embedded Supervisor is that of the
// operator's directory, so it reaches every node but controls no process.
type Cluster struct {
	*cluster.Temporary
	// ReplaceAfter is the setting of the catalog.
	ReplaceAfter time.Duration

	mutex sync.Mutex
	hosts []*host
	// processes has each node that a sample has found.
	processes map[instanceKey]*process
}

// host is one machine. agent is nil until it has started.
type host struct {
	address, directory string
	agent              *cluster.Agent
	isDestroyed        bool
}

// Start is cluster.StartTemporary for a managed cluster. layout.Tuning may also have the names of catalog.SettingNames.
func Start(ctx context.Context, parentDirectory string, layout clusterfile.Layout, options cluster.Options) (*Cluster, error) {
	settings, probe := map[string]string{}, catalog.Document{Settings: catalog.DefaultSettings}
	layout.Tuning = maps.Clone(layout.Tuning)
	for _, name := range catalog.SettingNames {
		if value, isSet := layout.Tuning[name]; isSet {
			if err := probe.SetValue(name, value); err != nil {
				return nil, err
			}
			settings[name] = value
			delete(layout.Tuning, name)
		}
	}
	temporary, err := cluster.CreateTemporaryForAgents(parentDirectory, layout, options)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Temporary: temporary, ReplaceAfter: probe.Settings.ReplaceAfter, processes: map[instanceKey]*process{}}
	if err = c.startHosts(ctx); err == nil {
		err = c.adoptCluster(ctx, settings)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// startHosts follows the manual: it copies the directory to each host, and starts the nodes and then the agent there.
func (c *Cluster) startHosts(ctx context.Context) error {
	config := c.GetConfig()
	var starts errgroup.Group
	for _, address := range config.GetHosts() {
		current := &host{address: address, directory: filepath.Join(config.GetDirectory(), "hosts", address)}
		c.hosts = append(c.hosts, current)
		starts.Go(func() (err error) {
			if err = c.StartHostCopy(current.directory, address); err == nil {
				current.agent, err = c.StartAgent(current.directory, address)
			}
			return err
		})
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	for _, address := range config.GetAllNodes() {
		if err := c.waitUntil(ctx, func() error { return c.CheckServing(ctx, address) }); err != nil {
			return fmt.Errorf("node %v: %w", address, err)
		}
	}
	return nil
}

// adoptCluster returns once the controller runs with settings, and each agent has stored its build.
func (c *Cluster) adoptCluster(ctx context.Context, settings map[string]string) error {
	directory := c.GetConfig().GetDirectory()
	err := c.waitUntil(ctx, func() error {
		_, err := agent.Adopt(ctx, directory)
		return err
	})
	if err != nil {
		return fmt.Errorf("adopt the cluster: %w", err)
	}
	managed, err := agent.OpenCluster(directory)
	if err != nil {
		return err
	}
	_, err = managed.Update(ctx, func(document *catalog.Document) (err error) {
		for name, value := range settings {
			err = errors.Join(err, document.SetValue(name, value))
		}
		return err
	})
	if err != nil {
		return err
	}
	return managed.WaitUntil(ctx, func(overview *agent.Overview) error {
		if overview.Report == nil || slices.ContainsFunc(overview.Hosts, func(host agent.HostOverview) bool { return host.Status == nil || host.Status.Builds.Installed == "" }) {
			return errors.New("the controller or an agent has not started")
		}
		return managed.CheckNodesAreReady(ctx)
	})
}

// waitUntil repeats check until it returns nil, or a process has exited.
func (c *Cluster) waitUntil(ctx context.Context, check func() error) error {
	return retry.RunUntilSuccess(ctx, pollInterval, func() error {
		if err := c.FindUnexpectedExit(); err != nil {
			return retry.MarkPermanent(err)
		}
		return check()
	})
}

// GetAddress returns the address of the host with index in the initial cluster file.
func (c *Cluster) GetAddress(index int) string { return c.hosts[index].address }

// DestroyHost kills the agent and the nodes of the host with index at once, and deletes their data. It keeps their logs.
func (c *Cluster) DestroyHost(index int) error {
	c.mutex.Lock()
	target := c.hosts[index]
	c.sampleProcesses()
	target.isDestroyed = true
	c.mutex.Unlock()
	err := target.killProcesses()
	for _, directory := range agent.ListClusterDirectories(target.directory) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, clusterfile.DefaultDataDirectory)))
	}
	return err
}

func (h *host) killProcesses() (err error) {
	if h.agent != nil {
		h.agent.Kill()
	}
	return cluster.KillAllInstances(agent.ListClusterDirectories(h.directory)...)
}

// ListLogPaths returns the log files of the agents and of all data nodes that have run.
func (c *Cluster) ListLogPaths() (paths []string) {
	for _, current := range c.hosts {
		matches, _ := filepath.Glob(filepath.Join(current.directory, "logs", "*.log")) // A bad pattern matches nothing.
		paths = append(paths, matches...)
	}
	return paths
}

// Close kills all processes, and deletes their restart markers and directories.
func (c *Cluster) Close() error {
	var kills errgroup.Group
	for _, current := range c.hosts {
		kills.Go(current.killProcesses)
	}
	return errors.Join(kills.Wait(), c.Temporary.Close())
}
