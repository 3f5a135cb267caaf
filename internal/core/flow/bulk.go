package flow

import (
	"cmp"
	"time"
)

// BulkBytes is the size from which a transaction delays the others that share its connection or its
// log entries. It then waits behind them. See journal/client-isolation.md.
const BulkBytes = 16 << 10

const (
	// Bulk transactions are paced while small ones arrive at most smallArrivalGap apart.
	smallArrivalGap = 100 * time.Millisecond
	// They then start only while fewer than pacedBulkBytes are in progress.
	pacedBulkBytes = 128 << 10
	// Each is followed by a pause of bulkPauseRatio times its latency, in proportion if it is below
	// pacedBulkBytes.
	bulkPauseRatio = 2
	// A latency of toleratedLatencyFactor times the mean of small transactions about doubles their p99.
	// The excess may fill only 1/excessPauseRatio of the time, down to minBulkRate in bytes per second.
	toleratedLatencyFactor = 4
	excessPauseRatio       = 100
	minBulkRate            = 1 << 20
	// That mean grows by at most its own value in latencyGrowthTime.
	latencyGrowthTime = 30 * time.Second

	// MinChunkBytes is the size above which a transaction logs its values in chunks. Each is followed by a
	// pause of chunkPauseRatio times its latency, up to maxChunkPause, and so is a transaction without chunks.
	// Where small transactions are slow, a chunk has what chunkRate, in bytes per second, gives in that time.
	MinChunkBytes, maxChunkBytes   = 128 << 10, 1 << 20
	chunkRate                      = 64 << 20
	chunkPauseRatio, maxChunkPause = 5, 50 * time.Millisecond
)

// BulkPacer decides when a leader starts a bulk transaction. The zero value is ready for use.
type BulkPacer struct {
	activeBytes int
	// pacingEnd follows the last small transaction, and nextStart the last bulk one.
	pacingEnd, nextStart time.Duration
	// smallLatency is the mean latency of small transactions at sampleTime. It rises slowly, because
	// bulk transactions would otherwise be tolerated for the delay that they have caused.
	smallLatency, sampleTime time.Duration
}

// RecordSmallArrival notes a transaction that bulk ones must not delay.
func (p *BulkPacer) RecordSmallArrival(now time.Duration) { p.pacingEnd = now + smallArrivalGap }

// IsPacing reports whether small transactions are arriving.
func (p *BulkPacer) IsPacing(now time.Duration) bool { return now < p.pacingEnd }

// HasCapacity reports whether a bulk transaction may start.
func (p *BulkPacer) HasCapacity(now time.Duration) bool { return p.HasCapacityWithout(now, 0) }

// HasCapacityWithout is HasCapacity if ignoredBytes of the started transactions did not count.
func (p *BulkPacer) HasCapacityWithout(now time.Duration, ignoredBytes int) bool {
	return !p.IsPacing(now) || p.activeBytes-ignoredBytes < pacedBulkBytes && now >= p.nextStart
}

// BeginWork counts a bulk transaction. smallLatency is the mean latency of small ones, or 0 if unknown.
func (p *BulkPacer) BeginWork(now time.Duration, byteCount int, smallLatency time.Duration) {
	growth := time.Duration(float64(p.smallLatency) * float64(now-p.sampleTime) / float64(latencyGrowthTime))
	p.smallLatency, p.sampleTime = min(smallLatency, cmp.Or(p.smallLatency+growth, smallLatency)), now
	p.activeBytes += byteCount
}

// GetNextStart returns the end of the current pause.
func (p *BulkPacer) GetNextStart() time.Duration { return p.nextStart }

// GetChunkBytes returns the size of the next chunk of values.
func (p *BulkPacer) GetChunkBytes() int {
	return min(max(int(p.smallLatency.Seconds()*chunkRate), MinChunkBytes), maxChunkBytes)
}

// GetChunkPause returns the pause after a chunk that took latency to commit.
func (p *BulkPacer) GetChunkPause(now, latency time.Duration) time.Duration {
	if !p.IsPacing(now) {
		return 0
	}
	return min(chunkPauseRatio*latency, maxChunkPause)
}

// EndWork undoes one BeginWork, and starts the pause. isChunked is true if the transaction's values were
// logged in chunks, so that its latency did not delay others.
func (p *BulkPacer) EndWork(now time.Duration, byteCount int, latency time.Duration, isChunked bool) {
	if p.activeBytes -= byteCount; !p.IsPacing(now) {
		p.nextStart = now
		return
	}
	pause := bulkPauseRatio * min(latency, smallArrivalGap)
	if !isChunked {
		pause = max(pause, p.GetChunkPause(now, latency))
	}
	pause = pause * time.Duration(min(byteCount, pacedBulkBytes)) / pacedBulkBytes
	if p.smallLatency > 0 && !isChunked {
		excessPause := excessPauseRatio * (latency - toleratedLatencyFactor*p.smallLatency)
		pause = max(pause, min(excessPause, time.Duration(byteCount)*time.Second/minBulkRate))
	}
	// The pauses of concurrent small ones add up, but those of a load that began unpaced do not.
	p.nextStart = max(p.nextStart, min(max(p.nextStart, now), now+smallArrivalGap)+pause)
}
