package main

// handleVote counts the first vote of each participant, and aborts every other holder of the attempt.
func (m *model) handleVote(s *state, vote message) {
	c := &s.coordinator
	a, d := &c.attempts[vote.attempt], &c.decisions[vote.attempt]
	counted := &a.votes[vote.participant]
	switch {
	case a.phase == phasePreparing && counted.unit == 0:
		*counted, c.clock = countedVote{vote.address, vote.unit}, max(c.clock, vote.timestamp)
	case a.phase == phasePreparing && counted.address == vote.address && m.mutation != repeatedVoteIsAborted:
	case a.phase == phasePreparing && m.mutation == laterVoteReplacesSelection:
		counted.unit = vote.unit
	case d.timestamp != 0 && d.votes[vote.participant].address == vote.address &&
		(m.mutation != voteAbortsUnloggedCommit || c.durableDecisions[vote.attempt].timestamp != 0):
	case m.mutation == surplusMemberIsIgnored && s.commits[vote.attempt].timestamp != 0:
	default:
		s.sendMessage(message{kind: kindAbort, participant: vote.participant, attempt: vote.attempt, address: vote.address})
	}
}

// handleVoteAtDeposedLeader is the answer of an earlier leader, which knows no attempt of a later term. For one of its
// own term it gives an answer that it could have given while it led, so the delay of messages covers that.
func (m *model) handleVoteAtDeposedLeader(s *state, vote message) {
	if s.coordinator.attempts[vote.attempt].term > 0 && m.mutation == deposedLeaderPresumesAbort {
		s.sendMessage(message{kind: kindAbort, participant: vote.participant, attempt: vote.attempt, address: vote.address})
	}
}

func (m *model) handleFailure(s *state, failure message) {
	if a := &s.coordinator.attempts[failure.attempt]; a.phase == phasePreparing && a.votes[failure.participant].unit == 0 {
		m.abortAttempt(s, failure.attempt)
	}
}

// abortAttempt logs nothing. It cannot name a member whose vote has not arrived, so handleVote aborts that.
func (m *model) abortAttempt(s *state, index uint8) {
	a := &s.coordinator.attempts[index]
	for participant, vote := range a.votes {
		if m.attempts[index].needsParticipant(uint8(participant)) && (vote.unit != 0 || m.hasBranches) {
			s.sendMessage(message{kind: kindAbort, participant: uint8(participant), attempt: index, address: vote.address})
		}
	}
	*a = attempt{phase: phaseFinished, term: a.term}
}

// decideAttempt commits an attempt in the leader's memory, if it has all its votes.
func (m *model) decideAttempt(s *state, index uint8) {
	c := &s.coordinator
	a := &c.attempts[index]
	for participant, vote := range a.votes {
		if m.attempts[index].needsParticipant(uint8(participant)) && vote.unit == 0 {
			return
		}
	}
	c.clock++
	c.decisions[index], *a = decision{c.clock, a.votes}, attempt{phase: phaseFinished, term: a.term}
	if m.mutation == commitBeforeDecisionIsDurable {
		m.sendCommits(s)
	}
}

func (m *model) commitCoordinatorBatch(s *state) {
	c := &s.coordinator
	c.durableClock, c.durableDecisions = c.clock, c.decisions
	for index, d := range c.decisions {
		if d.timestamp != 0 {
			s.commits[index] = d
		}
	}
	m.sendCommits(s)
}

// sendCommits sends or repeats the decisions that are not acknowledged.
func (m *model) sendCommits(s *state) {
	c := &s.coordinator
	for index, d := range c.decisions {
		for participant, vote := range d.votes {
			if vote.unit == 0 || c.acknowledgements[index]>>participant&1 != 0 || m.mutation == commitWaitsForTheGroup && c.hasUndecidedMember(participant, vote.address) {
				continue
			}
			timestamp := d.timestamp
			for _, other := range c.decisions {
				if m.mutation == groupHasOneCommitTimestamp && other.votes[participant].hasSameGroup(vote.address) {
					timestamp = max(timestamp, other.timestamp)
				}
			}
			s.sendMessage(message{kind: kindCommit, participant: uint8(participant), attempt: uint8(index), address: vote.address, timestamp: timestamp})
		}
	}
}

func (c *coordinator) hasUndecidedMember(participant int, member address) bool {
	for _, a := range c.attempts {
		if a.votes[participant].hasSameGroup(member) {
			return true
		}
	}
	return false
}

// handleAcknowledgement forgets a decision once all its participants have acknowledged it. The product forgets the
// decisions of a batch together, which is later.
func (m *model) handleAcknowledgement(s *state, received message) {
	c := &s.coordinator
	member := c.decisions[received.attempt].votes[received.participant].address
	for index, d := range c.decisions {
		isCovered := index == int(received.attempt) || m.mutation == acknowledgementCoversTheGroup && d.votes[received.participant].hasSameGroup(member)
		if d.timestamp == 0 || !isCovered {
			continue
		}
		if c.acknowledgements[index] |= 1 << received.participant; c.acknowledgements[index] == m.attempts[index].participants || m.mutation == firstAcknowledgementEndsRetention {
			c.decisions[index], c.acknowledgements[index] = decision{}, 0
		}
	}
}

func (m *model) changeCoordinatorLeader(s *state) {
	c := &s.coordinator
	c.term, c.clock, c.decisions, c.acknowledgements = c.term+1, c.durableClock, c.durableDecisions, [maxAttemptCount]uint8{}
	for index, a := range c.attempts {
		if a.phase == phasePreparing {
			c.attempts[index] = attempt{phase: phaseFinished, term: a.term}
		}
		for participant, vote := range c.decisions[index].votes {
			if m.mutation == decisionRecordOmitsAddresses && vote.isMember() {
				c.decisions[index].votes[participant].address = address{}
			}
		}
	}
}
