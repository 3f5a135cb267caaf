package storage

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func TestStatisticsDoNotWaitForAManifestSync(t *testing.T) {
	var isArmed, isStalled, hasStatistics atomic.Bool
	released := make(chan struct{})
	store := openStore(t, getTestConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArmed.Load() && strings.Contains(operation.Path, "MANIFEST") {
			isStalled.Store(true)
			<-released
		}
		return nil
	}))))
	isArmed.Store(true)
	putRows(store, 100, "value")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	waitUntil(t, "the write of the manifest", isStalled.Load)
	go func() { hasStatistics.Store(store.GetStatistics().BufferedBytes > 0) }()
	waitUntil(t, "the statistics", hasStatistics.Load)
	close(released)
	waitUntil(t, "the size of the table", func() bool { return store.GetStatistics().DiskBytes > 0 })
	requireNoError(t, store.Close())
}
