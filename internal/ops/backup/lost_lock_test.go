package backup_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

const leaseKey = "prod/.puckett-writer"

func TestWriterThatLosesItsLockAtItsStartWritesNoObject(t *testing.T) {
	source, location := clustertest.Start(t, 1).GetConfig(), backup.Location{Path: "s3://" + s3test.Bucket + "/prod"}
	for name, hasBackup := range map[string]bool{"empty location": false, "existing backup": true} {
		t.Run(name, func(t *testing.T) {
			mock := s3test.StartMock(t)
			if mock.SetEnvironment(t); hasBackup {
				startAgentFollower(t, source, location.Path, 1)()
			}
			expected := mock.GetObjects("prod/")
			// A listing follows the acquisition of the lock, and precedes the first write.
			mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if request.URL.Query().Has("list-type") {
					mock.DeleteObject(leaseKey)
				}
				next.ServeHTTP(writer, request)
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			err := backup.Follow(ctx, source, location, backup.FollowOptions{OnStart: func(string) { cancel() }})
			if actual := mock.GetObjects("prod/"); !errors.Is(err, objectstore.ErrLocked) || !maps.EqualFunc(actual, expected, bytes.Equal) {
				t.Errorf("Follow returned %v and left %d objects, expected ErrLocked and %d unchanged objects", err, len(actual), len(expected))
			}
		})
	}
}

func TestWriterEndsAfterARejectedRenewal(t *testing.T) {
	mock, source := s3test.StartMock(t), clustertest.Start(t, 1).GetConfig()
	mock.SetEnvironment(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const maxPointCount = 20
	pointCount := 0
	err := backup.Follow(ctx, source, backup.Location{Path: "s3://" + s3test.Bucket + "/prod"}, backup.FollowOptions{OnRestorePoint: func(backup.RestorePoint) {
		if mock.DeleteObject(leaseKey); pointCount == maxPointCount {
			cancel()
		}
		pointCount++
	}})
	if !errors.Is(err, objectstore.ErrLocked) {
		t.Errorf("Follow returned %v after %d restore points without a lease, expected ErrLocked", err, pointCount)
	}
}

func TestLockHolderRepeatsATakeoverAfterAConflict(t *testing.T) {
	mock, source := s3test.StartMock(t), clustertest.Start(t, 1).GetConfig()
	mock.SetEnvironment(t)
	location := "s3://" + s3test.Bucket + "/prod"
	startAgentFollower(t, source, location, 1)()
	var hasConflicted atomic.Bool
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/changes.json") && !hasConflicted.Swap(true) {
			s3test.WriteError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	if startAgentFollower(t, source, location, 1)(); !hasConflicted.Load() {
		t.Error("the follower has written no head, expected a conflict")
	}
}
