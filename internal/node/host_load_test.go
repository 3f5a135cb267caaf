package node

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
)

func TestHostLoadFollowsTheCountersAndSurvivesAChangeOfCores(t *testing.T) {
	var meter hostLoadMeter
	now := time.Duration(0)
	for _, coreCount := range []int{8, 2} {
		for step := range 20 {
			now += hostLoadInterval
			total := float64(coreCount*step) * hostLoadInterval.Seconds()
			meter.recordCounters(now, cpuTimes{idle: 0.405 * total, stolen: 0.125 * total, total: total, coreCount: coreCount}, now/2)
			load, expected := meter.getLoad(), health.HostLoad{SparePercent: 40, StolenPercent: 12, CoreCount: coreCount}
			expected.UsedCores = load.UsedCores
			if now > 4*time.Second && (load != expected || load.UsedCores < 0.49 || load.UsedCores > 0.51) {
				t.Fatalf("load at %v is %+v, expected %+v with 0.5 used cores", now, load, expected)
			}
		}
	}
}
