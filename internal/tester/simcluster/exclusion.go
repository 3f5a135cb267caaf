package simcluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
)

// maxExclusionDelay bounds the time from a replica's failure to its exclusion, beyond the
// exclusion timeout, if no other fault is active.
const maxExclusionDelay = 1200 * time.Millisecond

func (n *Node) describeState(data []byte) replica.StateInfo {
	info, err := replica.DescribeState(data)
	if err != nil {
		n.cluster.Fail(fmt.Errorf("node %v: %w", n.Address, err))
	}
	return info
}

// checkExclusion verifies what a single handshake reply relies on: a current disk with a confirmed
// exclusion has every committed entry. An exclusion of an earlier recovery epoch completes no handshake.
func (n *Node) checkExclusion() {
	disk := &n.log.durable
	if state := n.describeState(disk.state); !state.IsExclusionConfirmed() || state.GetRecoveryEpoch() != n.monitor.recoveryEpoch {
		return
	}
	if n.monitor.hasConfirmedExclusion = true; n.hasLostData {
		return
	}
	// A rolled-back former instance can pass its outdated log and exclusion to a peer.
	if n.monitor.allowsForks && slices.ContainsFunc(n.cluster.GetGroup(n.Address.GetShard()), (*Node).hasRunningFormer) {
		return
	}
	if lastIndex, committedIndex := n.getDurableIndex(), n.monitor.committedIndex; lastIndex < committedIndex {
		n.cluster.Fail(fmt.Errorf("node %v has a confirmed exclusion and last index %d, expected the committed index %d", n.Address, lastIndex, committedIndex))
	}
}

// getDurableIndex returns the last index of the synced log or of the checkpoint, whichever is higher.
func (n *Node) getDurableIndex() uint64 {
	lastIndex := n.Store.GetCheckpoint().Index
	if disk := &n.log.durable; len(disk.entries) > 0 {
		lastIndex = max(lastIndex, disk.firstIndex+uint64(len(disk.entries))-1)
	}
	return lastIndex
}

func (f *faultInjector) getPeers(node *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(f.GetGroup(node.Address.GetShard())), func(peer *Node) bool { return peer == node })
}

// drawDelay returns a duration of at most limit. Every order of magnitude is likely.
func (f *faultInjector) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit>>f.random.IntN(8)) + 1))
}

// runAfterCondition calls action soon after condition holds, or after timeout.
func (f *faultInjector) runAfterCondition(timeout time.Duration, condition func() bool, action func()) {
	const pollInterval = 5 * time.Millisecond
	if timeout <= 0 || f.now >= f.endTime || condition() {
		f.scheduleUndoAfter(f.drawDelay(100*time.Millisecond), action)
		return
	}
	f.scheduleUndoAfter(pollInterval, func() { f.runAfterCondition(timeout-pollInterval, condition, action) })
}

// silenceNode stops, isolates or pauses node.
func (f *faultInjector) silenceNode(node *Node) (undo func()) {
	switch f.random.IntN(4) {
	case 0:
		node.LosePower()
	case 1:
		node.Crash()
	case 2:
		node.Pause()
		return node.Resume
	default:
		return f.IsolateNodes(node.Address).Remove
	}
	return node.Start
}

// rebootNodes reboots a random subset of nodes, and may give one of them an empty or older disk.
func (f *faultInjector) rebootNodes(nodes []*Node) {
	first := DrawOne(f.random, nodes...)
	if f.random.IntN(3) > 0 {
		f.replaceDisk(first)
	}
	for _, node := range nodes {
		if node == first || f.random.IntN(3) == 0 {
			node.LosePower()
			f.scheduleUndoAfter(f.drawDelay(200*time.Millisecond), node.Start)
		}
	}
}

// rebootDuringExclusion silences a replica until its peers exclude it, which independent faults
// seldom do. It then either reboots survivors, or lets the replica return first.
func (f *faultInjector) rebootDuringExclusion() func() {
	silent := f.drawAnyNode()
	survivors := f.getPeers(silent)
	copyRandomDisk := func() { f.copyDisk(DrawOne(f.random, survivors...)) }
	// The lagging survivor lacks entries that the other has committed with the silent replica.
	lag := f.DropMessages(MatchTo(DrawOne(f.random, survivors...).Address), MatchName("MsgApp"))
	f.scheduleUndoAfter(f.drawDelay(2*time.Second), lag.Remove)
	copyRandomDisk()
	f.scheduleUndoAfter(f.drawDelay(100*time.Millisecond), func() {
		endSilence := f.silenceNode(silent)
		isExcluded := func() bool { return survivors[0].GetStatus().ExcludedPeer != "" }
		f.runAfterCondition(f.config.Options.ExclusionTimeout+maxExclusionDelay, isExcluded, func() {
			copyRandomDisk()
			if f.random.IntN(2) == 0 {
				f.rebootNodes(survivors)
				f.scheduleUndo(endSilence)
			} else {
				endSilence()
				f.interruptReadmission(silent, survivors)
			}
		})
	})
	return nil
}

// interruptReadmission separates one survivor from the group, at some step of a readmission. The
// other commits with the returned replica if it can, and then loses its disk as that replica fails.
func (f *faultInjector) interruptReadmission(returned *Node, survivors []*Node) {
	separated := DrawOne(f.random, survivors...)
	f.scheduleUndoAfter(f.drawDelay(400*time.Millisecond), func() {
		partition := f.IsolateNodes(separated.Address)
		f.scheduleUndoAfter(f.drawDelay(2*time.Second), func() {
			f.scheduleUndo(f.silenceNode(returned))
			f.rebootNodes(survivors)
			partition.Remove()
		})
	})
}
