package simcluster

import "time"

// SetLinkDelay adds delay to each message that the node sends or receives.
func (n *Node) SetLinkDelay(delay time.Duration) { n.linkDelay = delay }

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
		fromZone, delay = message.From.GetReplica(), c.nodes[message.From].linkDelay
	}
	if !message.To.IsClient() {
		toZone, delay = message.To.GetReplica(), delay+c.nodes[message.To].linkDelay
	}
	if fromZone != toZone {
		delay += c.config.ZoneDelays[fromZone+toZone-1]
	}
	return delay
}
