package clusterfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// moveCache is the file in which nodes save the moves that they have heard of. Load applies it, so
// the nodes and commands of a host follow a move although nobody copies the cluster file there.
type moveCache struct {
	ClusterID string            `json:"cluster_id"`
	Entries   []placement.Entry `json:"entries"`
}

func getMoveCachePath(clusterPath string) string {
	return strings.TrimSuffix(clusterPath, filepath.Ext(clusterPath)) + ".moves.json"
}

// applyMoveCache ignores content that is missing, invalid or of another cluster, because a node
// learns the same moves again from its peers.
func (c *Config) applyMoveCache(content []byte) *Config {
	var cache moveCache
	if json.Unmarshal(content, &cache) != nil || cache.ClusterID != c.ClusterID.String() {
		return c
	}
	merged, err := c.MergeEntries(cache.Entries)
	if err != nil {
		return c
	}
	return merged
}

// SaveMoves makes Load return at least the generations of entries. It fails instead of waiting
// while another process saves.
func (c *Config) SaveMoves(entries []placement.Entry) error {
	unlock, err := fileutil.LockFile(c.GetDirectory(), os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil {
		return fmt.Errorf("lock cluster directory: %w", err)
	}
	defer unlock()
	content, err := json.Marshal(moveCache{ClusterID: c.ClusterID.String(), Entries: c.Reload().ListMoves(entries)})
	if err != nil {
		return fmt.Errorf("encode moves: %w", err)
	}
	return fileutil.WriteFile(getMoveCachePath(c.Path), append(content, '\n'), publicFileMode)
}

// ListMoves returns the latest location of each moved node in c and entries. It omits the new groups of c, which may never be admitted.
func (c *Config) ListMoves(entries []placement.Entry) []placement.Entry {
	table := c.NewPlacementTable()
	table.MergeEntries(entries)
	return slices.DeleteFunc(table.GetRevision().GetMovedEntries(nil), func(entry placement.Entry) bool {
		return c.FindNewGroups(&Node{Address: entry.Node, Location: entry.Location}) != nil
	})
}

// FilterUnknownEntries returns those of entries that have a higher generation than c.
func (c *Config) FilterUnknownEntries(entries []placement.Entry) []placement.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry placement.Entry) bool {
		return uint64(entry.Node) >= uint64(len(c.Nodes)) || entry.Generation <= c.Nodes[entry.Node].Generation
	})
}

// MergeEntries returns the configuration after the moves in entries, or c if it has them all. The
// result omits the planned moves that are complete or obsolete, and the hosts that are left empty.
func (c *Config) MergeEntries(entries []placement.Entry) (*Config, error) {
	if entries = c.FilterUnknownEntries(entries); len(entries) == 0 {
		return c, nil
	}
	source := c.CloneContent()
	source.replaceNodes(entries)
	merged, err := Build(c.Path, source)
	if err != nil {
		return nil, fmt.Errorf("apply the moves of %d nodes: %w", len(entries), err)
	}
	merged.contentHash = c.contentHash
	return merged, nil
}

// CompleteMoves returns the configuration after all planned moves.
func (c *Config) CompleteMoves() (*Config, error) {
	entries := make([]placement.Entry, len(c.Incoming))
	for index, destination := range c.Incoming {
		entries[index] = destination.GetEntry()
	}
	return c.MergeEntries(entries)
}

// ClearResize returns the configuration without its Resize, its planned moves, and the hosts that have no node.
func (c *Config) ClearResize() (*Config, error) {
	source := c.CloneContent()
	source.Resize = Resize{}
	for index := range source.Hosts {
		source.Hosts[index].Incoming = nil
	}
	source.removeEmptyHosts()
	return Build(c.Path, source)
}

// FindIncoming returns the destination of the planned move of node, or nil.
func (c *Config) FindIncoming(node wire.Address) *Node {
	if index := slices.IndexFunc(c.Incoming, func(destination Node) bool { return destination.Address == node }); index >= 0 {
		return &c.Incoming[index]
	}
	return nil
}

// CloneContent returns the content of the file. The caller may modify all of it but its maps, Sources and Sharding.
func (c *Config) CloneContent() *Content {
	source := c.document
	source.Hosts = slices.Clone(source.Hosts)
	for index := range source.Hosts {
		host := &source.Hosts[index]
		host.Nodes, host.Incoming = slices.Clone(host.Nodes), slices.Clone(host.Incoming)
	}
	return &source
}

func (d *Content) replaceNodes(entries []placement.Entry) {
	var added []NodeEntry
	for _, entry := range entries {
		added = append(added, d.removeNode(entry))
	}
	for index, entry := range entries {
		d.insertNode(entry, added[index])
	}
	d.removeEmptyHosts()
}

// removeNode removes the instance and the planned move of the node of moved. It returns the entry for
// the new location, which is the planned one if that matches, because it may have a data_directory.
func (d *Content) removeNode(moved placement.Entry) NodeEntry {
	result := NodeEntry{ID: moved.Node.String(), HTTPPort: moved.HTTPPort, BinaryPort: moved.BinaryPort, Generation: moved.Generation}
	hasID := func(entry NodeEntry) bool { return entry.ID == result.ID }
	for index := range d.Hosts {
		host := &d.Hosts[index]
		if planned := slices.IndexFunc(host.Incoming, hasID); planned >= 0 && host.getLocation(host.Incoming[planned]) == moved.Location {
			result = host.Incoming[planned]
		}
		host.Nodes, host.Incoming = slices.DeleteFunc(host.Nodes, hasID), slices.DeleteFunc(host.Incoming, hasID)
	}
	return result
}

// insertNode adds entry to the host of moved. A planned move with one of its ports, or in another zone, was cancelled.
func (d *Content) insertNode(moved placement.Entry, entry NodeEntry) {
	index := slices.IndexFunc(d.Hosts, func(host HostEntry) bool { return host.Address == moved.Host })
	if index < 0 {
		index, d.Hosts = len(d.Hosts), append(d.Hosts, HostEntry{Address: moved.Host})
	}
	host := &d.Hosts[index]
	if zone := moved.Node.GetReplica(); len(host.Nodes) == 0 && (host.Zone == nil || *host.Zone != zone) {
		host.Zone, host.Incoming = &zone, nil
	}
	host.Incoming = slices.DeleteFunc(host.Incoming, func(planned NodeEntry) bool {
		return planned.usesPort(entry.HTTPPort) || planned.usesPort(entry.BinaryPort)
	})
	host.Nodes = append(host.Nodes, entry)
	slices.SortStableFunc(host.Nodes, func(a, b NodeEntry) int { return cmp.Compare(a.HTTPPort, b.HTTPPort) })
}

func (d *Content) removeEmptyHosts() {
	d.Hosts = slices.DeleteFunc(d.Hosts, func(host HostEntry) bool { return len(host.Nodes)+len(host.Incoming) == 0 })
}
