// Package nemesis executes the fault schedule of a workload against real node processes.
//
// Each occurrence of a fault is an injection that is attached to its nodes. A node's state is
// computed from all its injections, so overlapping faults compose: it is stopped, paused or cut off
// for as long as any of them requires it. An injection counts only if a node shows evidence of it.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/tester/agenthosts"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// recoveryTimeout limits the time, after the end of the schedule, in which replicas that lost data
// must catch up.
const recoveryTimeout = 3 * time.Minute

// Config names the cluster and the schedule.
type Config struct {
	Plan       *workload.Plan
	Supervisor *cluster.Supervisor
	// Hosts is nil unless agents run the nodes.
	Hosts *agenthosts.Cluster
	// History receives every injection, and every fault that did not take effect.
	History *history.History
	// Logger receives one line when an injection begins, and one when it ends.
	Logger *log.Logger
}

// Nemesis controls the faults of one run.
type Nemesis struct {
	Config
	// Timeline reports which shards the faults leave reachable.
	Timeline *Timeline

	origin time.Time
	// nodes includes those of the shards that a reshard adds or removes.
	nodes []*nodeController
	// reshardingMutex serializes the faults for which IsResharding is true.
	reshardingMutex sync.Mutex
	// recoverySlots has one semaphore per shard. An injection that destroys data holds it until the
	// replica has caught up, because the fault model allows one such replica per shard.
	recoverySlots []chan struct{}
}

// New returns a nemesis that has injected nothing.
func New(config Config) *Nemesis {
	initial := config.Supervisor.GetConfig()
	maxShardCount := config.Plan.GetMaxShardCount(initial.ShardCount)
	n := &Nemesis{Config: config, Timeline: NewTimeline(maxShardCount)}
	n.Timeline.slotMap.Store(new(initial.GetKeyspace()))
	for address := range wire.Address(maxShardCount * keyspace.ReplicaCount) {
		node := &nodeController{address: address, supervisor: config.Supervisor, hasAgent: config.Hosts != nil}
		node.setAbsent(int(address) >= len(initial.Nodes))
		n.nodes = append(n.nodes, node)
	}
	for range maxShardCount {
		n.recoverySlots = append(n.recoverySlots, make(chan struct{}, 1))
	}
	return n
}

// SetNetwork replaces the latency that is injected at every node, including nodes restarted later.
func (n *Nemesis) SetNetwork(ctx context.Context, network workload.Network) error {
	return runOnNodes(n.nodes, func(node *nodeController) error {
		return node.setNetwork(ctx, n.getNetworkFaults(node.address, network))
	})
}

// FindUnexpectedExit returns an error with the log excerpt of a node that is not running although
// no fault has stopped it. It requires that all nodes are local.
func (n *Nemesis) FindUnexpectedExit() error {
	if n.Hosts != nil {
		if err := n.Hosts.FindUnexpectedExit(); err != nil {
			return fmt.Errorf("%w: %w", ErrNodeExited, err)
		}
	}
	for _, node := range n.nodes {
		if err := node.findUnexpectedExit(); err != nil {
			return err
		}
	}
	return nil
}

// TrackProcesses makes each later restart of a local node that no injection causes an ErrNodeExited. Call it before Run.
func (n *Nemesis) TrackProcesses() {
	for _, node := range n.nodes {
		if !node.isAbsent.Load() {
			node.expectedPID = n.Supervisor.GetPID(node.address)
		}
	}
}

// CheckProcess is FindUnexpectedExit for one local node.
func (n *Nemesis) CheckProcess(node wire.Address) error { return n.nodes[node].findUnexpectedExit() }

// Run executes the schedule, whose times count from origin. It returns once every fault is undone
// and every replica that lost data has caught up. It undoes the active faults if ctx is canceled.
func (n *Nemesis) Run(ctx context.Context, origin time.Time) error {
	n.origin = origin
	scheduleEnd := n.Plan.GetDuration()
	for _, fault := range n.Plan.Faults {
		scheduleEnd = max(scheduleEnd, max(fault.Start, n.Plan.GetDuration())+fault.Duration)
		if fault.Kind == workload.FaultDestroyHost {
			scheduleEnd += n.Hosts.ReplaceAfter
		}
	}
	ctx, cancel := context.WithDeadline(ctx, origin.Add(scheduleEnd+recoveryTimeout))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for index := range n.Plan.Faults {
		group.Go(func() error { return n.runFault(ctx, index) })
	}
	return group.Wait()
}

// runFault runs all occurrences of one fault. They overlap if Duration exceeds Every.
func (n *Nemesis) runFault(ctx context.Context, faultIndex int) error {
	fault := &n.Plan.Faults[faultIndex]
	if fault.Kind.IsResharding() {
		return n.runResharding(ctx, fault)
	}
	group, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex
	var hasTakenEffect bool
	var ineffective []history.Fault
	for occurrence, start := uint64(0), fault.Start; n.sleepUntil(ctx, start-fault.Age) == nil; occurrence++ {
		random := n.Plan.NewRandom(workload.PurposeFaults, uint64(faultIndex)<<32|occurrence)
		current := &injection{Fault: fault, nemesis: n, scheduledStart: start, random: random}
		group.Go(func() error {
			record, err := current.runInjection(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if record.Error != "" {
				ineffective = append(ineffective, record)
			} else {
				hasTakenEffect = true
				n.History.AddFault(record)
			}
			return err
		})
		if start += fault.Every; fault.Every == 0 || start >= n.Plan.GetDuration() {
			break
		}
	}
	err := group.Wait()
	if !hasTakenEffect && len(ineffective) > 0 {
		n.History.AddFault(ineffective[0])
	}
	return err
}

func (n *Nemesis) getElapsed() time.Duration { return time.Since(n.origin) }

func (n *Nemesis) sleepUntil(ctx context.Context, elapsed time.Duration) error {
	return retry.Sleep(ctx, elapsed-n.getElapsed())
}

// runOnNodes calls action concurrently for all of nodes, and returns the first few errors.
func runOnNodes(nodes []*nodeController, action func(*nodeController) error) error {
	const maxErrorCount = 3
	var group sync.WaitGroup
	var mutex sync.Mutex
	var errs []error
	for _, node := range nodes {
		group.Go(func() {
			err := action(node)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && len(errs) < maxErrorCount {
				errs = append(errs, fmt.Errorf("node %v: %w", node.address, err))
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}
