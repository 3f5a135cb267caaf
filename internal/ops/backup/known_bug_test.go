package backup_test

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func TestVerySlowShardLeavesSelectableRestorePoints(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 2), t.TempDir()
	startFollower(t, source.GetConfig(), directory)
	waitForPoint(t, directory)
	setShardDelay(t, source, 600*time.Millisecond)
	until := time.Now().Add(2 * time.Second)
	time.Sleep(5 * time.Second)
	setShardDelay(t, source, 0)
	waitForPoint(t, directory)
	opened, err := backup.OpenAt(t.Context(), backup.Location{Path: directory}, until)
	if !errors.Is(err, backup.ErrGap) {
		requireNoError(t, err)
		opened.Close()
	}
	knownbug.ExpectFailure(t, "A very slow shard causes a gap in a continuous backup", err)
}

func TestKilledSingleBackupLeavesAllFeedsToUsers(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, 1).GetConfig()
	c := clienttest.Open(t, source.Path)
	for round := range 5 {
		commitRound(t, c, round)
	}
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "backup", t.TempDir(), "--rate", "1", "--cluster", source.Path)
	requireNoError(t, command.Start())
	waitUntil(t, "the backup has a feed", func() bool {
		feeds, err := c.ListFeeds(t.Context())
		return err == nil && len(feeds) > 0
	})
	requireNoError(t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
	for index := range kv.MaxFeedCount - 1 {
		requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: fmt.Sprint("feed-", index)}))
	}
	err := c.CreateFeed(t.Context(), kv.Feed{Name: "last"})
	if !errors.Is(err, kv.ErrInvalid) {
		requireNoError(t, err)
	}
	knownbug.ExpectFailure(t, "A killed single backup leaves its feed", err)
}
