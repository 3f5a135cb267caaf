package replica

import "fmt"

// minLogPosition is the last position that an incarnation of a peer reported in a handshake.
type minLogPosition struct {
	incarnationNumber uint64
	position          position
}

// getMinLogPosition returns the position below which the replica neither campaigns nor votes for a candidate.
func (r *rejoiner) getMinLogPosition() position {
	var highest position
	for _, reported := range r.state.minLogPositions {
		if highest.isBefore(reported.position) {
			highest = reported.position
		}
	}
	return highest
}

func (r *rejoiner) hasReachedMinLogPositions() bool { return r.getMinLogPosition() == position{} }

func (r *rejoiner) raiseMinLogPosition(from int, reply *handshakeMessage) {
	if current := &r.state.minLogPositions[from]; current.position.isBefore(reply.last) {
		*current = minLogPosition{incarnationNumber: reply.incarnations[from].number, position: reply.last}
	}
}

// lowerMinLogPosition lowers that of a peer whose next incarnation reports less. The entries above
// the report may no longer exist anywhere, so no candidate could reach the old position.
func (r *rejoiner) lowerMinLogPosition(from int, message *handshakeMessage) {
	if r.isBelowMinLogPosition(from, message) {
		r.state.minLogPositions[from] = minLogPosition{incarnationNumber: message.incarnations[from].number, position: message.last}
		r.writer.isDirty = true
		r.clearReachedMinLogPositions()
	}
}

func (r *rejoiner) isBelowMinLogPosition(from int, message *handshakeMessage) bool {
	current := r.state.minLogPositions[from]
	return message.incarnations[from].number > current.incarnationNumber && message.last.isBefore(current.position)
}

// clearReachedMinLogPositions is durable together with the entries that reached them, or after those.
func (r *rejoiner) clearReachedMinLogPositions() {
	last := r.log.getLastPosition()
	for peer := range r.state.minLogPositions {
		if current := &r.state.minLogPositions[peer]; *current != (minLogPosition{}) && !last.isBefore(current.position) {
			*current = minLogPosition{}
			r.writer.isDirty, r.writer.minLogPositionSequence = true, r.state.sequence+1
		}
	}
	if r.hasReachedMinLogPositions() && r.phase.RunsRaft() {
		r.state.data, r.state.lossBound = DataComplete, lossBound{}
	}
}

func (r *rejoiner) explainMinLogPosition() string {
	reported, last := r.getMinLogPosition(), r.log.getLastPosition()
	return fmt.Sprintf("catching up: the log ends at term %d index %d, and a peer reported term %d index %d", last.term, last.index, reported.term, reported.index)
}
