package feedserver

import (
	"time"

	"github.com/puckett-rail/puckett/client"
)

// timeSlice is the period after a subscription's first batch in which ReadFeed calls for its backlog pass the waiters.
// Without it, a waiter would evict the subscription after each batch, and discard a page of every shard.
// The zero value has ended.
type timeSlice struct {
	startTime time.Time
	// idleTimeout limits the reservation between two calls.
	idleTimeout time.Duration
}

// startTimeSlice derives idleTimeout from firstReadTime, the work that an eviction repeats. A caller that is slow, or
// continues at another server, then occupies a subscription for at most 1.5 times the duration of its call.
func startTimeSlice(firstReadTime time.Duration) timeSlice {
	return timeSlice{startTime: time.Now(), idleTimeout: firstReadTime / 2}
}

// findTimeSlice returns the time slice of the suspended subscription of continuation, or the zero value.
func (t *subscriptionTable) findTimeSlice(position client.FeedPosition, continuation string) timeSlice {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := t.findSuspended(position, continuation); index >= 0 {
		return t.suspended[index].slice
	}
	return timeSlice{}
}

// computeReservationTime returns 0 if slice has ended. Above maxSubscriptionCount waiters a slice is shorter, so that
// the slices before any waiter add up to about minSubscriptionTime.
func (t *subscriptionTable) computeReservationTime(slice timeSlice) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	duration := minSubscriptionTime * maxSubscriptionCount / time.Duration(max(len(t.waiters), maxSubscriptionCount))
	return max(min(slice.idleTimeout, time.Until(slice.startTime.Add(duration))), 0)
}
