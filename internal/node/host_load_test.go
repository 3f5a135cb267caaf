package node

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestHostLoadSeparatesAStallFromABusyHost(t *testing.T) {
	cases := []struct {
		name                      string
		period, runTime           time.Duration
		idle, stolen              float64
		minStall, maxStall, spare int
	}{
		{"healthy", time.Second, time.Second, 0.5, 0, 0, 0, 50},
		{"stopped by signals", 10 * time.Millisecond, 3 * time.Millisecond, 0.7, 0, 35, 70, 70},
		{"stopped by a quota", 100 * time.Millisecond, 30 * time.Millisecond, 0.7, 0, 50, 70, 70},
		{"stopped by the hypervisor", 10 * time.Millisecond, 3 * time.Millisecond, 0, 0.7, 69, 70, 0},
		{"briefly stopped by the hypervisor", time.Second, time.Second, 0.4, 0.12, 19, 20, 40},
		{"idle with steal time", time.Second, time.Second, 0.97, 0.015, 0, 3, 97},
		{"busy", 10 * time.Millisecond, 3 * time.Millisecond, 0.05, 0, 0, 5, 5},
		{"paused once", time.Minute, 4 * time.Second, 0.5, 0, 1, 25, 50},
	}
	for _, c := range cases {
		var meter hostLoadMeter
		random := rand.New(rand.NewPCG(1, 0))
		for now := time.Duration(0); now < 6*time.Second; {
			sleep, delay := minProbeSleep+time.Duration(random.Int64N(int64(minProbeSleep))), time.Duration(0)
			if phase := (now + sleep) % c.period; phase > c.runTime {
				delay = c.period - phase
			}
			now += sleep + delay
			meter.recordWake(sleep, delay)
			total := 8 * now.Seconds()
			meter.recordCounters(now, cpuTimes{idle: c.idle * total, stolen: c.stolen * total, total: total, coreCount: 8}, now/2)
		}
		load := meter.getLoad()
		if load.StallPercent < c.minStall || load.StallPercent > c.maxStall || load.SparePercent < c.spare-1 || load.SparePercent > c.spare || int(10*load.UsedCores+0.5) != 5 {
			t.Errorf("%s: load is %+v, expected a stall of %d to %d%%, %d%% spare and 0.5 cores", c.name, load, c.minStall, c.maxStall, c.spare)
		}
	}
}

func TestProbeIsSparseOnlyWhileWakeUpsAreOnTime(t *testing.T) {
	var meter hostLoadMeter
	for index, step := range []struct {
		delay    time.Duration
		isSparse bool
	}{{0, false}, {0, true}, {2 * lateWakeDelay, true}, {2 * lateWakeDelay, false}, {0, false}, {0, true}} {
		meter.probeWakeDelays(func(sleeps [probeSleepCount]time.Duration, maxDelay time.Duration) []time.Duration {
			if isSparse := sleeps[0] >= sparseProbeFactor*minProbeSleep && maxDelay == lateWakeDelay; isSparse != step.isSparse {
				t.Errorf("series %d has sleeps %v and maxDelay %v, expected isSparse %t", index, sleeps, maxDelay, step.isSparse)
			}
			return []time.Duration{step.delay}
		})
	}
}
