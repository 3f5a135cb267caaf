package main

import (
	"cmp"
	"slices"
)

// selectUnit returns the first unit of row that is free in every outcome, or 0. isSoldOut is true if none is free in any outcome.
func (m *model) selectUnit(shard *shardState, row uint8, seesMembers bool) (unit uint8, isSoldOut bool) {
	freeUnits := uint8(1)<<m.unitCount - 1
	for index, plan := range m.attempts {
		if plan.row == row {
			freeUnits &^= shard.writes[index].unit
		}
	}
	isSoldOut = freeUnits == 0
	for _, h := range shard.listHolders() {
		if m.attempts[h.attempt].row == row && (seesMembers || !h.isMember()) {
			freeUnits &^= h.unit
		}
	}
	return freeUnits & -freeUnits, isSoldOut
}

// handlePrepare adds a member to the open group, or an ordinary branch. A member is not looked up by its attempt, so a
// duplicate becomes another member. A prepare that would wait is dropped: its resend is evaluated in the same way.
func (m *model) handlePrepare(s *state, participant, attempt uint8, joinsGroup bool) {
	p, row := &s.participants[participant], m.attempts[attempt].row
	if !joinsGroup && slices.ContainsFunc(p.memory.listHolders(), func(h holder) bool { return h.attempt == attempt && !h.isMember() }) {
		return
	}
	unit, isSoldOut := m.selectUnit(&p.memory, row, joinsGroup || m.mutation != branchIgnoresMembers)
	added := holder{attempt: attempt, unit: unit}
	switch {
	case isSoldOut, unit == 0 && m.mutation == reservedUnitsCauseRejection:
		m.checkRejection(s, participant, row)
		s.sendMessage(message{kind: kindFailure, participant: participant, attempt: attempt})
		return
	case unit == 0:
		return
	case joinsGroup:
		added.address, p.openMemberCount = address{openGroup, p.openMemberCount}, p.openMemberCount+1
		if m.mutation == voteTimestampPrecedesMembers {
			added.voteTimestamp = getOpeningTimestamp(&p.memory, added.address)
		}
	default:
		p.memory.clock++
		added.voteTimestamp = p.memory.clock
	}
	p.memory.addHolder(added)
}

// getOpeningTimestamp returns the timestamp that the first member of a group has taken.
func getOpeningTimestamp(shard *shardState, member address) uint8 {
	if index := slices.IndexFunc(shard.listHolders(), func(h holder) bool { return h.hasSameGroup(member) }); index >= 0 {
		return shard.holders[index].voteTimestamp
	}
	shard.clock++
	return shard.clock
}

// closeGroup gives the open group its timestamp, when it is full or its batch is sealed.
func (m *model) closeGroup(s *state, participant uint8) {
	p := &s.participants[participant]
	if p.openMemberCount == 0 {
		return
	}
	p.memory.clock, p.openMemberCount = p.memory.clock+1, 0
	group := p.memory.clock
	if m.mutation == groupIsNamedByItsRecordIndex {
		for group = 1; slices.ContainsFunc(p.memory.listHolders(), func(h holder) bool { return h.group == group }); {
			group++
		}
	}
	for index, h := range p.memory.listHolders() {
		if h.group == openGroup {
			p.memory.holders[index].group, p.memory.holders[index].voteTimestamp = group, cmp.Or(h.voteTimestamp, p.memory.clock)
		}
	}
	if m.mutation == voteBeforeGroupIsDurable {
		m.sendVotes(s, participant)
	}
}

// commitBatch makes the leader's memory durable, and sends what has waited for that.
func (m *model) commitBatch(s *state, participant uint8) {
	m.closeGroup(s, participant)
	p := &s.participants[participant]
	previous := p.durable
	if p.durable = p.memory; m.mutation == partialDecisionIsNotLogged {
		for _, h := range previous.listHolders() {
			if remaining := p.memory.listHolders(); !slices.Contains(remaining, h) && slices.ContainsFunc(remaining, func(other holder) bool { return other.hasSameGroup(h.address) }) {
				p.durable.addHolder(h)
			}
		}
	}
	m.sendVotes(s, participant)
	for attempt := range uint8(maxAttemptCount) {
		if p.pendingAcknowledgements>>attempt&1 != 0 {
			s.sendMessage(message{kind: kindAcknowledgement, participant: participant, attempt: attempt})
		}
	}
	p.pendingAcknowledgements = 0
}

// sendVotes sends or repeats the vote of every undecided holder. A repeated vote is also the query for its result.
func (m *model) sendVotes(s *state, participant uint8) {
	p := &s.participants[participant]
	for _, h := range p.memory.listHolders() {
		if m.mutation != restoredGroupIsSilent || !h.isMember() || h.group > p.initialClock {
			s.sendMessage(message{kind: kindVote, participant: participant, attempt: h.attempt, address: h.address, unit: h.unit, timestamp: h.voteTimestamp})
		}
	}
}

// isAddressedBy finds a member by its address alone, and a branch by its attempt.
func (h holder) isAddressedBy(received message) bool {
	return h.address == received.address && (h.isMember() || h.attempt == received.attempt)
}

func (m *model) handleCommit(s *state, received message) {
	p := &s.participants[received.participant]
	p.memory.removeHolders(func(h holder) bool {
		isAddressed := h.isAddressedBy(received) || m.mutation == commitNamesOnlyTheAttempt && h.attempt == received.attempt && h.voteTimestamp != 0
		// Only a branch can be a late copy of the one whose vote was counted. Its vote is then above the commit.
		if isAddressed && (h.isMember() || h.voteTimestamp <= received.timestamp || m.mutation == lateBranchIsCommitted) {
			m.checkWrite(s, &p.memory, h.attempt, received.timestamp)
			p.memory.writes[h.attempt], p.memory.clock = write{received.timestamp, h.unit}, max(p.memory.clock, received.timestamp)
		}
		return isAddressed || m.mutation == commitEndsTheGroup && h.hasSameGroup(received.address)
	})
	if p.pendingAcknowledgements |= 1 << received.attempt; m.mutation == acknowledgementBeforeBatch {
		s.sendMessage(message{kind: kindAcknowledgement, participant: received.participant, attempt: received.attempt})
	}
}

func (m *model) handleAbort(s *state, received message) {
	s.participants[received.participant].memory.removeHolders(func(h holder) bool {
		return h.isAddressedBy(received) || m.mutation == abortNamesOnlyTheAttempt && h.attempt == received.attempt
	})
}

func (m *model) changeParticipantLeader(s *state, index uint8) {
	p := &s.participants[index]
	*p = participant{memory: p.durable, durable: p.durable, initialClock: p.durable.clock, deliveredPrepares: p.deliveredPrepares}
	if m.mutation == newLeaderForgetsGroups {
		p.memory.removeHolders(func(h holder) bool { return h.isMember() })
	}
	if m.mutation == newLeaderSelectsAgain {
		p.memory.holders = [maxHolderCount]holder{}
		for _, h := range p.durable.listHolders() {
			h.unit, _ = m.selectUnit(&p.memory, m.attempts[h.attempt].row, true)
			p.memory.addHolder(h)
		}
	}
	if index == 0 && s.cutPhase == cutAdvanced {
		s.cutPhase = cutAbandoned
	}
}

// lockExclusively runs a transaction that reads and rewrites a row of participant 0, unless the row has a holder.
func (m *model) lockExclusively(s *state, row uint8) {
	shard := &s.participants[0].memory
	isBlocking := func(h holder) bool {
		return m.attempts[h.attempt].row == row && (!h.isMember() || m.mutation != exclusiveLockIgnoresMembers)
	}
	if shard.exclusiveTimestamps == [2]uint8{} && !slices.ContainsFunc(shard.listHolders(), isBlocking) {
		m.checkRead(s, row)
		shard.clock++
		shard.exclusiveTimestamps[row] = shard.clock
	}
}

// captureCut waits for the holders that have voted at or below cutTimestamp. An open group will vote above it.
func (m *model) captureCut(s *state) {
	shard := &s.participants[0].memory
	mayCommitInCut := func(h holder) bool {
		return h.voteTimestamp != 0 && h.voteTimestamp <= cutTimestamp && (!h.isMember() || m.mutation != cutIgnoresMembers)
	}
	if slices.ContainsFunc(shard.listHolders(), mayCommitInCut) {
		return
	}
	m.commitBatch(s, 0)
	s.cutPhase = cutCaptured
	for attempt, w := range shard.writes {
		if w.timestamp != 0 && w.timestamp <= cutTimestamp {
			s.cutAttempts |= 1 << attempt
		}
	}
}
