package txn

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// reservedTimestampCount is the number of timestamps above the applied clock that a leader may give to reads
	// without a log entry. The clock of every later leader starts above them.
	reservedTimestampCount = 1 << 16
	// maxUnconfirmedBytes limits the responses that wait for a leadership check. Further ones wait for a batch.
	maxUnconfirmedBytes = 256 << 10
)

// boundsReader answers bounds requests. It evaluates first, and answers after a leadership check that began
// afterwards, which needs no log entry and no sync. See journal/availability-reads.md.
//
// The check proves that the leader knew every commit. But the leader executes ahead of its log, so a response
// waits for the open batch instead if a crash could undo one of its rows or timestamps.
type boundsReader struct {
	*environment
	locks *lock.Table
	log   *batchLog
	state *replicatedState

	// unconfirmed has the sequence of the awaited check, the client and the payload of each response, oldest first.
	unconfirmed []byte
	// lastSequence is that of the last check of this term. needsCheck is true if a response waits for the next.
	lastSequence uint64
	needsCheck   bool
	response     wire.Response
}

// getReservedClock returns the highest timestamp that a leader can have revealed without a further batch.
func (s *replicatedState) getReservedClock() uint64 {
	if s.clock == 0 {
		return 0
	}
	return s.clock + reservedTimestampCount
}

func (r *boundsReader) handleRequest(request *clientRequest) {
	r.counters.Reads++
	response, lastDecisionBatch := &r.response, uint64(0)
	response.Bounds = response.Bounds[:0]
	for _, key := range request.Keys {
		bounds, decisionBatch := r.locks.GetBounds(key)
		bounds.Timestamp, lastDecisionBatch = r.log.takeTimestamp(), max(lastDecisionBatch, decisionBatch)
		response.Bounds = append(response.Bounds, bounds)
	}
	if !r.log.isApplied(lastDecisionBatch) || r.log.clock > r.state.getReservedClock() || len(r.unconfirmed) >= maxUnconfirmedBytes {
		r.log.respondAfterBatch(request.replyTo, response)
		return
	}
	r.unconfirmed = codec.AppendUint(codec.AppendUint(r.unconfirmed, r.lastSequence+1), uint64(request.replyTo.client))
	r.unconfirmed, r.needsCheck = codec.AppendBytes(r.unconfirmed, r.encodeResponse(request.replyTo, response)), true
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
	r.removeResponses(r.lastSequence+1, func(client wire.Address, payload []byte) { r.log.retractAnswer(client, payload, false) })
}

// NeedsLeadershipCheck reports whether a response waits for a check that has not begun.
func (e *Engine) NeedsLeadershipCheck() bool {
	return e.leader != nil && e.leader.reader.bounds.needsCheck
}

// BeginLeadershipCheck returns the sequence of a new check. The sequences of a term are consecutive from 1.
func (e *Engine) BeginLeadershipCheck() (sequence uint64) {
	r := &e.leader.reader.bounds
	r.lastSequence, r.needsCheck = r.lastSequence+1, false
	return r.lastSequence
}

// ConfirmLeadership reports that no later term had a leader when this term's check with sequence began.
func (e *Engine) ConfirmLeadership(sequence uint64) {
	if e.leader != nil {
		e.leader.reader.bounds.removeResponses(sequence, e.sender.Send)
	}
}
