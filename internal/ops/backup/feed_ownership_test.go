package backup_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestPausedWriterKeepsTheFeedOfItsSuccessor(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, 2).GetConfig()
	c, definition := clienttest.Open(t, source.Path), kv.Feed{Name: "backup-aaaaaaaa"}
	for _, earlierFeed := range []string{"absent", "present"} {
		// The successor replaces the feed just after the writer has confirmed its lock.
		requireNoError(t, backup.DeleteFeedUnderLock(t.Context(), source, definition.Name, func(ctx context.Context) error {
			return errors.Join(c.DeleteFeed(ctx, definition.Name), c.CreateFeed(ctx, definition))
		}))
		if feeds, err := c.ListFeeds(t.Context()); err != nil || len(feeds) != 1 || feeds[0].State != kv.FeedActive {
			t.Fatalf("feeds %+v and error %v with the earlier feed %s, expected the successor's", feeds, err, earlierFeed)
		}
	}
}

func TestWriterWaitsForAFeedThatAnotherWriterRecreates(t *testing.T) {
	t.Parallel()
	source, original := clustertest.Start(t, 2), t.TempDir()
	startAgentFollower(t, source.GetConfig(), original, 1)()
	copied := copyDirectory(t, original)
	damageLastFrame(t, copied)
	startAgentFollower(t, source.GetConfig(), original, 1)
	setShardDelay(t, source, 20*time.Millisecond)
	startFollower(t, source.GetConfig(), copied)
	waitForPoint(t, copied)
	waitForPoint(t, original)
}

func TestAbsentFeedFailsAResumptionWithoutAWait(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), t.TempDir()
	startAgentFollower(t, source, directory, 1)()
	requireNoError(t, clienttest.Open(t, source.Path).DeleteFeed(t.Context(), readLogHead(t, directory).FeedName))
	options := backup.FollowOptions{OnRetry: func(cause error) {
		if errors.Is(cause, kv.ErrFeedNotFound) {
			t.Errorf("the follower waits after %v, expected it to fail", cause)
		}
	}}
	if err := backup.Follow(t.Context(), source, backup.Location{Path: directory}, options); !errors.Is(err, kv.ErrFeedNotFound) {
		t.Errorf("error %v, expected %v", err, kv.ErrFeedNotFound)
	}
}

func TestBackupsInALocationAndItsCopyBothContinue(t *testing.T) {
	t.Parallel()
	for name, isCopyDamaged := range map[string]bool{"intact copy": false, "damaged copy, whose writer replaces the feed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, original := clustertest.Start(t, 1).GetConfig(), t.TempDir()
			c := clienttest.Open(t, source.Path)
			startAgentFollower(t, source, original, 1)()
			copied := copyDirectory(t, original)
			commitRound(t, c, 0)
			startAgentFollower(t, source, original, 3)()
			if isCopyDamaged {
				damageLastFrame(t, copied)
			}
			startAgentFollower(t, source, copied, 2)
			startAgentFollower(t, source, original, 2)
			commitRound(t, c, 1)
			for _, directory := range []string{original, copied} {
				requireRestoredState(t, waitForPoint(t, directory), 1, describeState(t, c))
			}
			if feeds, err := c.ListFeeds(t.Context()); err != nil || len(feeds) != 2 {
				t.Errorf("feeds %+v and error %v, expected one for each backup", feeds, err)
			}
		})
	}
}
