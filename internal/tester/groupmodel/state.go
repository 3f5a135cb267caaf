package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	participantCount = 2
	maxAttemptCount  = 3
	maxHolderCount   = 6
	maxMessageCount  = 32
	// cutTimestamp is above every timestamp that a shard takes before it has heard of the cut.
	cutTimestamp = 32
)

// scenario bounds one search. Each attempt claims one unit of one row on each of its participants. An addition to a
// counter is the special case in which nobody looks at the selection.
type scenario struct {
	name     string
	attempts []attemptPlan
	// unitCount is the size of every row.
	unitCount uint8
	// maxDuplicateCount bounds the repeated deliveries of prepares. Every other message may be delivered any number of times.
	maxDuplicateCount, maxLeaderChangeCount uint8
	// With hasBranches, a participant may turn any prepare into an ordinary branch.
	hasBranches bool
	// With hasAborts, the coordinator may abort any undecided attempt, as after a timeout or a wound.
	hasAborts bool
	// With these, participant 0 takes a cut, and locks one of its rows exclusively.
	hasCut, hasExclusiveLock bool
	// isLarge excludes the scenario from the tests.
	isLarge bool
}

type attemptPlan struct {
	// participants has a bit for each.
	participants uint8
	row          uint8
}

func (plan attemptPlan) needsParticipant(participant uint8) bool {
	return plan.participants>>participant&1 != 0
}

// address names a member by the timestamp of its group's vote, and its index in the group. The zero value stands for the
// attempt's ordinary branch.
type address struct{ group, index uint8 }

// openGroup is the group of a member that has no timestamp yet.
const openGroup = math.MaxUint8

func (a address) isMember() bool { return a.group != 0 }

func (a address) hasSameGroup(other address) bool { return a.isMember() && a.group == other.group }

// holder is a member or an ordinary branch. unit is a single bit, or 0 in an unused element.
type holder struct {
	address
	attempt, unit uint8
	// voteTimestamp is 0 while the member's group is open.
	voteTimestamp uint8
}

// write is a commit as one participant has applied it.
type write struct{ timestamp, unit uint8 }

// shardState is what a participant's log holds.
type shardState struct {
	clock uint8
	// holders has its unused elements last.
	holders [maxHolderCount]holder
	writes  [maxAttemptCount]write
	// exclusiveTimestamps has, for each row, that of the last transaction with an exclusive lock.
	exclusiveTimestamps [2]uint8
}

func (s *shardState) listHolders() []holder {
	return s.holders[:slices.Index(s.holders[:], holder{})]
}

func (s *shardState) addHolder(added holder) {
	s.holders[len(s.listHolders())] = added
	slices.SortFunc(s.listHolders(), func(a, b holder) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.index, b.index), cmp.Compare(a.attempt, b.attempt))
	})
}

// removeHolders relies on slices.DeleteFunc to clear the elements that become unused.
func (s *shardState) removeHolders(isSelected func(holder) bool) {
	_ = slices.DeleteFunc(s.listHolders(), isSelected)
}

// participant is a shard whose leader executes ahead of its log. A batch makes memory durable, and a new leader starts from durable.
type participant struct {
	memory, durable shardState
	// initialClock is the clock at the start of this term.
	initialClock, openMemberCount uint8
	// pendingAcknowledgements has a bit for each attempt whose acknowledgement waits for the open batch.
	pendingAcknowledgements uint8
	// deliveredPrepares has a bit for each attempt. It only bounds the search.
	deliveredPrepares uint8
}

// countedVote is the vote that the coordinator has accepted from one participant. unit is 0 until then.
type countedVote struct {
	address
	unit uint8
}

type attemptPhase uint8

const (
	phaseUnstarted attemptPhase = iota
	phasePreparing
	phaseFinished
)

type attempt struct {
	phase attemptPhase
	term  uint8
	votes [participantCount]countedVote
}

// decision is a commit. timestamp is 0 in an unused one.
type decision struct {
	timestamp uint8
	votes     [participantCount]countedVote
}

type coordinator struct {
	term, clock, durableClock uint8
	attempts                  [maxAttemptCount]attempt
	// decisions are in the leader's memory, and durableDecisions in the log.
	decisions, durableDecisions [maxAttemptCount]decision
	// acknowledgements has a bit for each participant of each decision.
	acknowledgements [maxAttemptCount]uint8
}

type messageKind uint8

const (
	kindVote messageKind = iota + 1
	kindFailure
	kindCommit
	kindAbort
	kindAcknowledgement
)

// message is one member's part of a real message. Delivering the parts separately allows more schedules than the real one does.
type message struct {
	kind                 messageKind
	participant, attempt uint8
	address              address
	unit, timestamp      uint8
}

func (m message) getSortKey() uint64 {
	key := uint64(0)
	for _, field := range [...]uint8{uint8(m.kind), m.participant, m.attempt, m.address.group, m.address.index, m.unit, m.timestamp} {
		key = key<<8 | uint64(field)
	}
	return key
}

func (m message) String() string {
	name := [...]string{"", "vote", "failure", "commit", "abort", "acknowledgement"}[m.kind]
	return fmt.Sprintf("%s of attempt %d, participant %d, address %v, unit %d, timestamp %d", name, m.attempt, m.participant, m.address, m.unit, m.timestamp)
}

type cutPhase uint8

const (
	cutUnstarted cutPhase = iota
	cutAdvanced
	cutCaptured
	cutAbandoned
)

// state is comparable, and has no pointer.
type state struct {
	coordinator  coordinator
	participants [participantCount]participant
	// messages is sorted. A message stays in it, so it can be lost, delayed, reordered and duplicated.
	messages     [maxMessageCount]message
	messageCount uint8

	duplicateCount, leaderChangeCount uint8
	cutPhase                          cutPhase
	// cutAttempts has a bit for each attempt whose write is in the cut.
	cutAttempts uint8
	// commits has every decision that has ever been durable, and so may have been answered. The protocol never reads it.
	commits [maxAttemptCount]decision
	// violation is set by an action that gives a wrong answer.
	violation violation
}

func (s *state) sendMessage(sent message) {
	index, exists := slices.BinarySearchFunc(s.messages[:s.messageCount], sent.getSortKey(), func(m message, key uint64) int { return cmp.Compare(m.getSortKey(), key) })
	if !exists {
		s.messageCount++
		copy(s.messages[index+1:s.messageCount], s.messages[index:])
		s.messages[index] = sent
	}
}
