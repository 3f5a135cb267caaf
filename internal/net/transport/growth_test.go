package transport

import (
	"errors"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// addShard starts the nodes of the next shard. Only they know its locations.
func (c *testCluster) addShard() {
	var listeners []net.Listener
	var entries []placement.Entry
	for index := range keyspace.ReplicaCount {
		listeners = append(listeners, openListener(c.t, "127.0.0.1:0"))
		entry := placement.Entry{Node: wire.Address(len(c.nodes) + index), Location: parseLocations([]string{listeners[index].Addr().String()})[0]}
		entry.Generation = 1
		entries = append(entries, entry)
	}
	for index, entry := range entries {
		c.nodes = append(c.nodes, c.startMember(func(config *Config) {
			config.Self, config.Listener, config.Generation = entry.Node, listeners[index], 1
			config.Placement.MergeEntries(entries)
		}))
	}
}

// waitForDelivery repeats a message between shards until the receiver has it.
func (c *testCluster) waitForDelivery(from, to wire.Address) {
	c.t.Helper()
	c.nodes[to].messages = nil
	c.waitUntil("the receiver has a message of the sender", func() bool {
		c.nodes[from].Send(to, makeMessage(wire.FirstShardKind, 1))
		return slices.ContainsFunc(c.nodes[to].messages, func(message receivedMessage) bool { return message.from == from })
	})
}

func TestNodesAndClientsLearnOfAnAddedShard(t *testing.T) {
	c := newTestCluster(t, 6, Config{InitialShardCount: 2})
	client := c.startClient()
	c.connectMember(client, 3)
	c.addShard()
	client.Send(7, makeMessage(wire.KindRequest, 1))
	c.waitForDelivery(6, 3)
	c.sendUntilReceived(client, 7, c.nodes[7])

	lateClient := c.startClient()
	c.connectMember(lateClient, 3)
	c.sendUntilReceived(lateClient, 8, c.nodes[8])
}

func TestRelaysFollowTheShardCount(t *testing.T) {
	c := newTestCluster(t, 3, Config{InitialShardCount: 1, Options: Options{RelayCount: 1}})
	c.addShard()
	c.addShard()
	hasRelayFrom := func(firstNode wire.Address) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(c.nodes[0].router.routes.relays)), func(relay wire.Address) bool { return getNode(relay) >= firstNode })
	}
	for _, shardCount := range []int{1, 3, 1} {
		for _, node := range c.nodes {
			node.SetShardCount(shardCount)
		}
		for _, node := range []wire.Address{4, 8} {
			c.waitForDelivery(node, 0)
			c.waitForDelivery(0, node)
		}
		c.waitUntil("exactly the members are candidates for relays", func() bool { return hasRelayFrom(3) == (shardCount > 1) })
	}
}

func TestUnknownNodeOfGenerationZeroIsRefused(t *testing.T) {
	c := newTestCluster(t, 3, Config{InitialShardCount: 2})
	listener := openListener(t, "127.0.0.1:0")
	removed := c.startMember(func(config *Config) {
		config.Self, config.Listener, config.Placement = 3, listener, makeTable(append(slices.Clone(c.addresses), listener.Addr().String())...)
	})
	removed.Send(0, makeMessage(wire.FirstShardKind, 1))
	if c.waitForDisconnect(removed, 0); !errors.Is(removed.GetRefusal(0), ErrWrongCluster) {
		t.Errorf("refusal is %v, expected ErrWrongCluster", removed.GetRefusal(0))
	}
}
