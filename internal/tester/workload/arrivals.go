package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// Partition is one of Count equal subsets of every stream's arrivals. Partitions draw independent
// random numbers, so they can run on different threads or machines.
type Partition struct{ Index, Count int }

// GetSubpartition returns the partition with the given index among count equal subsets of p. Subsets of
// different partitions are disjoint even if their counts differ.
func (p Partition) GetSubpartition(index, count int) Partition {
	return Partition{Index: index*p.Count + p.Index, Count: p.Count * count}
}

// RequestNumber identifies a request within a run, and determines its content.
type RequestNumber uint64

// GetStreamIndex returns the index of the request's stream in Workload.Streams.
func (n RequestNumber) GetStreamIndex() int { return int(n % maxStreamCount) }

// getSequence returns the request's position in its stream, approximately in order of arrival.
func (n RequestNumber) getSequence() uint64 { return uint64(n / maxStreamCount) }

// Arrivals iterates over one partition of a stream, in order of time.
type Arrivals struct {
	// Time is the current arrival, measured from the start of the run. It is Never after the last.
	Time   time.Duration
	Number RequestNumber

	stream     *Stream
	random     *rand.Rand
	numberStep RequestNumber
	// meanInterval is in nanoseconds, and set for a stream with a rate.
	meanInterval float64
	// remainingCount is set for a stream with a count.
	remainingCount int64
	// elapsed is the current arrival, in nanoseconds since the stream's start.
	elapsed float64
}

// Never is later than every arrival.
const Never time.Duration = math.MaxInt64

// NewArrivals returns the arrivals of one partition of a stream, positioned at the first.
func (w *Workload) NewArrivals(streamIndex int, partition Partition) *Arrivals {
	stream := &w.Streams[streamIndex]
	first := RequestNumber(partition.Index*maxStreamCount + streamIndex)
	arrivals := &Arrivals{
		Number:         first,
		stream:         stream,
		random:         w.NewRandom(PurposeArrivals, uint64(first)),
		numberStep:     RequestNumber(partition.Count * maxStreamCount),
		remainingCount: (stream.Count + int64(partition.Count-1-partition.Index)) / int64(partition.Count),
	}
	if stream.Rate > 0 {
		arrivals.meanInterval = float64(time.Second) * float64(partition.Count) / stream.Rate
	}
	arrivals.Time = arrivals.drawTime()
	return arrivals
}

// AdvanceToNext moves to the next arrival.
func (a *Arrivals) AdvanceToNext() { a.Time, a.Number = a.drawTime(), a.Number+a.numberStep }

func (a *Arrivals) drawTime() time.Duration {
	duration := float64(a.stream.Duration)
	switch {
	case a.stream.Rate > 0:
		if a.elapsed += a.random.ExpFloat64() * a.meanInterval; a.elapsed >= duration {
			return Never
		}
	case a.remainingCount > 0:
		// The next arrival is the minimum of remainingCount uniform draws over the remaining time.
		a.elapsed -= (duration - a.elapsed) * math.Expm1(-a.random.ExpFloat64()/float64(a.remainingCount))
		a.remainingCount--
	default:
		return Never
	}
	return a.stream.Start + time.Duration(a.elapsed)
}
