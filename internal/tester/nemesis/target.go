package nemesis

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// electionTimeout limits the wait for a target that matches no node, such as a leader during an election.
const electionTimeout = 3 * time.Second

// drawTarget returns the nodes of target in ascending order. A target that names replicas includes
// those that another fault has stopped, so that they stay affected if they restart first.
func (n *Nemesis) drawTarget(ctx context.Context, target workload.Target, random *rand.Rand) []*nodeController {
	if target.IsHottest {
		target.Shard, _ = n.getHottestShards()
	}
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	var nodes []*nodeController
	_ = retry.RunUntilSuccess(ctx, pollInterval, func() error { // The caller reports an empty result.
		if nodes = n.selectNodes(ctx, target, random); len(nodes) == 0 {
			return errors.New("no node matches")
		}
		return nil
	})
	return slices.SortedFunc(slices.Values(nodes), func(a, b *nodeController) int { return cmp.Compare(a.address, b.address) })
}

func (n *Nemesis) selectNodes(ctx context.Context, target workload.Target, random *rand.Rand) []*nodeController {
	replicas := n.getReplicas(target.Shard)
	switch target.Kind {
	case workload.TargetNode:
		return replicas[target.Replica : target.Replica+1]
	case workload.TargetShard:
		return replicas
	case workload.TargetLeader:
		return findLeaders(ctx, replicas)
	case workload.TargetFollower:
		leaders := findLeaders(ctx, replicas)
		isFollower := func(node *nodeController) bool { return node.isRunning() && !slices.Contains(leaders, node) }
		return drawSample(filterElements(replicas, isFollower), 1, random)
	case workload.TargetZone:
		return filterElements(n.nodes, func(node *nodeController) bool { return node.address.GetReplica() == target.Replica })
	case workload.TargetHost:
		host := n.getHostAddress(target.Host)
		return filterElements(n.nodes, func(node *nodeController) bool { return node.getInstance().Host == host })
	case workload.TargetRandomNodes:
		var candidates []*nodeController
		for shardNodes := range slices.Chunk(n.nodes, keyspace.ReplicaCount) {
			candidates = append(candidates, drawSample(filterElements(shardNodes, (*nodeController).isRunning), 1, random)...)
		}
		return drawSample(candidates, target.Count, random)
	case workload.TargetRandomLeaders:
		return drawSample(findLeaders(ctx, n.nodes), target.Count, random)
	case workload.TargetRandomShards:
		return n.drawShards(target.Count, random)
	case workload.TargetAllLeaders:
		return findLeaders(ctx, n.nodes)
	}
	return n.nodes
}

// getHottestShards is workload.Plan.GetHottestShards after the migrations so far.
func (n *Nemesis) getHottestShards() (stockShard, routeShard keyspace.ShardID) {
	plan := *n.Plan
	plan.Keyspace = n.Timeline.GetSlotMap()
	return plan.GetHottestShards()
}

// getHostAddress uses the initial order of the hosts, because a cluster file omits one that has lost its nodes.
func (n *Nemesis) getHostAddress(index int) string {
	if n.Hosts != nil {
		return n.Hosts.GetAddress(index)
	}
	return n.Supervisor.GetConfig().GetHosts()[index]
}

func (n *Nemesis) getReplicas(shard keyspace.ShardID) []*nodeController {
	return n.nodes[int(shard)*keyspace.ReplicaCount:][:keyspace.ReplicaCount]
}

// drawShards returns all replicas of up to count shards that the hottest row does not depend on.
func (n *Nemesis) drawShards(count int, random *rand.Rand) []*nodeController {
	stockShard, routeShard := n.getHottestShards()
	candidates := filterElements(slices.Collect(slices.Chunk(n.nodes, keyspace.ReplicaCount)), func(replicas []*nodeController) bool {
		shard := replicas[0].address.GetShard()
		return shard != stockShard && shard != routeShard && slices.ContainsFunc(replicas, (*nodeController).isRunning)
	})
	return slices.Concat(drawSample(candidates, count, random)...)
}

// findLeaders returns the leader with the highest term in each shard of nodes, which holds whole
// shards in ascending order.
func findLeaders(ctx context.Context, nodes []*nodeController) []*nodeController {
	first := nodes[0].address
	leaderTerms := make([]uint64, len(nodes))
	_ = runOnNodes(nodes, func(node *nodeController) error {
		if status, err := node.getStatus(ctx); err == nil && status.Role == replica.RoleLeader {
			leaderTerms[node.address-first] = status.Term
		}
		return nil
	})
	return filterElements(nodes, func(node *nodeController) bool {
		index := int(node.address - first)
		shardTerms := leaderTerms[index-node.address.GetReplica():][:keyspace.ReplicaCount]
		return leaderTerms[index] > 0 && leaderTerms[index] == slices.Max(shardTerms)
	})
}

func filterElements[T any](elements []T, isKept func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !isKept(element) })
}

// drawSample shuffles elements and returns up to count of them.
func drawSample[T any](elements []T, count int, random *rand.Rand) []T {
	random.Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements[:min(count, len(elements))]
}
