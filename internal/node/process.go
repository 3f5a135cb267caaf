package node

import (
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/wallclock"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func readResourceUsage() (usage unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return usage
}

func readCPUTime() time.Duration {
	usage := readResourceUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readPeakMemoryBytes prefers VmHWM, because on Linux ru_maxrss starts at the peak of the parent process.
func readPeakMemoryBytes() uint64 {
	if process, err := procfs.Self(); err == nil {
		if status, err := process.NewStatus(); err == nil && status.VmHWM > 0 {
			return status.VmHWM
		}
	}
	maxResidentSize := uint64(readResourceUsage().Maxrss)
	if runtime.GOOS == "darwin" {
		return maxResidentSize
	}
	return maxResidentSize << 10
}

func describeHostCPU() admin.HostCPU {
	times, err := readCPUTimes()
	if err != nil {
		return admin.HostCPU{}
	}
	toDuration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	return admin.HostCPU{CoreCount: times.coreCount, BusyTime: toDuration(times.total - times.idle - times.stolen), StealTime: toDuration(times.stolen)}
}

func (n *node) describeProcess() admin.Process {
	usage := readResourceUsage()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	diskUsage, _ := vfs.Default.GetDiskUsage(n.directory.GetPath()) // It is zero after an error.
	uptime := n.GetUptime()
	return admin.Process{
		PID:                       os.Getpid(),
		Uptime:                    uptime,
		ReplicaUptime:             uptime,
		WallClock:                 wallclock.Now(),
		UserTime:                  time.Duration(usage.Utime.Nano()),
		SystemTime:                time.Duration(usage.Stime.Nano()),
		ContextSwitches:           uint64(usage.Nvcsw + usage.Nivcsw),
		PeakMemoryBytes:           readPeakMemoryBytes(),
		HeapBytes:                 samples[0].Value.Uint64() - n.getBallastBytes(),
		GCCycles:                  samples[1].Value.Uint64(),
		StartedEmpty:              n.startedEmpty.Load(),
		LastCorruptionUnixSeconds: n.lastCorruptionUnixSeconds.Load(),
		Corruptions:               n.corruptions.Load(),
		IsDiskFull:                n.fs.IsFull(),
		DiskFreeBytes:             diskUsage.AvailBytes,
		DiskTotalBytes:            diskUsage.TotalBytes,
		ProcessorCount:            runtime.GOMAXPROCS(0),
		HostCPU:                   describeHostCPU(),
	}
}
