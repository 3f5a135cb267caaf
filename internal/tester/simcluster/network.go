package simcluster

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/forward"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Message is a message on the simulated network.
type Message struct {
	From, To wire.Address
	Payload  []byte
	cluster  *Cluster
	sendTime time.Duration
}

// GetName returns the name from replica.DescribeMessage or Config.NameMessage.
func (m *Message) GetName() string {
	if wire.Kind(m.Payload[0]) < wire.FirstShardKind {
		return replica.DescribeMessage(m.Payload).Name
	}
	payload := forward.PeekMessage(m.Payload)
	if wire.Kind(payload[0]).IsForwarding() {
		return "forwarding"
	}
	if m.cluster.config.NameMessage == nil {
		return "unnamed"
	}
	return m.cluster.config.NameMessage(payload)
}

// mayBeDuplicated is false for the messages of clients, also forwarded ones. A client relies on at-most-once
// delivery to know that a refused request had no effect.
func (m *Message) mayBeDuplicated() bool {
	return !m.From.IsClient() && !m.To.IsClient() && wire.Kind(m.Payload[0]) != wire.KindClientEnvelope
}

// Noise is the probability of each random fault of a message. Without it, links deliver in order.
type Noise struct {
	Loss float64
	// Duplication spares the messages of clients.
	Duplication float64
	// Delay takes a message out of order, by up to MaxDelay. So does Duplication for the copy.
	Delay    float64
	MaxDelay time.Duration
	// Disconnection loses the message and reports a broken connection to both ends.
	Disconnection float64
}

type link struct{ from, to wire.Address }

// Filter selects messages.
type Filter func(*Message) bool

// MatchFrom selects the messages of the given senders.
func MatchFrom(senders ...wire.Address) Filter {
	return func(m *Message) bool { return slices.Contains(senders, m.From) }
}

// MatchTo selects the messages for the given receivers.
func MatchTo(receivers ...wire.Address) Filter {
	return func(m *Message) bool { return slices.Contains(receivers, m.To) }
}

// MatchName selects the messages for which Message.GetName is one of names.
func MatchName(names ...string) Filter {
	return func(m *Message) bool { return slices.Contains(names, m.GetName()) }
}

// MatchBetween selects the messages between the two sides, in both directions.
func MatchBetween(left, right []wire.Address) Filter {
	return func(m *Message) bool {
		return slices.Contains(left, m.From) && slices.Contains(right, m.To) || slices.Contains(right, m.From) && slices.Contains(left, m.To)
	}
}

// Rule intercepts the messages that pass all its filters, as they are sent. Rules apply in the
// order of their creation.
type Rule struct {
	// Messages has what a rule of DeferMessages or ObserveMessages has intercepted.
	Messages []*Message
	cluster  *Cluster
	filters  []Filter
	// intercept reports whether the message continues.
	intercept func(*Message) bool
}

func (c *Cluster) addRule(filters []Filter, intercept func(*Rule, *Message) bool) *Rule {
	rule := &Rule{cluster: c, filters: filters}
	rule.intercept = func(m *Message) bool { return intercept(rule, m) }
	c.rules = append(c.rules, rule)
	return rule
}

// DropMessages loses messages.
func (c *Cluster) DropMessages(filters ...Filter) *Rule {
	return c.addRule(filters, func(*Rule, *Message) bool { return false })
}

// DeferMessages keeps messages in Rule.Messages, for Rule.Release or Cluster.Deliver.
func (c *Cluster) DeferMessages(filters ...Filter) *Rule {
	return c.addRule(filters, func(rule *Rule, m *Message) bool {
		rule.Messages = append(rule.Messages, m)
		return false
	})
}

// DelayMessages delivers messages after delay instead of the network's latency, and without noise.
func (c *Cluster) DelayMessages(delay time.Duration, filters ...Filter) *Rule {
	return c.addRule(filters, func(_ *Rule, m *Message) bool {
		c.lastDelayedArrival = max(c.lastDelayedArrival, c.now+delay)
		c.events.pushEvent(event{time: c.now + delay, message: m})
		return false
	})
}

// ObserveMessages records messages in Rule.Messages, and lets them pass.
func (c *Cluster) ObserveMessages(filters ...Filter) *Rule {
	return c.addRule(filters, func(rule *Rule, m *Message) bool {
		rule.Messages = append(rule.Messages, m)
		return true
	})
}

// AddTrigger calls action for the next message, which continues if action returns true. If action
// stops the sender, the rest of that step's messages are lost.
func (c *Cluster) AddTrigger(action func(*Message) bool, filters ...Filter) *Rule {
	return c.addRule(filters, func(rule *Rule, m *Message) bool {
		rule.Remove()
		return action(m)
	})
}

// IsolateNodes loses all messages between the given addresses and the others, clients included.
func (c *Cluster) IsolateNodes(side ...wire.Address) *Rule {
	return c.DropMessages(func(m *Message) bool { return slices.Contains(side, m.From) != slices.Contains(side, m.To) })
}

// Remove ends the rule. Deferred messages stay in Messages.
func (r *Rule) Remove() {
	// A new slice keeps an iteration in progress valid.
	r.cluster.rules = slices.DeleteFunc(slices.Clone(r.cluster.rules), func(other *Rule) bool { return other == r })
}

// Release ends the rule and delivers its Messages in order. After Observe they are duplicates.
func (r *Rule) Release() {
	r.Remove()
	for _, message := range r.Messages {
		r.cluster.DeliverMessage(message)
	}
	r.Messages = nil
}

func (r *Rule) isMatch(message *Message) bool {
	for _, filter := range r.filters {
		if !filter(message) {
			return false
		}
	}
	return true
}

// transmitMessage applies the rules and the noise to a message that a process has sent.
func (c *Cluster) transmitMessage(message *Message) {
	var scratch [24]byte
	_, _ = c.traceDigest.Write(codec.AppendFixed(codec.AppendFixed(scratch[:0], uint64(c.now)), uint64(message.From)<<32|uint64(message.To)))
	_, _ = c.traceDigest.Write(message.Payload)
	for _, rule := range c.rules {
		if rule.isMatch(message) && !rule.intercept(message) {
			c.traceMessage("intercepted", message)
			return
		}
	}
	arrivalTime := c.now + c.drawLatency(c.config.NetworkLatency) + c.getExtraDelay(message)
	if c.Noise != (Noise{}) && !c.applyNoise(message, arrivalTime) {
		return
	}
	key := link{message.From, message.To}
	arrivalTime = max(arrivalTime+c.reserveBandwidth(message), c.arrivalTimes[key])
	c.arrivalTimes[key] = arrivalTime
	c.events.pushEvent(event{time: arrivalTime, message: message})
}

// applyNoise reports whether the message is also delivered in order.
func (c *Cluster) applyNoise(message *Message, arrivalTime time.Duration) bool {
	noise, draw := &c.Noise, c.random.Float64()
	isDelayed := draw < noise.Delay
	isDuplicated := !isDelayed && draw < noise.Delay+noise.Duplication && message.mayBeDuplicated()
	switch {
	case isDelayed || isDuplicated:
		// Every order of magnitude of delay is likely.
		arrivalTime += c.drawDuration(noise.MaxDelay >> c.random.IntN(8))
		c.lastDelayedArrival = max(c.lastDelayedArrival, arrivalTime)
		c.events.pushEvent(event{time: arrivalTime, message: message})
		return isDuplicated
	case draw > 1-noise.Disconnection:
		c.reportDisconnect(message.From, message.To)
		c.reportDisconnect(message.To, message.From)
	case draw <= 1-noise.Disconnection-noise.Loss:
		return true
	}
	c.traceMessage("lost", message)
	return false
}

// AwaitDelayedMessages runs until the messages that Noise or Delay has delayed so far have arrived.
func (c *Cluster) AwaitDelayedMessages() { c.RunFor(max(c.lastDelayedArrival-c.now, 0)) }

// DeliverMessage passes message to its receiver now, without applying rules.
func (c *Cluster) DeliverMessage(message *Message) {
	if c.isForDeletedGroup(message) {
		return
	}
	receiver := c.getProcess(message.To)
	if !message.To.IsClient() {
		if node := c.getNode(message.To); node.hasRunningFormer() && node.isForFormer(message) {
			receiver = &node.former.process
		}
	}
	if receiver.handler == nil {
		c.traceMessage("refused", message)
		if receiver.isConnectionRefused {
			c.reportDisconnect(message.From, message.To)
		}
		return
	}
	c.traceMessage("delivered", message)
	receiver.receiveMessage(message)
}

func (c *Cluster) reportDisconnect(observer, peer wire.Address) {
	c.ScheduleAction(c.drawLatency(c.config.NetworkLatency), func() {
		process := c.getProcess(observer)
		process.receiveInput(func() { process.handler.HandleDisconnect(peer) })
	})
}

func (c *Cluster) getProcess(address wire.Address) *process {
	if address.IsClient() {
		return &c.clients[address-wire.FirstClientAddress].process
	}
	return &c.getNode(address).process
}

func (c *Cluster) traceMessage(verb string, m *Message) {
	switch {
	case c.config.Trace == nil:
	case wire.Kind(m.Payload[0]) < wire.FirstShardKind:
		c.Logf("%v > %v %s %+v", m.From, m.To, verb, replica.DescribeMessage(m.Payload))
	default:
		c.Logf("%v > %v %s %s %q", m.From, m.To, verb, m.GetName(), m.Payload[1:])
	}
}
