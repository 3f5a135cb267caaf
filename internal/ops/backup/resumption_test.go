package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
)

// followUntilPoint runs a follower until it has a restore point that began after the call.
func followUntilPoint(t *testing.T, source *clusterfile.Config, directory string, options backup.FollowOptions) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	start := time.Now()
	options.OnRestorePoint = func(point backup.RestorePoint) {
		if point.Start.After(start) {
			cancel()
		}
	}
	if err := backup.Follow(ctx, source, backup.Location{Path: directory}, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("the follower ended with %v, expected a restore point", err)
	}
}

func TestFollowerContinuesAfterItsHeadIsDamaged(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c := clienttest.Open(t, source.Path)
	followUntilPoint(t, source, directory, backup.FollowOptions{})
	for round, backupSet := range []string{".", "generation-000001"} {
		path := filepath.Join(directory, backupSet, "changes.json")
		content, err := os.ReadFile(path)
		requireNoError(t, errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(content), `"byte_count": `, `"byte_count": 1`, 1)), 0o600)))
		other := *source
		other.ClusterID++
		if err := backup.Follow(t.Context(), &other, backup.Location{Path: directory}, backup.FollowOptions{}); err == nil || !strings.Contains(err.Error(), "is a backup of cluster") {
			t.Errorf("the follower of another cluster ended with %v, expected a refusal", err)
		}
		commitRound(t, c, round)
		followUntilPoint(t, source, directory, backup.FollowOptions{})
	}
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	requireNoError(t, err)
	requireRestoredState(t, opened, 1, describeState(t, c))
	if feeds, err := c.ListFeeds(t.Context()); err != nil || len(feeds) != 1 {
		t.Errorf("feeds %+v and error %v, expected one feed", feeds, err)
	}
}

func TestFollowerPrunesWithoutAPeriodicCopy(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c := clienttest.Open(t, source.Path)
	for round := range 2 {
		followUntilPoint(t, source, directory, backup.FollowOptions{MaxBytes: 100})
		commitRound(t, c, round) // The feed expires.
	}
	isPruned := false
	followUntilPoint(t, source, directory, backup.FollowOptions{KeepTime: time.Nanosecond, OnStart: func(string) {
		_, err := os.Stat(filepath.Join(directory, "manifest.json"))
		isPruned = errors.Is(err, os.ErrNotExist)
	}})
	if !isPruned {
		t.Error("the first full copy exists at the start, expected its deletion before any write")
	}
}

func TestOnlyTheFirstCopyHasAnAttemptLimit(t *testing.T) {
	t.Parallel()
	supervisor := clustertest.Start(t, 1)
	source := supervisor.GetConfig()
	for _, node := range source.GetAllNodes() {
		requireNoError(t, supervisor.Kill(node))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var restartCount atomic.Int32
	options := backup.Options{MaxAttemptCount: 1, OnRestart: func(error) { restartCount.Add(1); cancel() }}
	if err := backup.TakeFullCopy(ctx, source, t.TempDir(), 1, options); restartCount.Load() == 0 {
		t.Errorf("the copy ended with %v after one attempt, expected another attempt", err)
	}
}

func TestBackupRefusesTheEmptyDirectoryOfAStartingFollower(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	unlock, err := fileutil.LockDirectory(directory, 0o700)
	requireNoError(t, err)
	defer unlock()
	if _, err := backup.Create(t.Context(), clustertest.Start(t, 1).GetConfig(), backup.Location{Path: directory}, backup.Options{}); err == nil || !strings.Contains(err.Error(), "another command") {
		t.Errorf("error %v, expected a refusal", err)
	}
}

func TestDeletedLastGenerationIsNoEarlierEndOfTheBackup(t *testing.T) {
	t.Parallel()
	source, location := clustertest.Start(t, 1).GetConfig(), backup.Location{Path: t.TempDir()}
	c := clienttest.Open(t, source.Path)
	for round := range 2 {
		followUntilPoint(t, source, location.Path, backup.FollowOptions{MaxBytes: 100})
		commitRound(t, c, round) // The feed expires.
	}
	generations := findFiles(t, location.Path, "generation-*")
	requireNoError(t, os.RemoveAll(generations[len(generations)-1]))
	if _, err := backup.Open(t.Context(), location); !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), "changes.json is missing") {
		t.Errorf("error %v, expected ErrDamaged for the missing head", err)
	}
	followUntilPoint(t, source, location.Path, backup.FollowOptions{})
	opened, err := backup.Open(t.Context(), location)
	requireNoError(t, err)
	requireRestoredState(t, opened, 1, describeState(t, c))
}
