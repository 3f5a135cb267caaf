package commit

import (
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// prefetcher loads the memory that a leader is about to use, which is rarely in the CPU cache. It affects only the speed.
type prefetcher struct {
	prefetch.Batch
	// keys are those of the inbox's prepares, and hashes are from lock.Table.PrefetchKey.
	keys   []string
	hashes []uint64
	// hasLoadedShards is true from prefetchShards until the end of the iteration.
	hasLoadedShards bool
	// These are scratch memory.
	rowKeys      []string
	groups       []*memberGroup
	transactions []*transaction
}

// prefetchKey makes prefetchInbox load the entry or the row of a prepare's key.
func (s *services) prefetchKey(key string) {
	p := s.prefetcher
	p.keys, p.hashes = append(p.keys, key), append(p.hashes, s.locks.PrefetchKey(&p.Batch, key))
}

const typicalOperationCount, typicalPayloadBytes = 5, 256

// prefetchStart loads what the first attempt of a new transaction needs, and the buffers of the next transaction. That
// gives them to the request after it.
func (t *transaction) prefetchStart() {
	if next := t.coordinator.pool.PeekNext(); next != nil {
		next.prefetchBuffers()
	}
	t.prefetchOwnKeys()
}

// PrefetchMemory implements admission.Candidate. Each position in the queue follows one more level of pointers.
func (t *transaction) PrefetchMemory(aheadCount int) {
	switch aheadCount {
	case admission.PrefetchedCount - 1:
		prefetch.LoadObject(t)
	case 0:
		t.prefetchOwnKeys()
	default:
		t.prefetchBuffers()
	}
}

func (t *transaction) prefetchBuffers() {
	prefetch.LoadSpareCapacity(t.payload[:0], typicalPayloadBytes)
	prefetch.LoadSpareCapacity(t.operations[:0], typicalOperationCount)
	prefetch.LoadSpareCapacity(t.keyShards[:0], 1)
}

func (t *transaction) prefetchOwnKeys() {
	c := t.coordinator
	p, batch := c.prefetcher, &c.prefetcher.Batch
	c.locks.PrefetchKey(batch, t.outcomeKey)
	for index := range t.operations[:min(len(t.operations), 2*typicalOperationCount)] {
		if t.keyShards[index] == c.Shard {
			c.locks.PrefetchKey(batch, t.operations[index].Key)
		}
	}
	c.transactions.PrefetchSlot(batch, protocol.NewAttemptID(c.Shard, c.Term, c.lastSequence+1).GetHash())
	t.locks.PrefetchClaims()
	batch.Flush()
	p.rowKeys = append(p.rowKeys[:0], t.outcomeKey)
	c.rows.PrefetchRows(p.rowKeys)
}

// prefetchShards loads the state for all other shards, once in an iteration with a full inbox. That uses most of it.
func (m *Manager) prefetchShards() {
	const maxShardCount, typicalListBytes, typicalCommitCount = 128, 128, 4
	p, c := m.prefetcher, &m.coordinator
	if p.hasLoadedShards || len(c.lists) > maxShardCount {
		return
	}
	p.hasLoadedShards = true
	m.peers.PrefetchPeers()
	prefetch.LoadSlice(c.lists)
	prefetch.LoadSlice(m.participant.open)
	prefetch.LoadSlice(c.decisions.memberCommits)
	prefetch.LoadSlice(c.decisions.unacknowledged)
	for shard := range c.lists {
		prefetch.LoadSpareCapacity(c.lists[shard].prepares, typicalListBytes)
		prefetch.LoadSpareCapacity(c.decisions.memberCommits[shard], typicalCommitCount)
		prefetch.LoadSlice(c.decisions.unacknowledged[shard])
		m.participant.open[shard].record.PrefetchBuffers()
	}
}

// prefetchInbox follows the pointers of all messages one level at a time. The splitting of the messages has added their slots.
func (m *Manager) prefetchInbox() {
	p := m.prefetcher
	p.Flush()
	m.prefetchTargets()
	m.rows.PrefetchRows(p.rowKeys)
	p.transactions = p.transactions[:0]
	for index := range m.inbox.messages {
		switch message := &m.inbox.messages[index]; {
		// Only the last vote needs the rest of the transaction.
		case message.transaction != nil && message.transaction.pendingVoteCount <= 1:
			prefetch.LoadObject(message.transaction)
			p.transactions = append(p.transactions, message.transaction)
		case message.branch != nil && message.kind == protocol.KindDecision:
			message.branch.locks.PrefetchClaims()
			message.branch.locks.PrefetchEntries()
		}
	}
	for _, g := range p.groups {
		prefetch.LoadSlice(g.members)
		prefetch.LoadSlice(g.reservations)
	}
	for _, t := range p.transactions {
		t.locks.PrefetchClaims()
		prefetch.LoadSlice(t.payload[:min(len(t.payload), env.MaxPooledBytes)])
	}
	for _, g := range p.groups {
		for _, reservations := range g.listUndecided() {
			prefetch.LoadObject(reservations[0].GetEntry())
		}
	}
	for _, t := range p.transactions {
		t.locks.PrefetchEntries()
	}
	for _, t := range p.transactions {
		t.locks.PrefetchValues()
	}
	p.rowKeys, p.transactions = pool.ResetSlice(p.rowKeys), pool.ResetSlice(p.transactions)
}

// prefetchTargets loads the transactions, branches, groups and entries that the messages name, and lists the keys without an entry in rowKeys.
func (m *Manager) prefetchTargets() {
	p := m.prefetcher
	p.rowKeys, p.groups = p.rowKeys[:0], p.groups[:0]
	for index, key := range p.keys {
		if !m.locks.PrefetchEntry(p.hashes[index]) {
			p.rowKeys = append(p.rowKeys, key)
		}
	}
	p.keys, p.hashes = pool.ResetSlice(p.keys), p.hashes[:0]
	for index := range m.inbox.messages {
		switch message := &m.inbox.messages[index]; message.kind {
		case protocol.KindVote, protocol.KindGroupVote:
			if message.transaction = m.coordinator.transactions.FindAny(message.id.GetHash()); message.transaction != nil {
				prefetch.LoadObject(&message.transaction.voteState)
			}
		case protocol.KindDecision:
			if message.branch = m.participant.branches.FindAny(message.id.GetHash()); message.branch != nil {
				prefetch.LoadObject(message.branch)
			}
		default:
		}
	}
	previous := uint64(0)
	for _, commit := range m.inbox.members.commits {
		if commit.Group == previous {
			continue
		}
		previous = commit.Group
		if g := m.participant.groups.FindAny(hashGroup(commit.Group)); g != nil {
			prefetch.LoadObject(g)
			p.groups = append(p.groups, g)
		}
	}
}
