package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
)

const (
	// maxSubscriptionCount bounds the memory of a server's subscriptions. One that is behind buffers about 1 MiB a shard.
	maxSubscriptionCount = 16
	// suspensionTimeout frees the subscription of a caller of ReadFeed that has not returned.
	suspensionTimeout = 30 * time.Second
)

// subscriptionTable limits the subscriptions of a server, and keeps those of ReadFeed between its calls.
// That is only a cache: the cursor is the whole position.
type subscriptionTable struct {
	mutex       sync.Mutex
	activeCount int
	// suspended are in order of their last use.
	suspended []*suspendedSubscription
}

type suspendedSubscription struct {
	continuation string
	position     client.FeedPosition
	subscription *client.Subscription
	timer        *time.Timer
}

// acquireSubscription returns the suspended subscription of continuation, or a new one. Unless it fails,
// releaseSubscription or suspendSubscription must follow.
func (t *subscriptionTable) acquireSubscription(ctx context.Context, store *client.Client, position client.FeedPosition, continuation string) (_ *client.Subscription, isNew bool, _ error) {
	subscription, err := t.reserveSubscription(position, continuation)
	if subscription != nil || err != nil {
		return subscription, false, err
	}
	if subscription, err = store.Subscribe(ctx, position); err != nil {
		t.releaseSubscription()
	}
	return subscription, true, err
}

// resumeSubscription is acquireSubscription for ReadFeed, and also returns the caller's present timestamp. Without a
// known continuation it prefers a suspended subscription that reads a backlog at position, because a new one would
// repeat the scan for late entries in each call.
func (t *subscriptionTable) resumeSubscription(ctx context.Context, store *client.Client, position client.FeedPosition, continuation string) (_ *client.Subscription, present uint64, _ error) {
	subscription, isNew, err := t.acquireSubscription(ctx, store, position, continuation)
	if present = decodePresent(continuation, position.Cursor); err != nil || !isNew {
		return subscription, present, err
	}
	present = min(present, subscription.GetPresentTimestamp())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.suspended, func(s *suspendedSubscription) bool {
		return s.position == position && !s.subscription.HasReachedPresent()
	}); index >= 0 {
		subscription = t.suspended[index].subscription
		t.removeSuspended(index)
	}
	return subscription, present, nil
}

func (t *subscriptionTable) reserveSubscription(position client.FeedPosition, continuation string) (subscription *client.Subscription, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.activeCount >= maxSubscriptionCount {
		return nil, session.ErrOverloaded
	}
	t.activeCount++
	if index := slices.IndexFunc(t.suspended, func(s *suspendedSubscription) bool { return s.continuation == continuation && s.position == position }); index >= 0 {
		subscription = t.suspended[index].subscription
		t.removeSuspended(index)
	} else if t.activeCount+len(t.suspended) > maxSubscriptionCount {
		t.removeSuspended(0)
	}
	return subscription, nil
}

func (t *subscriptionTable) removeSuspended(index int) {
	t.suspended[index].timer.Stop()
	t.suspended = slices.Delete(t.suspended, index, index+1)
}

func (t *subscriptionTable) releaseSubscription() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.activeCount--
}

// suspendSubscription keeps a subscription that is at position for the call with continuation.
func (t *subscriptionTable) suspendSubscription(subscription *client.Subscription, position client.FeedPosition, continuation string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := &suspendedSubscription{continuation: continuation, position: position, subscription: subscription}
	s.timer = time.AfterFunc(suspensionTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if index := slices.Index(t.suspended, s); index >= 0 {
			t.removeSuspended(index)
		}
	})
	t.activeCount, t.suspended = t.activeCount-1, append(t.suspended, s)
}
