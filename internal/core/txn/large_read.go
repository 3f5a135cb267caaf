package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Copying a large answer holds the event loop, and many at once overflow the client's connection. So
// fetches of more than largeReadBytes run in arrival order at a limited rate, in bytes per second,
// which is lower while small transactions arrive. See journal/client-isolation.md.
const (
	largeReadBytes                         = kv.MaxValueBytes
	sharedLargeReadRate, idleLargeReadRate = 32 << 20, 1 << 30
	// maxLargeReadPayloadBytes limits the requests in the queue.
	maxLargeReadPayloadBytes = 16 << 20
)

// largeReadQueue holds the large fetches that wait for their start time. They hold no lock or row.
type largeReadQueue struct {
	*environment
	bulkPacer *flow.BulkPacer

	reads        []largeRead
	payloadBytes int
	// nextStartTime follows the last accepted read.
	nextStartTime time.Duration
}

type largeRead struct {
	request   clientRequest
	startTime time.Duration
}

// admitRead reports whether a fetch of valueBytes may run now. Otherwise it queues or refuses it.
func (q *largeReadQueue) admitRead(request *clientRequest, valueBytes int) bool {
	if valueBytes <= largeReadBytes || request.isPaced {
		return true
	}
	startTime := max(q.now, q.nextStartTime)
	waitTime := startTime - q.now
	if waitTime > request.Timeout/2 || q.payloadBytes >= maxLargeReadPayloadBytes {
		q.sendOverloaded(request.replyTo, min(max(waitTime, flow.MinRetryDelay), flow.MaxRetryDelay), false)
		return false
	}
	rate := time.Duration(idleLargeReadRate)
	if q.bulkPacer.IsPacing(q.now) {
		rate = sharedLargeReadRate
	}
	if q.nextStartTime = startTime + time.Duration(valueBytes)*time.Second/rate; waitTime == 0 && len(q.reads) == 0 {
		return true
	}
	request.isPaced, request.Timeout = true, request.Timeout-waitTime
	q.reads, q.payloadBytes = append(q.reads, largeRead{*request, startTime}), q.payloadBytes+cap(request.payload)
	*request = clientRequest{}
	return false
}

func (q *largeReadQueue) getNextStartTime() time.Duration {
	if len(q.reads) == 0 {
		return never
	}
	return q.reads[0].startTime
}

// takeDueRead returns the first read if its start time has come, and otherwise nil.
func (q *largeReadQueue) takeDueRead() *clientRequest {
	if q.now < q.getNextStartTime() {
		return nil
	}
	request := q.reads[0].request
	q.reads[0], q.reads, q.payloadBytes = largeRead{}, q.reads[1:], q.payloadBytes-cap(request.payload)
	return &request
}

// removeClient discards the reads of a disconnected client.
func (q *largeReadQueue) removeClient(client wire.Address) {
	q.reads = slices.DeleteFunc(q.reads, func(read largeRead) bool {
		if read.request.replyTo.client == client {
			q.payloadBytes -= cap(read.request.payload)
		}
		return read.request.replyTo.client == client
	})
}

func (q *largeReadQueue) stepDown() {
	for index := range q.reads {
		q.sendNotLeader(q.reads[index].request.replyTo)
	}
}
