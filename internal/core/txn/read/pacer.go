package read

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Copying a large answer blocks the event loop, and many at once overflow the client's connection. So
// reads whose keys or values cost more than flow.BulkBytes run at a limited rate. Clients take turns, and one that has not
// read its last answers loses its turn. See journal/client-isolation.md.
const (
	// Fetches of more than LargeReadBytes have a slower queue of their own.
	LargeReadBytes = kv.MaxValueBytes
	// These rates are in bytes per second. The shared ones apply while small transactions arrive.
	sharedMediumReadRate, sharedLargeReadRate, idleReadRate = 128 << 20, 32 << 20, 1 << 30
	// readBurstTime is the unused time that a queue may spend at once.
	readBurstTime = 2 * time.Millisecond
	// maxQueuedPayloadBytes limits the requests in one queue.
	maxQueuedPayloadBytes = 16 << 20
	// maxLoadingBytes limits the cost of the reads that have left one queue, and wait for the disk.
	maxLoadingBytes = 8 << 20
	// A read waits while it would take its client's unsent output, with the reads that are loading, past maxUnsentBytes. That
	// fits in a buffer of the transport of 8 MiB.
	maxUnsentBytes = kv.MaxReadBytes * 5 / 4
	// backlogCheckInterval is the period at which blocked clients are checked again.
	backlogCheckInterval = 2 * time.Millisecond
)

// readPacer has the queues of the medium fetches, of the large ones, and of the reads of many keys.
type readPacer [3]readQueue

func newReadPacer(e *env.Environment, log *batchlog.Log, bulkPacer *flow.BulkPacer) readPacer {
	medium := readQueue{Environment: e, log: log, bulkPacer: bulkPacer, sharedRate: sharedMediumReadRate, backlogLimit: 3 * kv.MaxReadBytes}
	large, wide := medium, medium
	medium.clientLoadingBytes, large.clientLoadingBytes, wide.countsKeys = map[wire.Address]int{}, map[wire.Address]int{}, true
	large.sharedRate, large.backlogLimit = sharedLargeReadRate, kv.MaxReadBytes
	return readPacer{medium, large, wide}
}

// admitRead reports whether a fetch of valueBytes may run now. Otherwise it queues or refuses it.
func (p *readPacer) admitRead(request *env.Request, valueBytes int) bool {
	return valueBytes <= flow.BulkBytes || request.PacedValueBytes > 0 || p.selectValueQueue(valueBytes).admitRead(request, valueBytes)
}

// admitKeys is admitRead for the keys of any read. It precedes their lookup.
func (p *readPacer) admitKeys(request *env.Request, keyCount int) bool {
	keyBytes := cost.GetKeyBytes(keyCount)
	if keyBytes > flow.BulkBytes && request.PacedKeyBytes == 0 {
		request.PacedKeyBytes = keyBytes
		return p.getKeyQueue().admitRead(request, keyBytes)
	}
	return true
}

func (p *readPacer) getKeyQueue() *readQueue { return &p[2] }

func (p *readPacer) selectValueQueue(valueBytes int) *readQueue {
	if valueBytes <= LargeReadBytes {
		return &p[0]
	}
	return &p[1]
}

// countLoad adds request to the reads that wait for the disk with a sign of 1, and removes it with -1.
func (p *readPacer) countLoad(request *env.Request, sign int) {
	p.getKeyQueue().loadingBytes += sign * request.PacedKeyBytes
	if request.PacedValueBytes > 0 {
		queue, client := p.selectValueQueue(request.PacedValueBytes), request.ReplyTo.Client
		queue.loadingBytes += sign * request.PacedValueBytes
		if queue.clientLoadingBytes[client] += sign * request.PacedValueBytes; queue.clientLoadingBytes[client] == 0 {
			delete(queue.clientLoadingBytes, client)
		}
	}
}

// takeDueRead returns a read whose turn has come, or nil.
func (p *readPacer) takeDueRead() *env.Request {
	for index := range p {
		if request := p[index].takeDueRead(); request != nil {
			return request
		}
	}
	return nil
}

func (p *readPacer) getNextStartTime() time.Duration {
	return min(p[0].getNextStartTime(), p[1].getNextStartTime(), p[2].getNextStartTime())
}

// removeClient discards the reads of a disconnected client.
func (p *readPacer) removeClient(address wire.Address) {
	for index := range p {
		p[index].removeClient(address)
	}
}

func (p *readPacer) stepDown() {
	for _, client := range slices.Concat(p[0].clients, p[1].clients, p[2].clients) {
		for index := range client.reads {
			p[0].SendNotLeader(client.reads[index].request.ReplyTo)
		}
	}
}

// readQueue holds reads that wait for their turn. They hold no lock or row.
type readQueue struct {
	*env.Environment
	log        *batchlog.Log
	bulkPacer  *flow.BulkPacer
	sharedRate int
	// A read starts only while the backlog of its client is below backlogLimit.
	backlogLimit int
	// countsKeys is true if the valueBytes of the reads are the cost of their keys.
	countsKeys   bool
	loadingBytes int
	// clientLoadingBytes divides loadingBytes by client, unless countsKeys.
	clientLoadingBytes map[wire.Address]int

	// clients have at least one read each, and are in the order of their turns.
	clients      []*clientReads
	payloadBytes int
	// nextStartTime follows the last read that started, or the last check that found none.
	nextStartTime time.Duration
}

// clientReads is the queue of one client. It has the order of the lock queues, oldest owner first. In order of arrival,
// a rerun would be first in the queue of a hot key and last here, and its lease would expire before it has all its rows.
type clientReads struct {
	address    wire.Address
	reads      []*queuedRead
	valueBytes int
}

type queuedRead struct {
	request     env.Request
	valueBytes  int
	arrivalTime time.Duration
}

// findPosition returns the index for a new read of owner, and the size of the reads before it.
func (c *clientReads) findPosition(owner lock.Owner) (index, precedingBytes int) {
	index, precedingBytes = len(c.reads), c.valueBytes
	for ; index > 0 && owner.CompareAge(c.reads[index-1].request.Owner) < 0; index-- {
		precedingBytes -= c.reads[index-1].valueBytes
	}
	return index, precedingBytes
}

// getPause returns the time that a read of valueBytes takes at the current rate.
func (q *readQueue) getPause(valueBytes int) time.Duration {
	if q.bulkPacer.IsPacing(q.Now) {
		return time.Duration(valueBytes) * time.Second / time.Duration(q.sharedRate)
	}
	return time.Duration(valueBytes) * time.Second / idleReadRate
}

func (q *readQueue) findClient(address wire.Address) (index int) {
	return slices.IndexFunc(q.clients, func(client *clientReads) bool { return client.address == address })
}

func (q *readQueue) chargeRead(valueBytes int) {
	q.nextStartTime = max(q.nextStartTime, q.Now-readBurstTime) + q.getPause(valueBytes)
}

func (q *readQueue) hasMemory(client wire.Address, valueBytes int) bool {
	unsentBytes := q.Sender.GetUnsentBytes(client) + q.clientLoadingBytes[client]
	return q.loadingBytes < maxLoadingBytes && unsentBytes+valueBytes <= maxUnsentBytes && q.log.CountBacklogBytes(client) < q.backlogLimit
}

func (q *readQueue) admitRead(request *env.Request, valueBytes int) bool {
	address := request.ReplyTo.Client
	if len(q.clients) == 0 && q.Now >= q.nextStartTime && q.hasMemory(address, valueBytes) {
		q.chargeRead(valueBytes)
		return true
	}
	client := &clientReads{address: address}
	if index := q.findClient(address); index >= 0 {
		client = q.clients[index]
	}
	position, precedingBytes := client.findPosition(request.Owner)
	if waitTime := q.getPause(precedingBytes); waitTime > request.Timeout/2 || q.payloadBytes >= maxQueuedPayloadBytes {
		q.refuseRead(request, waitTime)
		return false
	}
	if len(client.reads) == 0 {
		q.clients = append(q.clients, client)
	}
	client.reads, client.valueBytes = slices.Insert(client.reads, position, &queuedRead{*request, valueBytes, q.Now}), client.valueBytes+valueBytes
	q.payloadBytes += cap(request.Payload)
	*request = env.Request{}
	return false
}

func (q *readQueue) refuseRead(request *env.Request, waitTime time.Duration) {
	q.SendOverloaded(request.ReplyTo, min(max(waitTime, flow.MinRetryDelay), flow.MaxRetryDelay), false)
}

func (q *readQueue) getNextStartTime() time.Duration {
	if len(q.clients) == 0 {
		return env.Never
	}
	return q.nextStartTime
}

func (q *readQueue) takeDueRead() *env.Request {
	if q.Now < q.getNextStartTime() {
		return nil
	}
	q.clients = slices.DeleteFunc(q.clients, q.refuseExpiredReads)
	index := slices.IndexFunc(q.clients, func(client *clientReads) bool { return q.hasMemory(client.address, client.reads[0].valueBytes) })
	if index < 0 {
		q.nextStartTime = q.Now + backlogCheckInterval
		return nil
	}
	client := q.clients[index]
	read := q.takeFirstRead(client)
	if q.clients = slices.Delete(q.clients, index, index+1); len(client.reads) > 0 {
		q.clients = append(q.clients, client)
	}
	q.chargeRead(read.valueBytes)
	if read.request.Timeout -= q.Now - read.arrivalTime; !q.countsKeys {
		read.request.PacedValueBytes = read.valueBytes
	}
	return &read.request
}

func (q *readQueue) takeFirstRead(client *clientReads) *queuedRead {
	read := client.reads[0]
	client.reads[0], client.reads = nil, client.reads[1:]
	client.valueBytes, q.payloadBytes = client.valueBytes-read.valueBytes, q.payloadBytes-cap(read.request.Payload)
	return read
}

// refuseExpiredReads refuses the first reads of client that have waited for half of their timeout.
func (q *readQueue) refuseExpiredReads(client *clientReads) (isEmpty bool) {
	for len(client.reads) > 0 && q.Now-client.reads[0].arrivalTime > client.reads[0].request.Timeout/2 {
		read := q.takeFirstRead(client)
		q.refuseRead(&read.request, q.Now-read.arrivalTime)
	}
	return len(client.reads) == 0
}

func (q *readQueue) removeClient(address wire.Address) {
	if index := q.findClient(address); index >= 0 {
		for client := q.clients[index]; len(client.reads) > 0; {
			q.takeFirstRead(client)
		}
		q.clients = slices.Delete(q.clients, index, index+1)
	}
}
