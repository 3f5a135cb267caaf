package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// startSingleBackup returns a function that waits for the result of Create.
func (c *interruptedCopy) startSingleBackup(ctx context.Context, isReleased <-chan struct{}) (waitForResult func() error) {
	var err error
	var creator sync.WaitGroup
	location := backup.Location{Path: c.directory}
	creator.Go(func() {
		_, err = backup.Create(ctx, c.source.GetConfig(), location, c.newPausingOptions(ctx, isReleased))
	})
	c.t.Cleanup(creator.Wait)
	return func() error { creator.Wait(); return err }
}

// simulateCrash leaves the files and the feed of a single backup that was killed halfway. That backup stays paused
// until the test ends, and c.directory is a new one with hard links, which keep the versions of the files.
func (c *interruptedCopy) simulateCrash() {
	c.startSingleBackup(c.t.Context(), nil)
	c.changeRowsAtHalfOfCopy()
	linkedDirectory := c.t.TempDir()
	for _, path := range append(findFiles(c.t, c.directory, "*.json"), findFiles(c.t, c.directory, "*.zst")...) {
		requireNoError(c.t, os.Link(path, filepath.Join(linkedDirectory, filepath.Base(path))))
	}
	c.directory = linkedDirectory
}

func (c *interruptedCopy) requireFeedCount(expected int) []kv.FeedStatus {
	c.t.Helper()
	feeds, err := c.client.ListFeeds(c.t.Context())
	if err != nil || len(feeds) != expected {
		c.t.Fatalf("the cluster has the feeds %+v with error %v, expected %d", feeds, err, expected)
	}
	return feeds
}

func (c *interruptedCopy) requireSingleRestore(expectsResumption bool) {
	location := backup.Location{Path: c.directory}
	report, err := backup.Verify(c.t.Context(), location)
	requireNoError(c.t, err)
	requireNoError(c.t, report.Damage)
	opened, err := backup.Open(c.t.Context(), location)
	requireNoError(c.t, err)
	defer opened.Close()
	c.requireRestoredRows(opened, 2, expectsResumption)
}

func TestSingleBackupContinuesAfterCrash(t *testing.T) {
	c := newInterruptedCopy(t)
	c.simulateCrash()
	if _, err := backup.Open(t.Context(), backup.Location{Path: c.directory}); !errors.Is(err, backup.ErrDamaged) {
		t.Errorf("the incomplete backup opens with error %v, expected ErrDamaged", err)
	}
	requireNoError(t, c.startSingleBackup(t.Context(), newClosedChannel())())
	c.requireFeedCount(0)
	c.requireSingleRestore(true)
	if err := c.startSingleBackup(t.Context(), newClosedChannel())(); err == nil || !strings.Contains(err.Error(), "is not empty") {
		t.Errorf("another backup to the same location has error %v, expected a refusal", err)
	}

	changePart := findFiles(t, c.directory, "cut-changes-*")[0]
	invertLastBit(t, changePart)
	if _, err := backup.Open(t.Context(), backup.Location{Path: c.directory}); !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), changePart) {
		t.Errorf("the backup opens with error %v, expected damage in %s", err, changePart)
	}
}

func TestSingleBackupContinuesAfterRollingRestart(t *testing.T) {
	c, isReleased := newInterruptedCopy(t), make(chan struct{})
	waitForResult := c.startSingleBackup(t.Context(), isReleased)
	c.changeRowsAtHalfOfCopy()
	c.restartAllNodes()
	close(isReleased)
	requireNoError(t, waitForResult())
	c.requireFeedCount(0)
	c.requireSingleRestore(true)
}

func TestSingleBackupStartsAgainWithoutItsFeed(t *testing.T) {
	c := newInterruptedCopy(t)
	c.simulateCrash()
	requireNoError(t, c.client.DeleteFeed(t.Context(), c.requireFeedCount(1)[0].Name))
	requireNoError(t, c.startSingleBackup(t.Context(), newClosedChannel())())
	c.requireFeedCount(0)
	c.requireSingleRestore(false)
}

func TestSingleBackupStartsAgainAtTheLimitOfFeeds(t *testing.T) {
	c, isReleased := newInterruptedCopy(t), make(chan struct{})
	for index := range kv.MaxFeedCount {
		requireNoError(t, c.client.CreateFeed(t.Context(), kv.Feed{Name: fmt.Sprint("feed-", index)}))
	}
	waitForResult := c.startSingleBackup(t.Context(), isReleased)
	c.changeRowsAtHalfOfCopy()
	c.restartAllNodes()
	close(isReleased)
	requireNoError(t, waitForResult())
	c.requireFeedCount(kv.MaxFeedCount)
	c.requireSingleRestore(false)
}

func TestCancelledSingleBackupLeavesNothing(t *testing.T) {
	c := newInterruptedCopy(t)
	ctx, cancel := context.WithCancel(t.Context())
	waitForResult := c.startSingleBackup(ctx, nil)
	c.changeRowsAtHalfOfCopy()
	c.requireFeedCount(1)
	cancel()
	if err := waitForResult(); !errors.Is(err, context.Canceled) {
		t.Errorf("the backup ended with %v, expected a cancellation", err)
	}
	c.requireFeedCount(0)
	if paths, err := filepath.Glob(filepath.Join(c.directory, "*")); err != nil || len(paths) > 0 {
		t.Errorf("the location has %q with error %v, expected no file", paths, err)
	}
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
	for index := range kv.MaxFeedCount {
		requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: fmt.Sprint("feed-", index)}))
	}
	if err := c.CreateFeed(t.Context(), kv.Feed{Name: "last"}); !errors.Is(err, kv.ErrInvalid) {
		t.Errorf("error %v for one more feed than the limit, expected %v", err, kv.ErrInvalid)
	}
}
