package node

import (
	"testing"
	"time"
)

func TestProcessorCountFollowsCPUUse(t *testing.T) {
	scaler := &processorScaler{minCount: 2, maxCount: 8, count: 2}
	var now, cpuTime time.Duration
	for second, step := range []struct {
		usedCores     float64
		expectedCount int
	}{{0.5, 2}, {1.2, 4}, {1.5, 4}, {3.5, 8}, {8, 8}, {0.5, 4}, {0.5, 2}, {0, 2}} {
		now, cpuTime = now+time.Second, cpuTime+time.Duration(step.usedCores*float64(time.Second))
		if count := scaler.computeProcessorCount(now, cpuTime); count != step.expectedCount {
			t.Fatalf("second %d with %v cores: %d processors, expected %d", second, step.usedCores, count, step.expectedCount)
		}
	}
}
