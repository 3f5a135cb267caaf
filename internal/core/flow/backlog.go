package flow

import (
	"cmp"
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

const (
	// rateInterval is the busy time over which a Backlog measures its service rate.
	rateInterval = 200 * time.Millisecond
	// minRefusalCount is the shortest queue whose service rate says anything about the capacity.
	minRefusalCount = 32
	// A queue refuses nothing until it has been busy for 1/earlyRefusalFactor of the timeout.
	earlyRefusalFactor = 10
	// A timeout below 1/shortTimeoutDivisor of the mean is too short to be evidence of overload.
	shortTimeoutDivisor = 4
	// maxWaitSeconds bounds the predicted wait of a queue that serves nothing.
	maxWaitSeconds = 1e6
	// Overload is sustained once refusals have continued for sustainedTime, with no gap that long.
	sustainedTime = time.Second
	// sustainedWait is the longest predicted wait under sustained overload. It keeps the queue from
	// running empty, and lets it drain at once when the overload ends.
	sustainedWait = 250 * time.Millisecond
	// arrivalLimitWait replaces it in GetArrivalLimit. Half of the difference is for the arrivals that pass one limit,
	// and the rest for those that are on their way when it is given.
	arrivalLimitWait = 100 * time.Millisecond
	// WaitsPerTimeout is the least ratio of an item's timeout to its wait while arrivals are refused.
	WaitsPerTimeout = 3
)

// MinRetryDelay and MaxRetryDelay bound the delay that a refused client is asked to wait.
const (
	MinRetryDelay = 100 * time.Millisecond
	MaxRetryDelay = time.Second
)

// Backlog decides which arrivals a FIFO queue accepts. The zero value is an empty queue.
//
// A queue's length cannot tell a burst, which must be served, from overload, which must be refused.
// So it refuses an arrival that would wait for more than half of its timeout at the measured service rate,
// once it has been busy for a third of that timeout. A longer wait is refused sooner in proportion.
//
// A queue also grows when its server becomes slow, and the cluster then replaces that within a second or two. So
// refusals begin only if the wait would be too long at the recent Throughput as well.
type Backlog struct {
	// Throughput counts the items that the server has started, including those that did not queue. Its owner may leave it at zero.
	Throughput PeakRate
	count      int
	// busyStart is when the queue was last empty.
	busyStart time.Duration
	// servedCount items left the queue in the busy time since intervalStart.
	intervalStart time.Duration
	servedCount   int
	// rate is in items per second. It is 0 until an interval with service is complete.
	rate float64
	// meanTimeout is the moving average of the timeouts that CheckArrival has accepted.
	meanTimeout time.Duration
	// emptyStart is when the queue last became empty.
	emptyStart time.Duration
	// refusalStart and refusalEnd bound the current series of refusals.
	refusalStart, refusalEnd time.Duration
}

// GetCount returns the length of the queue.
func (b *Backlog) GetCount() int { return b.count }

// AddItem counts an arrival.
func (b *Backlog) AddItem(now time.Duration) {
	if b.count++; b.count == 1 {
		b.busyStart, b.intervalStart = now, b.intervalStart+now-b.emptyStart
	}
}

// RemoveItem counts a departure. wasServed is false for an item that expired or was canceled.
func (b *Backlog) RemoveItem(now time.Duration, wasServed bool) {
	if wasServed {
		b.servedCount++
	}
	b.updateRate(now)
	if b.count--; b.count == 0 {
		b.emptyStart = now
	}
}

// ResumeService discards the measurements of a time in which the queue had no server, unless it
// is overloaded anyway. Throughput does not decay in that time, because a new server starts slowly.
func (b *Backlog) ResumeService(now time.Duration) {
	if !b.IsRefusing(now) {
		if !mutation.IsActive("outage-erases-the-throughput") {
			b.Throughput.intervalStart, b.Throughput.count = now, 0
		}
		*b = Backlog{Throughput: b.Throughput, count: b.count, meanTimeout: b.meanTimeout, busyStart: now, intervalStart: now, emptyStart: now}
	}
}

func (b *Backlog) updateRate(now time.Duration) {
	if elapsed := now - b.intervalStart; elapsed >= rateInterval {
		sample := float64(b.servedCount) / elapsed.Seconds()
		b.rate = (cmp.Or(b.rate, sample) + sample) / 2
		b.intervalStart, b.servedCount = now, 0
	}
}

// getRate estimates the rate from the current interval until one is complete.
func (b *Backlog) getRate(now time.Duration) float64 {
	if b.updateRate(now); b.rate > 0 || b.servedCount == 0 {
		return b.rate
	}
	return float64(b.servedCount) / max(now-b.intervalStart, time.Microsecond).Seconds()
}

// CheckArrival returns 0 if the queue should accept an item that has this timeout left. Otherwise it
// returns the delay after which the client may try again.
//
// A series of refusals makes the queue stricter for all arrivals. So the refusal of a timeout that is much shorter than
// those of the queued items, as that of a last retry, neither begins nor continues one.
func (b *Backlog) CheckArrival(now, timeout time.Duration) (retryDelay time.Duration) {
	if b.count < minRefusalCount || timeout >= b.getMinTimeout(now) {
		b.meanTimeout += (timeout - b.meanTimeout) / smoothingWeight
		return 0
	}
	if timeout >= b.meanTimeout/shortTimeoutDivisor {
		b.RecordRefusal(now)
	} else if !b.IsRefusing(now) {
		return MinRetryDelay
	}
	return b.GetRetryDelay(now)
}

// ArrivalLimit lets callers refuse an arrival before they build it. It is stricter than CheckArrival, and
// stays valid however many arrivals follow it.
type ArrivalLimit struct {
	// The first arrival needs MinTimeout, and each further one TimeoutPerItem more.
	MinTimeout, TimeoutPerItem time.Duration
	// MaxCount is the number of arrivals after which all are refused.
	MaxCount int
}

// AcceptsArrival reports whether an arrival with this timeout may follow earlierCount others.
func (a ArrivalLimit) AcceptsArrival(earlierCount int, timeout time.Duration) bool {
	return earlierCount < a.MaxCount && timeout >= a.MinTimeout+time.Duration(max(earlierCount, 0))*a.TimeoutPerItem
}

// GetArrivalLimit applies while IsRefusing. An item needs serviceTime after it has left the queue.
func (b *Backlog) GetArrivalLimit(now, serviceTime time.Duration) ArrivalLimit {
	wait := b.predictWait(now)
	rate := max(b.getRate(now), minRefusalCount/arrivalLimitWait.Seconds())
	limit := ArrivalLimit{
		MinTimeout:     max(WaitsPerTimeout*wait, wait+serviceTime),
		TimeoutPerItem: time.Duration(WaitsPerTimeout*float64(time.Second)/rate) + 1,
		MaxCount:       math.MaxInt32,
	}
	if b.isSustained(now) {
		if limit.MaxCount = int(rate * (sustainedWait - arrivalLimitWait).Seconds() / 2); wait > arrivalLimitWait {
			limit.MaxCount = 0
		}
	}
	return limit
}

func (b *Backlog) isSustained(now time.Duration) bool { return now-b.refusalStart >= sustainedTime }

// predictWait returns 0 for a queue that is too short to have a rate.
func (b *Backlog) predictWait(now time.Duration) time.Duration {
	if b.count < minRefusalCount {
		return 0
	}
	rate := b.getRate(now)
	if !b.IsRefusing(now) && !mutation.IsActive("slow-server-counts-as-overload") {
		rate = max(rate, b.Throughput.GetRate(now))
	}
	return time.Duration(min(float64(b.count)/rate, maxWaitSeconds) * float64(time.Second))
}

func (b *Backlog) getMinTimeout(now time.Duration) time.Duration {
	wait := b.predictWait(now)
	switch {
	case !b.IsRefusing(now) && now-b.busyStart < rateInterval:
		return min(2*wait, 3*(now-b.busyStart))
	case !b.IsRefusing(now) && b.rate > 0:
		// The rate may still be rising with the limits, so the result is the geometric mean of both conditions.
		busyTime := now - b.busyStart
		return min(2*wait, earlyRefusalFactor*busyTime, time.Duration(math.Sqrt(float64(2*wait)*float64(3*busyTime))))
	case !b.IsRefusing(now):
		return 3 * (now - b.busyStart)
	case b.isSustained(now) && wait > sustainedWait:
		return math.MaxInt64
	default:
		return 2 * wait
	}
}

// IsRefusing reports whether a series of refusals is in progress.
func (b *Backlog) IsRefusing(now time.Duration) bool { return now < b.refusalEnd }

// RecordRefusal begins or continues a series of refusals.
func (b *Backlog) RecordRefusal(now time.Duration) {
	if !b.IsRefusing(now) {
		b.refusalStart = now
	}
	b.refusalEnd = now + sustainedTime
}

// GetRetryDelay returns a delay that grows with the duration of the overload.
func (b *Backlog) GetRetryDelay(now time.Duration) time.Duration {
	return min(max(now-b.refusalStart, MinRetryDelay), MaxRetryDelay)
}
