// Package clusterfile reads and writes cluster.yaml, which names every node of a cluster.
// Nodes and clients read the same file.
//
// A loaded Config is valid: every replica appears once, no two listeners share an address, the
// replicas of a shard are on different hosts unless there is only one, and a cluster with a host
// other than loopback has credentials.
package clusterfile

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

const (
	// FileName is the name of the cluster file in a cluster directory.
	FileName = "cluster.yaml"
	// PathVariable is the environment variable that names the cluster file for client commands.
	PathVariable = "PUCKETT_CLUSTER"
)

// ID identifies a cluster. It is random and never zero.
type ID uint64

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Config is a validated cluster file. Its paths are absolute. It must not be modified.
type Config struct {
	Path      string
	ClusterID ID
	// ShardCount is the number of shards that have nodes. InitialShardCount never changes, and is part of the cluster's identity.
	ShardCount, InitialShardCount int
	// Nodes is indexed by wire.Address.
	Nodes []Node
	// Incoming has the destination of each planned move, in ascending order of address.
	Incoming []Node
	// Tuning holds named switches, which package node parses.
	Tuning map[string]string
	// Files has the credentials.
	pki.Files
	// RestorePoint is zero unless the cluster was restored from a backup. The cluster has every
	// commit that its source acknowledged before that time; later ones are unknown to it.
	RestorePoint time.Time
	// Sources are the clusters from whose backups this one descends, the oldest first.
	Sources []Source

	document    Content
	contentHash uint64
}

// Node is one instance of a replica.
type Node struct {
	Address wire.Address
	placement.Location
	// BinaryAddress is the HOST:PORT for peers and the Go SDK.
	BinaryAddress string
	// HTTPAddress is the HOST:PORT of the public API, administration, metrics and the dashboard.
	HTTPAddress string
	// BinaryListenAddress and HTTPListenAddress are the addresses that the node binds.
	BinaryListenAddress, HTTPListenAddress string
	// DataPath is DataDirectory as the cluster file gives it, which may be relative to the file's directory.
	DataDirectory, DataPath string
	// AcceptedEpoch is that of NodeEntry.
	AcceptedEpoch format.RecoveryEpoch
}

// GetName returns the name of the instance's files: SHARD.REPLICA, and from its first move on -gGENERATION.
// Two instances of a replica can share a directory, as those on loopback addresses do.
func (n *Node) GetName() string { return FormatInstanceName(n.Address, n.Generation) }

// FormatInstanceName is Node.GetName for the instance of address with generation.
func FormatInstanceName(address wire.Address, generation replica.Generation) string {
	if generation == 0 {
		return address.String()
	}
	return fmt.Sprintf("%v-g%d", address, generation)
}

// ParseInstanceName is the inverse of FormatInstanceName. The shard may have been removed.
func ParseInstanceName(name string) (wire.Address, replica.Generation, error) {
	nodeID, generationText, hasGeneration := strings.Cut(name, "-g")
	address, err := parseNodeID(nodeID, keyspace.SlotCount)
	if err != nil || !hasGeneration {
		return address, 0, err
	}
	generation, err := strconv.ParseUint(generationText, 10, 32)
	return address, replica.Generation(generation), err
}

// GetEntry returns the address and the location.
func (n *Node) GetEntry() placement.Entry {
	return placement.Entry{Node: n.Address, Location: n.Location}
}

// GetResize returns the change that planned Incoming. It stays until its command has finished.
func (c *Config) GetResize() Resize { return c.document.Resize }

// ListConfigurationFiles returns the paths of the cluster file and of the files in the credentials directory.
func (c *Config) ListConfigurationFiles() []string {
	paths := []string{c.Path}
	entries, _ := os.ReadDir(c.CredentialsDirectory) // Loading the credentials reports the error.
	for _, entry := range entries {
		if !entry.IsDir() {
			paths = append(paths, filepath.Join(c.CredentialsDirectory, entry.Name()))
		}
	}
	return paths
}

// GetDirectory returns the directory of the cluster file.
func (c *Config) GetDirectory() string { return filepath.Dir(c.Path) }

// GetDataPath returns the parent of the default data directories, as an argument for ResolvePath.
func (c *Config) GetDataPath() string { return c.document.DataDirectory }

// GetKeyspace returns the map from keys to shards. After a migration it is a hint.
func (c *Config) GetKeyspace() keyspace.Map {
	if sharding := c.GetSharding(); sharding != nil {
		return sharding.SlotMap
	}
	return keyspace.NewInitialMap(c.InitialShardCount)
}

// FindNode returns the instance of node, or nil if its shard has been removed. An address from an earlier content of the file needs it.
func (c *Config) FindNode(node wire.Address) *Node {
	if int(node) >= len(c.Nodes) {
		return nil
	}
	return &c.Nodes[node]
}

// GetLocations returns the location of every node, indexed by wire.Address.
func (c *Config) GetLocations() []placement.Location {
	locations := make([]placement.Location, len(c.Nodes))
	for index := range c.Nodes {
		locations[index] = c.Nodes[index].Location
	}
	return locations
}

// NewPlacementTable returns a table that starts with GetLocations.
func (c *Config) NewPlacementTable() *placement.Table { return placement.NewTable(c.GetLocations()) }

// GetURL returns the base URL of a node's HTTP listener, without a trailing slash.
func (c *Config) GetURL(node wire.Address) string { return c.FormatURL(c.Nodes[node].HTTPAddress) }

// FormatURL returns the base URL of the HTTP listener at httpAddress, a HOST:PORT.
func (c *Config) FormatURL(httpAddress string) string {
	if c.IsSecure() {
		return "https://" + httpAddress
	}
	return "http://" + httpAddress
}

// GetHosts returns the host addresses in the order of the file.
func (c *Config) GetHosts() []string {
	hosts := make([]string, len(c.document.Hosts))
	for index, host := range c.document.Hosts {
		hosts[index] = host.Address
	}
	return hosts
}

// GetAllNodes returns the address of every node in ascending order.
func (c *Config) GetAllNodes() []wire.Address {
	nodes := make([]wire.Address, len(c.Nodes))
	for index := range c.Nodes {
		nodes[index] = c.Nodes[index].Address
	}
	return nodes
}

// GetLastShardNodes returns the replicas of the shard with the highest ID.
func (c *Config) GetLastShardNodes() []wire.Address {
	return c.GetAllNodes()[len(c.Nodes)-keyspace.ReplicaCount:]
}

// GetHostNodes returns the nodes of host in ascending order. They do not include those of Incoming.
func (c *Config) GetHostNodes(host string) ([]wire.Address, error) {
	nodes := slices.DeleteFunc(c.GetAllNodes(), func(node wire.Address) bool { return c.Nodes[node].Host != host })
	if !slices.Contains(c.GetHosts(), host) {
		return nil, fmt.Errorf("host %q is not in %s, which lists %s", host, c.Path, strings.Join(c.GetHosts(), ", "))
	}
	return nodes, nil
}

// ParseNodeID converts SHARD.REPLICA to the address of a node of this cluster.
func (c *Config) ParseNodeID(text string) (wire.Address, error) {
	return parseNodeID(text, c.ShardCount)
}

func parseNodeID(text string, shardCount int) (wire.Address, error) {
	shardText, replicaText, _ := strings.Cut(text, ".")
	shard, shardErr := strconv.ParseUint(shardText, 10, 16)
	replica, replicaErr := strconv.ParseUint(replicaText, 10, 8)
	if shardErr != nil || replicaErr != nil || int(shard) >= shardCount || replica >= keyspace.ReplicaCount {
		return 0, fmt.Errorf("node ID %q: expected SHARD.REPLICA with SHARD from 0 to %d and REPLICA from 0 to %d",
			text, shardCount-1, keyspace.ReplicaCount-1)
	}
	return wire.GetNodeAddress(keyspace.ShardID(shard), int(replica)), nil
}

// IsLoopback reports whether host, a name or IP address without a port, is on the loopback
// interface. It does not resolve names: of those, only localhost qualifies.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
