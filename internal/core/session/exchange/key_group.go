package exchange

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// KeyGroup is the subset of a call's keys that one shard owns.
type KeyGroup struct {
	Shard keyspace.ShardID
	// Indexes refer to the call's keys.
	Indexes []int
}

// GroupKeys overwrites groups with the groups of keyCount keys, in order of first appearance.
func (r *Router) GroupKeys(groups []KeyGroup, keyCount int, getKey func(index int) string) []KeyGroup {
	return GroupKeys(r.config.Keyspace, groups, keyCount, getKey)
}

// GroupKeys is Router.GroupKeys for any map.
func GroupKeys(shardMap keyspace.Map, groups []KeyGroup, keyCount int, getKey func(index int) string) []KeyGroup {
	groups = groups[:0]
	for index := range keyCount {
		shard := shardMap.GetShard(getKey(index))
		position := slices.IndexFunc(groups, func(group KeyGroup) bool { return group.Shard == shard })
		if position < 0 {
			position = len(groups)
			groups = slices.Grow(groups, 1)[:position+1]
			groups[position] = KeyGroup{Shard: shard, Indexes: groups[position].Indexes[:0]}
		}
		groups[position].Indexes = append(groups[position].Indexes, index)
	}
	return groups
}

// AppendSelected appends the elements at indexes to selected.
func AppendSelected[T any](selected, elements []T, indexes []int) []T {
	for _, index := range indexes {
		selected = append(selected, elements[index])
	}
	return selected
}

// ResponseCounter counts the responses of parallel exchanges, and keeps their most significant error.
type ResponseCounter struct {
	RemainingCount int
	Err            error
	// partialBytes is the size that the call counts in a PartialBudget.
	partialBytes int
}

// AcceptResponse counts response, and reports whether it succeeded with expectedCount results.
func (c *ResponseCounter) AcceptResponse(response *wire.Response, resultCount, expectedCount int) bool {
	c.RemainingCount--
	err := GetError(response)
	if err == nil && resultCount != expectedCount {
		err = errResultCount
	}
	// A conflict causes a rerun, which cannot succeed if another shard has failed.
	if err != nil && (c.Err == nil || IsConflict(c.Err)) {
		c.Err = err
	}
	return err == nil
}

// DeduplicateKeys returns the distinct keys in order, and the position of each among them.
func DeduplicateKeys(keys []string) (distinctKeys []string, positions map[string]int) {
	distinctKeys, positions = make([]string, 0, len(keys)), make(map[string]int, len(keys))
	for _, key := range keys {
		if _, found := positions[key]; !found {
			positions[key] = len(distinctKeys)
			distinctKeys = append(distinctKeys, key)
		}
	}
	return distinctKeys, positions
}
