package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/tester/agenthosts"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

const (
	startTimeout = 2 * time.Minute
	// adminTimeout limits a round of administrative calls.
	adminTimeout  = 5 * time.Second
	watchInterval = time.Second
)

// TemporaryOptions describe the local cluster that a run starts.
type TemporaryOptions struct {
	Layout clusterfile.Layout
	// HostCount, if it is above 1, divides the nodes among loopback addresses that count as separate machines. Those
	// have the defaults, relays, TCP connections and TLS of a real deployment. The default is the fewest that the workload needs.
	HostCount int
	// ParentDirectory holds the cluster's directory. The default is the system's temporary directory.
	ParentDirectory string
	// LogDirectory, if set, receives a copy of every node's log before the cluster is removed.
	LogDirectory string
}

// openCluster sets r.plan and r.supervisor.
func (r *run) openCluster(ctx context.Context, specification *workload.Workload) (closeCluster func() error, err error) {
	if r.Generator.Count > 1 && r.ClusterFile == "" {
		return nil, fmt.Errorf("%d generators need a running cluster to share", r.Generator.Count)
	}
	options := cluster.Options{Executable: r.Executable, EnableFaultInjection: true, IsDetached: r.ClusterFile != ""}
	if r.ClusterFile != "" {
		if err := r.attachToCluster(ctx, specification, options); err != nil {
			return nil, err
		}
		return func() error { r.supervisor.CloseConnections(); return nil }, nil
	}
	layout, err := r.Temporary.getLayout(specification)
	if err != nil {
		return nil, err
	}
	if r.plan, err = workload.NewPlan(specification, layout.ShardCount); err != nil {
		return nil, err
	}
	options.MaxShardCount = specification.GetMaxShardCount(layout.ShardCount)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	start := time.Now()
	closeTemporary, err := r.startTemporary(ctx, layout, options)
	if err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	config := r.supervisor.GetConfig()
	r.logger.Printf("started %d nodes in %.1f s; cluster file %s, dashboard %s/", len(config.Nodes), time.Since(start).Seconds(), config.Path, config.GetURL(0))
	return func() error { return errors.Join(r.saveLogs(), closeTemporary()) }, nil
}

// nodeProcesses are those of a temporary cluster.
type nodeProcesses interface {
	GetUsage() cluster.Usage
	LowerPriority()
	ListLogPaths() []string
}

// startTemporary sets r.supervisor and r.processes, and for a workload that needs agents, r.hosts.
func (r *run) startTemporary(ctx context.Context, layout clusterfile.Layout, options cluster.Options) (closeTemporary func() error, err error) {
	if r.plan.NeedsAgents() {
		if r.hosts, err = agenthosts.Start(ctx, r.Temporary.ParentDirectory, layout, options); err != nil {
			return nil, err
		}
		r.supervisor, r.processes = r.hosts.Supervisor, r.hosts
		return r.hosts.Close, nil
	}
	temporary, err := cluster.StartTemporary(ctx, r.Temporary.ParentDirectory, layout, options)
	if err != nil {
		return nil, err
	}
	r.supervisor, r.processes = temporary.Supervisor, temporary
	return temporary.Close, nil
}

func (r *run) attachToCluster(ctx context.Context, specification *workload.Workload, options cluster.Options) error {
	if specification.NeedsAgents() {
		return fmt.Errorf("%s deletes a host's data, so it needs a cluster that the run starts: omit --cluster", workload.FaultDestroyHost)
	}
	if specification.HasResharding() {
		return errors.New("the workload changes the shards, so it needs a cluster that the run starts: omit --cluster")
	}
	config, err := clusterfile.Load(r.ClusterFile)
	if err != nil {
		return err
	}
	if r.plan, err = workload.NewPlan(specification, config.InitialShardCount); err != nil {
		return err
	}
	if err := checkHostCount(specification, len(config.GetHosts())); err != nil {
		return err
	}
	if r.supervisor, err = cluster.NewSupervisor(config, options); err != nil {
		return err
	}
	// The file may be a copy from before a change of the shard count.
	r.supervisor.FollowsGroups = true
	if r.supervisor.RefreshPlacement(ctx); r.supervisor.GetConfig().ShardCount != config.ShardCount {
		config = r.supervisor.GetConfig()
		r.supervisor = r.supervisor.WithConfig(config)
	}
	if len(specification.Faults) == 0 {
		return nil
	}
	if slices.ContainsFunc(specification.Faults, func(fault workload.Fault) bool { return int(fault.Target.Shard) >= config.ShardCount }) {
		return fmt.Errorf("a fault names a shard that has been removed, expected one below %d", config.ShardCount)
	}
	if r.Generator.Count > 1 {
		return fmt.Errorf("the workload has faults, which %d generators cannot share: remove them and inject faults from outside", r.Generator.Count)
	}
	if remote := r.supervisor.FilterRunning(config.GetAllNodes(), false); len(remote) > 0 {
		return fmt.Errorf("the workload has faults, but node %v was not started on this machine by `puckett cluster up`: "+
			"remove them and inject faults from outside", remote[0])
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	if err := r.supervisor.GetClient(0).SetFaults(ctx, admin.Faults{}); err != nil {
		return fmt.Errorf("the workload has faults: %w", err)
	}
	return nil
}

// noteMemoryFileSystem reports a temporary cluster whose syncs reach no disk.
func (r *run) noteMemoryFileSystem() {
	const tmpfsMagic = 0x01021994
	directory := r.supervisor.GetConfig().GetDirectory()
	var fileSystem syscall.Statfs_t
	if r.ClusterFile == "" && syscall.Statfs(directory, &fileSystem) == nil && fileSystem.Type == tmpfsMagic {
		r.addNote(directory + " is on tmpfs, so syncs cost nothing and data uses memory; --data-directory selects a disk")
	}
}

func (r *run) saveLogs() error {
	if r.Temporary.LogDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(r.Temporary.LogDirectory, 0o750); err != nil {
		return fmt.Errorf("save node logs: %w", err)
	}
	for _, path := range r.processes.ListLogPaths() {
		content, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(filepath.Join(r.Temporary.LogDirectory, filepath.Base(path)), content, 0o600)
		}
		if err != nil {
			return fmt.Errorf("save node logs: %w", err)
		}
	}
	return nil
}

// runWithLatency calls phase with the workload's latency injected at all nodes. If a running cluster
// does not allow that, the phase runs on the real network and the report says so.
func (r *run) runWithLatency(ctx context.Context, phase func(context.Context) error) error {
	network := r.plan.Network
	if network == (workload.Network{}) {
		return phase(ctx)
	}
	err := r.nemesis.SetNetwork(ctx, network)
	switch {
	case errors.Is(err, admin.ErrFaultInjectionDisabled):
		r.addNote(fmt.Sprintf("network.round_trip %v and network.jitter %v were not injected, because nodes run without --enable-fault-injection",
			max(network.RoundTrip, network.ZoneRoundTrip), network.Jitter))
		return phase(ctx)
	case err != nil:
		err = fmt.Errorf("inject network latency: %w", err)
	default:
		err = phase(ctx)
	}
	// A running cluster outlives the run, so it loses the latency even after a failure.
	if removalErr := r.nemesis.SetNetwork(context.WithoutCancel(ctx), workload.Network{}); removalErr != nil {
		r.logger.Printf("some nodes may keep the injected latency: %v", removalErr)
	}
	return err
}

// watchNodes calls phases. Meanwhile it samples the memory of a temporary cluster, and cancels the
// phases if one of its nodes exits on its own.
func (r *run) watchNodes(ctx context.Context, phases func(context.Context) error) error {
	if r.ClusterFile != "" {
		return r.compareNodeProcesses(ctx, phases)
	}
	defer func() { r.measured.WatchedNodeCount = r.report.NodeCount }()
	phaseContext, cancelPhases := context.WithCancel(ctx)
	defer cancelPhases()
	var phaseErr error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		phaseErr = phases(phaseContext)
	}()
	for {
		r.report.PeakMemoryBytes = max(r.report.PeakMemoryBytes, int64(r.processes.GetUsage().MemoryBytes))
		select {
		case <-finished:
			return cmp.Or(r.nemesis.FindUnexpectedExit(), phaseErr)
		case <-time.After(watchInterval):
		}
		if err := r.nemesis.FindUnexpectedExit(); err != nil {
			cancelPhases()
			<-finished
			return err
		}
	}
}

// recordExit adds a violation for the node exit that err describes.
func (r *run) recordExit(err error) {
	summary, excerpt, _ := strings.Cut(err.Error(), "\n")
	elapsed := r.clock.getElapsed()
	r.measured.NodeExits = append(r.measured.NodeExits, checker.Violation{
		Property: checker.PropertyNodeSurvival, Promise: 1, Summary: summary, Evidence: strings.Split(excerpt, "\n"), Start: elapsed, End: elapsed,
	})
}

// readStatuses returns the status of every node, indexed by address. That of a node that does not
// answer is zero, and the error names one such node.
func (r *run) readStatuses(ctx context.Context) ([]admin.Status, error) {
	r.supervisor.RefreshPlacement(ctx)
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return collectFromNodes(r.supervisor.GetConfig().GetAllNodes(), func(node wire.Address) (admin.Status, error) {
		return r.supervisor.GetStatus(ctx, node)
	})
}

// collectFromNodes calls query concurrently for all of nodes. It returns all results and the first error.
func collectFromNodes[T any](nodes []wire.Address, query func(wire.Address) (T, error)) ([]T, error) {
	results := make([]T, len(nodes))
	var group errgroup.Group
	for index, node := range nodes {
		group.Go(func() error {
			result, err := query(node)
			if err != nil {
				return fmt.Errorf("node %v: %w", node, err)
			}
			results[index] = result
			return nil
		})
	}
	return results, group.Wait()
}
