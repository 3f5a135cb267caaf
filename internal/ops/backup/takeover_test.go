package backup_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

// startAgentFollower runs Follow as an agent does, and returns after pointCount new restore points.
func startAgentFollower(t *testing.T, source *clusterfile.Config, location string, pointCount int) (stopFollower func()) {
	ctx, cancel := context.WithCancel(t.Context())
	points := make(chan struct{}, pointCount+1)
	options := backup.FollowOptions{DefersVerification: true, OnRestorePoint: func(backup.RestorePoint) {
		select {
		case points <- struct{}{}:
		default:
		}
	}}
	var follower sync.WaitGroup
	follower.Go(func() {
		defer close(points)
		if err := backup.Follow(ctx, source, backup.Location{Path: location}, options); !errors.Is(err, context.Canceled) {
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

func TestTakeoverAddsPointsBeforeItHasReadTheLog(t *testing.T) {
	mock, source := s3test.StartMock(t), clustertest.Start(t, 1).GetConfig()
	mock.SetEnvironment(t)
	c, location := clienttest.Open(t, source.Path), "s3://"+s3test.Bucket+"/prod"
	commitRound(t, c, 0)
	startAgentFollower(t, source, location, 3)()
	middleSegment := slices.Sorted(maps.Keys(mock.GetObjects("prod/changes-")))[1]
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodGet && (strings.HasSuffix(request.URL.Path, middleSegment) || strings.HasSuffix(request.URL.Path, ".rows.zst")) {
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	commitRound(t, c, 1)
	startAgentFollower(t, source, location, 2)()
	mock.SetInterceptor(nil)
	if later := mock.GetObjects("prod/generation-"); len(later) > 0 {
		t.Errorf("the follower has written %d objects of a new backup set, expected none for an intact backup", len(later))
	}
	opened, err := backup.Open(t.Context(), backup.Location{Path: location})
	requireNoError(t, err)
	defer opened.Close()
	requireRestoredState(t, opened, 1, describeState(t, c))
}

func TestTakeoverReplacesABackupThatWasDamagedBeforeIt(t *testing.T) {
	t.Parallel()
	for name, damageBackup := range map[string]func(t *testing.T, directory string){
		"modified segment": func(t *testing.T, directory string) { invertLastBit(t, findFiles(t, directory, "changes-*.log")[1]) },
		"deleted segment": func(t *testing.T, directory string) {
			requireNoError(t, os.Remove(findFiles(t, directory, "changes-*.log")[1]))
		},
		"modified part": func(t *testing.T, directory string) { invertLastBit(t, findFiles(t, directory, "shard-*")[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			source, directory := clustertest.Start(t, 1).GetConfig(), t.TempDir()
			c := clienttest.Open(t, source.Path)
			commitRound(t, c, 0)
			startAgentFollower(t, source, directory, 3)()
			damageBackup(t, directory)
			commitRound(t, c, 1)
			startAgentFollower(t, source, directory, 1)
			requireRestoredState(t, waitForPoint(t, directory), 1, describeState(t, c))
			if later := findFiles(t, directory, "generation-*"); len(later) != 1 {
				t.Errorf("the follower has started %q, expected one new backup set", later)
			}
		})
	}
}

func TestAgentFollowerReplacesAModifiedCopy(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), t.TempDir()
	c := clienttest.Open(t, source.Path)
	commitRound(t, c, 0)
	startAgentFollower(t, source, directory, 1)
	invertLastBit(t, findFiles(t, directory, "shard-*")[0])
	requireRestoredState(t, waitForPoint(t, directory), 1, describeState(t, c))
}
