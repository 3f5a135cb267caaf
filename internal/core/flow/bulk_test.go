package flow

import (
	"testing"
	"time"
)

func TestBulkPacerLimitsTheShareOfTimeThatDelaysSmallTransactions(t *testing.T) {
	const duration, smallLatency = time.Minute, 3 * time.Millisecond
	for name, c := range map[string]struct {
		byteCount          int
		latency            time.Duration
		hasSmallArrivals   bool
		minShare, maxShare float64
	}{
		"idle":              {2 << 20, 25 * time.Millisecond, false, 0.99, 1.01},
		"tolerated latency": {256 << 10, 10 * time.Millisecond, true, 0.15, 0.18},
		"excess latency":    {2 << 20, 25 * time.Millisecond, true, 0.015, 0.02},
		"minimum rate":      {2 << 20, time.Second, true, 0.3, 0.35},
		"barely bulk":       {BulkBytes, 4 * time.Millisecond, true, 0.55, 0.65},
	} {
		var pacer BulkPacer
		var busyTime time.Duration
		for now := time.Duration(0); now < duration; {
			if c.hasSmallArrivals {
				pacer.RecordSmallArrival(now)
			}
			if !pacer.HasCapacity(now) {
				now += time.Millisecond
				continue
			}
			pacer.BeginWork(now, c.byteCount, smallLatency)
			if now, busyTime = now+c.latency, busyTime+c.latency; c.hasSmallArrivals {
				pacer.RecordSmallArrival(now)
			}
			pacer.EndWork(now, c.byteCount, c.latency, false)
		}
		if share := busyTime.Seconds() / duration.Seconds(); share < c.minShare || share > c.maxShare {
			t.Errorf("%s: bulk transactions ran for %.3f of the time, expected %v to %v", name, share, c.minShare, c.maxShare)
		}
	}
}

func TestBulkPacerDoesNotTolerateTheDelayThatItCauses(t *testing.T) {
	const byteCount, latency = 256 << 10, 12 * time.Millisecond
	var pacer BulkPacer
	startCount, smallLatency := 0, 2*time.Millisecond
	for now := time.Duration(0); now < 5*time.Second; now += latency {
		if pacer.RecordSmallArrival(now); pacer.HasCapacity(now) {
			pacer.BeginWork(now, byteCount, smallLatency)
			pacer.EndWork(now+latency, byteCount, latency, false)
			startCount, smallLatency = startCount+1, latency
		}
	}
	if startCount > 21 {
		t.Errorf("%d bulk transactions in 5 s, expected about 20, the minimum rate", startCount)
	}
}
