package report

import "fmt"

// Costs is the resource use while the streams ran, divided by the committed transactions. The cost of
// reads and of rejected transactions is included. A node counts by its role at the end.
type Costs struct {
	Leaders   RoleCosts `json:"leaders"`
	Followers RoleCosts `json:"followers"`
	// GeneratorCPUMicroseconds covers request generation, the SDK and the history.
	GeneratorCPUMicroseconds float64 `json:"generator_cpu_us"`
	// GatewayCPUMicroseconds covers the gateways that the run started.
	GatewayCPUMicroseconds float64 `json:"gateway_cpu_us"`
	// BusyCores is the mean number of cores that the nodes, the gateways and this generator used.
	BusyCores float64 `json:"busy_cores"`
}

// RoleCosts is the part of Costs that the nodes in one role account for.
type RoleCosts struct {
	CPUMicroseconds float64 `json:"cpu_us"`
	// SystemCPUMicroseconds is the part of CPUMicroseconds spent in the kernel.
	SystemCPUMicroseconds float64 `json:"system_cpu_us"`
	// Packets counts socket writes.
	Packets         float64 `json:"packets"`
	NetworkBytes    float64 `json:"network_bytes"`
	LogSyncs        float64 `json:"log_syncs"`
	LogBytes        float64 `json:"log_bytes"`
	CheckpointBytes float64 `json:"checkpoint_bytes"`
	CompactionBytes float64 `json:"compaction_bytes"`
	ContextSwitches float64 `json:"context_switches"`
}

func (c *Costs) getFigures() [][]string {
	if c == nil {
		return nil
	}
	total := c.Leaders.CPUMicroseconds + c.Followers.CPUMicroseconds + c.GeneratorCPUMicroseconds + c.GatewayCPUMicroseconds
	shares := fmt.Sprintf("%.1f us in the generator", c.GeneratorCPUMicroseconds)
	if c.GatewayCPUMicroseconds > 0 {
		shares += fmt.Sprintf(" and %.1f us in gateways", c.GatewayCPUMicroseconds)
	}
	return [][]string{
		{"CPU per commit", fmt.Sprintf("%.1f us, of which %s; %.1f cores busy", total, shares, c.BusyCores)},
		{"Leaders per commit", c.Leaders.formatCosts()},
		{"Followers per commit", c.Followers.formatCosts()},
	}
}

func (c RoleCosts) formatCosts() string {
	return fmt.Sprintf("%.1f us (%.1f system), %.3f packets, %.0f B sent, %.4f syncs, %.0f B logged, %.0f B in tables, %.2f context switches",
		c.CPUMicroseconds, c.SystemCPUMicroseconds, c.Packets, c.NetworkBytes, c.LogSyncs, c.LogBytes, c.CheckpointBytes+c.CompactionBytes, c.ContextSwitches)
}
