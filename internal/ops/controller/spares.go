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

// isReturningSpare reports whether host has taken its zone for a removal that has ended without giving it a replica.
func (p *planner) isReturningSpare(host *catalog.Host) bool {
	return host.IsZoneProvisional && !slices.ContainsFunc(p.Hosts, func(other catalog.Host) bool {
		return other.Zone == host.Zone && other.State == catalog.HostDraining
	})
}

// returnSpares makes a provisional zone permanent if its host has a replica, and clears that of a returning spare whose moves have ended.
// It does not wait for the deletion of their directories, which needs three replicas of their shards, and so may need the spare.
func (p *planner) returnSpares() {
	for index := range p.Hosts {
		host := &p.Hosts[index]
		switch {
		case !host.IsZoneProvisional:
		case slices.ContainsFunc(p.ListReplicas(), func(id catalog.ReplicaID) bool { return p.GetReplica(id).Instance.HostID == host.ID }):
			host.IsZoneProvisional = false
		case p.isReturningSpare(host) && !slices.ContainsFunc(p.ListReplicas(), func(id catalog.ReplicaID) bool {
			return p.GetReplica(id).Operation.Destination.HostID == host.ID
		}):
			host.Zone, host.IsZoneProvisional = catalog.NoZone, false
		}
	}
}

// isSpareAwaitingData reports whether host is a spare, with or without a provisional zone, and draining hosts of zone still have data nodes.
// The catalog's replica moves after the first of those, because it could not move back beside a dead host.
func (p *planner) isSpareAwaitingData(host *catalog.Host, zone int) bool {
	return (host.Zone == catalog.NoZone || host.IsZoneProvisional) && slices.ContainsFunc(p.Hosts, func(other catalog.Host) bool {
		return other.Zone == zone && other.State == catalog.HostDraining && len(listHostNodes(p.Document, other.ID)) > 0
	})
}
