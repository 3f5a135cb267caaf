package simcluster

import (
	"errors"
	"fmt"
)

// CorruptRow changes a row of the running node without a log entry, as a fault of its memory would.
func (n *Node) CorruptRow(key string, value []byte) {
	n.cluster.Logf("%v has its row %q corrupted", n.Address, key)
	n.Store.Put(key, value)
	n.cluster.hasCorruptRows = true
}

// checkScrub fails if replicas that have only applied their log report different rows.
func (n *Node) checkScrub() error {
	if n.Replica.GetScrubStatus().MismatchCount > 0 && !n.cluster.hasCorruptRows {
		return errors.New("the digests of its shard differ, although no row was corrupted")
	}
	return nil
}

// discardDivergedStore restarts the node with its log and an empty store after replica.ErrRowsDiverged.
func (n *Node) discardDivergedStore(reason error) {
	if n.cluster.Logf("%v stops: %v", n.Address, reason); !n.cluster.hasCorruptRows {
		n.cluster.Fail(fmt.Errorf("node %v, although no row was corrupted: %w", n.Address, reason))
	}
	startCount := n.startCount
	n.cluster.ScheduleAction(0, func() {
		if n.IsRunning() && n.startCount == startCount {
			n.DiscardedStoreCount++
			n.WipeStore()
			n.Start()
		}
	})
}
