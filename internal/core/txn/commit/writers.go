package commit

import (
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// This file answers the questions of readers that take no locks: which undecided attempts could change their result.

// WriterList is a set of prepared branches, and of own attempts, that a request waits for.
type WriterList []protocol.AttemptID

func (p *participant) listWriters(isSelected func(*branch) bool) (writers WriterList) {
	for _, b := range p.branches.Select(func(b *branch) bool { return b.isPrepared() && isSelected(b) }) {
		if mutation.IsActive("scan-ignores-blocks") && b.isBlock() {
			continue
		}
		writers = append(writers, b.id)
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
			writers = append(writers, t.id)
		}
	}
	return writers
}

// AppendRowWriters appends the writers of entry that may still commit at or below timestamp, and recalls the escrow blocks among them.
func (m *Manager) AppendRowWriters(writers WriterList, entry *lock.Entry, timestamp uint64) WriterList {
	for writer := range entry.ListWriters() {
		if b, isBranch := writer.Handler.(*branch); isBranch && b.voteTimestamp <= timestamp && !mutation.IsActive("barrier-read-ignores-prepared-writer") {
			writers = append(writers, b.id)
			b.recallBlock()
		} else if own, isOwn := writer.Handler.(*transaction); isOwn && own.mayCommitBy(timestamp) && !mutation.IsActive("barrier-read-ignores-intent") {
			writers = append(writers, own.id)
		}
	}
	return writers
}

// ListPreparedWriters returns the prepared branches that write a key from startKey up to endKey, and recalls the escrow blocks among them.
func (m *Manager) ListPreparedWriters(startKey, endKey string) WriterList {
	writers := m.participant.listWriters(func(b *branch) bool { return b.findFirstWrite(startKey, endKey) < endKey })
	for _, id := range writers {
		m.participant.findBranch(id).recallBlock()
	}
	return writers
}

// findFirstWrite returns the lowest key from startKey that the branch writes, or endKey if that is lower.
func (b *branch) findFirstWrite(startKey, endKey string) string {
	for index := range b.locks.Steps {
		if step := &b.locks.Steps[index]; step.Kind.IsWrite() && step.Key >= startKey && !mutation.IsActive("scan-ignores-prepared-writer") {
			endKey = min(endKey, step.Key)
		}
	}
	return endKey
}

// ExcludeInDoubtWriters returns the end of the longest range from startKey in which none of writers is in doubt, up to
// endKey. It removes the writers that have no key in that range. writers must be from ListPreparedWriters.
func (m *Manager) ExcludeInDoubtWriters(writers *WriterList, startKey, endKey string) string {
	for _, id := range *writers {
		if b := m.participant.findBranch(id); b != nil && b.locks.GetDoubt() != kv.RefusalNone {
			endKey = b.findFirstWrite(startKey, endKey)
		}
	}
	*writers = slices.DeleteFunc(*writers, func(id protocol.AttemptID) bool {
		b := m.participant.findBranch(id)
		return b == nil || b.findFirstWrite(startKey, endKey) == endKey
	})
	return strings.Clone(endKey)
}

// RemoveFinished shortens writers up to one that has not finished, and returns the refusal that this one causes if it is in doubt.
func (m *Manager) RemoveFinished(writers *WriterList) kv.RefusalReason {
	for ; len(*writers) > 0; *writers = (*writers)[1:] {
		if b := m.participant.findBranch((*writers)[0]); b != nil {
			return b.locks.GetDoubt()
		}
		if m.coordinator.findTransaction((*writers)[0]) != nil {
			break
		}
	}
	return kv.RefusalNone
}

// AreAbortsDurable reports whether the abort of every prepared branch so far is applied.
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
