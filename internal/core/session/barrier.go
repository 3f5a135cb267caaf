package session

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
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

// barrierCall runs the three rounds that wire.MethodBarrierArm describes. Every shard must have a known leader.
type barrierCall struct {
	session *Session
	scope   callScope
	// armRequest has the Owner. shardKeys, unless it is nil, has its Keys for each shard.
	armRequest wire.Request
	shardKeys  [][]string
	// failsIfSlow ends the call after an arm round that outlasts the shards' deferral timeout. The advance round
	// would be as slow, and would defer decisions until that timeout before it failed.
	failsIfSlow bool
	// onAdvanced, unless it is nil, runs once all clocks have passed the timestamp, with the duration of that round.
	onAdvanced func(roundDuration time.Duration)
	done       func(timestamp uint64, err error)

	// deferralTimeout is the longest that a shard has reported.
	deferralTimeout time.Duration
	hasFailed       bool
}

func (c *barrierCall) armShards() {
	c.runRound(c.armRequest, func(highestThreshold uint64, roundDuration time.Duration) {
		if c.failsIfSlow && roundDuration > c.deferralTimeout {
			c.failBarrier(&RefusedError{Reason: kv.RefusalTimeout})
		} else {
			c.advanceShards((highestThreshold + wire.BarrierAlignment - 1) &^ (wire.BarrierAlignment - 1))
		}
	})
}

func (c *barrierCall) advanceShards(timestamp uint64) {
	request := wire.Request{Method: wire.MethodBarrierAdvance, CutTimestamp: timestamp}
	if c.armRequest.GetRequiredRole() == wire.RoleRead {
		request.MinTimestamp = timestamp
	}
	c.runRound(request, func(_ uint64, roundDuration time.Duration) {
		c.runRound(wire.Request{Method: wire.MethodBarrierRelease}, func(uint64, time.Duration) { c.done(timestamp, nil) })
		if c.onAdvanced != nil && !c.hasFailed {
			c.onAdvanced(roundDuration)
		}
	})
}

// runRound sends request to every shard, and calls next if all accept it.
func (c *barrierCall) runRound(request wire.Request, next func(highestTimestamp uint64, roundDuration time.Duration)) {
	s := c.session
	remainingCount, highestTimestamp, startTime := len(s.routes), uint64(0), s.config.Clock()
	for shard := 0; shard < len(s.routes) && !c.hasFailed; shard++ {
		if request.Method == c.armRequest.Method && c.shardKeys != nil {
			request.Keys = c.shardKeys[shard]
		}
		c.sendOnce(keyspace.ShardID(shard), &request, func(response *wire.Response) {
			highestTimestamp, c.deferralTimeout = max(highestTimestamp, response.Timestamp), max(c.deferralTimeout, response.DeferralTimeout)
			switch remainingCount--; {
			case c.hasFailed:
			case response.Code != wire.CodeOK:
				c.failBarrier(fmt.Errorf("shard %d: %w", shard, getError(response)))
			case remainingCount == 0:
				next(highestTimestamp, s.config.Clock()-startTime)
			}
		})
	}
}

// sendOnce sends request to the known leader of shard. It never repeats it, because only that leader has the barrier.
func (c *barrierCall) sendOnce(shard keyspace.ShardID, request *wire.Request, done func(*wire.Response)) {
	s := c.session
	route := &s.routes[shard]
	handler := handlerFunc(func(replica int, response *wire.Response, _ bool) {
		if response.Code == wire.CodeNotLeader {
			s.handleLeaderLoss(route, replica)
			response.Code, response.Outcome.Refusal = wire.CodeRefused, kv.RefusalUnavailable
		}
		done(response)
	})
	request.Owner = c.armRequest.Owner
	s.expectResponse(route, s.config.Clock())
	s.startExchange(exchangeConfig{callScope: c.scope, shard: shard, groupIndex: int32(route.leader), handler: handler, isDirect: true, isContinuation: true}, request)
}

// failBarrier lets the shards resume the decisions that they defer.
func (c *barrierCall) failBarrier(err error) {
	c.hasFailed = true
	for shard := range keyspace.ShardID(len(c.session.routes)) {
		c.session.sendRelease(shard, c.armRequest.Owner)
	}
	c.done(0, err)
}

// runFullBarrier makes one attempt at a barrier on all keys. A first round finds the leaders, and measures the round
// trip and the highest clock. Each of failedAttemptCount earlier failures lengthens the deferral timeout.
func (s *Session) runFullBarrier(scope callScope, failedAttemptCount int, newArmRequest func(highestClock uint64) wire.Request, done func(timestamp uint64, err error)) {
	startTime := s.config.Clock()
	s.readClocks(scope, func(highestClock uint64, err error) {
		if err != nil {
			done(0, err)
			return
		}
		request, now := newArmRequest(highestClock), s.config.Clock()
		request.DeferralTimeout = max(deferralRoundCount*(now-startTime), minDeferralTimeout) * time.Duration(1+failedAttemptCount)
		scope.deadline = min(scope.deadline, now+barrierTimeoutFactor*request.DeferralTimeout)
		call := &barrierCall{session: s, scope: scope, armRequest: request, done: done}
		call.armShards()
	})
}

// TakeRestorePoint makes one attempt to find a timestamp at which the transactions are a prefix of the strict serial
// order that has every commit acknowledged before the call. Its role, errors and failedAttemptCount are those of OpenCut.
func (s *Session) TakeRestorePoint(options Options, failedAttemptCount int, done func(timestamp uint64, err error)) {
	s.runFullBarrier(s.newScope(options), failedAttemptCount, func(uint64) wire.Request {
		return wire.Request{Method: wire.MethodBarrierArm, Owner: s.newOwner()}
	}, done)
}
