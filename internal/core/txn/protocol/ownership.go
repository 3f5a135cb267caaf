package protocol

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
)

// ShardRole is a shard's step in a change of the shard count. The numbers are part of the stored format.
type ShardRole uint8

// The roles.
const (
	RoleActive ShardRole = iota
	// RoleJoining serves no request, because other shards may not have the epoch that includes this one.
	RoleJoining
	// RoleRetired owns no slot, starts no transaction, and awaits its removal.
	RoleRetired
	shardRoleCount
)

// Ownership is the content of a RecordOwnership. Each record replaces the previous one. No pointer's target is ever modified.
type Ownership struct {
	// Map has at least the shard's own migrations and its membership epoch. Only Slots says what the shard owns.
	Map   keyspace.Map
	Slots *keyspace.SlotSet
	Role  ShardRole
	// RemainingShardCount, in RoleRetired, is the shard count after the removal.
	RemainingShardCount int
	// RemovedTerm is at least every term of a removed shard.
	RemovedTerm uint64
	// VerifiedEpoch is the last recovery epoch in which a leader has compared Slots with the maps of all other shards.
	VerifiedEpoch format.RecoveryEpoch
	// Gap covers the recovery epochs of the earlier owners of Slots.
	Gap lock.DeltaCountGap
	// HoldClockOffsets, unless it is nil, has the lead of the shard's hold clock over that of each slot.
	HoldClockOffsets *SlotTimes
}

// AppendRecord appends a RecordOwnership.
func (o *Ownership) AppendRecord(buffer []byte) []byte {
	body := codec.AppendCount(append(o.Slots.AppendTo(o.Map.AppendTo(nil)), byte(o.Role)), o.RemainingShardCount)
	body = appendGap(codec.AppendUint(codec.AppendUint(body, o.RemovedTerm), uint64(o.VerifiedEpoch)), o.Gap)
	return codec.AppendBytes(append(buffer, byte(RecordOwnership)), o.HoldClockOffsets.appendTo(body))
}

// ReadOwnership reads what follows the kind of a RecordOwnership.
func ReadOwnership(r *codec.Reader) Ownership {
	body := codec.NewReader(r.ReadBytes())
	o := Ownership{
		Map: keyspace.ReadMap(&body), Slots: keyspace.ReadSlotSet(&body), Role: ShardRole(body.ReadUint8()), RemainingShardCount: body.ReadBounded(keyspace.SlotCount),
		RemovedTerm: body.ReadUint(), VerifiedEpoch: readRecoveryEpoch(&body), Gap: readGap(&body), HoldClockOffsets: readSlotTimes(&body),
	}
	if body.Finish() != nil || o.Role >= shardRoleCount {
		r.Fail()
	}
	return o
}

func appendGap(buffer []byte, gap lock.DeltaCountGap) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, gap.EndTimestamp), gap.EndCount)
}

func readGap(r *codec.Reader) lock.DeltaCountGap {
	return lock.DeltaCountGap{EndTimestamp: r.ReadUint(), EndCount: r.ReadUint()}
}

// SlotTimes has a number of milliseconds for each slot. A nil pointer has only zeros.
type SlotTimes [keyspace.SlotCount]int64

// GetMilliseconds returns the number of slot.
func (t *SlotTimes) GetMilliseconds(slot keyspace.Slot) int64 {
	if t == nil {
		return 0
	}
	return t[slot]
}

// appendTo appends the length and the value of each run of equal values.
func (t *SlotTimes) appendTo(buffer []byte) []byte {
	for start, end := keyspace.Slot(0), keyspace.Slot(0); start < keyspace.SlotCount; start = end {
		for end < keyspace.SlotCount && t.GetMilliseconds(end) == t.GetMilliseconds(start) {
			end++
		}
		buffer = codec.AppendInt(codec.AppendCount(buffer, int(end-start)), t.GetMilliseconds(start))
	}
	return buffer
}

func readSlotTimes(r *codec.Reader) *SlotTimes {
	var times SlotTimes
	for start := 0; start < keyspace.SlotCount && !r.HasFailed(); {
		end, value := start+r.ReadBounded(keyspace.SlotCount-start), r.ReadInt()
		if end == start {
			r.Fail()
		}
		for ; start < end; start++ {
			times[start] = value
		}
	}
	if times == (SlotTimes{}) {
		return nil
	}
	return &times
}

// Watermarks are the values of a shard that only rise. A shard that takes over slots or decisions must reach those of its predecessor.
type Watermarks struct {
	// Clock is at least every timestamp of a read or write.
	Clock uint64 `json:"clock"`
	// MinIDTime and HighestCutoff are those of outcome retention, in Unix milliseconds.
	MinIDTime     uint64             `json:"min_id_time"`
	HighestCutoff uint64             `json:"highest_cutoff"`
	Gap           lock.DeltaCountGap `json:"-"`
}

// RaiseTo makes each value at least that of other.
func (w *Watermarks) RaiseTo(other Watermarks) {
	*w = Watermarks{max(w.Clock, other.Clock), max(w.MinIDTime, other.MinIDTime), max(w.HighestCutoff, other.HighestCutoff), w.Gap.MergeWith(other.Gap)}
}

func (w *Watermarks) appendTo(buffer []byte) []byte {
	return appendGap(codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, w.Clock), w.MinIDTime), w.HighestCutoff), w.Gap)
}

func readWatermarks(r *codec.Reader) Watermarks {
	return Watermarks{Clock: r.ReadUint(), MinIDTime: r.ReadUint(), HighestCutoff: r.ReadUint(), Gap: readGap(r)}
}

// OwnershipMessage is the query of a leader that may have lost committed entries, or the answer to one.
type OwnershipMessage struct {
	IsAnswer bool
	// RecoveryEpoch is that of the leader that asks.
	RecoveryEpoch format.RecoveryEpoch
	// Map is the sender's Ownership.Map.
	Map        keyspace.Map
	Watermarks Watermarks
	// LastID is that of the sender's MigrationRecord.
	LastID keyspace.MigrationID
	// Released, unless it is nil, is the migration whose last rows the sender keeps for the receiver.
	Released *Migration
}

// AppendMessage appends a KindOwnership.
func (m *OwnershipMessage) AppendMessage(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendFlags(append(buffer, byte(KindOwnership)), m.IsAnswer, m.Released != nil), uint64(m.RecoveryEpoch))
	if buffer = codec.AppendUint(m.Watermarks.appendTo(m.Map.AppendTo(buffer)), uint64(m.LastID)); m.Released != nil {
		buffer = m.Released.appendTo(buffer)
	}
	return buffer
}

// ReadOwnershipMessage reads what follows the kind of a KindOwnership.
func ReadOwnershipMessage(r *codec.Reader) (message OwnershipMessage) {
	var hasReleased bool
	r.ReadFlags(&message.IsAnswer, &hasReleased)
	message.RecoveryEpoch, message.Map, message.Watermarks = readRecoveryEpoch(r), keyspace.ReadMap(r), readWatermarks(r)
	if message.LastID = readMigrationID(r); hasReleased {
		message.Released = new(readMigration(r))
	}
	return message
}
