package workload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// NeedsAgents reports whether the workload has a fault that only agents repair.
func (w *Workload) NeedsAgents() bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Kind == FaultDestroyHost })
}

// validateWithAgents checks a fault of a workload for which NeedsAgents is true. earlier are the faults before it.
func (f *Fault) validateWithAgents(earlier []Fault) error {
	switch {
	case f.Kind.IsKill() && f.Kind != FaultDestroyHost, f.Kind == FaultPause, f.Kind == FaultSlowCPU, f.Kind.IsResharding():
		return fmt.Errorf("the kind controls processes, which agents do in a workload with %s", FaultDestroyHost)
	case f.Kind != FaultDestroyHost:
		return nil
	case f.Target.Kind != TargetHost:
		return fmt.Errorf("target is %q, expected host:N", f.Target)
	case f.Duration != 0 || f.Every != 0:
		return errors.New("the host never returns, so duration and every do not apply")
	case slices.ContainsFunc(earlier, func(other Fault) bool { return other.Kind == f.Kind && other.Target.Host == f.Target.Host }):
		return fmt.Errorf("an earlier fault destroys %s", f.Target)
	}
	return nil
}

// countSurvivableHosts returns the fewest hosts with which each zone keeps one that is not destroyed.
func (w *Workload) countSurvivableHosts() (hostCount int) {
	var destroyedCounts [keyspace.ReplicaCount]int
	for _, fault := range w.Faults {
		if zone := fault.Target.Host % keyspace.ReplicaCount; fault.Kind == FaultDestroyHost {
			destroyedCounts[zone]++
			hostCount = max(hostCount, (destroyedCounts[zone]+1)*keyspace.ReplicaCount)
		}
	}
	return hostCount
}
