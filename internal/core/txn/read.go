package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// lockAllAbortCount is the number of aborts after which a transaction locks all that it reads.
	lockAllAbortCount = 2
	// noHandoffAbortCount is that after which it reads only decided rows, and so delays its whole queue by a
	// commit. The first abort is the optimistic attempt, and a change of leader causes the second.
	noHandoffAbortCount = 3
)

// reader answers fetches, validations, bounds and outcome queries, and holds the advisory locks.
//
// It evaluates first and answers after the open batch or a leadership check. The other order, confirming leadership and
// then reading, can return a stale row, because a deposed leader still hears decisions. Only a
// provisional fetch is answered at once, since its caller validates it later.
type reader struct {
	*environment
	peers         *peerTable
	locks         *lock.Table
	log           *batchLog
	loader        *rowLoader
	barrierReader *barrierReader

	// fetches wait for advisory locks or hold them. ownerFetches has the same fetches by owner.
	fetches       []*fetch
	ownerFetches  map[lock.Owner][]*fetch
	deferredReads []*deferredRead
	holdLookups   []holdLookup
	largeReads    readPacer
	grouper       readGrouper
	bounds        boundsReader
	leases        leaseTracker
	// awaitedCount is the number of fetches with isAwaited.
	awaitedCount int
	keyScratch   []string
	response     wire.Response
}

// fetch is a read that waits for advisory locks or holds them.
type fetch struct {
	reader      *reader
	replyTo     replyAddress
	keys        []string
	isConfirmed bool
	isExclusive bool
	abortCount  int
	// holdTimes describes the fetches of this kind.
	holdTimes *holdEstimate
	grantTime time.Duration
	// deadline ends the wait, and after the grant the lease.
	deadline time.Duration
	// pauseStart is when the fetch began to stop deltas on a hot key, or 0.
	pauseStart time.Duration
	// isAwaited is true if the fetch was granted while another waited for the same exclusive lock.
	isAwaited bool
	// index is the position in reader.fetches.
	index int
	locks lock.Request
}

func (r *reader) getLockScope(request *clientRequest) lock.Scope {
	mode := r.options.Concurrency
	switch {
	case request.IsConfirmed:
		return lock.ScopeAll
	case mode == ConcurrencyOptimistic:
		return lock.ScopeNone
	case mode == ConcurrencyLocking || request.AbortCount >= lockAllAbortCount:
		return lock.ScopeAll
	default:
		return lock.ScopeContended
	}
}

func (r *reader) handleFetch(request *clientRequest) {
	if len(r.fetches) >= maxWaiterCount {
		r.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
		return
	}
	request.takePayload(nil)
	f := &fetch{
		reader: r, replyTo: request.replyTo, keys: slices.Clone(request.Keys), isConfirmed: request.IsConfirmed,
		isExclusive: request.Lock == wire.LockExclusive && !request.IsConfirmed,
		abortCount:  request.AbortCount, holdTimes: r.leases.getEstimate(request.IsMultiShard),
		deadline: r.now + request.Timeout, index: len(r.fetches),
	}
	f.locks.Handler, f.locks.Owner = f, request.Owner
	f.locks.IsRerun, f.locks.IsMultiShard = f.isExclusive && f.abortCount > 0, request.IsMultiShard
	// A transaction that keeps aborting reads only decided rows, so no predecessor can abort it again.
	f.locks.AllowsHandoff = f.isExclusive && !r.options.DisableEarlyHandoff && request.AbortCount < noHandoffAbortCount
	r.fetches = append(r.fetches, f)
	r.ownerFetches[request.Owner] = append(r.ownerFetches[request.Owner], f)

	mode := lock.ModeShared
	if f.isExclusive {
		mode = lock.ModeExclusive
	}
	r.locks.BuildFetch(&f.locks, f.keys, mode, r.getLockScope(request))
	if (f.locks.StopsHotDeltas() || r.options.DeferAllReads && !f.isExclusive) && !r.options.DisableReadGroups {
		interval := r.grouper.getInterval(r.now, request.Timeout, r.peers.voteDelay)
		if !f.isExclusive && !r.options.DisableBarrierReads {
			// Even a lone read stops no delta if it can use a barrier.
			interval = max(interval, loneReadInterval)
		}
		if interval > 0 && request.MayDefer {
			r.sendResponse(request.replyTo, &wire.Response{Code: wire.CodeDefer, Leader: wire.NoLeader, GroupInterval: interval})
			f.removeFetch()
			return
		}
		f.pauseStart = r.now
	}
	if verdict := r.locks.AcquireLocks(&f.locks, r.now); verdict != lock.Waiting {
		f.HandleVerdict(verdict)
	}
}

// HandleVerdict answers the fetch.
func (f *fetch) HandleVerdict(verdict lock.Verdict) {
	r := f.reader
	if verdict != lock.Granted {
		r.sendRefusal(f.replyTo, f.locks.Refusal, 0)
		f.removeFetch()
		return
	}
	r.counters.Reads++
	response := &r.response
	*response = wire.Response{Fetched: pool.ResetSlice(response.Fetched), Timestamp: r.log.clock}
	byteCount, needsBatch := 0, f.isConfirmed
	for _, key := range f.keys {
		fetched, entry := r.locks.FetchRow(&f.locks, key)
		// Outside a lock queue, a Transact function sees only durably decided rows.
		isHandedOff := fetched.IsLocked && !r.options.DisableEarlyHandoff
		needsBatch = needsBatch || f.isExclusive && !isHandedOff && !r.log.isApplied(entry.DecisionBatch)
		fetched.IsLocked = fetched.IsLocked && !f.isConfirmed
		response.Fetched = append(response.Fetched, fetched)
		if byteCount += len(fetched.Row.Value); byteCount > kv.MaxReadBytes {
			r.rejectOversizedRead(f.replyTo)
			f.removeFetch()
			return
		}
	}
	if needsBatch && r.log.open.exceedsAnswerLimit() || !r.log.acceptsAnswer(f.replyTo.client, byteCount) {
		// One release can grant a whole queue. The session retries this refusal.
		r.sendRefusal(f.replyTo, kv.RefusalUnavailable, 0)
		f.removeFetch()
		return
	}
	if f.isConfirmed {
		response.Timestamp = r.log.takeTimestamp()
	}
	if needsBatch {
		r.log.respondAfterBatch(f.replyTo, response)
	} else {
		r.sendResponse(f.replyTo, response)
	}
	f.grantTime, f.locks.RevocationTime = r.now, r.now+f.holdTimes.getContendedLease(r.now, f.abortCount)
	if f.deadline = r.now + getLease(f.abortCount); f.isConfirmed || !f.locks.HasLocks() {
		f.removeFetch()
	} else if f.isAwaited = f.locks.HasQueuedSuccessor(); f.isAwaited {
		r.awaitedCount++
	}
}

// HandleLoaded is never called, because a fetch starts with its rows in memory.
func (*fetch) HandleLoaded() {}

// HandleWound revokes the advisory locks. Their owner finds out at validation.
func (f *fetch) HandleWound() {
	if f.reader.now >= f.locks.RevocationTime {
		f.recordExpiry()
	} else {
		f.reader.counters.Revocations++
	}
	f.removeFetch()
}

func (f *fetch) removeFetch() {
	r, owner := f.reader, f.locks.Owner
	if f.pauseStart != 0 {
		r.grouper.recordPause(r.now - f.pauseStart)
	}
	if f.isAwaited {
		r.awaitedCount--
	}
	r.locks.ReleaseRequest(&f.locks)
	last := r.fetches[len(r.fetches)-1]
	r.fetches[f.index], last.index = last, f.index
	pool.TakeLast(&r.fetches)
	if remaining := slices.DeleteFunc(r.ownerFetches[owner], func(other *fetch) bool { return other == f }); len(remaining) > 0 {
		r.ownerFetches[owner] = remaining
	} else {
		delete(r.ownerFetches, owner)
	}
}

// cancelFetch ends the fetch, and refuses it with reason if it has not been answered.
func (f *fetch) cancelFetch(reason kv.RefusalReason) {
	if f.locks.IsWaiting() {
		f.reader.sendRefusal(f.replyTo, reason, 0)
	}
	f.removeFetch()
}

// visitFetchesInReverse calls visit on each fetch. visit may remove the fetch that it is given.
func visitFetchesInReverse(fetches []*fetch, visit func(*fetch)) {
	for _, f := range slices.Backward(fetches) {
		visit(f)
	}
}

func (r *reader) releaseAdvisoryLocks(owner lock.Owner) {
	visitFetchesInReverse(r.ownerFetches[owner], func(f *fetch) {
		if f.locks.IsHolding() {
			f.holdTimes.addSample(r.now - f.grantTime)
			r.leases.forgetClient(f.replyTo.client)
			f.removeFetch()
		}
	})
}

func (r *reader) cancelOwnerFetches(owner lock.Owner) {
	r.releaseAdvisoryLocks(owner)
	visitFetchesInReverse(r.ownerFetches[owner], func(f *fetch) { f.cancelFetch(kv.RefusalConflict) })
}

func (r *reader) cancelFetches(isSelected func(*fetch) bool) {
	visitFetchesInReverse(r.fetches, func(f *fetch) {
		if isSelected(f) {
			f.cancelFetch(kv.RefusalUnavailable)
		}
	})
}

func (r *reader) sweepFetches() {
	visitFetchesInReverse(r.fetches, func(f *fetch) {
		if r.now < f.deadline {
			return
		}
		if f.locks.IsHolding() {
			f.recordExpiry()
		}
		f.cancelFetch(kv.RefusalTimeout)
	})
	// Each queued fetch of a frozen client would cost another lease. A live client asks again, and
	// keeps its priority.
	if silentClients := r.leases.takeSilentClients(); len(silentClients) > 0 {
		r.cancelFetches(func(f *fetch) bool { return f.locks.IsWaiting() && slices.Contains(silentClients, f.replyTo.client) })
	}
}

func (f *fetch) recordExpiry() {
	f.reader.counters.ExpiredLeases++
	f.holdTimes.recordExpiry(f.reader.now)
	f.reader.leases.recordExpiry(f.replyTo.client, f.reader.now-f.grantTime)
}

func (r *reader) handleDisconnect(client wire.Address) {
	r.cancelFetches(func(f *fetch) bool { return f.replyTo.client == client })
	r.largeReads.removeClient(client)
	r.leases.forgetClient(client)
}

func (r *reader) handleValidate(request *clientRequest) {
	if r.locks.ValidateReads(request.Reads) {
		r.log.respondAfterBatch(request.replyTo, &wire.Response{Timestamp: r.log.clock})
	} else {
		r.counters.Conflicts++
		r.sendRefusal(request.replyTo, kv.RefusalConflict, 0)
	}
	r.releaseAdvisoryLocks(request.Owner)
}

func (r *reader) handleGetOutcome(request *clientRequest) {
	outcome := kv.Outcome{Status: kv.StatusNotFound}
	if row, hasWriter := r.locks.PeekRow(keyspace.OutcomePrefix + request.TransactionID); row.Exists() {
		if outcome = getOutcome(&row); outcome.Status == kv.StatusCommitted {
			r.lookUpHold(request, &outcome)
			return
		}
	} else if hasWriter {
		outcome.Status = kv.StatusPending
	} else if r.log.ids.expireID(request.TransactionID) {
		r.log.respondAfterBatch(request.replyTo, newExpiredIDResponse())
		return
	} else if err := kv.ValidateUnusedTransactionID(request.TransactionID); err != nil {
		r.log.respondAfterBatch(request.replyTo, newInvalidResponse(err))
		return
	}
	r.log.respondAfterBatch(request.replyTo, &wire.Response{Outcome: outcome})
}

// stepDown sends the clients of unanswered fetches to the next leader.
func (r *reader) stepDown() {
	r.largeReads.stepDown()
	r.bounds.stepDown()
	for index := range r.holdLookups {
		r.sendNotLeader(r.holdLookups[index].replyTo)
	}
	for _, d := range r.deferredReads {
		r.sendNotLeader(d.request.replyTo)
	}
	for _, f := range r.fetches {
		if f.locks.IsWaiting() {
			r.sendNotLeader(f.replyTo)
		}
	}
}
