package feedserver

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
)

const (
	// maxSubscriptionCount bounds the memory of a server's subscriptions. One that is behind buffers about 1 MiB a shard.
	maxSubscriptionCount = 16
	// suspensionTimeout frees the subscription of a caller of ReadFeed that has not returned.
	suspensionTimeout = 30 * time.Second
	// maxSubscriberCount is the number of Subscribe streams above which one that yields its subscription ends.
	maxSubscriberCount = 2 * maxSubscriptionCount
	// maxSubscriptionWait limits a new caller's wait for a ReadFeed to return, or a stream to yield.
	maxSubscriptionWait = 5 * maxBatchWait
	// maxWaiterCount callers get a subscription within maxSubscriptionWait if each uses it for maxBatchWait.
	maxWaiterCount = 4 * maxSubscriptionCount
	// reservationTimeout is how long a suspended subscription can count in activeCount.
	reservationTimeout = maxBatchWait
)

// subscriptionTable limits the subscriptions of a server, and keeps those of ReadFeed between its calls.
// That is only a cache: the cursor is the whole position.
//
// A paused client is indistinguishable from a running one until its socket's buffers are full. So Subscribe streams
// that have reached the present yield their subscriptions to waiting callers.
type subscriptionTable struct {
	computeTimeout func(context.Context) time.Duration

	mutex       sync.Mutex
	activeCount int
	// subscriberCount counts the admitted Subscribe streams, including those among waiters.
	subscriberCount atomic.Int64
	// waiters are in order of arrival. Closing one transfers a unit of activeCount to it.
	waiters []chan struct{}
	// suspended are in order of their last use.
	suspended []*suspendedSubscription
}

type suspendedSubscription struct {
	continuation string
	position     client.FeedPosition
	subscription *client.Subscription
	timer        *time.Timer
	// hasBacklog is true if subscription has not reached its present.
	hasBacklog bool
	// isReserved is true while it counts in activeCount, and so cannot be evicted.
	isReserved bool
	slice      timeSlice
}

// acquireSubscription returns the suspended subscription of continuation, or a new one. Unless it fails,
// releaseSubscription or suspendSubscription must follow.
func (t *subscriptionTable) acquireSubscription(ctx context.Context, store *client.Client, position client.FeedPosition, continuation string) (_ *client.Subscription, isNew bool, _ error) {
	if subscription := t.takeReserved(position, continuation); subscription != nil {
		return subscription, false, nil
	}
	if err := t.reserveSubscription(ctx); err != nil {
		return nil, false, err
	}
	return t.openSubscription(ctx, store, position, continuation)
}

// openSubscription is acquireSubscription for a caller that activeCount already includes.
func (t *subscriptionTable) openSubscription(ctx context.Context, store *client.Client, position client.FeedPosition, continuation string) (_ *client.Subscription, isNew bool, _ error) {
	if subscription := t.takeSuspended(position, continuation); subscription != nil {
		return subscription, false, nil
	}
	subscription, err := store.WithOptions(client.CallOptions{Timeout: t.computeTimeout(ctx)}).Subscribe(ctx, position)
	if err != nil {
		t.releaseSubscription()
	}
	return subscription, true, err
}

func (t *subscriptionTable) hasWaiters() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.waiters) > 0
}

// yieldSubscription is releaseSubscription, and then acquireSubscription after all present waiters. It waits until ctx ends.
func (t *subscriptionTable) yieldSubscription(ctx context.Context, store *client.Client, position client.FeedPosition) (*client.Subscription, error) {
	if t.subscriberCount.Load() > maxSubscriberCount {
		t.releaseSubscription()
		return nil, session.ErrOverloaded
	}
	t.mutex.Lock()
	granted := t.addWaiter()
	t.releaseReservation()
	t.mutex.Unlock()
	if err := t.waitForGrant(ctx, granted); err != nil {
		return nil, err
	}
	subscription, _, err := t.openSubscription(ctx, store, position, "")
	return subscription, err
}

// resumeSubscription is acquireSubscription for ReadFeed, and also returns the caller's present timestamp. Without a
// known continuation it prefers a suspended subscription that reads a backlog at position, because a new one would
// repeat the scan for late entries in each call.
func (t *subscriptionTable) resumeSubscription(ctx context.Context, store *client.Client, position client.FeedPosition, continuation string) (_ *client.Subscription, present uint64, isNew bool, _ error) {
	subscription, isNew, err := t.acquireSubscription(ctx, store, position, continuation)
	if present = decodePresent(continuation, position.Cursor); err != nil || !isNew {
		return subscription, present, isNew, err
	}
	present = min(present, subscription.GetPresentTimestamp())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.suspended, func(s *suspendedSubscription) bool { return s.position == position && s.hasBacklog }); index >= 0 {
		subscription = t.suspended[index].subscription
		t.removeSuspended(index)
	}
	return subscription, present, true, nil
}

// reserveSubscription adds the caller to activeCount. At the limit, up to maxWaiterCount callers wait in order of arrival.
func (t *subscriptionTable) reserveSubscription(ctx context.Context) error {
	granted, err := t.reserveOrEnqueue()
	if granted == nil {
		return err
	}
	ctx, cancel := limitWait(ctx, maxSubscriptionWait, subscriptionWaitShare)
	defer cancel()
	return t.waitForGrant(ctx, granted)
}

// reserveOrEnqueue returns nil unless the caller must wait.
func (t *subscriptionTable) reserveOrEnqueue() (granted chan struct{}, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.activeCount < maxSubscriptionCount:
		t.activeCount++
	case len(t.waiters) < maxWaiterCount:
		granted = t.addWaiter()
	default:
		return nil, session.ErrOverloaded
	}
	return granted, nil
}

// addWaiter requires t.mutex.
func (t *subscriptionTable) addWaiter() (granted chan struct{}) {
	granted = make(chan struct{})
	t.waiters = append(t.waiters, granted)
	return granted
}

func (t *subscriptionTable) waitForGrant(ctx context.Context, granted chan struct{}) error {
	select {
	case <-granted:
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.Index(t.waiters, granted); index >= 0 {
		t.waiters = slices.Delete(t.waiters, index, index+1)
		return session.ErrOverloaded
	}
	return nil
}

// takeSuspended returns the suspended subscription of continuation. Without one, it frees the memory for a new one and returns nil.
func (t *subscriptionTable) takeSuspended(position client.FeedPosition, continuation string) (subscription *client.Subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := t.findSuspended(position, continuation); index >= 0 {
		subscription = t.suspended[index].subscription
		t.removeSuspended(index)
	} else if evictable := slices.DeleteFunc(slices.Clone(t.suspended), func(s *suspendedSubscription) bool { return s.isReserved }); t.activeCount+len(evictable) > maxSubscriptionCount {
		t.removeSuspended(slices.Index(t.suspended, evictable[0]))
	}
	return subscription
}

// takeReserved returns the suspended subscription of continuation together with its unit of activeCount, or nil if it has none.
func (t *subscriptionTable) takeReserved(position client.FeedPosition, continuation string) (subscription *client.Subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := t.findSuspended(position, continuation); index >= 0 && t.suspended[index].isReserved {
		subscription, t.suspended[index].isReserved = t.suspended[index].subscription, false
		t.removeSuspended(index)
	}
	return subscription
}

func (t *subscriptionTable) findSuspended(position client.FeedPosition, continuation string) (index int) {
	return slices.IndexFunc(t.suspended, func(s *suspendedSubscription) bool { return s.continuation == continuation && s.position == position })
}

// endReservation requires t.mutex.
func (t *subscriptionTable) endReservation(s *suspendedSubscription) {
	if s.isReserved {
		s.isReserved = false
		t.releaseReservation()
	}
}

func (t *subscriptionTable) removeSuspended(index int) {
	t.suspended[index].timer.Stop()
	t.endReservation(t.suspended[index])
	t.suspended = slices.Delete(t.suspended, index, index+1)
}

func (t *subscriptionTable) releaseSubscription() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releaseReservation()
}

// releaseReservation requires t.mutex.
func (t *subscriptionTable) releaseReservation() {
	if len(t.waiters) == 0 {
		t.activeCount--
		return
	}
	close(t.waiters[0])
	t.waiters = slices.Delete(t.waiters, 0, 1)
}

// suspendSubscription keeps a subscription that is at position for the call with continuation. For reservationTime,
// which may be 0, it keeps its unit of activeCount, and that call passes the waiters.
func (t *subscriptionTable) suspendSubscription(subscription *client.Subscription, position client.FeedPosition, continuation string, slice timeSlice, reservationTime time.Duration) {
	t.addSuspended(&suspendedSubscription{continuation: continuation, position: position, subscription: subscription, hasBacklog: !subscription.HasReachedPresent(), slice: slice}, reservationTime)
}

func (t *subscriptionTable) addSuspended(s *suspendedSubscription, reservationTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.timer = time.AfterFunc(suspensionTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if index := slices.Index(t.suspended, s); index >= 0 {
			t.removeSuspended(index)
		}
	})
	t.suspended = append(t.suspended, s)
	if s.isReserved = reservationTime > 0; !s.isReserved {
		t.releaseReservation()
		return
	}
	time.AfterFunc(reservationTime, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.endReservation(s)
	})
}
