package transport

import (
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
	// MaxMeshShardCount is the largest cluster whose leaders connect to each other. In a larger one they
	// use relays at any rate, and dial another shard only after a route has failed.
	MaxMeshShardCount = 128
	// A host gets a relay for every leadersPerRelay preferred leaders, up to maxRelaysPerHost.
	leadersPerRelay  = 24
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

// topology says which relays one node uses. All nodes derive the same relays from the addresses.
type topology struct {
	hostByNode []int
	// relaysByHost has, for each host, the relay that this node prefers and then its substitutes.
	// It is nil if relays would save no packets.
	relaysByHost [][]wire.Address
}

func newTopology(locations []placement.Location, self wire.Address, relaysPerHost int) topology {
	hostIndexes := map[string]int{}
	var nodesByHost [][]wire.Address
	layout := topology{hostByNode: make([]int, len(locations))}
	for node, location := range locations {
		host, found := hostIndexes[location.Host]
		if !found {
			host = len(nodesByHost)
			hostIndexes[location.Host] = host
			nodesByHost = append(nodesByHost, nil)
		}
		layout.hostByNode[node] = host
		nodesByHost[host] = append(nodesByHost[host], wire.Address(node))
	}
	if relaysPerHost == 0 {
		shardCount := len(locations) / keyspace.ReplicaCount
		leadersPerHost := shardCount / len(nodesByHost)
		if shardCount < minRelayShardCount || leadersPerHost < 2 {
			return layout
		}
		relaysPerHost = min((leadersPerHost+leadersPerRelay-1)/leadersPerRelay, maxRelaysPerHost)
	}
	rank := countLeadersBefore(nodesByHost[layout.hostByNode[self]], self)
	for _, nodes := range nodesByHost {
		layout.relaysByHost = append(layout.relaysByHost, chooseRelays(nodes, rank%relaysPerHost))
	}
	return layout
}

func isPreferredLeader(node wire.Address) bool {
	return node.GetReplica() == keyspace.GetPreferredLeader(node.GetShard())
}

func countLeadersBefore(nodes []wire.Address, self wire.Address) (leaderCount int) {
	for _, node := range nodes {
		if node < self && isPreferredLeader(node) {
			leaderCount++
		}
	}
	return leaderCount
}

// chooseRelays returns the relayIndex-th relay among the nodes of one host, and its substitutes. It
// takes followers where it can, and alternates zones so that a zone failure leaves a substitute.
func chooseRelays(nodes []wire.Address, relayIndex int) []wire.Address {
	if followers := slices.DeleteFunc(slices.Clone(nodes), isPreferredLeader); len(followers) > 0 {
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
