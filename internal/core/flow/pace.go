package flow

import (
	"math"
	"time"
)

// The batching rule is that a write must be paid for with time: the more peers a relay has just
// written to, the longer it waits before it writes again. A lone purchase therefore hardly waits, and the
// wake-ups and packets of a busy host do not grow with the rate. See journal/pacing.md.
const (
	// wakeCost is the time of one core that the wake-up of a leader costs.
	wakeCost = 750 * time.Microsecond
	// machineWakeCost is the share of the whole machine that it costs. That limits a machine with many cores, whose
	// disk completes no more syncs than another's: about 20,000 a second. See journal/one-machine.md.
	machineWakeCost = 47 * time.Microsecond
	// packetCost is the wait after a write to one other host.
	packetCost = 850 * time.Microsecond
	// wakesPerEntry is the cost of a log entry, which two replicas sync, in wake-ups.
	wakesPerEntry = 4

	// toleratedWakeDelay is the wake delay of a busy host that still has spare CPU time.
	toleratedWakeDelay = time.Millisecond
	// maxWakeDelaySample bounds the effect of one stall.
	maxWakeDelaySample = 30 * time.Millisecond
	// The intervals grow by stretchFactor times the wake delay above the tolerated one, up to maxStretch.
	stretchFactor = 12
	maxStretch    = 30 * time.Millisecond
)

// Pace is the batching that a relay asks of the leaders that it serves. The zero value is none.
type Pace struct {
	// FlushInterval is the usual time between two writes of a leader to a client.
	FlushInterval time.Duration
	// EntryInterval is the least time between two log entries of a leader.
	EntryInterval time.Duration
}

// GetWakeInterval returns the time between two wake-ups of each leader of a machine at full load.
func GetWakeInterval(leaderCount, coreCount int) time.Duration {
	return time.Duration(leaderCount) * max(wakeCost/time.Duration(coreCount), machineWakeCost)
}

// GetPacketInterval returns the wait after writes to hostCount other hosts. The network's delay grows with
// the packet rate, and the square root minimizes the sum of that delay and the wait.
func GetPacketInterval(hostCount float64) time.Duration {
	return time.Duration(float64(packetCost) * math.Sqrt(hostCount))
}

// Destination is a class of a relay's peers. Each class has its own budget.
type Destination int

// The destinations.
const (
	// LocalNodes are the nodes that the relay serves.
	LocalNodes Destination = iota
	// RemotePeers are the relays and the clients on other hosts.
	RemotePeers
	DestinationCount
)

// Pacer applies the batching rule for one relay.
type Pacer struct {
	wakeInterval time.Duration
	leaderCount  int
	// wakeDelay is the host's load signal: the moving average of the time from a due write until the relay runs.
	wakeDelay time.Duration
	nextTimes [DestinationCount]time.Duration
	// peerCounts are the moving averages of the peers in one round of writes.
	peerCounts [DestinationCount]float64
}

// NewPacer returns the Pacer of a relay that serves leaderCount leaders. wakeInterval is from GetWakeInterval.
func NewPacer(wakeInterval time.Duration, leaderCount int) Pacer {
	return Pacer{wakeInterval: wakeInterval, leaderCount: max(leaderCount, 1)}
}

// GetNextTime returns the earliest time of the next writes to destination.
func (p *Pacer) GetNextTime(destination Destination) time.Duration { return p.nextTimes[destination] }

// RecordWrites charges one write to each of peerCount peers, in a round that began at now.
func (p *Pacer) RecordWrites(now time.Duration, destination Destination, peerCount int) {
	p.peerCounts[destination] += (float64(peerCount) - p.peerCounts[destination]) / smoothingWeight
	if destination == LocalNodes {
		p.nextTimes[destination] = now + p.scaleToLeaders(p.wakeInterval+p.getStretch(), float64(peerCount))
	} else {
		p.nextTimes[destination] = now + max(GetPacketInterval(float64(peerCount)), p.getStretch()/2)
	}
}

// RecordWakeDelay reports how late the relay ran after a wait for GetNextTime.
func (p *Pacer) RecordWakeDelay(delay time.Duration) {
	p.wakeDelay += (min(max(delay, 0), maxWakeDelaySample) - p.wakeDelay) / smoothingWeight
}

// getStretch returns 0 unless the host is short of CPU time. Its nodes then do fewer and larger
// iterations, instead of waiting in the run queue.
func (p *Pacer) getStretch() time.Duration {
	return min(stretchFactor*max(p.wakeDelay-toleratedWakeDelay, 0), maxStretch)
}

func (p *Pacer) scaleToLeaders(fullLoadInterval time.Duration, leaderCount float64) time.Duration {
	return time.Duration(float64(fullLoadInterval) * leaderCount / float64(p.leaderCount))
}

// GetPace returns the pace of the leaders, which follows the recent intervals of the relay.
func (p *Pacer) GetPace() Pace {
	local, stretch := p.scaleToLeaders(p.wakeInterval, p.peerCounts[LocalNodes]), p.scaleToLeaders(p.getStretch(), p.peerCounts[LocalNodes])
	remote := GetPacketInterval(p.peerCounts[RemotePeers])
	// A stretched interval already makes large entries.
	return Pace{FlushInterval: max(local+stretch, remote), EntryInterval: wakesPerEntry*local + 2*stretch + remote}
}
