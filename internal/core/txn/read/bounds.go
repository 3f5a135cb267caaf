package read

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// maxUnconfirmedBytes limits the responses that wait for a leadership check. Further ones wait for a batch.
	maxUnconfirmedBytes = 256 << 10
)

// boundsReader answers bounds requests. It evaluates first, and answers after a leadership check that began
// afterwards, which needs no log entry and no sync. See journal/availability-reads.md.
//
// The check proves that the leader knew every commit. But the leader executes ahead of its log, so a response
// waits for the open batch instead if a crash could undo one of its rows or timestamps.
type boundsReader struct {
	*env.Environment
	locks *lock.Table
	log   *batchlog.Log
	state *batchlog.State

	// unconfirmed has the sequence of the awaited check, the client and the payload of each response, oldest first.
	unconfirmed []byte
	// lastSequence is that of the last check of this term. needsCheck is true if a response waits for the next.
	lastSequence uint64
	needsCheck   bool
	response     wire.Response
}

func (r *boundsReader) handleRequest(request *env.Request) {
	r.Counters.Reads++
	response, lastDecisionBatch := &r.response, uint64(0)
	response.Bounds = response.Bounds[:0]
	for _, key := range request.Keys {
		bounds, decisionBatch := r.locks.GetBounds(key)
		bounds.Timestamp, lastDecisionBatch = r.log.TakeTimestamp(), max(lastDecisionBatch, decisionBatch)
		response.Bounds = append(response.Bounds, bounds)
	}
	if !r.log.IsApplied(lastDecisionBatch) || r.log.GetClock() > r.state.GetReservedClock() || len(r.unconfirmed) >= maxUnconfirmedBytes {
		r.log.RespondAfterBatch(request.ReplyTo, response)
		return
	}
	r.unconfirmed = codec.AppendUint(codec.AppendUint(r.unconfirmed, r.lastSequence+1), uint64(request.ReplyTo.Client))
	r.unconfirmed, r.needsCheck = codec.AppendBytes(r.unconfirmed, r.EncodeResponse(request.ReplyTo, response)), true
}

// removeResponses passes visit the responses that wait for a check up to sequence.
func (r *boundsReader) removeResponses(sequence uint64, visit func(client wire.Address, payload []byte)) {
	remaining := codec.NewReader(r.unconfirmed)
	for next := remaining; next.HasMore() && next.ReadUint() <= sequence; remaining = next {
		visit(wire.Address(next.ReadUint()), next.ReadBytes())
	}
	r.unconfirmed = append(r.unconfirmed[:0], remaining.ReadRest()...)
}

func (r *boundsReader) stepDown() {
	r.removeResponses(r.lastSequence+1, func(client wire.Address, payload []byte) { r.log.RetractAnswer(client, payload, false) })
}

// NeedsLeadershipCheck reports whether a response waits for a check that has not begun.
func (r *Reader) NeedsLeadershipCheck() bool { return r.bounds.needsCheck }

// BeginLeadershipCheck returns the sequence of a new check.
func (r *Reader) BeginLeadershipCheck() (sequence uint64) {
	r.bounds.lastSequence, r.bounds.needsCheck = r.bounds.lastSequence+1, false
	return r.bounds.lastSequence
}

// ConfirmLeadership sends the responses that wait for a check up to sequence.
func (r *Reader) ConfirmLeadership(sequence uint64) {
	r.bounds.removeResponses(sequence, r.Sender.Send)
}
