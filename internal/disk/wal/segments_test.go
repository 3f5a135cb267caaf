package wal

import (
	"testing"
	"testing/synctest"
	"time"
)

// The spare segment is twice as large as the current one, so its fill is faster than the log.
func TestFillFollowsTheRateOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, chunkCount = 32 << 10, 2 * defaultSegmentBytes / fillChunkBytes
		s := &segmentSet{
			live: []*segment{{size: defaultSegmentBytes, boundaries: []int64{0}}}, isTaskRunning: true,
			chunkCount: chunkCount, unpermittedCount: chunkCount, fillPermits: make(chan bool, chunkCount),
		}
		for _, phase := range []struct {
			bytesPerSecond time.Duration
			isFilled       bool
		}{{900 << 10, true}, {2 << 20, false}, {600 << 10, true}} {
			isFilled := !phase.isFilled
			for range 2 * rateWindowBytes / frameBytes {
				time.Sleep(frameBytes * time.Second / phase.bytesPerSecond)
				s.allocateFrame(0, make([]byte, frameBytes))
				for len(s.fillPermits) > 0 {
					isFilled = <-s.fillPermits
				}
			}
			if isFilled != phase.isFilled {
				t.Errorf("at %d bytes a second, the last chunk's permit is %t, expected %t", phase.bytesPerSecond, isFilled, phase.isFilled)
			}
		}
	})
}
