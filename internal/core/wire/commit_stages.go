package wire

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// UnrequestedStagesTime is the time at the coordinator from which the answer to any commit has CommitStages.
const UnrequestedStagesTime = 50 * time.Millisecond

// CommitStages is the coordinator's part of a kv.Explanation. It is zero if the coordinator reports none.
type CommitStages struct {
	Admission, Lock, Vote time.Duration
	// BlockingKeyHash is the HashKey of kv.Explanation.BlockingKey, or 0.
	BlockingKeyHash uint64
}

func (s *CommitStages) appendTo(buffer []byte) []byte {
	for _, duration := range [...]time.Duration{s.Admission, s.Lock, s.Vote} {
		buffer = codec.AppendUint(buffer, uint64(min(max(duration, 0), MaxTimeout).Microseconds()))
	}
	return codec.AppendUint(buffer, s.BlockingKeyHash)
}

func (s *CommitStages) readFrom(r *codec.Reader) {
	for _, duration := range [...]*time.Duration{&s.Admission, &s.Lock, &s.Vote} {
		*duration = time.Duration(min(r.ReadUint(), uint64(MaxTimeout.Microseconds()))) * time.Microsecond
	}
	s.BlockingKeyHash = r.ReadUint()
}
