package controller

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// unmanagedGenerationStep is what a replacement adds to a generation in a cluster file. It also supersedes a move from
// the old host, which adds 1, in case that host had begun one before it failed.
const unmanagedGenerationStep = 2

// maxProblemCount limits the nodes that an error names.
const maxProblemCount = 3

// ErrPeerLacksData means that a replacement would leave a shard with fewer than two replicas that are known to have its data.
var ErrPeerLacksData = errors.New("the replacement could lose committed transactions")

// HostReplacement is an operator's word that OldHost stays off. Unlike a retirement, it counts as a lost disk in each of its shards.
type HostReplacement struct {
	OldHost, NewHost string
	// AcceptsDataLoss disables the check that fails with ErrPeerLacksData. A shard that fails it then begins a new recovery epoch.
	AcceptsDataLoss bool
}

// Validate checks the hosts against document.
func (r *HostReplacement) Validate(document *catalog.Document) error {
	oldHost, err := document.GetHostByAddress(r.OldHost)
	if err != nil {
		return err
	}
	switch newHost, err := document.GetHostByAddress(r.NewHost); {
	case len(listHostNodes(document, oldHost.ID)) == len(document.Data.Replicas):
		return fmt.Errorf("host %q has every replica, so a replacement has no peers to copy from", r.OldHost)
	case !document.IsManaged() && CountMoves(document) > 0:
		return fmt.Errorf("%d moves are pending; run 'cluster cancel-moves' first", CountMoves(document))
	case !document.IsManaged():
		readdressed := document.Clone()
		readdressed.FindHost(oldHost.ID).Address = r.NewHost
		return readdressed.Validate()
	case err != nil:
		return fmt.Errorf("%w; let it join with 'cluster invite' first", err)
	case newHost == oldHost || newHost.State != catalog.HostActive || oldHost.Zone == catalog.NoZone || newHost.Zone != catalog.NoZone && newHost.Zone != oldHost.Zone:
		return fmt.Errorf("host %s is %s in zone %d, expected another active host of the zone of %s, or a spare", newHost.Address, newHost.State, newHost.Zone, oldHost.Address)
	}
	return nil
}

// PlanHostReplacement gives each data node of the old host an empty instance on the new one, in document. It refuses unless both
// peers of each have their data in snapshot: a commit is on two disks, and the old host's may be the last of them.
// wallClock numbers a new recovery epoch. After an error, document must not be stored.
func PlanHostReplacement(document *catalog.Document, snapshot Snapshot, replacement HostReplacement, wallClock time.Time) error {
	if err := replacement.Validate(document); err != nil {
		return err
	}
	p := &planner{Document: document, Observations: &Observations{Snapshot: snapshot}}
	oldHost, _ := p.GetHostByAddress(replacement.OldHost) // Validate has found it.
	var problems []error
	for _, address := range listHostNodes(document, oldHost.ID) {
		id, acceptedEpoch := getDataID(address), format.RecoveryEpoch(0)
		if report := p.inspectPeers(id); report.problem != nil && !replacement.AcceptsDataLoss {
			problems = append(problems, fmt.Errorf("node %v: %w", id, report.problem))
		} else if report.problem != nil && !p.canRejoinWithoutConsent(id) {
			acceptedEpoch = max(p.Data.RecoveryEpochs[address.GetShard()], report.recoveryEpoch).GetNext(wallClock)
		}
		p.reassignReplica(id, replacement.NewHost)
		p.Data.RaiseRecoveryEpoch(address.GetShard(), acceptedEpoch)
		p.GetReplica(id).Instance.AcceptedEpoch = acceptedEpoch
	}
	if len(problems) > 0 {
		return fmt.Errorf("%w: %w", ErrPeerLacksData, errors.Join(problems[:min(len(problems), maxProblemCount)]...))
	}
	if p.IsManaged() {
		// The controller replaces its replica of the catalog.
		oldHost.State = catalog.HostDraining
	} else {
		oldHost.Address, oldHost.ListenAddress = replacement.NewHost, ""
	}
	return nil
}

// reassignReplica starts an empty instance without a retirement. Without agents it keeps the ports and the path of the old one.
func (p *planner) reassignReplica(id catalog.ReplicaID, newAddress string) {
	entry := p.GetReplica(id)
	if !p.IsManaged() {
		entry.Instance.DataDirectory = p.GetDataPath(id, entry.Instance)
		entry.Instance.Generation += unmanagedGenerationStep
		entry.NextGeneration = entry.Instance.Generation + 1
		return
	}
	if entry.Operation.Phase.IsMove() {
		entry.DropMove()
	}
	newHost, _ := p.GetHostByAddress(newAddress) // HostReplacement.Validate has found it.
	entry.ReplaceInstance(p.AllocateInstance(id, newHost))
}

// canRejoinWithoutConsent reports whether the handshake of an empty instance of id would accept the evidence of its peers. A leader
// reports that it serves for a while after it has lost both followers, so it counts only beside a peer that has completed its own handshake.
func (p *planner) canRejoinWithoutConsent(id catalog.ReplicaID) bool {
	peers := id.ListPeers()
	for index, peer := range peers {
		status, other := p.getStatus(peer), p.getStatus(peers[1-index])
		if status != nil && status.HasRejoined && (status.IsExclusionConfirmed || status.IsServing && other != nil && other.Role != replica.RoleJoining) {
			return true
		}
	}
	return false
}

// peerReport describes the two peers of a replaced node.
type peerReport struct {
	// problem is nil if both are known to have their data.
	problem error
	// hasEveryCommit is true if one of them does by itself.
	hasEveryCommit bool
	// recoveryEpoch is the highest of those that answer.
	recoveryEpoch format.RecoveryEpoch
}

func (p *planner) inspectPeers(id catalog.ReplicaID) (report peerReport) {
	describeProblem := func(peer catalog.ReplicaID, problem string) error {
		return fmt.Errorf("its peer %v on %s %s", peer, p.GetLocation(p.GetReplica(peer).Instance).Host, problem)
	}
	for _, peer := range id.ListPeers() {
		if status := p.getStatus(peer); status == nil {
			report.problem = cmp.Or(report.problem, describeProblem(peer, "does not answer"))
		} else {
			report.recoveryEpoch = max(report.recoveryEpoch, format.GetRecoveryEpoch(status.Term))
			report.hasEveryCommit = report.hasEveryCommit || status.HasRejoined && (status.IsExclusionConfirmed || status.IsServing)
		}
	}
	for _, peer := range id.ListPeers() {
		switch status := p.getStatus(peer); {
		case report.problem != nil || status.HasRejoined:
		case status.IsMissingData || !status.HasOpenedFiles || status.Role != replica.RoleJoining:
			report.problem = describeProblem(peer, fmt.Sprintf("has not caught up (%s)", status.Reason))
		case !report.hasEveryCommit:
			report.problem = describeProblem(peer, "has rebooted, and without the old host nothing can tell its disk from an older copy")
		}
	}
	return report
}
