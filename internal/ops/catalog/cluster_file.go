package catalog

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// DirectoryName is the subdirectory of a cluster directory with the cluster directory of each catalog, named by its ID.
const DirectoryName = "catalog"

// catalogTuning keeps the catalog's nodes small. They store one row.
var catalogTuning = map[string]string{"memory_bytes": "8388608", "segment_bytes": "1048576", "retained_log_bytes": "4194304", "outcome_retention": "24h"}

// NewDocument describes the cluster of config, which has no agents. Its planned moves get PhasePlanned.
func NewDocument(config *clusterfile.Config) *Document {
	content := config.CloneContent()
	d := &Document{RestorePoint: config.RestorePoint, Sources: slices.Clone(config.Sources), Settings: DefaultSettings}
	d.Settings.Tuning, d.Sharding = maps.Clone(config.Tuning), config.GetSharding().Clone()
	d.Data = Group{ClusterID: config.ClusterID, RecoveryEpochs: maps.Clone(content.RecoveryEpochs), Replicas: make([]Replica, len(config.Nodes))}
	for _, entry := range content.Hosts {
		host := Host{
			ID: HostID(entry.Address), Address: entry.Address, ListenAddress: entry.ListenAddress, Zone: *cmp.Or(entry.Zone, new(NoZone)), State: HostActive,
			DataDirectory: content.DataDirectory, CredentialsDirectory: content.CredentialsDirectory,
		}
		for index, node := range slices.Concat(entry.Nodes, entry.Incoming) {
			address, _ := config.ParseNodeID(node.ID) // A Config is valid.
			instance := Instance{
				HostID: host.ID, Generation: node.Generation, HTTPPort: node.HTTPPort, BinaryPort: node.BinaryPort,
				DataDirectory: node.DataDirectory, AcceptedEpoch: node.AcceptedEpoch,
			}
			replica := &d.Data.Replicas[address]
			if index < len(entry.Nodes) {
				replica.Instance = instance
			} else {
				replica.Operation = Operation{Phase: PhasePlanned, Destination: instance}
			}
			replica.NextGeneration = max(replica.NextGeneration, node.Generation+1)
			host.BasePort = min(cmp.Or(host.BasePort, node.HTTPPort), node.HTTPPort, node.BinaryPort)
		}
		d.Hosts = append(d.Hosts, host)
	}
	return d
}

// BuildConfig returns the cluster file of group for the cluster directory of host, which is directory. It writes nothing.
func (d *Document) BuildConfig(group GroupID, host *Host, directory string) (*clusterfile.Config, error) {
	if group == CatalogGroup {
		directory = filepath.Join(directory, DirectoryName, d.Catalog.ClusterID.String())
	}
	return clusterfile.Build(filepath.Join(directory, clusterfile.FileName), d.buildContent(group, host))
}

func (d *Document) buildContent(groupID GroupID, self *Host) *clusterfile.Content {
	group := d.GetGroup(groupID)
	content := &clusterfile.Content{
		FormatVersion: clusterfile.FormatVersion, ClusterID: group.ClusterID.String(), ShardCount: len(group.Replicas) / keyspace.ReplicaCount,
		RecoveryEpochs: maps.Clone(group.RecoveryEpochs), DataDirectory: self.getDataDirectory(groupID), CredentialsDirectory: self.CredentialsDirectory,
	}
	if groupID == DataGroup {
		content.RestorePoint, content.Sources, content.Tuning = d.RestorePoint, slices.Clone(d.Sources), maps.Clone(d.Settings.Tuning)
		content.ShardCount, content.Sharding = d.GetSlotMap().GetInitialMap().GetShardCount(), d.Sharding.Clone()
	} else {
		content.Tuning = maps.Clone(catalogTuning)
		// The catalog's replica of a dead host is excluded as early as the others.
		if timeout, isSet := d.Settings.Tuning["exclusion_timeout"]; isSet {
			content.Tuning["exclusion_timeout"] = timeout
		}
		if self.CredentialsDirectory != "" {
			content.CredentialsClusterID = d.Data.ClusterID
			if !filepath.IsAbs(self.CredentialsDirectory) {
				content.CredentialsDirectory = filepath.Join("..", "..", self.CredentialsDirectory)
			}
		}
	}
	for _, host := range d.Hosts {
		if entry := group.buildHostEntry(&host); len(entry.Nodes)+len(entry.Incoming) > 0 {
			if groupID == CatalogGroup && d.HasInterimCatalog() {
				entry.Zone = nil
			}
			content.Hosts = append(content.Hosts, entry)
		}
	}
	return content
}

// getDataDirectory returns the parent of the default directories of group, relative to its cluster file.
func (h *Host) getDataDirectory(group GroupID) string {
	if group == CatalogGroup {
		return clusterfile.DefaultDataDirectory
	}
	return h.DataDirectory
}

// GetDataPath returns the directory of instance, an instance of the replica with id, as its cluster file resolves it.
func (d *Document) GetDataPath(id ReplicaID, instance Instance) string {
	node := clusterfile.Node{Address: id.Address, Location: d.GetLocation(instance)}
	return cmp.Or(instance.DataDirectory, filepath.Join(d.FindHost(instance.HostID).getDataDirectory(id.Group), node.GetName()))
}

func (g *Group) buildHostEntry(host *Host) clusterfile.HostEntry {
	entry := clusterfile.HostEntry{Address: host.Address, ListenAddress: host.ListenAddress}
	if host.Zone != NoZone {
		entry.Zone = new(host.Zone)
	}
	for address, replica := range g.Replicas {
		if replica.Instance.HostID == host.ID {
			entry.Nodes = append(entry.Nodes, replica.Instance.buildNodeEntry(wire.Address(address)))
		}
		if operation := replica.Operation; operation.Phase.IsMove() && operation.Destination.HostID == host.ID {
			entry.Incoming = append(entry.Incoming, operation.Destination.buildNodeEntry(wire.Address(address)))
		}
	}
	slices.SortStableFunc(entry.Nodes, func(a, b clusterfile.NodeEntry) int { return cmp.Compare(a.HTTPPort, b.HTTPPort) })
	return entry
}

func (i Instance) buildNodeEntry(address wire.Address) clusterfile.NodeEntry {
	return clusterfile.NodeEntry{
		ID: address.String(), HTTPPort: i.HTTPPort, BinaryPort: i.BinaryPort, Generation: i.Generation,
		DataDirectory: i.DataDirectory, AcceptedEpoch: i.AcceptedEpoch,
	}
}

// BuildUnmanagedConfig returns the cluster file that replaces config in a cluster without agents, with resize as its record.
func (d *Document) BuildUnmanagedConfig(config *clusterfile.Config, resize clusterfile.Resize) (*clusterfile.Config, error) {
	content := d.buildContent(DataGroup, &d.Hosts[0])
	content.Resize = resize
	return clusterfile.Build(config.Path, content)
}
