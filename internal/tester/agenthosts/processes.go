package agenthosts

import (
	"fmt"
	"path/filepath"

	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// instanceKey identifies an instance, which has one process unless that fails.
type instanceKey struct{ clusterDirectory, name string }

// process is the latest sample of an instance.
type process struct {
	pid   int
	usage cluster.Usage
	// hasRestarted is true once a sample has found a second process.
	hasRestarted bool
}

// visitProcesses visits the running nodes of the hosts that are not destroyed. The caller holds the mutex.
func (c *Cluster) visitProcesses(visit func(key instanceKey, pid int)) {
	for _, current := range c.hosts {
		for _, directory := range agent.ListClusterDirectories(current.directory) {
			for _, name := range cluster.ListRunningInstances(directory) {
				if pid := cluster.GetInstancePID(directory, name); pid > 0 && !current.isDestroyed {
					visit(instanceKey{directory, name}, pid)
				}
			}
		}
	}
}

// sampleProcesses keeps the last CPU time of a process that has ended. The caller holds the mutex.
func (c *Cluster) sampleProcesses() {
	for _, sampled := range c.processes {
		sampled.usage.MemoryBytes = 0
	}
	c.visitProcesses(func(key instanceKey, pid int) {
		if c.processes[key] == nil {
			c.processes[key] = &process{pid: pid}
		}
		sampled, usage := c.processes[key], cluster.ReadProcessUsage(pid)
		sampled.hasRestarted = sampled.hasRestarted || sampled.pid != pid
		sampled.usage = cluster.Usage{CPUTime: max(sampled.usage.CPUTime, usage.CPUTime), MemoryBytes: usage.MemoryBytes}
	})
}

// FindUnexpectedExit returns an error with the log excerpt of an agent that has exited, or of a node that its agent has restarted.
func (c *Cluster) FindUnexpectedExit() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, current := range c.hosts {
		if !current.isDestroyed && current.agent.HasExited() {
			return fmt.Errorf("the agent of %s is not running; its log ends with:\n%s", current.address, cluster.ReadLogTail(current.agent.LogPath))
		}
	}
	c.sampleProcesses()
	for key, sampled := range c.processes {
		if path := filepath.Join(key.clusterDirectory, "logs", key.name+".log"); sampled.hasRestarted {
			return fmt.Errorf("node %s has restarted; %s has:\n%s", key.name, path, cluster.ReadLogTail(path))
		}
	}
	return nil
}

// GetUsage is cluster.Supervisor.GetUsage for the nodes, those of the catalog included, and the agents.
func (c *Cluster) GetUsage() (total cluster.Usage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sampleProcesses()
	for _, sampled := range c.processes {
		total.CPUTime, total.MemoryBytes = total.CPUTime+sampled.usage.CPUTime, total.MemoryBytes+sampled.usage.MemoryBytes
	}
	for _, current := range c.hosts {
		usage := current.agent.GetUsage()
		total.CPUTime, total.MemoryBytes = total.CPUTime+usage.CPUTime, total.MemoryBytes+usage.MemoryBytes
	}
	return total
}

// LowerPriority is cluster.Supervisor.LowerPriority. Later nodes inherit the priority of their agent.
func (c *Cluster) LowerPriority() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var pids []int
	c.visitProcesses(func(_ instanceKey, pid int) { pids = append(pids, pid) })
	for _, current := range c.hosts {
		if !current.isDestroyed {
			pids = append(pids, current.agent.GetPID())
		}
	}
	cluster.LowerProcessPriority(len(c.GetConfig().Nodes), pids)
}
