package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func (i *installation) waitForNode(address wire.Address, isExpected func(admin.Status) bool) {
	i.t.Helper()
	ctx := newContext(i.t)
	waitUntil(ctx, i.t, func() bool {
		status, err := i.processes.GetStatus(ctx, address)
		return err == nil && status.HasOpenedFiles && isExpected(status)
	})
}

// expectLaterRecoveryEpoch requires that the node is ready in a recovery epoch above 0 that it has recorded outside its data directory.
func (i *installation) expectLaterRecoveryEpoch(address wire.Address) {
	i.t.Helper()
	i.waitForNode(address, func(status admin.Status) bool {
		recorded, err := i.config.LoadRecoveryEpoch(address.GetShard())
		return err == nil && status.IsReady && recorded > 0 && recorded == format.GetRecoveryEpoch(status.Term)
	})
}

func TestForceRejoinLosesOnlyTheCommitsOfTheAbsentPeer(t *testing.T) {
	t.Parallel()
	const lagging, emptied, absent wire.Address = 0, 1, 2
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1h")
	i.requireCommand("up")
	ctx, store := newContext(t), openClient(t, i.config)
	commitKey := func(key string) {
		_, err := store.Commit(ctx, key, kv.Put(key, nil))
		requireNoError(t, err)
	}
	requireNoError(t, store.CreateFeed(ctx, kv.Feed{Name: "orders"}))
	subscription, err := store.Subscribe(ctx, client.FeedPosition{Name: "orders"})
	requireNoError(t, err)
	i.waitForNode(lagging, func(status admin.Status) bool { return len(status.Txn.Feeds) > 0 && status.Txn.Feeds[0].IsStarted })
	requireNoError(t, i.processes.Kill(lagging))
	commitKey("abandoned")
	// A replica syncs its commit index with its next entry.
	commitKey("last")
	requireNoError(t, errors.Join(i.processes.Kill(emptied, absent), os.RemoveAll(i.config.Nodes[emptied].DataDirectory), i.processes.Start(lagging, emptied)))
	i.waitForNode(emptied, func(status admin.Status) bool { return strings.HasSuffix(status.Reason, "missing from 0.2") })
	i.requireCommand("force-rejoin", "0.1", "--accept-data-loss")
	commitKey("later")
	if _, err := subscription.Next(ctx); !errors.Is(err, kv.ErrFeedExpired) {
		t.Errorf("the feed has error %v, expected ErrFeedExpired", err)
	}

	requireNoError(t, i.processes.Start(absent))
	i.expectLaterRecoveryEpoch(absent)
	if _, err := os.Stat(filepath.Join(i.config.Nodes[absent].DataDirectory, node.CorruptDirectoryName, node.LogDirectoryName)); err != nil {
		t.Errorf("the abandoned log was not kept: %v", err)
	}
	requireNoError(t, i.processes.Kill(lagging))
	if result, err := store.Read(ctx, "abandoned", "later"); err != nil || result.Rows[0].Exists() || !result.Rows[1].Exists() {
		t.Errorf("rows are %+v with error %v, expected only the later one", result.Rows, err)
	}
	if content, err := os.ReadFile(i.config.Path); err != nil || !strings.Contains(string(content), "histories:") {
		t.Errorf("the cluster file is %q with error %v, expected the history", content, err)
	}
}

func TestReplaceHostAcceptsUnprovenPeerBesideOneWithEveryCommit(t *testing.T) {
	t.Parallel()
	const complete, dead, excluded wire.Address = 0, 1, 2
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1s")
	i.requireCommand("up")
	requireNoError(t, errors.Join(i.processes.Kill(excluded), i.processes.RemoveMarkers(excluded)))
	i.waitForNode(complete, func(status admin.Status) bool { return status.IsExclusionConfirmed && status.ExcludedPeer == "0.2" })
	requireNoError(t, errors.Join(i.processes.Kill(dead), os.RemoveAll(i.config.Nodes[dead].DataDirectory), i.processes.Start(excluded)))
	i.waitForNode(excluded, func(admin.Status) bool { return true })
	i.requireCommand("replace-host", "127.0.0.2", "127.0.0.4")
	i = openInstallation(t, i.directory)
	i.requireCommand("up")
	if recoveryEpoch, err := i.config.LoadRecoveryEpoch(0); err != nil || recoveryEpoch != 0 {
		t.Errorf("history is %d with error %v, expected 0", recoveryEpoch, err)
	}
}

// loseTwoReplicas requires that node 0.0 is down. It leaves node 0.1 without its data, and waiting only for node 0.2.
func (i *installation) loseTwoReplicas() {
	requireNoError(i.t, errors.Join(i.processes.Kill(1, 2), os.RemoveAll(i.config.Nodes[1].DataDirectory), i.processes.Start(0, 1)))
	i.waitForNode(1, func(status admin.Status) bool { return strings.HasSuffix(status.Reason, "missing from 0.2") })
}

func TestForceRejoinNeedsNoWritableClusterDirectory(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1h")
	i.requireCommand("up")
	requireNoError(t, i.processes.Kill(0))
	i.loseTwoReplicas()
	// Unlike a file mode, a directory at the path of the lock file also fails for root.
	lockPath := filepath.Join(i.directory, "run", "cluster-file-write.lock")
	requireNoError(t, errors.Join(os.RemoveAll(lockPath), os.Mkdir(lockPath, 0o700)))
	output := i.requireCommand("force-rejoin", "0.1", "--accept-data-loss")
	i.expectLaterRecoveryEpoch(1)
	recoveryEpoch, err := i.config.LoadRecoveryEpoch(0)
	if expected := fmt.Sprintf("Add 'histories: {0: %d}'", recoveryEpoch); err != nil || !strings.Contains(output, expected) {
		t.Errorf("output is %q with error %v, expected %q", output, err, expected)
	}
}

func TestForceRejoinDoesNotWaitForACommandThatWaitsForItsShard(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1h")
	i.requireCommand("up")
	requireNoError(t, i.processes.Kill(0))
	i.loseTwoReplicas()
	unlock, err := fileutil.LockFile(filepath.Join(i.directory, "run", "cluster-file.lock"), os.O_RDWR|os.O_CREATE, syscall.LOCK_EX)
	requireNoError(t, err)
	defer unlock()
	if output := i.requireCommand("force-rejoin", "0.1", "--accept-data-loss"); !strings.Contains(output, "records the shard's new history") {
		t.Errorf("output is %q, expected that the cluster file has the new history", output)
	}
	i.expectLaterRecoveryEpoch(1)
}

func TestContinuousBackupSurvivesTheLossOfItsFeedButNotItsDeletion(t *testing.T) {
	t.Parallel()
	i, directory := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1h"), t.TempDir()
	i.requireCommand("up")
	var feedName string
	expectFollowError := func(expected error) {
		t.Helper()
		ctx, cancel := context.WithCancel(newContext(t))
		defer cancel()
		start := time.Now()
		err := backup.Follow(ctx, i.config, backup.Location{Path: directory}, backup.FollowOptions{
			OnStart: func(name string) { feedName = name },
			OnRestorePoint: func(point backup.RestorePoint) {
				if point.Start.After(start) {
					cancel()
				}
			},
		})
		if !errors.Is(err, expected) {
			t.Fatalf("Follow returned %v, expected %v", err, expected)
		}
	}
	requireNoError(t, i.processes.Kill(0))
	expectFollowError(context.Canceled)
	i.loseTwoReplicas()
	i.requireCommand("force-rejoin", "0.1", "--accept-data-loss")
	expectFollowError(context.Canceled)
	requireNoError(t, openClient(t, i.config).DeleteFeed(newContext(t), feedName))
	expectFollowError(kv.ErrFeedNotFound)
}

func TestReplaceHostBeforeTheFirstStart(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3)
	requireNoError(t, i.processes.Start(0, 1))
	i.waitForNode(0, func(admin.Status) bool { return true })
	i.waitForNode(1, func(admin.Status) bool { return true })
	output, err := i.runCommand("replace-host", "127.0.0.3", "127.0.0.4")
	if err != nil && !strings.Contains(output, "if the cluster has never served") {
		t.Fatalf("replace-host ended with %v and %q, expected success or the refusal for its peers", err, output)
	}
	knownbug.ExpectFailure(t, "replace-host is refused before the first start of a cluster", err)
}

func TestReplaceHostEndsTheWaitOfAnExcludedReplicaWithoutLoss(t *testing.T) {
	t.Parallel()
	const survivor, dead, excluded wire.Address = 0, 1, 2
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1s")
	i.requireCommand("up")
	i.waitUntilAllReady()
	requireNoError(t, i.processes.Kill(excluded))
	i.waitForNode(survivor, func(status admin.Status) bool { return status.IsExclusionConfirmed && status.ExcludedPeer == "0.2" })
	i.commitRow()
	requireNoError(t, errors.Join(i.processes.Kill(dead), os.RemoveAll(i.config.Nodes[dead].DataDirectory), i.processes.Start(excluded)))
	// After a restart on its marker, a replica has rejoined only once its first write is synced.
	i.waitForNode(excluded, func(status admin.Status) bool { return status.HasRejoined })
	i.requireCommand("replace-host", "127.0.0.2", "127.0.0.4")
	i = openInstallation(t, i.directory)
	i.requireCommand("up")
	i.waitUntilAllReady()
	if result, err := openClient(t, i.config).Read(newContext(t), "key"); err != nil || !result.Rows[0].Exists() {
		t.Errorf("rows are %+v with error %v, expected the committed row", result.Rows, err)
	}
	if recoveryEpoch, err := i.config.LoadRecoveryEpoch(0); err != nil || recoveryEpoch != 0 {
		t.Errorf("history is %d with error %v, expected 0", recoveryEpoch, err)
	}
}
