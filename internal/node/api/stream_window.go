package api

import (
	"context"
	"sync"
	"time"
)

const (
	// windowItemsPerShard unanswered requests keep a leader busy. More would only wait there, ahead of the
	// requests of other clients. See journal/client-isolation.md.
	windowItemsPerShard = 256
	// A full window is emptied at most once in windowResetInterval, because older requests have a slow or stopped
	// shard. So a stream may always start windowItemsPerShard requests for each shard in that time.
	windowResetInterval = 10 * time.Millisecond
)

// streamWindow keeps the backlog of a stream that sends without limit in its client. One goroutine starts
// the requests, and another finishes them. The receive buffer of a waiting stream is not reserved: it is
// smaller than three times the reservation of a full window.
type streamWindow struct {
	// changed has a value if itemCount has decreased since the last receive.
	changed chan struct{}
	// resetTime is the earliest time of the next reset.
	resetTime time.Time

	mutex sync.Mutex
	// itemCount is the number of unanswered requests from firstIndex to endIndex.
	itemCount            int
	firstIndex, endIndex uint64
}

// addItems counts the requests up to endIndex. Their results may already have been counted.
func (w *streamWindow) addItems(endIndex uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.itemCount, w.endIndex = w.itemCount+int(endIndex-w.endIndex), endIndex
}

func (w *streamWindow) removeItems(results []itemResult) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range results {
		if results[index].index >= w.firstIndex {
			w.itemCount--
		}
	}
	sendSignal(w.changed)
}

func (w *streamWindow) getItemCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.itemCount
}

// waitForCapacity returns once the window has fewer than maxCount requests, or ctx has ended.
func (w *streamWindow) waitForCapacity(ctx context.Context, maxCount int) {
	if w.getItemCount() < maxCount {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, w.resetTime)
	defer cancel()
	for w.getItemCount() >= maxCount {
		select {
		case <-w.changed:
		case <-ctx.Done():
			w.mutex.Lock()
			w.itemCount, w.firstIndex, w.resetTime = 0, w.endIndex, time.Now().Add(windowResetInterval)
			w.mutex.Unlock()
		}
	}
}
