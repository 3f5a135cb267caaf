package clusterfile

import (
	"slices"
	"strings"
)

// Resize is a change of the set of hosts.
type Resize struct {
	AddedHosts   []string `yaml:"added_hosts,omitempty"`
	RemovedHosts []string `yaml:"removed_hosts,omitempty"`
}

// IsEqual reports whether both have the same hosts, in any order.
func (r Resize) IsEqual(other Resize) bool {
	haveSameHosts := func(a, b []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	return haveSameHosts(r.AddedHosts, other.AddedHosts) && haveSameHosts(r.RemovedHosts, other.RemovedHosts)
}

// String returns the subcommand and the flag that perform the change.
func (r Resize) String() string {
	if len(r.AddedHosts) > 0 {
		return "add-hosts --hosts " + strings.Join(r.AddedHosts, ",")
	}
	return "remove-hosts --hosts " + strings.Join(r.RemovedHosts, ",")
}

// FindSeed returns the node of host with the lowest HTTP port, or nil if the host has no node. It moves only
// when its host is removed, so clients, load balancers and bookmarks can rely on its address.
func (c *Config) FindSeed(host string) (seed *Node) {
	for index := range c.Nodes {
		if node := &c.Nodes[index]; node.Host == host && (seed == nil || node.HTTPPort < seed.HTTPPort) {
			seed = node
		}
	}
	return seed
}
