package clusterfile

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// configBuilder validates a document while it derives the Config.
type configBuilder struct {
	config *Config
	// owners maps each host, listen address and data directory to the entry that uses it.
	owners map[string]string
}

// Build validates source, and returns it as the cluster file at path, which is absolute. It writes nothing.
func Build(path string, source *Content) (*Config, error) {
	clusterID, err := validateHeader(source)
	if err != nil {
		return nil, err
	}
	config := &Config{
		Path:              path,
		ClusterID:         clusterID,
		ShardCount:        source.countGroups(),
		InitialShardCount: source.ShardCount,
		Nodes:             make([]Node, source.countGroups()*keyspace.ReplicaCount),
		Tuning:            source.Tuning,
		RestorePoint:      source.RestorePoint,
		Sources:           source.Sources,
		document:          *source,
	}
	config.Files = pki.Files{ClusterID: cmp.Or(source.CredentialsClusterID, clusterID).String(), Hosts: config.GetHosts()}
	config.RefusesTokens = source.CredentialsClusterID != 0
	if source.CredentialsDirectory != "" {
		config.CredentialsDirectory = config.ResolvePath(source.CredentialsDirectory)
	}
	builder := configBuilder{config: config, owners: map[string]string{}}
	for index := range source.Hosts {
		if err := builder.addHost(&source.Hosts[index]); err != nil {
			return nil, fmt.Errorf("host %q: %w", source.Hosts[index].Address, err)
		}
	}
	for index := range config.Nodes {
		if config.Nodes[index].Host == "" {
			return nil, fmt.Errorf("node %v is on no host", wire.Address(index))
		}
	}
	return config, config.validateIncoming()
}

func (c *Config) validateIncoming() error {
	slices.SortFunc(c.Incoming, func(a, b Node) int { return cmp.Compare(a.Address, b.Address) })
	for _, destination := range c.Incoming {
		if instance := &c.Nodes[destination.Address]; destination.Generation <= instance.Generation || destination.Host == instance.Host {
			return fmt.Errorf("incoming node %v has generation %d on host %q, expected at least generation %d on a host other than %q",
				destination.Address, destination.Generation, destination.Host, instance.Generation+1, instance.Host)
		}
	}
	return nil
}

func validateHeader(source *Content) (ID, error) {
	if source.FormatVersion != FormatVersion {
		return 0, fmt.Errorf("format_version is %d, expected 1 to %d", source.FormatVersion, FormatVersion)
	}
	var clusterID ID
	if err := clusterID.UnmarshalText([]byte(source.ClusterID)); err != nil {
		return 0, err
	}
	if source.DataDirectory == "" {
		return 0, errors.New("data_directory is empty")
	}
	return clusterID, cmp.Or(validateShardCount(source.ShardCount), source.validateSharding(), source.validateRecoveryEpochs())
}

func validateShardCount(shardCount int) error {
	if shardCount < 1 || shardCount > keyspace.SlotCount {
		return fmt.Errorf("shard count is %d, expected 1 to %d", shardCount, keyspace.SlotCount)
	}
	return nil
}

func (b *configBuilder) addHost(host *HostEntry) error {
	if err := b.validateHost(host); err != nil {
		return err
	}
	for index, entry := range slices.Concat(host.Nodes, host.Incoming) {
		node, err := b.buildNode(host, entry, index >= len(host.Nodes))
		if err != nil {
			return err
		}
		if index < len(host.Nodes) {
			b.config.Nodes[node.Address] = node
		} else {
			b.config.Incoming = append(b.config.Incoming, node)
		}
	}
	return nil
}

// ValidateAddresses checks Address and ListenAddress for a cluster that has TLS if isSecure.
func (h *HostEntry) ValidateAddresses(isSecure bool) error {
	if err := placement.ValidateHost(h.Address); err != nil {
		return err
	}
	switch _, listenErr := netip.ParseAddr(h.ListenAddress); {
	case h.ListenAddress != "" && listenErr != nil:
		return fmt.Errorf("listen_address %q is not an IP address", h.ListenAddress)
	case !isSecure && (!IsLoopback(h.Address) || !IsLoopback(h.GetListenHost())):
		return errors.New("a host other than loopback requires credentials_directory")
	}
	return nil
}

func (b *configBuilder) validateHost(host *HostEntry) error {
	switch err := host.ValidateAddresses(b.config.IsSecure()); {
	case err != nil:
		return err
	case host.Zone == nil && len(b.config.document.Hosts) > 1:
		return errors.New("zone is required in a cluster of several hosts")
	case len(host.Nodes)+len(host.Incoming) == 0:
		return errors.New("the host has no nodes")
	}
	return b.reserveResource("address "+host.Address, "another host")
}

// GetListenHost returns the address to bind. A host name binds all interfaces, because a machine
// often resolves its own name to a loopback address.
func (h *HostEntry) GetListenHost() string {
	if _, err := netip.ParseAddr(h.Address); err == nil || IsLoopback(h.Address) {
		return cmp.Or(h.ListenAddress, h.Address)
	}
	return h.ListenAddress
}

func (b *configBuilder) buildNode(host *HostEntry, entry NodeEntry, isIncoming bool) (Node, error) {
	address, err := b.config.ParseNodeID(entry.ID)
	if err != nil {
		return Node{}, err
	}
	owner, location := "node "+address.String(), host.getLocation(entry)
	switch err := location.Validate(); {
	case !isIncoming && b.config.Nodes[address].Host != "", isIncoming && b.config.FindIncoming(address) != nil:
		return Node{}, fmt.Errorf("%s is listed twice", owner)
	case host.Zone != nil && *host.Zone != address.GetReplica():
		return Node{}, fmt.Errorf("%s belongs in zone %d, but the host is in zone %d", owner, address.GetReplica(), *host.Zone)
	case entry.AcceptedEpoch > format.MaxRecoveryEpoch:
		return Node{}, fmt.Errorf("%s has accepted_history %d, expected at most %d", owner, entry.AcceptedEpoch, format.MaxRecoveryEpoch)
	case err != nil:
		return Node{}, fmt.Errorf("%s has %w", owner, err)
	}
	node := Node{
		Address:             address,
		Location:            location,
		BinaryAddress:       location.GetBinaryAddress(),
		HTTPAddress:         location.GetHTTPAddress(),
		BinaryListenAddress: joinHostPort(host.GetListenHost(), entry.BinaryPort),
		HTTPListenAddress:   joinHostPort(host.GetListenHost(), entry.HTTPPort),
		AcceptedEpoch:       entry.AcceptedEpoch,
	}
	node.DataPath = b.config.document.getDataDirectory(&node, entry)
	node.DataDirectory = b.config.ResolvePath(node.DataPath)
	return node, errors.Join(
		b.reserveResource("address "+node.HTTPAddress, owner),
		b.reserveResource("address "+node.BinaryAddress, owner),
		b.reserveResource("data directory "+host.Address+":"+node.DataDirectory, owner),
	)
}

func (b *configBuilder) reserveResource(resource, owner string) error {
	if previousOwner, isUsed := b.owners[resource]; isUsed {
		return fmt.Errorf("%s is already used by %s", resource, previousOwner)
	}
	b.owners[resource] = owner
	return nil
}

// ResolvePath returns the absolute form of a path of the cluster file.
func (c *Config) ResolvePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(c.GetDirectory(), path)
}

// getDataDirectory returns the unresolved data directory of node, which entry describes.
func (d *Content) getDataDirectory(node *Node, entry NodeEntry) string {
	return cmp.Or(entry.DataDirectory, filepath.Join(d.DataDirectory, node.GetName()))
}
