package txn

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// noHoldTimestamp is above every clock.
	noHoldTimestamp = math.MaxUint64
	// maxRetainedHoldBytes limits the buffer that an empty hold keeps.
	maxRetainedHoldBytes = 256 << 10
)

// answerHold delays the answers that could reveal a transaction after a cut or a snapshot, until every
// shard has passed its timestamp. Messages to other shards are never held.
type answerHold struct {
	*environment
	// timestamp is the lower of cutTimestamp and snapshotTimestamp, each the lowest of its kind that is
	// not released. An answer is held if the clock was above it when the answer was evaluated.
	timestamp, cutTimestamp, snapshotTimestamp uint64
	// answers has the clock, client and payload of each held answer, and highestClock is their maximum.
	answers      []byte
	highestClock uint64
}

func newAnswerHold(env *environment) answerHold {
	return answerHold{environment: env, timestamp: noHoldTimestamp, cutTimestamp: noHoldTimestamp, snapshotTimestamp: noHoldTimestamp}
}

func (h *answerHold) sendOrHold(clock uint64, to wire.Address, payload []byte) {
	if clock > h.timestamp && to.IsClient() {
		h.answers = codec.AppendBytes(codec.AppendUint(codec.AppendUint(h.answers, clock), uint64(to)), payload)
		h.highestClock = max(h.highestClock, clock)
	} else {
		h.sender.Send(to, payload)
	}
}

func (h *answerHold) isHoldingAbove(timestamp uint64) bool { return h.highestClock > timestamp }

func (h *answerHold) setTimestamp(cutTimestamp uint64) {
	h.cutTimestamp = cutTimestamp
	h.sendReleasedAnswers()
}

func (h *answerHold) setSnapshotTimestamp(snapshotTimestamp uint64) {
	h.snapshotTimestamp = snapshotTimestamp
	h.sendReleasedAnswers()
}

// sendReleasedAnswers compacts answers in place: an answer is never written after its old offset.
func (h *answerHold) sendReleasedAnswers() {
	previous := h.timestamp
	if h.timestamp = min(h.cutTimestamp, h.snapshotTimestamp); h.timestamp <= previous {
		return
	}
	r := codec.NewReader(h.answers)
	for h.answers, h.highestClock = h.answers[:0], 0; r.HasMore(); {
		h.sendOrHold(r.ReadUint(), wire.Address(r.ReadUint()), r.ReadBytes())
	}
	if len(h.answers) == 0 && cap(h.answers) > maxRetainedHoldBytes {
		h.answers = nil
	}
}
