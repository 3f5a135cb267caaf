package main

import (
	"math/bits"
	"slices"
)

type violation uint8

const (
	noViolation violation = iota
	lostCommit
	writeWithoutCommit
	repeatedWrite
	wrongSelection
	oversoldUnit
	falseRejection
	staleRead
	wrongTimestampOrder
	wrongCut
	blockedByAnotherMember
	unfinishedWork
)

func (v violation) String() string {
	return [...]string{
		"none", "a commit is lost", "a write has no commit", "a commit is applied twice", "the outcome has another selection than the row",
		"a unit is sold twice", "a rejection is false", "a read lacks an answered commit", "timestamps contradict the order of two conflicting writes",
		"the cut differs from the commits up to its timestamp", "a finished attempt keeps its units while another is blocked", "a holder or a decision never ends",
	}[v]
}

func (m *model) checkRejection(s *state, participant, row uint8) {
	soldUnits := uint8(0)
	for index, plan := range m.attempts {
		if plan.row == row {
			soldUnits |= s.commits[index].votes[participant].unit
		}
	}
	if bits.OnesCount8(soldUnits) < int(m.unitCount) {
		s.violation = falseRejection
	}
}

func (m *model) checkRead(s *state, row uint8) {
	for index, plan := range m.attempts {
		if plan.row == row && s.commits[index].votes[0].unit != 0 && s.participants[0].memory.writes[index].timestamp == 0 {
			s.violation = staleRead
		}
	}
}

func (m *model) checkWrite(s *state, shard *shardState, attempt, timestamp uint8) {
	if shard.writes[attempt].timestamp != 0 {
		s.violation = repeatedWrite
	} else if timestamp <= shard.exclusiveTimestamps[m.attempts[attempt].row] {
		s.violation = wrongTimestampOrder
	}
}

func (m *model) findViolation(s *state) violation {
	if s.violation != noViolation {
		return s.violation
	}
	for index := range uint8(len(m.attempts)) {
		for participant := range uint8(participantCount) {
			if found := m.compareWithCommit(s, participant, index); found != noViolation {
				return found
			}
		}
		commit := &s.commits[index]
		isInCut := commit.votes[0].unit != 0 && commit.timestamp <= cutTimestamp
		if s.cutPhase == cutCaptured && isInCut != (s.cutAttempts>>index&1 != 0) {
			return wrongCut
		}
	}
	return m.checkProgress(*s)
}

// compareWithCommit compares the log of participant with the coordinator's decision of one attempt.
func (m *model) compareWithCommit(s *state, participant, attempt uint8) violation {
	shard, unit := &s.participants[participant].durable, s.commits[attempt].votes[participant].unit
	for other := range attempt {
		if m.attempts[other].row == m.attempts[attempt].row && s.commits[other].votes[participant].unit&unit != 0 {
			return oversoldUnit
		}
	}
	switch written := shard.writes[attempt].unit; {
	case written != 0 && unit == 0 && s.coordinator.decisions[attempt].timestamp == 0:
		return writeWithoutCommit
	case written != 0 && unit != 0 && written != unit:
		return wrongSelection
	case written == 0 && unit != 0 && !slices.ContainsFunc(shard.listHolders(), func(h holder) bool { return h.attempt == attempt }):
		return lostCommit
	}
	return noViolation
}

// checkProgress loses all messages in transit, and ends the faults. While only participant 0 is reachable, it must release
// the units of every finished attempt. Once all are, and the other attempts have timed out, nothing may remain.
func (m *model) checkProgress(s state) violation {
	m.runRetries(&s, 1)
	for _, h := range s.participants[0].memory.listHolders() {
		if s.coordinator.attempts[h.attempt].phase == phaseFinished {
			if found := m.checkCompletion(&s); found != noViolation {
				return found
			}
			return blockedByAnotherMember
		}
	}
	return m.checkCompletion(&s)
}

func (m *model) checkCompletion(s *state) violation {
	for index, a := range s.coordinator.attempts {
		if a.phase == phasePreparing {
			m.abortAttempt(s, uint8(index))
		}
	}
	if m.runRetries(s, participantCount); s.violation != noViolation {
		return s.violation
	}
	for participant := range uint8(participantCount) {
		for attempt := range uint8(len(m.attempts)) {
			if found := m.compareWithCommit(s, participant, attempt); found != noViolation {
				return found
			}
		}
		if len(s.participants[participant].memory.listHolders()) > 0 {
			return unfinishedWork
		}
	}
	if s.coordinator.decisions != [maxAttemptCount]decision{} {
		return unfinishedWork
	}
	return noViolation
}

// runRetries lets the coordinator and the first reachableCount participants commit batches, repeat their messages and
// receive them, until nothing changes.
func (m *model) runRetries(s *state, reachableCount uint8) {
	for {
		previousCoordinator, previousParticipants := s.coordinator, s.participants
		s.messages, s.messageCount = [maxMessageCount]message{}, 0
		m.commitCoordinatorBatch(s)
		for participant := range reachableCount {
			m.commitBatch(s, participant)
		}
		// An abort sorts after the vote that causes it, so this loop reaches it.
		for index := uint8(0); index < s.messageCount; index++ { //nolint:intrange // Deliveries increase messageCount.
			if s.messages[index].participant < reachableCount {
				m.deliverMessage(s, s.messages[index])
			}
		}
		if s.coordinator == previousCoordinator && s.participants == previousParticipants {
			return
		}
	}
}
