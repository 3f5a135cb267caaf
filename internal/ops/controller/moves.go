package controller

import (
	"cmp"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// advanceMove repeats the calls that a restart of either end may have undone. The nodes decide the outcome: the source's seal is the commit point.
func (p *planner) advanceMove(id catalog.ReplicaID) {
	entry, destination := p.GetReplica(id), p.Nodes[getDestinationID(p.Document, id)]
	operation := entry.Operation
	switch isAbandoned := (p.isMoveForbidden(id) || p.isDestinationLost(id)) && !p.isSealed(id); {
	case destination != nil && !destination.Move.Phase.IsDestination():
		p.countOperation(id, -1)
		entry.ReplaceInstance(operation.Destination)
	case operation.Phase == catalog.PhasePlanned && isAbandoned:
		p.countOperation(id, -1)
		entry.DropMove()
	case operation.Phase == catalog.PhasePlanned:
		// A cluster file does not record that an earlier command has started the move.
		if !p.IsManaged() && destination != nil && (destination.IsMoveStarted || destination.Move.Phase == admin.MoveFinishing || p.isSealed(id)) {
			p.setPhase(id, catalog.PhaseMoving)
		}
	case operation.Phase == catalog.PhaseCancelling:
		p.advanceCancellation(id)
	case isAbandoned:
		p.setPhase(id, catalog.PhaseCancelling)
	default:
		if p.reportWait(id, p.continueMove(id)); p.isMoveStalled(id) {
			p.raiseAlert("moves to %s make no progress, and delay removals and restarts; repair that host, or remove it", p.FindHost(operation.Destination.HostID).Address)
		}
	}
}

func (p *planner) setPhase(id catalog.ReplicaID, phase catalog.Phase) {
	p.setOperation(id, catalog.Operation{Phase: phase, Destination: p.GetReplica(id).Operation.Destination})
}

// isMoveForbidden reports whether is_paused or the state of either host rules out the move of id.
func (p *planner) isMoveForbidden(id catalog.ReplicaID) bool {
	entry := p.GetReplica(id)
	return p.IsManaged() && (p.Settings.IsPaused || p.FindHost(entry.Instance.HostID).State == catalog.HostMaintenance ||
		p.FindHost(entry.Operation.Destination.HostID).State != catalog.HostActive)
}

// isDestinationLost reports whether the destination of the move of id lacks space, or has been silent for replace_after.
func (p *planner) isDestinationLost(id catalog.ReplicaID) bool {
	operation, destinationID := p.GetReplica(id).Operation, getDestinationID(p.Document, id)
	host, byteCount := p.FindHost(operation.Destination.HostID), uint64(reservedBytesPerNode)
	if operation.Phase == catalog.PhasePlanned {
		byteCount = p.estimateBytes(id)
	}
	agent, destination := p.Agents[host.ID], p.Nodes[destinationID]
	return p.IsManaged() && (agent != nil && agent.FreeBytes < byteCount || destination != nil && destination.IsMoveOutOfSpace ||
		hasLasted(p.silenceTimes, destinationID, p.Settings.ReplaceAfter, p.now))
}

// A move is stalled after minMoveTimeout, plus moveTimeFactor times what its copy should take.
const minMoveTimeout, moveTimeFactor = 5 * time.Minute, 5

// isMoveStalled is false while a peer is not ready, because the move then waits for that.
func (p *planner) isMoveStalled(id catalog.ReplicaID) bool {
	bytesPerSecond := cmp.Or(p.Settings.BytesPerSecond, catalog.DefaultSettings.BytesPerSecond)
	timeoutSeconds := minMoveTimeout.Seconds() + moveTimeFactor*float64(p.estimateBytes(id))/float64(bytesPerSecond)
	elapsed := p.now - getStartTime(p.moveTimes, getDestinationID(p.Document, id), p.now)
	return p.IsManaged() && elapsed.Seconds() >= timeoutSeconds && p.explainUnready(id.ListPeers()...) == ""
}

// isSealed reports whether id has a move whose source is known to have given the replica up.
func (p *planner) isSealed(id catalog.ReplicaID) bool {
	if !p.GetReplica(id).Operation.Phase.IsMove() {
		return false
	}
	source, destination := p.getStatus(id), p.Nodes[getDestinationID(p.Document, id)]
	return source != nil && source.Move.Phase.IsSource() && source.Move.Phase != admin.MoveReserved || destination != nil && destination.Move.IsSealConfirmed
}

// continueMove adds the next call of the move of id, if there is one, and returns what the move waits for.
func (p *planner) continueMove(id catalog.ReplicaID) string {
	destination := p.Nodes[getDestinationID(p.Document, id)]
	if destination != nil && destination.Move.Phase == admin.MoveFinishing {
		return destination.Reason
	}
	if reason := p.explainUnreadyMove(id); reason != "" {
		return reason
	}
	switch source := p.getStatus(id); {
	case source.Move.Phase == "":
		p.addCall(Call{Kind: CallReserveMove, Target: p.GetInstanceID(id)})
	case source.Move.Destination != p.GetLocation(p.GetReplica(id).Operation.Destination):
		return "the source is reserved for another move, to " + source.Move.Destination.Host
	case !destination.IsMoveStarted || destination.CopyOptions != nil && destination.CopyOptions.BytesPerSecond != p.Settings.BytesPerSecond:
		p.addCall(Call{Kind: CallStartMove, Target: getDestinationID(p.Document, id)})
	}
	return destination.Reason
}

// explainUnreadyMove returns why the move of id cannot copy now, or "".
func (p *planner) explainUnreadyMove(id catalog.ReplicaID) string {
	if p.Nodes[getDestinationID(p.Document, id)] != nil {
		return p.explainUnready(id.ListShardReplicas()...)
	}
	reason := fmt.Sprintf("its destination on %s does not answer", p.FindHost(p.GetReplica(id).Operation.Destination.HostID).Address)
	if !p.IsManaged() {
		reason += "; copy the cluster file to that host and start its nodes"
	}
	return reason
}

func (p *planner) advanceCancellation(id catalog.ReplicaID) {
	switch source := p.getStatus(id); {
	case p.isSealed(id):
		p.setPhase(id, catalog.PhaseMoving)
	case source == nil:
		p.reportWait(id, p.explainUnready(id))
	case source.Move.Phase == admin.MoveReserved:
		p.addCall(Call{Kind: CallCancelMove, Target: p.GetInstanceID(id)})
	default:
		p.countOperation(id, -1)
		p.GetReplica(id).DropMove()
	}
}

// cancelStrayReservation undoes a late call of an outdated controller, which would block the next move.
func (p *planner) cancelStrayReservation(id catalog.ReplicaID) {
	source, operation := p.getStatus(id), p.GetReplica(id).Operation
	if p.IsManaged() && source != nil && source.Move.Phase == admin.MoveReserved && (!operation.Phase.IsMove() || source.Move.Destination != p.GetLocation(operation.Destination)) {
		p.addCall(Call{Kind: CallCancelMove, Target: p.GetInstanceID(id)})
	}
}

// startMoves starts each planned move once its shard has no other operation, and both of its hosts have a free slot.
func (p *planner) startMoves(memoryWaits map[catalog.HostID]string) {
	for _, id := range p.ListReplicas() {
		entry := p.GetReplica(id)
		if entry.Operation.Phase != catalog.PhasePlanned {
			continue
		}
		source, destination := entry.Instance.HostID, entry.Operation.Destination.HostID
		if p.isShardBusy(id) || id.Group == catalog.DataGroup && max(p.loads[source].copyCount, p.loads[destination].copyCount) >= p.Settings.CopiesPerHost {
			continue
		}
		reason := cmp.Or(p.explainUnreadyMove(id), memoryWaits[destination])
		if host := p.FindHost(destination); reason == "" && p.IsManaged() && !p.canCopyTo(host, id) {
			reason = fmt.Sprintf("waiting until the agent of %s reports enough free space", host.Address)
		}
		if reason == "" {
			p.setPhase(id, catalog.PhaseMoving)
		} else {
			p.reportWait(id, reason)
		}
	}
}
