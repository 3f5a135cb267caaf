package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// A replacement never starts an empty instance on a timer alone: the old one could return and commit with one survivor,
// whose disk is then the only other copy. Both survivors first retire it. See journal/catalog.md.

// exclusionAllowance is the time that two healthy peers get to exclude a silent instance, before that raises an alert.
const exclusionAllowance = 30 * time.Second

// startAllowance is the least time that a new instance beside a running agent gets to contact its peers.
const startAllowance = time.Minute

// A host receives replacementsPerCopy replacements at once for each of copies_per_host, whatever its moves. A replacement
// transfers for only half of its time, and yields to a shortage of CPU time. See journal/takeover.md.
const replacementsPerCopy = 3

// silentPeerTimeout is the silence of a peer after which a replacement no longer counts toward the limit of its host.
const silentPeerTimeout = 10 * time.Second

// startReplacements begins with the preferred leaders, as the balancer does, so that it needs no move afterwards.
func (p *planner) startReplacements() {
	ids := p.ListReplicas()
	slices.SortStableFunc(ids, func(a, b catalog.ReplicaID) int { return countPreferredLeader(b) - countPreferredLeader(a) })
	for _, id := range ids {
		entry := p.GetReplica(id)
		// A recovered catalog can lack a retirement that a peer has begun.
		isRetired := p.getMinGeneration(id) > entry.Instance.Generation
		excludingCount, _ := p.countExclusions(p.Document, id)
		if excludingCount < 2 && hasLasted(p.silenceTimes, p.GetInstanceID(id), p.Settings.ReplaceAfter+exclusionAllowance, p.now) {
			p.reportWait(id, "it does not answer, and its peers cannot exclude it")
			p.raiseAlert("nodes on %s do not answer, and cannot be replaced because their shards lack a second replica; start a failed host, or run 'cluster replace-host'", p.FindHost(entry.Instance.HostID).Address)
		}
		if entry.Operation.Phase == catalog.PhaseRetiring || excludingCount < 2 && !isRetired {
			continue
		}
		if reason := p.explainDelay(id); reason != "" && !isRetired {
			p.reportWait(id, reason)
		} else if p.clearPeerOperations(id) {
			p.startReplacement(id)
		}
	}
}

// explainDelay returns why the excluded instance of id is not replaced yet, or "".
func (p *planner) explainDelay(id catalog.ReplicaID) string {
	entry := p.GetReplica(id)
	host, delay := p.FindHost(entry.Instance.HostID), p.Settings.ReplaceAfter
	// The destination of a sealed source takes over by itself.
	if host.State == catalog.HostDraining && !p.isSealed(id) {
		delay = 0
	}
	// A new instance inherits the exclusion. With a short delay, a slow start would be taken for another failure.
	if entry.Operation.Phase == catalog.PhaseCopying && p.Agents[host.ID] != nil {
		delay = max(delay, startAllowance)
	}
	switch instance := p.GetInstanceID(id); {
	case host.State == catalog.HostMaintenance:
		return fmt.Sprintf("it is excluded, and host %s is in maintenance", host.Address)
	case p.Settings.IsPaused:
		return "it is excluded, and the controller is paused"
	case !hasLasted(p.exclusionTimes, instance, delay, p.now):
		// The alert waits for the delay, so that a reboot does not page.
		if p.selectHost(id, p.canReceive) == nil {
			return "it is excluded, and no host can receive it; add a host, or start its node again"
		}
		return fmt.Sprintf("it is excluded, and will be replaced in %v", (getStartTime(p.exclusionTimes, instance, p.now) + delay - p.now).Round(time.Second))
	}
	return ""
}

// clearPeerOperations reports whether no peer of id has an active operation, and cancels a move that cannot continue without id.
func (p *planner) clearPeerOperations(id catalog.ReplicaID) bool {
	for _, peer := range id.ListPeers() {
		operation := p.GetReplica(peer).Operation
		if operation.Phase == catalog.PhaseMoving && !p.isSealed(peer) {
			operation.Phase = catalog.PhaseCancelling
			p.setOperation(peer, operation)
		}
		if operation.Phase.IsActive() {
			p.reportWait(id, fmt.Sprintf("its replacement waits for node %v, which is %s", peer, operation.Phase))
			return false
		}
	}
	return true
}

func (p *planner) startReplacement(id catalog.ReplicaID) {
	entry := p.GetReplica(id)
	if entry.Operation.Phase.IsMove() {
		p.countOperation(id, -1)
		entry.DropMove()
	}
	if host := p.selectFreeHost(id); host != nil {
		p.setOperation(id, catalog.Operation{Phase: catalog.PhaseRetiring, Destination: p.AllocateInstance(id, host)})
	}
}

// selectFreeHost is selectHost for a copy that starts now. With nil, it reports what id waits for.
func (p *planner) selectFreeHost(id catalog.ReplicaID) *catalog.Host {
	host := p.selectHost(id, p.canReceive)
	if host == nil {
		p.reportMissingCapacity(id)
	} else if id.Group == catalog.DataGroup && p.loads[host.ID].replacementCount >= replacementsPerCopy*p.Settings.CopiesPerHost || !p.canCopyTo(host, id) {
		p.reportWait(id, "its replacement waits for the other replacements on "+host.Address)
		return nil
	}
	return host
}

// hasSilentPeer reports whether a replacement of id must wait for a second failed replica.
func (p *planner) hasSilentPeer(id catalog.ReplicaID) bool {
	return slices.ContainsFunc(id.ListPeers(), func(peer catalog.ReplicaID) bool {
		return hasLasted(p.silenceTimes, p.GetInstanceID(peer), silentPeerTimeout, p.now)
	})
}

func (p *planner) reportMissingCapacity(id catalog.ReplicaID) {
	p.reportWait(id, "no host can receive it")
	p.raiseAlert("replicas of zone %d must leave their host, but there is no spare, and no other host of the zone has a running agent and capacity; add a host", id.Address.GetReplica())
}

// selectHost returns the host for a new instance of id, or nil. It takes a spare once no host of the zone has
// fewer nodes than the current host had, so one spare receives all the nodes of one host.
func (p *planner) selectHost(id catalog.ReplicaID, canReceive func(*catalog.Host, catalog.ReplicaID) bool) *catalog.Host {
	var members []*catalog.Host
	var spare *catalog.Host
	for index := range p.Hosts {
		switch host := &p.Hosts[index]; {
		case !canReceive(host, id):
		case host.Zone == catalog.NoZone:
			spare = cmp.Or(spare, host)
		default:
			members = append(members, host)
		}
	}
	entry, originalCount := p.GetReplica(id), 0
	for index := range p.Data.Replicas {
		originalCount += countOnHost(p.Data.Replicas[index].ListAssignedInstances(), entry.Instance.HostID)
	}
	// A replica of the catalog adds to no node count, so any host of the zone can take it.
	if spare != nil && id.Group == catalog.DataGroup {
		members = slices.DeleteFunc(members, func(host *catalog.Host) bool { return p.loads[host.ID].nodeCount >= originalCount })
	}
	if len(members) == 0 {
		return spare
	}
	// A host on which an earlier instance has failed comes last.
	countFormer := func(host *catalog.Host) int { return countOnHost(entry.FormerInstances, host.ID) }
	return slices.MinFunc(members, func(a, b *catalog.Host) int {
		loadA, loadB := p.loads[a.ID], p.loads[b.ID]
		return cmp.Or(cmp.Compare(countFormer(a), countFormer(b)), compareLoads(id, loadA, loadB), cmp.Compare(loadA.copyCount, loadB.copyCount))
	})
}

func countOnHost(instances []catalog.Instance, host catalog.HostID) (instanceCount int) {
	for _, instance := range instances {
		if instance.HostID == host {
			instanceCount++
		}
	}
	return instanceCount
}

// advanceRetirement ends with a commit that gives the generation of the destination either to a new directory or to that
// of the instance. It is never just dropped, because a survivor may already ignore the only disk that has a commit.
func (p *planner) advanceRetirement(id catalog.ReplicaID) {
	entry, successor, peers := p.GetReplica(id), getDestinationID(p.Document, id), id.ListPeers()
	survivors := [2]catalog.InstanceID{p.GetInstanceID(peers[0]), p.GetInstanceID(peers[1])}
	isComplete := replica.IsRetirementComplete(p.reports[retirementKey{survivors[0], successor}], p.reports[retirementKey{survivors[1], successor}]) ||
		mutation.IsActive("replace-without-retirement")
	hasDestination := p.keepDestinationAvailable(id)
	excludingCount, admittingCount := p.countExclusions(p.Document, id)
	hasReturned := p.getStatus(id) != nil && (excludingCount < 2 || !hasDestination)
	switch {
	case isComplete && hasDestination:
		p.countOperation(id, -1)
		entry.ReplaceInstance(entry.Operation.Destination)
		p.setOperation(id, catalog.Operation{Phase: catalog.PhaseCopying})
		return
	case hasReturned && (!entry.MayHaveSuccessor || mutation.IsActive("cancel-beside-a-successor")):
		p.countOperation(id, -1)
		entry.Instance.DataDirectory = p.GetDataPath(id, entry.Instance)
		entry.Instance.Generation, entry.Instance.AcceptedEpoch, entry.Operation = successor.Generation, 0, catalog.Operation{}
		return
	case admittingCount > 0 && excludingCount+admittingCount == 2:
		entry.Operation.StopsInstance = entry.MayHaveSuccessor
	case excludingCount+admittingCount < 2:
		// A survivor that has lost its disk may need the instance.
		entry.Operation.StopsInstance = false
	}
	if !hasDestination {
		return
	}
	p.reportWait(id, "waiting until both peers have retired it")
	for _, survivor := range survivors {
		if p.Nodes[survivor] != nil {
			p.addCall(Call{Kind: CallRetirePeer, Target: survivor, Successor: successor})
		}
	}
}

// keepDestinationAvailable reports whether the destination of the retirement of id can start. It selects another if necessary.
func (p *planner) keepDestinationAvailable(id catalog.ReplicaID) bool {
	operation := p.GetReplica(id).Operation
	if current := p.FindHost(operation.Destination.HostID); p.canStore(current, reservedBytesPerNode) {
		return true
	}
	host := p.selectFreeHost(id)
	if host != nil {
		operation.Destination = p.PlaceInstance(id, host, operation.Destination.Generation)
		p.setOperation(id, operation)
	}
	return host != nil
}

func (p *planner) advanceCopy(id catalog.ReplicaID) {
	if status := p.getStatus(id); status != nil && status.HasRejoined {
		p.setOperation(id, catalog.Operation{})
	} else {
		p.reportWait(id, p.explainUnready(id))
	}
}
