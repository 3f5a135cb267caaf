package transport

import (
	"slices"
	"time"
)

// maxHeldBytes limits a holdQueue.
const maxHeldBytes = 256 << 20

// heldFrame is a received frame that injected latency makes due later.
type heldFrame struct {
	dueTime    time.Duration
	source     *link
	connection *connection
	body       buffer
}

// holdQueue orders frames by due time, and keeps the order of each source.
type holdQueue struct {
	frames    []heldFrame
	byteCount int
}

// addFrame copies body, and reports whether the queue was below maxHeldBytes.
func (q *holdQueue) addFrame(dueTime time.Duration, source *link, from *connection, body []byte) bool {
	if q.byteCount >= maxHeldBytes {
		return false
	}
	frame := heldFrame{dueTime: max(dueTime, source.lastDueTime), source: source, connection: from}
	frame.body.appendBytes(body)
	source.lastDueTime = frame.dueTime
	source.heldCount++
	q.byteCount += cap(frame.body.data)
	index := len(q.frames)
	for index > 0 && q.frames[index-1].dueTime > frame.dueTime { // frames arrive nearly in order
		index--
	}
	q.frames = slices.Insert(q.frames, index, frame)
	return true
}

func (q *holdQueue) getNextDueTime() time.Duration {
	if len(q.frames) == 0 {
		return never
	}
	return q.frames[0].dueTime
}

// releaseDueFrames removes the frames that are due, and passes each to deliver.
func (q *holdQueue) releaseDueFrames(now time.Duration, deliver func(*heldFrame)) {
	dueCount := 0
	for ; dueCount < len(q.frames) && q.frames[dueCount].dueTime <= now; dueCount++ {
		frame := &q.frames[dueCount]
		deliver(frame)
		frame.source.heldCount--
		q.byteCount -= cap(frame.body.data)
		frame.body.releaseStorage()
	}
	if dueCount > 0 {
		q.frames = slices.Delete(q.frames, 0, dueCount)
	}
}
