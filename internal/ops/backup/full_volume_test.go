package backup_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
)

// oneCopyStore has no space for the rows of a second full copy.
type oneCopyStore struct{ objectstore.Store }

func (s oneCopyStore) Put(ctx context.Context, name string, content []byte, expected objectstore.Version) (objectstore.Version, error) {
	if strings.Contains(name, "/shard-") {
		return objectstore.Absent, syscall.ENOSPC
	}
	return s.Store.Put(ctx, name, content, expected)
}

func TestPointsContinueIfANewCopyDoesNotFit(t *testing.T) {
	t.Parallel()
	source, location := clustertest.Start(t, 1).GetConfig(), backup.Location{Path: t.TempDir()}
	location.SetStoreWrapper(func(store objectstore.Store) objectstore.Store { return oneCopyStore{store} })
	c := clienttest.Open(t, source.Path)
	for round := range 2 {
		commitRound(t, c, round)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		var mutex sync.Mutex
		var failureTime time.Time
		err := backup.Follow(ctx, source, location, backup.FollowOptions{
			CopyInterval: time.Second,
			OnRetry: func(cause error) {
				mutex.Lock()
				defer mutex.Unlock()
				if errors.Is(cause, syscall.ENOSPC) {
					failureTime = time.Now()
				}
			},
			OnRestorePoint: func(point backup.RestorePoint) {
				mutex.Lock()
				defer mutex.Unlock()
				if !failureTime.IsZero() && point.Start.After(failureTime) {
					cancel()
				}
			},
		})
		if cancel(); !errors.Is(err, context.Canceled) {
			t.Fatalf("the follower ended with %v, expected a restore point after the failed copy", err)
		}
	}
	opened, err := backup.Open(t.Context(), location)
	requireNoError(t, err)
	defer opened.Close()
	requireRestoredState(t, opened, 1, describeState(t, c))
}
