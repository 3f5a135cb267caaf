package backup_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
)

func TestRetirementDeletesOnlyAnUnusedFeed(t *testing.T) {
	t.Parallel()
	source, original := clustertest.Start(t, 1).GetConfig(), t.TempDir()
	c := clienttest.Open(t, source.Path)
	startAgentFollower(t, source, original, 1)()
	feedName, copied := readLogHead(t, original).FeedName, copyDirectory(t, original)
	requireRetirement := func(directory string, expectedErr error, expectedFeedCount int) {
		t.Helper()
		err := backup.Retire(t.Context(), source, backup.Location{Path: directory}, feedName, pki.ClientOptions{})
		if feeds, listErr := c.ListFeeds(t.Context()); !errors.Is(err, expectedErr) || listErr != nil || len(feeds) != expectedFeedCount {
			t.Fatalf("error %v and feeds %+v with error %v, expected %v and %d feeds", err, feeds, listErr, expectedErr, expectedFeedCount)
		}
	}
	commitRound(t, c, 0)
	stopFollower := startAgentFollower(t, source, copied, 3)
	requireRetirement(copied, backup.ErrFeedMayBeInUse, 1)
	stopFollower()
	requireRetirement(original, backup.ErrFeedMayBeInUse, 1)
	requireRetirement(t.TempDir(), backup.ErrFeedMayBeInUse, 1)
	requireRetirement(copied, nil, 0)
	requireCommandOutput(t, true, "restore points", "backup", copied, "--verify")

	commitRound(t, c, 1)
	startFollower(t, source, copied)
	requireRestoredState(t, waitForPoint(t, copied), 1, describeState(t, c))
}
