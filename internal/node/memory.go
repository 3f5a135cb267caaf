package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/puckett-rail/puckett/internal/base/hostmemory"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

const (
	// nodeMemoryPercent is the share of a host's memory that its nodes divide. The rest is for the
	// page cache, which holds the tables, and for other programs such as a load generator.
	nodeMemoryPercent = 65
	// processMemoryBytes is what an average node uses under overload besides its store. See journal/memory-budget.md.
	processMemoryBytes = 48 << 20
	// A node keeps its budget while its host gains at most 1/toleratedGrowthDivisor of its nodes.
	toleratedGrowthDivisor = 8
	// minDefaultMemoryBytes is the least default of memory_bytes.
	minDefaultMemoryBytes = 16 << 20
	// The garbage collector gets 1/ballastDivisor of the default budget as headroom, up to maxBallastBytes.
	ballastDivisor, maxBallastBytes = 10, 48 << 20
	// hugeHeapBytes of the Go heap use huge pages. That covers the heap of a leader at full load.
	hugeHeapBytes = 256 << 20
)

// applyDefaultMemoryBudget sets memory_bytes, unless the cluster file does.
func (n *node) applyDefaultMemoryBudget() error {
	if n.tuning.Storage.MemoryBytes != 0 {
		return nil
	}
	n.sharingNodeCount.Store(int64(CountHostNodes(n.Cluster, n.Self)))
	return n.applyMemoryShare()
}

// applyMemoryShare sets memory_bytes from sharingNodeCount.
func (n *node) applyMemoryShare() error {
	hostBytes, err := hostmemory.ReadLimit()
	if err != nil {
		return fmt.Errorf("%w; set the tuning switch memory_bytes", err)
	}
	nodeCount := int(n.sharingNodeCount.Load())
	budgetBytes, isSufficient := computeMemoryBudget(int(hostBytes), nodeCount)
	if !isSufficient {
		n.Logger.Warn("the host may run out of memory under load; use fewer nodes on it",
			"host_memory_bytes", hostBytes, "host_node_count", nodeCount, "min_bytes_per_node", minDefaultMemoryBytes+processMemoryBytes)
	}
	headroomBytes := min(budgetBytes/ballastDivisor, budgetBytes-minDefaultMemoryBytes, maxBallastBytes)
	// The nodes of a host allocate equally fast, and would all collect at the same time.
	ballast := make([]byte, headroomBytes-rand.IntN(headroomBytes/2+1))
	n.ballast.Store(&ballast)
	n.tuning.Storage.MemoryBytes = budgetBytes - headroomBytes
	return nil
}

func (n *node) getBallastBytes() uint64 {
	if ballast := n.ballast.Load(); ballast != nil {
		return uint64(len(*ballast))
	}
	return 0
}

// errReopen ends an event loop so that the next one has a lower memory budget.
var errReopen = errors.New("the memory budget has changed")

// HasExcessMemory reports whether a node with the given admin.Status.SharingNodeCount must lower its
// budget for a host with nodeCount nodes.
func HasExcessMemory(sharingNodeCount, nodeCount int) bool {
	return sharingNodeCount > 0 && nodeCount > sharingNodeCount+sharingNodeCount/toleratedGrowthDivisor
}

// ShareMemory implements admin.Mover. A store cannot shrink, so the node reopens its files.
func (n *node) ShareMemory(ctx context.Context, nodeCount int) error {
	return n.RunWithoutPhaseChange(func() error { return n.lowerMemoryShare(ctx, nodeCount) })
}

func (n *node) lowerMemoryShare(ctx context.Context, nodeCount int) error {
	if !HasExcessMemory(int(n.sharingNodeCount.Load()), nodeCount) {
		return nil
	}
	loop, err := n.getLoop()
	if err != nil {
		return err
	}
	return n.handOverAndStop(ctx, loop, errReopen, func() { n.sharingNodeCount.Store(int64(nodeCount)) })
}

// handOverAndStop hands over leadership, calls beforeStop, and ends loop with reason.
func (n *node) handOverAndStop(ctx context.Context, loop *eventLoop, reason error, beforeStop func()) error {
	return n.HandOverReplica(func() error {
		beforeStop()
		loop.requestStop(reason)
		select {
		case <-loop.stopped:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
}

// CountHostNodes counts the replicas that the machine of self holds or will receive. All loopback
// addresses are one machine.
func CountHostNodes(cluster *clusterfile.Config, self wire.Address) (nodeCount int) {
	host := cluster.Nodes[self].Host
	isOnMachine := func(other *clusterfile.Node) bool {
		return other != nil && (other.Host == host || clusterfile.IsLoopback(other.Host) && clusterfile.IsLoopback(host))
	}
	for _, other := range cluster.Nodes {
		if isOnMachine(&other) || isOnMachine(cluster.FindIncoming(other.Address)) {
			nodeCount++
		}
	}
	return nodeCount
}

// computeMemoryBudget returns the memory of one store, and whether all nodeCount nodes fit in their
// share of hostBytes.
func computeMemoryBudget(hostBytes, nodeCount int) (budgetBytes int, isSufficient bool) {
	budgetBytes = hostBytes/100*nodeMemoryPercent/nodeCount - processMemoryBytes
	return min(max(budgetBytes, minDefaultMemoryBytes), storage.MaxMemoryBytes), budgetBytes >= minDefaultMemoryBytes
}
