package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

const interruptedRowCount = 600

// interruptedCopy is a single backup or the first full copy of a continuous one, which a test pauses halfway.
type interruptedCopy struct {
	t         *testing.T
	source    *cluster.Temporary
	client    *client.Client
	directory string
	// copiedCount counts the rows that all followers have read.
	copiedCount atomic.Int64
}

// addToAllRows makes a change that a restore gets wrong whether it omits or repeats it.
func (c *interruptedCopy) addToAllRows() {
	var operations []kv.Operation
	for index := range interruptedRowCount {
		if operations = append(operations, kv.AddOrCreate(fmt.Sprint("row/", index), 1, 0, math.MaxInt64)); len(operations) == 100 {
			clienttest.Commit(c.t, c.client, operations...)
			operations = nil
		}
	}
}

// newPausingOptions pauses the copy at the second half of the rows, until isReleased is closed or ctx ends.
func (c *interruptedCopy) newPausingOptions(ctx context.Context, isReleased <-chan struct{}) backup.Options {
	options := backup.Options{MaxRowsPerSecond: 100, OnProgress: func(rowCount int) {
		if c.copiedCount.Add(int64(rowCount)) > interruptedRowCount/2 {
			select {
			case <-isReleased:
			case <-ctx.Done():
			}
		}
	}}
	options.SetPartBytes(1)
	return options
}

func (c *interruptedCopy) startFollower(isReleased <-chan struct{}) (stopFollower func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	options := backup.FollowOptions{Options: c.newPausingOptions(ctx, isReleased)}
	var follower sync.WaitGroup
	follower.Go(func() {
		if err := backup.Follow(ctx, c.source.GetConfig(), backup.Location{Path: c.directory}, options); !errors.Is(err, context.Canceled) {
			c.t.Errorf("the follower ended with %v", err)
		}
	})
	stopFollower = func() { cancel(); follower.Wait() }
	c.t.Cleanup(stopFollower)
	return stopFollower
}

func newInterruptedCopy(t *testing.T) *interruptedCopy {
	t.Parallel()
	c := &interruptedCopy{t: t, source: clustertest.Start(t, 2), directory: filepath.Join(t.TempDir(), "backup")}
	c.client = clienttest.Open(t, c.source.GetConfig().Path)
	c.addToAllRows()
	return c
}

func startInterruptedCopy(t *testing.T, isReleased <-chan struct{}) (c *interruptedCopy, stopFollower func()) {
	c = newInterruptedCopy(t)
	stopFollower = c.startFollower(isReleased)
	c.changeRowsAtHalfOfCopy()
	return c, stopFollower
}

// changeRowsAtHalfOfCopy returns once the progress of half of the rows is stored, and all rows have changed since their cut.
func (c *interruptedCopy) changeRowsAtHalfOfCopy() {
	t := c.t
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	requireNoError(t, retry.RunUntilSuccess(ctx, 50*time.Millisecond, func() error {
		progress, err := os.ReadFile(filepath.Join(c.directory, "copy-progress.json"))
		if partCount := strings.Count(string(progress), ".rows.zst"); err == nil && partCount < 6 {
			err = fmt.Errorf("the progress has %d parts of 50 rows, expected 6", partCount)
		}
		return err
	}))
	c.addToAllRows()
}

func (c *interruptedCopy) requireRestore(expectsResumption bool) {
	waitForPoint(c.t, c.directory)
	c.addToAllRows()
	c.requireRestoredRows(waitForPoint(c.t, c.directory), 3, expectsResumption)
}

// requireRestoredRows checks the restored rows, and whether the copy has kept its first half.
func (c *interruptedCopy) requireRestoredRows(opened *backup.Backup, expectedCounter int64, expectsResumption bool) {
	if isResumed := c.copiedCount.Load() < 3*interruptedRowCount/2; isResumed != expectsResumption {
		c.t.Errorf("%d rows were read for a copy of %d, expected a resumption: %v", c.copiedCount.Load(), interruptedRowCount, expectsResumption)
	}
	restored := clienttest.Open(c.t, startRestored(c.t, opened, 3).GetConfig().Path)
	page, err := restored.Scan(c.t.Context(), client.ScanRequest{Limit: 1000})
	if err != nil || len(page.Entries) != interruptedRowCount {
		c.t.Fatalf("the restored cluster has %d rows with error %v, expected %d", len(page.Entries), err, interruptedRowCount)
	}
	for _, entry := range page.Entries {
		if entry.Row.Counter != expectedCounter {
			c.t.Fatalf("the restored %s is %d, expected %d", entry.Key, entry.Row.Counter, expectedCounter)
		}
	}
	if actual, expected := describeState(c.t, restored), describeState(c.t, c.client); actual != expected {
		c.t.Errorf("the restored cluster has:\n%s\nexpected:\n%s", actual, expected)
	}
	if parts := findFiles(c.t, c.directory, "shard-*"); len(parts) != len(opened.Manifest.Shards[0].Parts)+len(opened.Manifest.Shards[1].Parts) {
		c.t.Errorf("the backup has the parts %v, expected only those of its manifest", parts)
	}
}

func (c *interruptedCopy) restartAllNodes() {
	requireNoError(c.t, c.source.RestartRolling(c.t.Context(), []wire.Address{0, 1, 2, 3, 4, 5}, cluster.RestartOptions{BatchSize: 2, Timeout: time.Minute, OnProgress: func(int) {}}))
}

func newClosedChannel() <-chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}

func TestFirstCopyIsRepeatedAfterAnAcceptedLoss(t *testing.T) {
	isReleased := make(chan struct{})
	c, _ := startInterruptedCopy(t, isReleased)
	nodes := c.source.GetConfig().Nodes
	requireNoError(t, errors.Join(c.source.Kill(1, 2), os.RemoveAll(nodes[1].DataDirectory), os.RemoveAll(nodes[2].DataDirectory), c.source.Start(1, 2)))
	waitUntil(t, "node 0.1 accepts the loss", func() bool {
		_, err := c.source.ForceRejoin(t.Context(), 1)
		return err == nil
	})
	close(isReleased)
	waitForPoint(t, c.directory)
	clienttest.Commit(t, c.client, kv.Put("after-the-loss", nil))
	requireRestoredState(t, waitForPoint(t, c.directory), 1, describeState(t, c.client))
}

func TestInterruptedCopyContinuesAfterRestartOfFollower(t *testing.T) {
	c, stopFollower := startInterruptedCopy(t, nil)
	stopFollower()
	stopFollower = c.startFollower(newClosedChannel())
	c.requireRestore(true)
	stopFollower()

	// Without its log, the copy is no state that the cluster ever had.
	opened, err := backup.Open(t.Context(), backup.Location{Path: c.directory})
	requireNoError(t, err)
	opened.Close()
	for _, path := range findFiles(t, c.directory, "changes*") {
		requireNoError(t, os.Remove(path))
	}
	_, openErr := backup.Open(t.Context(), backup.Location{Path: c.directory})
	_, exactErr := backup.OpenAt(t.Context(), backup.Location{Path: c.directory}, opened.Manifest.CompletedAt)
	_, verifyErr := backup.Verify(t.Context(), backup.Location{Path: c.directory})
	if !errors.Is(openErr, backup.ErrDamaged) || exactErr == nil || !errors.Is(verifyErr, backup.ErrDamaged) {
		t.Errorf("the copy alone has the errors %v, %v and %v, expected three", openErr, exactErr, verifyErr)
	}
}

func TestInterruptedCopyContinuesAfterRollingRestart(t *testing.T) {
	isReleased := make(chan struct{})
	c, _ := startInterruptedCopy(t, isReleased)
	c.restartAllNodes()
	close(isReleased)
	c.requireRestore(true)
}

func TestInterruptedCopyStartsAgainWithoutItsFeed(t *testing.T) {
	c, stopFollower := startInterruptedCopy(t, nil)
	stopFollower()
	feeds, err := c.client.ListFeeds(t.Context())
	requireNoError(t, err)
	requireNoError(t, c.client.DeleteFeed(t.Context(), feeds[0].Name))
	c.startFollower(newClosedChannel())
	c.requireRestore(false)
}
