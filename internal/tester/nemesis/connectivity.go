package nemesis

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// connectivity describes the working nodes and links under a set of injections. It is immutable. A link counts
// only if it works in both directions, and a slow link or disk still counts.
type connectivity struct {
	// candidates has, for each shard, the replicas that could serve: those that are up, and linked to
	// clients and to another replica that is up.
	candidates [][]wire.Address
	// cutLinks has a set of peers for each node. It is nil for a node whose links all work.
	cutLinks [][]bool
	// servesClients is true for each node that is up and linked to clients.
	servesClients []bool
}

// computeConnectivity also counts the targets of faults of downKinds as down.
func computeConnectivity(shardCount int, injections []*injection, downKinds ...workload.FaultKind) *connectivity {
	nodeCount := shardCount * keyspace.ReplicaCount
	c := &connectivity{candidates: make([][]wire.Address, shardCount), cutLinks: make([][]bool, nodeCount)}
	isDown, isCutFromClients := make([]bool, nodeCount), make([]bool, nodeCount)
	for _, active := range injections {
		for _, node := range active.nodes {
			var faults admin.Faults
			active.addFaults(node.address, &faults)
			if active.Kind.IsKill() || active.Kind == workload.FaultPause || faults.Disk.IsFull || slices.Contains(downKinds, active.Kind) {
				isDown[node.address] = true
			}
			if faults.Network.DropClientInbound || faults.Network.DropClientOutbound {
				isCutFromClients[node.address] = true
			}
			c.addCutLinks(node.address, slices.Concat(faults.Network.DropInbound, faults.Network.DropOutbound))
		}
	}
	for node := range wire.Address(nodeCount) {
		shard, hasPeer := node.GetShard(), false
		for replica := range keyspace.ReplicaCount {
			peer := wire.GetNodeAddress(shard, replica)
			hasPeer = hasPeer || peer != node && !isDown[peer] && c.isLinked(node, peer)
		}
		if c.servesClients = append(c.servesClients, !isDown[node] && !isCutFromClients[node]); hasPeer && c.servesClients[node] {
			c.candidates[shard] = append(c.candidates[shard], node)
		}
	}
	return c
}

func (c *connectivity) addCutLinks(node wire.Address, peers []wire.Address) {
	for _, peer := range peers {
		if c.cutLinks[node] == nil {
			c.cutLinks[node] = make([]bool, len(c.cutLinks))
		}
		c.cutLinks[node][peer] = true
	}
}

func (c *connectivity) isLinked(a, b wire.Address) bool {
	return (c.cutLinks[a] == nil || !c.cutLinks[a][b]) && (c.cutLinks[b] == nil || !c.cutLinks[b][a])
}

// isReachable reports whether each of shards has a candidate, and each pair has linked candidates.
func (c *connectivity) isReachable(shards []keyspace.ShardID) bool {
	for index, shard := range shards {
		if len(c.candidates[shard]) == 0 {
			return false
		}
		for _, other := range shards[:index] {
			if !c.hasLinkedCandidates(shard, other) {
				return false
			}
		}
	}
	return true
}

// canForward reports whether the API of node has clients, and a link to a candidate of each of shards.
func (c *connectivity) canForward(node wire.Address, shards []keyspace.ShardID) bool {
	return c.servesClients[node] && !slices.ContainsFunc(shards, func(shard keyspace.ShardID) bool {
		return !slices.ContainsFunc(c.candidates[shard], func(peer wire.Address) bool { return c.isLinked(node, peer) })
	})
}

func (c *connectivity) hasLinkedCandidates(a, b keyspace.ShardID) bool {
	for _, node := range c.candidates[a] {
		for _, peer := range c.candidates[b] {
			if c.isLinked(node, peer) {
				return true
			}
		}
	}
	return false
}
