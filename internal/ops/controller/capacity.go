package controller

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/node/move"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const reservedBytesPerNode = move.ReservedBytesPerNode

// outdatedAgentTimeout is how long an agent may stay at one earlier version of the document. It fetches that twice a second.
const outdatedAgentTimeout = 10 * time.Second

// canStore reports whether host is active, and its agent answers, follows the catalog, has a build with the active format, and has
// byteCount free on a mounted data disk. Every choice of a host for a new instance needs it. A cluster without agents knows only the state.
func (p *planner) canStore(host *catalog.Host, byteCount uint64) bool {
	status := p.Agents[host.ID]
	return host.State == catalog.HostActive &&
		(!p.IsManaged() || status != nil && status.FreeBytes >= byteCount && !p.isAgentOutdated(host.ID) && !p.lacksActiveFormat(status))
}

// lacksActiveFormat reports whether the nodes of the host with status are known to start with a build that refuses the active format.
func (p *planner) lacksActiveFormat(status *HostStatus) bool {
	maxFormat := cmp.Or(status.MaxFormats[p.Release.TargetBuild], status.InstalledMaxFormat)
	return maxFormat != 0 && maxFormat < format.CurrentVersion && maxFormat < p.getActiveFormat()
}

func (p *planner) isAgentOutdated(host catalog.HostID) bool {
	return hasLasted(p.lagTimes, host, outdatedAgentTimeout, p.now)
}

func (p *planner) listOutdatedHosts() (outdated []catalog.HostID) {
	for _, host := range p.original.Hosts {
		if p.isAgentOutdated(host.ID) {
			outdated = append(outdated, host.ID)
		}
	}
	return outdated
}

// estimateBytes returns the space that a new instance of id needs.
func (p *planner) estimateBytes(id catalog.ReplicaID) uint64 {
	var replicaBytes uint64
	for _, peer := range id.ListPeers() {
		if status := p.getStatus(peer); status != nil {
			replicaBytes = max(replicaBytes, status.Storage.DiskBytes)
		}
	}
	return replicaBytes + reservedBytesPerNode
}

// canCopyTo reports whether a copy of id to host may begin now. The copies in progress are assumed to have the same size, and not to have begun.
func (p *planner) canCopyTo(host *catalog.Host, id catalog.ReplicaID) bool {
	return p.canStore(host, uint64(p.loads[host.ID].copyCount+1)*p.estimateBytes(id))
}

// isBelowMaxNodeCount reports whether max_nodes lets host have another data node.
func (p *planner) isBelowMaxNodeCount(host *catalog.Host) bool {
	return host.MaxNodeCount == 0 || p.loads[host.ID].nodeCount < host.MaxNodeCount
}

// canReceive reports whether host could run a new instance of id after the replacements in its replacementCount. Its other copies may
// stall, so their space stays reserved. Replacements, drains and the balancer all use it, so that they agree.
func (p *planner) canReceive(host *catalog.Host, id catalog.ReplicaID) bool {
	isInZone := host.Zone == catalog.NoZone || host.Zone == id.Address.GetReplica()
	load := p.loads[host.ID]
	hasSpace := p.canStore(host, uint64(load.copyCount-load.replacementCount+1)*p.estimateBytes(id))
	return isInZone && host.ID != p.GetReplica(id).Instance.HostID && hasSpace && (id.Group == catalog.CatalogGroup || p.isBelowMaxNodeCount(host))
}

// hasSpaceForMove reports whether a copy of id leaves the space that the destination of a move reserves for the nodes of host.
// A replacement does not need that, because redundancy comes first.
func (p *planner) hasSpaceForMove(host *catalog.Host, id catalog.ReplicaID) bool {
	status := p.Agents[host.ID]
	if status == nil {
		return false
	}
	nodeCount := uint64(p.loads[host.ID].nodeCount + 1)
	if id.Group == catalog.CatalogGroup {
		nodeCount = 1 // Its cluster file lists no data node.
	}
	return status.FreeBytes >= p.estimateBytes(id)-reservedBytesPerNode+move.ComputeReservedBytes(status.TotalBytes, nodeCount)
}

// canMoveTo is canReceive for a move.
func (p *planner) canMoveTo(host *catalog.Host, id catalog.ReplicaID) bool {
	return p.canReceive(host, id) && p.hasSpaceForMove(host, id)
}
