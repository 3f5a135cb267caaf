// Package hostmemory reads how much memory a process may use.
package hostmemory

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// ReadLimit returns the bytes of the machine's memory, or the limit of the process's cgroup (version
// 1 or 2) if that is lower.
func ReadLimit() (uint64, error) {
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the size of the machine's memory: %w", err)
	}
	cgroupBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.Limit(machineBytes))()
	return min(machineBytes, cgroupBytes), err
}
