package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// MaxMigratedSlotCount is the number of busy slots that a status lists.
const MaxMigratedSlotCount = 10

// IsResharding reports whether the kind changes the owners of slots.
func (k FaultKind) IsResharding() bool { return k == FaultReshard || k == FaultMigrate }

// HasResharding reports whether a fault changes the owners of slots.
func (w *Workload) HasResharding() bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Kind.IsResharding() })
}

// GetMaxShardCount returns the highest shard count of a run that starts with initialCount.
func (w *Workload) GetMaxShardCount(initialCount int) int {
	for _, fault := range w.Faults {
		initialCount = max(initialCount, fault.ShardCount)
	}
	return initialCount
}

// GetMinShardCount returns the lowest shard count of a run that starts with initialCount.
func (w *Workload) GetMinShardCount(initialCount int) int {
	for _, fault := range w.Faults {
		initialCount = min(initialCount, cmp.Or(fault.ShardCount, initialCount))
	}
	return initialCount
}

func (f *Fault) validateResharding() error {
	if err := cmp.Or(checkRange("start", f.Start, 0, maxDuration), f.validateParameters()); err != nil {
		return err
	}
	switch {
	case f.Duration != 0 || f.Every != 0:
		return errors.New("it lasts until the slots have migrated, so duration and every do not apply")
	case f.Kind == FaultReshard && f.Target.Kind != "":
		return fmt.Errorf("target does not apply to kind %s", f.Kind)
	case f.Kind == FaultReshard:
		return checkRange("shards", f.ShardCount, 1, keyspace.SlotCount)
	case f.Target.Kind != "" && (f.Target.Kind != TargetShard || f.Target.IsHottest):
		return fmt.Errorf("target is %q, expected shard:N or none", f.Target)
	}
	return checkRange("slots", f.SlotCount, 1, MaxMigratedSlotCount)
}
