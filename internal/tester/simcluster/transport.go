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
	schedule   flow.NodeSchedule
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

func (t *simulatedTransport) GetEpoch() flow.Epoch {
	epoch := t.pace.GetEpoch(t.sender.GetClock())
	// GetProposalTime adds half of Duration to an epoch that does not end.
	epoch.Duration = max(epoch.Duration, t.sender.cluster.config.MinEntryInterval*2/3)
	return epoch
}

// queueInRelay reports whether an arriving message passes through the relay.
func (t *simulatedTransport) queueInRelay(from wire.Address, payload []byte) bool {
	isRelayed := t.sender.cluster.config.WakeInterval > 0 && !from.IsClient() && wire.Kind(payload[0]) >= wire.FirstShardKind
	if isRelayed {
		if len(t.relayed) == 0 {
			t.relayPacer.ScheduleWrite(t.sender.GetClock(), &t.schedule)
		}
		t.relayed = append(t.relayed, Message{From: from, Payload: bytes.Clone(payload)})
	}
	return isRelayed
}

// deliverRelayed passes the messages in the relay to handleMessage if their write is due. wakeTime is
// the last result of getWakeTime.
func (t *simulatedTransport) deliverRelayed(wakeTime time.Duration, handleMessage func(wire.Address, []byte)) {
	now, dueTime := t.sender.GetClock(), t.schedule.WriteTime
	if len(t.relayed) == 0 || now < dueTime {
		return
	}
	if wakeTime == dueTime {
		t.relayPacer.RecordWakeDelay(now, dueTime)
	}
	t.pace.RecordPace(now, t.relayPacer.StartWrite(&t.schedule, 1))
	for _, message := range t.relayed {
		handleMessage(message.From, message.Payload)
		clear(message.Payload)
	}
	t.relayed = nil
}

// getWakeTime returns when a node with the given deadline runs again without new input.
func (t *simulatedTransport) getWakeTime(deadline time.Duration) time.Duration {
	pauseEnd := t.pace.GetPauseEnd(len(t.unflushed) > 0)
	if len(t.unflushed) > 0 {
		deadline = min(deadline, pauseEnd)
	}
	if deadline > t.sender.GetClock() {
		deadline = max(deadline, pauseEnd)
	}
	if len(t.relayed) > 0 {
		deadline = min(deadline, t.schedule.WriteTime)
	}
	return deadline
}
