package replica

import "github.com/puckett-rail/puckett/internal/core/keyspace"

// SetDiskFull reports whether a write of the node waits for free space.
func (r *Replica) SetDiskFull(isFull bool) { r.isDiskFull = isFull }

// isOutOfSpace reports whether a full disk keeps the replica from taking entries. It may at first delay
// only a checkpoint, while the log fills a file that it has already allocated.
func (r *Replica) isOutOfSpace() bool {
	return r.isDiskFull && (r.writer.getPendingAge() >= r.options.HeartbeatInterval || r.store.IsFull())
}

// IsBlockedByFullDisk reports whether the replica is out of space, and does not serve.
func (r *Replica) IsBlockedByFullDisk() bool {
	return r.isOutOfSpace() && !r.applier.published.isServing
}

// lacksQuorumWithSpace reports whether full disks keep this leader from committing. Such followers still
// answer heartbeats, so it would otherwise appear to serve, and refuse its clients as if it were overloaded.
func (r *Replica) lacksQuorumWithSpace() bool {
	fullCount, silentCount := 0, 0
	if r.isOutOfSpace() {
		fullCount++
	}
	for _, follower := range r.leadership.followers {
		if follower.isSilent(r.leadership.getQuorumTimeout()) {
			silentCount++
		} else if follower.report.isOutOfSpace {
			fullCount++
		}
	}
	return fullCount > 0 && fullCount+silentCount > keyspace.ReplicaCount/2
}
