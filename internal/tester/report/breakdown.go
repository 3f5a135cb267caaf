package report

import "fmt"

// Stage is the time that commits spent in one stage inside the nodes, while the streams ran. The
// quantiles are estimated from buckets that are up to 50% wide.
type Stage struct {
	Name   string  `json:"name"`
	Count  uint64  `json:"count"`
	MeanMS float64 `json:"mean_ms"`
	P50MS  float64 `json:"p50_ms"`
	P99MS  float64 `json:"p99_ms"`
}

// Host is the mean use of one host's vCPUs by all its processes, while the streams ran.
type Host struct {
	Address   string  `json:"address"`
	CoreCount int     `json:"core_count"`
	BusyCores float64 `json:"busy_cores"`
	// StolenCores is the steal time: vCPUs that had work, and that the hypervisor did not run.
	StolenCores float64 `json:"stolen_cores"`
}

// Phase is the mean time in one phase of the commits between the 45th and the 55th percentile of latency, and of the slowest 1%.
type Phase struct {
	Name      string  `json:"name"`
	TypicalMS float64 `json:"typical_ms"`
	SlowestMS float64 `json:"slowest_ms"`
}

// Phases divides the latency of a sample of one generator's commits through the SDK. Each column of Means adds up to a latency.
type Phases struct {
	SampleCount int     `json:"sample_count"`
	Means       []Phase `json:"means"`
	// SlowestByCoordinator and SlowestBySecond count the slowest 1% by shard, and by the second of their arrival.
	SlowestByCoordinator map[int]int `json:"slowest_by_coordinator"`
	SlowestBySecond      map[int]int `json:"slowest_by_second"`
}

// Breakdown says where the time of the commits went. It omits the nodes that restarted or did not answer.
type Breakdown struct {
	Phases *Phases `json:"phases,omitempty"`
	Stages []Stage `json:"stages,omitempty"`
	// OneRoundFraction is the share of the commits that were answered after one round across shards.
	OneRoundFraction float64 `json:"one_round_fraction"`
	// MemberFraction is the share of the granted prepares that were members of groups, and so needed no branch.
	MemberFraction float64 `json:"member_fraction"`
	Hosts          []Host  `json:"hosts,omitempty"`
}

func (b *Breakdown) getBreakdownFigures() (rows [][]string) {
	if b.Phases != nil {
		for _, phase := range b.Phases.Means {
			rows = append(rows, []string{"Phase " + phase.Name, fmt.Sprintf("typical %.1f ms, slowest 1%% %.1f ms", phase.TypicalMS, phase.SlowestMS)})
		}
	}
	for _, stage := range b.Stages {
		rows = append(rows, []string{"Stage " + stage.Name, fmt.Sprintf("mean %.1f ms, p50 %.1f ms, p99 %.1f ms", stage.MeanMS, stage.P50MS, stage.P99MS)})
	}
	if len(b.Stages) > 0 {
		rows = append(rows, []string{"Commits in one round", fmt.Sprintf("%.1f%%", 100*b.OneRoundFraction)})
		rows = append(rows, []string{"Prepares in groups", fmt.Sprintf("%.1f%%", 100*b.MemberFraction)})
	}
	for _, host := range b.Hosts {
		rows = append(rows, []string{"Host " + host.Address, fmt.Sprintf("%.1f of %d vCPUs busy, %.2f stolen", host.BusyCores, host.CoreCount, host.StolenCores)})
	}
	return rows
}
