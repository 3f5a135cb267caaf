package controller

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// maxBalancingDelay is how long an agent must have answered before its host is balanced, unless replace_after is shorter.
// Hosts that join together then need one plan.
const maxBalancingDelay = 10 * time.Second

// PlanMoves adds to document the moves that empty its draining hosts and balance the active ones. No replica may have an operation.
func PlanMoves(document *catalog.Document) {
	spread := newSpread(document, document.CountGroups())
	for zone := range keyspace.ReplicaCount {
		for id, host := range balanceZone(document, spread, zone, func(*catalog.Host) bool { return true },
			func(*catalog.Host, catalog.ReplicaID) bool { return true }, func(catalog.ReplicaID) bool { return true }) {
			document.GetReplica(id).Operation = allocateMove(document, id, host)
		}
	}
}

// newSpread has the hosts that the data nodes have after their operations. groupCount may include groups that document lacks.
func newSpread(document *catalog.Document, groupCount int) *placement.Spread {
	hostIndexes := map[catalog.HostID]int{}
	for index, host := range document.Hosts {
		hostIndexes[host.ID] = index
	}
	spread := placement.NewSpread(groupCount)
	for address, entry := range document.Data.Replicas {
		instance := entry.Instance
		if entry.Operation.Destination.HostID != "" {
			instance = entry.Operation.Destination
		}
		spread.AssignNode(wire.Address(address), hostIndexes[instance.HostID])
	}
	return spread
}

// balanceZone returns the replica and the destination of the moves among the active hosts of zone that isEligible accepts, and to them of those nodes of draining hosts that canMove accepts.
// A host receives only the nodes for which canReceive is true.
func balanceZone(document *catalog.Document, spread *placement.Spread, zone int, isEligible func(*catalog.Host) bool,
	canReceive func(*catalog.Host, catalog.ReplicaID) bool, canMove func(catalog.ReplicaID) bool,
) iter.Seq2[catalog.ReplicaID, *catalog.Host] {
	var targets []placement.Target
	var displaced []wire.Address
	for index := range document.Hosts {
		host := &document.Hosts[index]
		nodes := listHostNodes(document, host.ID)
		switch {
		case host.Zone != zone:
		case host.State == catalog.HostDraining:
			displaced = append(displaced, slices.DeleteFunc(nodes, func(node wire.Address) bool { return !canMove(getDataID(node)) })...)
		case host.State == catalog.HostActive && isEligible(host):
			target := placement.Target{HostIndex: index, Nodes: nodes, MaxNodeCount: host.MaxNodeCount}
			target.CanReceive = func(node wire.Address) bool { return canReceive(host, getDataID(node)) }
			if len(nodes) > 0 {
				target.Seed = new(slices.MinFunc(nodes, func(a, b wire.Address) int {
					return document.Data.Replicas[a].Instance.HTTPPort - document.Data.Replicas[b].Instance.HTTPPort
				}))
			}
			targets = append(targets, target)
		}
	}
	spread.BalanceZone(targets, displaced)
	return func(yield func(catalog.ReplicaID, *catalog.Host) bool) {
		for address := zone; address < len(document.Data.Replicas); address += keyspace.ReplicaCount {
			id := getDataID(wire.Address(address))
			if host := &document.Hosts[spread.GetHostIndex(id.Address)]; host.ID != document.GetReplica(id).Instance.HostID && !yield(id, host) {
				return
			}
		}
	}
}

func allocateMove(document *catalog.Document, id catalog.ReplicaID, host *catalog.Host) catalog.Operation {
	return catalog.Operation{Phase: catalog.PhasePlanned, Destination: document.AllocateInstance(id, host)}
}

func getDataID(address wire.Address) catalog.ReplicaID {
	return catalog.ReplicaID{Group: catalog.DataGroup, Address: address}
}

func listHostNodes(document *catalog.Document, host catalog.HostID) (nodes []wire.Address) {
	for address := range document.Data.Replicas {
		if document.Data.Replicas[address].Instance.HostID == host {
			nodes = append(nodes, wire.Address(address))
		}
	}
	return nodes
}

// planManagedMoves plans each zone whose earlier operations have ended. During a rolling restart it only drains.
func (p *planner) planManagedMoves(isRestarting bool) {
	var isZoneBusy, isZoneDraining [keyspace.ReplicaCount]bool
	canMove := func(id catalog.ReplicaID) bool { return p.getStatus(id) != nil }
	isDraining := func(id catalog.ReplicaID) bool {
		entry := p.GetReplica(id)
		return entry.Operation.Phase == "" && p.FindHost(entry.Instance.HostID).State == catalog.HostDraining && canMove(id)
	}
	for _, id := range p.ListReplicas() {
		zone := id.Address.GetReplica()
		isZoneBusy[zone] = isZoneBusy[zone] || id.Group == catalog.DataGroup && p.GetReplica(id).Operation.Phase != ""
		if !isDraining(id) {
			continue
		}
		switch host := p.selectHost(id, p.canMoveTo); {
		case host == nil:
			p.reportMissingCapacity(id)
		case p.isWaitingForDataMove(id, host):
		case id.Group == catalog.CatalogGroup:
			p.assignProvisionalZone(host, zone)
			p.setOperation(id, allocateMove(p.Document, id, host))
		default:
			isZoneDraining[zone] = true
			p.assignProvisionalZone(host, zone)
			p.reportUnstableDestination(id, host)
		}
	}
	spread := newSpread(p.Document, p.CountGroups())
	for zone := range keyspace.ReplicaCount {
		if isZoneBusy[zone] || isRestarting && !isZoneDraining[zone] {
			continue
		}
		isEligible := func(host *catalog.Host) bool {
			return p.isStable(host) && !p.isReturningSpare(host) && (isZoneDraining[zone] || !p.hasFormerSeed(host))
		}
		for id, host := range balanceZone(p.Document, spread, zone, isEligible, p.canMoveTo, canMove) {
			// Each move raises the space that the others to that host must leave.
			if p.hasSpaceForMove(host, id) {
				p.setOperation(id, allocateMove(p.Document, id, host))
			}
		}
	}
}

// hasFormerSeed reports whether host has no data node, and a former instance has its base port, which clients expect a node to get.
func (p *planner) hasFormerSeed(host *catalog.Host) bool {
	return p.loads[host.ID].nodeCount == 0 && slices.ContainsFunc(p.Data.Replicas, func(entry catalog.Replica) bool {
		return slices.ContainsFunc(entry.FormerInstances, func(former catalog.Instance) bool {
			return former.HostID == host.ID && former.HTTPPort == host.BasePort
		})
	})
}

// reportUnstableDestination reports the wait of id, which is on a draining host, if neither host nor another destination is stable.
func (p *planner) reportUnstableDestination(id catalog.ReplicaID, host *catalog.Host) {
	if slices.ContainsFunc(p.Hosts, func(other catalog.Host) bool {
		return other.Zone == host.Zone && p.canMoveTo(&other, id) && p.isStable(&other)
	}) {
		return
	}
	p.reportWait(id, fmt.Sprintf("waiting until the agent and all nodes of %s answer", host.Address))
	for _, node := range listHostNodes(p.Document, host.ID) {
		if hasLasted(p.silenceTimes, p.GetInstanceID(getDataID(node)), exclusionAllowance, p.now) {
			p.raiseAlert("moves to %s make no progress, because its node %v does not answer; repair that host, or add one", host.Address, node)
			return
		}
	}
}

// isStable reports whether host may take part in balancing. A node that does not answer would keep its move planned, and its zone busy.
func (p *planner) isStable(host *catalog.Host) bool {
	return hasLasted(p.availabilityTimes, host.ID, min(p.Settings.ReplaceAfter, maxBalancingDelay), p.now) &&
		!slices.ContainsFunc(listHostNodes(p.Document, host.ID), func(node wire.Address) bool { return p.getStatus(getDataID(node)) == nil })
}
