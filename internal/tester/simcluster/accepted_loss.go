package simcluster

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// recoveryEpochMonitor is the part of a shardMonitor for faults outside the fault model. After such a fault a shard may
// lose committed entries, but none of its latest recovery epoch.
type recoveryEpochMonitor struct {
	// hasConsent is true from an operator's acceptance of a loss until a leader serves in the resulting recovery epoch.
	hasConsent bool
	// acceptedEpoch is the lowest that can result from the latest acceptance.
	acceptedEpoch format.RecoveryEpoch
	// allowsForks is set by AllowForks.
	allowsForks bool
	// recoveryEpoch is the highest of any replica, and recoveryEpochHashes has the hash of its applied entry at each index.
	recoveryEpoch       format.RecoveryEpoch
	recoveryEpochHashes map[uint64]uint64
}

// OverrideRejoin is the force-rejoin command for a running node.
func (n *Node) OverrideRejoin() error {
	err := n.Replica.OverrideRejoin(n.GetClock())
	n.cluster.Logf("%v is forced to rejoin, with error %v", n.Address, err)
	if err == nil {
		n.monitor.recordConsent(n.Replica.GetRecoveryEpoch())
		n.trackRecoveryEpoch()
	}
	n.Wake()
	return err
}

// ReplaceAcceptingLoss is replace-host with --accept-data-loss. It leaves a stopped machine with an empty disk.
func (n *Node) ReplaceAcceptingLoss() {
	n.ReinstallMachine()
	n.cluster.hasLoss = n.cluster.hasLoss || !n.cluster.latestMap.IsEqualTo(n.cluster.config.SlotMap)
	monitor := n.monitor
	n.generation, n.record.recoveryEpoch = n.generation+2, monitor.recoveryEpoch.GetNext(time.Unix(0, 0).Add(WallClockOrigin+n.cluster.now))
	n.record.acceptedEpoch = n.record.recoveryEpoch
	monitor.recordConsent(n.record.recoveryEpoch)
}

func (m *recoveryEpochMonitor) recordConsent(acceptedEpoch format.RecoveryEpoch) {
	m.hasConsent, m.acceptedEpoch = true, max(m.acceptedEpoch, acceptedEpoch)
}

// recordService ends the consent once a leader serves in the latest recovery epoch.
func (m *recoveryEpochMonitor) recordService(term uint64) {
	m.hasConsent = m.hasConsent && format.GetRecoveryEpoch(term) < max(m.acceptedEpoch, m.recoveryEpoch)
}

// mayDiscardDisk reports whether the node has yet to apply an entry of the latest recovery epoch, and so may have abandoned ones.
func (n *Node) mayDiscardDisk() bool { return n.appliedEpoch < n.monitor.recoveryEpoch }

// ReinstallMachine leaves a stopped machine with an empty disk, and a cluster file that records no recovery epoch.
func (n *Node) ReinstallMachine() {
	n.WipeDisk()
	n.LosePower()
	n.record, n.followsRetirement = machineRecord{}, false
}

// CopyClusterFile gives the machine a cluster file that records the shard's latest recovery epoch.
func (n *Node) CopyClusterFile() {
	n.record.recoveryEpoch = max(n.monitor.recoveryEpoch, n.monitor.acceptedEpoch)
}

// RepeatInstallation is ReinstallMachine with the cluster file and the flags of the instance's first start.
func (n *Node) RepeatInstallation() {
	acceptedEpoch, followsRetirement := n.record.acceptedEpoch, n.followsRetirement
	n.ReinstallMachine()
	n.record.recoveryEpoch, n.record.acceptedEpoch, n.followsRetirement = acceptedEpoch, acceptedEpoch, followsRetirement
}

// AllowForks lets the replicas of shard apply different entries within its first recovery epoch, and begin another without
// consent. It is for a test of a loss that leaves no evidence.
func (c *Cluster) AllowForks(shard keyspace.ShardID) { c.GetGroup(shard)[0].monitor.allowsForks = true }

// GetRecoveryEpoch returns the latest recovery epoch of shard.
func (c *Cluster) GetRecoveryEpoch(shard keyspace.ShardID) format.RecoveryEpoch {
	return c.GetGroup(shard)[0].monitor.recoveryEpoch
}

// trackRecoveryEpoch reports the recovery epoch of a running node to the monitor.
func (n *Node) trackRecoveryEpoch() {
	recoveryEpoch, monitor := n.Replica.GetRecoveryEpoch(), n.monitor
	if n.appliedEpoch = n.Replica.GetAppliedRecoveryEpoch(); recoveryEpoch <= monitor.recoveryEpoch {
		return
	}
	if !monitor.hasConsent && !monitor.allowsForks {
		n.cluster.Fail(fmt.Errorf("node %v entered recovery epoch %d without an operator's consent", n.Address, recoveryEpoch))
	}
	monitor.recoveryEpoch, monitor.recoveryEpochHashes, monitor.committedIndex = recoveryEpoch, map[uint64]uint64{}, 0
}

// checkEntryOfLatestRecoveryEpoch is shardMonitor.checkApply for the last applied entry, which has data.
func (n *Node) checkEntryOfLatestRecoveryEpoch(data []byte) {
	monitor, entry := n.monitor, entryID{n.Replica.GetAppliedIndex(), xxhash.Sum64(data)}
	if data == nil || monitor.recoveryEpoch == 0 || n.Replica.GetAppliedRecoveryEpoch() < monitor.recoveryEpoch {
		return
	}
	if hash, isApplied := monitor.recoveryEpochHashes[entry.index]; isApplied && hash != entry.hash || bits.OnesCount8(monitor.syncedOn[entry]) < 2 {
		n.cluster.Fail(fmt.Errorf("node %v applied an entry of recovery epoch %d at index %d that differs from an earlier one, or is not on two disks", n.Address, monitor.recoveryEpoch, entry.index))
	}
	monitor.recoveryEpochHashes[entry.index], monitor.committedIndex = entry.hash, max(monitor.committedIndex, entry.index)
}

// discardAbandonedDisk restarts the node with an empty disk after replica.ErrLogDiverged.
func (n *Node) discardAbandonedDisk(reason error) {
	if n.cluster.Logf("%v stops: %v", n.Address, reason); n.monitor.recoveryEpoch == 0 {
		n.cluster.Fail(fmt.Errorf("node %v, although no commit can have been lost: %w", n.Address, reason))
	}
	startCount := n.startCount
	n.cluster.ScheduleAction(0, func() {
		if n.IsRunning() && n.startCount == startCount {
			n.WipeDisk()
			n.discardReason = reason
			n.Start()
		}
	})
}
