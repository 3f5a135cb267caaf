package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
)

func replaceWithCopy(path string) error {
	content, err := os.ReadFile(path)
	return errors.Join(err, fileutil.WriteFile(path, content, 0o600))
}

func zeroFile(path string) error {
	content, err := os.ReadFile(path)
	clear(content)
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}

func TestReportedPointIsRestorableAfterAFileChanges(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, 1).GetConfig()
	commitRound(t, clienttest.Open(t, source.Path), 0)
	const shardName, logName = "shard-0000-*.rows.zst", "changes-*.log"
	for name, c := range map[string]struct {
		pattern           string
		changeFile        func(path string) error
		expectedCopyCount int
	}{
		"deleted shard file":     {shardName, os.Remove, 1},
		"overwritten shard file": {shardName, zeroFile, 1},
		"replaced shard file":    {shardName, replaceWithCopy, 0},
		"deleted manifest":       {"manifest.json", os.Remove, 1},
		"deleted head":           {"changes.json", os.Remove, 1},
		"replaced head":          {"changes.json", replaceWithCopy, 0},
		"deleted descriptor":     {"backup.json", os.Remove, 0},
		"deleted log":            {logName, os.Remove, 1},
		"truncated log":          {logName, func(path string) error { return os.Truncate(path, 0) }, 1},
		"replaced log":           {logName, replaceWithCopy, 0},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			directory, copyCount := t.TempDir(), 0
			var changeTime time.Time
			var changeErr error
			err := backup.Follow(ctx, source, backup.Location{Path: directory}, backup.FollowOptions{
				OnNewCopy: func(string) { copyCount++ },
				OnRestorePoint: func(point backup.RestorePoint) {
					if changeTime.IsZero() {
						changeErr, changeTime = c.changeFile(findFiles(t, directory, c.pattern)[0]), time.Now()
					} else if point.Start.After(changeTime) {
						cancel()
					}
				},
			})
			if requireNoError(t, changeErr); !errors.Is(err, context.Canceled) {
				t.Fatalf("the follower ended with %v, expected a restore point", err)
			}
			opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
			requireNoError(t, err)
			defer opened.Close()
			if !opened.Point.Start.After(changeTime) || copyCount != c.expectedCopyCount {
				t.Errorf("point %+v and %d new copies, expected a point after %v and %d", opened.Point, copyCount, changeTime, c.expectedCopyCount)
			}
		})
	}
}

func TestFollowerExitsIfItsDirectoryIsReplaced(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "backup")
	err := backup.Follow(t.Context(), clustertest.Start(t, 1).GetConfig(), backup.Location{Path: directory}, backup.FollowOptions{OnRestorePoint: func(backup.RestorePoint) {
		if err := errors.Join(os.Rename(directory, directory+".moved"), os.Mkdir(directory, 0o700)); err != nil {
			t.Error(err)
		}
	}})
	if err == nil || !strings.Contains(err.Error(), "was deleted, replaced or unmounted") {
		t.Errorf("the follower ended with %v, expected an error about its directory", err)
	}
}

func TestFollowerAcceptsAMountPoint(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	followUntilPoint(t, clustertest.Start(t, 1).GetConfig(), directory, backup.FollowOptions{})
}
