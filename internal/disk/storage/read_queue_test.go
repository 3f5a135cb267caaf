package storage

import (
	"context"
	"testing"
)

func TestOnlyASlowDiskGetsAllWorkers(t *testing.T) {
	store := newDiskSubject(t).store
	queue := &store.gets
	countWorkers := func() int {
		released := make(chan struct{})
		for range 2 * maxGetWorkerCount {
			queue.submitTask(func(context.Context) (func(), error) { <-released; return func() {}, nil })
		}
		workerCount := int(store.readWorkerCount.Load())
		close(released)
		waitUntil(t, "the end of the workers", func() bool { return store.readWorkerCount.Load() == 0 })
		return workerCount
	}
	for _, c := range []struct {
		isSlow        bool
		expectedCount int
	}{{false, fastDiskWorkerCount}, {true, maxGetWorkerCount}, {false, fastDiskWorkerCount}} {
		readTime := slowReadTime / 2
		if c.isSlow {
			readTime = 2 * slowReadTime
		}
		for range 16 * readTimeWeight {
			queue.addCompletion(func() {}, readTime)
		}
		if workerCount := countWorkers(); workerCount != c.expectedCount {
			t.Errorf("%d workers after reads of %v, expected %d", workerCount, readTime, c.expectedCount)
		}
	}
}
