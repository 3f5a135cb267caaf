package peer

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// copyFilterLength exceeds the entries that a leader has in flight.
const copyFilterLength = 16

// copyFilter drops the second copy of a vote list that arrives from both a shard's leader and its follower.
// That copy would be harmless, but would cause a repeated decision for each of its votes. A wrong match
// is the loss of one copy.
type copyFilter struct {
	// checksums are those of the recent lists with one copy so far. The lowest bit is set for a forwarded copy.
	checksums [copyFilterLength]uint32
	nextIndex int
}

func (f *copyFilter) isSecondCopy(message []byte, isForwarded bool) bool {
	checksum := uint32(xxhash.Sum64(message)) &^ 1
	if isForwarded {
		checksum |= 1
	}
	if index := slices.Index(f.checksums[:], checksum^1); index >= 0 {
		f.checksums[index] = 0
		return true
	}
	f.checksums[f.nextIndex], f.nextIndex = checksum, (f.nextIndex+1)%copyFilterLength
	return false
}

// AdmitShardMessage returns the origin and the payload of a message from another shard. The payload
// is empty if the message must be ignored.
func (t *Table) AdmitShardMessage(from wire.Address, message []byte) (origin wire.Address, payload []byte) {
	isForwarded := wire.Kind(message[0]) == wire.KindForwarded
	if origin, payload = from, message; isForwarded {
		if origin, payload = wire.DecodeForwarded(from, message); len(payload) == 0 || wire.Kind(payload[0]) != protocol.KindVote {
			t.Counters.MalformedMessages++
			return origin, nil
		}
		if t.copyFilters == nil {
			t.copyFilters = make([]copyFilter, len(t.peers))
		}
	}
	if t.copyFilters != nil && wire.Kind(payload[0]) == protocol.KindVote && t.copyFilters[from.GetShard()].isSecondCopy(payload, isForwarded) {
		return origin, nil
	}
	if isForwarded {
		t.Counters.ForwardedVoteLists++
	}
	return origin, payload
}
