package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// minCheckRetryDelay is the least time after which a leadership check is repeated to both followers.
const minCheckRetryDelay = 3 * time.Millisecond

// leadershipChecker proves to the engine, without a log entry, that this replica still led when a check began.
//
// A later leader needs the votes of both followers. So none existed when the check was sent, if one follower
// answers it in this term. Both messages are fenced like appends. See journal/availability-reads.md.
type leadershipChecker struct {
	*leaderDependencies
	// target receives the next check. It is the follower that answered the last one first.
	target int
	// The checks above confirmedSequence, up to sentSequence, are in flight.
	sentSequence, confirmedSequence uint64
	// waitStart is the time of the last retry, or since which the leader has waited for the next confirmation.
	waitStart  time.Duration
	hasRetried bool
}

// advanceChecks sends the engine's next check, or repeats the last one if it has outlasted a usual commit.
func (c *leadershipChecker) advanceChecks(commitLatency time.Duration) (next time.Duration) {
	if inFlightCount := c.sentSequence - c.confirmedSequence; inFlightCount < uint64(c.options.MaxProposalsInFlight) && c.engine.NeedsLeadershipCheck() {
		if inFlightCount == 0 {
			c.waitStart = c.now
		}
		c.sentSequence = c.engine.BeginLeadershipCheck()
		c.sender.sendCheckMessage(c.target, kindLeadershipCheck, c.state.term, c.sentSequence)
	}
	if c.sentSequence == c.confirmedSequence {
		return never
	}
	retryDelay := c.options.HeartbeatInterval
	if !c.hasRetried {
		retryDelay = min(retryDelay, max(commitLatency, minCheckRetryDelay))
	}
	if c.now < c.waitStart+retryDelay {
		return c.waitStart + retryDelay
	}
	for _, peer := range c.getPeers() {
		c.sender.sendCheckMessage(peer, kindLeadershipCheck, c.state.term, c.sentSequence)
	}
	c.waitStart, c.hasRetried = c.now, true
	return c.now + c.options.HeartbeatInterval
}

func (c *leadershipChecker) handleConfirmation(from int, reader *codec.Reader) {
	term, sequence := reader.ReadUint(), reader.ReadUint()
	if reader.Finish() == nil && term == c.state.term && c.confirmedSequence < sequence && sequence <= c.sentSequence {
		c.target, c.confirmedSequence, c.waitStart, c.hasRetried = from, sequence, c.now, false
		c.engine.ConfirmLeadership(sequence)
	}
}

func (r *Replica) answerLeadershipCheck(from int, reader *codec.Reader) {
	term, sequence := reader.ReadUint(), reader.ReadUint()
	if reader.Finish() == nil && (term == r.state.term || mutation.IsActive("follower-confirms-an-earlier-term")) && r.writer.hasSyncedJoin() {
		r.sender.sendCheckMessage(from, kindLeadershipConfirmation, term, sequence)
	}
}

func (s *peerSender) sendCheckMessage(to int, kind wire.Kind, term, sequence uint64) {
	s.sendPayload(to, codec.AppendUint(codec.AppendUint(s.beginMessage(kind, to), term), sequence))
}
