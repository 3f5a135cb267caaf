package health

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// The thresholds are in percent of a host's CPU time.
const (
	// A host that leaves less than saturatedPercent unused is saturated, and one with recoveredPercent has recovered.
	saturatedPercent, recoveredPercent = 25, 35
	// minSpareGainPercent is how much more the target of a transfer from a saturated host must have to spare, after the transfer.
	minSpareGainPercent = 10
	// minSparePercent is what a transfer from a slow replica must leave on the host of its target.
	minSparePercent = 10
	// equalHostPercent is the difference that two measurements of one machine can have.
	equalHostPercent = 5
	// equalStealPercent is the difference in Standing.PeakStolenPercent that does not matter.
	equalStealPercent = 15
	// highStealPercent is the Standing.PeakStolenPercent from which a host's leaders are often slow enough to leave.
	highStealPercent = 30
	// severeStealPercent is the HostLoad.StolenPercent from which a leader leaves even an overloaded cluster's host.
	severeStealPercent = 45
)

// Steal time comes in phases, and often only under a leader's load. So a host is judged by the peak of its
// average over stealAverageTime, and that peak decays with the time constant stealPeakTime.
const stealAverageTime, stealPeakTime = time.Second, 3 * time.Minute

// HostLoad is a measurement of the machine of a replica. The zero value means that there is none.
type HostLoad struct {
	// SparePercent is the idle share of the host's CPU time, and StolenPercent the share that a hypervisor has withheld.
	SparePercent  int `json:"spare_percent"`
	StolenPercent int `json:"stolen_percent"`
	// UsedCores is the CPU use of the process, and CoreCount the number of cores that it may use.
	UsedCores float64 `json:"used_cores"`
	CoreCount int     `json:"core_count"`
}

// getLeadershipPercent estimates the share of the host's CPU time that a leader would take to another
// host. It would use about a third of its time as a follower.
func (l HostLoad) getLeadershipPercent() int {
	return int(100 * l.UsedCores * 2 / 3 / float64(max(l.CoreCount, 1)))
}

// getUnusedPercent depends only on the host's own work. Steal time matters only once it shows as latency.
func (l HostLoad) getUnusedPercent() int { return l.SparePercent + l.StolenPercent }

// IsExhausted reports whether the host has hardly any CPU time to spare.
func (l HostLoad) IsExhausted() bool { return l.CoreCount > 0 && l.SparePercent <= minSparePercent }

// Standing is what a replica tells its peers about itself.
type Standing struct {
	HasHostLoad                     bool
	SparePercent, PeakStolenPercent int
	// IsBackingOff is true for some time after the replica has given up leadership because it was slow or saturated.
	// LeaderLatency is then the mean latency that its followers observed at that moment.
	IsBackingOff  bool
	LeaderLatency time.Duration
	// IsStealOngoing is true while the host loses highStealPercent. Builds that do not know this flag ignore it.
	IsStealOngoing bool
}

// AppendTo appends the encoding that ReadStanding reads.
func (s Standing) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendInt(codec.AppendCount(codec.AppendCount(buffer, s.SparePercent), s.PeakStolenPercent), s.LeaderLatency.Milliseconds())
	return codec.AppendFlags(buffer, s.HasHostLoad, s.IsBackingOff, s.IsStealOngoing)
}

// ReadStanding leaves an error in reader.
func ReadStanding(reader *codec.Reader) (s Standing) {
	s.SparePercent, s.PeakStolenPercent, s.LeaderLatency = reader.ReadBounded(100), reader.ReadBounded(100), time.Duration(reader.ReadInt())*time.Millisecond
	reader.ReadFlags(&s.HasHostLoad, &s.IsBackingOff, &s.IsStealOngoing)
	return s
}

// HasSpareTime reports whether the host is known to have idle time, and not to be saturated by its own work.
func (s Standing) HasSpareTime() bool {
	return s.HasHostLoad && s.SparePercent > minSparePercent && s.SparePercent+s.PeakStolenPercent >= saturatedPercent
}

func (s Standing) isSaturated() bool { return s.HasHostLoad && s.SparePercent < saturatedPercent }

func (s Standing) hasMoreSteal(other Standing) bool {
	return s.PeakStolenPercent > other.PeakStolenPercent+equalStealPercent && !mutation.IsActive("leader-forgets-steal-time")
}

// hasHighSteal reports whether steal time would probably slow a leader here as much as on the host of current.
func (s Standing) hasHighSteal(current Standing) bool {
	return s.PeakStolenPercent >= highStealPercent && !current.hasMoreSteal(s) && !mutation.IsActive("leader-tries-host-with-steal")
}

// History is a replica's own load and the memory of its transfers. It outlasts a term.
type History struct {
	load          HostLoad
	backoff       Backoff
	leaderLatency time.Duration
	// requiredUnusedPercent is what the host needs before the replica leads again, or 0.
	requiredUnusedPercent int
	// stolenPercent is the moving average, and peakStolenPercent its decaying peak, as of loadTime.
	stolenPercent, peakStolenPercent float64
	loadTime                         time.Duration
	// hasLeftSteal is true from a departure with highStealPercent until the peak has decayed to equalStealPercent.
	hasLeftSteal bool
}

// SetHostLoad records a new measurement, whose percentages are from 0 to 100.
func (h *History) SetHostLoad(now time.Duration, load HostLoad) {
	elapsed := float64(min(now-h.loadTime, stealAverageTime))
	h.stolenPercent += (float64(load.StolenPercent) - h.stolenPercent) * elapsed / (elapsed + float64(stealAverageTime))
	h.peakStolenPercent, h.loadTime = max(h.stolenPercent, h.peakStolenPercent*(1-elapsed/float64(stealPeakTime))), now
	h.hasLeftSteal = h.hasLeftSteal && h.peakStolenPercent > equalStealPercent
	if h.load = load; !h.backoff.IsActive(now) && load.getUnusedPercent() >= h.requiredUnusedPercent {
		h.requiredUnusedPercent = 0
	}
}

// GetHostLoad returns the last argument of SetHostLoad.
func (h *History) GetHostLoad() HostLoad { return h.load }

// AcceptsReturn is false for minutes after a departure under high steal time, also if the other replicas have as much.
func (h *History) AcceptsReturn() bool {
	return !h.hasLeftSteal || mutation.IsActive("leader-returns-to-equal-steal")
}

// GetStanding returns the Standing at now.
func (h *History) GetStanding(now time.Duration) Standing {
	standing := Standing{
		HasHostLoad: h.load.CoreCount > 0, SparePercent: h.load.SparePercent, PeakStolenPercent: int(h.peakStolenPercent), IsBackingOff: h.requiredUnusedPercent > 0,
		IsStealOngoing: h.stolenPercent >= highStealPercent,
	}
	if h.backoff.IsActive(now) {
		standing.IsBackingOff, standing.LeaderLatency = true, h.leaderLatency
	}
	return standing
}

// RecordDeparture records that the replica gives up leadership as decision says. The other reasons show in a follower too.
func (h *History) RecordDeparture(now time.Duration, decision Decision) {
	switch decision.Reason {
	case ReasonSaturatedHost:
		h.requiredUnusedPercent = min(recoveredPercent+h.load.getLeadershipPercent(), 100-saturatedPercent)
		fallthrough
	case ReasonHighLatency, ReasonLateVotes:
		h.backoff.BeginPeriod(now)
		h.leaderLatency, h.hasLeftSteal = decision.LeaderLatency, h.hasLeftSteal || h.peakStolenPercent >= highStealPercent
	default:
	}
}
