package txn

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// The inbox is handled once it has maxInboxCount messages or maxInboxBytes, and at every Advance.
const (
	maxInboxCount = 48
	maxInboxBytes = 16 << 10
)

// inbox collects messages from other shards, so that the leader can load the objects of all of them
// together. One message needs a chain of four dependent loads, each of which misses the CPU cache.
// To the protocol this is a network delay. It saves 3% of a leader's CPU time at 250,000 purchases a
// second. See journal/cache-misses.md.
type inbox struct {
	payloads []byte
	messages []inboxMessage
}

type inboxMessage struct {
	from wire.Address
	kind wire.Kind
	// end is the offset in inbox.payloads after the message.
	end  int
	hash uint64
	// At most one of these is set. They are hints, which may be stale when the message is handled.
	transaction *transaction
	decision    *decision
	branch      *branch
}

func (l *leader) queueShardMessage(from wire.Address, payload []byte) {
	r := codec.NewReader(payload)
	l.inbox.payloads = append(l.inbox.payloads, payload...)
	m := inboxMessage{from: from, kind: wire.Kind(r.ReadUint8()), end: len(l.inbox.payloads), hash: readAttemptID(&r).getHash()}
	switch m.kind {
	case kindVote:
		l.coordinator.transactions.PrefetchSlot(m.hash)
	case kindAcknowledge:
		l.coordinator.decisions.unacknowledged.PrefetchSlot(m.hash)
	default:
		l.participant.branches.PrefetchSlot(m.hash)
	}
	if l.inbox.messages = append(l.inbox.messages, m); len(l.inbox.messages) == maxInboxCount || m.end >= maxInboxBytes {
		l.handleInbox()
	}
}

func (l *leader) handleInbox() {
	l.prefetchInbox()
	start := 0
	for index := range l.inbox.messages {
		m := &l.inbox.messages[index]
		l.handleShardMessage(m.from, l.inbox.payloads[start:m.end])
		l.locks.DispatchEvents()
		start = m.end
	}
	l.inbox.messages, l.inbox.payloads = l.inbox.messages[:0], l.inbox.payloads[:0]
	if cap(l.inbox.payloads) > 4*maxInboxBytes {
		l.inbox.payloads = nil
	}
}

// prefetchInbox follows the pointers of all messages one level at a time.
func (l *leader) prefetchInbox() {
	messages := l.inbox.messages
	for index := range messages {
		switch m := &messages[index]; m.kind {
		case kindVote:
			m.transaction = l.coordinator.transactions.PrefetchValue(m.hash)
		case kindAcknowledge:
			m.decision = l.coordinator.decisions.unacknowledged.PrefetchValue(m.hash)
		case kindDecision:
			m.branch = l.participant.branches.PrefetchValue(m.hash)
		default:
		}
	}
	for index := range messages {
		switch m := &messages[index]; {
		case m.transaction != nil:
			prefetch.LoadSlice(m.transaction.voters)
			m.transaction.locks.PrefetchClaims()
		case m.decision != nil:
			prefetch.LoadSlice(m.decision.pendingShards)
		case m.branch != nil:
			m.branch.locks.PrefetchClaims()
		}
	}
	for index := range messages {
		switch m := &messages[index]; {
		case m.transaction != nil:
			m.transaction.locks.PrefetchEntries()
		case m.branch != nil:
			m.branch.locks.PrefetchEntries()
		}
	}
}
