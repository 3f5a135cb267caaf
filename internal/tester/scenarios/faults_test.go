package scenarios

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
)

// newDualLeaderConfig has an election timeout long enough for a script to run while a leader that
// deposeLeader has replaced still serves.
func newDualLeaderConfig(shardCount int) config {
	c := newConfig(shardCount)
	c.Cluster.Options.ElectionTimeout = 4 * time.Second
	return c
}

func matchToShard(shard keyspace.ShardID) simcluster.Filter {
	return func(m *simcluster.Message) bool { return !m.To.IsClient() && m.To.GetShard() == shard }
}

func matchFromShard(shard keyspace.ShardID) simcluster.Filter {
	return func(m *simcluster.Message) bool { return !m.From.IsClient() && m.From.GetShard() == shard }
}

// getPeers returns the other two replicas of node's shard.
func (f *fixture) getPeers(node *simcluster.Node) []*simcluster.Node {
	return slices.DeleteFunc(slices.Clone(f.GetGroup(node.Address.GetShard())), func(peer *simcluster.Node) bool { return peer == node })
}

func getAddresses(nodes ...*simcluster.Node) (addresses []wire.Address) {
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// waitForSuccessor returns the node that serves after previous.
func (f *fixture) waitForSuccessor(previous *simcluster.Node) (successor *simcluster.Node) {
	f.t.Helper()
	f.waitUntil("another leader serves", func() bool {
		successor = f.FindLeader(previous.Address.GetShard())
		return successor != nil && successor != previous
	})
	return successor
}

// crashLeader kills the leader of shard and returns its successor.
func (f *fixture) crashLeader(shard keyspace.ShardID) *simcluster.Node {
	f.t.Helper()
	previous := f.FindLeader(shard)
	previous.Crash()
	return f.waitForSuccessor(previous)
}

// deposeLeader cuts the leader of shard off from its followers, and advances their clocks so that
// they elect another before it steps down. It still reaches the clients and the other shards, which miss the announcement of its successor.
func (f *fixture) deposeLeader(shard keyspace.ShardID) (deposed, successor *simcluster.Node) {
	f.t.Helper()
	// An idle interval lets both followers catch up.
	f.RunFor(40 * time.Millisecond)
	deposed = f.FindLeader(shard)
	peers := f.getPeers(deposed)
	f.DropMessages(simcluster.MatchBetween(getAddresses(deposed), getAddresses(peers...)))
	announcements := f.DropMessages(simcluster.MatchFrom(getAddresses(peers...)...), simcluster.MatchName("shard-pong"))
	f.RunFor(time.Millisecond)
	for _, peer := range peers {
		peer.JumpClock(time.Minute)
		f.RunFor(30 * time.Millisecond)
	}
	successor = f.waitForSuccessor(deposed)
	f.RunFor(time.Millisecond)
	announcements.Remove()
	f.requireTrue(deposed.GetStatus().IsServing, "node %v stepped down too early for this script", deposed.Address)
	return deposed, successor
}

// addClientOf returns a client that reaches only node in node's shard, until the cluster is healed.
func (f *fixture) addClientOf(node *simcluster.Node) *simulator.Client {
	client := f.AddClient(0)
	f.DropMessages(simcluster.MatchBetween([]wire.Address{client.Address}, getAddresses(f.getPeers(node)...)))
	return client
}

// deliverTo delivers a copy of an intercepted message to node, as if its sender had addressed it so.
func (f *fixture) deliverTo(message *simcluster.Message, node *simcluster.Node) {
	redirected := *message
	redirected.To = node.Address
	f.DeliverMessage(&redirected)
}
