package txn

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// noHoldTimestamp is above every clock.
const noHoldTimestamp = math.MaxUint64

// answerHold delays the answers that could reveal a transaction after a cut, until every shard has
// passed that cut. Messages to other shards are never held.
type answerHold struct {
	*environment
	// timestamp is the lowest cut that is not released. An answer is held if the clock was above it
	// when the answer was evaluated.
	timestamp uint64
	// answers has the clock, client and payload of each held answer.
	answers []byte
}

func (h *answerHold) sendOrHold(clock uint64, to wire.Address, payload []byte) {
	if clock > h.timestamp && to.IsClient() {
		h.answers = codec.AppendBytes(codec.AppendUint(codec.AppendUint(h.answers, clock), uint64(to)), payload)
	} else {
		h.sender.Send(to, payload)
	}
}

// setTimestamp sends the answers that timestamp no longer holds.
func (h *answerHold) setTimestamp(timestamp uint64) {
	r := codec.NewReader(h.answers)
	for h.timestamp, h.answers = timestamp, nil; r.HasMore(); {
		h.sendOrHold(r.ReadUint(), wire.Address(r.ReadUint()), r.ReadBytes())
	}
}
