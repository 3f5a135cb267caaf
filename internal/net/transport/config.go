package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

// Errors that a node reports when it refuses a connection. GetRefusal wraps them.
var (
	// ErrWrongCluster means that the address belongs to another cluster or another node, or that
	// the two cluster files differ in their initial shard count.
	ErrWrongCluster = errors.New("wrong cluster")
	// ErrUnauthenticated means that a token or a certificate was not accepted.
	ErrUnauthenticated = errors.New("unauthenticated")
	// ErrWrongProtocol means that the peer supports no protocol version that this build does.
	ErrWrongProtocol = errors.New("wrong protocol")
)

// Handler receives the events of Poll. Its methods may call Send and Flush.
type Handler interface {
	// HandleMessage receives one non-empty message. payload is valid only during the call.
	HandleMessage(from wire.Address, payload []byte)
	// HandleDisconnect reports that a connection broke or a dial failed, so that messages to and
	// from peer may have been lost. The address of a client is not used again.
	HandleDisconnect(peer wire.Address)
}

// Prefetcher is a Handler that sees all messages of a frame before it handles the first, so that their cache misses overlap.
type Prefetcher interface {
	// PrefetchMessage has no visible effect. payload may be malformed, and is valid only during the call.
	PrefetchMessage(payload []byte)
}

// Config describes one endpoint: a node if Listener is set, otherwise a client.
type Config struct {
	// ClusterID and InitialShardCount must be equal at both ends of a connection. A count of 0 is that of Placement.
	ClusterID         string
	InitialShardCount int
	// Placement has the location of every node. The transport follows its changes, and adds the moves
	// and new nodes that nodes report. Several transports may share it.
	Placement *placement.Table
	// Self and Generation identify this node. A client ignores them. Once Placement has a higher
	// generation for Self, the node neither makes nor accepts connections.
	Self       wire.Address
	Generation replica.Generation
	// Listener accepts peers and clients. It must yield *net.TCPConn. Close closes it.
	Listener net.Listener
	// MaxClientCount limits the connections of clients, and MaxHandshakeCount the incoming connections
	// whose handshake is pending. At either limit, a new connection replaces an idle one. Zero selects 1,024.
	MaxClientCount, MaxHandshakeCount int
	// DialTLS, if set, secures outgoing connections. A node's has its certificate. An empty
	// ServerName stands for the host of the dialled address.
	DialTLS *tls.Config
	// ListenTLS, if set, secures incoming connections. A peer that claims to be a node must then
	// present a certificate. VerifyConnection verifies it if that is set, and otherwise ClientCAs.
	ListenTLS *tls.Config
	// GetToken, if set, returns the token that a client presents. Each dial calls it, on any goroutine.
	GetToken func() string
	// Authenticate returns the client that has token, or nil, which refuses the connection. It is
	// called from any goroutine. If it is nil, every client has wire.RoleAdmin, as has one that presents
	// a node's certificate. A connection ends when its client's token is revoked.
	Authenticate func(token string) *tokens.Identity
	// WakeInterval is flow.GetWakeInterval for the machine of a node, with the shards that Placement has at the start.
	WakeInterval time.Duration
	// LeaderZone is the zone of the switch leader_zone, or nil. Nodes that differ in it only merge fewer frames.
	LeaderZone *int
	// EnableFaultInjection permits SetFaults and ResetConnections on a node.
	EnableFaultInjection bool
	// Logger receives refused connections and corrupt frames. Nil discards them.
	Logger *slog.Logger
	// Options are the tuning switches.
	Options Options

	// versions, unless it is zero, replaces GetBuildVersions in a test.
	versions Versions
	// initialNodeCount is set by New.
	initialNodeCount int
}

// Options are tuning switches. The zero value selects the defaults.
type Options struct {
	// UseGoroutinePoller serves each connection with goroutines instead of one epoll set, as on
	// systems other than Linux. It is off because it costs more CPU time. Turn it on only to compare
	// the two, or where a sandbox lacks epoll. See journal/transport.md.
	UseGoroutinePoller bool `yaml:"use_goroutine_poller"`
	// DisableRelays sends all messages between shards directly and without batching, which saves about a
	// millisecond for each. It is off because the packets grow with the square of the shard count.
	// Turn it on if cores and network are plentiful. See journal/relays.md.
	DisableRelays bool `yaml:"disable_relays"`
	// UseOnlyTCP is a test option. The node opens no Unix socket, so that a test on one machine covers TCP.
	UseOnlyTCP bool `test:"use_only_tcp"`
	// HasSeparateHosts is a test option. Each loopback address counts as a machine, on which no client runs.
	HasSeparateHosts bool `test:"separate_hosts"`
	// RelayCount is a test option: the number of relays on each host, also of a small cluster.
	RelayCount int `test:"relay_count"`
}

func (c *Config) isClient() bool { return c.Listener == nil }

func (c *Config) countNodes() int { return len(c.Placement.GetRevision().Locations) }

func (c *Config) validateFields() error {
	nodeCount := c.countNodes()
	if nodeCount == 0 || nodeCount > int(relayFlag) {
		return fmt.Errorf("%d nodes, expected 1 to %d", nodeCount, int(relayFlag))
	}
	if !c.isClient() && uint64(c.Self) >= uint64(nodeCount) {
		return fmt.Errorf("node %v is outside a cluster of %d nodes", c.Self, nodeCount)
	}
	if c.Options.RelayCount < 0 {
		return fmt.Errorf("relay count %d, expected at least 0", c.Options.RelayCount)
	}
	return nil
}
