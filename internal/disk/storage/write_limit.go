package storage

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// A store is full if its write buffer fills before a checkpoint ends, or level 0 before a compaction does. For each, the write limit is the
// free space divided by the time that the job needs without pauses. As the writes approach a limit the job stops pausing, and at
// the limit a leader admits no more. See journal/write-limit.md.
const (
	// A job no longer pauses from these ratios of the write rate to its limit. The limit of a compaction falls until its end.
	unpacedCheckpointLoad, unpacedCompactionLoad = 0.5, 0.33
	// From highLoad the pressure is rowstore.PressureRecent for pressureTimeFactor times the job's duration, up to maxPressureTime.
	highLoad, pressureTimeFactor, maxPressureTime = 0.5, 4, 10 * time.Minute
	// It is rowstore.PressureLatent for as long, if only latentSublevelCount free sublevels would give highLoad.
	latentSublevelCount = maxSublevelCount - unpacedSublevelCount
	// From limitLoad it is rowstore.PressureAtLimit for limitPressureTime.
	limitLoad, limitPressureTime = 0.9, time.Second
	// writeRateInterval is the time of one sample of the write rate.
	writeRateInterval = 250 * time.Millisecond
	// checkpointTailShare is the time for a checkpoint's last syncs and its ingestion, as a share of that for its rows.
	checkpointTailShare = 0.1
	// minHeadroomBytes keeps the limit of a full store above 0, which means none.
	minHeadroomBytes = 1 << 10
)

// writeLimiter belongs to the store's goroutine, except for its atomic fields and meters.
type writeLimiter struct {
	checkpointMeter writeMeter
	// checkpointOutputBytes is the predicted size of the checkpoint in progress. Until its first chunk it is that of the last one.
	checkpointOutputBytes atomic.Int64
	debt                  compactionDebt

	isCheckpointUrgent, isCompactionUrgent atomic.Bool

	// checkpointedBytes sums the buffers of all checkpoints that have begun, and sublevelBytes is the expected size of the next ones.
	checkpointedBytes, sublevelBytes int64
	// writeRate is the moving average in bytes a second. Its current sample began at sampleTime, with sampleBytes written.
	writeRate   float64
	sampleTime  time.Time
	sampleBytes int64
	// bytesPerSecond is 0 if there is no limit.
	bytesPerSecond                                            float64
	latentPressureEnd, recentPressureEnd, limitingPressureEnd time.Time
	pressure                                                  rowstore.WritePressure
}

// GetWriteLimit implements rowstore.Rows. The rate is that of the last Poll.
func (s *DiskStore) GetWriteLimit() rowstore.WriteLimit {
	return rowstore.WriteLimit{BytesPerSecond: s.limiter.bytesPerSecond, WrittenBytes: s.limiter.checkpointedBytes + int64(len(s.active.records))}
}

// GetWritePressure implements Store. The result is that of the last Poll.
func (s *DiskStore) GetWritePressure() rowstore.WritePressure { return s.limiter.pressure }

// recordCheckpoint is called as a checkpoint of byteCount begins, in a store whose buffers have capacityBytes.
func (l *writeLimiter) recordCheckpoint(now time.Time, byteCount, capacityBytes int) {
	l.checkpointedBytes += int64(byteCount)
	// The log or an erasure can make one checkpoint small, and a lower rate must not lower the limit further in that way.
	l.sublevelBytes = int64(min(max(byteCount, initialBufferBytes/2), capacityBytes*maxCheckpointPercent/100))
	l.checkpointMeter.beginJob(now)
}

// recordCheckpointProgress is called after each chunk, with the share of the checkpoint that is written.
func (l *writeLimiter) recordCheckpointProgress(writtenShare float64) {
	if writtenShare > 0 {
		l.checkpointOutputBytes.Store(int64(l.checkpointMeter.getWrittenBytes() / writtenShare))
	}
}

func (l *writeLimiter) updateWriteRate(now time.Time, writtenBytes int64) {
	if elapsed := now.Sub(l.sampleTime); elapsed >= writeRateInterval {
		weight := min(elapsed.Seconds()/limitPressureTime.Seconds(), 1)
		l.writeRate += weight * (float64(max(writtenBytes-l.sampleBytes, 0))/elapsed.Seconds() - l.writeRate)
		l.sampleTime, l.sampleBytes = now, writtenBytes
	}
}

// applyLimit lowers the limit for a job that needs jobSeconds, and returns the ratio of the write rate to the job's limit.
func (l *writeLimiter) applyLimit(now time.Time, headroomBytes int64, jobSeconds float64) (load float64) {
	if jobSeconds <= 0 {
		return 0
	}
	limit := float64(max(headroomBytes, minHeadroomBytes)) / jobSeconds
	if l.bytesPerSecond == 0 || limit < l.bytesPerSecond {
		l.bytesPerSecond = limit
	}
	if load = l.writeRate / limit; load >= limitLoad {
		l.limitingPressureEnd = now.Add(limitPressureTime)
	}
	if load >= highLoad {
		extendPressure(&l.recentPressureEnd, now, jobSeconds)
	}
	return load
}

func extendPressure(end *time.Time, now time.Time, jobSeconds float64) {
	pressureSeconds := min(pressureTimeFactor*jobSeconds, maxPressureTime.Seconds())
	if newEnd := now.Add(limitPressureTime + time.Duration(pressureSeconds*float64(time.Second))); newEnd.After(*end) {
		*end = newEnd
	}
}

// updateWriteLimit is part of Poll.
func (s *DiskStore) updateWriteLimit(now time.Time) {
	limiter, metrics := &s.limiter, s.tableMetrics.Load()
	limiter.updateWriteRate(now, s.GetWriteLimit().WrittenBytes)
	limiter.bytesPerSecond = 0
	freeBytes, checkpointSeconds := int64(s.active.capacityBytes)*int64(max(100-s.active.getFillPercent(), 0))/100, 0.0
	// A checkpoint can still begin at maxSublevelCount. Only its ingestion waits.
	freeSublevelCount := max(maxSublevelCount-int64(metrics.Levels[0].Sublevels), 0) + 1
	if s.checkpointJob != nil {
		outputBytes := float64(limiter.checkpointOutputBytes.Load())
		remainingBytes := max(outputBytes-limiter.checkpointMeter.getWrittenBytes(), 0) + checkpointTailShare*outputBytes
		checkpointSeconds, freeSublevelCount = limiter.checkpointMeter.predictSeconds(now, remainingBytes), freeSublevelCount-1
	}
	checkpointLoad := limiter.applyLimit(now, freeBytes, checkpointSeconds)
	setUrgency(&limiter.isCheckpointUrgent, checkpointLoad >= unpacedCheckpointLoad, s.checkpointCredits)
	sublevelBytes := cmp.Or(limiter.sublevelBytes, int64(s.bufferCapacityBytes)*minCheckpointPercent/100)
	compactionSeconds := limiter.debt.predictSeconds(now, metrics)
	if limiter.writeRate*compactionSeconds >= highLoad*latentSublevelCount*float64(sublevelBytes) {
		extendPressure(&limiter.latentPressureEnd, now, compactionSeconds)
	}
	compactionLoad := limiter.applyLimit(now, freeBytes+freeSublevelCount*sublevelBytes, compactionSeconds)
	setUrgency(&limiter.isCompactionUrgent, compactionLoad >= unpacedCompactionLoad, s.compactionCredits)
	switch {
	case now.Before(limiter.limitingPressureEnd):
		limiter.pressure = rowstore.PressureAtLimit
	case now.Before(limiter.recentPressureEnd):
		limiter.pressure = rowstore.PressureRecent
	case now.Before(limiter.latentPressureEnd):
		limiter.pressure = rowstore.PressureLatent
	default:
		limiter.pressure = rowstore.PressureNone
	}
}

// setUrgency also ends the current pause of a job that becomes urgent.
func setUrgency(flag *atomic.Bool, isUrgent bool, credits chan<- struct{}) {
	if flag.Load() != isUrgent {
		if flag.Store(isUrgent); isUrgent {
			sendSignal(credits)
		}
	}
}
