package protocol

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// MaxVoteDistance lets a recovery fence a participant by advancing its clock. It exceeds the usual
// difference between two shards' clocks. An attempt with a higher vote takes the second round.
const MaxVoteDistance = 1 << 20

// GetNextTimestamp skips the timestamps of barriers.
func GetNextTimestamp(timestamp uint64) uint64 {
	if timestamp++; timestamp%wire.BarrierAlignment == 0 && !mutation.IsActive("write-ties-with-barrier") {
		timestamp++
	}
	return timestamp
}

// GetImplicitTimestamp returns the timestamp of an attempt whose participants have all prepared, and
// whether that has committed it.
func GetImplicitTimestamp(ownVote, highestVote uint64) (timestamp uint64, isCommitted bool) {
	return GetNextTimestamp(highestVote), highestVote <= ownVote+MaxVoteDistance
}
