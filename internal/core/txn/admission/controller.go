// Package admission decides when a leader starts a transaction, and refuses those that it could not run in time.
package admission

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Fixed limits of one leader. Past them a request waits, or is refused as overloaded before it
// prepares anything.
const (
	// Started transactions that wait for a lock or for the disk use no CPU time, so the adaptive limit
	// does not count them. These limits do.
	//
	// maxLockWaitCount and maxLockWaitBytes stop only the transactions that need a key which blocks a waiting one. The
	// totals stop all, and bound the waiters of many distinct keys.
	maxLockWaitCount, maxTotalLockWaitCount = 1024, 16 << 10
	maxLockWaitBytes, maxTotalLockWaitBytes = 8 << 20, 24 << 20
	MaxDiskWaitCount                        = batchlog.MaxLoadCount * 4 / 3
	// The waiters for a sold-out row are rejected together, so their number does not lengthen the wait.
	maxUnitWaitCount = 8192
	maxActiveBytes   = 8 << 20
	// maxBulkWaitBytes exceeds the bulk waiters of one key, which are below maxActiveBytes and one request.
	maxBulkWaitBytes = 12 << 20
	// priorityHeadroom multiplies the limits for transactions that go first.
	priorityHeadroom = 4
	maxQueuedCount   = 1 << 18
	maxQueuedBytes   = 64 << 20
	// maxQueuedBatchCount pauses admission while this many full batches wait for their proposal. Proposed batches do not
	// count: over a slow link, the prepares of other shards keep max_proposals_in_flight of them in flight at any load.
	maxQueuedBatchCount = 3
)

// PrefetchedCount is the number of transactions at the head of a queue that are prefetched whenever it advances.
const PrefetchedCount = 3

// timeoutWindow is the period over which a leader remembers the longest timeout of its clients.
const timeoutWindow = 2 * time.Second

// latencyWeight is the inverse weight of a sample in Controller.GetLatency.
const latencyWeight = 16

// Controller decides when a transaction starts. It affects no outcome: a queued transaction holds
// nothing, and a refused one has had no effect.
//
// A transaction needs capacity in the leader's limit, and in that of each participant. Both follow
// measured latency. One that lacks capacity at a participant waits in that participant's queue, so it
// does not delay transactions for other shards.
type Controller struct {
	*env.Environment
	peers *peer.Table
	log   *batchlog.Log

	// limit counts the transactions of ClassRunning from their start until their answer's batch is applied.
	limit flow.Limit
	// latency is the moving average of the samples of limit, and those of ClassInternal.
	latency time.Duration
	// classCounts has the number of started transactions of each class.
	classCounts [ticketClassCount]int
	// classBytes sums the payloads of the started transactions of each class, and activeBytes those of all classes.
	classBytes [ticketClassCount]int
	// queuedBytes sums the payloads of the transactions that have not started.
	activeBytes, queuedBytes int
	queuedCount              int
	// lockWaits has the transactions of ClassLockWait. bulkWaits has those of ClassBulk that have waited, bulkWaitBytes their size, and bulkWaitCost their cost.
	lockWaits, bulkWaits        lockWaitTracker
	bulkWaitBytes, bulkWaitCost int

	// priority has the transactions that may hold advisory locks or end an earlier request.
	priority, ordinary, bulk transactionQueue
	// contended has the transactions that would probably add to the lock waiters, which are at their limit.
	// contendedBulk has such bulk transactions.
	contended, contendedBulk transactionQueue
	// mayHaveUnblockedBulk is true if a bulk waiter has ended since promoteUnblockedBulk last found nothing.
	mayHaveUnblockedBulk bool
	// peerQueues has a queue for each shard, and blockedShards lists those that are not empty.
	peerQueues    []transactionQueue
	blockedShards []keyspace.ShardID

	// longestTimeout is that of a request which arrived at longestTimeoutTime.
	longestTimeout, longestTimeoutTime time.Duration
	bulkPacer                          *flow.BulkPacer
	// Writes keeps the transactions and prepares within the write limit of the store.
	Writes flow.WriteThrottle

	// decided has the tickets of the transactions whose decision is not applied, in the order of their batches.
	decided []decidedTicket
}

type decidedTicket struct {
	batch  uint64
	ticket Ticket
}

// NewController returns a controller without transactions.
func NewController(e *env.Environment, peers *peer.Table, log *batchlog.Log, bulkPacer *flow.BulkPacer) *Controller {
	a := &Controller{Environment: e, peers: peers, log: log, bulkPacer: bulkPacer, lockWaits: lockWaitTracker{}, bulkWaits: lockWaitTracker{}}
	env.BindShardTable(e, &a.peerQueues)
	return a
}

// GetQueuedCount returns the number of transactions that have not started.
func (a *Controller) GetQueuedCount() int { return a.queuedCount }

// HasTransactions reports whether a transaction is queued or started.
func (a *Controller) HasTransactions() bool {
	return a.queuedCount > 0 || a.classCounts != [ticketClassCount]int{}
}

// GetLimit returns the number of transactions that may currently run at once.
func (a *Controller) GetLimit() int { return a.limit.GetLimit() }

// GetLatency returns the recent latency of running transactions, with or without a client.
func (a *Controller) GetLatency() time.Duration { return a.latency }

// RecordSmallArrival makes bulk work yield, because a small transaction or prepare has arrived.
func (a *Controller) RecordSmallArrival() { a.bulkPacer.RecordSmallArrival(a.Now) }

// HasSmallArrivals reports whether bulk work must yield.
func (a *Controller) HasSmallArrivals() bool { return a.bulkPacer.IsPacing(a.Now) }

// transactionQueue holds transactions that have not started, in arrival order.
type transactionQueue struct {
	waiting []Candidate
	backlog flow.Backlog
}

// GetTarget returns the latency that the limits aim for, which follows the clients' timeout.
func (a *Controller) GetTarget() time.Duration { return flow.GetTarget(a.longestTimeout) }

func (a *Controller) hasCapacity(headroom int) bool {
	// Lock waiters and bulk transactions can keep their bytes for a whole lease, so each class has its own limit.
	otherBytes := a.activeBytes - a.classBytes[ClassLockWait] - a.classBytes[ClassBulk]
	return a.limit.GetCount() < headroom*a.limit.GetLimit() && a.classBytes[ClassLockWait] < maxTotalLockWaitBytes+(headroom-1)*maxLockWaitBytes &&
		a.classCounts[ClassLockWait] < maxTotalLockWaitCount+(headroom-1)*maxLockWaitCount && a.classCounts[ClassDiskWait] < headroom*MaxDiskWaitCount &&
		a.classCounts[ClassUnitWait] < headroom*maxUnitWaitCount &&
		otherBytes < headroom*maxActiveBytes && a.log.CountQueuedBatches() < headroom*maxQueuedBatchCount &&
		a.Writes.HasCapacity(flow.WriteClass{HasPriority: headroom > 1})
}

// hasBulkCapacity with ignoresWaiters is for a transaction that needs no key for which a started one waits.
func (a *Controller) hasBulkCapacity(ignoresWaiters bool) bool {
	ignoredBytes, ignoredCost := 0, 0
	if ignoresWaiters {
		ignoredBytes, ignoredCost = min(a.bulkWaitBytes, maxBulkWaitBytes), min(a.bulkWaitCost, maxBulkWaitBytes)
	}
	return a.hasCapacity(1) && a.classBytes[ClassBulk]-ignoredCost < maxActiveBytes && a.bulkPacer.HasCapacityWithout(a.Now, ignoredBytes) &&
		a.Writes.HasCapacity(flow.WriteClass{IsBulk: true})
}

// hasClassCapacity adds the byte limit of bulk transactions to hasCapacity.
func (a *Controller) hasClassCapacity(class Class, headroom int) bool {
	return a.hasCapacity(headroom) && (class != ClassBulk ||
		a.classBytes[ClassBulk] < headroom*maxActiveBytes && a.Writes.HasCapacity(flow.WriteClass{IsBulk: true, HasPriority: headroom > 1}))
}

// hasPriorityCapacity reports whether the head of the priority queue may start.
func (a *Controller) hasPriorityCapacity() bool {
	return len(a.priority.waiting) > 0 && a.hasClassCapacity(a.priority.waiting[0].GetTicket().class, priorityHeadroom)
}

// GetNextBulkTime returns the end of the pause that a queued bulk transaction waits for, or never.
func (a *Controller) GetNextBulkTime() time.Duration {
	if nextStart := a.bulkPacer.GetNextStart(); len(a.bulk.waiting)+len(a.contendedBulk.waiting) > 0 && nextStart > a.Now {
		return nextStart
	}
	return env.Never
}

// SubmitTransaction starts t, queues it or refuses it. hasPriority is true if t may hold advisory locks or end an earlier request.
func (a *Controller) SubmitTransaction(t Candidate, hasPriority bool) {
	ticket := t.GetTicket()
	if timeout := ticket.deadline - a.Now; timeout >= a.longestTimeout || a.Now >= a.longestTimeoutTime+timeoutWindow {
		a.longestTimeout, a.longestTimeoutTime = timeout, a.Now
	}
	if ticket.class != ClassBulk {
		a.RecordSmallArrival()
	} else if ticket.bulkBytes < flow.BulkBytes {
		// An older client takes it for a small commit, which would keep the others out of its window.
		a.reportBulkWait(t, 0)
	}
	switch ticket.hasPriority = hasPriority; {
	case hasPriority:
		a.startOrQueue(t, &a.priority, a.hasClassCapacity(ticket.class, priorityHeadroom))
	case ticket.class == ClassBulk && len(a.bulk.waiting) == 0 && a.hasBulkCapacity(true):
		a.passBulkWaiters(t)
	case ticket.class == ClassBulk:
		a.queueTransaction(t, &a.bulk)
	case len(a.ordinary.waiting) == 0 && a.hasCapacity(1):
		a.passLockWaitLimit(t)
	default:
		a.queueTransaction(t, &a.ordinary)
	}
}

// AcceptsInteractiveCall refuses the first fetch of a Transact, and returns false, if the leader
// could not run its commit in time.
func (a *Controller) AcceptsInteractiveCall(request *env.Request) bool {
	retryDelay := max(a.ordinary.backlog.CheckArrival(a.Now, request.Timeout), a.priority.backlog.CheckArrival(a.Now, request.Timeout))
	if retryDelay > 0 {
		a.SendOverloaded(request.ReplyTo, retryDelay, false)
	}
	return retryDelay == 0
}

func (a *Controller) startOrQueue(t Candidate, queue *transactionQueue, hasCapacity bool) {
	if hasCapacity && len(queue.waiting) == 0 {
		a.StartTransaction(t)
	} else {
		a.queueTransaction(t, queue)
	}
}

// HasPeerCapacity is true for a silent shard, whose transactions are refused as soon as they start.
func (a *Controller) HasPeerCapacity(shard keyspace.ShardID) bool {
	return a.peers.GetVoteLimit(shard).HasCapacity() || a.peers.GetRefusal(shard) != kv.RefusalNone
}

// passPeerLimits starts t, unless it must wait for one of its participants.
func (a *Controller) passPeerLimits(t Candidate) {
	shard, isBlocked := t.FindBlockedShard()
	if !isBlocked {
		a.StartTransaction(t)
		return
	}
	a.peerQueues[shard].backlog.Throughput = a.peers.GetVoteRate(shard)
	if a.queueTransaction(t, &a.peerQueues[shard]); !slices.Contains(a.blockedShards, shard) {
		a.blockedShards = append(a.blockedShards, shard)
	}
}

// StartTransaction starts t regardless of the limits.
func (a *Controller) StartTransaction(t Candidate) {
	ticket := t.GetTicket()
	ticket.candidate = t
	a.Writes.RecordStart(flow.WriteClass{IsBulk: ticket.class == ClassBulk, HasPriority: ticket.hasPriority || ticket.class == ClassInternal}, ticket.getQueuedBytes())
	a.activeBytes += int(ticket.payloadBytes)
	a.classBytes[ticket.class] += int(ticket.payloadBytes)
	a.classCounts[ticket.class]++
	if ticket.startTime = a.Now; ticket.class == ClassRunning {
		a.ordinary.backlog.Throughput.AddEvent(a.Now)
		a.limit.BeginWork()
	} else if ticket.class == ClassBulk {
		a.bulkPacer.BeginWork(a.Now, int(ticket.bulkBytes), a.limit.GetLatency())
	}
	t.HandleAdmission()
}

func (a *Controller) queueTransaction(t Candidate, queue *transactionQueue) {
	ticket := t.GetTicket()
	retryDelay := queue.backlog.CheckArrival(a.Now, ticket.deadline-a.Now)
	if a.queuedCount >= maxQueuedCount || a.queuedBytes >= maxQueuedBytes {
		retryDelay = max(retryDelay, a.GetTarget())
	}
	if retryDelay > 0 {
		a.refuseTransaction(t, queue, retryDelay)
		return
	}
	queue.waiting = append(queue.waiting, t)
	queue.backlog.AddItem(a.Now)
	a.queuedCount, a.queuedBytes = a.queuedCount+1, a.queuedBytes+ticket.getQueuedBytes()
}

func (a *Controller) refuseTransaction(t Candidate, queue *transactionQueue, retryDelay time.Duration) {
	a.SendOverloaded(t.GetReplyAddress(), retryDelay, queue == &a.ordinary || queue == &a.contended)
	t.HandleRefusal()
}

func (a *Controller) isExpired(ticket *Ticket) bool {
	// A transaction that expires after it has prepared wastes the work of all its shards.
	usefulTimeout := min(a.limit.GetLatency(), a.GetTarget()) * 3 / 2
	return a.Now > min(ticket.GetLatestStart(), ticket.deadline-usefulTimeout)
}

// takeTransaction refuses the expired transactions at the head of queue. If hasCapacity, it removes and
// returns the next one.
func (a *Controller) takeTransaction(queue *transactionQueue, hasCapacity bool) Candidate {
	for len(queue.waiting) > 0 {
		t := queue.waiting[0]
		ticket := t.GetTicket()
		isExpired := a.isExpired(ticket)
		if !isExpired && !hasCapacity {
			break
		}
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
		queue.backlog.RemoveItem(a.Now, !isExpired)
		a.queuedCount, a.queuedBytes = a.queuedCount-1, a.queuedBytes-ticket.getQueuedBytes()
		for aheadCount, next := range queue.waiting[:min(len(queue.waiting), PrefetchedCount)] {
			next.PrefetchMemory(aheadCount)
		}
		if !isExpired {
			return t
		}
		a.refuseTransaction(t, queue, a.GetTarget())
	}
	return nil
}

// AdmitNext starts or moves one queued transaction, and returns false if none can proceed.
func (a *Controller) AdmitNext() bool {
	if t := a.takeTransaction(&a.priority, a.hasPriorityCapacity()); t != nil {
		a.StartTransaction(t)
		return true
	}
	if t := a.takeTransaction(&a.contendedBulk, a.hasBulkCapacity(false) || a.promoteUnblockedBulk()); t != nil {
		a.StartTransaction(t)
		return true
	}
	if t := a.takeTransaction(&a.bulk, a.hasBulkCapacity(true)); t != nil {
		a.passBulkWaiters(t)
		return true
	}
	a.blockedShards = slices.DeleteFunc(a.blockedShards, func(shard keyspace.ShardID) bool { return len(a.peerQueues[shard].waiting) == 0 })
	for _, shard := range a.blockedShards {
		if t := a.takeTransaction(&a.peerQueues[shard], a.hasCapacity(1) && a.HasPeerCapacity(shard)); t != nil {
			a.passPeerLimits(t)
			return true
		}
	}
	if t := a.takeTransaction(&a.contended, a.hasCapacity(1) && !a.reachesLockWaitLimit(1)); t != nil {
		a.markCongestion(t.GetTicket())
		a.passPeerLimits(t)
		return true
	}
	t := a.takeTransaction(&a.ordinary, a.hasCapacity(1))
	if t != nil {
		a.markCongestion(t.GetTicket())
		a.passLockWaitLimit(t)
	}
	return t != nil
}

func (a *Controller) markCongestion(ticket *Ticket) {
	ticket.isCongested = a.Now-ticket.arrivalTime > a.GetTarget()/4
}

// SuspendTransaction moves a running transaction out of the adaptive limit, to class. A bulk transaction keeps its class.
// blockingKey is the key that the transaction waits for, or empty if that is unknown.
func (a *Controller) SuspendTransaction(ticket *Ticket, class Class, blockingKey string) {
	if blockingKey != "" {
		ticket.lastBlockingHash = wire.HashKey(blockingKey)
	}
	switch ticket.class {
	case ClassBulk:
		if class != ClassDiskWait {
			a.beginBulkWait(ticket, blockingKey)
		}
		return
	case ClassRunning:
		a.limit.EndWork()
	case ClassInternal:
		class = ClassInternalWait
	default:
		return
	}
	a.classCounts[ticket.class]--
	a.classCounts[class]++
	a.classBytes[ticket.class] -= int(ticket.payloadBytes)
	a.classBytes[class] += int(ticket.payloadBytes)
	if ticket.class = class; class == ClassLockWait && a.reachesLockWaitLimit(trackingDivisor) {
		a.lockWaits.addTicket(ticket, blockingKey)
	}
}

// ReturnTicket ends a transaction that has been answered, or whose decision has been applied.
func (a *Controller) ReturnTicket(ticket *Ticket, isDecided bool) {
	if a.classCounts[ticket.class]--; isDecided {
		a.recordDecision(ticket)
	}
	latency := a.Now - ticket.startTime
	isSample := ticket.IsRunning() && (isDecided || latency > a.GetTarget() && !a.peers.IsProbing())
	if isSample {
		a.latency += (latency - a.latency) / latencyWeight
	}
	switch {
	case ticket.class == ClassBulk:
		a.bulkPacer.EndWork(a.Now, int(ticket.bulkBytes), latency, ticket.isStaged)
	case ticket.class != ClassRunning:
	case isSample:
		// The decision's replication follows the two round trips of a vote.
		a.limit.RecordNetworkLatency(a.Now, 3*a.peers.GetNetworkRoundTrip())
		a.limit.RecordLatency(latency, a.GetTarget())
		fallthrough
	default:
		a.limit.EndWork()
	}
}

// ReturnTicketAfterBatch ends a transaction whose decision is in the open batch, once that is applied.
func (a *Controller) ReturnTicketAfterBatch(ticket *Ticket) {
	a.decided = append(a.decided, decidedTicket{a.log.GetOpenSequence(), *ticket})
}

// FinishBatch returns the tickets that wait for a batch which has just been applied.
func (a *Controller) FinishBatch(sequence uint64) {
	count := 0
	for ; count < len(a.decided) && a.decided[count].batch == sequence; count++ {
		a.ReturnTicket(&a.decided[count].ticket, true)
	}
	a.decided = a.decided[:copy(a.decided, a.decided[count:])]
}

// ReleaseBytes records that a started transaction no longer uses its payload.
func (a *Controller) ReleaseBytes(ticket *Ticket) {
	a.activeBytes -= int(ticket.payloadBytes)
	a.classBytes[ticket.class] -= int(ticket.payloadBytes)
	a.endLockWait(ticket)
}

// StepDown sends the clients of all queued transactions to the next leader.
func (a *Controller) StepDown() {
	for _, queue := range append([]transactionQueue{a.priority, a.ordinary, a.bulk, a.contended, a.contendedBulk}, a.peerQueues...) {
		for _, t := range queue.waiting {
			a.SendNotLeader(t.GetReplyAddress())
		}
	}
}
