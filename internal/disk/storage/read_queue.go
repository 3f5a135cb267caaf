package storage

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A queue has at most fastDiskWorkerCount workers while its reads take less than slowReadTime. On such a disk more
	// add little throughput, and delay the event loop and its log syncs. See journal/cold-reads.md.
	fastDiskWorkerCount = 8
	slowReadTime        = time.Millisecond
	// readTimeWeight is the inverse weight of a read in the moving average.
	readTimeWeight = 256
	// The workers of a queue end once its completions have maxCompletedBytes of values, and Poll starts them again.
	maxCompletedBytes = 4 << 20
)

// readTask runs on a worker goroutine, and returns what Poll must do with its result.
type readTask func(ctx context.Context) (complete func(), err error)

// readQueue runs reads off the event loop, in order of arrival, on at most maxWorkerCount goroutines.
type readQueue struct {
	store          *DiskStore
	action         string
	maxWorkerCount int

	mutex       sync.Mutex
	tasks       []readTask
	workerCount int
	completions []func()
	// completedBytes sums the values of completions.
	completedBytes atomic.Int64
	// meanReadTime is a moving average.
	meanReadTime time.Duration
}

// getWorkerLimit requires the mutex.
func (q *readQueue) getWorkerLimit() int {
	if q.meanReadTime < slowReadTime {
		return min(q.maxWorkerCount, fastDiskWorkerCount)
	}
	return q.maxWorkerCount
}

func (q *readQueue) submitTask(task readTask) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, task)
	q.startWorker()
}

// startWorker requires the mutex, and unlocks it.
func (q *readQueue) startWorker() {
	needsWorker := q.workerCount < q.getWorkerLimit() && q.completedBytes.Load() < maxCompletedBytes
	if needsWorker {
		q.workerCount++
		q.store.readWorkerCount.Add(1)
	}
	workerCount := int(q.store.readWorkerCount.Load())
	q.mutex.Unlock()
	if q.store.config.ReserveProcessors(workerCount); needsWorker {
		q.store.jobs.Go(q.runWorker)
	}
}

// runWorker runs every task even after the store has begun to close, because a task releases its iterator.
func (q *readQueue) runWorker() {
	for task := q.takeTask(); task != nil; task = q.takeTask() {
		startTime := time.Now()
		switch complete, err := task(q.store.ctx); {
		case q.store.ctx.Err() != nil:
		case err != nil:
			q.store.config.OnFatal(q.store.describeError(q.action, err))
		default:
			q.addCompletion(complete, time.Since(startTime))
		}
		// Reads from the page cache never block, and the event loop may be waiting for a processor.
		runtime.Gosched()
	}
}

// takeTask returns nil if the worker must end.
func (q *readQueue) takeTask() (task readTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) == 0 || q.workerCount > q.getWorkerLimit() || q.completedBytes.Load() >= maxCompletedBytes {
		q.workerCount--
		q.store.readWorkerCount.Add(-1)
		return nil
	}
	task, q.tasks[0], q.tasks = q.tasks[0], nil, q.tasks[1:]
	return task
}

func (q *readQueue) addCompletion(complete func(), readTime time.Duration) {
	q.mutex.Lock()
	q.meanReadTime += (readTime - q.meanReadTime) / readTimeWeight
	q.completions = append(q.completions, complete)
	isFirst := len(q.completions) == 1
	q.mutex.Unlock()
	if isFirst {
		q.store.config.Wake()
	}
}

func (q *readQueue) runCompletions() {
	q.mutex.Lock()
	completions := q.completions
	q.completions = nil
	// Every counted value has a completion, so another call follows the end of the last worker.
	restartCount := 0
	if q.completedBytes.Swap(0) >= maxCompletedBytes {
		restartCount = min(len(q.tasks), q.getWorkerLimit())
	}
	q.mutex.Unlock()
	for index, complete := range completions {
		complete()
		completions[index] = nil
	}
	for range restartCount {
		q.mutex.Lock()
		q.startWorker()
	}
}
