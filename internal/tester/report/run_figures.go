package report

import "slices"

// RunFigures are the figures of a run that its records do not show. A history file stores them.
// Those that cannot be 0 are absent if they were not measured.
type RunFigures struct {
	NodeCount   int     `json:"node_count,omitempty"`
	RowCount    int64   `json:"row_count,omitempty"`
	LoadSeconds float64 `json:"load_seconds,omitempty"`
	RunSeconds  float64 `json:"run_seconds,omitempty"`
	// IsNodeCPUTimeUnknown is true if a node of a running cluster restarted or returned no status. CPUSeconds is then 0.
	IsNodeCPUTimeUnknown bool `json:"is_node_cpu_time_unknown,omitempty"`
	// CPUSeconds and PeakMemoryBytes are sums over the nodes. CPUSeconds also includes GatewayCPUSeconds.
	CPUSeconds          float64 `json:"cpu_seconds,omitempty"`
	PeakMemoryBytes     int64   `json:"peak_memory_bytes,omitempty"`
	GatewayCPUSeconds   float64 `json:"gateway_cpu_seconds"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_seconds,omitempty"`

	// LeaderChanges counts the Raft terms that began while the streams ran, over all shards. It is absent if it was not measured.
	LeaderChanges *int `json:"leader_changes,omitempty"`
	// MaxShardStallMS is the longest time that a shard with a connected majority had requests
	// waiting and committed none.
	MaxShardStallMS float64 `json:"max_shard_stall_ms"`
	// StalledShard and StallStartSeconds locate that stall.
	StalledShard      int     `json:"stalled_shard"`
	StallStartSeconds float64 `json:"stall_start_seconds"`

	// MaxFeedLagMS is the longest time from the invocation of a probe transaction to its delivery by the feed.
	MaxFeedLagMS float64 `json:"max_feed_lag_ms,omitempty"`
	// MaxBackupLagMS is the highest age of the continuous backup's last durable restore point.
	MaxBackupLagMS float64 `json:"max_backup_lag_ms,omitempty"`

	// Costs is absent if nothing committed, or if a node restarted while the streams ran.
	Costs *Costs `json:"costs,omitempty"`
	Breakdown
	// Notes lists the ways in which the run deviated from the workload file.
	Notes []string `json:"notes,omitempty"`
}

// MergeFigures adds those of another generator of the same run. Only generator 0 measures the nodes. Costs
// are dropped, because they include the CPU time of only that generator.
func (f *RunFigures) MergeFigures(other *RunFigures) {
	f.LoadSeconds, f.RunSeconds = max(f.LoadSeconds, other.LoadSeconds), max(f.RunSeconds, other.RunSeconds)
	f.MaxFeedLagMS, f.MaxBackupLagMS = max(f.MaxFeedLagMS, other.MaxFeedLagMS), max(f.MaxBackupLagMS, other.MaxBackupLagMS)
	f.CPUSeconds += other.CPUSeconds
	if f.IsNodeCPUTimeUnknown || other.IsNodeCPUTimeUnknown {
		f.CPUSeconds, f.IsNodeCPUTimeUnknown = 0, true
	}
	f.PeakMemoryBytes += other.PeakMemoryBytes
	f.GatewayCPUSeconds += other.GatewayCPUSeconds
	f.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	// An earlier version recorded 0 for the other generators.
	if other.LeaderChanges != nil && (f.LeaderChanges == nil || *f.LeaderChanges == 0) {
		f.LeaderChanges = other.LeaderChanges
	}
	f.Costs = nil
	if other.MaxShardStallMS > f.MaxShardStallMS {
		f.MaxShardStallMS, f.StalledShard, f.StallStartSeconds = other.MaxShardStallMS, other.StalledShard, other.StallStartSeconds
	}
	if len(other.Stages)+len(other.Hosts) > 0 {
		f.Breakdown = other.Breakdown
	}
	for _, note := range other.Notes {
		if !slices.Contains(f.Notes, note) {
			f.Notes = append(f.Notes, note)
		}
	}
}
