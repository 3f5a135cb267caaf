package logfile

import (
	"context"
	"sync/atomic"
)

// The limits of one queue. They hold a burst of entries, or hours of ordinary ones.
const maxQueuedTaskCount, maxQueuedBytes = 8192, 4 << 20

// taskQueue runs the I/O of one destination in order, on a goroutine that lasts as long as the process.
type taskQueue struct {
	tasks       chan func()
	queuedBytes atomic.Int64
}

func startTaskQueue() *taskQueue {
	q := &taskQueue{tasks: make(chan func(), maxQueuedTaskCount)}
	go func() {
		for runTask := range q.tasks {
			runTask()
		}
	}()
	return q
}

// tryEnqueue never blocks. It discards runTask, which retains byteCount bytes, if the queue is full.
func (q *taskQueue) tryEnqueue(byteCount int, runTask func()) (isQueued bool) {
	release := func() { q.queuedBytes.Add(-int64(byteCount)) }
	if q.queuedBytes.Add(int64(byteCount)) <= maxQueuedBytes {
		select {
		case q.tasks <- func() { release(); runTask() }:
			return true
		default:
		}
	}
	release()
	return false
}

// waitForTasks returns once the tasks that were queued before the call have run, or ctx has ended.
func (q *taskQueue) waitForTasks(ctx context.Context) {
	finished := make(chan struct{})
	select {
	case q.tasks <- func() { close(finished) }:
	case <-ctx.Done():
	}
	select {
	case <-finished:
	case <-ctx.Done():
	}
}
