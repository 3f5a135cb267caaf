// Package barrier is the client's side of the timestamp barrier, which docs/architecture.md describes. It finds a
// timestamp at which the transactions are a prefix of the strict serial order, and reads hot rows at such a timestamp.
package barrier

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// MinDeferralTimeout is the deferral timeout of a first attempt at a barrier on all keys.
const MinDeferralTimeout = 100 * time.Millisecond

const (
	// A barrier on all keys defers a decision for at most deferralRoundCount times the duration of one round,
	// or MinDeferralTimeout if that is longer.
	deferralRoundCount = 3
	// It fails after barrierTimeoutFactor times that timeout, because a lost request is not sent again.
	barrierTimeoutFactor = 10
)

// requestTimestamp makes one attempt at a barrier that the leader of wire.BarrierShard runs.
func requestTimestamp(router *exchange.Router, scope exchange.Scope, request *wire.Request, done func(timestamp uint64, err error)) {
	handler := exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) { done(response.Timestamp, exchange.GetError(response)) })
	router.StartExchange(exchange.Spec{Scope: scope, Shard: wire.BarrierShard, Handler: handler, IsContinuation: true, RerunsConflicts: true}, request)
}

// RequestRestorePoint makes one attempt at a barrier on all keys. Each of failedAttemptCount earlier failures lengthens the deferral timeout.
// onAdvance, which may not be called, receives a timestamp that the clocks of all shards have reached.
func RequestRestorePoint(router *exchange.Router, scope exchange.Scope, failedAttemptCount int, onAdvance func(timestamp uint64), done func(timestamp uint64, err error)) {
	body := &wire.RestorePointRequest{DeferralTimeout: MinDeferralTimeout * time.Duration(1+failedAttemptCount)}
	owner := router.NewOwner()
	requestTimestamp(router, scope, &wire.Request{Owner: owner, Body: body}, done)
	requestTimestamp(router, scope, &wire.Request{Owner: owner, Body: &wire.BarrierRequest{}}, func(timestamp uint64, err error) {
		if err == nil {
			onAdvance(timestamp)
		}
	})
}

// barrierCall runs the three rounds that wire.CutArmRequest describes. Every shard must have a known leader.
type barrierCall struct {
	router *exchange.Router
	scope  exchange.Scope
	// shardMap has the shards and the epoch of all rounds.
	shardMap keyspace.Map
	// armRequest has the Owner.
	armRequest wire.Request
	done       func(timestamp uint64, err error)

	hasFailed bool
	// timestamp is 0 until the advance round.
	timestamp uint64
}

func (c *barrierCall) armShards() {
	c.runRound(c.armRequest, func(highestThreshold uint64) { c.advanceShards(wire.AlignBarrier(highestThreshold)) })
}

func (c *barrierCall) advanceShards(timestamp uint64) {
	c.timestamp = timestamp
	request := wire.Request{Body: &wire.BarrierAdvanceRequest{Timestamp: timestamp}}
	if c.armRequest.GetRequiredRole() == wire.RoleRead {
		request.MinTimestamp = timestamp
	}
	c.runRound(request, func(uint64) {
		c.runRound(wire.Request{Body: &wire.BarrierReleaseRequest{}}, func(uint64) { c.done(timestamp, nil) })
	})
}

// runRound sends request to every shard, and calls next if all accept it.
func (c *barrierCall) runRound(request wire.Request, next func(highestThreshold uint64)) {
	remainingCount, highestThreshold := c.shardMap.GetShardCount(), uint64(0)
	for shard := 0; shard < c.shardMap.GetShardCount() && !c.hasFailed; shard++ {
		c.sendOnce(keyspace.ShardID(shard), &request, func(response *wire.Response) {
			highestThreshold = max(highestThreshold, response.Threshold)
			switch remainingCount--; {
			case c.hasFailed:
			case response.Code != wire.CodeOK:
				c.failBarrier(fmt.Errorf("shard %d: %w", shard, exchange.GetError(response)))
			case remainingCount == 0:
				next(highestThreshold)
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

// RunForCut makes one attempt at the barrier of a cut. A first round finds the leaders, and measures the round
// trip and the highest clock. Each of failedAttemptCount earlier failures lengthens the deferral timeout.
// With an error, done receives the timestamp of the advance round, or 0 if that has not begun.
func RunForCut(router *exchange.Router, scope exchange.Scope, failedAttemptCount int, newArmRequest func(highestClock uint64, deferralTimeout time.Duration) wire.Request, done func(timestamp uint64, err error)) {
	startTime := router.GetTime()
	router.ReadClocks(scope, func(highestClock uint64, err error) {
		if err != nil {
			done(0, err)
			return
		}
		now := router.GetTime()
		deferralTimeout := max(deferralRoundCount*(now-startTime), MinDeferralTimeout) * time.Duration(1+failedAttemptCount)
		scope.Deadline = min(scope.Deadline, now+barrierTimeoutFactor*deferralTimeout)
		call := &barrierCall{router: router, scope: scope, shardMap: router.GetKeyspace(), armRequest: newArmRequest(highestClock, deferralTimeout), done: done}
		call.armShards()
	})
}
