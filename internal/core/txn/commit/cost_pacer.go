package commit

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

const (
	// pacedCostBytes is the cost from which an attempt or branch passes the costPacer.
	pacedCostBytes = 4 << 10
	// From heavyCostBytes a wait says nothing about the shard's load, so it is outside the adaptive limits.
	heavyCostBytes = 64 << 10
	// maxHeavyWaiterCount keeps those waiters far below admission.MaxDiskWaitCount, which stops all transactions.
	maxHeavyWaiterCount = 2048
	// maxPrecedingWaiterCount limits the further waiters with costWaiter.precedesQueue.
	maxPrecedingWaiterCount = 256
	// costRate is the cost that a queue starts in a second. It may spend up to costBurstTime at once.
	costRate, costBurstTime = 1 << 30, 2 * time.Millisecond
	// While small transactions arrive, a queue gets 1/sharedTimeDivisor of the event loop's time.
	sharedTimeDivisor = 3
	// maxCostPause limits the pause after an evaluation during which the process did not run.
	maxCostPause = 250 * time.Millisecond
	// The log is busy while this many batches wait for their proposal, or this many bytes to be applied. Admission continues
	// up to a higher number, so the prepares of other shards cannot exclude this shard's transactions.
	maxPacedBatchCount, maxPacedLogBytes = 2, 8 << 20
	// busyRoundBytes is the cost that a queue starts in each round of a busy log, so that small transactions cannot exclude it.
	busyRoundBytes = 1 << 20
	// A queue refuses its requests once its budget has been full for two votes and budgetWaitTime, because the holders may be in doubt or
	// wait for another shard's queue. While requests wait for a lock, which can take a whole lease, it does so after contendedWaitTime.
	budgetWaitTime, contendedWaitTime = 500 * time.Millisecond, 100 * time.Millisecond
)

// costState is what the costPacer knows of an attempt or branch.
type costState struct {
	// requestBytes is the cost without the rows, and rowCharge that of the rows in costPool.budget. loadedCharge is that in costPool.loadedBudget.
	requestBytes, rowCharge, loadedCharge int32
	// doubtCharge is the former rowCharge in costPool.doubtBudget.
	doubtCharge int32
	isQueued    bool
	// hasRows is true once the rows have arrived from the disk.
	hasRows bool
	// hasResult is true once requestBytes includes a recorded outcome.
	hasResult bool
}

// addResult reports whether a loaded request is the duplicate of one with a large outcome, and must pass the costPacer again.
func (s *costState) addResult(locks *lock.Request) (isAdded bool) {
	resultBytes := cost.GetStoredResultBytes(locks.CountOutcomeBytes())
	if isAdded = resultBytes >= pacedCostBytes && !s.hasResult; isAdded {
		s.requestBytes, s.hasResult, s.hasRows = s.requestBytes+int32(resultBytes), true, false
	}
	return isAdded
}

// pacedRequest is a transaction in phaseLoading or a branch in branchLoading.
type pacedRequest interface {
	getCostState() (*costState, *lock.Request)
	isInternal() bool
	// resumeLoading loads the rows, or with costState.hasRows asks for the locks.
	resumeLoading()
	reportLongWait()
	refuseAsOverloaded()
}

// costWaiter refers to a pacedRequest, which may have ended since.
type costWaiter struct {
	id       protocol.AttemptID
	isBranch bool
	// precedesQueue is true if the request has arrived with costPool.allowsReserve, and so is ahead of the others.
	precedesQueue bool
	deadline      time.Duration
	// rowBytes is the cost that the rows had at the last measurement.
	rowBytes int
}

type costQueue struct {
	waiters []costWaiter
	backlog flow.Backlog
	// nextStart follows the last request that has started. budgetDeadline is 0 unless a waiter has lacked its budget since.
	nextStart, budgetDeadline time.Duration
	// roundBytes is the cost that has started since the last time that lastBatch, which was open at the last start, had been applied.
	roundBytes int
	lastBatch  uint64
}

// costPool has the requests of clients, or those of expiries, so that neither can exclude the other.
type costPool struct {
	// budget has the rows of the started requests, and loadedBudget those that have arrived from the disk for waiting ones.
	budget, loadedBudget flow.HoldBudget
	// doubtBudget has the rows of branches and groups that have been in doubt, which would otherwise keep budget full during a partition.
	doubtBudget flow.HoldBudget
	// heavy also has the requests that wait for the budget.
	medium, heavy costQueue
}

// exemptRows moves rowCharge to doubtCharge, unless doubtBudget is full.
func (requests *costPool) exemptRows(rowCharge, doubtCharge *int32) {
	if byteCount := int(*rowCharge + *doubtCharge); *rowCharge != 0 && requests.doubtBudget.HasCapacity(byteCount) && !mutation.IsActive("rows-in-doubt-fill-the-budget") {
		requests.doubtBudget.SetCharge(doubtCharge, byteCount)
		requests.budget.SetCharge(rowCharge, 0)
	}
}

// allowsReserve reports whether a request may exceed the full budget, because those in it may be waiting for its advisory locks.
func (requests *costPool) allowsReserve(locks *lock.Request, rowBytes int) bool {
	return requests.budget.HasReserve(rowBytes) && locks.BlocksWaiters() && !mutation.IsActive("lock-holder-waits-for-the-budget-of-its-waiters")
}

func (requests *costPool) allowsStart(locks *lock.Request, rowBytes int) bool {
	return requests.budget.HasCapacity(rowBytes) || requests.allowsReserve(locks, rowBytes)
}

// costPacer decides when a costly attempt or branch loads and evaluates its rows. It bounds the time that they take of one iteration,
// the rows that they keep, and so the log entries of their decisions. A waiter holds no prepared lock, so to the protocol the wait is
// one for the disk. See journal/request-cost.md.
type costPacer struct {
	*env.Environment
	peers     *peer.Table
	locks     *lock.Table
	log       *batchlog.Log
	admission *admission.Controller
	// findRequest returns nil for a request that has ended.
	findRequest      func(costWaiter) pacedRequest
	client, internal costPool
}

func (p *costPacer) selectPool(isInternal bool) *costPool {
	if isInternal {
		return &p.internal
	}
	return &p.client
}

func (p *costPacer) measureRows(locks *lock.Request) int {
	if !locks.ReadsValues() {
		return 0
	}
	return p.locks.MeasureRows(locks) + p.Options.AddedRowBytes
}

// submitRequest resumes r now or later, or refuses it.
func (p *costPacer) submitRequest(r pacedRequest, waiter costWaiter) {
	state, locks := r.getCostState()
	waiter.rowBytes = p.measureRows(locks)
	requests, byteCount := p.selectPool(r.isInternal()), int(state.requestBytes)+waiter.rowBytes
	if byteCount < pacedCostBytes || state.hasRows && waiter.rowBytes <= int(state.rowCharge) || mutation.IsActive("costly-request-is-not-paced") {
		if state.hasRows && waiter.rowBytes < int(state.rowCharge) {
			// The charge was an estimate.
			requests.budget.SetCharge(&state.rowCharge, waiter.rowBytes)
		}
		r.resumeLoading()
		return
	}
	requests.budget.SetCharge(&state.rowCharge, 0)
	if state.hasRows && !requests.loadedBudget.SetCharge(&state.loadedCharge, waiter.rowBytes) {
		r.refuseAsOverloaded()
		return
	}
	queue, hasBudget := &requests.medium, requests.budget.HasCapacity(waiter.rowBytes)
	if byteCount >= heavyCostBytes || !hasBudget {
		queue = &requests.heavy
	}
	switch {
	case hasBudget && p.mayStartAtOnce(queue):
		p.startRequest(requests, queue, r, waiter.rowBytes)
	case !hasBudget && requests.allowsReserve(locks, waiter.rowBytes):
		p.queuePrecedingRequest(queue, r, waiter)
	case queue == &requests.heavy:
		p.queueHeavyRequest(queue, r, waiter)
	default:
		p.queueRequest(queue, state, waiter)
	}
}

func (p *costPacer) mayStartAtOnce(queue *costQueue) bool {
	return len(queue.waiters) == 0 && p.isDue(queue)
}

func (p *costPacer) isDue(queue *costQueue) bool {
	if p.Now < max(queue.nextStart, p.log.GetPauseEnd()) {
		return false
	}
	hasShare := (queue.roundBytes < busyRoundBytes || p.log.IsApplied(queue.lastBatch)) && !mutation.IsActive("busy-log-stops-paced-requests")
	return hasShare || p.log.CountQueuedBatches() < maxPacedBatchCount && p.log.CountSealedBytes() < maxPacedLogBytes
}

func (p *costPacer) queueRequest(queue *costQueue, state *costState, waiter costWaiter) {
	state.isQueued, queue.waiters = true, append(queue.waiters, waiter)
	queue.backlog.AddItem(p.Now)
}

func (p *costPacer) queueHeavyRequest(queue *costQueue, r pacedRequest, waiter costWaiter) {
	if len(queue.waiters) >= maxHeavyWaiterCount || queue.backlog.CheckArrival(p.Now, waiter.deadline-p.Now) > 0 {
		r.refuseAsOverloaded()
		return
	}
	state, _ := r.getCostState()
	p.queueRequest(queue, state, waiter)
	r.reportLongWait()
}

// queuePrecedingRequest puts r ahead of the waiters that the budget stops.
func (p *costPacer) queuePrecedingRequest(queue *costQueue, r pacedRequest, waiter costWaiter) {
	index := 0
	for index < len(queue.waiters) && queue.waiters[index].precedesQueue {
		index++
	}
	if index >= maxPrecedingWaiterCount || len(queue.waiters) >= maxHeavyWaiterCount+maxPrecedingWaiterCount {
		p.queueHeavyRequest(queue, r, waiter)
		return
	}
	state, _ := r.getCostState()
	state.isQueued, waiter.precedesQueue = true, true
	queue.waiters = slices.Insert(queue.waiters, index, waiter)
	queue.backlog.AddItem(p.Now)
	r.reportLongWait()
}

// startRequest charges the time that r takes, if that is more than its cost predicts.
func (p *costPacer) startRequest(requests *costPool, queue *costQueue, r pacedRequest, rowBytes int) {
	state, _ := r.getCostState()
	// A start from the reserve is no progress of the other waiters, so it does not postpone their refusal.
	isWithinBudget := requests.budget.SetCharge(&state.rowCharge, rowBytes)
	requests.loadedBudget.SetCharge(&state.loadedCharge, 0)
	startTime, chargedTime := p.GetTime(), p.chargeCost(queue, int(state.requestBytes)+rowBytes)
	if isWithinBudget && (queue == &requests.heavy || len(requests.heavy.waiters) == 0 && rowBytes >= pacedCostBytes) {
		requests.heavy.budgetDeadline = 0
	}
	r.resumeLoading()
	duration := p.GetTime() - startTime
	if p.admission.HasSmallArrivals() {
		duration *= sharedTimeDivisor
	}
	queue.nextStart += max(min(duration, maxCostPause)-chargedTime, 0)
}

func (p *costPacer) chargeCost(queue *costQueue, byteCount int) (chargedTime time.Duration) {
	if p.log.IsApplied(queue.lastBatch) {
		queue.roundBytes = 0
	}
	queue.roundBytes, queue.lastBatch = queue.roundBytes+byteCount, p.log.GetOpenSequence()
	chargedTime = time.Duration(byteCount) * time.Second / costRate
	queue.nextStart = max(queue.nextStart, p.Now-costBurstTime) + chargedTime
	return chargedTime
}

// releaseRows accompanies the release of a request's locks.
func (p *costPacer) releaseRows(state *costState, isInternal bool) {
	if state.isQueued, state.hasRows, state.hasResult = false, false, false; state.rowCharge|state.loadedCharge|state.doubtCharge != 0 {
		requests := p.selectPool(isInternal)
		requests.budget.SetCharge(&state.rowCharge, 0)
		requests.loadedBudget.SetCharge(&state.loadedCharge, 0)
		requests.doubtBudget.SetCharge(&state.doubtCharge, 0)
	}
}

// getMemberLimit returns the cost up to which a prepare may become a member now. A member cannot wait.
func (p *costPacer) getMemberLimit() int {
	if requests := &p.client; p.mayStartAtOnce(&requests.medium) && requests.budget.HasCapacity(heavyCostBytes) {
		return heavyCostBytes
	}
	return pacedCostBytes
}

// advanceQueues starts the requests whose turn has come.
func (p *costPacer) advanceQueues() {
	for _, requests := range [...]*costPool{&p.client, &p.internal} {
		for _, queue := range [...]*costQueue{&requests.medium, &requests.heavy} {
			for len(queue.waiters) > 0 && p.advanceQueue(requests, queue) {
				p.locks.DispatchEvents()
			}
		}
	}
}

// advanceQueue removes the first waiter, and returns false instead if that must stay.
func (p *costPacer) advanceQueue(requests *costPool, queue *costQueue) (hasAdvanced bool) {
	r := p.findRequest(queue.waiters[0])
	if r == nil {
		p.takeWaiter(queue, &costState{}, false)
		return true
	}
	if !p.isDue(queue) {
		return false
	}
	state, locks := r.getCostState()
	waiter := &queue.waiters[0]
	if requests.allowsStart(locks, waiter.rowBytes) {
		waiter.rowBytes = p.measureRows(locks)
	}
	switch {
	case requests.allowsStart(locks, waiter.rowBytes):
		p.startRequest(requests, queue, r, p.takeWaiter(queue, state, true).rowBytes)
	case queue == &requests.medium:
		p.queueHeavyRequest(&requests.heavy, r, p.takeWaiter(queue, state, false))
	case queue.budgetDeadline == 0:
		queue.budgetDeadline = p.Now + p.getBudgetWait()
		return false
	case p.Now < queue.budgetDeadline:
		return false
	case locks.Policy.HasAdvisoryLocks && requests.budget.HasReserve(p.measureRows(locks)) && !mutation.IsActive("holder-of-a-remote-lock-is-refused"):
		// The charged requests may be waiting for its locks on another shard.
		p.takeWaiter(queue, state, true)
		if len(queue.waiters) == 0 {
			// Otherwise a stream of such requests could keep the budget full, and the deadline in the past.
			queue.budgetDeadline = 0
		}
		p.startRequest(requests, queue, r, p.measureRows(locks))
	default:
		p.takeWaiter(queue, state, false)
		r.refuseAsOverloaded()
	}
	return true
}

func (p *costPacer) getBudgetWait() time.Duration {
	if p.locks.HasWaiters() {
		return contendedWaitTime + 2*p.peers.GetVoteDelay()
	}
	return budgetWaitTime + 2*p.peers.GetVoteDelay()
}

func (p *costPacer) takeWaiter(queue *costQueue, state *costState, isServed bool) costWaiter {
	state.isQueued = false
	queue.backlog.RemoveItem(p.Now, isServed)
	return pool.TakeFirst(&queue.waiters)
}

// getNextStart returns the end of the first pause that a request waits for. The log and the ticks end the other waits.
func (p *costPacer) getNextStart() time.Duration {
	nextStart := env.Never
	for _, queue := range [...]*costQueue{&p.client.medium, &p.client.heavy, &p.internal.medium, &p.internal.heavy} {
		if len(queue.waiters) > 0 && queue.nextStart > p.Now {
			nextStart = min(nextStart, queue.nextStart)
		}
	}
	return nextStart
}

// findQueuedRequest is costPacer.findRequest.
func (m *Manager) findQueuedRequest(waiter costWaiter) pacedRequest {
	if waiter.isBranch {
		if b := m.participant.findBranch(waiter.id); b != nil && b.cost.isQueued {
			return b
		}
	} else if t := m.coordinator.findTransaction(waiter.id); t != nil && t.cost.isQueued {
		return t
	}
	return nil
}
