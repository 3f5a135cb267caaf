package simcluster

import (
	"bytes"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// simulatedTransport implements eventloop.Transport. A flush moves messages to the outbox of sender.
type simulatedTransport struct {
	sender    *process
	unflushed []*Message
	pace      flow.NodePace
	// relayPacer belongs to a relay that serves only this node, and relayed has the messages that wait in that relay.
	relayPacer flow.Pacer
	relayed    []Message
}

func (t *simulatedTransport) Send(to wire.Address, payload []byte) {
	t.unflushed = append(t.unflushed, t.sender.newMessage(to, payload))
}

// GetUnsentBytes returns 0, because a simulated connection accepts every message.
func (*simulatedTransport) GetUnsentBytes(wire.Address) int { return 0 }

func (t *simulatedTransport) GetRole(client wire.Address) wire.Role {
	return t.sender.cluster.clients[client-wire.FirstClientAddress].Role
}

func (*simulatedTransport) GetClientName(client wire.Address) string { return client.String() }

func (t *simulatedTransport) Flush() {
	t.pace.EndPause()
	t.FlushPaced()
}

func (t *simulatedTransport) FlushPaced() {
	now := t.sender.GetClock()
	mayFlushClients := t.pace.MayFlushClients(now)
	t.unflushed = slices.DeleteFunc(t.unflushed, func(message *Message) bool {
		if message.To.IsClient() {
			if !mayFlushClients {
				return false
			}
			t.pace.RecordClientFlush(now)
		}
		t.sender.outbox = append(t.sender.outbox, message)
		return true
	})
}

func (t *simulatedTransport) GetEntryInterval() time.Duration {
	return max(t.pace.GetEntryInterval(t.sender.GetClock()), t.sender.cluster.config.MinEntryInterval)
}

// queueInRelay reports whether an arriving message passes through the relay.
func (t *simulatedTransport) queueInRelay(from wire.Address, payload []byte) bool {
	isRelayed := t.sender.cluster.config.WakeInterval > 0 && !from.IsClient() && wire.Kind(payload[0]) >= wire.FirstShardKind
	if isRelayed {
		t.relayed = append(t.relayed, Message{From: from, Payload: bytes.Clone(payload)})
	}
	return isRelayed
}

// deliverRelayed passes the messages in the relay to handleMessage if their write is due. wakeTime is
// the last result of getWakeTime.
func (t *simulatedTransport) deliverRelayed(wakeTime time.Duration, handleMessage func(wire.Address, []byte)) {
	now, dueTime := t.sender.GetClock(), t.relayPacer.GetNextTime(flow.LocalNodes)
	if len(t.relayed) == 0 || now < dueTime {
		return
	}
	if wakeTime == dueTime {
		t.relayPacer.RecordWakeDelay(now - dueTime)
	}
	t.relayPacer.RecordWrites(now, flow.LocalNodes, 1)
	t.pace.RecordPace(now, t.relayPacer.GetPace())
	for _, message := range t.relayed {
		handleMessage(message.From, message.Payload)
		clear(message.Payload)
	}
	t.relayed = nil
}

// getWakeTime returns when a node with the given deadline runs again without new input.
func (t *simulatedTransport) getWakeTime(deadline time.Duration) time.Duration {
	if len(t.unflushed) > 0 {
		deadline = min(deadline, t.pace.GetPauseEnd())
	}
	if deadline > t.sender.GetClock() {
		deadline = max(deadline, t.pace.GetPauseEnd())
	}
	if len(t.relayed) > 0 {
		deadline = min(deadline, t.relayPacer.GetNextTime(flow.LocalNodes))
	}
	return deadline
}
