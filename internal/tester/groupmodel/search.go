package main

import (
	"fmt"
	"hash/maphash"
	"slices"
)

type model struct {
	*scenario
	mutation mutation
	actions  []action
}

// action leaves the state unchanged if it is not enabled.
type action struct {
	name string
	run  func(s *state)
}

func newModel(c *scenario, mutation mutation) *model {
	m := &model{scenario: c, mutation: mutation}
	m.addAction(m.commitCoordinatorBatch, "the coordinator commits a batch")
	m.addLeaderChange(m.changeCoordinatorLeader, "the coordinator")
	for participant := range uint8(participantCount) {
		if slices.ContainsFunc(c.attempts, func(plan attemptPlan) bool { return plan.needsParticipant(participant) }) {
			m.addAction(func(s *state) { m.closeGroup(s, participant) }, "participant %d closes its group", participant)
			m.addAction(func(s *state) { m.commitBatch(s, participant) }, "participant %d commits a batch", participant)
			m.addLeaderChange(func(s *state) { m.changeParticipantLeader(s, participant) }, fmt.Sprint("participant ", participant))
		}
	}
	for index := range uint8(len(c.attempts)) {
		m.addAttemptActions(index)
	}
	for row := uint8(0); c.hasExclusiveLock && row < 2; row++ {
		m.addAction(func(s *state) { m.lockExclusively(s, row) }, "participant 0 locks row %d exclusively", row)
	}
	if c.hasCut {
		m.addAction(func(s *state) { s.coordinator.clock = max(s.coordinator.clock, cutTimestamp) }, "the coordinator's clock passes the cut")
		m.addAction(m.advanceCut, "participant 0 takes the next step of the cut")
	}
	return m
}

func (m *model) addAction(run func(s *state), format string, arguments ...any) {
	m.actions = append(m.actions, action{fmt.Sprintf(format, arguments...), run})
}

func (m *model) addLeaderChange(changeLeader func(s *state), shardName string) {
	m.addAction(func(s *state) {
		if s.leaderChangeCount < m.maxLeaderChangeCount {
			s.leaderChangeCount++
			changeLeader(s)
		}
	}, "%s gets a new leader", shardName)
}

func (m *model) addAttemptActions(index uint8) {
	addInPhase := func(phase attemptPhase, run func(s *state), verb string) {
		m.addAction(func(s *state) {
			if s.coordinator.attempts[index].phase == phase {
				run(s)
			}
		}, "the coordinator %s attempt %d", verb, index)
	}
	addInPhase(phaseUnstarted, func(s *state) {
		s.coordinator.attempts[index] = attempt{phase: phasePreparing, term: s.coordinator.term}
	}, "begins")
	addInPhase(phasePreparing, func(s *state) { m.decideAttempt(s, index) }, "commits")
	if m.hasAborts {
		addInPhase(phasePreparing, func(s *state) { m.abortAttempt(s, index) }, "aborts")
	}
	for participant := range uint8(participantCount) {
		if !m.attempts[index].needsParticipant(participant) {
			continue
		}
		m.addAction(func(s *state) { m.deliverPrepare(s, participant, index, true) }, "participant %d receives attempt %d as a member", participant, index)
		if m.hasBranches {
			m.addAction(func(s *state) { m.deliverPrepare(s, participant, index, false) }, "participant %d receives attempt %d as a branch", participant, index)
		}
	}
}

// deliverPrepare may follow the beginning of the attempt at any time, even after its end.
func (m *model) deliverPrepare(s *state, participant, attempt uint8, joinsGroup bool) {
	p := &s.participants[participant]
	isDuplicate := p.deliveredPrepares>>attempt&1 != 0
	if s.coordinator.attempts[attempt].phase == phaseUnstarted || isDuplicate && s.duplicateCount == m.maxDuplicateCount {
		return
	}
	if p.deliveredPrepares |= 1 << attempt; isDuplicate {
		s.duplicateCount++
	}
	m.handlePrepare(s, participant, attempt, joinsGroup)
}

func (m *model) advanceCut(s *state) {
	if shard := &s.participants[0].memory; s.cutPhase == cutUnstarted {
		s.cutPhase, shard.clock = cutAdvanced, max(shard.clock, cutTimestamp)
	} else if s.cutPhase == cutAdvanced {
		m.captureCut(s)
	}
}

func (m *model) deliverMessage(s *state, received message) {
	//exhaustive:enforce
	switch received.kind {
	case kindVote:
		m.handleVote(s, received)
		m.handleVoteAtDeposedLeader(s, received)
	case kindFailure:
		m.handleFailure(s, received)
	case kindCommit:
		m.handleCommit(s, received)
	case kindAbort:
		m.handleAbort(s, received)
	case kindAcknowledgement:
		m.handleAcknowledgement(s, received)
	}
}

// result describes one search. The counts of particular states show that it was not vacuous.
type result struct {
	stateCount, commitCount, partialGroupCount, surplusMemberCount int
	violation                                                      violation
	// trace leads to the violation.
	trace []string
}

func (r *result) countState(s *state) {
	r.stateCount++
	shard := &s.participants[0].durable
	if shard.writes != [maxAttemptCount]write{} {
		r.commitCount++
	}
	for _, commit := range s.commits {
		if slices.ContainsFunc(shard.listHolders(), func(h holder) bool { return h.hasSameGroup(commit.votes[0].address) }) &&
			!slices.ContainsFunc(shard.listHolders(), func(h holder) bool { return h.address == commit.votes[0].address }) {
			r.partialGroupCount++
			break
		}
	}
	if slices.ContainsFunc(shard.listHolders(), func(h holder) bool { return shard.writes[h.attempt].unit != 0 }) {
		r.surplusMemberCount++
	}
}

// searchStates visits every reachable state, up to the first violation. It identifies a state by a 64-bit hash.
func (m *model) searchStates() (r result) {
	const maxDepth = 1000
	seed, visited, stack := maphash.MakeSeed(), map[uint64]struct{}{}, make([]state, maxDepth)
	var visitState func(depth int)
	visitState = func(depth int) {
		current, next := &stack[depth], &stack[depth+1]
		hash := maphash.Comparable(seed, *current)
		if _, isVisited := visited[hash]; isVisited {
			return
		}
		visited[hash] = struct{}{}
		r.countState(current)
		r.violation = m.findViolation(current)
		for index := 0; r.violation == noViolation && index < len(m.actions)+int(current.messageCount); index++ {
			if *next = *current; index < len(m.actions) {
				m.actions[index].run(next)
			} else {
				m.deliverMessage(next, current.messages[index-len(m.actions)])
			}
			if *next != *current {
				visitState(depth + 1)
			}
			if r.violation != noViolation {
				r.trace = append(r.trace, m.describeStep(current, index))
			}
		}
	}
	visitState(0)
	slices.Reverse(r.trace)
	return r
}

func (m *model) describeStep(s *state, index int) string {
	if index < len(m.actions) {
		return m.actions[index].name
	}
	return "delivery: " + s.messages[index-len(m.actions)].String()
}
