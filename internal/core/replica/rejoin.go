package replica

import (
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// handshake is the state of a replica that does not trust its disk. It proposes a new incarnation
// to both peers. Each peer stops accepting messages of older incarnations, syncs its log, and
// replies with its term and last position. Everything that an older incarnation voted for or
// helped to commit is then covered by those replies.
type handshake struct {
	proposal incarnation
	// replies has, for each peer, the reply of its latest known incarnation to proposal, or nil.
	replies       [keyspace.ReplicaCount]*handshakeMessage
	retryTime     time.Duration
	retryInterval time.Duration
}

func (r *Replica) startHandshake() {
	// The old marker goes first, or the writes of this handshake could carry an old disk past it.
	r.storeMarker(restartMarker{startCount: r.writer.marker.startCount})
	r.proposeIncarnation(r.state.incarnations[r.self].number + 1)
	r.logger.Info("disk is not proven current; starting handshake with both peers")
}

func (r *Replica) proposeIncarnation(number uint64) {
	r.handshake = &handshake{
		proposal:  incarnation{number: number, nonce: r.random.Uint64()},
		retryTime: r.now, retryInterval: r.options.HeartbeatInterval / 2,
	}
}

// getIncarnations returns the incarnations that this replica announces.
func (r *Replica) getIncarnations() [keyspace.ReplicaCount]incarnation {
	incarnations := r.state.incarnations
	if r.handshake != nil {
		incarnations[r.self] = r.handshake.proposal
	}
	return incarnations
}

func (r *Replica) encodeHandshake(message handshakeMessage) []byte {
	message.isInitialized, message.incarnations = r.state.isInitialized, r.getIncarnations()
	message.term, message.last = r.state.term, r.log.getLastPosition()
	return message.encode()
}

func (r *Replica) advanceHandshake() (next time.Duration) {
	handshake := r.handshake
	if r.now >= handshake.retryTime {
		for _, peer := range r.getPeers() {
			if reply := handshake.replies[peer]; reply == nil || !reply.isInitialized {
				r.send(peer, r.encodeHandshake(handshakeMessage{isRequest: true}))
			}
		}
		handshake.retryTime = r.now + handshake.retryInterval
		handshake.retryInterval = min(2*handshake.retryInterval, 2*r.options.HeartbeatInterval)
	}
	return handshake.retryTime
}

// checkIncarnations reports whether a message belongs to the current incarnations of both ends.
// If not, an exchange of notices brings the end that is behind up to date.
func (r *Replica) checkIncarnations(from int, header *header) bool {
	if header.senderIncarnation == r.state.incarnations[from].number &&
		header.receiverIncarnation == r.state.incarnations[r.self].number {
		return true
	}
	r.send(from, r.encodeHandshake(handshakeMessage{}))
	return false
}

func (r *Replica) handleHandshake(from int, reader *codec.Reader) {
	message, err := decodeHandshake(reader)
	if err != nil {
		return
	}
	// What Raft has produced so far is addressed to the incarnations known so far.
	r.drainRaft()
	r.mergeIncarnations(from, &message)
	isCurrent := message.incarnations[from] == r.state.incarnations[from]
	if isCurrent {
		r.lowerFloor(from, &message)
	}
	switch {
	case message.isRequest:
		r.holdUntilSynced(heldMessage{to: from, reply: r.encodeHandshake(handshakeMessage{isReply: true})})
		if r.handshake != nil && r.handshake.replies[from] == nil {
			// The peer has just started, so it may have missed this replica's request.
			r.handshake.retryTime = min(r.handshake.retryTime, r.now+r.options.HeartbeatInterval/20)
		}
	case message.isReply:
		// A reply from a superseded incarnation is discarded: its successor may have forgotten
		// the fence, and may acknowledge this replica's older messages.
		if isCurrent && r.handshake != nil && message.incarnations[r.self] == r.handshake.proposal {
			r.acceptReply(from, &message)
		}
	case r.knowsLaterIncarnation(&message):
		r.send(from, r.encodeHandshake(handshakeMessage{}))
	}
}

func (r *Replica) knowsLaterIncarnation(message *handshakeMessage) bool {
	for replica, known := range r.getIncarnations() {
		if known.number > message.incarnations[replica].number {
			return true
		}
	}
	return false
}

// mergeIncarnations adopts the higher incarnations in message. If the sender knows another
// incarnation of this replica that is not lower, the replica proposes one above it.
func (r *Replica) mergeIncarnations(from int, message *handshakeMessage) {
	for _, peer := range r.getPeers() {
		if message.incarnations[peer].number > r.state.incarnations[peer].number {
			var last position
			if peer == from {
				last = message.last
			}
			r.fencePeer(peer, message.incarnations[peer], last)
		}
	}
	own, reported := r.getIncarnations()[r.self], message.incarnations[r.self]
	if reported.number < own.number || reported == own {
		return
	}
	if r.raft != nil {
		r.stopRaft()
		r.startHandshake()
	}
	r.proposeIncarnation(reported.number + 1)
}

// fencePeer stops accepting messages of the earlier incarnations of peer, whose log ends at last.
func (r *Replica) fencePeer(peer int, next incarnation, last position) {
	if r.leadership != nil {
		follower := r.leadership.getFollower(peer)
		r.resetReplication(follower)
		// Raft never lowers its record of a follower's progress within a term.
		if follower.matchIndex > 0 && (last.term != r.state.term || last.index < follower.matchIndex) {
			r.logger.Info("follower lost acknowledged entries; starting a new term", "follower", peer)
			r.restartTerm()
		}
	}
	r.state.incarnations[peer] = next
	r.writer.isDirty = true
	if r.handshake != nil {
		r.handshake.replies[peer] = nil
		r.handshake.retryTime = r.now
	} else {
		r.suspectLeader(peer)
	}
}

// lowerFloor lowers the floor of a peer whose next incarnation reports less. The entries above
// the report may no longer exist anywhere, so no candidate could reach the old floor.
func (r *Replica) lowerFloor(from int, message *handshakeMessage) {
	current, number := &r.state.floors[from], message.incarnations[from].number
	if number > current.incarnationNumber && message.last.isBefore(current.position) {
		*current = floor{incarnationNumber: number, position: message.last}
		r.writer.isDirty = true
		r.clearReachedFloors()
	}
}

func (r *Replica) acceptReply(from int, reply *handshakeMessage) {
	r.handshake.replies[from] = reply
	peers := r.getPeers()
	if r.handshake.replies[peers[0]] != nil && r.handshake.replies[peers[1]] != nil && r.isGroupInitialized() {
		r.completeHandshake()
	}
}

func (r *Replica) isGroupInitialized() bool {
	for _, reply := range r.handshake.replies {
		if reply != nil && reply.isInitialized {
			return true
		}
	}
	return r.state.isInitialized
}

func (r *Replica) completeHandshake() {
	r.state.incarnations[r.self] = r.handshake.proposal
	r.state.raiseTerm(r.state.term, r.self)
	for peer, reply := range r.handshake.replies {
		if reply == nil {
			continue
		}
		// The replica may have voted in any term that a peer has seen.
		r.state.raiseTerm(reply.term, r.self)
		if current := &r.state.floors[peer]; current.position.isBefore(reply.last) {
			*current = floor{incarnationNumber: reply.incarnations[peer].number, position: reply.last}
		}
	}
	r.logger.Info("handshake complete", "incarnation", r.handshake.proposal.number, "term", r.state.term)
	r.startRaft()
}

// getFloor returns the position below which the replica neither campaigns nor votes for a candidate.
func (r *Replica) getFloor() position {
	var highest position
	for _, floor := range r.state.floors {
		if highest.isBefore(floor.position) {
			highest = floor.position
		}
	}
	return highest
}

func (r *Replica) hasReachedFloors() bool { return r.getFloor() == position{} }

// clearReachedFloors is durable together with the entries that reached the floors, or after them.
func (r *Replica) clearReachedFloors() {
	last := r.log.getLastPosition()
	for peer := range r.state.floors {
		if current := &r.state.floors[peer]; *current != (floor{}) && !last.isBefore(current.position) {
			*current = floor{}
			r.writer.isDirty, r.writer.floorSequence = true, r.state.sequence+1
		}
	}
	if r.raft != nil && r.hasReachedFloors() {
		r.state.isInitialized = true
	}
}

// OverrideRejoin makes a waiting replica vote and campaign without the proof that it waits for.
// If its disk lost acknowledged data that only an absent peer still has, those commits are lost.
func (r *Replica) OverrideRejoin(now time.Duration) error {
	r.now = now
	switch {
	case r.handshake == nil && r.hasReachedFloors():
		return errors.New("override rejoin: the replica is not waiting to rejoin")
	case r.handshake != nil && !r.isGroupInitialized():
		return errors.New("override rejoin: neither this replica nor a peer that replied is initialized")
	}
	r.logger.Warn("operator overrode the rejoin protocol")
	r.state.floors = [keyspace.ReplicaCount]floor{}
	r.writer.isDirty = true
	if r.handshake != nil {
		r.completeHandshake()
	}
	r.clearReachedFloors()
	return nil
}
