package clusterfile

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

const (
	// DefaultHost is the host of a cluster for which none is given.
	DefaultHost = "127.0.0.1"
	// DefaultBasePort keeps the ports of 1,000 nodes on one host below every common ephemeral range.
	DefaultBasePort = 7400
	// PortsPerNode is the number of consecutive ports of a node: HTTP, then binary.
	PortsPerNode = 2
	// DefaultDataDirectory is the data_directory of a new cluster.
	DefaultDataDirectory = "data"
)

// Layout describes a new cluster.
type Layout struct {
	// ClusterID is random if it is 0.
	ClusterID  ID
	ShardCount int
	// Hosts is one host or a multiple of three; host i is in zone i mod 3. The default is DefaultHost.
	Hosts []string
	// BasePort is the first port on each host. The default is DefaultBasePort.
	BasePort int
	// ForceTLS gives a loopback cluster credentials too. Other clusters always have them.
	ForceTLS bool
	Tuning   map[string]string
	// RestorePoint and Sources are set by a restore; see Config.
	RestorePoint time.Time
	Sources      []Source
	// SourceCredentials, unless it is empty, is the argument of Config.InheritCredentials, and implies ForceTLS.
	SourceCredentials string
}

// NewID returns a random ID.
func NewID() ID { return ID(1 + rand.Uint64N(math.MaxUint64)) }

// New returns the configuration of a new cluster with a random ID in directory. It writes nothing.
func New(directory string, layout Layout) (*Config, error) {
	path, err := filepath.Abs(filepath.Join(directory, FileName))
	if err != nil {
		return nil, fmt.Errorf("resolve cluster file path: %w", err)
	}
	if len(layout.Hosts) == 0 {
		layout.Hosts = []string{DefaultHost}
	}
	if err := layout.validateCounts(); err != nil {
		return nil, err
	}
	if layout.ClusterID == 0 {
		layout.ClusterID = NewID()
	}
	source := Content{
		FormatVersion: FormatVersion,
		ClusterID:     layout.ClusterID.String(),
		ShardCount:    layout.ShardCount,
		RestorePoint:  layout.RestorePoint.UTC(),
		Sources:       layout.Sources,
		DataDirectory: DefaultDataDirectory,
		Tuning:        layout.Tuning,
		Hosts:         layout.assignNodes(),
	}
	if layout.ForceTLS || layout.SourceCredentials != "" || slices.ContainsFunc(layout.Hosts, func(host string) bool { return !IsLoopback(host) }) {
		source.CredentialsDirectory = pki.DefaultDirectoryName
	}
	return Build(path, &source)
}

func (l *Layout) validateCounts() error {
	hostCount := len(l.Hosts)
	if err := validateShardCount(l.ShardCount); err != nil {
		return err
	}
	if hostCount != 1 && hostCount%keyspace.ReplicaCount != 0 {
		return fmt.Errorf("%d hosts, expected 1 or a multiple of %d, so that each zone has as many", hostCount, keyspace.ReplicaCount)
	}
	if nodeCount := l.ShardCount * keyspace.ReplicaCount; hostCount > nodeCount {
		return fmt.Errorf("%d hosts, but %d shards have only %d nodes", hostCount, l.ShardCount, nodeCount)
	}
	return nil
}

// chooseHosts assigns each node the index of a host. Within a zone, both the node counts and the
// leader counts of the hosts differ by at most one.
func chooseHosts(shardCount, hostCount int) *placement.Spread {
	// vacancies has, for each zone, a host for every unassigned node, in round-robin order.
	var vacancies [keyspace.ReplicaCount][]int
	for zone := range vacancies {
		for index := range shardCount {
			vacancies[zone] = append(vacancies[zone], (index*keyspace.ReplicaCount+zone)%hostCount)
		}
	}
	spread := placement.NewSpread(shardCount)
	for shard := range keyspace.ShardID(shardCount) {
		vacant := &vacancies[keyspace.GetPreferredLeader(shard)]
		spread.AssignNode(placement.GetPreferredLeader(shard), (*vacant)[0])
		*vacant = (*vacant)[1:]
	}
	for shard := range keyspace.ShardID(shardCount) {
		for _, follower := range placement.GetPreferredLeader(shard).ListPeers() {
			vacant := &vacancies[follower.GetReplica()]
			index := placement.FindMinIndex(*vacant, func(host int) int { return spread.CountFollowers(follower, host) })
			spread.AssignNode(follower, (*vacant)[index])
			*vacant = slices.Delete(*vacant, index, index+1)
		}
	}
	return spread
}

func (l *Layout) assignNodes() []HostEntry {
	hosts := make([]HostEntry, len(l.Hosts))
	spread := chooseHosts(l.ShardCount, len(hosts))
	for node := range wire.Address(l.ShardCount * keyspace.ReplicaCount) {
		host := &hosts[spread.GetHostIndex(node)]
		port := cmp.Or(l.BasePort, DefaultBasePort) + PortsPerNode*len(host.Nodes)
		host.Nodes = append(host.Nodes, NodeEntry{ID: node.String(), HTTPPort: port, BinaryPort: port + 1})
	}
	for index := range hosts {
		hosts[index].Address = l.Hosts[index]
		if len(hosts) > 1 {
			hosts[index].Zone = new(index % keyspace.ReplicaCount)
		}
	}
	return hosts
}
