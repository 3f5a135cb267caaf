package placement

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Spread assigns nodes to hosts, and counts the followers that each host has of each other's
// preferred leaders. Low counts spread the replication traffic over all paths, and the leaders of a
// failed host over all others. See journal/scale-out.md.
type Spread struct {
	// hostIndexes has the host of each node, initially noHost.
	hostIndexes    []int
	followerCounts map[hostPair]int
}

// noHost is the host of an unassigned node. The counts of its pairs have no meaning.
const noHost = -1

type hostPair struct{ leader, follower int }

// NewSpread returns a spread in which no node has a host.
func NewSpread(shardCount int) *Spread {
	return &Spread{
		hostIndexes:    slices.Repeat([]int{noHost}, shardCount*keyspace.ReplicaCount),
		followerCounts: map[hostPair]int{},
	}
}

// GetPreferredLeader returns the node that leads shard while nothing has failed.
func GetPreferredLeader(shard keyspace.ShardID) wire.Address {
	return wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
}

// listPairs returns the pairs that node would be part of on the host with hostIndex.
func (s *Spread) listPairs(node wire.Address, hostIndex int) []hostPair {
	if leader := GetPreferredLeader(node.GetShard()); node != leader {
		return []hostPair{{s.hostIndexes[leader], hostIndex}}
	}
	followers := node.ListPeers()
	return []hostPair{{hostIndex, s.hostIndexes[followers[0]]}, {hostIndex, s.hostIndexes[followers[1]]}}
}

// CountFollowers sums the counts of the pairs that node would be part of on the host with hostIndex.
func (s *Spread) CountFollowers(node wire.Address, hostIndex int) (followerCount int) {
	for _, pair := range s.listPairs(node, hostIndex) {
		followerCount += s.followerCounts[pair]
	}
	return followerCount
}

// GetHostIndex returns the host of an assigned node.
func (s *Spread) GetHostIndex(node wire.Address) int { return s.hostIndexes[node] }

// AssignNode gives node the host with hostIndex.
func (s *Spread) AssignNode(node wire.Address, hostIndex int) {
	for _, pair := range s.listPairs(node, s.hostIndexes[node]) {
		s.followerCounts[pair]--
	}
	s.hostIndexes[node] = hostIndex
	for _, pair := range s.listPairs(node, hostIndex) {
		s.followerCounts[pair]++
	}
}

// FindMinIndex returns the index of the first candidate with the lowest cost. candidates must not be empty.
func FindMinIndex[T any](candidates []T, getCost func(T) int) (minIndex int) {
	minCost := getCost(candidates[0])
	for index, candidate := range candidates {
		if cost := getCost(candidate); cost < minCost {
			minIndex, minCost = index, cost
		}
	}
	return minIndex
}
