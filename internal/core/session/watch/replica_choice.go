package watch

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// A poll may take pollTimeoutFactor times the recent latency, within these bounds.
	minPollTimeout, maxPollTimeout = 400 * time.Millisecond, 8 * time.Second
	pollTimeoutFactor              = 4
	// leaderStayTime is how long the polls stay at a leader after both followers have failed.
	leaderStayTime = 10 * time.Second
)

// replicaChoice selects the replica that answers all polls of one shard. It changes only after a failure, or to spare a leader.
type replicaChoice struct {
	replica   int
	isChosen  bool
	startTime time.Duration
	// latency is the recent peak. A timeout raises it.
	latency time.Duration
}

// selectReplica starts at the follower that a new leader's commits do not wait for.
func (c *replicaChoice) selectReplica(now time.Duration, leader int) int {
	if !c.isChosen || c.replica == leader && now-c.startTime >= leaderStayTime {
		c.replica, c.isChosen, c.startTime = getPreviousReplica(leader), true, now
	}
	return c.replica
}

func getPreviousReplica(replica int) int {
	return (replica + keyspace.ReplicaCount - 1) % keyspace.ReplicaCount
}

func (c *replicaChoice) getTimeout() time.Duration {
	return min(max(pollTimeoutFactor*c.latency, minPollTimeout), maxPollTimeout)
}

func (c *replicaChoice) recordLatency(latency time.Duration) {
	c.latency = max(latency, c.latency-c.latency/16)
}

// recordFailure changes the replica once for all the polls that have failed there.
func (c *replicaChoice) recordFailure(now time.Duration, replica int, isTimeout bool) {
	if replica != c.replica {
		return
	}
	if c.replica, c.startTime = getPreviousReplica(replica), now; isTimeout {
		c.latency = c.getTimeout() * 3 / (2 * pollTimeoutFactor)
	}
}
