package node

import (
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/wallclock"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const (
	// minProcessorCount is the usual GOMAXPROCS of a node: one processor for the event loop, which
	// keeps it during short waits, and one for all else. Each further one costs CPU time in every
	// wake-up and every garbage collection. See journal/event-loop.md.
	minProcessorCount = 2

	// The processors beyond the event loop's are multiplied when they are busier than
	// highUtilization, and halved when they are less busy than lowUtilization.
	highUtilization, lowUtilization = 0.8, 0.15
	processorGrowthFactor           = 3
)

// configureRuntime sets the initial processor count, unless the environment does. The garbage
// collector keeps its defaults: the rows are outside the heap, so a cycle is short.
func configureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(minProcessorCount)
	}
}

// processorScaler adds processors while the HTTP API needs them.
type processorScaler struct {
	minCount, maxCount, count int
	lastTime, lastCPUTime     time.Duration
}

func newProcessorScaler() *processorScaler {
	count := runtime.GOMAXPROCS(0)
	return &processorScaler{minCount: count, maxCount: max(count, runtime.NumCPU()), count: count}
}

// computeProcessorCount returns the processor count for the CPU use since the previous call.
func (s *processorScaler) computeProcessorCount(now, cpuTime time.Duration) int {
	usedCores := float64(cpuTime-s.lastCPUTime) / float64(now-s.lastTime)
	s.lastTime, s.lastCPUTime = now, cpuTime
	switch otherCount := max(s.count-1, 1); {
	case usedCores > highUtilization*float64(otherCount):
		s.count = min(1+otherCount*processorGrowthFactor, s.maxCount)
	case usedCores < lowUtilization*float64(otherCount+1):
		s.count = max(1+otherCount/2, s.minCount)
	}
	return s.count
}

func readResourceUsage() (usage unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return usage
}

func readCPUTime() time.Duration {
	usage := readResourceUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (n *node) describeProcess() admin.Process {
	usage := readResourceUsage()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	peakMemoryBytes := uint64(usage.Maxrss)
	if runtime.GOOS != "darwin" {
		peakMemoryBytes <<= 10
	}
	return admin.Process{
		PID:             os.Getpid(),
		Uptime:          n.getUptime(),
		WallClock:       wallclock.Now(),
		UserTime:        time.Duration(usage.Utime.Nano()),
		SystemTime:      time.Duration(usage.Stime.Nano()),
		ContextSwitches: uint64(usage.Nvcsw + usage.Nivcsw),
		PeakMemoryBytes: peakMemoryBytes,
		HeapBytes:       samples[0].Value.Uint64(),
		GCCycles:        samples[1].Value.Uint64(),
		StartedEmpty:    n.startedEmpty,
		Corruptions:     n.corruptions.Load(),
		IsDiskFull:      n.fs.isFull(),
		ProcessorCount:  runtime.GOMAXPROCS(0),
	}
}
