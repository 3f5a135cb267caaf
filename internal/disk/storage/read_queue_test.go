package storage

import (
	"context"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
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

func TestLookupsPauseUntilTheirValuesArePolled(t *testing.T) {
	const rowCount, valueBytes = 64, 256 << 10
	subject := newDiskSubject(t)
	for index := range rowCount {
		subject.store.Put(getTestKey(index), make([]byte, valueBytes))
	}
	subject.store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	subject.completeCheckpoint()
	subject.crashStore()
	store, completedCount := subject.store, 0
	for index := range rowCount {
		store.BeginGet(getTestKey(index), func(value []byte, _ bool) { completedCount += len(value) / valueBytes })
	}
	waitUntil(t, "the end of the workers", func() bool { return store.readWorkerCount.Load() == 0 })
	if readCount, maxCount := len(store.gets.completions), maxCompletedBytes/valueBytes+maxGetWorkerCount; readCount > maxCount {
		t.Errorf("%d values wait for Poll, expected at most %d", readCount, maxCount)
	}
	waitUntil(t, "all lookups", func() bool { store.Poll(); return completedCount == rowCount })
}
