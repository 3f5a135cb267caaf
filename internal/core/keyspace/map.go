package keyspace

import (
	"errors"
	"fmt"
	"slices"
)

// ErrMapConflict is wrapped by errors that report two maps which no history of one cluster can produce.
var ErrMapConflict = errors.New("conflicting slot maps")

// MigrationID numbers the migrations of a cluster in ascending order, from 1.
type MigrationID uint32

// MembershipEpoch counts the changes of a cluster's shard count.
type MembershipEpoch uint32

// Map assigns each slot to a shard. It is immutable, so copies are cheap and goroutines can share it. Compare maps with IsEqualTo.
//
// A slot's version is the ID of its last migration. At version 0 its owner is that of the initial map, which gives
// each of the cluster's first shards a contiguous range. Invariant: every owner is below the shard count.
type Map struct {
	_ [0]func() // Makes == a compile error, since it would compare the address of table.
	// table is nil while all versions are 0. A lookup then reads no memory besides the Map.
	table             *slotTable
	initialShardCount int
	membership
}

// membership is a struct of its own because the compiler keeps only structs of at most four fields in registers.
type membership struct {
	shardCount int32
	epoch      MembershipEpoch
}

// slotTable keeps owners separate from versions, because routing reads only the owners.
type slotTable struct {
	owners   [SlotCount]ShardID
	versions [SlotCount]MigrationID
}

// NewInitialMap returns the map of a cluster that was created with shardCount shards, which is at most SlotCount.
func NewInitialMap(shardCount int) Map {
	return Map{initialShardCount: shardCount, membership: membership{shardCount: int32(shardCount)}}
}

// GetShardCount returns the current number of shards. Their IDs are dense, and a shard may own no slot.
func (m Map) GetShardCount() int { return int(m.shardCount) }

// GetInitialMap returns the map with which the cluster was created. Its shard count is part of the cluster's identity.
func (m Map) GetInitialMap() Map { return NewInitialMap(m.initialShardCount) }

// GetEpoch returns the epoch of GetShardCount, which is 0 for the initial count.
func (m Map) GetEpoch() MembershipEpoch { return m.epoch }

// GetSlotShard returns the shard that owns slot.
func (m Map) GetSlotShard(slot Slot) ShardID {
	if m.table != nil {
		return m.table.owners[slot%SlotCount]
	}
	return ShardID(int(slot) * m.initialShardCount / SlotCount)
}

// GetSlotVersion returns the last migration of slot, or 0.
func (m Map) GetSlotVersion(slot Slot) MigrationID {
	if m.table == nil {
		return 0
	}
	return m.table.versions[slot]
}

// GetShard returns the shard that owns key.
func (m Map) GetShard(key string) ShardID { return m.GetSlotShard(GetSlot(key)) }

// GetTransactionShard returns the shard that owns the outcome row of transactionID.
func (m Map) GetTransactionShard(transactionID string) ShardID {
	return m.GetSlotShard(GetTransactionSlot(transactionID))
}

// GetShardSlots returns the slots that shard owns.
func (m Map) GetShardSlots(shard ShardID) *SlotSet {
	return SelectSlots(func(slot Slot) bool { return m.GetSlotShard(slot) == shard })
}

// FindOverlappingShards returns the shards of other that share a slot with shard of m, in ascending order.
func (m Map) FindOverlappingShards(shard ShardID, other Map) (shards []ShardID) {
	for slot := range m.GetShardSlots(shard).IterateSlots() {
		shards = append(shards, other.GetSlotShard(slot))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// IsEqualTo reports whether both maps have the same shard counts, epoch, owners and versions.
func (m Map) IsEqualTo(other Map) bool {
	return m.initialShardCount == other.initialShardCount && m.membership == other.membership &&
		(m.table == other.table || m.table != nil && other.table != nil && *m.table == *other.table)
}

// WithMigration returns the map after the migration with id has given slots to target. id must exceed their versions.
func (m Map) WithMigration(id MigrationID, slots *SlotSet, target ShardID) (Map, error) {
	if slots.CountSlots() == 0 {
		return Map{}, fmt.Errorf("migration %d has no slot", id)
	}
	m.table = m.copyTable()
	for slot := range slots.IterateSlots() {
		if version := m.table.versions[slot]; id <= version {
			return Map{}, fmt.Errorf("migration ID is %d, expected more than the version %d of slot %d", id, version, slot)
		}
		m.table.owners[slot], m.table.versions[slot] = target, id
	}
	return m.validateOwners()
}

// WithoutMigration returns a map in which source has slots with the highest version below id, which must be their version in m.
func (m Map) WithoutMigration(id MigrationID, slots *SlotSet, source ShardID) (Map, error) {
	m.table = m.copyTable()
	for slot := range slots.IterateSlots() {
		if version := m.table.versions[slot]; version != id || id == 0 {
			return Map{}, fmt.Errorf("migration ID is %d, expected the version %d of slot %d, and at least 1", id, version, slot)
		}
		m.table.owners[slot], m.table.versions[slot] = source, id-1
	}
	return m.validateOwners()
}

// WithShardCount returns the map of the next epoch. The shards that it removes must own no slot.
func (m Map) WithShardCount(shardCount int) (Map, error) {
	if shardCount < 1 || shardCount > SlotCount {
		return Map{}, fmt.Errorf("shardCount is %d, expected 1 to %d", shardCount, SlotCount)
	}
	m.shardCount, m.epoch = int32(shardCount), m.epoch+1
	return m.validateOwners()
}

// WithEpochOf returns the map with the epoch and shard count of other. The shards that this removes must own no slot.
func (m Map) WithEpochOf(other Map) (Map, error) {
	m.membership = other.membership
	return m.validateOwners()
}

// MergeWith returns the map with the higher version of each slot, and the shard count of the higher epoch. The order of merges
// does not affect the result. hasChanged is false if the result is m. An error wraps ErrMapConflict.
func (m Map) MergeWith(other Map) (merged Map, hasChanged bool, err error) {
	switch merged = m; {
	case m.initialShardCount != other.initialShardCount:
		return Map{}, false, fmt.Errorf("%w: the initial shard counts are %d and %d", ErrMapConflict, m.initialShardCount, other.initialShardCount)
	case m.epoch == other.epoch && m.shardCount != other.shardCount:
		return Map{}, false, fmt.Errorf("%w: epoch %d has %d and %d shards", ErrMapConflict, m.epoch, m.shardCount, other.shardCount)
	case m.epoch < other.epoch:
		merged.membership = other.membership
	}
	for slot := range Slot(SlotCount) {
		switch version, owner := other.GetSlotVersion(slot), other.GetSlotShard(slot); {
		case version > m.GetSlotVersion(slot):
			if merged.table == m.table {
				merged.table = m.copyTable()
			}
			merged.table.owners[slot], merged.table.versions[slot] = owner, version
		case version == m.GetSlotVersion(slot) && owner != m.GetSlotShard(slot):
			return Map{}, false, fmt.Errorf("%w: version %d of slot %d has the owners %d and %d", ErrMapConflict, version, slot, m.GetSlotShard(slot), owner)
		}
	}
	if merged, err = merged.validateOwners(); err != nil {
		return Map{}, false, fmt.Errorf("%w: %w", ErrMapConflict, err)
	}
	return merged, merged.table != m.table || merged.epoch != m.epoch, nil
}

// copyTable returns a table with the owners and versions of m, which no map shares yet.
func (m Map) copyTable() *slotTable {
	table := &slotTable{}
	for slot := range Slot(SlotCount) {
		table.owners[slot], table.versions[slot] = m.GetSlotShard(slot), m.GetSlotVersion(slot)
	}
	return table
}

// validateOwners returns m if it satisfies the invariant of Map.
func (m Map) validateOwners() (Map, error) {
	for slot := range Slot(SlotCount) {
		if owner := m.GetSlotShard(slot); int(owner) >= m.GetShardCount() {
			return Map{}, fmt.Errorf("slot %d belongs to shard %d, expected a shard below %d", slot, owner, m.shardCount)
		}
	}
	return m, nil
}
