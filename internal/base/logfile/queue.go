package logfile

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// The limits of the tasks that one queue may discard. They hold a burst of entries, or hours of ordinary ones.
const maxQueuedTaskCount, maxQueuedBytes = 8192, 4 << 20

// writeRetryInterval is the period at which a queue repeats a failed write of enqueueWrite.
const writeRetryInterval = time.Second

// taskQueue runs the I/O of one destination in order, on a goroutine that lasts as long as the process.
type taskQueue struct {
	mutex  sync.Mutex
	tasks  []func()
	wakeUp chan struct{}
	// queuedCount and queuedBytes describe the tasks of tryEnqueue.
	queuedCount, queuedBytes atomic.Int64

	// The next fields belong to the goroutine. pendingWrites are those of enqueueWrite that have not succeeded.
	pendingWrites    []func() error
	isRetryScheduled bool
}

func startTaskQueue() *taskQueue {
	q := &taskQueue{wakeUp: make(chan struct{}, 1)}
	go func() {
		for range q.wakeUp {
			q.mutex.Lock()
			tasks := q.tasks
			q.tasks = nil
			q.mutex.Unlock()
			for index, runTask := range tasks {
				tasks[index] = nil
				runTask()
			}
		}
	}()
	return q
}

// enqueueTask never blocks, and discards nothing. The caller bounds the number of its tasks.
func (q *taskQueue) enqueueTask(runTask func()) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, runTask)
	q.mutex.Unlock()
	select {
	case q.wakeUp <- struct{}{}:
	default:
	}
}

// tryEnqueue never blocks. It discards runTask, which retains byteCount bytes, if the queue is full.
func (q *taskQueue) tryEnqueue(byteCount int, runTask func()) (isQueued bool) {
	release := func() {
		q.queuedCount.Add(-1)
		q.queuedBytes.Add(-int64(byteCount))
	}
	if count, bytes := q.queuedCount.Add(1), q.queuedBytes.Add(int64(byteCount)); count > maxQueuedTaskCount || bytes > maxQueuedBytes {
		release()
		return false
	}
	q.enqueueTask(func() { release(); runTask() })
	return true
}

// enqueueWrite is enqueueTask for a write that the queue repeats until it succeeds. Such writes keep their order.
func (q *taskQueue) enqueueWrite(write func() error) {
	q.enqueueTask(func() {
		if q.pendingWrites = append(q.pendingWrites, write); len(q.pendingWrites) == 1 {
			q.runPendingWrites()
		}
	})
}

func (q *taskQueue) runPendingWrites() {
	for len(q.pendingWrites) > 0 && q.pendingWrites[0]() == nil {
		q.pendingWrites[0], q.pendingWrites = nil, q.pendingWrites[1:]
	}
	if len(q.pendingWrites) > 0 && !q.isRetryScheduled {
		q.isRetryScheduled = true
		time.AfterFunc(writeRetryInterval, func() {
			q.enqueueTask(func() {
				q.isRetryScheduled = false
				q.runPendingWrites()
			})
		})
	}
}

// waitForTasks returns once the tasks that were queued before the call have run and the failed writes have had another attempt, or ctx has ended.
func (q *taskQueue) waitForTasks(ctx context.Context) {
	finished := make(chan struct{})
	q.enqueueTask(func() {
		q.runPendingWrites()
		close(finished)
	})
	select {
	case <-finished:
	case <-ctx.Done():
	}
}
