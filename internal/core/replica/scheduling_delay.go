package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// delayDecayTime is the time constant of a peak, and the lifetime of one that no sample follows.
	delayDecayTime = 5 * time.Second
	// The timeouts of a group grow by delayTimeoutFactor times the delay above the normal one, up to
	// maxDelayTimeouts election timeouts. A busy leader waits far longer for a CPU than the idle
	// follower that measures the delay, and the limit bounds the failover of an overloaded group.
	delayTimeoutFactor = 32
	maxDelayTimeouts   = 8
	// pauseTimeoutFactor replaces delayTimeoutFactor in the election of a candidate whose host has spare CPU time. The delays
	// are then pauses, which last as long for any process, or those of another host, which the election leaves.
	pauseTimeoutFactor = 2
)

// schedulingDelay estimates for how long the event loops of a group leave work undone because they lack
// CPU time. It affects only timeouts, transfers and pacing. See journal/cpu-starvation.md.
type schedulingDelay struct {
	// peak is the recent maximum of this process's samples, as of sampleTime.
	peak, lastSample, sampleTime time.Duration
	// lateSampleTime is that of the last sample above the normal delay, and promptDuration the recent peak of the time between two such delays.
	lateSampleTime, promptDuration time.Duration
	// peerPeaks has the peak in each peer's latest message, which arrived at peerTimes.
	peerPeaks, peerTimes [keyspace.ReplicaCount]time.Duration
}

func decayDelay(delay, elapsed time.Duration) time.Duration {
	return time.Duration(float64(delay) * float64(max(delayDecayTime-elapsed, 0)) / float64(delayDecayTime))
}

func (d *schedulingDelay) recordSample(now, sample time.Duration) {
	d.peak = decayDelay(d.peak, now-d.sampleTime)
	// A shortage of CPU time repeats. The limit keeps one pause or clock jump from counting as one.
	d.peak = max(d.peak, min(sample, 2*d.peak+health.NormalSchedulingDelay))
	if sample > health.NormalSchedulingDelay {
		// The backlog of a pause takes several late iterations.
		d.promptDuration = max(now-sample-d.lateSampleTime, d.promptDuration-(now-d.lateSampleTime))
		d.lateSampleTime = now
	}
	d.lastSample, d.sampleTime = sample, now
}

func (d *schedulingDelay) recordPeerPeak(now time.Duration, peer int, peak time.Duration) {
	d.peerPeaks[peer], d.peerTimes[peer] = peak, now
}

// getGroupPeak returns the highest peak of the three replicas.
func (d *schedulingDelay) getGroupPeak(now time.Duration) time.Duration {
	peak := d.peak
	for peer, peerPeak := range d.peerPeaks {
		if peerPeak > peak {
			peak = max(peak, decayDelay(peerPeak, now-d.peerTimes[peer]))
		}
	}
	return peak
}

// getNextSampleTime returns when the process wakes only to measure its delay. An idle follower has no
// other timer, so it does that in every heartbeat interval while a peer reports a delay.
func (e *environment) getNextSampleTime() time.Duration {
	if e.delay.getGroupPeak(e.now) <= health.NormalSchedulingDelay {
		return never
	}
	return e.now.Truncate(e.options.HeartbeatInterval) + e.options.HeartbeatInterval
}

// getDelayAllowance returns what every timeout for a peer's message adds for the scheduling delay.
func (e *environment) getDelayAllowance() time.Duration { return e.scaleDelay(delayTimeoutFactor) }

// getElectionAllowance replaces getDelayAllowance in the timeouts that delay the election of candidate.
func (e *environment) getElectionAllowance(candidate health.Standing) time.Duration {
	if candidate.HasSpareTime() && !mutation.IsActive("pauses-delay-elections") {
		return e.scaleDelay(pauseTimeoutFactor)
	}
	return e.getDelayAllowance()
}

// getCampaignAllowance is getElectionAllowance for this replica.
func (e *environment) getCampaignAllowance() time.Duration {
	return e.getElectionAllowance(e.history.GetStanding(e.now))
}

func (e *environment) scaleDelay(factor int) time.Duration {
	excess := max(e.delay.getGroupPeak(e.now)-health.NormalSchedulingDelay, 0)
	return min(time.Duration(factor)*excess, maxDelayTimeouts*e.options.ElectionTimeout)
}
