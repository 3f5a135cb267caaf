package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Copying a large answer holds the event loop, and many at once overflow the client's connection. So
// fetches of more than largeReadBytes run at a limited rate, in bytes per second, which is lower while
// small transactions arrive. Clients take turns, and one that has not read its last answers loses its
// turn. See journal/client-isolation.md.
const (
	largeReadBytes                         = kv.MaxValueBytes
	sharedLargeReadRate, idleLargeReadRate = 32 << 20, 1 << 30
	// maxLargeReadPayloadBytes limits the requests in the queue.
	maxLargeReadPayloadBytes = 16 << 20
	// A large read starts only while the backlog of its client is below largeReadBacklogBytes.
	largeReadBacklogBytes = kv.MaxReadBytes
	// backlogCheckInterval is the period at which blocked clients are checked again.
	backlogCheckInterval = 2 * time.Millisecond

	// From a backlog of maxBacklogBytes, answers of more than smallAnswerBytes are refused. The transport
	// disconnects a client at twice that.
	maxBacklogBytes  = 16 << 20
	smallAnswerBytes = 4 << 10
)

// countBacklogBytes returns the unsent output of client, and the messages for any destination that
// wait for a batch.
func (log *batchLog) countBacklogBytes(client wire.Address) int {
	byteCount := log.sender.GetUnsentBytes(client) + len(log.open.messages) + len(log.hold.answers)
	for _, b := range log.sealed {
		byteCount += len(b.messages)
	}
	return byteCount
}

// acceptsAnswer reports whether client may be sent rows of byteCount. If not, the request is refused as
// unavailable, which the session retries.
func (log *batchLog) acceptsAnswer(client wire.Address, byteCount int) bool {
	return byteCount <= smallAnswerBytes || log.countBacklogBytes(client) < maxBacklogBytes
}

// largeReadQueue holds the large fetches that wait for their turn. They hold no lock or row.
type largeReadQueue struct {
	*environment
	log       *batchLog
	bulkPacer *flow.BulkPacer

	// clients have at least one read each, and are in the order of their turns.
	clients      []*clientReads
	payloadBytes int
	// nextStartTime follows the last read that started, or the last check that found none.
	nextStartTime time.Duration
}

// clientReads is the queue of one client.
type clientReads struct {
	address    wire.Address
	reads      []largeRead
	valueBytes int
}

type largeRead struct {
	request     clientRequest
	valueBytes  int
	arrivalTime time.Duration
}

// getPause returns the time that a read of valueBytes takes at the current rate.
func (q *largeReadQueue) getPause(valueBytes int) time.Duration {
	if q.bulkPacer.IsPacing(q.now) {
		return time.Duration(valueBytes) * time.Second / sharedLargeReadRate
	}
	return time.Duration(valueBytes) * time.Second / idleLargeReadRate
}

func (q *largeReadQueue) findClient(address wire.Address) (index int) {
	return slices.IndexFunc(q.clients, func(client *clientReads) bool { return client.address == address })
}

// admitRead reports whether a fetch of valueBytes may run now. Otherwise it queues or refuses it.
func (q *largeReadQueue) admitRead(request *clientRequest, valueBytes int) bool {
	if valueBytes <= largeReadBytes || request.isPaced {
		return true
	}
	address := request.replyTo.client
	if len(q.clients) == 0 && q.now >= q.nextStartTime && q.log.countBacklogBytes(address) < largeReadBacklogBytes {
		q.nextStartTime = q.now + q.getPause(valueBytes)
		return true
	}
	client := &clientReads{address: address}
	if index := q.findClient(address); index >= 0 {
		client = q.clients[index]
	}
	if waitTime := q.getPause(client.valueBytes); waitTime > request.Timeout/2 || q.payloadBytes >= maxLargeReadPayloadBytes {
		q.refuseRead(request, waitTime)
		return false
	}
	if len(client.reads) == 0 {
		q.clients = append(q.clients, client)
	}
	client.reads, client.valueBytes = append(client.reads, largeRead{*request, valueBytes, q.now}), client.valueBytes+valueBytes
	q.payloadBytes += cap(request.payload)
	*request = clientRequest{}
	return false
}

func (q *largeReadQueue) refuseRead(request *clientRequest, waitTime time.Duration) {
	q.sendOverloaded(request.replyTo, min(max(waitTime, flow.MinRetryDelay), flow.MaxRetryDelay), false)
}

func (q *largeReadQueue) getNextStartTime() time.Duration {
	if len(q.clients) == 0 {
		return never
	}
	return q.nextStartTime
}

// takeDueRead returns the read whose turn has come, or nil.
func (q *largeReadQueue) takeDueRead() *clientRequest {
	if q.now < q.getNextStartTime() {
		return nil
	}
	q.clients = slices.DeleteFunc(q.clients, q.refuseExpiredReads)
	index := slices.IndexFunc(q.clients, func(client *clientReads) bool { return q.log.countBacklogBytes(client.address) < largeReadBacklogBytes })
	if index < 0 {
		q.nextStartTime = q.now + backlogCheckInterval
		return nil
	}
	client := q.clients[index]
	read := q.takeFirstRead(client)
	if q.clients = slices.Delete(q.clients, index, index+1); len(client.reads) > 0 {
		q.clients = append(q.clients, client)
	}
	q.nextStartTime = q.now + q.getPause(read.valueBytes)
	read.request.isPaced, read.request.Timeout = true, read.request.Timeout-(q.now-read.arrivalTime)
	return &read.request
}

func (q *largeReadQueue) takeFirstRead(client *clientReads) largeRead {
	read := client.reads[0]
	client.reads[0], client.reads = largeRead{}, client.reads[1:]
	client.valueBytes, q.payloadBytes = client.valueBytes-read.valueBytes, q.payloadBytes-cap(read.request.payload)
	return read
}

// refuseExpiredReads refuses the first reads of client that have waited for half of their timeout.
func (q *largeReadQueue) refuseExpiredReads(client *clientReads) (isEmpty bool) {
	for len(client.reads) > 0 && q.now-client.reads[0].arrivalTime > client.reads[0].request.Timeout/2 {
		read := q.takeFirstRead(client)
		q.refuseRead(&read.request, q.now-read.arrivalTime)
	}
	return len(client.reads) == 0
}

// removeClient discards the reads of a disconnected client.
func (q *largeReadQueue) removeClient(address wire.Address) {
	if index := q.findClient(address); index >= 0 {
		for client := q.clients[index]; len(client.reads) > 0; {
			q.takeFirstRead(client)
		}
		q.clients = slices.Delete(q.clients, index, index+1)
	}
}

func (q *largeReadQueue) stepDown() {
	for _, client := range q.clients {
		for index := range client.reads {
			q.sendNotLeader(client.reads[index].request.replyTo)
		}
	}
}
