package forward

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// maxUnsentBytes is the output for a node above which a forwarder drops messages for it. Raft shares that connection.
	maxUnsentBytes = 4 << 20
	// clientIdleTimeout ends a forwarded client whose forwarder's notice of the disconnection was lost.
	clientIdleTimeout = time.Minute
	sweepInterval     = time.Second
)

// Network is a node's access to other nodes and to its own clients.
type Network interface {
	wire.Sender
	// GetUnsentBytes returns the output for address that its socket has not accepted.
	GetUnsentBytes(address wire.Address) int
	// GetRole and GetClientName describe the token of a connected client.
	GetRole(client wire.Address) wire.Role
	GetClientName(client wire.Address) string
}

// Node forwards messages for the other replicas of its shard. It is also a Network that includes the clients
// which those replicas forward to this node, under addresses from wire.FirstForwardedAddress.
type Node struct {
	*Paths
	self    wire.Address
	network Network
	random  *rand.Rand

	// connectionIDs and localClients relate this node's own clients that have sent an envelope to their connection IDs.
	connectionIDs map[wire.Address]uint64
	localClients  map[uint64]wire.Address

	forwardedClients map[wire.Address]*forwardedClient
	addresses        map[connectionKey]wire.Address
	lastAddress      wire.Address
	// endedClients are the forwarded clients that TakeEndedClients has yet to return.
	endedClients  []wire.Address
	nextSweepTime time.Duration
	// forwardedCount counts the messages that this node has passed on.
	forwardedCount uint64
}

type connectionKey struct {
	forwarder    wire.Address
	connectionID uint64
}

type forwardedClient struct {
	connectionKey
	role        wire.Role
	name        string
	messageTime time.Duration
}

// NewNode returns a Node whose paths are all direct. seed must differ between two processes of one replica.
func NewNode(self wire.Address, shardCount int, network Network, getTime func() time.Duration, seed uint64) *Node {
	return &Node{
		Paths: NewPaths(network, shardCount, getTime), self: self, network: network, random: rand.New(rand.NewPCG(seed, uint64(self))),
		connectionIDs: map[wire.Address]uint64{}, localClients: map[uint64]wire.Address{},
		forwardedClients: map[wire.Address]*forwardedClient{}, addresses: map[connectionKey]wire.Address{},
	}
}

// CountForwardedMessages returns the number of messages that this node has passed on as a forwarder.
func (n *Node) CountForwardedMessages() uint64 { return n.forwardedCount }

// Send sends payload to a node, a client or a forwarded client.
func (n *Node) Send(to wire.Address, payload []byte) {
	if to < wire.FirstForwardedAddress {
		n.Paths.Send(to, payload)
	} else if client := n.forwardedClients[to]; client != nil {
		n.sendClientEnvelope(client.forwarder, clientEnvelope{connectionID: client.connectionID, isResponse: true, message: payload})
	}
}

func (n *Node) sendClientEnvelope(to wire.Address, e clientEnvelope) {
	n.buffer = e.appendTo(n.buffer[:0])
	n.network.Send(to, n.buffer)
}

// GetUnsentBytes returns, for a forwarded client, the output for its forwarder.
func (n *Node) GetUnsentBytes(address wire.Address) int {
	if client := n.getForwardedClient(address); client != nil {
		address = client.forwarder
	}
	return n.network.GetUnsentBytes(address)
}

// GetRole returns wire.RoleNone for a client that has ended.
func (n *Node) GetRole(address wire.Address) wire.Role {
	if address < wire.FirstForwardedAddress {
		return n.network.GetRole(address)
	}
	if client := n.forwardedClients[address]; client != nil {
		return client.role
	}
	return wire.RoleNone
}

// GetClientName returns the name of a client's token.
func (n *Node) GetClientName(address wire.Address) string {
	if client := n.getForwardedClient(address); client != nil {
		return client.name
	}
	return n.network.GetClientName(address)
}

func (n *Node) getForwardedClient(address wire.Address) *forwardedClient {
	if address < wire.FirstForwardedAddress {
		return nil
	}
	return n.forwardedClients[address]
}

func (n *Node) isPeer(address wire.Address) bool {
	return !address.IsClient() && address.GetShard() == n.self.GetShard() && address != n.self
}

// Receive returns the message for this node in payload, which is not empty, and its source. It returns nil if there is none.
func (n *Node) Receive(from wire.Address, payload []byte) (source wire.Address, message []byte) {
	if !wire.Kind(payload[0]).IsForwarding() {
		return from, payload
	}
	return n.handleForwardingMessage(from, payload)
}

func (n *Node) handleForwardingMessage(from wire.Address, payload []byte) (source wire.Address, message []byte) {
	source, message, lastHop := from, payload, from
	switch wire.Kind(payload[0]) {
	case wire.KindEnvelope:
		source, message = n.handleEnvelope(from, payload)
	case wire.KindClientEnvelope:
		source, message = n.handleClientEnvelope(from, payload)
	default:
	}
	if len(message) == 0 {
		return source, nil
	}
	switch kind := wire.Kind(message[0]); {
	case !kind.IsForwarding():
		return source, message
	case kind == wire.KindPathAnswer && !source.IsClient():
		n.handleAnswer(source, lastHop, message)
	case kind == wire.KindPathProbe:
		n.answerProbe(source, lastHop, message)
	}
	return source, nil
}

// answerProbe uses the path of the probe, so that an answer proves both directions.
func (n *Node) answerProbe(source, lastHop wire.Address, probe []byte) {
	sequence, isValid := decodeProbe(probe)
	if answer := appendProbe(nil, wire.KindPathAnswer, sequence); isValid && source.IsClient() {
		n.Send(source, answer)
	} else if isValid {
		n.sendThrough(lastHop, envelope{node: source, message: answer})
	}
}

func (n *Node) handleEnvelope(from wire.Address, payload []byte) (source wire.Address, message []byte) {
	e, isValid := decodeEnvelope(payload, n.nodeCount)
	switch {
	case !isValid || e.node == n.self:
	case e.isForwarded:
		// A client could otherwise act as any node.
		if from.IsClient() && !mutation.IsActive("client-may-name-a-source") {
			break
		}
		if e.requestsReplyPath && !mutation.IsActive("reply-ignores-forwarder") {
			path := n.getPath(e.node)
			path.replyHop = from
			n.setHops(path, path.firstHop, n.getTime()+replyPathDuration)
		}
		return e.node, e.message
	case !n.isPeer(e.node) && !n.isPeer(from) || n.network.GetUnsentBytes(e.node) > maxUnsentBytes:
	case from.IsClient():
		n.forwardedCount++
		n.sendClientEnvelope(e.node, clientEnvelope{
			connectionID: n.getConnectionID(from), role: n.network.GetRole(from), name: n.network.GetClientName(from), message: e.message,
		})
	default:
		n.forwardMessage(e.node, envelope{node: from, isForwarded: true, requestsReplyPath: e.requestsReplyPath, message: e.message})
	}
	return from, nil
}

func (n *Node) forwardMessage(to wire.Address, e envelope) {
	n.forwardedCount++
	n.buffer = e.appendTo(n.buffer[:0])
	n.network.Send(to, n.buffer)
}

func (n *Node) getConnectionID(client wire.Address) uint64 {
	connectionID, isKnown := n.connectionIDs[client]
	if !isKnown {
		if connectionID = n.random.Uint64(); mutation.IsActive("connection-id-is-the-address") {
			connectionID = uint64(client)
		}
		n.connectionIDs[client], n.localClients[connectionID] = connectionID, client
	}
	return connectionID
}

func (n *Node) handleClientEnvelope(from wire.Address, payload []byte) (source wire.Address, message []byte) {
	e, isValid := decodeClientEnvelope(payload)
	key := connectionKey{from, e.connectionID}
	switch {
	case !isValid || !n.isPeer(from):
	case e.isResponse:
		if client, isConnected := n.localClients[e.connectionID]; isConnected && len(e.message) > 0 {
			n.forwardMessage(client, envelope{node: from, isForwarded: true, message: e.message})
		}
	case len(e.message) == 0:
		n.endClients(func(client *forwardedClient) bool { return client.connectionKey == key })
	default:
		address, isKnown := n.addresses[key]
		if !isKnown {
			address = n.allocateAddress()
			n.addresses[key], n.forwardedClients[address] = address, &forwardedClient{connectionKey: key, role: e.role, name: strings.Clone(e.name)}
		}
		if mutation.IsActive("forwarded-client-is-admin") {
			n.forwardedClients[address].role = wire.RoleAdmin
		}
		n.forwardedClients[address].messageTime = n.getTime()
		return address, e.message
	}
	return from, nil
}

func (n *Node) allocateAddress() wire.Address {
	for {
		if n.lastAddress = (n.lastAddress + 1) | wire.FirstForwardedAddress; n.forwardedClients[n.lastAddress] == nil {
			return n.lastAddress
		}
	}
}

func (n *Node) endClients(hasEnded func(*forwardedClient) bool) {
	for address, client := range n.forwardedClients {
		if hasEnded(client) {
			delete(n.forwardedClients, address)
			delete(n.addresses, client.connectionKey)
			n.endedClients = append(n.endedClients, address)
		}
	}
}

// HandleDisconnect returns the addresses whose messages the end of the connection to peer may have lost.
// TakeEndedClients returns the forwarded clients among them.
func (n *Node) HandleDisconnect(peer wire.Address) []wire.Address {
	if !peer.IsClient() {
		n.endClients(func(client *forwardedClient) bool { return client.forwarder == peer })
		return n.Paths.HandleDisconnect(peer)
	}
	if connectionID, isKnown := n.connectionIDs[peer]; isKnown {
		delete(n.connectionIDs, peer)
		delete(n.localClients, connectionID)
		for _, replica := range n.self.ListPeers() {
			n.sendClientEnvelope(replica, clientEnvelope{connectionID: connectionID})
		}
	}
	return []wire.Address{peer}
}

// TakeEndedClients returns, once and in ascending order, the forwarded clients that have disconnected or become idle.
func (n *Node) TakeEndedClients(now time.Duration) (clients []wire.Address) {
	if now >= n.nextSweepTime {
		n.nextSweepTime = now + sweepInterval
		n.endClients(func(client *forwardedClient) bool { return now >= client.messageTime+clientIdleTimeout })
		for _, path := range n.paths {
			n.expireReplyPath(now, path)
		}
	}
	clients, n.endedClients = n.endedClients, nil
	slices.Sort(clients)
	return clients
}
