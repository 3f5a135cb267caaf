package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// This file has the documented procedures that bring a cluster to full redundancy.

// clusterStatus is the output of `cluster status --json`.
type clusterStatus struct {
	monitor.Overview
	Managed *agent.Overview `json:"managed"`
}

// getHostZones returns the zone of each host that has a replica.
func (s *clusterStatus) getHostZones() map[string]int {
	zones := map[string]int{}
	for _, shard := range s.Shards {
		for zone, replica := range shard.Replicas {
			if location, err := url.Parse(replica.URL); err == nil {
				zones[location.Hostname()] = zone
			}
		}
	}
	return zones
}

// checkRedundancy fails unless each shard has three current replicas, no loss was accepted, and no operation remains.
func (s *clusterStatus) checkRedundancy() error {
	shardCount := len(s.Shards)
	if s.ServingShardCount != shardCount || s.RedundantShardCount != shardCount || s.ReadyNodeCount != s.NodeCount || s.UnlistedShardCount+len(s.Moves) > 0 {
		return fmt.Errorf("of %d shards, %d serve and %d are redundant; %d of %d nodes are ready, %d shards are unlisted, and %d moves remain",
			shardCount, s.ServingShardCount, s.RedundantShardCount, s.ReadyNodeCount, s.NodeCount, s.UnlistedShardCount, len(s.Moves))
	}
	if slices.ContainsFunc(s.Shards, func(shard monitor.Shard) bool { return !shard.AcceptedLossTime.IsZero() }) {
		return errors.New("a shard reports an accepted loss, expected none")
	}
	if len(s.Warnings) > 0 {
		return fmt.Errorf("the warnings are %q, expected none", s.Warnings)
	}
	if s.Managed == nil {
		return nil
	}
	if report := s.Managed.Report; report == nil || report.Resharding != nil || len(report.Progress)+len(report.Alerts) > 0 {
		return fmt.Errorf("the report of the controller is %+v, expected one without an operation or an alert", report)
	}
	for _, host := range s.Managed.Hosts {
		if host.State != catalog.HostRemoved && (host.State != catalog.HostActive || host.Status == nil || len(host.Status.OutdatedInstances) > 0) {
			return fmt.Errorf("host %s is %s with the agent status %+v, expected an active host without a pending restart", host.Address, host.State, host.Status)
		}
		for _, other := range s.Managed.Hosts {
			if other.State == catalog.HostActive && other.Zone == host.Zone && host.NodeCount > other.NodeCount+1 {
				return fmt.Errorf("host %s has %d nodes and host %s has %d, expected a balanced zone", host.Address, host.NodeCount, other.Address, other.NodeCount)
			}
		}
	}
	return nil
}

func (f *fixture) queryStatus() (*clusterStatus, error) {
	ctx, cancel := context.WithTimeout(f.Context(), *waitTimeout)
	defer cancel()
	p := startProcess(ctx, f.executable, []string{"cluster", "status", f.currentCopy, "--json"}, func(string) {})
	if err := p.waitForExit(); err != nil {
		return nil, fmt.Errorf("%.300w", err)
	}
	status := &clusterStatus{}
	return status, json.Unmarshal([]byte(p.output), status)
}

// waitForRedundancy sets f.status and the zones of the machines, and destroys the machines that the cluster does not list.
func (f *fixture) waitForRedundancy() {
	f.Helper()
	f.waitUntil(func() (err error) {
		if f.status, err = f.queryStatus(); err != nil {
			return err
		}
		return f.status.checkRedundancy()
	})
	zones := f.status.getHostZones()
	if f.hasAgents {
		for _, host := range f.status.Managed.Hosts {
			if host.State != catalog.HostRemoved {
				zones[host.Address] = host.Zone
			}
		}
	} else {
		for _, host := range f.loadCurrentFile().CloneContent().Hosts {
			if host.Zone != nil {
				zones[host.Address] = *host.Zone
			}
		}
	}
	for _, m := range f.listMachines(func(*machine) bool { return true }) {
		if zone, isListed := zones[m.address]; isListed {
			m.zone = zone
		} else {
			f.destroyMachine(m)
		}
	}
}

// startAllHosts starts whatever does not run. Without agents, a host gets the current file only if `up` fails with its own.
func (f *fixture) startAllHosts() {
	f.Helper()
	f.repeatUntilSuccess(func() error {
		return f.runOnMachines(func(m *machine) error {
			if f.hasAgents {
				return f.startAgent(m)
			} else if f.startNodes(m) == nil {
				return nil
			}
			return f.installClusterFile(f.currentCopy, m)
		})
	})
}

// cancelOperations cancels whatever directories have begun. Without agents, the latest of those that the cluster
// accepts becomes the current copy, and all machines receive its file.
func (f *fixture) cancelOperations(directories ...string) {
	f.Helper()
	if directories = slices.Compact(slices.Clone(directories)); !slices.Contains(directories, f.currentCopy) {
		directories = append(directories, f.currentCopy)
	}
	f.repeatUntilSuccess(func() (failures error) {
		var latest *clusterfile.Config
		for _, directory := range directories {
			err := errors.Join(f.runCommand("cluster", "cancel-moves", directory), f.runCommand("cluster", "reshard", directory, "--cancel"))
			f.followUps.Wait()
			config, loadErr := clusterfile.Load(directory)
			requireNoError(f.T, loadErr)
			if failures = errors.Join(failures, err); err == nil && (latest == nil || config.GetGroups().IsAfter(latest.GetGroups())) {
				latest, f.currentCopy = config, directory
			}
		}
		if latest == nil {
			return failures
		}
		return nil
	})
	if f.hasAgents {
		return
	}
	// The ports of a cancelled growth can have kept a concurrent move out of the file.
	f.repeatCommand("cluster", "cancel-moves", f.currentCopy)
	hosts := f.loadCurrentFile().GetHosts()
	for _, m := range f.listMachines(func(*machine) bool { return true }) {
		if slices.Contains(hosts, m.address) {
			requireNoError(f.T, copyClusterFile(f.currentCopy, m.getDirectory()))
		} else {
			m.zone = noZone
		}
	}
}

// openSupervisor returns a supervisor of the current nodes. The caller closes its connections.
func (f *fixture) openSupervisor() *cluster.Supervisor {
	f.Helper()
	supervisor, err := cluster.NewSupervisor(f.loadCurrentFile(), cluster.Options{})
	requireNoError(f.T, err)
	supervisor.RefreshPlacement(f.Context())
	return supervisor
}

// countRelayedSegments returns the frames that the running nodes have sent through relays.
func (f *fixture) countRelayedSegments() (segmentCount uint64) {
	supervisor := f.openSupervisor()
	defer supervisor.CloseConnections()
	for _, node := range supervisor.GetConfig().GetAllNodes() {
		status, _ := supervisor.GetStatus(f.Context(), node) // A node that does not answer counts as 0.
		segmentCount += status.Transport.RelayedSegments
	}
	return segmentCount
}

func (f *fixture) loadCurrentFile() *clusterfile.Config {
	f.Helper()
	config, err := clusterfile.Load(f.currentCopy)
	requireNoError(f.T, err)
	return config
}

// joinMachine starts the agent of m with the invitation in the output of a command, and waits until the cluster lists it.
func (f *fixture) joinMachine(m *machine, output string) {
	f.Helper()
	_, invitation, _ := strings.Cut(output, "--join ")
	m.invitation, _, _ = strings.Cut(invitation, "\n")
	f.waitUntil(func() error {
		requireNoError(f.T, f.startAgent(m))
		status, err := f.queryStatus()
		if err != nil {
			return err
		}
		for _, host := range status.Managed.Hosts {
			if host.Address == m.address && host.Status != nil {
				m.zone = host.Zone
				return nil
			}
		}
		return fmt.Errorf("the agent of %s has not joined", m.address)
	})
}

// replaceMachine moves the replicas of the destroyed machine lost to a new one. No move may be planned without agents.
func (f *fixture) replaceMachine(lost *machine) {
	f.Helper()
	if f.hasAgents {
		successor := f.addMachine()
		f.joinMachine(successor, f.repeatCommand("cluster", "invite", f.currentCopy, "--address", successor.address, "--zone", strconv.Itoa(lost.zone)))
		f.repeatCommand("cluster", "remove-hosts", f.currentCopy, "--hosts", lost.address)
		return
	}
	if !slices.Contains(f.loadCurrentFile().GetHosts(), lost.address) {
		return
	}
	if !f.tryReplacement(selectRandom(f, f.copies), lost) {
		successor := f.addMachine()
		f.repeatCommand("cluster", "replace-host", f.currentCopy, lost.address, successor.address)
		f.startSuccessor(successor, lost)
	}
}

// tryReplacement runs `replace-host` once, without agents. If that succeeds, directory becomes the current copy.
func (f *fixture) tryReplacement(directory string, lost *machine) (isReplaced bool) {
	f.Helper()
	successor := f.addMachine()
	err := f.runCommand("cluster", "replace-host", directory, lost.address, successor.address)
	if f.followUps.Wait(); err == nil {
		f.currentCopy = directory
		f.startSuccessor(successor, lost)
	}
	return err == nil
}

func (f *fixture) startSuccessor(successor, lost *machine) {
	f.Helper()
	successor.zone = lost.zone
	f.repeatUntilSuccess(func() error { return f.installClusterFile(f.currentCopy, successor) })
}

// recoverCopy replaces the lost cluster file of directory by the latest one of a host, and cancels what the lost one has begun.
func (f *fixture) recoverCopy(directory string) {
	f.Helper()
	var latest *clusterfile.Config
	for _, m := range f.listMachines(func(m *machine) bool { return m.zone != noZone }) {
		config, err := clusterfile.Load(m.getDirectory())
		if requireNoError(f.T, err); latest == nil || config.GetGroups().IsAfter(latest.GetGroups()) {
			latest = config
		}
	}
	f.printEvent("%s receives %s", directory, latest.Path)
	requireNoError(f.T, copyClusterFile(latest.GetDirectory(), directory))
	f.cancelOperations(directory)
}
