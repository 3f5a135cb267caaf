package simcluster

import (
	"bytes"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// minStepInterval separates two steps of a process that asks to be advanced at once.
const minStepInterval = 10 * time.Microsecond

// Handler is the code of a process. session.Session implements it.
type Handler interface {
	HandleMessage(from wire.Address, payload []byte)
	HandleDisconnect(peer wire.Address)
	// Advance returns the time, on the process's clock, at which it must be called again.
	Advance() (next time.Duration)
}

// process schedules the code of a node or a client. It passes input to the handler as it
// arrives, advances the handler after up to Config.MaxStepDelay, and then sends the handler's messages.
type process struct {
	// Address is the process's address on the network.
	Address wire.Address
	cluster *Cluster
	// handler is nil while the process is stopped.
	handler Handler
	// isConnectionRefused is true if the machine of a stopped process is up.
	isConnectionRefused bool
	// clockOrigin is the cluster's time at which the process's clock read 0.
	clockOrigin  time.Duration
	isPaused     bool
	pausedInputs []func()
	outbox       []*Message
	// dueTime is when the handler must advance, and timerTime that of the earliest timer event.
	dueTime, timerTime time.Duration
	timerAction        func()
	// payloadBuffer holds the payload during HandleMessage, and is overwritten afterwards to expose a
	// handler that retains it.
	payloadBuffer []byte
}

func (p *process) startHandler(handler Handler) {
	p.handler, p.timerTime, p.dueTime, p.timerAction = handler, never, never, p.handleTimer
	p.Wake()
}

func (p *process) stopHandler(isConnectionRefused bool) {
	p.handler, p.isConnectionRefused, p.isPaused, p.pausedInputs, p.outbox = nil, isConnectionRefused, false, nil, nil
	if !isConnectionRefused {
		return
	}
	for _, node := range p.cluster.nodes {
		if node.Address != p.Address {
			p.cluster.reportDisconnect(node.Address, p.Address)
		}
	}
	if !p.Address.IsClient() {
		for _, client := range p.cluster.clients {
			p.cluster.reportDisconnect(client.Address, p.Address)
		}
	}
}

// IsRunning reports whether the process has started and not stopped. It may be paused.
func (p *process) IsRunning() bool { return p.handler != nil }

// GetClock returns the time on the process's monotonic clock.
func (p *process) GetClock() time.Duration { return p.cluster.now - p.clockOrigin }

// JumpClock moves the process's clock forward.
func (p *process) JumpClock(offset time.Duration) {
	p.cluster.hasClockJump = true
	p.cluster.Logf("%v clock jumps by %v", p.Address, offset)
	p.clockOrigin -= offset
	p.Wake()
}

// Send implements wire.Sender.
func (p *process) Send(to wire.Address, payload []byte) {
	p.outbox = append(p.outbox, p.newMessage(to, payload))
}

// newMessage fails the run for a payload that the real transport would drop at every attempt.
func (p *process) newMessage(to wire.Address, payload []byte) *Message {
	if len(payload) == 0 || len(payload) > wire.MaxMessageBytes {
		p.cluster.Fail(fmt.Errorf("%v sent %v a message of %d bytes, expected 1 to %d", p.Address, to, len(payload), wire.MaxMessageBytes))
	}
	return &Message{From: p.Address, To: to, Payload: bytes.Clone(payload), cluster: p.cluster, sendTime: p.cluster.now}
}

// Pause stops a running process from handling input, which queues until Resume.
func (p *process) Pause() {
	p.cluster.Logf("%v pauses", p.Address)
	p.isPaused = p.IsRunning()
}

// PauseAfterMessage delivers message at once, and pauses within the step that handles it.
func (p *process) PauseAfterMessage(message *Message) {
	p.receiveMessage(message)
	p.Pause()
}

// Resume ends a pause.
func (p *process) Resume() {
	if !p.isPaused {
		return
	}
	p.cluster.Logf("%v resumes", p.Address)
	pausedInputs := p.pausedInputs
	p.isPaused, p.pausedInputs = false, nil
	for _, input := range pausedInputs {
		input()
	}
	p.Wake()
}

// Wake schedules a step. Call it after calling the process's code directly.
func (p *process) Wake() {
	if p.IsRunning() && p.dueTime > p.cluster.now+p.cluster.config.MaxStepDelay {
		p.setDueTime(p.cluster.now + p.cluster.drawDuration(p.cluster.config.MaxStepDelay))
	}
}

func (p *process) receiveInput(input func()) {
	switch {
	case p.isPaused:
		p.pausedInputs = append(p.pausedInputs, input)
	case p.IsRunning():
		input()
		p.Wake()
	}
}

func (p *process) receiveMessage(message *Message) {
	if p.isPaused {
		p.pausedInputs = append(p.pausedInputs, func() { p.receiveMessage(message) })
		return
	}
	p.payloadBuffer = append(p.payloadBuffer[:0], message.Payload...)
	p.handler.HandleMessage(message.From, p.payloadBuffer)
	clear(p.payloadBuffer)
	p.Wake()
}

func (p *process) setDueTime(dueTime time.Duration) {
	p.dueTime = dueTime
	if dueTime < p.timerTime {
		p.timerTime = dueTime
		p.cluster.events.pushEvent(event{time: dueTime, action: p.timerAction})
	}
}

// handleTimer advances the handler only when it is due, so that a missed deadline has an effect.
func (p *process) handleTimer() {
	now := p.cluster.now
	if now != p.timerTime {
		return
	}
	p.timerTime = never
	switch {
	case !p.IsRunning() || p.isPaused:
		p.dueTime = never
	case now < p.dueTime:
		p.setDueTime(p.dueTime)
	default:
		p.runStep()
	}
}

func (p *process) runStep() {
	p.dueTime = never
	if next := p.handler.Advance(); next < never/2 {
		p.setDueTime(min(p.dueTime, max(next+p.clockOrigin, p.cluster.now+minStepInterval)))
	}
	for index := 0; index < len(p.outbox); index++ { //nolint:intrange // A rule may stop the process, which empties the outbox.
		p.cluster.transmitMessage(p.outbox[index])
	}
	p.outbox = p.outbox[:0]
}

// Client is a process outside the cluster.
type Client struct {
	process
	// Role is what the nodes authorize the client for. It is wire.RoleAdmin at first.
	Role wire.Role
}

// AddClient starts a client. newHandler may use the client's Send and GetClock.
func (c *Cluster) AddClient(newHandler func(*Client) Handler) *Client {
	client := &Client{process{Address: wire.FirstClientAddress + wire.Address(len(c.clients)), cluster: c}, wire.RoleAdmin}
	c.clients = append(c.clients, client)
	client.startHandler(newHandler(client))
	return client
}

// Stop ends the client. Unless isSilent, the nodes see its connections close.
func (c *Client) Stop(isSilent bool) {
	c.cluster.Logf("%v stops", c.Address)
	c.stopHandler(!isSilent)
}
