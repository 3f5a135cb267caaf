// Package histogram has a coarse latency histogram that is small enough to copy into every status.
package histogram

import (
	"math/bits"
	"time"
)

// BucketCount is the number of buckets of a Latency. It is part of the format of wire.CallReport.
const BucketCount = 38

// boundUnit divides every upper bound.
const boundUnit = 125 * time.Microsecond

// upperBounds are 0.25, 0.375, 0.5, 0.75, 1, 1.5 ms and so on, up to 65 s. The last bucket has no bound.
var upperBounds = func() (bounds [BucketCount - 1]time.Duration) {
	for index := range bounds {
		bounds[index] = time.Duration(2+index%2) * boundUnit << (index / 2)
	}
	return bounds
}()

// GetUpperBound returns the inclusive upper bound of a bucket other than the last.
func GetUpperBound(bucket int) time.Duration { return upperBounds[bucket] }

// findBucket returns the first bucket whose upper bound is at least duration.
func findBucket(duration time.Duration) int {
	if duration <= upperBounds[0] {
		return 0
	}
	// The two highest bits of the number of whole units below duration select the bucket.
	unitCount := uint64((duration - 1) / boundUnit)
	shift := bits.Len64(unitCount) - 2
	return min(2*shift+int(unitCount>>shift)-1, BucketCount-1)
}

// Latency counts durations. The zero value is empty. It is not safe for concurrent use.
type Latency struct {
	Counts [BucketCount]uint64 `json:"counts"`
	Sum    time.Duration       `json:"sum"`
}

// RecordDuration counts one duration.
func (l *Latency) RecordDuration(duration time.Duration) { l.RecordDurations(duration, 1) }

// RecordDurations counts duration count times.
func (l *Latency) RecordDurations(duration time.Duration, count uint64) {
	l.Counts[findBucket(duration)] += count
	l.Sum += duration * time.Duration(count)
}

// AddIncrease adds what current has recorded since its earlier copy previous.
func (l *Latency) AddIncrease(previous, current *Latency) {
	for bucket := range l.Counts {
		l.Counts[bucket] += current.Counts[bucket] - previous.Counts[bucket]
	}
	l.Sum += current.Sum - previous.Sum
}

// GetCount returns the number of recorded durations.
func (l *Latency) GetCount() uint64 {
	var total uint64
	for _, count := range l.Counts {
		total += count
	}
	return total
}

// GetQuantile estimates the duration below which fraction of the durations lie, by linear
// interpolation within its bucket. It returns 0 for an empty histogram.
func (l *Latency) GetQuantile(fraction float64) time.Duration {
	rank := fraction * float64(l.GetCount())
	if rank == 0 {
		return 0
	}
	var lowerBound time.Duration
	for bucket, upperBound := range upperBounds {
		count := float64(l.Counts[bucket])
		if rank <= count {
			return lowerBound + time.Duration(float64(upperBound-lowerBound)*rank/count)
		}
		rank, lowerBound = rank-count, upperBound
	}
	return lowerBound
}
