package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/kv"
)

// A single backup has no log. A feed exists while its copy runs, and is read only if that continues at a later cut.
// The changes between the first and the last cut then become Manifest.ChangeParts, so the backup is the state at the last cut.

// errChangesLost ends an attempt whose feed cannot complete the parts of earlier cuts. The next attempt discards those.
var errChangesLost = errors.New("the cluster has discarded the changes since an earlier cut")

// Create writes a backup of a running cluster to location, which must be empty, absent or an incomplete backup of Create.
// The backup includes every commit acknowledged before the call. After a crash, or an outage of the cluster or the
// object storage, another call continues with the stored parts. After any other error nothing is left.
func Create(ctx context.Context, cluster *clusterfile.Config, location Location, options Options) (*Manifest, error) {
	pool, err := driver.Open(cluster, driver.Config{Credentials: options.Credentials, LoopCount: 1})
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	opened, err := openForWriting(ctx, location, cluster.ClusterID)
	if err != nil {
		return nil, err
	}
	defer opened.lock.Release()
	if err := opened.checkIsIncompleteCopy(ctx); err != nil {
		return nil, err
	}
	c := newCreation(pool.GetLoop(0), cluster, opened.newBackupSet(0), options)
	progress, err := c.set.readProgress(ctx)
	if err != nil {
		return nil, err
	}
	c.ownFeedName, c.mayHaveOwnFeed = fmt.Sprintf("%s%.8s", format.SingleBackupFeedPrefix, opened.descriptor.BackupID), progress != nil
	c.adoptProgress(progress)
	if _, err = opened.saveDescriptor(ctx, 0); err == nil {
		err = c.writeCopy(ctx)
	}
	if err != nil {
		return nil, c.cleanUpAfterError(ctx, err)
	}
	if err := c.repeatAttempts(ctx, func(int) error { return c.deleteOwnFeed(ctx) }); err != nil {
		return nil, fmt.Errorf("the backup is complete, but its feed remains; run 'puckett feed delete %s': %w", c.ownFeedName, err)
	}
	return &c.manifest, nil
}

// checkIsIncompleteCopy also accepts an empty location.
func (a *archive) checkIsIncompleteCopy(ctx context.Context) error {
	entries, err := a.listDirectory(ctx, "")
	if err != nil {
		return err
	}
	hasDescriptor := slices.ContainsFunc(entries, func(entry objectstore.Entry) bool { return entry.Name == descriptorName })
	return a.checkEntriesAreUnused(slices.DeleteFunc(entries, func(entry objectstore.Entry) bool {
		return hasDescriptor && entry.Name != manifestName && isPartialCopyName(entry.Name)
	}), "an empty location or an interrupted backup")
}

// cleanUpAfterError deletes the feed and all objects, unless cause is an outage and there are parts to continue with.
func (c *creation) cleanUpAfterError(ctx context.Context, cause error) error {
	if ctx.Err() == nil && (isRepeatable(cause) || errors.Is(cause, objectstore.ErrUnavailable)) && c.mayHaveOwnFeed && c.countShardParts() > 0 {
		return fmt.Errorf("%w; repeat the command to continue the backup, or run 'puckett feed delete %s'", cause, c.ownFeedName)
	}
	feedErr := runCleanup(ctx, c.deleteOwnFeed)
	if feedErr != nil {
		feedErr = fmt.Errorf("%w; run 'puckett feed delete %s'", feedErr, c.ownFeedName)
	}
	return errors.Join(cause, feedErr, runCleanup(ctx, func(ctx context.Context) error {
		if err := c.set.deleteCopy(ctx); err != nil {
			return err
		}
		return c.set.deleteSelected(ctx, "", func(name string) bool { return name == descriptorName })
	}))
}

func (c *creation) deleteOwnFeed(ctx context.Context) error {
	if !c.mayHaveOwnFeed {
		return nil
	}
	_, err := deleteFeedUnderLock(ctx, c.loop, requestOptions, c.ownFeedName, func(ctx context.Context) error {
		// An outage must not leave the feed. A later writer that loses its own only repeats its parts after an interruption.
		if err := c.set.confirmLock(ctx); !errors.Is(err, objectstore.ErrUnavailable) {
			return err
		}
		return nil
	})
	c.mayHaveOwnFeed = err != nil
	return err
}

// prepareOwnFeed discards the parts of earlier cuts and replaces the feed, unless that has all changes since them.
// If the cluster accepts no further feed, the copy proceeds without one, and each attempt starts again.
func (c *creation) prepareOwnFeed(ctx context.Context, catalog feed.Catalog) error {
	c.mayHaveOwnFeed = c.mayHaveOwnFeed || slices.ContainsFunc(catalog.Feeds, func(summary feed.Summary) bool { return summary.Name == c.ownFeedName })
	if c.hasAllChanges(catalog) {
		return nil
	}
	clear(c.manifest.Shards)
	if err := c.deleteOwnFeed(ctx); err != nil || len(catalog.Feeds) >= kv.MaxFeedCount {
		return err
	}
	c.mayHaveOwnFeed = true
	err := driver.Run(ctx, c.loop, requestOptions, func(s *session.Session, options session.Options, done func(error)) {
		s.CreateFeed(options, kv.Feed{Name: c.ownFeedName}, true, done)
	})
	if errors.Is(err, kv.ErrInvalid) {
		return c.deleteOwnFeed(ctx)
	}
	return err
}

func (c *creation) hasAllChanges(catalog feed.Catalog) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return hasChangesSince(catalog, c.ownFeedName, c.manifest.Shards) && maps.Equal(catalog.RecoveryEpochs, c.recoveryEpochs)
}

// copyChanges stores the changes above firstTimestamp and up to the current cut.
func (c *creation) copyChanges(ctx context.Context, firstTimestamp uint64) error {
	if c.ownFeedName == "" || firstTimestamp == c.manifest.Timestamp {
		return nil
	}
	stream, err := driver.OpenFeed(ctx, c.loop, requestOptions, session.FeedPosition{Name: c.ownFeedName, HasOutcomes: true})
	if err == nil {
		err = stream.SkipTo(firstTimestamp)
	}
	if err == nil {
		c.manifest.ChangeParts, err = c.writeFrameParts(ctx, changePartPrefix, stream, func() bool { return stream.GetTimestamp() >= c.manifest.Timestamp })
	}
	if errors.Is(err, kv.ErrFeedExpired) || errors.Is(err, kv.ErrFeedNotFound) {
		return fmt.Errorf("%w: %w", errChangesLost, err)
	} else if err != nil {
		return err
	}
	// A shard may have accepted a loss since the cut was opened.
	catalog, err := c.describeFeeds(ctx)
	if err == nil && !c.hasAllChanges(catalog) {
		return errChangesLost
	}
	return err
}
