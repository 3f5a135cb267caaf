package transport

import (
	"cmp"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

const (
	// relayFlag turns a node's address into the address of the relay in that node's process.
	relayFlag wire.Address = 1 << 15
	// minRelayShardCount is the smallest cluster in which relays save packets.
	minRelayShardCount = 12
	// maxMeshShardCount is the largest cluster whose leaders dial each other without a limit.
	maxMeshShardCount = 128
	// A host gets a relay for every nodesPerRelay nodes, up to maxRelaysPerHost.
	nodesPerRelay    = 64
	maxRelaysPerHost = 4
	// candidatesPerRelay counts a relay and its substitutes.
	candidatesPerRelay = keyspace.ReplicaCount
)

func isRelay(address wire.Address) bool { return !address.IsClient() && address&relayFlag != 0 }

// getNode returns the node that runs a relay, and any other address unchanged.
func getNode(address wire.Address) wire.Address {
	if isRelay(address) {
		return address &^ relayFlag
	}
	return address
}

// topology divides the nodes of each host into groups. All relayed messages for a node pass through
// the relay of its group, so that only one relay wakes it. Every node derives the same topology from the addresses.
type topology struct {
	groupByNode []int
	// groups is nil if relays would save no packets.
	groups []relayGroup
}

type relayGroup struct {
	host        string
	leaderCount int
	// relays has the preferred relay, and then its substitutes.
	relays []wire.Address
}

// newTopology derives the number of groups on each host if relaysPerHost is 0. The nodes of the shards from shardCount on
// join the first group of their host, or else of the cluster, and change nothing else. leaderZone is Config.LeaderZone.
func newTopology(locations []placement.Location, shardCount, relaysPerHost int, leaderZone *int) topology {
	if relaysPerHost == 0 && shardCount < minRelayShardCount {
		return topology{}
	}
	nodesByHost := map[string][]wire.Address{}
	for node, location := range locations {
		if node < shardCount*keyspace.ReplicaCount && location.Host != "" {
			nodesByHost[location.Host] = append(nodesByHost[location.Host], wire.Address(node))
		}
	}
	layout := topology{groupByNode: make([]int, len(locations))}
	for _, host := range slices.Sorted(maps.Keys(nodesByHost)) {
		nodes, firstGroup := nodesByHost[host], len(layout.groups)
		isLeader, weightedCount := isPreferredLeader, len(nodes)
		if leaderZone != nil {
			// Any zone may get all leaders, and a relay carries those of nodesPerRelay nodes of an ordinary host.
			zone := nodes[0].GetReplica()
			if slices.ContainsFunc(nodes, func(node wire.Address) bool { return node.GetReplica() != zone }) {
				zone = *leaderZone
			} else {
				weightedCount *= keyspace.ReplicaCount
			}
			isLeader = func(node wire.Address) bool { return node.GetReplica() == zone }
		}
		groupCount := cmp.Or(relaysPerHost, min((weightedCount+nodesPerRelay-1)/nodesPerRelay, maxRelaysPerHost))
		byArrival := slices.SortedStableFunc(slices.Values(nodes), func(a, b wire.Address) int { return getArrivalRank(locations[a]) - getArrivalRank(locations[b]) })
		for index := range groupCount {
			layout.groups = append(layout.groups, relayGroup{host: host, relays: chooseRelays(byArrival, index, isLeader)})
		}
		for index, node := range nodes {
			group := firstGroup + index*groupCount/len(nodes)
			if layout.groupByNode[node] = group; isLeader(node) {
				layout.groups[group].leaderCount++
			}
		}
	}
	for node := shardCount * keyspace.ReplicaCount; node < len(locations); node++ {
		if neighbors := nodesByHost[locations[node].Host]; len(neighbors) > 0 {
			layout.groupByNode[node] = layout.groupByNode[neighbors[0]]
		}
	}
	return layout
}

// getArrivalRank orders the nodes of a host: the original ones, and then the others by port, because those are assigned in
// ascending order. A node that arrives must not take over the relay, least of all while it copies its data.
func getArrivalRank(location placement.Location) int {
	if location.Generation == 0 {
		return 0
	}
	return location.BinaryPort
}

// countGroupLeaders returns the number of preferred leaders in the group of node. The groups of a host are equally large.
func (t topology) countGroupLeaders(node wire.Address) int {
	if t.groups == nil {
		return 0
	}
	return t.groups[t.groupByNode[node]].leaderCount
}

func isPreferredLeader(node wire.Address) bool {
	return node.GetReplica() == keyspace.GetPreferredLeader(node.GetShard())
}

// chooseRelays returns the relayIndex-th relay among the nodes of one host, and its substitutes. It
// takes followers where it can, and alternates zones so that a zone failure leaves a substitute.
func chooseRelays(nodes []wire.Address, relayIndex int, isLeader func(wire.Address) bool) []wire.Address {
	if followers := slices.DeleteFunc(slices.Clone(nodes), isLeader); len(followers) > 0 {
		nodes = followers
	}
	zones := make([][]wire.Address, keyspace.ReplicaCount)
	for _, node := range nodes {
		zones[node.GetReplica()] = append(zones[node.GetReplica()], node)
	}
	zones = slices.DeleteFunc(zones, func(zone []wire.Address) bool { return len(zone) == 0 })
	var relays []wire.Address
	for candidate := range candidatesPerRelay {
		zone := zones[(relayIndex+candidate)%len(zones)]
		relay := zone[(relayIndex*candidatesPerRelay+candidate)%len(zone)] | relayFlag
		if !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}
