package simcluster

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// historyMonitor is the part of a shardMonitor for faults outside the fault model. After such a fault a shard may
// lose committed entries, but none of its latest history.
type historyMonitor struct {
	// mayLoseCommits is true after an override, or a loss of data on two replicas.
	mayLoseCommits bool
	// allowsForks is set by AllowForks.
	allowsForks bool
	// history is the highest of any replica, and historyHashes has the hash of its applied entry at each index.
	history       format.History
	historyHashes map[uint64]uint64
}

// OverrideRejoin is the force-rejoin command for a running node.
func (n *Node) OverrideRejoin() error {
	err := n.Replica.OverrideRejoin(n.GetClock())
	n.cluster.Logf("%v is forced to rejoin, with error %v", n.Address, err)
	if err == nil {
		n.getMonitor().mayLoseCommits = true
		n.trackHistory()
	}
	n.Wake()
	return err
}

// ReplaceAcceptingLoss is replace-host with --accept-data-loss. It leaves a stopped machine with an empty disk.
func (n *Node) ReplaceAcceptingLoss() {
	n.ReinstallMachine()
	monitor := n.getMonitor()
	n.generation, n.minHistory, monitor.mayLoseCommits = n.generation+2, monitor.history.GetNext(time.Unix(0, 0).Add(WallClockOrigin+n.cluster.now)), true
}

// ReinstallMachine leaves a stopped machine with an empty disk, and a cluster file that records no history.
func (n *Node) ReinstallMachine() {
	n.WipeDisk()
	n.LosePower()
	n.minHistory, n.hasJoinRecord = 0, false
}

// AllowForks lets the replicas of shard apply different entries within its first history, for a test of a loss that leaves no evidence.
func (c *Cluster) AllowForks(shard keyspace.ShardID) { c.monitors[shard].allowsForks = true }

// GetHistory returns the latest history of shard.
func (c *Cluster) GetHistory(shard keyspace.ShardID) format.History { return c.monitors[shard].history }

// trackHistory reports the history of a running node to the monitor.
func (n *Node) trackHistory() {
	history, monitor := n.Replica.GetHistory(), n.getMonitor()
	if history <= monitor.history {
		return
	}
	if !monitor.mayLoseCommits {
		n.cluster.Fail(fmt.Errorf("node %v entered history %d, although no commit can have been lost", n.Address, history))
	}
	monitor.history, monitor.historyHashes, monitor.committedIndex = history, map[uint64]uint64{}, 0
}

// checkEntryOfLatestHistory is shardMonitor.checkApply for the last applied entry, which has data.
func (n *Node) checkEntryOfLatestHistory(data []byte) {
	monitor, entry := n.getMonitor(), entryID{n.Replica.GetAppliedIndex(), xxhash.Sum64(data)}
	if data == nil || monitor.history == 0 || n.Replica.GetAppliedHistory() < monitor.history {
		return
	}
	if hash, isApplied := monitor.historyHashes[entry.index]; isApplied && hash != entry.hash || bits.OnesCount8(monitor.syncedOn[entry]) < 2 {
		n.cluster.Fail(fmt.Errorf("node %v applied an entry of history %d at index %d that differs from an earlier one, or is not on two disks", n.Address, monitor.history, entry.index))
	}
	monitor.historyHashes[entry.index], monitor.committedIndex = entry.hash, max(monitor.committedIndex, entry.index)
}

// discardAbandonedDisk restarts the node with an empty disk after replica.ErrAbandoned.
func (n *Node) discardAbandonedDisk(reason error) {
	if n.cluster.Logf("%v stops: %v", n.Address, reason); !n.getMonitor().mayLoseCommits {
		n.cluster.Fail(fmt.Errorf("node %v, although no commit can have been lost: %w", n.Address, reason))
	}
	startCount := n.startCount
	n.cluster.ScheduleAction(0, func() {
		if n.IsRunning() && n.startCount == startCount {
			n.WipeDisk()
			n.Start()
		}
	})
}
