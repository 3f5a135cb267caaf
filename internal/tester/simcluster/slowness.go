package simcluster

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// SetLinkDelay adds delay to each message that the node sends or receives.
func (n *Node) SetLinkDelay(delay time.Duration) { n.linkDelay = delay }

// SetRetransmissionFraction delays that share of the node's messages by a TCP retransmission timeout, and so those behind them.
func (n *Node) SetRetransmissionFraction(fraction float64) { n.retransmissionFraction = fraction }

const retransmissionTimeout = 200 * time.Millisecond

func (n *Node) drawLinkDelay() time.Duration {
	if n.retransmissionFraction > 0 && n.cluster.random.Float64() < n.retransmissionFraction {
		return n.linkDelay + retransmissionTimeout
	}
	return n.linkDelay
}

// narrowLink is the network link of a host with limited bandwidth.
type narrowLink struct {
	bytesPerSecond    int
	outbound, inbound connectionQueues
}

// connectionQueues has the time at which each connection with a backlog will have transmitted it.
type connectionQueues map[link]time.Duration

// LimitBandwidth lets nodes together send bytesPerSecond to other processes, and receive as much, until HealFaults.
func LimitBandwidth(bytesPerSecond int, nodes ...*Node) {
	shared := &narrowLink{bytesPerSecond: bytesPerSecond, outbound: connectionQueues{}, inbound: connectionQueues{}}
	for _, node := range nodes {
		node.narrowLink = shared
	}
}

// addMessage returns the time until message is transmitted. The connections with a backlog get equal shares, as with TCP.
func (q connectionQueues) addMessage(now time.Duration, message *Message, bytesPerSecond int) time.Duration {
	maps.DeleteFunc(q, func(_ link, endTime time.Duration) bool { return endTime <= now })
	key := link{message.From, message.To}
	q[key] = max(q[key], now)
	q[key] += time.Duration(len(message.Payload)*len(q)) * time.Second / time.Duration(bytesPerSecond)
	return q[key] - now
}

func (c *Cluster) findNarrowLink(address wire.Address) *narrowLink {
	if address.IsClient() {
		return nil
	}
	return c.getNode(address).narrowLink
}

// reserveBandwidth returns the time that message spends in narrow links.
func (c *Cluster) reserveBandwidth(message *Message) (delay time.Duration) {
	source, destination := c.findNarrowLink(message.From), c.findNarrowLink(message.To)
	if source != nil && source != destination {
		delay += source.outbound.addMessage(c.now, message, source.bytesPerSecond)
	}
	if destination != nil && source != destination {
		delay += destination.inbound.addMessage(c.now, message, destination.bytesPerSecond)
	}
	return delay
}

// StartStalls lets the process run for runTime between pauses, as a quota or a hypervisor does, until stopStalls or HealFaults.
func (n *Node) StartStalls(runTime, pause time.Duration) (stopStalls func()) {
	n.stallSeries++
	series := n.stallSeries
	var beginStall func()
	beginStall = func() {
		if n.stallSeries == series {
			n.Pause()
			n.cluster.ScheduleAction(pause, n.Resume)
			n.cluster.ScheduleAction(pause+runTime, beginStall)
		}
	}
	beginStall()
	return n.stopStalls
}

func (n *Node) stopStalls() { n.stallSeries++ }

// getExtraDelay returns what slow links and distant zones add to the latency of message.
func (c *Cluster) getExtraDelay(message *Message) (delay time.Duration) {
	fromZone, toZone := c.config.ClientZone, c.config.ClientZone
	if !message.From.IsClient() {
		fromZone, delay = message.From.GetReplica(), c.getNode(message.From).drawLinkDelay()
	}
	if !message.To.IsClient() {
		toZone, delay = message.To.GetReplica(), delay+c.getNode(message.To).drawLinkDelay()
	}
	if fromZone != toZone {
		delay += c.config.ZoneDelays[fromZone+toZone-1]
	}
	return delay
}

// slowNodes gives nodes one kind of slowness.
func (c *Cluster) slowNodes(random *rand.Rand, nodes ...*Node) (undo func()) {
	kind, delay := random.IntN(4), 160*time.Millisecond>>random.IntN(6)
	for _, node := range nodes {
		c.Logf("%v has slowness %d of %v", node.Address, kind, delay)
		switch kind {
		case 0:
			node.SetLinkDelay(delay / 2)
		case 1:
			node.SetSyncDelay(delay)
		case 2:
			node.StartStalls(delay/3, delay)
		default:
			node.SetRetransmissionFraction(0.01)
		}
	}
	return func() {
		for _, node := range nodes {
			node.endSlowness()
		}
	}
}

func (n *Node) endSlowness() {
	n.SetSyncDelay(0)
	n.SetLinkDelay(0)
	n.narrowLink = nil
	n.SetRetransmissionFraction(0)
	n.stopStalls()
}

// ListZone returns the nodes of a zone, which is also one host of a cluster of three.
func (c *Cluster) ListZone(zone int) []*Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool { return node.Address.GetReplica() != zone })
}

func (f *faultInjector) slowNodeOrZone() func() {
	nodes := []*Node{f.drawNode()}
	if f.random.IntN(2) == 0 {
		nodes = f.ListZone(nodes[0].Address.GetReplica())
	}
	f.scheduleUndoAfter(f.drawDelay(4*time.Second), f.slowNodes(f.random, nodes...))
	return nil
}

// InjectMinorityFault slows, stops or isolates one zone until HealFaults. Every shard keeps two healthy replicas.
func (c *Cluster) InjectMinorityFault(random *rand.Rand) {
	nodes, kind := c.ListZone(random.IntN(keyspace.ReplicaCount)), random.IntN(10)
	if kind >= 5 {
		c.slowNodes(random, nodes...)
		return
	}
	for _, node := range nodes {
		switch kind {
		case 0:
			node.LosePower()
		case 1:
			node.Pause()
		case 2:
			node.SetDiskStalled(true)
		case 3:
			c.DropMessages(MatchTo(node.Address))
		default:
			c.DropMessages(MatchFrom(node.Address))
		}
	}
}
