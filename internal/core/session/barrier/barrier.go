// Package barrier is the client's side of the timestamp barrier, which docs/architecture.md describes. It finds a
// timestamp at which the transactions are a prefix of the strict serial order, and reads hot rows at such a timestamp.
package barrier

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// A barrier on all keys defers a decision for at most deferralRoundCount times the duration of one round,
	// or minDeferralTimeout if that is longer.
	deferralRoundCount, minDeferralTimeout = 3, 100 * time.Millisecond
	// It fails after barrierTimeoutFactor times that timeout, because a lost request is not sent again.
	barrierTimeoutFactor = 10
)

// barrierCall runs the three rounds that wire.BarrierArmRequest describes. Every shard must have a known leader.
type barrierCall struct {
	router *exchange.Router
	scope  exchange.Scope
	// shardMap has the shards and the epoch of all rounds.
	shardMap keyspace.Map
	// armRequest has the Owner. shardKeys has the keys of a wire.BarrierReadArmRequest for each shard.
	armRequest wire.Request
	shardKeys  [][]string
	// failsIfSlow ends the call after an arm round that outlasts the shards' deferral timeout. The advance round
	// would be as slow, and would defer decisions until that timeout before it failed.
	failsIfSlow bool
	// releaseDeadline, if it is later, replaces that of scope after the advance round. No decision waits for the later responses.
	releaseDeadline time.Duration
	// onAdvanced, unless it is nil, runs once all clocks have passed the timestamp, with the duration of that round.
	onAdvanced func(roundDuration time.Duration)
	done       func(timestamp uint64, err error)

	// deferralTimeout is the longest that a shard has reported.
	deferralTimeout time.Duration
	hasFailed       bool
	// timestamp is 0 until the advance round.
	timestamp uint64
}

func (c *barrierCall) armShards() {
	c.runRound(c.armRequest, func(highestThreshold uint64, roundDuration time.Duration) {
		if c.failsIfSlow && roundDuration > c.deferralTimeout {
			c.failBarrier(&exchange.RefusedError{Reason: kv.RefusalTimeout})
		} else {
			c.advanceShards((highestThreshold + wire.BarrierAlignment - 1) &^ (wire.BarrierAlignment - 1))
		}
	})
}

func (c *barrierCall) advanceShards(timestamp uint64) {
	c.timestamp = timestamp
	request := wire.Request{Body: &wire.BarrierAdvanceRequest{Timestamp: timestamp}}
	if c.armRequest.GetRequiredRole() == wire.RoleRead {
		request.MinTimestamp = timestamp
	}
	c.runRound(request, func(_ uint64, roundDuration time.Duration) {
		c.scope.Deadline = max(c.scope.Deadline, c.releaseDeadline)
		c.runRound(wire.Request{Body: &wire.BarrierReleaseRequest{}}, func(uint64, time.Duration) { c.done(timestamp, nil) })
		if c.onAdvanced != nil && !c.hasFailed {
			c.onAdvanced(roundDuration)
		}
	})
}

// runRound sends request to every shard, and calls next if all accept it.
func (c *barrierCall) runRound(request wire.Request, next func(highestThreshold uint64, roundDuration time.Duration)) {
	remainingCount, highestThreshold, startTime := c.shardMap.GetShardCount(), uint64(0), c.router.GetTime()
	for shard := 0; shard < c.shardMap.GetShardCount() && !c.hasFailed; shard++ {
		if read, isRead := request.Body.(*wire.BarrierReadArmRequest); isRead {
			read.Keys = c.shardKeys[shard]
		}
		c.sendOnce(keyspace.ShardID(shard), &request, func(response *wire.Response) {
			highestThreshold, c.deferralTimeout = max(highestThreshold, response.Threshold), max(c.deferralTimeout, response.DeferralTimeout)
			switch remainingCount--; {
			case c.hasFailed:
			case response.Code != wire.CodeOK:
				c.failBarrier(fmt.Errorf("shard %d: %w", shard, exchange.GetError(response)))
			case remainingCount == 0:
				next(highestThreshold, c.router.GetTime()-startTime)
			}
		})
	}
}

// sendOnce never repeats request, because only the known leader of shard has the barrier.
func (c *barrierCall) sendOnce(shard keyspace.ShardID, request *wire.Request, done func(*wire.Response)) {
	request.Owner, request.Epoch = c.armRequest.Owner, c.shardMap.GetEpoch()
	c.router.CallLeaderOnce(c.scope, shard, request, done)
}

// failBarrier lets the shards resume the decisions that they defer.
func (c *barrierCall) failBarrier(err error) {
	c.hasFailed = true
	for shard := range keyspace.ShardID(c.shardMap.GetShardCount()) {
		c.router.SendRelease(shard, c.armRequest.Owner)
	}
	c.done(c.timestamp, err)
}

// RunOnAllKeys makes one attempt at a barrier on all keys. A first round finds the leaders, and measures the round
// trip and the highest clock. Each of failedAttemptCount earlier failures lengthens the deferral timeout.
// With an error, done receives the timestamp of the advance round, or 0 if that has not begun.
func RunOnAllKeys(router *exchange.Router, scope exchange.Scope, failedAttemptCount int, newArmRequest func(highestClock uint64, deferralTimeout time.Duration) wire.Request, done func(timestamp uint64, err error)) {
	startTime := router.GetTime()
	router.ReadClocks(scope, func(highestClock uint64, err error) {
		if err != nil {
			done(0, err)
			return
		}
		now := router.GetTime()
		deferralTimeout := max(deferralRoundCount*(now-startTime), minDeferralTimeout) * time.Duration(1+failedAttemptCount)
		scope.Deadline = min(scope.Deadline, now+barrierTimeoutFactor*deferralTimeout)
		call := &barrierCall{router: router, scope: scope, shardMap: router.GetKeyspace(), armRequest: newArmRequest(highestClock, deferralTimeout), done: done}
		call.armShards()
	})
}
