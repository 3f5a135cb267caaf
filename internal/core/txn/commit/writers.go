package commit

import (
	"math"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// This file answers the questions of readers that take no locks: which undecided attempts could change their result.

// WriterList is a set of prepared branches, members and own attempts that a request waits for.
type WriterList []writer

// writer has an address if it is a member.
type writer struct {
	id      protocol.AttemptID
	address protocol.MemberAddress
}

// AppendAttempts appends the ID of each writer.
func (writers *WriterList) AppendAttempts(ids []protocol.AttemptID) []protocol.AttemptID {
	for _, w := range *writers {
		ids = append(ids, w.id)
	}
	return ids
}

// RemoveAttempts removes the writers with one of ids.
func (writers *WriterList) RemoveAttempts(ids []protocol.AttemptID) {
	*writers = slices.DeleteFunc(*writers, func(w writer) bool { return slices.Contains(ids, w.id) })
}

// CommitsOnlyAbove reports whether this leader runs the attempt, and no leader can commit it at or below timestamp, which
// the clock must have reached. An attempt that it does not run may have committed.
func (m *Manager) CommitsOnlyAbove(id protocol.AttemptID, timestamp uint64) bool {
	if t := m.coordinator.findTransaction(id); t != nil {
		return !t.mayCommitBy(timestamp) || mutation.IsActive("running-attempt-commits-above-the-clock")
	}
	return mutation.IsActive("decided-attempt-commits-above-the-clock")
}

func (p *participant) listWriters(isSelected func(*branch) bool) (writers WriterList) {
	for _, b := range p.branches.Select(func(b *branch) bool { return b.isPrepared() && isSelected(b) }) {
		writers = append(writers, writer{id: b.id})
	}
	return writers
}

// ListWritersUpTo returns the attempts that may still commit at or below timestamp.
func (m *Manager) ListWritersUpTo(timestamp uint64) WriterList {
	writers := m.participant.listWriters(func(b *branch) bool {
		return b.voteTimestamp <= timestamp && !mutation.IsActive("cut-ignores-prepared-writer")
	})
	for _, t := range m.coordinator.transactions.Select(func(t *transaction) bool { return t.mayCommitBy(timestamp) }) {
		if !mutation.IsActive("cut-ignores-intent") {
			writers = append(writers, writer{id: t.id})
		}
	}
	return m.participant.appendMemberWriters(writers, timestamp, func(*lock.Entry) bool { return !mutation.IsActive("cut-ignores-members") })
}

// ListRowWriters returns the writers of entries that may still commit at or below timestamp.
// Each entry must have a lock.Entry.BarrierReadCount.
func (m *Manager) ListRowWriters(entries []*lock.Entry, timestamp uint64) (writers WriterList) {
	for _, entry := range entries {
		writers = appendRequestWriters(writers, entry, timestamp)
	}
	return m.participant.appendRowMembers(writers, entries, timestamp)
}

func appendRequestWriters(writers WriterList, entry *lock.Entry, timestamp uint64) WriterList {
	for request := range entry.ListWriters() {
		if b, isBranch := request.Handler.(*branch); isBranch && b.voteTimestamp <= timestamp && !mutation.IsActive("barrier-read-ignores-prepared-writer") {
			writers = append(writers, writer{id: b.id})
		} else if own, isOwn := request.Handler.(*transaction); isOwn && own.mayCommitBy(timestamp) && !mutation.IsActive("barrier-read-ignores-intent") {
			writers = append(writers, writer{id: own.id})
		}
	}
	return writers
}

// ListPreparedWriters returns the prepared branches and members that write a key from startKey up to endKey.
func (m *Manager) ListPreparedWriters(startKey, endKey string) WriterList {
	writers := m.participant.listWriters(func(b *branch) bool { return b.findWrites(startKey, endKey).hasKeys })
	return m.participant.appendMemberWriters(writers, math.MaxUint64, func(entry *lock.Entry) bool {
		return entry.Key >= startKey && entry.Key < endKey && !mutation.IsActive("scan-ignores-members")
	})
}

// keySpan has the lowest and the highest of a set of keys.
type keySpan struct {
	firstKey, lastKey string
	hasKeys           bool
}

// addKeyInRange ignores a key below startKey, or from endKey.
func (s *keySpan) addKeyInRange(key, startKey, endKey string) {
	switch {
	case key < startKey || key >= endKey:
	case s.hasKeys:
		s.firstKey, s.lastKey = min(s.firstKey, key), max(s.lastKey, key)
	default:
		*s = keySpan{firstKey: key, lastKey: key, hasKeys: true}
	}
}

// inspectWriter returns the doubt of a branch or member, and the span of the keys from startKey up to endKey that it writes.
func (p *participant) inspectWriter(w writer, startKey, endKey string) (kv.RefusalReason, keySpan) {
	if w.address.Group == 0 {
		if b := p.findBranch(w.id); b != nil {
			return b.locks.GetDoubt(), b.findWrites(startKey, endKey)
		}
	} else if g := p.findMember(w.address); g != nil {
		return g.doubt, g.findWrites(int(w.address.Index), startKey, endKey)
	}
	return kv.RefusalNone, keySpan{}
}

// findWrites returns the span of the keys from startKey up to endKey that the branch writes.
func (b *branch) findWrites(startKey, endKey string) (span keySpan) {
	for index := range b.locks.Steps {
		if step := &b.locks.Steps[index]; step.Kind.IsWrite() && !mutation.IsActive("scan-ignores-prepared-writer") {
			span.addKeyInRange(step.Key, startKey, endKey)
		}
	}
	return span
}

// ExcludeInDoubtWriters shortens the range from startKey up to endKey until none of writers is in doubt in it. It lowers the end, or
// raises the start if isReverse. It removes the writers that have no key in the result. writers must be from ListPreparedWriters.
func (m *Manager) ExcludeInDoubtWriters(writers *WriterList, startKey, endKey string, isReverse bool) (newStartKey, newEndKey string) {
	for _, w := range *writers {
		switch doubt, span := m.participant.inspectWriter(w, startKey, endKey); {
		case doubt == kv.RefusalNone || !span.hasKeys:
		case isReverse:
			startKey = span.lastKey + "\x00"
		default:
			endKey = strings.Clone(span.firstKey)
		}
	}
	*writers = slices.DeleteFunc(*writers, func(w writer) bool {
		_, span := m.participant.inspectWriter(w, startKey, endKey)
		return !span.hasKeys
	})
	return startKey, endKey
}

// RemoveFinished shortens writers up to one that has not finished, and returns the refusal that this one causes if it is in doubt.
func (m *Manager) RemoveFinished(writers *WriterList) kv.RefusalReason {
	for ; len(*writers) > 0; *writers = (*writers)[1:] {
		if w := (*writers)[0]; w.address.Group != 0 {
			if g := m.participant.findMember(w.address); g != nil {
				return g.doubt
			}
		} else if b := m.participant.findBranch(w.id); b != nil {
			return b.locks.GetDoubt()
		} else if m.coordinator.findTransaction(w.id) != nil {
			break
		}
	}
	return kv.RefusalNone
}

// AreAbortsDurable reports whether the abort of every prepared branch and member so far is applied.
func (m *Manager) AreAbortsDurable() bool { return m.log.IsApplied(m.participant.lastAbortBatch) }

// ResumeDecision continues an attempt that the DecisionGate has deferred. It does nothing if that has been aborted.
func (m *Manager) ResumeDecision(id protocol.AttemptID) {
	if t := m.coordinator.findTransaction(id); t != nil && !t.isSuspended() {
		t.decideIfReady()
		m.locks.DispatchEvents()
	}
}

func (t *transaction) mayCommitBy(timestamp uint64) bool {
	return t.hasIntent() && t.intent.ownVote <= timestamp ||
		t.decisionTimestamp != 0 && t.decisionTimestamp <= timestamp && !mutation.IsActive("barrier-read-ignores-deferred-decision")
}
