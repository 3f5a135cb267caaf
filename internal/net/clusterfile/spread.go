package clusterfile

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// followerSpread assigns nodes to hosts, and counts the followers that each host has of each other's
// preferred leaders. Low counts spread the replication traffic over all paths, and the leaders of a
// failed host over all others. See journal/scale-out.md.
type followerSpread struct {
	// hostIndexes has the host of each node, initially noHost.
	hostIndexes    []int
	followerCounts map[hostPair]int
}

// noHost is the host of an unassigned node. The counts of its pairs have no meaning.
const noHost = -1

type hostPair struct{ leader, follower int }

func newFollowerSpread(shardCount int) *followerSpread {
	return &followerSpread{
		hostIndexes:    slices.Repeat([]int{noHost}, shardCount*keyspace.ReplicaCount),
		followerCounts: map[hostPair]int{},
	}
}

func getPreferredLeader(shard keyspace.ShardID) wire.Address {
	return wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
}

// listPairs returns the pairs that node would be part of on the host with hostIndex.
func (s *followerSpread) listPairs(node wire.Address, hostIndex int) []hostPair {
	if leader := getPreferredLeader(node.GetShard()); node != leader {
		return []hostPair{{s.hostIndexes[leader], hostIndex}}
	}
	followers := node.ListPeers()
	return []hostPair{{hostIndex, s.hostIndexes[followers[0]]}, {hostIndex, s.hostIndexes[followers[1]]}}
}

// countFollowers sums the counts of the pairs that node would be part of on the host with hostIndex.
func (s *followerSpread) countFollowers(node wire.Address, hostIndex int) (followerCount int) {
	for _, pair := range s.listPairs(node, hostIndex) {
		followerCount += s.followerCounts[pair]
	}
	return followerCount
}

func (s *followerSpread) assignNode(node wire.Address, hostIndex int) {
	for _, pair := range s.listPairs(node, s.hostIndexes[node]) {
		s.followerCounts[pair]--
	}
	s.hostIndexes[node] = hostIndex
	for _, pair := range s.listPairs(node, hostIndex) {
		s.followerCounts[pair]++
	}
}

// findMinIndex returns the index of the first candidate with the lowest cost. candidates must not be empty.
func findMinIndex[T any](candidates []T, getCost func(T) int) (minIndex int) {
	minCost := getCost(candidates[0])
	for index, candidate := range candidates {
		if cost := getCost(candidate); cost < minCost {
			minIndex, minCost = index, cost
		}
	}
	return minIndex
}
