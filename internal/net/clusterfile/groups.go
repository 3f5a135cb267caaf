package clusterfile

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// Groups lists the Raft groups of a cluster file, for a process whose own file is older than a change of the shard count. It is immutable.
type Groups struct {
	// SlotMap and NextGeneration are those of Sharding.
	SlotMap        keyspace.Map       `json:"slot_map"`
	NextGeneration replica.Generation `json:"next_generation"`
	// Nodes is indexed by wire.Address.
	Nodes []placement.Entry `json:"nodes"`
}

// GetGroups returns nil if GetSharding does.
func (c *Config) GetGroups() *Groups {
	sharding := c.GetSharding()
	if sharding == nil {
		return nil
	}
	groups := &Groups{SlotMap: sharding.SlotMap, NextGeneration: sharding.NextGeneration}
	for index := range c.Nodes {
		groups.Nodes = append(groups.Nodes, c.Nodes[index].GetEntry())
	}
	return groups
}

// IsAfter reports whether groups were added or removed between other and g, either of which may be nil.
// Each removal raises NextGeneration.
func (g *Groups) IsAfter(other *Groups) bool {
	if g == nil || other == nil {
		return g != nil
	}
	return cmp.Or(cmp.Compare(g.NextGeneration, other.NextGeneration), cmp.Compare(len(g.Nodes), len(other.Nodes))) > 0
}

// ComputeNextGeneration returns the NextGeneration of a file that has removed the groups that logged omits. g must list
// the latest added groups, as the file of their hosts does. So each later epoch is a removal.
func (g *Groups) ComputeNextGeneration(logged keyspace.Map) replica.Generation {
	next, epoch := g.NextGeneration, g.SlotMap.GetEpoch()
	switch groupCount := len(g.Nodes) / keyspace.ReplicaCount; {
	case groupCount <= g.SlotMap.GetShardCount():
	case logged.GetEpoch() == epoch+1 && logged.GetShardCount() < groupCount:
		next++ // The only later epoch has not admitted the added groups, so a cancellation has removed them.
	default:
		epoch++ // The admission of added groups does not raise NextGeneration.
	}
	if logged.GetEpoch() > epoch {
		next += replica.Generation(logged.GetEpoch() - epoch)
	}
	for _, entry := range g.Nodes {
		if !logged.HasShard(entry.Node.GetShard()) {
			next = max(next, g.NextGeneration+1, entry.Generation+1)
		}
	}
	return next
}

// MergeGroups returns a configuration with exactly the nodes of groups, each in the higher of its two generations. It returns c
// unless groups is valid and after those of c. The result is not for Save, because it lacks the goal and the removed nodes.
func (c *Config) MergeGroups(groups *Groups) *Config {
	if !groups.IsAfter(c.GetGroups()) {
		return c
	}
	source, groupCount := c.CloneContent(), len(groups.Nodes)/keyspace.ReplicaCount
	source.Sharding = &Sharding{GroupCount: groupCount, SlotMap: groups.SlotMap, NextGeneration: groups.NextGeneration}
	source.Resize, source.RecoveryEpochs = Resize{}, maps.Clone(source.RecoveryEpochs)
	maps.DeleteFunc(source.RecoveryEpochs, func(shard keyspace.ShardID, _ format.RecoveryEpoch) bool { return int(shard) >= groupCount })
	// No move is pending while groups are added or removed.
	for index := range source.Hosts {
		source.Hosts[index].Incoming = nil
	}
	for index := len(groups.Nodes); index < len(c.Nodes); index++ {
		source.removeNode(c.Nodes[index].GetEntry())
	}
	entries := slices.DeleteFunc(slices.Clone(groups.Nodes), func(entry placement.Entry) bool {
		return int(entry.Node) < len(c.Nodes) && entry.Generation <= c.Nodes[entry.Node].Generation
	})
	source.replaceNodes(entries)
	merged, err := Build(c.Path, source)
	if err != nil {
		return c
	}
	merged.contentHash = c.contentHash
	return merged
}
