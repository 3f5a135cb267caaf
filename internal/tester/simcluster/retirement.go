package simcluster

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/replica"
)

// GetGeneration returns the generation with which the node starts.
func (n *Node) GetGeneration() replica.Generation { return n.generation }

// RetirePeer is POST /admin/retire. A node that is stopped or paused returns the zero report.
func (n *Node) RetirePeer(peer int, minGeneration replica.Generation) replica.RetirementReport {
	if !n.IsRunning() || n.isPaused {
		return replica.RetirementReport{}
	}
	report, err := n.Replica.RetirePeer(peer, minGeneration)
	if err != nil {
		n.cluster.Fail(err)
	}
	n.Wake()
	return report
}

// RaiseGeneration kills the process, and gives its own directory generation. That cancels a retirement.
func (n *Node) RaiseGeneration(generation replica.Generation) {
	n.Crash()
	n.setGeneration(generation)
}

func (n *Node) setGeneration(generation replica.Generation) {
	if generation <= n.generation {
		n.cluster.Fail(fmt.Errorf("node %v is given generation %d, expected one above %d", n.Address, generation, n.generation))
	}
	n.cluster.Logf("%v gets generation %d", n.Address, generation)
	n.generation, n.record.acceptedEpoch = generation, 0
}

// isRestartedSuccessor reports whether a new instance may count as a lost disk. After a restart in its first handshake, a peer can know an
// incarnation that its disk lacks, as after a reinstallation. That matters only once a survivor has no confirmed exclusion.
func (n *Node) isRestartedSuccessor() bool {
	if !n.followsRetirement || n.hasRejoined || n.startCount <= n.retirementStartCount+1 {
		return false
	}
	return slices.ContainsFunc(n.cluster.GetGroup(n.Address.GetShard()), func(survivor *Node) bool {
		return survivor != n && !survivor.describeState(survivor.log.durable.state).IsExclusionConfirmed()
	})
}

// ReplaceRetiredInstance is the commit point of a retirement. It leaves n stopped on a new machine, with generation, and returns
// the former instance as MoveReplica does. It fails the run unless each survivor that has its data makes that replacement safe.
func (n *Node) ReplaceRetiredInstance(generation replica.Generation, isForFormer Filter) (former *Node) {
	monitor := n.monitor
	for number, survivor := range n.cluster.GetGroup(n.Address.GetShard()) {
		n.peerGenerations[number] = survivor.generation
		if survivor == n || survivor.hasLostData {
			continue
		}
		minGeneration := survivor.describeState(survivor.log.durable.state).GetMinGeneration(n.Address.GetReplica())
		if lastIndex := survivor.getDurableIndex(); minGeneration < generation || lastIndex < monitor.committedIndex {
			n.cluster.Fail(fmt.Errorf("node %v has synced the minimum generation %d and index %d at the replacement of %v, expected %d and %d",
				survivor.Address, minGeneration, lastIndex, n.Address, generation, monitor.committedIndex))
		}
	}
	former = n.CloneMachine(isForFormer)
	former.successor, former.isRetiredByPeers = n, true
	n.setGeneration(generation)
	n.ReinstallMachine()
	n.CopyClusterFile()
	n.followsRetirement, n.appliedEpoch, n.retirementStartCount = true, monitor.recoveryEpoch, n.startCount
	n.hasLostData, n.isRollbackUndetected, n.hasRejoined = false, false, false
	return former
}
