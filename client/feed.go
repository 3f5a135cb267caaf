package client

import (
	"context"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// feedBatchBytes limits a batch of several transactions. Its protobuf message is then below gRPC's default limit of 4 MiB.
const feedBatchBytes = 512 << 10

// FeedPosition selects what a subscription reads. Without Cursor and Snapshot, it starts at the acknowledged cursor.
type FeedPosition struct {
	Name string
	// Partition counts from 1. It may be 0 if the feed has one partition, or Cursor is set.
	Partition int
	// Cursor is that of the last processed batch.
	Cursor string
	// Snapshot applies while Cursor is empty. It is the ID of a snapshot, open or not, from after the feed's
	// creation. The subscription has exactly the transactions that the snapshot lacks.
	Snapshot string
}

// CreateFeed creates a change feed, which has every transaction that is invoked after the call returns nil.
// A repeated call completes an interrupted creation, and leaves a complete feed unchanged.
func (c *Client) CreateFeed(ctx context.Context, feed kv.Feed) error {
	return driver.Run(ctx, c.getKeyLoop(feed.Name), c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(error)) {
		s.CreateFeed(options, feed, false, done)
	})
}

// DeleteFeed deletes a feed and the transactions that it retains. Deleting an absent feed succeeds.
func (c *Client) DeleteFeed(ctx context.Context, name string) error {
	return c.DeleteFeedWithID(ctx, name, 0)
}

// DeleteFeedWithID is DeleteFeed, but keeps a feed that was created after the one whose kv.FeedStatus had feedID.
func (c *Client) DeleteFeedWithID(ctx context.Context, name string, feedID uint64) error {
	return driver.Run(ctx, c.getKeyLoop(name), c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(error)) {
		s.DeleteFeed(options, name, feedID, done)
	})
}

// ListFeeds returns the feeds in order of their names.
func (c *Client) ListFeeds(ctx context.Context) ([]kv.FeedStatus, error) {
	return driver.CallWithOptions(ctx, c.pool.GetLoop(0), c.getOptions(ctx), (*session.Session).ListFeeds)
}

// AcknowledgeFeed declares that the transactions of the cursor's partition are processed up to cursor. The
// cluster then discards them, and a subscription without a cursor starts there.
func (c *Client) AcknowledgeFeed(ctx context.Context, cursor string) error {
	return driver.Run(ctx, c.pool.GetLoop(0), c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(error)) {
		s.AcknowledgeFeed(options, cursor, false, done)
	})
}

// Subscription reads one partition of a feed. It holds nothing in the cluster, so it needs no Close. It is
// not safe for concurrent use.
type Subscription struct {
	stream  *driver.FeedStream
	options CallOptions
}

// Subscribe returns a subscription. ctx applies only to this call.
func (c *Client) Subscribe(ctx context.Context, position FeedPosition) (*Subscription, error) {
	stream, err := driver.OpenFeed(ctx, c.getKeyLoop(position.Name), c.getOptions(ctx), session.FeedPosition{Name: position.Name, Partition: position.Partition, Cursor: position.Cursor})
	if err != nil {
		return nil, err
	}
	if position.Cursor == "" && position.Snapshot != "" {
		snapshot, err := c.AttachSnapshot(position.Snapshot)
		if err != nil {
			return nil, err
		}
		if err := stream.SkipTo(snapshot.GetTimestamp()); err != nil {
			return nil, err
		}
	}
	return &Subscription{stream: stream, options: CallOptions{Timeout: c.defaultTimeout}}, nil
}

// Next waits for the next checkpoint, and returns the transactions up to it. If ctx ends, or a shard does not
// answer within the client's timeout (*RefusedError), nothing is lost and Next may be called again.
// kv.ErrFeedExpired and kv.ErrFeedNotFound are permanent.
func (s *Subscription) Next(ctx context.Context) (kv.FeedBatch, error) {
	for {
		entries, hasAdvanced, err := s.stream.Poll(ctx, s.options, feedBatchBytes)
		if err != nil {
			return kv.FeedBatch{}, err
		}
		if hasAdvanced {
			return s.stream.DecodeBatch(entries)
		}
	}
}

// GetCursor returns the cursor of the last batch, or the initial one.
func (s *Subscription) GetCursor() string { return s.stream.GetCursor() }

// GetPresentTimestamp returns the batch timestamp from which HasReachedPresent is true.
func (s *Subscription) GetPresentTimestamp() uint64 { return s.stream.GetPresent() }

// IsCaughtUp reports whether the last read of the shards reached the end of their records. Transactions
// can still be buffered, or wait for one that is in doubt.
func (s *Subscription) IsCaughtUp() bool { return s.stream.IsCaughtUp() }

// IsScanning reports whether the subscription reads a backlog that an in-doubt transaction has left.
// A new subscription at its cursor would repeat the scan of that backlog.
func (s *Subscription) IsScanning() bool { return s.stream.IsScanning() }

// HasReachedPresent reports whether Next has returned every commit that was acknowledged before Subscribe.
func (s *Subscription) HasReachedPresent() bool { return s.stream.HasReachedPresent() }
