package batchlog

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// maxUnconfirmedBytes limits the messages that wait for a leadership check. Further ones wait for a batch.
const maxUnconfirmedBytes = 256 << 10

// checkQueue has the messages that report a state without changing it: bounds, and the votes of failed guards. The leader
// evaluates first, and sends them after a leadership check that began afterwards, which needs no log entry and no
// sync. The check proves that the leader knew every commit. See journal/availability-reads.md.
type checkQueue struct {
	// unconfirmed has the sequence of the awaited check, the address and the payload of each message, oldest first.
	unconfirmed []byte
	// callbacks are in the order of their checks.
	callbacks []checkCallback
	// lastSequence is that of the last check of this term. needsCheck is true if a message waits for the next.
	lastSequence uint64
	needsCheck   bool
}

type checkCallback struct {
	sequence uint64
	batchCallback
}

// IsReserved reports whether every later leader's clock begins at or above timestamp.
func (log *Log) IsReserved(timestamp uint64) bool {
	return timestamp <= log.state.GetReservedClock() || mutation.IsActive("bounds-exceed-the-reserved-timestamps")
}

// RunAfterConfirmation is RunAfterBatch, but uses a leadership check if AllowsLeadershipCheck(lastDecisionBatch). replyTo may be zero.
func (log *Log) RunAfterConfirmation(replyTo env.ReplyAddress, lastDecisionBatch uint64, run func()) {
	if queue := &log.checks; log.AllowsLeadershipCheck(lastDecisionBatch) {
		queue.callbacks, queue.needsCheck = append(queue.callbacks, checkCallback{queue.lastSequence + 1, batchCallback{replyTo, run}}), true
	} else {
		log.RunAfterBatch(replyTo, run)
	}
}

// AllowsLeadershipCheck reports whether a message may use SendAfterLeadershipCheck. lastDecisionBatch is the highest
// lock.Entry.DecisionBatch of its rows. The leader executes ahead of its log, so the message must wait for the open
// batch instead if a crash could undo one of its rows or timestamps.
func (log *Log) AllowsLeadershipCheck(lastDecisionBatch uint64) bool {
	return log.IsApplied(lastDecisionBatch) && log.IsReserved(log.clock) && len(log.checks.unconfirmed) < maxUnconfirmedBytes
}

// SendAfterLeadershipCheck sends payload once the next check has succeeded.
func (log *Log) SendAfterLeadershipCheck(to wire.Address, payload []byte) {
	queue := &log.checks
	sequence := queue.lastSequence + 1
	if mutation.IsActive("bounds-use-an-earlier-check") {
		sequence--
	}
	queue.unconfirmed = codec.AppendUint(codec.AppendUint(queue.unconfirmed, sequence), uint64(to))
	queue.unconfirmed, queue.needsCheck = codec.AppendBytes(queue.unconfirmed, payload), true
}

// removeMessages passes visit the messages that wait for a check up to sequence.
func (queue *checkQueue) removeMessages(sequence uint64, visit func(to wire.Address, payload []byte)) {
	remaining := codec.NewReader(queue.unconfirmed)
	for next := remaining; next.HasMore() && next.ReadUint() <= sequence; remaining = next {
		visit(wire.Address(next.ReadUint()), next.ReadBytes())
	}
	queue.unconfirmed = append(queue.unconfirmed[:0], remaining.ReadRest()...)
}

// NeedsLeadershipCheck reports whether a message waits for a check that has not begun.
func (log *Log) NeedsLeadershipCheck() bool { return log.checks.needsCheck }

// BeginLeadershipCheck returns the sequence of a new check.
func (log *Log) BeginLeadershipCheck() (sequence uint64) {
	log.checks.lastSequence, log.checks.needsCheck = log.checks.lastSequence+1, false
	return log.checks.lastSequence
}

// ConfirmLeadership sends the messages and runs the callbacks that wait for a check up to sequence.
func (log *Log) ConfirmLeadership(sequence uint64) {
	queue := &log.checks
	for queue.removeMessages(sequence, log.Sender.Send); len(queue.callbacks) > 0 && queue.callbacks[0].sequence <= sequence; {
		pool.TakeFirst(&queue.callbacks).run()
	}
}
