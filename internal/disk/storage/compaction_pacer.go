package storage

import "time"

// A compaction can wait for the end of a peak, when the CPUs and the disk have time for it. See journal/large-stores.md.
const (
	// A checkpoint whose rows arrived at minPeakWriteRate, in bytes a second, starts or extends a peak for peakExtension.
	minPeakWriteRate, peakExtension = 512 << 10, 30 * time.Second
	// peakWriteDelay is the pause after each chunk of a compaction without backlog during a peak, for 0.25 MB/s.
	peakWriteDelay = time.Second
	// minCompactionTime is the time that compactions have without pauses, before the checkpoints of a peak reach maxSublevelCount.
	// The count falls only at the end of a compaction, and one of a large store takes tens of seconds.
	minCompactionTime = 90 * time.Second
)

// writePeak describes the last checkpoint of a peak.
type writePeak struct {
	end time.Time
	// unpacedSublevelCount is the constant of that name, or less if the checkpoints are frequent.
	unpacedSublevelCount int
}

// getPeak returns nil unless a peak is in progress.
func (s *DiskStore) getPeak() *writePeak {
	if peak := s.lastPeak.Load(); peak != nil && time.Now().Before(peak.end) {
		return peak
	}
	return nil
}

// recordWriteRate is called when a checkpoint of byteCount bytes begins, which were written during interval.
func (s *DiskStore) recordWriteRate(byteCount int, interval time.Duration) {
	// The interval of a small checkpoint, such as one for an erasure, says little about the load.
	if byteCount >= initialBufferBytes/4 && float64(byteCount) >= minPeakWriteRate*interval.Seconds() {
		checkpointCount := int(min(minCompactionTime/max(interval, 1), maxSublevelCount))
		s.lastPeak.Store(&writePeak{end: time.Now().Add(peakExtension), unpacedSublevelCount: min(maxSublevelCount-checkpointCount, unpacedSublevelCount)})
	}
}

// newCompactionPacer returns the pacer of all compactions, which run one at a time.
func (s *DiskStore) newCompactionPacer() writePacer {
	var congestion diskCongestion
	return writePacer{
		ctx: s.ctx, chunkBytes: chunkBytes, maxDelay: maxWriteDelay, credits: s.compactionCredits, byteCount: &s.compactionBytes,
		getBacklogPercent: s.getCompactionBacklogPercent,
		getMinDelay: func(writeTime time.Duration) time.Duration {
			delay := congestion.getDelay(writeTime)
			if s.getPeak() != nil {
				delay += peakWriteDelay
			}
			if delay == 0 {
				return 0
			}
			return delay * time.Duration(100-min(max(s.getCompactionBacklogPercent(), 0), 100)) / 100
		},
	}
}

// computeSublevelBacklogPercent accepts a nil peak.
func computeSublevelBacklogPercent(sublevelCount int, peak *writePeak) int {
	unpacedCount := unpacedSublevelCount
	if peak != nil {
		unpacedCount = max(peak.unpacedSublevelCount, maxCompactionSublevelCount+1)
	}
	return (sublevelCount - maxCompactionSublevelCount) * 100 / (unpacedCount - maxCompactionSublevelCount)
}

func (s *DiskStore) getCompactionBacklogPercent() int {
	percent := computeSublevelBacklogPercent(s.getSublevelCount(), s.getPeak())
	// A rewrite also waits for the compaction that has the only slot.
	if startTime := s.rewriteStartTime.Load(); startTime != nil {
		return max(percent, s.getErasureBacklogPercent(*startTime))
	}
	return percent
}
