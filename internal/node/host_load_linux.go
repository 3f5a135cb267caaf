package node

import (
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCPUTimes sums the counters of the cores in the affinity mask of the process.
func readCPUTimes() (times cpuTimes, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return times, fmt.Errorf("read the CPU affinity: %w", err)
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	stat, err := fs.Stat()
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			times.coreCount++
			times.idle, times.stolen = times.idle+core.Idle+core.Iowait, times.stolen+core.Steal
			times.total += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Idle + core.Iowait + core.Steal
		}
	}
	return times, err
}
