package controller

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// getActiveFormat returns the data cluster's format. Only a finalization with agents records it in the document.
func (p *planner) getActiveFormat() format.Version {
	activeFormat := p.Release.ActiveFormat
	for _, id := range p.ListReplicas() {
		if status := p.getStatus(id); id.Group == catalog.DataGroup && status != nil {
			activeFormat = max(activeFormat, status.ActiveFormat)
		}
	}
	return activeFormat
}

// assignProvisionalZone lets host take the place of a draining host of zone, if it is a spare.
func (p *planner) assignProvisionalZone(host *catalog.Host, zone int) {
	if host.Zone == catalog.NoZone {
		host.Zone, host.IsZoneProvisional = zone, p.getActiveFormat().Supports(format.FeatureProvisionalZone)
	}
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

// isWaitingForDataMove reports whether id is a replica of the catalog that may move to the spare destination only after a
// data node of its zone has. It could not move back beside a dead host, which may need that spare after a cancellation.
func (p *planner) isWaitingForDataMove(id catalog.ReplicaID, destination *catalog.Host) bool {
	isSpare := destination.Zone == catalog.NoZone || destination.IsZoneProvisional
	return id.Group == catalog.CatalogGroup && isSpare && slices.ContainsFunc(p.Hosts, func(other catalog.Host) bool {
		return other.Zone == id.Address.GetReplica() && other.State == catalog.HostDraining && len(listHostNodes(p.Document, other.ID)) > 0
	})
}
