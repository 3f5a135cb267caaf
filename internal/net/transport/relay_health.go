package transport

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
)

// Each node that uses relays measures the round trip to the relay of its own group. If that is slow it measures the
// substitutes too, and reports a relay that stays slower than one of them in the header of all its frames. Every source,
// the node included, avoids the relays that any member of their group in another shard has lately reported. So all leaders choose the same one,
// and no node needs a connection to the relays of another host. See journal/relays.md.
const (
	// The time between two probes is random, so that it follows no periodic pause, and at most maxHealthProbeInterval.
	maxHealthProbeInterval = 100 * time.Millisecond
	// healthProbeDuration is the time after its last use of a relay for which a node probes.
	healthProbeDuration = 300 * time.Millisecond
	// slowRelayMargin is the least gain that justifies a change. It exceeds the time between two reads of a busy relay.
	slowRelayMargin = 5 * time.Millisecond
	// slowRelayDuration is how long a relay must have been slower than another.
	slowRelayDuration = 400 * time.Millisecond
	// slowReportLifetime is the time after the last report for which a relay is avoided.
	slowReportLifetime = time.Second
)

// slowRelayFlags reports the candidate of the same index. The last candidate needs none: it is chosen only if all others are avoided.
var slowRelayFlags = [candidatesPerRelay - 1]frameFlags{flagFirstRelaySlow, flagSecondRelaySlow}

// relayHealth is a node's own judgement of one candidate of its group.
type relayHealth struct {
	meter    health.Meter
	evidence health.Evidence
	// backoff is active while the node reports the relay as slow.
	backoff health.Backoff
}

// startHealthProbes is called whenever the node uses a relay.
func (r *router) startHealthProbes(now time.Duration) {
	r.healthProbeEnd, r.nextHealthProbeTime = now+healthProbeDuration, min(r.nextHealthProbeTime, now+maxHealthProbeInterval)
}

// probeRelayHealth sends the probes that are due, and judges the results of the earlier ones.
func (r *router) probeRelayHealth(now time.Duration) {
	if now < r.nextHealthProbeTime {
		return
	}
	if r.nextHealthProbeTime = never; now >= r.healthProbeEnd || len(r.routes.groups) == 0 {
		return
	}
	r.nextHealthProbeTime = now + maxHealthProbeInterval - rand.N(maxHealthProbeInterval/2)
	group := &r.routes.groups[r.routes.localGroup]
	r.judgeRelays(now, group)
	current := group.route.exit
	needsComparison := current != group.candidates[0] || current.health.meter.GetLatency(now).GetMean() >= slowRelayMargin
	for _, relay := range group.candidates {
		switch p := r.endpoint.getPeer(relay.address); {
		case relay != current && !needsComparison:
		case p.current != nil:
			r.sendRelayProbe(now, relay, relay)
		case relay.suspendTime == 0:
			r.endpoint.startDial(p) // A probe would measure the handshake.
		}
	}
}

// judgeRelays starts and ends this node's reports about the candidates of its group.
func (r *router) judgeRelays(now time.Duration, group *groupState) {
	currentLatency := group.route.exit.health.meter.GetLatency(now)
	for index, relay := range group.candidates[:len(group.candidates)-1] {
		state := &relay.health
		latency := state.meter.GetLatency(now)
		isSlow := slices.ContainsFunc(group.candidates[index+1:], func(substitute *relayState) bool {
			return isBetterSubstitute(substitute.health.meter.GetLatency(now), latency)
		})
		if state.evidence.RecordCondition(now, isSlow, slowRelayDuration) && !state.backoff.IsActive(now) {
			r.endpoint.config.Logger.Info("avoiding slow relay", "relay", getNode(relay.address).String(), "round_trip", latency.GetMean())
			state.backoff.BeginPeriod(now)
		} else if !isSlow && currentLatency.IsSlowerThan(latency, slowRelayMargin) {
			state.backoff = health.Backoff{}
		}
	}
	group.recordSlowReports(now, r.getSlowRelayFlags(now))
}

// isBetterSubstitute allows for a new delay of both. That counts as jitter of the current relay for two seconds, and a substitute,
// which is measured only since then or with gaps, has it as its floor or not at all. So the substitute's last samples must be better too.
func isBetterSubstitute(substitute, current health.Latency) bool {
	hasSameDelay := substitute.RecentFloor >= 4*slowRelayMargin && 3*substitute.RecentFloor >= 2*current.RecentFloor
	return current.IsSlowerThan(substitute, slowRelayMargin) && !hasSameDelay
}

// getSlowRelayFlags returns this node's reports.
func (r *router) getSlowRelayFlags(now time.Duration) (flags frameFlags) {
	if len(r.routes.groups) == 0 {
		return 0
	}
	candidates := r.routes.groups[r.routes.localGroup].candidates
	for index, relay := range candidates[:len(candidates)-1] {
		if relay.health.backoff.IsActive(now) {
			flags |= slowRelayFlags[index]
		}
	}
	return flags
}

// recordSlowReports handles the flags of a frame from a member of the group. refreshRoutes applies them.
func (g *groupState) recordSlowReports(now time.Duration, flags frameFlags) {
	for index, relay := range g.candidates[:len(g.candidates)-1] {
		if flags&slowRelayFlags[index] != 0 {
			relay.slowReportEnd = now + slowReportLifetime
		}
	}
}

// sendRelayProbe asks relay for an answer, through firstHop.
func (r *router) sendRelayProbe(now time.Duration, firstHop, relay *relayState) {
	if e := r.endpoint; !e.faults.Load().dropsOutbound(firstHop.address) {
		header := frameHeader{flags: flagRelayed | flagRelayProbe, source: e.self, exit: relay.address, sequence: uint32(makeTimestamp(now))}
		e.sendFrame(e.getPeer(firstHop.address), &header, nil)
	}
}

// handleRelayAnswer measures the round trip of a probe, and resumes a relay whose suspension is old enough.
func (r *router) handleRelayAnswer(now time.Duration, header *frameHeader) {
	relay, sendTime := r.routes.relays[header.source|relayFlag], now-timestamp(header.sequence).getAge(now)
	if relay == nil {
		return
	}
	// The wait for its turn is no fault of a relay, and an idle substitute has none.
	relay.health.meter.RecordSample(min(sendTime+header.delay, now), now)
	if relay.suspendTime != 0 && sendTime >= relay.resumeTime {
		relay.suspendTime, relay.isDisconnected = 0, false
		r.chooseRoutes(now, nil)
	}
}
