package replica

import (
	"bytes"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Forwarding sends an entry's messages for other shards one network hop before the leader learns of its commit.
//
// The leader syncs the entry, and then sends the messages to the eager follower in a forward request. That
// request is the leader's acknowledgement of the entry, and is fenced like a follower's. The follower
// sends the messages on once it has synced the entry too, which commits it. Any of this may be lost,
// because the leader still sends the messages when it applies the entry. See journal/forwarded-votes.md.

// requestForwarding sends a forward request for each unapplied entry that the leader has synced since the last call.
func (r *Replica) requestForwarding() {
	l, appliedIndex := r.leadership, r.applier.applied.index
	to := l.appends.eager.replica
	// An entry on the leader and an excluded replica is not committed: the leader could lose its disk,
	// and rejoin on the reply of its partner alone.
	if !r.options.ForwardsVotes || !r.applier.published.isServing || r.exclusion.isFenced(to) {
		return
	}
	for index := max(l.forwardedIndex, appliedIndex) + 1; index <= r.writer.syncedIndex; index++ {
		l.forwardedIndex = index
		request := position{term: r.state.term, index: index}.appendTo(r.sender.beginMessage(kindForwardRequest, to))
		if completed := r.engine.AppendVotes(request, int(index-appliedIndex-1)); len(completed) > len(request) {
			r.sender.sendPayload(to, completed)
		}
	}
}

func (r *Replica) handleForwardRequest(from int, reader *codec.Reader) {
	entry, messages := readPosition(reader), reader.ReadRest()
	if reader.Finish() != nil || !r.hasEntryOfCurrentTerm(entry) {
		return
	}
	deferred := deferredMessage{to: from, receiverIncarnation: r.state.incarnations[from].number, kind: kindForwardRequest, payload: bytes.Clone(messages)}
	if !r.writer.deferUntilSynced(deferred) {
		r.forwardMessages(from, messages)
	}
}

// hasEntryOfCurrentTerm reports whether this replica accepted entry in the entry's term, and is still in that term.
func (r *Replica) hasEntryOfCurrentTerm(entry position) bool {
	return !r.lacksEntry(entry.index) && entry.index >= r.log.baseIndex && entry.term == r.state.term && r.log.getPosition(entry.index) == entry
}

// forwardMessages sends the address and payload pairs in messages on behalf of leader.
func (r *Replica) forwardMessages(leader int, messages []byte) {
	for reader := codec.NewReader(messages); reader.HasMore(); {
		if to, payload := wire.Address(reader.ReadUint()), reader.ReadBytes(); len(payload) > 0 && !to.IsClient() {
			r.counters.ForwardedMessageCount++
			r.sender.buffer = wire.AppendForwarded(r.sender.buffer[:0], leader, payload)
			r.sender.network.Send(to, r.sender.buffer)
		}
	}
}
