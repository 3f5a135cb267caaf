package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// Outage is a period in which the injected faults left some shards without a working majority, or separated them.
type Outage struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// ShardSets has each shard that was unavailable on its own, and each pair of available shards that could not communicate.
	ShardSets [][]keyspace.ShardID `json:"shard_sets"`
}

// AffectsShards reports whether shards includes one of ShardSets.
func (o *Outage) AffectsShards(shards map[keyspace.ShardID]bool) bool {
	return slices.ContainsFunc(o.ShardSets, func(set []keyspace.ShardID) bool {
		return !slices.ContainsFunc(set, func(shard keyspace.ShardID) bool { return !shards[shard] })
	})
}

// CountReplicas returns the number of Nodes that belong to shard.
func (f *Fault) CountReplicas(shard keyspace.ShardID) (replicaCount int) {
	prefix := fmt.Sprintf("%d.", shard)
	for _, node := range f.Nodes {
		if strings.HasPrefix(node, prefix) {
			replicaCount++
		}
	}
	return replicaCount
}
