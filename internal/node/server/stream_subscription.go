package server

import (
	"context"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
)

// minSubscriptionTime is how long a stream keeps a subscription before it yields. Each new one costs a request to every shard.
const minSubscriptionTime = maxBatchWait / 2

// streamSubscription reads the batches of a Subscribe stream, and yields its subscription while other callers wait.
type streamSubscription struct {
	table    *subscriptionTable
	store    *client.Client
	feedName string
	// present is that of the first subscription.
	present uint64
	// subscription is nil during a yield, and after one has failed.
	subscription *client.Subscription
	acquireTime  time.Time
}

// openStream is acquireSubscription for Subscribe. Unless it fails, closeStream must follow.
func (t *subscriptionTable) openStream(ctx context.Context, store *client.Client, position client.FeedPosition) (*streamSubscription, error) {
	subscription, _, err := t.acquireSubscription(ctx, store, position, "")
	if err != nil {
		return nil, err
	}
	t.subscriberCount.Add(1)
	return &streamSubscription{
		table: t, store: store, feedName: position.Name, present: subscription.GetPresentTimestamp(), subscription: subscription, acquireTime: time.Now(),
	}, nil
}

// readNextBatch yields only a subscription that has reached its own present, so that each one makes progress.
// It must not be called after an error.
func (s *streamSubscription) readNextBatch(ctx context.Context) (_ *puckettv1.FeedBatch, err error) {
	if s.subscription.HasReachedPresent() && time.Since(s.acquireTime) >= minSubscriptionTime && s.table.hasWaiters() {
		position := client.FeedPosition{Name: s.feedName, Cursor: s.subscription.GetCursor()}
		s.subscription = nil
		if s.subscription, err = s.table.yieldSubscription(ctx, s.store, position); err != nil {
			return nil, err
		}
		s.acquireTime = time.Now()
	}
	return readBatch(ctx, s.subscription, s.present)
}

func (s *streamSubscription) closeStream() {
	if s.table.subscriberCount.Add(-1); s.subscription != nil {
		s.table.releaseSubscription()
	}
}
