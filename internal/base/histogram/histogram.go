// Package histogram has a coarse latency histogram that is small enough to copy into every status.
package histogram

import (
	"slices"
	"time"
)

// BucketCount is the number of buckets of a Latency. It is part of the format of wire.CallReport.
const BucketCount = 38

// upperBounds are 0.25, 0.375, 0.5, 0.75, 1, 1.5 ms and so on, up to 65 s. The last bucket has no bound.
var upperBounds = func() (bounds [BucketCount - 1]time.Duration) {
	for index := range bounds {
		bounds[index] = time.Duration(2+index%2) * 125 * time.Microsecond << (index / 2)
	}
	return bounds
}()

// GetUpperBound returns the inclusive upper bound of a bucket other than the last.
func GetUpperBound(bucket int) time.Duration { return upperBounds[bucket] }

// Latency counts durations. The zero value is empty. It is not safe for concurrent use.
type Latency struct {
	Counts [BucketCount]uint64 `json:"counts"`
	Sum    time.Duration       `json:"sum"`
}

// RecordDuration counts one duration.
func (l *Latency) RecordDuration(duration time.Duration) { l.RecordDurations(duration, 1) }

// RecordDurations counts duration count times.
func (l *Latency) RecordDurations(duration time.Duration, count uint64) {
	bucket, _ := slices.BinarySearch(upperBounds[:], duration)
	l.Counts[bucket] += count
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
