package read

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// A read that locks a row with pending deltas stops new deltas until those are decided. The stopped
// transactions hold other hot rows meanwhile, so every such read pauses all hot rows together, and
// a few dozen a second leave no time for deltas. The leader therefore asks frequent readers to come
// back at the next multiple of an interval on their wall clocks, where they share one pause on all
// shards. See journal/read-groups.md.
const (
	maxGroupInterval = 400 * time.Millisecond
	// pausesPerInterval makes the pause a minor part of the interval.
	pausesPerInterval = 3
	// Any read of a busy row pauses it for about minPauseVoteCount vote delays, whatever the average of its shard.
	minPauseVoteCount = 2
	// loneReadGap is the time since the previous activity after which such a read is not deferred.
	loneReadGap = 250 * time.Millisecond
	// loneReadInterval is the shortest interval that a response can encode.
	loneReadInterval = time.Millisecond
	// pauseWeight is the inverse weight of a new sample in the moving average.
	pauseWeight = 8
	// Under overload, a fetch that stops maxStoppedDeltaCount deltas moves to a later group if deltas that are maxDeltaLag older still go first.
	// Those that it stops would become the next such backlog, and never catch up. See journal/read-pauses.md.
	maxStoppedDeltaCount, maxDeltaLag = 256, maxGroupInterval / 2
	// That group is at a multiple of backlogGroupInterval.
	backlogGroupInterval = 4 * maxGroupInterval
)

// readGrouper chooses the interval of a leader.
type readGrouper struct {
	// pause is the moving average of the time for which such a read stops deltas.
	pause            time.Duration
	lastActivityTime time.Duration
}

// recordActivity notes a read that stops deltas, or a blocked vote, which shows the pauses of other
// shards. Reads that are rare on each shard can still be frequent in the cluster.
func (g *readGrouper) recordActivity(now time.Duration) { g.lastActivityTime = now }

func (g *readGrouper) recordPause(sample time.Duration) {
	g.pause += (min(sample, maxGroupInterval) - g.pause) / pauseWeight
}

// getInterval records a read that would stop deltas, and returns 0 if it should run at once.
func (g *readGrouper) getInterval(now, timeout, voteDelay time.Duration) time.Duration {
	gap := now - g.lastActivityTime
	g.recordActivity(now)
	if gap >= loneReadGap || timeout/4 < flow.MinGroupInterval {
		return 0
	}
	return g.computeInterval(timeout, voteDelay)
}

// computeInterval returns at least flow.MinGroupInterval.
func (g *readGrouper) computeInterval(timeout, voteDelay time.Duration) time.Duration {
	return flow.RoundGroupInterval(pausesPerInterval*max(g.pause, minPauseVoteCount*voteDelay), min(maxGroupInterval, timeout/4))
}

// deferFetch ends a fetch that holds nothing, and asks its client to join the next read group.
func (f *fetch) deferFetch(interval time.Duration) {
	f.reader.SendResponse(f.replyTo, &wire.Response{Code: wire.CodeDefer, Leader: wire.NoLeader, GroupInterval: interval})
	f.removeFetch()
}

// yieldToDeltas defers a waiting fetch that delays deltas, once it has waited for a whole interval. It does
// so at once if the transactions before it have failed to commit.
func (f *fetch) yieldToDeltas() {
	if !f.mayRegroup || !f.locks.IsWaiting() {
		return
	}
	if f.meetsOverload() && f.locks.CountStoppedDeltas() >= maxStoppedDeltaCount && f.locks.FollowsDeltaBacklog(maxDeltaLag) && !mutation.IsActive("read-groups-queue-behind-each-other") {
		f.deferFetch(backlogGroupInterval)
		return
	}
	r, interval := f.reader, f.computeGroupInterval()
	if isDelaying, followsFailures := f.locks.DelaysDeltas(); followsFailures || isDelaying && r.Now-f.arrivalTime >= interval {
		f.deferFetch(interval)
	}
}

// meetsOverload reports whether the leader queues transactions for another reason than this fetch alone. Old deltas
// do not show that, because those of a distant coordinator or client are always old.
func (f *fetch) meetsOverload() bool {
	return f.arrivedInOverload || f.followsPause && f.reader.admission.GetQueuedCount() > 0 || mutation.IsActive("distant-additions-move-a-fetch")
}

// returnToClient ends a waiting fetch, which a live client repeats. One that delays deltas moves to a later group:
// with its old priority and a new arrivalTime, it would delay them for another interval.
func (f *fetch) returnToClient() {
	if isDelaying, _ := f.locks.DelaysDeltas(); isDelaying && f.mayRegroup {
		f.deferFetch(f.computeGroupInterval())
	} else {
		f.cancelFetch(kv.RefusalUnavailable)
	}
}

func (f *fetch) computeGroupInterval() time.Duration {
	return f.reader.grouper.computeInterval(f.deadline-f.arrivalTime, f.reader.peers.GetVoteDelay())
}
