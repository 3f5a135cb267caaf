package simulator

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
)

// paddedValuePattern matches the end of each padded result of newMixedValue. Unlike the short ones, it occurs in no other encoding.
var paddedValuePattern = regexp.MustCompile(` {16}\d+,`)

// checkErasure requires, in an idle cluster with an erasure time, that no row or record of a node has a deleted or replaced value.
func (s *Scenario) checkErasure() {
	if s.config.Transaction.ErasureTime == 0 || s.Err() != nil {
		return
	}
	for _, node := range s.GetNodes() {
		isLive := map[string]bool{}
		copies := node.CollectRows(func(string) bool { return true })
		for key, value := range copies {
			if keyspace.GetKeyClass(key) < keyspace.SystemKey && node.GetMigrationState().Ownership.Slots.ContainsKey(key) {
				for _, match := range paddedValuePattern.FindAllString(value, -1) {
					isLive[match] = true
				}
			}
		}
		copies["the checkpoint metadata"] = string(node.Engine.(*txn.Engine).EncodeMetadata())
		for _, key := range slices.Sorted(maps.Keys(copies)) {
			for _, match := range paddedValuePattern.FindAllString(copies[key], -1) {
				if !isLive[match] {
					s.Fail(fmt.Errorf("erasure: node %v has the deleted value %q in %q", node.Address, match, key))
				}
			}
		}
	}
}
