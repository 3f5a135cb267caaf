package barrier

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// This file is a leader's side of the barriers that a Runner starts.

const (
	// thresholdDistance separates the threshold from the clock, so that no decision is deferred before the clocks advance.
	thresholdDistance = wire.BarrierAlignment / 2
	// Such a barrier defers a decision by at most deferralVoteCount vote delays, minDeferralTimeout or the timeout of a restore point.
	// It grows with the load, because a read whose barriers fail takes locks, which delay the same writers more.
	deferralVoteCount, minDeferralTimeout = 4, 20 * time.Millisecond
)

// sharedBarrier has a nil barrier if that was not armed.
type sharedBarrier struct {
	id      protocol.AttemptID
	barrier *Barrier
}

// handleRound calls sendReply at most once, now or later. A request ends the earlier barrier with its index in
// shared, which its Runner has finished.
func (table *Table) handleRound(request *protocol.BarrierMessage, sendReply func(*protocol.BarrierMessage)) {
	shared := &table.shared[request.ID.Sequence%maxRunningCount]
	switch order := cmp.Or(cmp.Compare(request.ID.Origin, shared.id.Origin), cmp.Compare(request.ID.Sequence, shared.id.Sequence)); {
	case order < 0:
		return
	case order > 0:
		table.AbandonBarrier(shared.barrier)
		if *shared = (sharedBarrier{id: request.ID}); request.Round == protocol.RoundArm && table.mayArmBarrier() {
			shared.barrier = table.armSharedBarrier(request)
		}
	}
	b, reply := shared.barrier, &protocol.BarrierMessage{Round: request.Round, IsReply: true, ID: request.ID, Term: table.Term}
	switch {
	case request.Round == protocol.RoundAbandon:
		table.AbandonBarrier(b)
		return
	// A new shard begins above the clocks that the others had when they learned of it, and knows nothing of later rounds.
	case request.Epoch < table.Shards.GetEpoch() && !mutation.IsActive("shared-barrier-omits-a-new-shard") &&
		(request.Round == protocol.RoundArm || !mutation.IsActive("barrier-checks-epoch-only-at-arm")):
		reply.IsRefusal, reply.ShardMap = true, table.EncodeShards()
	case b == nil || b.state == barrierAbandoned:
		reply.IsRefusal = true
	case request.Round == protocol.RoundArm && b.state == barrierArmed:
		reply.Timestamp = b.timestamp
	case request.Round == protocol.RoundAdvance && b.state == barrierArmed:
		reply.IsRefusal = !table.advanceBarrier(b, request.Timestamp)
	case request.Round == protocol.RoundRelease && b.state == barrierAdvanced:
		table.releaseBarrier(b, env.ReplyAddress{}, func() { sendReply(reply) })
		return
	default:
		// The request is a duplicate.
		return
	}
	sendReply(reply)
}

func (table *Table) armSharedBarrier(request *protocol.BarrierMessage) *Barrier {
	// A shard that coordinates no votes has no vote delay, but each of its commits takes a round trip.
	voteDelay := max(table.peers.GetVoteDelay(), table.peers.GetNetworkRoundTrip())
	deferralTimeout := max(deferralVoteCount*voteDelay, minDeferralTimeout, request.DeferralTimeout)
	if mutation.IsActive("barrier-read-defers-for-a-slow-shard") {
		deferralTimeout = maxDeferralTimeout
	}
	b := table.addBarrier(table.log.GetClock()+thresholdDistance, maxBarrierLifetime, deferralTimeout)
	b.keyHashes, b.coversAllKeys = request.KeyHashes, request.CoversAllKeys && !mutation.IsActive("restore-point-defers-no-decision")
	return b
}
