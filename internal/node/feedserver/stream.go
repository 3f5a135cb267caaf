package feedserver

import (
	"context"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
)

// minSubscriptionTime is how long a stream keeps a subscription before it yields. Each new one costs a request to every shard.
const minSubscriptionTime = maxBatchWait / 2

// Stream reads the batches of a Subscribe stream, and yields its subscription while other callers wait.
type Stream struct {
	table    *subscriptionTable
	store    *client.Client
	feedName string
	// present is that of the first subscription.
	present uint64
	// subscription is nil during a yield, and after one has failed.
	subscription *client.Subscription
	acquireTime  time.Time
}

// OpenStream begins a call of Subscribe. Unless it fails, Stream.Close must follow.
func (s *Server) OpenStream(ctx context.Context, store *client.Client, request *puckettv1.SubscribeRequest) (*Stream, error) {
	t, position := &s.subscriptions, client.FeedPosition{Name: request.Name, Partition: int(request.Partition), Cursor: request.Cursor, Snapshot: request.Snapshot}
	subscription, _, err := t.acquireSubscription(ctx, store, position, "")
	if err != nil {
		return nil, err
	}
	t.subscriberCount.Add(1)
	return &Stream{
		table: t, store: store, feedName: position.Name, present: subscription.GetPresentTimestamp(), subscription: subscription, acquireTime: time.Now(),
	}, nil
}

// ReadNextBatch yields only a subscription that has reached its own present, so that each one makes progress.
// It must not be called after an error.
func (s *Stream) ReadNextBatch(ctx context.Context) (_ *puckettv1.FeedBatch, err error) {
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

// Close frees the subscription.
func (s *Stream) Close() {
	if s.table.subscriberCount.Add(-1); s.subscription != nil {
		s.table.releaseSubscription()
	}
}
