package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// placementTimeout is the delay that an unreachable host adds to RefreshPlacement.
const placementTimeout = time.Second

// ReloadConfig follows the changes of the cluster file. It keeps the moves that the file lacks.
func (m *Monitor) ReloadConfig() { m.MergeEntries(nil) }

// MergeEntries is ReloadConfig that also applies the moves in entries. It ignores those that conflict
// with the file, as they can while another move is unknown.
func (m *Monitor) MergeEntries(entries []placement.Entry) {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	config := m.GetConfig()
	table := config.NewPlacementTable()
	table.MergeEntries(entries)
	if m.ListKnownMoves != nil {
		table.MergeEntries(m.ListKnownMoves())
	}
	if config = config.Reload(); m.FollowsGroups {
		config = config.MergeGroups(m.latestGroups)
	}
	if merged, err := config.MergeEntries(table.GetRevision().GetMovedEntries(nil)); err == nil {
		m.config.Store(merged)
	}
}

func (m *Monitor) recordGroups(groups *clusterfile.Groups) {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	if groups.IsAfter(m.latestGroups) {
		m.latestGroups = groups
	}
}

// GetLatestGroups returns the latest groups that a node has reported to RefreshPlacement, or nil.
func (m *Monitor) GetLatestGroups() *clusterfile.Groups {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	return m.latestGroups
}

// RefreshPlacement is ReloadConfig that also asks one node of each host for the replicas that have moved.
func (m *Monitor) RefreshPlacement(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	m.ReloadConfig()
	config := m.GetConfig()
	table := config.NewPlacementTable()
	var group sync.WaitGroup
	for _, host := range config.GetHosts() {
		group.Go(func() {
			for _, node := range slices.Concat(config.Nodes, config.Incoming) {
				if node.Host != host {
					continue
				}
				if known, err := m.newClient(node.HTTPAddress).GetPlacement(ctx); err == nil && known.ClusterID == config.ClusterID.String() {
					table.MergeEntries(known.Entries)
					m.recordGroups(known.Groups)
					return
				}
			}
		})
	}
	group.Wait()
	m.MergeEntries(table.GetRevision().GetMovedEntries(nil))
}
