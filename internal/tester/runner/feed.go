package runner

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// A probe is a transaction whose time from invocation to delivery is the feed's lag.
	probeInterval = 100 * time.Millisecond
	probeKey      = controlPrefix + "feed-probe"
	// A consumer acknowledges after each acknowledgeInterval, and subscribes again from its cursor after each subscriptionLifetime.
	acknowledgeInterval, subscriptionLifetime = time.Second, 5 * time.Second
	feedRetryDelay                            = 100 * time.Millisecond
)

// feedRun is a feed of all transactions of the streams, and its consumers.
type feedRun struct {
	*run
	// client has connections of its own, as another process would.
	client *client.Client
	name   string
	start  time.Time
	// isRecordedKey is the result of newKeyFilter.
	isRecordedKey func(key string) bool

	mutex    sync.Mutex
	recorded history.Feed
	maxLag   time.Duration
}

// runWithFeed calls action while FeedConsumerCount consumers read a new feed, and then reads that up to the present.
func (r *run) runWithFeed(ctx context.Context, action func(context.Context) error) (err error) {
	if r.FeedConsumerCount == 0 {
		return action(ctx)
	}
	f := &feedRun{run: r, name: "tester-" + rand.Text(), start: time.Now(), isRecordedKey: r.newKeyFilter()}
	if f.client, err = client.Open(r.supervisor.GetConfig().Path, client.Config{}); err != nil {
		return err
	}
	defer f.client.Close()
	if err := f.client.CreateFeed(ctx, kv.Feed{Name: f.name, PartitionCount: r.FeedConsumerCount}); err != nil {
		return fmt.Errorf("create the feed: %w", err)
	}
	defer func() { err = errors.Join(err, f.client.DeleteFeed(context.WithoutCancel(ctx), f.name)) }()
	f.recorded = history.Feed{Name: f.name, LastTimestamp: math.MaxUint64}
	group, ctx := errgroup.WithContext(ctx)
	following, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	for partition := range r.FeedConsumerCount {
		consumer := &feedConsumer{feedRun: f, recorder: f.history.NewRecorder(), position: client.FeedPosition{Name: f.name, Partition: partition + 1}}
		group.Go(func() error { return consumer.runSubscriptions(ctx, following) })
		group.Go(func() error { return consumer.acknowledgeCursors(following) })
	}
	group.Go(func() error { return f.sendProbes(following) })
	group.Go(func() error {
		defer stopFollowing()
		err := action(ctx)
		f.recorded.Drained = r.clock.getElapsed()
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	r.history.AddFeed(f.recorded)
	r.report.MaxFeedLagMS = report.ToMilliseconds(f.maxLag)
	return nil
}

func (f *feedRun) sendProbes(ctx context.Context) error {
	for retry.Sleep(ctx, probeInterval) == nil {
		// A probe that does not commit only omits a sample.
		f.client.CommitAsync(client.CallOptions{}, fmt.Sprint(f.name, "+", time.Since(f.start)), []kv.Operation{kv.Put(probeKey, nil)}, func(kv.Outcome, error) {})
	}
	return nil
}

// feedConsumer reads one partition.
type feedConsumer struct {
	*feedRun
	recorder   *history.Recorder
	position   client.FeedPosition
	checkpoint uint64
	// unacknowledged is the cursor of the last batch, or nil once acknowledgeCursors has taken it.
	unacknowledged atomic.Pointer[string]
}

func isPermanentFeedError(err error) bool {
	return errors.Is(err, kv.ErrFeedExpired) || errors.Is(err, kv.ErrFeedNotFound) || errors.Is(err, kv.ErrInvalid)
}

// acknowledgeCursors runs beside the subscriptions. An acknowledgement waits for a commit on every shard of the
// partition, so a consumer that waited for it would read one batch in the commit time of the slowest.
func (c *feedConsumer) acknowledgeCursors(ctx context.Context) error {
	for retry.Sleep(ctx, acknowledgeInterval) == nil {
		if cursor := c.unacknowledged.Swap(nil); cursor != nil {
			// The next acknowledgement replaces a refused one.
			if err := c.client.AcknowledgeFeed(ctx, *cursor); isPermanentFeedError(err) {
				return fmt.Errorf("acknowledge the feed: %w", err)
			}
		}
	}
	return nil
}

// runSubscriptions follows the feed until following ends, and then reads it up to the present.
func (c *feedConsumer) runSubscriptions(ctx, following context.Context) error {
	for following.Err() == nil {
		lifetime, cancel := context.WithTimeout(following, subscriptionLifetime)
		err := c.readFeed(lifetime, false)
		if cancel(); isPermanentFeedError(err) {
			return fmt.Errorf("read the feed: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, resolutionTimeout)
	defer cancel()
	if err := retry.RunUntilSuccess(ctx, feedRetryDelay, func() error { return c.readFeed(ctx, true) }); err != nil {
		return fmt.Errorf("read the feed up to the present: %w", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recorded.LastTimestamp = min(c.recorded.LastTimestamp, c.checkpoint)
	return nil
}

func (c *feedConsumer) readFeed(ctx context.Context, stopsAtPresent bool) error {
	subscription, err := c.client.Subscribe(ctx, c.position)
	if err != nil {
		return errors.Join(err, retry.Sleep(ctx, feedRetryDelay))
	}
	for !stopsAtPresent || !subscription.HasReachedPresent() {
		batch, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		batch.Transactions = slices.DeleteFunc(batch.Transactions, c.isForeign)
		c.recorder.RecordFeedBatch(c.name, c.checkpoint, &batch)
		c.position.Cursor, c.checkpoint = batch.Cursor, batch.Timestamp
		c.unacknowledged.Store(&batch.Cursor)
	}
	return nil
}

// isForeign reports whether the history has no call of transaction. It measures the lag of a probe.
func (f *feedRun) isForeign(transaction kv.FeedTransaction) bool {
	clientID, isExpiry := kv.ParseExpiryID(transaction.TransactionID)
	if id, isStreamID := workload.ParseTransactionID(clientID); isStreamID {
		// The holds of an interrupted run can expire during a later one. Their reversals fail on the rows that it has loaded.
		return isExpiry && id.GetRun() < f.rendezvous.number && !slices.ContainsFunc(transaction.Operations, func(operation kv.Operation) bool {
			return operation.Kind != kv.OperationExpireHold && f.isRecordedKey(operation.Key)
		})
	}
	if invoked, err := time.ParseDuration(strings.TrimPrefix(transaction.TransactionID, f.name)); err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.maxLag = max(f.maxLag, time.Since(f.start)-invoked)
	}
	return true
}
