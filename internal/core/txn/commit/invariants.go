package commit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// CheckInvariants verifies the lock table, that the phase of each attempt and branch agrees with what it holds, and that the counts equal
// what they count. It is valid between two inputs of a serving leader, and takes time in proportion to the unfinished work.
func (m *Manager) CheckInvariants() error {
	owners := recordOwners{}
	return errors.Join(m.locks.CheckInvariants(m.participant.listReservations()...), m.coordinator.checkInvariants(owners), m.coordinator.decisions.checkInvariants(owners), m.participant.checkInvariants(owners))
}

// recordOwners has the record indexes in use.
type recordOwners map[protocol.RecordIndex]protocol.AttemptID

func (owners recordOwners) addOwner(index protocol.RecordIndex, id protocol.AttemptID) error {
	if other, exists := owners[index]; exists {
		return fmt.Errorf("record index %d belongs to %v and %v, expected one owner", index, other, id)
	}
	owners[index] = id
	return nil
}

func (c *coordinator) checkInvariants(owners recordOwners) error {
	pendingCounts, transactions := map[*lock.Entry]int32{}, c.transactions.Select(nil)
	for _, t := range transactions {
		if t.locks.OutcomeKey != "" && t.phase.awaitsOwnVerdict() {
			pendingCounts[t.locks.GetOutcomeEntry()]++
		}
	}
	for _, t := range transactions {
		if err := errors.Join(t.checkLocks(), t.checkVotes(), t.checkIntent(owners)); err != nil {
			return fmt.Errorf("attempt %v in phase %v: %w", t.id, t.phase, err)
		}
		if t.locks.OutcomeKey == "" {
			continue
		}
		if entry := t.locks.GetOutcomeEntry(); entry.PendingAttemptCount != pendingCounts[entry] {
			return fmt.Errorf("the outcome row of attempt %v counts %d pending attempts, expected %d", t.id, entry.PendingAttemptCount, pendingCounts[entry])
		}
	}
	return nil
}

func (t *transaction) checkLocks() error {
	locks := &t.locks
	var isExpectedState bool
	switch t.phase {
	case phaseFinished:
		return errors.New("it is still in the table")
	case phasePostponed:
		isExpectedState = !locks.IsLoading() && !locks.IsWaiting() && !locks.IsHolding()
	case phaseLoading:
		isExpectedState = locks.IsLoading() != t.cost.isQueued
	case phaseLocking:
		isExpectedState = locks.IsWaiting() && !locks.AwaitsVotes()
	case phaseDeferred:
		isExpectedState = locks.IsWaiting() || locks.IsDeferred() && !locks.IsHolding()
	case phaseDeciding:
		isExpectedState = locks.IsHolding() || t.isRejectedWithoutLocks()
	default:
		isExpectedState = locks.IsHolding() || locks.HasFailed() && locks.OutcomeKey == ""
	}
	switch {
	case !isExpectedState:
		return fmt.Errorf("its lock request has isHolding %t, isWaiting %t and failure %v", locks.IsHolding(), locks.IsWaiting(), locks.Failure.Reason)
	case locks.Purpose != t.purpose || locks.Policy.OnFailure != t.onFailure:
		return fmt.Errorf("its lock request has purpose %d and policy %+v, expected those of the plan %+v", locks.Purpose, locks.Policy, t.attemptPlan)
	case !t.hasIntent() && (t.phase == phaseDeciding) != (t.decisionTimestamp != 0):
		return fmt.Errorf("decisionTimestamp is %d", t.decisionTimestamp)
	case t.phase == phaseDeciding && !t.isReadyToDecide():
		return fmt.Errorf("it lacks its outcome row, a predecessor's decision or %d votes", t.pendingVoteCount)
	}
	return nil
}

func (t *transaction) checkVotes() error {
	pendingCount, hasDeferredVoter := int32(0), false
	for index := range t.voters {
		p := &t.voters[index]
		if p.isPending() {
			pendingCount++
		}
		hasDeferredVoter = hasDeferredVoter || p.state == voterDeferred
		switch {
		case p.state != voterIdle && !t.hasSentPrepares():
			return fmt.Errorf("shard %d has voter state %d before the prepares", p.shard, p.state)
		case p.state == voterIdle && t.hasSentPrepares() && t.needsVote(p):
			return fmt.Errorf("shard %d was not asked for its vote", p.shard)
		case p.hasMember() && (p.state != voterPrepared || !t.allowsMembers):
			return fmt.Errorf("shard %d has voter state %d with the member %+v and the plan %+v", p.shard, p.state, p.getAddress(), t.attemptPlan)
		case t.coordinator.decisions.findDelivery(p.shard, t.id) != nil:
			return fmt.Errorf("shard %d is being sent a decision", p.shard)
		}
	}
	switch {
	case pendingCount != t.pendingVoteCount:
		return fmt.Errorf("pendingVoteCount is %d, expected %d", t.pendingVoteCount, pendingCount)
	case hasDeferredVoter && t.deferral != deferralUsed:
		return fmt.Errorf("a participant has deferred in deferral step %d, so nothing would resume it", t.deferral)
	}
	return nil
}

func (table *decisionTable) checkInvariants(owners recordOwners) error {
	deliveryCounts := map[*decisionGroup]int{}
	for _, d := range slices.Concat(table.unacknowledged...) {
		deliveryCounts[d.group]++
	}
	if len(deliveryCounts) != table.groupCount {
		return fmt.Errorf("groupCount is %d, expected the %d decision groups with unacknowledged deliveries", table.groupCount, len(deliveryCounts))
	}
	for _, d := range slices.Concat(table.unacknowledged...) {
		count, isUnchecked := deliveryCounts[d.group]
		if delete(deliveryCounts, d.group); !isUnchecked {
			continue
		}
		if d.group.unacknowledgedCount != count {
			return fmt.Errorf("the decision group of delivery %v has unacknowledgedCount %d, expected %d", d.id, d.group.unacknowledgedCount, count)
		}
		for _, index := range d.group.recordIndexes {
			if err := owners.addOwner(index, d.id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *participant) checkInvariants(owners recordOwners) error {
	var expected branchBudget
	for _, b := range p.branches.Select(nil) {
		if err := b.checkInvariants(owners); err != nil {
			return fmt.Errorf("branch of attempt %v in phase %v: %w", b.id, b.phase, err)
		}
		counter := expected.selectCounter(b)
		if counter.total += int(b.budgetBytes); b.phase == branchWaiting {
			expected.countWaiter(b, 1)
		} else if b.locks.GetDoubt() != kv.RefusalNone {
			expected.countDoubt(b, 1)
		}
	}
	for _, g := range p.listGroups() {
		if err := p.checkGroup(g, owners); err != nil {
			return fmt.Errorf("group %d of origin %d: %w", g.timestamp, g.origin, err)
		}
		if expected.small.total += int(g.budgetBytes); g.doubt != kv.RefusalNone {
			expected.small.inDoubt += int(g.budgetBytes)
		}
	}
	if actual := &p.budget; actual.small.branchTotals != expected.small.branchTotals || actual.bulk.branchTotals != expected.bulk.branchTotals {
		return fmt.Errorf("the branch budget has %+v and %+v, expected %+v and %+v",
			actual.small.branchTotals, actual.bulk.branchTotals, expected.small.branchTotals, expected.bulk.branchTotals)
	}
	return nil
}

func (b *branch) checkInvariants(owners recordOwners) error {
	locks, clock := &b.locks, b.participant.log.GetClock()
	switch {
	case b.phase == branchFinished || b.phase == branchRestoring:
		return errors.New("it is in the table of a serving leader")
	case locks.IsHolding() != b.isPrepared() || locks.IsWaiting() != (b.phase == branchWaiting):
		return fmt.Errorf("its lock request has isHolding %t and isWaiting %t", locks.IsHolding(), locks.IsWaiting())
	case b.phase == branchWaiting && locks.AwaitsVotes():
		return errors.New("its lock request is deferred, and a participant resumes none")
	case !b.isPrepared():
		return nil
	case b.voteTimestamp > clock:
		return fmt.Errorf("voteTimestamp is %d, expected at most the clock %d", b.voteTimestamp, clock)
	}
	return owners.addOwner(b.recordIndex, b.id)
}

func (p *participant) checkGroup(g *memberGroup, owners recordOwners) error {
	switch {
	case g.undecided == 0 || len(g.members) > protocol.MaxMemberCount || g.undecided>>len(g.members) != 0:
		return fmt.Errorf("it has %d members and the undecided ones %b", len(g.members), g.undecided)
	case g == p.open[g.getShard()].group:
		if !slices.Contains(p.openShards, g.getShard()) || p.log.GetDueTime() > p.Now {
			return errors.New("it is open, and no due batch would close it")
		}
		return nil
	case g.timestamp > p.log.GetClock():
		return fmt.Errorf("its timestamp is above the clock %d", p.log.GetClock())
	case !p.log.IsApplied(g.batch) && !slices.Contains(p.unsentVotes, g.timestamp):
		return fmt.Errorf("its batch %d is not applied, and would send no vote", g.batch)
	}
	return owners.addOwner(g.recordIndex, g.getAttemptID(0))
}

func (p *participant) listReservations() (all []lock.Reservation) {
	for _, g := range p.listGroups() {
		for _, reservations := range g.listUndecided() {
			all = append(all, reservations...)
		}
	}
	return all
}
