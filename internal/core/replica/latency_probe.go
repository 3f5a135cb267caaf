package replica

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// observations has the latency of each peer, as one replica observes it.
type observations = [keyspace.ReplicaCount]health.Latency

// latencyProber measures the round trips to both peers, and exchanges the results with them.
//
// Appends cannot serve as probes: a paused leader sends none, and the followers exchange none. Probes have no
// header, so they count neither as contact nor as a response.
type latencyProber struct {
	*environment
	sender *peerSender
	// intervalRandom keeps the probes from having a fixed phase in a periodic stall.
	intervalRandom               *rand.Rand
	lastProbeTime, nextProbeTime time.Duration
	meters                       [keyspace.ReplicaCount]health.Meter
	// distances has the least round trip to each peer, or 0 before the first.
	distances [keyspace.ReplicaCount]time.Duration
	// unansweredTimes has the latest possible send time of each peer's oldest probe without an echo, or 0.
	// roundTrips has that of its last echo.
	unansweredTimes, roundTrips [keyspace.ReplicaCount]time.Duration
	// reports has each peer's last probe, which is valid until reportExpiries.
	reports        [keyspace.ReplicaCount]latencyProbe
	reportExpiries [keyspace.ReplicaCount]time.Duration
}

// latencyProbe is answered at once with its sendTime.
type latencyProbe struct {
	sendTime time.Duration
	observed observations
	// isPreferred is true if the sender's own options prefer it, and it accepts a return. Those of its peers differ while leader_zone changes.
	isPreferred bool
}

func (p *latencyProbe) appendTo(buffer []byte) []byte {
	buffer = codec.AppendFlags(codec.AppendInt(buffer, int64(p.sendTime)), p.isPreferred)
	for _, latency := range p.observed {
		buffer = codec.AppendFlags(buffer, latency.IsKnown)
		for _, duration := range [...]time.Duration{latency.Floor, latency.RecentFloor, latency.Jitter, latency.PastJitter} {
			buffer = codec.AppendInt(buffer, duration.Microseconds())
		}
	}
	return buffer
}

func decodeLatencyProbe(reader *codec.Reader) (latencyProbe, error) {
	probe := latencyProbe{sendTime: time.Duration(reader.ReadInt())}
	reader.ReadFlags(&probe.isPreferred)
	for index := range probe.observed {
		latency := &probe.observed[index]
		reader.ReadFlags(&latency.IsKnown)
		for _, duration := range [...]*time.Duration{&latency.Floor, &latency.RecentFloor, &latency.Jitter, &latency.PastJitter} {
			*duration = time.Duration(reader.ReadInt()) * time.Microsecond
		}
	}
	return probe, reader.Finish()
}

// getObservations returns what replica, which may be this one, has recently observed.
func (p *latencyProber) getObservations(replica int) (observed observations) {
	if replica == p.self {
		for _, peer := range p.getPeers() {
			observed[peer] = p.meters[peer].GetLatency(p.now)
		}
	} else if p.now < p.reportExpiries[replica] {
		observed = p.reports[replica].observed
	}
	return observed
}

// getQuorumRoundTrip returns the mean round trip to the nearer peer, or 0 if none is known.
func (p *latencyProber) getQuorumRoundTrip() (roundTrip time.Duration) {
	for _, latency := range p.getObservations(p.self) {
		if latency.IsKnown && (roundTrip == 0 || latency.GetMean() < roundTrip) {
			roundTrip = latency.GetMean()
		}
	}
	return roundTrip
}

// sendProbes probes both peers about once in a heartbeat interval.
func (p *latencyProber) sendProbes() (next time.Duration) {
	if p.now >= p.nextProbeTime {
		interval := min(p.options.HeartbeatInterval, maxProbeInterval)
		p.nextProbeTime = p.now + interval/2 + time.Duration(p.intervalRandom.Int64N(int64(interval)))
		probe := latencyProbe{sendTime: p.now, observed: p.getObservations(p.self), isPreferred: p.self == p.getPreferredLeader() && p.history.AcceptsReturn()}
		p.lastProbeTime = p.now
		for _, peer := range p.getPeers() {
			p.unansweredTimes[peer] = cmp.Or(p.unansweredTimes[peer], p.now)
			p.sender.sendPayload(peer, probe.appendTo(append(p.sender.buffer[:0], byte(kindLatencyProbe))))
		}
	}
	return p.nextProbeTime
}

// maxProbeInterval is the average interval that a health.Meter needs.
const maxProbeInterval = 100 * time.Millisecond

func (p *latencyProber) answerProbe(from int, reader *codec.Reader) {
	if probe, err := decodeLatencyProbe(reader); err == nil {
		p.reports[from], p.reportExpiries[from] = probe, p.now+health.Lifetime
		p.sender.sendPayload(from, codec.AppendInt(append(p.sender.buffer[:0], byte(kindLatencyEcho)), int64(probe.sendTime)))
	}
}

func (p *latencyProber) recordEcho(from int, reader *codec.Reader) {
	if sendTime := time.Duration(reader.ReadInt()); reader.Finish() == nil && sendTime < p.now {
		p.meters[from].RecordSample(sendTime, p.now)
		p.roundTrips[from], p.unansweredTimes[from] = p.now-sendTime, 0
		if sendTime < p.lastProbeTime {
			p.unansweredTimes[from] = min(sendTime+3*maxProbeInterval/2, p.lastProbeTime)
		}
		if p.distances[from] == 0 || p.now-sendTime < p.distances[from] {
			p.distances[from] = p.now - sendTime
		}
	}
}

func (p *latencyProber) getUnansweredAge(peer int) time.Duration {
	return p.now - cmp.Or(p.unansweredTimes[peer], p.now)
}

// isLeaderUnusable reports whether a leader whose messages arrive leaves probes unanswered that the other follower has long
// answered. It receives nothing, or its own transfer would take several very long round trips.
func (p *latencyProber) isLeaderUnusable(leader int) bool {
	third := p.getThirdReplica(leader)
	margin := max(2*p.options.ElectionTimeout/5, 2*p.options.HeartbeatInterval) + 2*p.distances[leader] + p.getCampaignAllowance()
	return p.getUnansweredAge(leader) >= 4*max(p.getUnansweredAge(third), p.roundTrips[third])+margin && !mutation.IsActive("followers-wait-for-unusable-leader")
}

// confirmsUnusableLeader is isLeaderUnusable with a lower threshold, for a follower whose peer campaigns. Behind a narrow
// link, one connection can have a queue of seconds while the round trips of the other only rise to tens of milliseconds.
func (p *latencyProber) confirmsUnusableLeader(leader int) bool {
	observed := p.getObservations(p.self)
	isSlow := observed[leader].IsSeverelySlowerThan(observed[p.getThirdReplica(leader)], 2*p.distances[leader]+p.getCampaignAllowance())
	return (isSlow || p.isLeaderUnusable(leader)) && !mutation.IsActive("slow-leader-keeps-its-lease")
}

// advanceProbes spares an idle group its probes, unless its preferred leader does not lead.
func (r *Replica) advanceProbes() (next time.Duration) {
	lastEntryTime := r.election.appendTime
	if r.leadership != nil {
		lastEntryTime = r.leadership.lastProposalTime
	}
	if r.node == nil || r.leader == r.getPreferredLeader() && r.now-lastEntryTime >= idleAfterHeartbeats*r.options.HeartbeatInterval {
		clear(r.prober.unansweredTimes[:])
		return never
	}
	return r.prober.sendProbes()
}
