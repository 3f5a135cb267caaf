package flow

import "time"

// NodePace makes the writes of a relay the clock of a node that receives them. While those keep
// arriving, neither clients nor timers wake the node: it serves them when the relay, its log or a
// replica of its shard does. A node that hears from no relay is not paced. The zero value is ready for use.
type NodePace struct {
	// pace is that of the relay's last write, which arrived at paceTime.
	pace               Pace
	paceTime, pauseEnd time.Duration
	clientFlushTime    time.Duration
}

// RecordPace reports a write of the relay.
func (p *NodePace) RecordPace(now time.Duration, pace Pace) {
	p.pace, p.paceTime, p.pauseEnd = pace, now, now+pace.FlushInterval*3/2
}

// GetPauseEnd returns when the node stops waiting for the relay's next write.
func (p *NodePace) GetPauseEnd() time.Duration { return p.pauseEnd }

// EndPause stops that wait now.
func (p *NodePace) EndPause() { p.pauseEnd = 0 }

// MayFlushClients is true at the latest from GetPauseEnd. It allows for a write of the relay that comes a quarter of the interval early.
func (p *NodePace) MayFlushClients(now time.Duration) bool {
	return now >= min(p.pauseEnd, p.clientFlushTime+p.pace.FlushInterval*3/4)
}

// RecordClientFlush reports a write to clients.
func (p *NodePace) RecordClientFlush(now time.Duration) { p.clientFlushTime = now }

// GetEntryInterval returns Pace.EntryInterval, or 0 once the relay has been silent for as long.
func (p *NodePace) GetEntryInterval(now time.Duration) time.Duration {
	if now-p.paceTime > p.pace.EntryInterval {
		return 0
	}
	return p.pace.EntryInterval
}
