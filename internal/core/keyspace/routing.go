package keyspace

// IsInitial reports whether no slot has migrated, and the shard count has never changed.
func (m Map) IsInitial() bool { return m.table == nil && m.epoch == 0 }

// HasShard reports whether shard is below the shard count.
func (m Map) HasShard(shard ShardID) bool { return int(shard) < m.GetShardCount() }

// GetKeyVersion returns the version of the slot of key. It hashes no key before the first migration.
func (m Map) GetKeyVersion(key string) MigrationID {
	if m.table == nil {
		return 0
	}
	return m.table.versions[GetSlot(key)]
}

// DivideSlots returns, for each shard, those of slots that it owns, or nil if there are none.
func (m Map) DivideSlots(slots *SlotSet) []*SlotSet {
	shardSlots := make([]*SlotSet, m.GetShardCount())
	for slot := range slots.IterateSlots() {
		shard := m.GetSlotShard(slot)
		if shardSlots[shard] == nil {
			shardSlots[shard] = &SlotSet{}
		}
		shardSlots[shard].AddSlot(slot)
	}
	return shardSlots
}

// ContainsSlots reports whether other is a subset of s.
func (s *SlotSet) ContainsSlots(other *SlotSet) bool { return *other.ExcludeSlots(s) == SlotSet{} }

// ExcludeSlots returns a new set with the slots of s that are not in other.
func (s *SlotSet) ExcludeSlots(other *SlotSet) *SlotSet {
	difference := *s
	for index, word := range &other.words {
		difference.words[index] &^= word
	}
	return &difference
}
