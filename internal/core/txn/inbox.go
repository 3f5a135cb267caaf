package txn

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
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
// To the protocol this is a network delay. See journal/cache-misses.md.
type inbox struct {
	// byteCount is the size of the messages, and payloads has those that are decoded later.
	byteCount int
	payloads  []byte
	messages  []inboxMessage
}

// inboxMessage is a message, or one element of a message that has a list.
type inboxMessage struct {
	from wire.Address
	kind wire.Kind
	id   attemptID
	// start and end are the offsets in inbox.payloads of what follows the ID.
	start, end int
	// At most one of these is set. A prepare has its new branch. Otherwise they are hints, which may be
	// stale when the message is handled.
	transaction *transaction
	branch      *branch
}

func (l *leader) queueShardMessage(from wire.Address, payload []byte) {
	count := len(l.inbox.messages)
	if l.inbox.byteCount += len(payload); wire.Kind(payload[0]) != kindPrepare {
		l.inbox.payloads = append(l.inbox.payloads, payload...)
	}
	r := codec.NewReader(payload)
	if l.splitShardMessage(from, &r); r.Finish() != nil {
		l.inbox.messages = slices.Delete(l.inbox.messages, count, len(l.inbox.messages))
		l.counters.MalformedMessages++
	}
	if len(l.inbox.messages) >= maxInboxCount || l.inbox.byteCount >= maxInboxBytes {
		l.handleInbox()
	}
}

// splitShardMessage adds the message that r reads to inbox.messages. Unless it is a prepare, it is at the end of inbox.payloads.
func (l *leader) splitShardMessage(from wire.Address, r *codec.Reader) {
	kind := wire.Kind(r.ReadUint8())
	addMessage := func(kind wire.Kind, id attemptID, body []byte) {
		end := len(l.inbox.payloads) - r.CountRemainingBytes()
		l.inbox.messages = append(l.inbox.messages, inboxMessage{from: from, kind: kind, id: id, start: end - len(body), end: end})
	}
	switch kind {
	case kindPing, kindPong:
		addMessage(kind, attemptID{}, r.ReadRest())
	case kindAbort, kindInquiry:
		id := readShardAttemptID(r, from.GetShard())
		addMessage(kind, id, r.ReadRest())
	case kindPrepare:
		id := readShardAttemptID(r, from.GetShard())
		l.participant.branches.PrefetchSlot(id.getHash())
		l.inbox.messages = append(l.inbox.messages, inboxMessage{from: from, kind: kind, id: id, branch: l.participant.readPrepare(from, id, r)})
	case kindVote:
		for r.HasMore() {
			id := readShardAttemptID(r, l.shard)
			l.coordinator.transactions.PrefetchSlot(id.getHash())
			addMessage(kind, id, r.ReadBytes())
		}
	case kindDecision:
		deliveryID := readShardAttemptID(r, from.GetShard())
		for r.HasMore() {
			id := readShardAttemptID(r, from.GetShard())
			l.participant.branches.PrefetchSlot(id.getHash())
			addMessage(kind, id, r.ReadBytes())
		}
		addMessage(kindDeliveryEnd, deliveryID, nil)
	case kindAcknowledge, kindOffer, kindQuery, kindWound:
		addMessage(kind, readShardAttemptID(r, l.shard), nil)
	default:
		r.Fail()
	}
}

func (l *leader) handleInbox() {
	l.prefetchInbox()
	// A delivery with a malformed decision is not acknowledged.
	hasMalformedDecision := false
	for index := range l.inbox.messages {
		m := &l.inbox.messages[index]
		if m.kind == kindDeliveryEnd && hasMalformedDecision {
			hasMalformedDecision = false
			continue
		}
		r := codec.NewReader(l.inbox.payloads[m.start:m.end])
		if l.handleShardMessage(m, &r); r.Finish() != nil {
			l.counters.MalformedMessages++
			hasMalformedDecision = m.kind == kindDecision
		}
		l.locks.DispatchEvents()
	}
	l.inbox = inbox{messages: pool.ResetSlice(l.inbox.messages), payloads: l.inbox.payloads[:0]}
	if cap(l.inbox.payloads) > 4*maxInboxBytes {
		l.inbox = inbox{}
	}
}

// prefetchInbox follows the pointers of all messages one level at a time.
func (l *leader) prefetchInbox() {
	messages := l.inbox.messages
	for index := range messages {
		switch m := &messages[index]; m.kind {
		case kindVote:
			if m.transaction = l.coordinator.transactions.FindAny(m.id.getHash()); m.transaction != nil {
				prefetch.LoadObject(&m.transaction.voteState)
			}
		case kindDecision:
			if m.branch = l.participant.branches.FindAny(m.id.getHash()); m.branch != nil {
				prefetch.LoadObject(m.branch)
			}
		default:
		}
	}
	for index := range messages {
		switch m := &messages[index]; {
		case m.transaction != nil && m.transaction.pendingVoteCount > 1:
			// Only the last vote needs the rest of the transaction.
			m.transaction = nil
		case m.transaction != nil:
			prefetch.LoadObject(m.transaction)
		case m.branch != nil && m.kind == kindDecision:
			m.branch.locks.PrefetchClaims()
			m.branch.locks.PrefetchEntries()
		}
	}
	for index := range messages {
		if t := messages[index].transaction; t != nil {
			t.locks.PrefetchClaims()
			prefetch.LoadSlice(t.payload[:min(len(t.payload), maxPooledBytes)])
		}
	}
	for index := range messages {
		if t := messages[index].transaction; t != nil {
			t.locks.PrefetchEntries()
		}
	}
}
