package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// The thresholds are in percent of a host's CPU time. See journal/leader-placement.md.
const (
	// A host is slow if it is stalled for slowStallPercent, and twice as long as the other.
	slowStallPercent = 35
	// A host with less than healthyStallPercent has recovered. The gap prevents oscillation.
	healthyStallPercent = 15
	// A shorter stall counts stallWeight times against the spare time, because it also delays a host that has some.
	stallWeight = 2
	// A host with less than saturatedSparePercent is saturated, and one with recoveredSparePercent has recovered.
	saturatedSparePercent = 25
	recoveredSparePercent = 35
	// minSpareGainPercent is how much more the target of a transfer must have to spare, after the transfer.
	minSpareGainPercent = 10
	// A follower that is stalled for minStallGainPercent more than the other stays lazy.
	minStallGainPercent = 10

	// A leader leaves a slow host after slowHostDelay, plus up to slowHostSpread.
	slowHostDelay, slowHostSpread = 150 * time.Millisecond, 150 * time.Millisecond
	// It leaves a saturated one once it has used leaderCPUTime, plus up to saturatedHostSpread. So the
	// hottest leaves first, the others see the effect before they decide, and an idle one stays long.
	leaderCPUTime, saturatedHostSpread = time.Second, 4 * time.Second
	// minUsedCores keeps that time finite.
	minUsedCores = 0.01

	// A replica that has left does not ask to lead for minAvoidance. That doubles up to maxAvoidance
	// each time that it leaves within maxAvoidance of the end of the last period.
	minAvoidance, maxAvoidance = 10 * time.Second, 320 * time.Second
)

// HostLoad is a measurement of the machine of a replica. Unlike the scheduling delay, it does not
// depend on the replica's role, so replicas on equal machines, or on the same one, have equal values.
// The zero value, which means that there is no measurement, never causes a transfer.
type HostLoad struct {
	// SparePercent is the idle share of the host's CPU time.
	SparePercent int `json:"spare_percent"`
	// StallPercent is the share of the time in which the process could not run, although the host's
	// other work does not explain that: a hypervisor, a quota or a signal stopped it.
	StallPercent int `json:"stall_percent"`
	// UsedCores is the CPU use of the process, and CoreCount the number of cores that it may use.
	UsedCores float64 `json:"used_cores"`
	CoreCount int     `json:"core_count"`
}

// getLeadershipPercent estimates the share of the host's CPU time that a leader would take to another
// host. It would use about a third of its time as a follower.
func (l HostLoad) getLeadershipPercent() int {
	return int(100 * l.UsedCores * 2 / 3 / float64(max(l.CoreCount, 1)))
}

// hostReport is the part of a header that describes the sender's host.
type hostReport struct {
	sparePercent, stallPercent int
	// avoidsLeadership is true from a transfer away from the host until the host has recovered.
	avoidsLeadership bool
}

func (r hostReport) appendTo(buffer []byte) []byte {
	return codec.AppendFlags(codec.AppendCount(codec.AppendCount(buffer, r.sparePercent), r.stallPercent), r.avoidsLeadership)
}

func readHostReport(reader *codec.Reader) (report hostReport) {
	report.sparePercent, report.stallPercent = reader.ReadBounded(100), reader.ReadBounded(100)
	reader.ReadFlags(&report.avoidsLeadership)
	return report
}

// getUsablePercent returns the spare time less the cost of stalls. It can be negative.
func (r hostReport) getUsablePercent() int { return r.sparePercent - stallWeight*r.stallPercent }

func (r hostReport) isSlowerThan(other hostReport) bool {
	return r.stallPercent >= slowStallPercent && r.stallPercent >= 2*other.stallPercent
}

// hostTracker has a replica's own HostLoad, and the hysteresis of its transfers. It outlasts a term.
type hostTracker struct {
	load   HostLoad
	report hostReport
	// avoidanceEnd is the earliest end of report.avoidsLeadership, and avoidance the length of that period.
	avoidanceEnd, avoidance time.Duration
	// requiredSparePercent is the usable time that the host needs before the replica leads again, or 0.
	requiredSparePercent int
}

// SetHostLoad reports a new measurement, whose percentages are from 0 to 100.
func (r *Replica) SetHostLoad(now time.Duration, load HostLoad) {
	host := &r.host
	host.load, host.report.sparePercent, host.report.stallPercent = load, load.SparePercent, load.StallPercent
	if now >= host.avoidanceEnd && load.StallPercent < healthyStallPercent && (host.requiredSparePercent == 0 || host.report.getUsablePercent() >= host.requiredSparePercent) {
		host.report.avoidsLeadership = false
	}
}

func (h *hostTracker) beginAvoidance(now time.Duration, requiredSparePercent int) {
	if now >= h.avoidanceEnd+maxAvoidance {
		h.avoidance = 0
	}
	h.avoidance = min(max(2*h.avoidance, minAvoidance), maxAvoidance)
	h.avoidanceEnd, h.requiredSparePercent, h.report.avoidsLeadership = now+h.avoidance, requiredSparePercent, true
}

// reducesStalls reports whether a transfer to a follower with the given report ends a stall.
func (h *hostTracker) reducesStalls(other hostReport) bool {
	return h.report.isSlowerThan(other) && other.sparePercent > h.load.getLeadershipPercent()
}

// reducesCPUContention requires that the other host is still the less loaded one after the transfer,
// so that no transfer has a reason to be undone.
func (h *hostTracker) reducesCPUContention(other hostReport) bool {
	movedPercent, ownPercent := h.load.getLeadershipPercent(), h.report.getUsablePercent()
	return ownPercent < saturatedSparePercent && !other.avoidsLeadership &&
		other.getUsablePercent()-movedPercent >= max(saturatedSparePercent, ownPercent+movedPercent+minSpareGainPercent)
}

// allowsReturn reports whether the host of the preferred leader, with the given report, can have leadership back.
func (h *hostTracker) allowsReturn(preferred hostReport) bool {
	return !preferred.avoidsLeadership && preferred.stallPercent < h.report.stallPercent+healthyStallPercent
}

// hostBalancer moves leadership away from a slow or saturated host during one term.
type hostBalancer struct {
	*environment
	transfer *leaderTransfer
	// slowSince and saturatedSince are when a follower's host became better for that reason, or never.
	slowSince, saturatedSince time.Duration
	// position, from 0 to 1, places this leader's delays within their spread.
	position float64
}

func newHostBalancer(env *environment, transfer *leaderTransfer) hostBalancer {
	return hostBalancer{environment: env, transfer: transfer, slowSince: never, saturatedSince: never, position: env.random.Float64()}
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// considerTransfer runs at every heartbeat. ownLatency is the sync latency of the leader.
func (r *hostBalancer) considerTransfer(ownLatency time.Duration) {
	if r.host.load == (HostLoad{}) {
		return
	}
	// A slow leader reads the responses of its followers late, so they are eligible only at times.
	followers, target := r.transfer.followers, r.findTarget(r.host.reducesStalls, ownLatency)
	isSlow := r.host.reducesStalls(followers[0].report.host) || r.host.reducesStalls(followers[1].report.host)
	if r.transfer.trackCondition(&r.slowSince, isSlow, slowHostDelay+scaleDuration(slowHostSpread, r.position)) && target != nil {
		r.leaveHost(target, "the host is slow", 0)
	}
	target = r.findTarget(r.host.reducesCPUContention, ownLatency)
	delay := scaleDuration(saturatedHostSpread, r.position) + scaleDuration(leaderCPUTime, 1/max(r.host.load.UsedCores, minUsedCores))
	if r.transfer.trackCondition(&r.saturatedSince, target != nil, delay) {
		r.leaveHost(target, "the host is saturated", min(recoveredSparePercent+r.host.load.getLeadershipPercent(), 100-saturatedSparePercent))
	}
}

// findTarget draws among the suitable followers in proportion to their spare CPU time. The leaders
// of a host decide together, so they would otherwise all choose the same other host.
func (r *hostBalancer) findTarget(isSuitable func(hostReport) bool, ownLatency time.Duration) (target *follower) {
	totalSparePercent := 0
	for _, follower := range r.transfer.followers {
		report := &follower.report
		if isSuitable(report.host) && report.prefersToLead && r.transfer.isEligibleToLead(follower) && !isSlower(report.syncLatency, ownLatency) {
			if totalSparePercent += report.host.sparePercent; r.random.IntN(totalSparePercent) < report.host.sparePercent {
				target = follower
			}
		}
	}
	return target
}

func (r *hostBalancer) leaveHost(target *follower, reason string, requiredSparePercent int) {
	if r.transfer.beginTransfer(target, reason) {
		r.logger.Info("leaving the host", "load", r.host.load, "target_spare_percent", target.report.host.sparePercent, "target_stall_percent", target.report.host.stallPercent)
		r.host.beginAvoidance(r.now, requiredSparePercent)
	}
}

// avoidSlowFollower keeps a follower on a slow host lazy while the other one responds. It runs at every heartbeat.
func (s *appendSender) avoidSlowFollower() {
	isAvoided := func(follower, other *follower) bool {
		return follower.report.host.stallPercent >= other.report.host.stallPercent+minStallGainPercent && other.report.canLead && !other.isCatchingUp() &&
			!other.isSilent(s.options.HeartbeatInterval) && !isSlower(other.report.syncLatency, follower.report.syncLatency)
	}
	if isAvoided(s.eager, s.lazy) {
		s.swapFollowers()
	}
	s.isLazyAvoided = isAvoided(s.lazy, s.eager)
}
