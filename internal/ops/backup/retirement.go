package backup

import (
	"context"
	"errors"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/kv"
)

// ErrFeedMayBeInUse means that Retire has left a feed, because a writer of the location or of a copy may need it.
var ErrFeedMayBeInUse = errors.New("another backup may use the feed")

// Retire ends the continuous backup at location, and deletes its feed, which must have feedName. Its restore points remain,
// and a later Follow begins with a new full copy. It may be repeated after an error.
func Retire(ctx context.Context, cluster *clusterfile.Config, location Location, feedName string, credentials pki.ClientOptions) error {
	pool, err := driver.Open(cluster, driver.Config{Credentials: credentials, LoopCount: 1})
	if err != nil {
		return err
	}
	defer pool.Close()
	opened, err := openForWriting(ctx, location, cluster.ClusterID)
	if errors.Is(err, objectstore.ErrLocked) {
		return errors.Join(ErrFeedMayBeInUse, err)
	} else if err != nil {
		return err
	}
	defer opened.lock.Release()
	f := &follower{archive: opened, cluster: cluster, feedLoop: pool.GetLoop(0)}
	headDamage, err := f.loadLastHead(ctx)
	if err != nil {
		return err
	}
	// An empty location may have been moved.
	if headDamage != nil || f.head.FeedName != feedName {
		return errors.Join(ErrFeedMayBeInUse, headDamage)
	}
	if err := f.checkFeedHasNoOtherWriter(ctx); err != nil {
		return err
	}
	// The head comes first, because one with a cursor and without its feed cannot be resumed.
	closed := f.head.head
	closed.IsClosed, closed.Cursor = true, ""
	if err := f.replaceHead(ctx, closed); err != nil {
		return err
	}
	_, err = deleteFeedUnderLock(ctx, f.feedLoop, followOptions, feedName, f.confirmLock)
	return err
}

// checkFeedHasNoOtherWriter fails with ErrFeedMayBeInUse if the feed has been acknowledged beyond the head, or replaced.
func (f *follower) checkFeedHasNoOtherWriter(ctx context.Context) error {
	if f.head.Cursor == "" {
		return nil
	}
	stream, err := driver.OpenFeed(ctx, f.feedLoop, followOptions, session.FeedPosition{Name: f.head.FeedName, Cursor: f.head.Cursor, HasOutcomes: true})
	if err == nil {
		_, _, err = stream.Poll(ctx, followOptions, frameEntryBytes)
	}
	if _, isSuperseded := errors.AsType[feed.SupersededCursorError](err); isSuperseded || errors.Is(err, kv.ErrFeedNotFound) {
		return errors.Join(ErrFeedMayBeInUse, err)
	} else if errors.Is(err, kv.ErrFeedExpired) {
		return nil
	}
	return err
}
