package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
)

// startTrustingFollower runs Follow as an agent does, and returns after pointCount new restore points.
func startTrustingFollower(t *testing.T, source *clusterfile.Config, directory string, pointCount int) (stopFollower func()) {
	ctx, cancel := context.WithCancel(t.Context())
	points := make(chan struct{}, pointCount+1)
	options := backup.FollowOptions{TrustsStoredObjects: true, OnRestorePoint: func(backup.RestorePoint) {
		select {
		case points <- struct{}{}:
		default:
		}
	}}
	var follower sync.WaitGroup
	follower.Go(func() {
		defer close(points)
		if err := backup.Follow(ctx, source, backup.Location{Path: directory}, options); !errors.Is(err, context.Canceled) {
			t.Errorf("the follower ended with %v", err)
		}
	})
	stopFollower = func() { cancel(); follower.Wait() }
	t.Cleanup(stopFollower)
	// The first report may be the point of an earlier follower.
	for range pointCount + 1 {
		<-points
	}
	return stopFollower
}

func invertLastBit(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[len(content)-1] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

func TestTakeoverReadsOnlyTheEndsOfTheLog(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), t.TempDir()
	c := clienttest.Open(t, source.Path)
	commitRound(t, c, 0)
	startTrustingFollower(t, source, directory, 3)()
	middleSegment := findFiles(t, directory, "changes-*.log")[1]

	invertLastBit(t, middleSegment)
	commitRound(t, c, 1)
	startTrustingFollower(t, source, directory, 2)()
	if _, err := os.Stat(filepath.Join(directory, "generation-000001")); err == nil {
		t.Fatalf("the follower has started a new backup set, expected that it does not read %s", middleSegment)
	}
	invertLastBit(t, middleSegment)
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	requireNoError(t, err)
	requireRestoredState(t, opened, 1, describeState(t, c))
	opened.Close()

	requireNoError(t, os.Remove(middleSegment))
	startTrustingFollower(t, source, directory, 1)
	waitForPoint(t, directory)
	if later := findFiles(t, directory, "generation-*"); len(later) != 1 {
		t.Errorf("the follower has started %q, expected one new backup set after the loss of %s", later, middleSegment)
	}
}

func TestTrustingFollowerReplacesAModifiedCopy(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), t.TempDir()
	c := clienttest.Open(t, source.Path)
	commitRound(t, c, 0)
	startTrustingFollower(t, source, directory, 1)
	invertLastBit(t, findFiles(t, directory, "shard-*")[0])
	requireRestoredState(t, waitForPoint(t, directory), 1, describeState(t, c))
}
