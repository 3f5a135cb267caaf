package storage

import "time"

// A compaction can wait for the end of a peak, when the CPUs and the disk have time for it. See journal/large-stores.md.
const (
	// A checkpoint whose rows arrived at minPeakWriteRate, in bytes a second, starts or extends a peak for peakExtension.
	minPeakWriteRate, peakExtension = 512 << 10, 30 * time.Second
	// peakWriteDelay is the pause after each chunk of a compaction without backlog during a peak, for 0.25 MB/s.
	peakWriteDelay = time.Second
)

func (s *DiskStore) isInPeak() bool {
	end := s.peakEnd.Load()
	return end != nil && time.Now().Before(*end)
}

// recordWriteRate is called when a checkpoint of byteCount bytes begins, which were written during interval.
func (s *DiskStore) recordWriteRate(byteCount int, interval time.Duration) {
	// The interval of a small checkpoint, such as one for an erasure, says little about the load.
	if byteCount >= initialBufferBytes/4 && float64(byteCount) >= minPeakWriteRate*interval.Seconds() {
		s.peakEnd.Store(new(time.Now().Add(peakExtension)))
	}
}

// newCompactionPacer returns the pacer of all compactions, which run one at a time.
func (s *DiskStore) newCompactionPacer() writePacer {
	var congestion diskCongestion
	return writePacer{
		ctx: s.ctx, chunkBytes: chunkBytes, maxDelay: maxWriteDelay, credits: s.compactionCredits, byteCount: &s.compactionBytes,
		getBacklogPercent: s.getCompactionBacklogPercent, meter: &s.limiter.debt.meter, isUrgent: &s.limiter.isCompactionUrgent,
		getMinDelay: func(writeTime time.Duration) time.Duration {
			delay := congestion.getDelay(writeTime)
			if s.isInPeak() {
				delay += peakWriteDelay
			}
			if delay == 0 {
				return 0
			}
			return delay * time.Duration(100-min(max(s.getCompactionBacklogPercent(), 0), 100)) / 100
		},
	}
}

func (s *DiskStore) getCompactionBacklogPercent() int {
	percent := (s.getSublevelCount() - maxCompactionSublevelCount) * 100 / (unpacedSublevelCount - maxCompactionSublevelCount)
	// A rewrite also waits for the compaction that has the only slot.
	if startTime := s.rewriteStartTime.Load(); startTime != nil {
		return max(percent, s.getErasureBacklogPercent(*startTime))
	}
	return percent
}
