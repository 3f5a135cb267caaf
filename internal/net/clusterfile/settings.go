package clusterfile

import (
	"cmp"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// InstanceSettings are the settings of an instance that its placement.Entry lacks. A copy of the cluster file that has
// learned of the instance only from that entry lacks them too.
type InstanceSettings struct {
	// DataPath is that of Node.
	DataPath string `json:"data_directory"`
	// ListenAddress is the listen_address of the host, which may be empty.
	ListenAddress string `json:"listen_address,omitempty"`
}

// GetInstanceSettings returns the settings of the instance of node.
func (c *Config) GetInstanceSettings(node wire.Address) InstanceSettings {
	instance := &c.Nodes[node]
	return InstanceSettings{DataPath: instance.DataPath, ListenAddress: c.document.Hosts[slices.Index(c.GetHosts(), instance.Host)].ListenAddress}
}

// MergeSettings returns the configuration with those of settings for which it has no explicit value. settings is
// indexed by wire.Address, and has the zero value for an instance to leave unchanged.
func (c *Config) MergeSettings(settings []InstanceSettings) (*Config, error) {
	source := c.CloneContent()
	for hostIndex := range source.Hosts {
		host := &source.Hosts[hostIndex]
		for index := range host.Nodes {
			entry := &host.Nodes[index]
			address, err := c.ParseNodeID(entry.ID)
			if err != nil {
				return nil, err
			}
			host.ListenAddress = cmp.Or(host.ListenAddress, settings[address].ListenAddress)
			if path := settings[address].DataPath; c.ResolvePath(path) != c.Nodes[address].DataDirectory {
				entry.DataDirectory = cmp.Or(entry.DataDirectory, path)
			}
		}
	}
	return Build(c.Path, source)
}
