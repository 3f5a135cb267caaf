package node

import (
	"math/bits"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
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
	// workersPerCore limits the processors of workers, for each core of one leader's share of the host.
	workersPerCore = 4
)

// configureRuntime sets the initial processor count, unless the environment does. The garbage
// collector keeps its defaults: the rows are outside the heap, so a cycle is short.
func configureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(minProcessorCount)
	}
}

// processorScaler sets GOMAXPROCS. It follows the CPU use within seconds, and workers at once.
//
// The runtime polls the network only on a processor without other work, and otherwise every 10 ms.
// So each worker needs a processor of its own, or it delays the event loop. See journal/cold-reads.md.
type processorScaler struct {
	minCount, maxCount, maxWorkerCount int
	setCount                           func(count int)
	// peakWorkerCount is the highest count of workers since the last updateCount, rounded up.
	peakWorkerCount atomic.Int32

	// mutex guards the fields below.
	mutex sync.Mutex
	// scaledCount follows the CPU use, and count is the last argument of setCount.
	scaledCount, count    int
	lastTime, lastCPUTime time.Duration
}

func newProcessorScaler(hostNodeCount int) *processorScaler {
	count := runtime.GOMAXPROCS(0)
	return &processorScaler{
		minCount: count, maxCount: max(count, runtime.NumCPU()), scaledCount: count, count: count,
		maxWorkerCount: max(workersPerCore*keyspace.ReplicaCount*runtime.NumCPU()/hostNodeCount, 1),
		setCount:       func(count int) { runtime.GOMAXPROCS(count) },
	}
}

// reserveProcessors gives workerCount goroutines a processor each, until the second next updateCount.
// Any goroutine may call it.
func (s *processorScaler) reserveProcessors(workerCount int) {
	// Each change stops the world, so the count is rounded up to a power of two.
	workerCount = min(1<<bits.Len(uint(workerCount-1)), s.maxWorkerCount)
	if workerCount <= int(s.peakWorkerCount.Load()) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peakWorkerCount.Store(max(s.peakWorkerCount.Load(), int32(workerCount)))
	if count := s.minCount + workerCount; count > s.count {
		s.count = count
		s.setCount(count)
	}
}

// updateCount follows the CPU use and the workers since the previous call. A relay needs one more processor.
func (s *processorScaler) updateCount(now, cpuTime time.Duration, hasRelay bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usedCores := float64(cpuTime-s.lastCPUTime) / float64(now-s.lastTime)
	s.lastTime, s.lastCPUTime = now, cpuTime
	switch otherCount := max(s.scaledCount-1, 1); {
	case usedCores > highUtilization*float64(otherCount):
		s.scaledCount = min(1+otherCount*processorGrowthFactor, s.maxCount)
	case usedCores < lowUtilization*float64(otherCount+1):
		s.scaledCount = max(1+otherCount/2, s.minCount)
	}
	if s.count = max(s.scaledCount, s.minCount+int(s.peakWorkerCount.Swap(0))); hasRelay {
		s.count++
	}
	s.setCount(s.count)
}
