package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// This file applies the results of rejoin to the Raft node.

func (r *Replica) handleHandshake(from int, reader *codec.Reader) {
	message, err := decodeHandshake(reader)
	if err != nil {
		return
	}
	// What Raft has produced so far is addressed to the incarnations known so far.
	r.drainRaft()
	r.mergeIncarnations(from, &message)
	if r.rejoin.handleMessage(from, &message) {
		r.startRaft()
	}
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
	if reported := message.incarnations[r.self]; r.rejoin.isSupersededBy(reported) {
		if r.node != nil {
			r.stopRaft()
			r.rejoin.startHandshake()
		}
		r.rejoin.proposeIncarnation(reported.number + 1)
	}
}

// fencePeer stops accepting messages of the earlier incarnations of peer, whose log ends at last.
func (r *Replica) fencePeer(peer int, next incarnation, last position) {
	if r.leadership != nil {
		r.leadership.resetReplication(peer)
		// Raft never lowers its record of a follower's progress within a term.
		if matchIndex := r.leadership.followers.getFollower(peer).matchIndex; matchIndex > 0 && (last.term != r.state.term || last.index < matchIndex) {
			r.logger.Info("follower lost acknowledged entries; starting a new term", "follower", peer)
			r.restartTerm()
		}
	}
	r.rejoin.adoptIncarnation(peer, next)
	r.suspectLeader(peer)
}

// OverrideRejoin makes a waiting replica vote and campaign without the proof that it waits for.
// If its disk lost acknowledged data that only an absent peer still has, those commits are lost.
func (r *Replica) OverrideRejoin(now time.Duration) error {
	r.now = now
	if err := r.rejoin.overrideWait(); err != nil {
		return err
	}
	if r.node == nil {
		r.startRaft()
	}
	return nil
}
