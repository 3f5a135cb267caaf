package node

import (
	"testing"
	"time"
)

func TestProcessorCountFollowsCPUUseAndWorkers(t *testing.T) {
	actualCount := 2
	scaler := &processorScaler{minCount: 2, maxCount: 8, maxWorkerCount: 12, scaledCount: 2, count: 2, setCount: func(count int) { actualCount = count }}
	var now, cpuTime time.Duration
	for second, step := range []struct {
		usedCores                  float64
		workerCount, expectedCount int
	}{{0.5, 0, 2}, {1.2, 0, 4}, {1.5, 0, 4}, {3.5, 0, 8}, {8, 1, 8}, {0.5, 0, 4}, {0.5, 0, 2}, {0, 3, 6}, {0, 16, 14}, {0, 0, 2}} {
		if step.workerCount > 0 {
			if scaler.reserveProcessors(step.workerCount); actualCount != step.expectedCount {
				t.Fatalf("second %d: %d processors as soon as %d workers run, expected %d", second, actualCount, step.workerCount, step.expectedCount)
			}
		}
		now, cpuTime = now+time.Second, cpuTime+time.Duration(step.usedCores*float64(time.Second))
		if scaler.updateCount(now, cpuTime, false); actualCount != step.expectedCount {
			t.Fatalf("second %d with %v cores: %d processors, expected %d", second, step.usedCores, actualCount, step.expectedCount)
		}
	}
}
