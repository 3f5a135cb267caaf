// Package wire defines the addresses and messages that clients and nodes exchange, and their
// binary encoding. The first byte of every message is its Kind.
//
// A message may be lost, and one between shards may also be duplicated or reordered. Decoded strings
// and slices share the input buffer.
package wire

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// MaxMessageBytes is the size limit of one message.
const MaxMessageBytes = 16 << 20

// Address names a node, or a client connection of the local node.
type Address uint32

// FirstClientAddress is the lowest address of a client connection. Lower addresses are nodes.
const FirstClientAddress Address = 1 << 31

// FirstForwardedAddress is the lowest address of a client whose messages another replica forwards to the local node.
const FirstForwardedAddress Address = 3 << 30

// GetNodeAddress returns the address of a replica of shard.
func GetNodeAddress(shard keyspace.ShardID, replica int) Address {
	return Address(int(shard)*keyspace.ReplicaCount + replica)
}

// IsClient reports whether the address is a client connection.
func (a Address) IsClient() bool { return a >= FirstClientAddress }

// GetShard returns the shard of a node address.
func (a Address) GetShard() keyspace.ShardID { return keyspace.ShardID(a / keyspace.ReplicaCount) }

// GetReplica returns the replica number, which is also the zone, of a node address.
func (a Address) GetReplica() int { return int(a % keyspace.ReplicaCount) }

// ListPeers returns the other replicas of the shard of a node address.
func (a Address) ListPeers() (peers []Address) {
	for replica := range keyspace.ReplicaCount {
		if replica != a.GetReplica() {
			peers = append(peers, GetNodeAddress(a.GetShard(), replica))
		}
	}
	return peers
}

// String returns SHARD.REPLICA for a node.
func (a Address) String() string {
	if a.IsClient() {
		return fmt.Sprintf("client-%d", a-FirstClientAddress)
	}
	return fmt.Sprintf("%d.%d", a.GetShard(), a.GetReplica())
}

// Sender queues messages for delivery. Send copies payload, never blocks, and may drop the message.
type Sender interface {
	Send(to Address, payload []byte)
}

// Kind is the first byte of a message.
type Kind uint8

const (
	// FirstGroupKind starts the kinds that package replica defines for the replicas of one shard.
	FirstGroupKind Kind = 1
	// FirstShardKind starts the kinds that package txn defines for messages between shards.
	FirstShardKind Kind = 32
	// KindPathProbe tests a path to a node. Between nodes, it and the next two travel like messages between shards.
	KindPathProbe Kind = 61
	// KindPathAnswer answers a KindPathProbe over the same path.
	KindPathAnswer Kind = 62
	// KindEnvelope carries a message to or from a forwarder. See package forward.
	KindEnvelope Kind = 63
	// KindRequest is a Request from a client.
	KindRequest Kind = 64
	// KindResponse is a Response to a client.
	KindResponse Kind = 65
	// KindCallReport is a CallReport from a client.
	KindCallReport Kind = 66
	// KindClientEnvelope carries a client's message between two nodes, and is never duplicated.
	KindClientEnvelope Kind = 67
)

// IsForwarding reports whether package forward defines the kind.
func (k Kind) IsForwarding() bool {
	return k >= KindPathProbe && k <= KindEnvelope || k == KindClientEnvelope
}

// NoLeader is the replica number that stands for an unknown leader.
const NoLeader = -1

// Role is a level of client authorization. Each role includes the lower ones.
type Role uint8

// The roles.
const (
	RoleNone Role = iota
	RoleRead
	RoleWrite
	RoleAdmin
)
