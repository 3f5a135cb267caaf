package node

import (
	"context"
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

// applyDefaultMemoryBudget derives the budget from the host, unless the cluster file sets memory_bytes.
func (n *node) applyDefaultMemoryBudget() error {
	if n.tuning.Storage.MemoryBytes != 0 {
		return nil
	}
	err := n.applyMemoryShare(CountHostNodes(n.Cluster, n.Self))
	n.tuning.Storage.MemoryBytes = int(n.storeMemoryBytes.Load())
	return err
}

// applyMemoryShare sets the budget of one of nodeCount nodes on the machine.
func (n *node) applyMemoryShare(nodeCount int) error {
	hostBytes, err := hostmemory.ReadLimit()
	if err != nil {
		return fmt.Errorf("%w; set the tuning switch memory_bytes", err)
	}
	budgetBytes, isSufficient := computeMemoryBudget(int(hostBytes), nodeCount)
	if !isSufficient {
		n.Logger.Warn("the host may run out of memory under load; use fewer nodes on it",
			"host_memory_bytes", hostBytes, "host_node_count", nodeCount, "min_bytes_per_node", minDefaultMemoryBytes+processMemoryBytes)
	}
	headroomBytes := min(budgetBytes/ballastDivisor, budgetBytes-minDefaultMemoryBytes, maxBallastBytes)
	if previous := n.ballast.Load(); previous == nil || len(*previous) > headroomBytes {
		// The nodes of a host allocate equally fast, and would all collect at the same time.
		ballast := make([]byte, headroomBytes-rand.IntN(headroomBytes/2+1))
		n.ballast.Store(&ballast)
	}
	n.storeMemoryBytes.Store(int64(budgetBytes - headroomBytes))
	n.sharingNodeCount.Store(int64(nodeCount))
	return nil
}

func (n *node) getBallastBytes() uint64 {
	if ballast := n.ballast.Load(); ballast != nil {
		return uint64(len(*ballast))
	}
	return 0
}

// HasExcessMemory reports whether a node with the given admin.Status.SharingNodeCount must lower its
// budget for a host with nodeCount nodes.
func HasExcessMemory(sharingNodeCount, nodeCount int) bool {
	return sharingNodeCount > 0 && nodeCount > sharingNodeCount+sharingNodeCount/toleratedGrowthDivisor
}

// ShareMemory implements admin.Mover. It does not wait for the event loop, whose next iteration calls enforceMemoryBudget.
func (n *node) ShareMemory(_ context.Context, nodeCount int) error {
	n.memoryMutex.Lock()
	defer n.memoryMutex.Unlock()
	if !HasExcessMemory(int(n.sharingNodeCount.Load()), nodeCount) {
		return nil
	}
	if err := n.applyMemoryShare(nodeCount); err != nil {
		return err
	}
	n.Logger.Info("lowered the memory budget", "memory_bytes", n.storeMemoryBytes.Load(), "host_node_count", nodeCount)
	return nil
}

// enforceMemoryBudget runs on the event loop.
func (n *node) enforceMemoryBudget(loop *eventLoop) {
	if memoryBytes := n.storeMemoryBytes.Load(); memoryBytes > 0 {
		loop.store.LowerMemory(int(memoryBytes))
	}
}

// GetMachineName returns the same name for all hosts that divide the memory and the cores of one machine: all loopback addresses do.
func GetMachineName(host string) string {
	if clusterfile.IsLoopback(host) {
		return "localhost"
	}
	return host
}

// CountHostNodes counts the replicas that the machine of self holds or will receive.
func CountHostNodes(cluster *clusterfile.Config, self wire.Address) (nodeCount int) {
	machine := GetMachineName(cluster.Nodes[self].Host)
	isOnMachine := func(other *clusterfile.Node) bool { return other != nil && GetMachineName(other.Host) == machine }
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
