package keyspace

import (
	"encoding/base64"
	"fmt"
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// AppendTo appends the initial shard count, the shard count, the epoch, and runs of slots that cover all slots.
// A run has its length, its version, and its owner unless the version is 0. Equal maps have equal encodings.
func (m Map) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendCount(codec.AppendCount(buffer, m.initialShardCount), m.GetShardCount()), uint64(m.epoch))
	for start, end := Slot(0), Slot(0); start < SlotCount; start = end {
		version, owner := m.GetSlotVersion(start), m.GetSlotShard(start)
		for end < SlotCount && m.GetSlotVersion(end) == version && (version == 0 || m.GetSlotShard(end) == owner) {
			end++
		}
		if buffer = codec.AppendUint(codec.AppendCount(buffer, int(end-start)), uint64(version)); version != 0 {
			buffer = codec.AppendCount(buffer, int(owner))
		}
	}
	return buffer
}

// ReadMap reads what Map.AppendTo wrote. It fails r for a map that violates the invariant of Map.
func ReadMap(r *codec.Reader) Map {
	m := NewInitialMap(r.ReadBounded(SlotCount))
	m.shardCount, m.epoch = int32(r.ReadBounded(SlotCount)), MembershipEpoch(r.ReadBounded(math.MaxUint32))
	for start := 0; start < SlotCount && !r.HasFailed(); {
		length, version := r.ReadBounded(SlotCount-start), MigrationID(r.ReadBounded(math.MaxUint32))
		if length == 0 {
			r.Fail()
		} else if version != 0 {
			if m.table == nil {
				m.table = m.copyTable()
			}
			owner := ShardID(r.ReadBounded(SlotCount - 1))
			for slot := start; slot < start+length; slot++ {
				m.table.owners[slot], m.table.versions[slot] = owner, version
			}
		}
		start += length
	}
	if _, err := m.validateOwners(); err != nil || r.HasFailed() || m.initialShardCount == 0 || m.epoch == 0 && m.GetShardCount() != m.initialShardCount {
		r.Fail()
		return Map{}
	}
	return m
}

// MarshalText implements encoding.TextMarshaler. The text is the result of AppendTo in Base64.
func (m Map) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, m.AppendTo(nil)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Map) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if r := codec.NewReader(encoded); err == nil {
		*m = ReadMap(&r)
		err = r.Finish()
	}
	if err != nil {
		return fmt.Errorf("slot map %.40q: %w", text, err)
	}
	return nil
}

// AppendTo appends the number of ranges and, for each, its distance from the end of the previous one and its length.
func (s *SlotSet) AppendTo(buffer []byte) []byte {
	ranges, previousEnd := s.listRanges(), Slot(0)
	buffer = codec.AppendCount(buffer, len(ranges))
	for _, slots := range ranges {
		buffer = codec.AppendCount(codec.AppendCount(buffer, int(slots.start-previousEnd)), int(slots.end-slots.start))
		previousEnd = slots.end
	}
	return buffer
}

// ReadSlotSet reads what SlotSet.AppendTo wrote.
func ReadSlotSet(r *codec.Reader) *SlotSet {
	slots, end := &SlotSet{}, 0
	for range r.ReadCount() {
		start := end + r.ReadBounded(SlotCount-end)
		end = start + r.ReadBounded(SlotCount-start)
		slots.addRange(slotRange{Slot(start), Slot(end)})
	}
	return slots
}
