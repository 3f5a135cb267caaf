package controller

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// supportsFeature reports whether the data cluster's format has feature. Only a finalization records that format in the document.
func (p *planner) supportsFeature(feature format.Feature) bool {
	return p.Release.ActiveFormat.Supports(feature) || slices.ContainsFunc(p.ListReplicas(), func(id catalog.ReplicaID) bool {
		status := p.getStatus(id)
		return id.Group == catalog.DataGroup && status != nil && status.ActiveFormat.Supports(feature)
	})
}

// isReturningSpare reports whether host has taken its zone for a removal that has ended without giving it a data node.
func (p *planner) isReturningSpare(host *catalog.Host) bool {
	return host.IsZoneProvisional && !slices.ContainsFunc(p.Hosts, func(other catalog.Host) bool {
		return other.Zone == host.Zone && other.State == catalog.HostDraining
	})
}

// returnSpares makes a provisional zone permanent if its host has a data node, and clears that of a returning spare without directories.
func (p *planner) returnSpares() {
	for index := range p.Hosts {
		host := &p.Hosts[index]
		switch {
		case !host.IsZoneProvisional:
		case len(listHostNodes(p.Document, host.ID)) > 0:
			host.IsZoneProvisional = false
		case p.isReturningSpare(host) && !slices.ContainsFunc(p.ListReplicas(), func(id catalog.ReplicaID) bool {
			return countOnHost(p.GetReplica(id).ListAssignedInstances(), host.ID) > 0
		}):
			host.Zone, host.IsZoneProvisional = catalog.NoZone, false
		}
	}
}

// planCatalogReturn moves id to a member of its zone, if it is a replica of the catalog on a returning spare.
func (p *planner) planCatalogReturn(id catalog.ReplicaID) {
	entry := p.GetReplica(id)
	if id.Group != catalog.CatalogGroup || entry.Operation.Phase != "" || p.getStatus(id) == nil {
		return
	}
	if source := p.FindHost(entry.Instance.HostID); source.State != catalog.HostActive || !p.isReturningSpare(source) {
		return
	}
	if host := p.selectHost(id, func(host *catalog.Host, id catalog.ReplicaID) bool {
		return host.Zone != catalog.NoZone && !host.IsZoneProvisional && p.canMoveTo(host, id)
	}); host != nil {
		p.setOperation(id, allocateMove(p.Document, id, host))
	}
}
