package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// The name of a backup's feed does not identify its owner. The next writer of the location uses the same name, and so does
// the writer of a copy of the location, which has a lock of its own.

// feedRecreationTimeout covers a deletion and a creation, each of which has followTimeout.
const feedRecreationTimeout = 2 * followTimeout

// findFeed returns the zero summary for an absent feed.
func findFeed(catalog *feed.Catalog, name string) (summary feed.Summary) {
	if index := slices.IndexFunc(catalog.Feeds, func(summary feed.Summary) bool { return summary.Name == name }); index >= 0 {
		return catalog.Feeds[index]
	}
	return summary
}

// deleteFeedUnderLock deletes only the feed that existed before confirmLock succeeded. So however long the process is paused, it
// never deletes one that a later writer has created. It returns the catalog from before the deletion.
func deleteFeedUnderLock(ctx context.Context, loop *driver.Loop, options session.Options, name string, confirmLock func(context.Context) error) (feed.Catalog, error) {
	catalog, err := driver.CallWithOptions(ctx, loop, options, (*session.Session).DescribeFeeds)
	if err == nil {
		err = confirmLock(ctx)
	}
	if err != nil {
		return catalog, err
	}
	// The ID 0 would select any feed. The ID 1 selects none, and still fences an interrupted creation.
	feedID := max(findFeed(&catalog, name).ID, 1)
	return catalog, driver.Run(ctx, loop, options, func(s *session.Session, options session.Options, done func(error)) {
		s.DeleteFeed(options, name, feedID, done)
	})
}

func (f *follower) recreateFeed(ctx context.Context) error {
	err := driver.RetryRefusals(ctx, f.OnRetry, func() error {
		catalog, err := deleteFeedUnderLock(ctx, f.feedLoop, followOptions, f.head.FeedName, f.confirmLock)
		f.head.RecoveryEpochs = catalog.RecoveryEpochs
		return err
	})
	if err != nil {
		return err
	}
	f.hasOpenedFeed = true
	return f.runCall(ctx, func(s *session.Session, options session.Options, done func(error)) {
		s.CreateFeed(options, kv.Feed{Name: f.head.FeedName, MaxBytes: f.MaxBytes}, true, done)
	})
}

// isCopyEndedByLoss reports whether followErr is the end of a feed before its first cursor, and a shard has accepted a loss since its creation.
func (f *follower) isCopyEndedByLoss(ctx context.Context, followErr error) (bool, error) {
	if f.head.Cursor != "" || !errors.Is(followErr, kv.ErrFeedExpired) && !errors.Is(followErr, kv.ErrFeedNotFound) {
		return false, nil
	}
	catalog, err := f.describeFeeds(ctx)
	if err != nil {
		return false, err
	}
	for shard, recoveryEpoch := range catalog.RecoveryEpochs {
		if recoveryEpoch > f.head.RecoveryEpochs[shard] {
			return true, nil
		}
	}
	return false, nil
}

// explainAbsentFeed returns neither cause if an operator has deleted the feed. Another writer deletes it and then creates it, so a feed that
// has vanished during this call gets time to return. One that was absent at the start gets none, so that each attempt of an agent fails at once.
func (f *follower) explainAbsentFeed(ctx context.Context, cause error) (isLost, hasOtherWriter bool, _ error) {
	for start, reportWait := time.Now(), sync.OnceFunc(func() { f.reportRetry(cause) }); ; {
		catalog, err := f.describeFeeds(ctx)
		if err != nil {
			return false, false, err
		}
		if catalog.IsBackupFeedLost(f.head.FeedName, f.head.RecoveryEpochs, catalog.ShardMap.GetShardCount()) {
			return true, false, nil
		}
		// Only a backup can create a feed with outcomes.
		if summary := findFeed(&catalog, f.head.FeedName); summary.HasOutcomes && summary.State != kv.FeedIncomplete {
			return false, true, nil
		}
		if !f.hasOpenedFeed || time.Since(start) >= feedRecreationTimeout {
			return false, false, nil
		}
		reportWait()
		if err := retry.Sleep(ctx, refusalRetryDelay); err != nil {
			return false, false, err
		}
	}
}

// replaceUnusableFeed starts a backup set that has a new feed, if followErr means that the feed has expired, was lost with a shard's
// commits, or has another writer. Otherwise it returns the error that ends the backup, as after an operator's deletion of the feed.
func (f *follower) replaceUnusableFeed(ctx context.Context, followErr error) error {
	_, hasOtherWriter := errors.AsType[feed.SupersededCursorError](followErr)
	isDiscarded := errors.Is(followErr, kv.ErrFeedExpired)
	if errors.Is(followErr, kv.ErrFeedNotFound) {
		var err error
		if isDiscarded, hasOtherWriter, err = f.explainAbsentFeed(ctx, followErr); err != nil {
			return err
		}
	}
	switch {
	case hasOtherWriter:
		reason := fmt.Sprintf("a backup in a copy of this location has continued feed %s, so this one creates another; delete that feed if no backup uses it", f.head.FeedName)
		f.head.FeedName = formatFeedName(strings.ToLower(rand.Text()))
		if err := f.startBackupSet(ctx, "", reason); err != nil {
			return err
		}
		f.reportStart()
		return nil
	case isDiscarded:
		return f.startBackupSet(ctx, "", "the cluster has discarded changes that the backup lacks")
	}
	return followErr
}
