package wal

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The spare segment is larger than the current one, so its fill is faster than the log.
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

func TestSegmentSizeFollowsTheWritesWithMaxSegmentAge(t *testing.T) {
	const segmentBytes, maxAge = 256 << 10, time.Hour
	for frameInterval, expectedBytes := range map[time.Duration]int64{maxAge: segmentBytes / segmentGrowthRange, time.Second: segmentBytes} {
		synctest.Test(t, func(t *testing.T) {
			s := &segmentSet{
				fs: vfs.NewMem(), segmentBytes: segmentBytes, maxAge: maxAge, live: []*segment{{boundaries: []int64{0}}},
				taskResults: make(chan *segment, 1), closed: make(chan struct{}),
			}
			for frameNumber := range uint64(800) {
				time.Sleep(frameInterval)
				s.allocateFrame(frameNumber, make([]byte, blockSize))
			}
			if actualBytes := s.live[len(s.live)-1].size; actualBytes != expectedBytes {
				t.Errorf("with a frame every %v, the last segment has %d bytes, expected %d", frameInterval, actualBytes, expectedBytes)
			}
			if err := s.close(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestFailedRemovalOfAnOldSegmentIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failedPath atomic.Pointer[string]
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemove && operation.Path != "" && failedPath.CompareAndSwap(nil, &operation.Path) {
				return syscall.EIO
			}
			return nil
		}))
		s := &segmentSet{
			fs: fs, segmentBytes: 256 << 10, maxAge: time.Hour, live: []*segment{{boundaries: []int64{0}}},
			taskResults: make(chan *segment, 1), closed: make(chan struct{}),
		}
		for frameNumber := range uint64(40) {
			time.Sleep(s.maxAge / 4)
			s.allocateFrame(frameNumber, make([]byte, blockSize))
			s.recycleSegments(frameNumber)
		}
		if err := s.close(); err != nil || failedPath.Load() == nil {
			t.Fatalf("close returned %v and the failed path is %v, expected no error and a path", err, failedPath.Load())
		}
		if _, err := fs.Stat(*failedPath.Load()); err == nil {
			t.Errorf("%s remains after one failed removal", *failedPath.Load())
		}
	})
}

// A checkpoint truncates the log every intervalFrameCount frames, to the frames of the last interval. One early checkpoint is late.
func TestLogCyclesThroughLittleMoreThanItsLiveFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentBytes, intervalFrameCount, maxLiveBytes = 1 << 20, 256, 2 * 256 * blockSize
		s := &segmentSet{
			fs: vfs.NewMem(), segmentBytes: segmentBytes, live: []*segment{{boundaries: []int64{0}}},
			taskResults: make(chan *segment, 1), closed: make(chan struct{}),
		}
		var written []*segment
		for frameNumber := range uint64(20 * intervalFrameCount) {
			time.Sleep(time.Millisecond)
			target := s.allocateFrame(frameNumber, make([]byte, blockSize)).segment
			interval := frameNumber / intervalFrameCount
			if interval >= 15 && !slices.Contains(written, target) {
				written = append(written, target)
			}
			if interval >= 5 && frameNumber%intervalFrameCount == 0 {
				s.recycleSegments(frameNumber - intervalFrameCount)
			}
		}
		if byteCount := sumSizes(written); byteCount > maxLiveBytes*7/4 {
			t.Errorf("the last intervals wrote to segments of %d bytes, expected at most 1.75 times the %d live bytes", byteCount, maxLiveBytes)
		}
		if err := s.close(); err != nil {
			t.Error(err)
		}
	})
}
