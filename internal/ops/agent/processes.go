package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const (
	minStartBackoff = time.Second
	// maxStartBackoff is also the uptime after which a node that exits starts again at once.
	maxStartBackoff = 30 * time.Second
)

// processKey identifies the PID file of an instance.
type processKey struct{ clusterDirectory, name string }

// processTable has what the agent remembers of the processes. Whether one runs follows from the lock on its PID file alone.
type processTable struct {
	mutex    sync.Mutex
	starts   map[processKey]startRecord
	stopping map[processKey]bool
}

type startRecord struct {
	time    time.Time
	backoff time.Duration
}

// reserveStart reports whether the process may start at now, and if so, lengthens its backoff.
func (t *processTable) reserveStart(key processKey, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := t.starts[key]
	elapsed := now.Sub(last.time)
	if t.stopping[key] || elapsed < last.backoff {
		return false
	}
	if elapsed > last.backoff+maxStartBackoff {
		last.backoff = 0
	}
	t.starts[key] = startRecord{time: now, backoff: min(max(2*last.backoff, minStartBackoff), maxStartBackoff)}
	return true
}

// stopProcess returns once the process has ended, or at once if another call is stopping it.
func (t *processTable) stopProcess(key processKey) error {
	t.mutex.Lock()
	isStopping := t.stopping[key]
	t.stopping[key] = true
	t.mutex.Unlock()
	if isStopping {
		return nil
	}
	err := cluster.StopInstance(key.clusterDirectory, key.name)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.stopping, key)
	delete(t.starts, key)
	return err
}

// localInstance is an instance that the document assigns to this host.
type localInstance struct {
	catalog.InstanceID
	key processKey
}

func (v *view) newLocalInstance(id catalog.InstanceID) localInstance {
	return localInstance{id, processKey{v.configs[id.Group].GetDirectory(), clusterfile.FormatInstanceName(id.Address, id.Generation)}}
}

// listActiveInstances returns the instances and destinations that must run on this host.
func (v *view) listActiveInstances() (instances []localInstance) {
	for _, id := range v.ListReplicas() {
		entry := v.GetReplica(id)
		if entry.Instance.HostID == v.host.ID && !entry.Operation.StopsInstance {
			instances = append(instances, v.newLocalInstance(v.GetInstanceID(id)))
		}
		if destination := entry.Operation.Destination; entry.Operation.Phase.IsMove() && destination.HostID == v.host.ID {
			instances = append(instances, v.newLocalInstance(catalog.InstanceID{ReplicaID: id, Generation: destination.Generation}))
		}
	}
	return instances
}

// listRunningInstances returns the processes in the cluster directories of the document, whoever has started them.
func (v *view) listRunningInstances() (instances []localInstance) {
	for group, config := range v.configs {
		for _, name := range cluster.ListRunningInstances(config.GetDirectory()) {
			if address, generation, err := clusterfile.ParseInstanceName(name); err == nil && int(address) < len(config.Nodes) {
				instances = append(instances, v.newLocalInstance(catalog.InstanceID{ReplicaID: catalog.ReplicaID{Group: group, Address: address}, Generation: generation}))
			}
		}
	}
	return instances
}

// reconcileProcesses starts the nodes of the document, and stops those that it has superseded.
func (a *agent) reconcileProcesses() {
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	current := a.current.Load()
	if current == nil {
		a.problems.recordResult(seedTask, a.startSeededNodes())
		return
	}
	a.problems.recordResult(seedTask, nil)
	active, running := current.listActiveInstances(), current.listRunningInstances()
	if latest := a.getLatestView(); latest != current {
		active = slices.DeleteFunc(active, latest.isSuperseded)
	}
	var unknownErr error
	for _, process := range running {
		switch {
		case slices.Contains(active, process):
		case process.Generation >= current.GetReplica(process.ReplicaID).NextGeneration:
			unknownErr = errors.Join(unknownErr, fmt.Errorf("it lacks the running node %s", process.key.name))
		default:
			go func() { a.problems.recordResult("stop node "+process.key.name, a.processes.stopProcess(process.key)) }()
		}
	}
	a.problems.recordResult("match the processes to the catalog", unknownErr)
	for _, instance := range active {
		// Another process of the replica may have the same directory or ports.
		isRunning := slices.ContainsFunc(running, func(process localInstance) bool { return process.ReplicaID == instance.ReplicaID })
		if !isRunning && !current.hasMoved(instance) && a.processes.reserveStart(instance.key, time.Now()) {
			a.problems.recordResult(fmt.Sprint("start node ", instance.ReplicaID), a.startNode(current, instance))
		}
	}
}

// isSuperseded reports whether instance is a former one, or its replica has been removed or has a later instance on another host.
func (v *view) isSuperseded(instance localInstance) bool {
	if !v.HasReplica(instance.ReplicaID) {
		return true
	}
	entry := v.GetReplica(instance.ReplicaID)
	return entry.Instance.Generation > instance.Generation && entry.Instance.HostID != v.host.ID ||
		slices.ContainsFunc(entry.FormerInstances, func(former catalog.Instance) bool { return former.Generation == instance.Generation })
}

// hasMoved reports whether a node of this host has recorded a successor of instance. The source of a move exits
// before the controller has seen its end, so the document lists it for some seconds more.
func (v *view) hasMoved(instance localInstance) bool {
	latest := v.configs[instance.Group].Reload().FindNode(instance.Address)
	return latest == nil || latest.Generation > instance.Generation
}

func (k processKey) getRevisionPath() string {
	return filepath.Join(k.clusterDirectory, cluster.RunDirectoryName, k.name+".revision")
}

// readStartRevision returns the revision of the document with which the process started, or 0 if no agent started it.
func (k processKey) readStartRevision() uint64 {
	content, _ := os.ReadFile(k.getRevisionPath())
	revision, _ := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64)
	return revision
}

func (a *agent) startNode(current *view, instance localInstance) error {
	config, entry := current.configs[instance.Group], current.GetReplica(instance.ReplicaID)
	target := &config.Nodes[instance.Address]
	if target.Generation != instance.Generation {
		target = config.FindIncoming(instance.Address)
	}
	var flags []string
	if entry.Operation.Phase == catalog.PhaseCopying {
		flags = append(flags, "--follows-retirement")
	}
	if err := cluster.StartInstance(a.selectNodeOptions(current.Release), config, target, flags...); err != nil {
		return err
	}
	a.Logger.Info("started a node", "node", instance.String(), "generation", instance.Generation)
	// Without the revision, the node only gets one restart more than it needs.
	return os.WriteFile(instance.key.getRevisionPath(), fmt.Appendln(nil, current.Version.Revision), fileMode)
}

// isOutdated reports whether the process started before the requested restart, or runs another build although the host has the target.
func (a *agent) isOutdated(current *view, key processKey) bool {
	if key.readStartRevision() < current.RestartRevision {
		return true
	}
	builds, target := a.builds.getBuilds(), current.Release.TargetBuild
	if builds.FindBuild(target) == nil {
		return false
	}
	build := a.builds.processBuilds.getBuild(cluster.GetInstancePID(key.clusterDirectory, key.name))
	// A damaged copy has another digest, and a restart would only execute it again.
	return build != "" && build != target && build != a.builds.processBuilds.getDigest(a.builds.getPath(target))
}

func (a *agent) listOutdatedInstances(current *view) (outdated []catalog.InstanceID) {
	for _, process := range current.listRunningInstances() {
		if a.isOutdated(current, process.key) {
			outdated = append(outdated, process.InstanceID)
		}
	}
	return outdated
}

// listUnmanagedInstances returns the active instances without a locked PID file. They are down, or a service manager runs them.
func (v *view) listUnmanagedInstances() (unmanaged []catalog.InstanceID) {
	running := v.listRunningInstances()
	for _, instance := range v.listActiveInstances() {
		if !slices.Contains(running, instance) {
			unmanaged = append(unmanaged, instance.InstanceID)
		}
	}
	return unmanaged
}

// checkCanRestart verifies what the next start of the running instance with id needs.
func (a *agent) checkCanRestart(current *view, id catalog.InstanceID) error {
	config := current.configs[id.Group]
	if generation := config.Nodes[id.Address].Generation; generation != id.Generation {
		return fmt.Errorf("the cluster file has generation %d, expected %d", generation, id.Generation)
	}
	if _, err := exec.LookPath(a.selectNodeOptions(current.Release).Executable); err != nil {
		return fmt.Errorf("find the puckett binary: %w", err)
	}
	// Another build may accept files and switches that this one refuses.
	if target := current.Release.TargetBuild; target == "" || target == a.builds.getBuilds().Running {
		if err := node.CheckStart(config, []wire.Address{id.Address}); err != nil {
			return err
		}
	}
	return node.CheckRunningDirectory(&config.Nodes[id.Address])
}

// restartNode checks the peers itself, because the call may come late.
func (a *agent) restartNode(ctx context.Context, id catalog.InstanceID) error {
	current := a.current.Load()
	if current == nil || !slices.Contains(a.listOutdatedInstances(current), id) {
		return nil
	}
	if err := a.checkCanRestart(current, id); err != nil {
		return fmt.Errorf("it could not start again: %w", err)
	}
	for _, peer := range id.ListPeers() {
		if err := current.monitors[id.Group].CheckServing(ctx, peer.Address); err != nil {
			return fmt.Errorf("its peer %v does not serve: %w", peer, err)
		}
	}
	instance := current.newLocalInstance(id)
	if err := a.processes.stopProcess(instance.key); err != nil {
		return err
	}
	return retry.RunUntilSuccess(ctx, processInterval, func() error {
		if a.isOutdated(current, instance.key) {
			return errors.New("the node has not started again")
		}
		return nil
	})
}
