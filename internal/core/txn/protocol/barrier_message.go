package protocol

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// KindBarrier has a BarrierMessage.
	KindBarrier = KindShardMap - 1
	// KindWriters has a WritersMessage.
	KindWriters = KindShardMap - 2
)

// BarrierRound is a step of a barrier that a leader runs.
type BarrierRound uint8

// The rounds, in order. RoundAbandon follows the failure of another, and has no reply.
const (
	RoundArm BarrierRound = iota
	RoundAdvance
	RoundRelease
	RoundAbandon
)

var barrierRoundNames = [...]string{"barrier-arm", "barrier-advance", "barrier-release", "barrier-abandon"}

// BarrierMessage is a request from the leader of wire.BarrierShard to another leader, or its reply.
type BarrierMessage struct {
	Round              BarrierRound
	IsReply, IsRefusal bool
	// ID increases with each barrier.
	ID AttemptID
	// Epoch is that of the map from which the sender of a request has listed the shards. ShardMap is set in a refusal of that.
	Epoch    keyspace.MembershipEpoch
	ShardMap []byte
	// Term is that of the sender of a reply.
	Term uint64
	// Timestamp is the threshold in a reply to RoundArm, and the barrier's timestamp in a request of RoundAdvance.
	Timestamp uint64
	// These belong to a request of RoundArm. DeferralTimeout is a lower bound. KeyHashes is sorted.
	CoversAllKeys   bool
	DeferralTimeout time.Duration
	KeyHashes       []uint64
}

// AppendTo appends the message with its kind.
func (m *BarrierMessage) AppendTo(buffer []byte) []byte {
	buffer = m.ID.AppendTo(codec.AppendFlags(append(buffer, byte(KindBarrier), byte(m.Round)), m.IsReply, m.IsRefusal, m.CoversAllKeys))
	buffer = codec.AppendBytes(codec.AppendUint(buffer, uint64(m.Epoch)), m.ShardMap)
	buffer = codec.AppendInt(codec.AppendUint(codec.AppendUint(buffer, m.Term), m.Timestamp), m.DeferralTimeout.Microseconds())
	for _, hash := range m.KeyHashes {
		buffer = codec.AppendFixed(buffer, hash)
	}
	return buffer
}

// DecodeBarrierMessage decodes the result of AppendTo. ShardMap shares the memory of payload.
func DecodeBarrierMessage(payload []byte) (m BarrierMessage, err error) {
	r := codec.NewReader(payload[1:])
	m.Round = BarrierRound(r.ReadBounded(int(RoundAbandon)))
	r.ReadFlags(&m.IsReply, &m.IsRefusal, &m.CoversAllKeys)
	m.ID, m.Epoch, m.ShardMap = ReadShardAttemptID(&r, wire.BarrierShard), keyspace.MembershipEpoch(r.ReadUint()), r.ReadBytes()
	m.Term, m.Timestamp, m.DeferralTimeout = r.ReadUint(), r.ReadUint(), time.Duration(r.ReadInt())*time.Microsecond
	for r.HasMore() {
		m.KeyHashes = append(m.KeyHashes, r.ReadFixed())
	}
	return m, r.Finish()
}

// getBarrierMessageName returns the name of the corresponding message of a cut, so that a test which selects one selects both.
func getBarrierMessageName(payload []byte) string {
	m, _ := DecodeBarrierMessage(payload)
	if m.IsReply {
		return barrierRoundNames[m.Round] + "-response"
	}
	return barrierRoundNames[m.Round] + "-request"
}

// WritersMessage asks the coordinator of Attempts which of them cannot commit at or below Timestamp. The reply lists those.
type WritersMessage struct {
	IsReply   bool
	Timestamp uint64
	Attempts  []AttemptID
}

// AppendTo appends the message with its kind.
func (m *WritersMessage) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendFlags(append(buffer, byte(KindWriters)), m.IsReply), m.Timestamp)
	for _, id := range m.Attempts {
		buffer = id.AppendTo(buffer)
	}
	return buffer
}

// Decode overwrites the message with the result of AppendTo, and reuses the memory of Attempts.
func (m *WritersMessage) Decode(payload []byte) error {
	r := codec.NewReader(payload[1:])
	r.ReadFlags(&m.IsReply)
	for m.Timestamp, m.Attempts = r.ReadUint(), m.Attempts[:0]; r.HasMore(); {
		m.Attempts = append(m.Attempts, ReadAttemptID(&r))
	}
	return r.Finish()
}
