package session

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// keyGroup is the subset of a call's keys that one shard owns.
type keyGroup struct {
	shard keyspace.ShardID
	// indexes are positions in the call's keys.
	indexes []int
}

// groupKeys overwrites groups with the groups of keyCount keys, in order of first appearance.
func (s *Session) groupKeys(groups []keyGroup, keyCount int, getKey func(index int) string) []keyGroup {
	groups = groups[:0]
	for index := range keyCount {
		shard := s.shardMap.GetShard(getKey(index))
		position := slices.IndexFunc(groups, func(group keyGroup) bool { return group.shard == shard })
		if position < 0 {
			position = len(groups)
			groups = slices.Grow(groups, 1)[:position+1]
			groups[position] = keyGroup{shard: shard, indexes: groups[position].indexes[:0]}
		}
		groups[position].indexes = append(groups[position].indexes, index)
	}
	return groups
}

// appendSelected appends the elements at indexes to selected.
func appendSelected[T any](selected, elements []T, indexes []int) []T {
	for _, index := range indexes {
		selected = append(selected, elements[index])
	}
	return selected
}

// responseCounter counts the responses of parallel exchanges, and keeps their most significant error.
type responseCounter struct {
	remainingCount int
	err            error
}

// acceptResponse counts response, and reports whether it succeeded with expectedCount results.
func (g *responseCounter) acceptResponse(response *wire.Response, resultCount, expectedCount int) bool {
	g.remainingCount--
	err := getError(response)
	if err == nil && resultCount != expectedCount {
		err = errResultCount
	}
	// A conflict causes a rerun, which cannot succeed if another shard has failed.
	if err != nil && (g.err == nil || isConflict(g.err)) {
		g.err = err
	}
	return err == nil
}

func isConflict(err error) bool { return getRefusal(err) == kv.RefusalConflict }
