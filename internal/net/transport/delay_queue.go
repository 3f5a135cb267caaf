package transport

import (
	"slices"
	"time"
)

// maxDelayedBytes limits a delayQueue.
const maxDelayedBytes = 256 << 20

// delayedFrame is a received frame that injected latency makes due later.
type delayedFrame struct {
	dueTime    time.Duration
	source     *link
	connection *connection
	body       buffer
}

// delayQueue orders frames by due time, and keeps the order of each source.
type delayQueue struct {
	frames    []delayedFrame
	byteCount int
}

// addFrame copies body, and reports whether the queue was below maxDelayedBytes.
func (q *delayQueue) addFrame(dueTime time.Duration, source *link, from *connection, body []byte) bool {
	if q.byteCount >= maxDelayedBytes {
		return false
	}
	frame := delayedFrame{dueTime: max(dueTime, source.lastDueTime), source: source, connection: from}
	frame.body.appendBytes(body)
	source.lastDueTime = frame.dueTime
	source.delayedCount++
	q.byteCount += cap(frame.body.data)
	index := len(q.frames)
	for index > 0 && q.frames[index-1].dueTime > frame.dueTime { // frames arrive nearly in order
		index--
	}
	q.frames = slices.Insert(q.frames, index, frame)
	return true
}

func (q *delayQueue) getNextDueTime() time.Duration {
	if len(q.frames) == 0 {
		return never
	}
	return q.frames[0].dueTime
}

// releaseDueFrames removes the frames that are due, and passes each to deliver.
func (q *delayQueue) releaseDueFrames(now time.Duration, deliver func(*delayedFrame)) {
	dueCount := 0
	for ; dueCount < len(q.frames) && q.frames[dueCount].dueTime <= now; dueCount++ {
		frame := &q.frames[dueCount]
		deliver(frame)
		frame.source.delayedCount--
		q.byteCount -= cap(frame.body.data)
		frame.body.releaseStorage()
	}
	if dueCount > 0 {
		q.frames = slices.Delete(q.frames, 0, dueCount)
	}
}
