// Package connlimit limits the number of accepted connections. At the limit, a new connection
// replaces the one that has been idle longest, so idle connections cannot exclude new ones.
package connlimit

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
)

// evictionRetryInterval is the time between two searches for a connection to evict.
const evictionRetryInterval = 5 * time.Millisecond

var errNoIdleConnection = errors.New("every connection is within its grace period")

// Limiter counts connections. Any goroutine may use it.
type Limiter struct {
	maxCount  int
	startTime time.Time

	mutex sync.Mutex
	slots map[*Slot]io.Closer
}

// Slot represents one counted connection, which may be evicted once its grace period has passed since
// its last activity. RecordActivity and SetGracePeriod take no lock.
type Slot struct {
	limiter *Limiter
	// activityTime is relative to Limiter.startTime. Both fields are a time.Duration.
	activityTime, gracePeriod atomic.Int64
}

// New returns a limiter for maxCount connections.
func New(maxCount int) *Limiter {
	return &Limiter{maxCount: maxCount, startTime: time.Now(), slots: map[*Slot]io.Closer{}}
}

// AcquireSlot counts connection. At the limit it first closes the connection whose grace period ended
// earliest, and waits if none has ended. If ctx ends during that wait, it closes connection and fails.
func (l *Limiter) AcquireSlot(ctx context.Context, connection io.Closer, gracePeriod time.Duration) (*Slot, error) {
	slot := &Slot{limiter: l}
	slot.SetGracePeriod(gracePeriod)
	err := retry.RunUntilSuccess(ctx, evictionRetryInterval, func() error {
		evicted, err := l.addSlot(slot, connection)
		if evicted != nil {
			_ = evicted.Close() // Its owner may have closed it already.
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return slot, nil
}

// addSlot returns the connection that the caller must close, or nil.
func (l *Limiter) addSlot(added *Slot, connection io.Closer) (evicted io.Closer, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.slots) >= l.maxCount {
		var oldest *Slot
		earliestExpiry := int64(time.Since(l.startTime))
		for slot := range l.slots {
			if expiry := slot.activityTime.Load() + slot.gracePeriod.Load(); expiry <= earliestExpiry {
				oldest, earliestExpiry = slot, expiry
			}
		}
		if oldest == nil {
			return nil, errNoIdleConnection
		}
		evicted = l.slots[oldest]
		delete(l.slots, oldest)
	}
	added.RecordActivity()
	l.slots[added] = connection
	return evicted, nil
}

// RecordActivity restarts the grace period.
func (s *Slot) RecordActivity() { s.activityTime.Store(int64(time.Since(s.limiter.startTime))) }

// SetGracePeriod changes the length of the grace period, and does not restart it.
func (s *Slot) SetGracePeriod(gracePeriod time.Duration) { s.gracePeriod.Store(int64(gracePeriod)) }

// Release stops counting the connection. It returns false after an eviction or an earlier Release.
func (s *Slot) Release() (wasCounted bool) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	_, wasCounted = s.limiter.slots[s]
	delete(s.limiter.slots, s)
	return wasCounted
}
