package clusterfile

import (
	"cmp"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// HolderSettings are the settings of a holder that its placement.Entry lacks. A copy of the cluster file that has
// learned of the holder only from that entry lacks them too.
type HolderSettings struct {
	// DataPath is that of Node.
	DataPath string `json:"data_directory"`
	// ListenAddress is the listen_address of the host, which may be empty.
	ListenAddress string `json:"listen_address,omitempty"`
}

// GetHolderSettings returns the settings of the holder of node.
func (c *Config) GetHolderSettings(node wire.Address) HolderSettings {
	holder := &c.Nodes[node]
	return HolderSettings{DataPath: holder.DataPath, ListenAddress: c.document.Hosts[slices.Index(c.GetHosts(), holder.Host)].ListenAddress}
}

// MergeSettings returns the configuration with those of settings for which it has no explicit value. settings is
// indexed by wire.Address, and has the zero value for a holder to leave unchanged.
func (c *Config) MergeSettings(settings []HolderSettings) (*Config, error) {
	source := c.cloneDocument()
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
	return buildConfig(c.Path, source)
}
