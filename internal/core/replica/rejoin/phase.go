package rejoin

import "fmt"

// Phase is how far a replica has come in rejoining its group. It starts in PhaseHandshaking.
type Phase string

// The phases.
const (
	// PhaseHandshaking waits for the peers' replies, which bound all that the replica may have forgotten.
	PhaseHandshaking Phase = "handshaking"
	// PhaseAwaitingOperator has evidence that commits may be lost. It lasts until a current disk returns, or an operator accepts the loss.
	PhaseAwaitingOperator Phase = "awaiting_operator"
	// PhaseCatchingUp takes part in Raft, but elects no leader whose log is behind those of the replies.
	PhaseCatchingUp Phase = "catching_up"
	// PhaseJoined has synced all that the replica may ever have acknowledged.
	PhaseJoined Phase = "joined"
	// PhaseRetired knows of a later instance of the replica, and sends its peers nothing. It is final.
	PhaseRetired Phase = "retired"
)

// Event is a cause of a change of Phase.
type Event string

// The events.
const (
	// EventDiskDistrusted is evidence of a rollback, or of another process with the replica's incarnation.
	EventDiskDistrusted Event = "disk distrusted"
	// EventLossSuspected means that the replies so far do not account for all commits, and EventLossCleared that this has ended.
	EventLossSuspected Event = "loss suspected"
	EventLossCleared   Event = "loss cleared"
	// EventDiskAccepted is a matching restart marker, a complete handshake or an operator's override.
	EventDiskAccepted Event = "disk accepted"
	// EventRaftRestarted follows a change of recovery epoch, which must be synced first.
	EventRaftRestarted Event = "Raft restarted"
	// EventCaughtUp means that the synced log has reached the positions of all replies.
	EventCaughtUp Event = "caught up"
	// EventSuperseded is evidence of a later generation.
	EventSuperseded Event = "superseded"
)

var transitions = map[Phase]map[Event]Phase{
	PhaseHandshaking:      {EventLossSuspected: PhaseAwaitingOperator, EventDiskAccepted: PhaseCatchingUp, EventSuperseded: PhaseRetired},
	PhaseAwaitingOperator: {EventLossCleared: PhaseHandshaking, EventDiskAccepted: PhaseCatchingUp, EventSuperseded: PhaseRetired},
	PhaseCatchingUp:       {EventDiskDistrusted: PhaseHandshaking, EventRaftRestarted: PhaseCatchingUp, EventCaughtUp: PhaseJoined},
	PhaseJoined:           {EventDiskDistrusted: PhaseHandshaking, EventRaftRestarted: PhaseCatchingUp},
}

// HandleEvent moves to the phase that follows event. It panics if event cannot occur in the current phase.
func (p *Phase) HandleEvent(event Event) {
	next, isAllowed := transitions[*p][event]
	if !isAllowed {
		panic(fmt.Sprintf("rejoin: event %q is not allowed in phase %q", event, *p))
	}
	*p = next
}

// RunsRaft reports whether a replica in the phase may vote, acknowledge entries and lead.
func (p Phase) RunsRaft() bool { return p == PhaseCatchingUp || p == PhaseJoined }
