package env

import (
	"bytes"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// ownership is what a replica knows of the slots and of the shard count. Its sets are replaced, and never modified.
type ownership struct {
	// OwnedSlots and AppliedMap, which has their versions, are applied state. SetOwnership replaces OwnedSlots only if
	// it changes, so an equal pointer proves that no slot has left or arrived meanwhile.
	OwnedSlots *keyspace.SlotSet
	AppliedMap keyspace.Map
	// InitialSlots are those of this shard in the initial map.
	InitialSlots *keyspace.SlotSet
	// Routing follows each change of Shards, and of the results of IsOwnKey.
	Routing *Routing
	// ObserveShards, which may be nil, follows each change of Shards, and each addition of a shard to the tables.
	ObserveShards func()

	// servedSlots is OwnedSlots without frozenSlots, which may be nil.
	servedSlots, frozenSlots *keyspace.SlotSet
	// encodedShards is nil until EncodeShards needs it.
	encodedShards []byte
	// reservedShardCount is the highest shard count that this process has seen. tableResizers belong to the current leader.
	reservedShardCount int
	tableResizers      []func(shardCount int)
}

// Routing is an immutable copy of Environment.Shards.
type Routing struct {
	keyspace.Map
	// IsServed is true if IsOwnKey holds for every key that Map gives to this shard, until Environment.Routing is replaced.
	IsServed bool
}

// SetOwnership reports the applied state, and merges appliedMap into Shards. It does nothing if both arguments are unchanged.
func (e *Environment) SetOwnership(appliedMap keyspace.Map, ownedSlots *keyspace.SlotSet) {
	if e.InitialSlots == nil {
		e.InitialSlots = appliedMap.GetInitialMap().GetShardSlots(e.Shard)
	} else if *e.OwnedSlots == *ownedSlots && e.AppliedMap.IsEqualTo(appliedMap) {
		return
	}
	if e.OwnedSlots == nil || *e.OwnedSlots != *ownedSlots || e.hasOtherVersions(appliedMap) {
		e.OwnedSlots = new(*ownedSlots)
	}
	e.AppliedMap = appliedMap
	e.updateRouting()
	e.MergeShards(appliedMap)
}

// hasOtherVersions detects a slot that has left and returned, as across a state transfer.
func (e *Environment) hasOtherVersions(appliedMap keyspace.Map) bool {
	for slot := range e.OwnedSlots.IterateSlots() {
		if e.AppliedMap.GetSlotVersion(slot) != appliedMap.GetSlotVersion(slot) {
			return true
		}
	}
	return false
}

// SetFrozenSlots makes IsOwnKey false for slots, until the next call or the end of the leader's term. nil freezes none.
func (e *Environment) SetFrozenSlots(slots *keyspace.SlotSet) {
	if e.frozenSlots != slots {
		e.frozenSlots = slots
		e.updateRouting()
	}
}

func (e *Environment) updateRouting() {
	if e.servedSlots = e.OwnedSlots; e.frozenSlots != nil {
		e.servedSlots = e.OwnedSlots.ExcludeSlots(e.frozenSlots)
	}
	e.Routing = &Routing{Map: e.Shards, IsServed: e.servedSlots.ContainsSlots(e.Shards.GetShardSlots(e.Shard))}
}

// IsOwnKey reports whether the slot of key is owned and not frozen. A request must ask just before it first pins the key's
// lock entry: from then on, that entry delays the release of the slot.
func (e *Environment) IsOwnKey(key string) bool { return e.servedSlots.ContainsKey(key) }

// AreOwnKeys reports whether IsOwnKey holds for all keys.
func (e *Environment) AreOwnKeys(keys []string) bool {
	for _, key := range keys {
		if !e.IsOwnKey(key) {
			return false
		}
	}
	return true
}

// MergeShards adds what other knows to Shards. It counts a conflicting map as a malformed message.
func (e *Environment) MergeShards(other keyspace.Map) {
	merged, hasChanged, err := e.Shards.MergeWith(other)
	if err != nil {
		e.Counters.MalformedMessages++
	}
	if !hasChanged {
		return
	}
	e.reservedShardCount = e.CountTableShards()
	e.Shards, e.encodedShards = merged, nil
	e.updateRouting()
	e.resizeTables()
}

// MergeEncodedShards is MergeShards for another replica's result of EncodeShards.
func (e *Environment) MergeEncodedShards(encoded []byte) {
	if bytes.Equal(encoded, e.EncodeShards()) {
		return
	}
	if other, err := wire.DecodeShardMap(encoded); err == nil {
		e.MergeShards(other)
	} else {
		e.Counters.MalformedMessages++
	}
}

// EncodeShards returns the encoding of Shards, which the caller must not modify.
func (e *Environment) EncodeShards() []byte {
	if e.encodedShards == nil {
		e.encodedShards = e.Shards.AppendTo(nil)
	}
	return e.encodedShards
}

// SendWrongShard answers a request that has had no effect, and that its client must route again.
func (e *Environment) SendWrongShard(to ReplyAddress) {
	e.SendResponse(to, &wire.Response{Code: wire.CodeWrongShard, ShardMap: e.EncodeShards()})
}

// CountTableShards returns the length of a table by shard. Tables never shrink, because unfinished work may name a removed shard.
func (e *Environment) CountTableShards() int {
	return max(e.reservedShardCount, e.Shards.GetShardCount())
}

// ReserveShard makes the tables include a shard that may be outside Shards: this one, or one that a logged record names.
func (e *Environment) ReserveShard(shard keyspace.ShardID) keyspace.ShardID {
	if int(shard) >= e.CountTableShards() {
		e.reservedShardCount = int(shard) + 1
		e.resizeTables()
	}
	return shard
}

func (e *Environment) resizeTables() {
	for _, resizeTable := range e.tableResizers {
		resizeTable(e.CountTableShards())
	}
	if e.ObserveShards != nil {
		e.ObserveShards()
	}
}

// BindShardTable keeps the length of table at CountTableShards, until ResetLeaderState. MergeShards and ReserveShard may
// move its elements.
func BindShardTable[T any](e *Environment, table *[]T) {
	resizeTable := func(shardCount int) { *table = append(*table, make([]T, shardCount-len(*table))...) }
	resizeTable(e.CountTableShards())
	e.tableResizers = append(e.tableResizers, resizeTable)
}

// ResetLeaderState follows the end of a leader's term.
func (e *Environment) ResetLeaderState() {
	e.tableResizers = nil
	e.SetFrozenSlots(nil)
}
