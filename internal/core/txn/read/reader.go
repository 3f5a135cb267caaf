// Package read answers reads of a leader's current rows: fetches with their advisory locks, validations, bounds,
// outcome queries and scans.
package read

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/barrier"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/hold"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/retention"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// LockAllAbortCount is the number of aborts after which a transaction locks all that it reads.
	LockAllAbortCount = 2
	// noHandoffAbortCount is that after which it reads only decided rows, and so delays its whole queue by a
	// commit. The first abort is the optimistic attempt, and a change of leader causes the second.
	noHandoffAbortCount = 3
	// noDryRunAbortCount is that after which it takes a turn even on a key that rejects most readers. With a lower
	// one, the aborted hand-off chain of the first such readers would take turns too.
	noDryRunAbortCount = 5
	// MaxWaitingFetchBytes limits the keys and values that fetches keep in the lock table while they wait for a lock.
	MaxWaitingFetchBytes = 32 << 20
	// smallFetchBytes is the size up to which only env.MaxWaiterCount limits a fetch, so that large ones cannot exclude it.
	smallFetchBytes = 1 << 10
)

// Reader answers fetches, validations, bounds and outcome queries, and holds the advisory locks.
//
// It evaluates first and answers after the open batch or a leadership check. The other order, confirming leadership and
// then reading, can return a stale row, because a deposed leader still hears decisions. Only a
// provisional fetch is answered at once, since its caller validates it later.
type Reader struct {
	*env.Environment
	peers         *peer.Table
	locks         *lock.Table
	log           *batchlog.Log
	loader        *batchlog.RowLoader
	ids           *retention.IDExpiry
	admission     *admission.Controller
	manager       *commit.Manager
	barrierReader *barrier.Reader
	holdLookups   *hold.LookupTable

	// fetches wait for advisory locks or hold them. ownerFetches has the same fetches by owner.
	fetches        []*fetch
	ownerFetches   map[lock.Owner][]*fetch
	deferredReads  []*deferredRead
	largeReads     readPacer
	grouper        readGrouper
	leases         leaseTracker
	waitingFetches waitingFetches
	// awaitedCount is the number of fetches with isAwaited.
	awaitedCount             int
	keyScratch               []string
	response, boundsResponse wire.Response
}

// Dependencies are the components below a Reader.
type Dependencies struct {
	Peers         *peer.Table
	Locks         *lock.Table
	Log           *batchlog.Log
	Loader        *batchlog.RowLoader
	IDs           *retention.IDExpiry
	BulkPacer     *flow.BulkPacer
	Admission     *admission.Controller
	Manager       *commit.Manager
	BarrierReader *barrier.Reader
	HoldLookups   *hold.LookupTable
}

// NewReader returns a reader without requests.
func NewReader(e *env.Environment, d Dependencies) *Reader {
	return &Reader{
		Environment: e, peers: d.Peers, locks: d.Locks, log: d.Log, loader: d.Loader, ids: d.IDs, admission: d.Admission,
		manager: d.Manager, barrierReader: d.BarrierReader, holdLookups: d.HoldLookups,
		ownerFetches: map[lock.Owner][]*fetch{},
		largeReads:   newReadPacer(e, d.Log, d.BulkPacer),
		leases: leaseTracker{
			expiredTimes: map[wire.Address]time.Duration{}, requestTimes: map[wire.Address]time.Duration{}, overdueAttempts: map[attemptKey]time.Duration{},
		},
	}
}

// HasWork reports whether a fetch has or awaits locks, so that SweepFetches must be called periodically.
func (r *Reader) HasWork() bool { return len(r.fetches) > 0 }

// IsAwaitingLockHolder reports whether a lock queue waits for its holder's next request.
func (r *Reader) IsAwaitingLockHolder() bool { return r.awaitedCount > 0 }

// AdvanceLargeReads starts the large reads whose turn has come.
func (r *Reader) AdvanceLargeReads() {
	for request := r.largeReads.takeDueRead(); request != nil; request = r.largeReads.takeDueRead() {
		r.HandleRead(request)
	}
}

// GetNextDeadline returns the time at which AdvanceLargeReads is due.
func (r *Reader) GetNextDeadline() time.Duration { return r.largeReads.getNextStartTime() }

// fetch is a read that waits for advisory locks or holds them.
type fetch struct {
	reader      *Reader
	replyTo     env.ReplyAddress
	keys        []string
	isConfirmed bool
	isExclusive bool
	abortCount  int
	// lockTimes describes the fetches of this kind.
	lockTimes *lockTimeEstimate
	grantTime time.Duration
	// deadline ends the wait, and after the grant the lease.
	deadline time.Duration
	// mayRegroup is true if the client can repeat the fetch with a later read group.
	mayRegroup  bool
	arrivalTime time.Duration
	// When the fetch arrived, the leader queued transactions (arrivedInOverload), or deltas waited for its keys (followsPause).
	arrivedInOverload, followsPause bool
	// pauseStart is when the fetch began to stop deltas on a hot key, or 0.
	pauseStart time.Duration
	// isAwaited is true if the fetch was granted while another waited for the same exclusive lock.
	isAwaited bool
	// waitingBytes is the size that the fetch counts against MaxWaitingFetchBytes, and waitingIndex its position in reader.waitingFetches.
	waitingBytes, waitingIndex int
	// index is the position in reader.fetches.
	index int
	locks lock.Request
}

func (r *Reader) getLockScope(body *wire.FetchRequest) lock.Scope {
	mode := r.Options.Concurrency
	switch {
	case body.IsConfirmed:
		return lock.ScopeAll
	case mode == env.ConcurrencyOptimistic:
		return lock.ScopeNone
	case mode == env.ConcurrencyLocking || body.AbortCount >= LockAllAbortCount:
		return lock.ScopeAll
	default:
		return lock.ScopeContended
	}
}

func (r *Reader) handleFetch(request *env.Request, body *wire.FetchRequest) {
	if len(r.fetches) >= env.MaxWaiterCount {
		r.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return
	}
	request.TakePayload(nil)
	f := &fetch{
		reader: r, replyTo: request.ReplyTo, keys: body.Keys, isConfirmed: body.IsConfirmed,
		isExclusive: body.Lock == wire.LockExclusive && !body.IsConfirmed,
		abortCount:  body.AbortCount, lockTimes: r.leases.getEstimate(body.IsMultiShard),
		deadline: r.Now + request.Timeout, index: len(r.fetches), arrivalTime: r.Now,
	}
	f.mayRegroup = (body.MayDefer || body.IsGrouped) && !r.Options.DisableReadGroups
	f.locks.Handler, f.locks.Owner = f, request.Owner
	f.setLockPolicy(body.IsMultiShard)
	r.fetches = append(r.fetches, f)
	r.ownerFetches[request.Owner] = append(r.ownerFetches[request.Owner], f)

	mode := lock.ModeShared
	if f.isExclusive {
		mode = lock.ModeExclusive
	}
	r.locks.BuildFetch(&f.locks, f.keys, mode, r.getLockScope(body))
	if (f.locks.StopsHotDeltas() || r.Options.DeferAllReads && !f.isExclusive) && !r.Options.DisableReadGroups {
		interval := r.grouper.getInterval(r.Now, request.Timeout, r.peers.GetVoteDelay())
		if !f.isExclusive && !r.Options.DisableBarrierReads {
			// Even a lone read stops no delta if it can use a barrier.
			interval = max(interval, loneReadInterval)
		}
		if interval > 0 && body.MayDefer {
			f.deferFetch(interval)
			return
		}
		f.pauseStart = r.Now
	}
	if verdict := r.locks.AcquireLocks(&f.locks, r.Now); verdict != lock.Waiting {
		f.HandleVerdict(verdict)
	} else if f.locks.IsWaiting() {
		f.arrivedInOverload, f.followsPause = r.admission.GetQueuedCount() > 0, f.locks.CountStoppedDeltas() > 0
		f.reserveWaitingBytes()
	}
}

func (f *fetch) setLockPolicy(isMultiShard bool) {
	if f.locks.Purpose = lock.PurposeFetch; !f.isExclusive {
		return
	}
	if f.abortCount < noDryRunAbortCount {
		f.locks.Purpose = lock.PurposeFetchForDryRun
	}
	// A transaction that keeps aborting reads only decided rows, so no predecessor can abort it again.
	f.locks.Policy.AllowsHandoff = !f.reader.Options.DisableEarlyHandoff && f.abortCount < noHandoffAbortCount
	if f.abortCount > 0 && isMultiShard {
		f.locks.Policy.Rerun = lock.RerunOnSeveralShards
	} else if f.abortCount > 0 {
		f.locks.Policy.Rerun = lock.RerunOnOneShard
	}
}

// HandleVerdict answers the fetch.
func (f *fetch) HandleVerdict(verdict lock.Verdict) {
	r := f.reader
	if verdict != lock.Granted {
		r.SendRefusal(f.replyTo, f.locks.Refusal, 0)
		f.removeFetch()
		return
	}
	f.releaseWaitingBytes()
	r.Counters.Reads++
	response := &r.response
	*response = wire.Response{Fetched: pool.ResetSlice(response.Fetched), Timestamp: r.log.GetClock()}
	byteCount, needsBatch := 0, f.isConfirmed && !mutation.IsActive("read-from-deposed-leader")
	for _, key := range f.keys {
		fetched, entry := r.locks.FetchRow(&f.locks, key)
		// Outside a lock queue, a Transact function sees only durably decided rows.
		isHandedOff := fetched.IsLocked && !r.Options.DisableEarlyHandoff
		needsBatch = needsBatch || f.isExclusive && !isHandedOff && !r.log.IsApplied(entry.DecisionBatch)
		fetched.IsLocked = fetched.IsLocked && !f.isConfirmed
		response.Fetched = append(response.Fetched, fetched)
		if byteCount += len(fetched.Row.Value); byteCount > kv.MaxReadBytes {
			r.RejectOversizedRead(f.replyTo)
			f.removeFetch()
			return
		}
	}
	if needsBatch && r.log.ExceedsAnswerLimit() || !r.log.AcceptsAnswer(f.replyTo.Client, byteCount) {
		// One release can grant a whole queue. The session retries this refusal.
		r.SendRefusal(f.replyTo, kv.RefusalUnavailable, 0)
		f.removeFetch()
		return
	}
	if f.isConfirmed {
		response.Timestamp = r.log.TakeTimestamp()
	}
	if needsBatch {
		r.log.RespondAfterBatch(f.replyTo, response)
	} else {
		r.SendResponse(f.replyTo, response)
	}
	f.grantTime, f.locks.RevocationTime = r.Now, r.Now+f.lockTimes.getContendedLease(r.Now, f.abortCount)
	f.deadline = r.Now + getLease(f.abortCount)
	if mutation.IsActive("lease-never-expires") {
		f.locks.RevocationTime, f.deadline = env.Never, env.Never
	}
	if f.isConfirmed || !f.locks.HasLocks() {
		f.removeFetch()
		return
	}
	if attempt := f.getAttemptKey(); r.leases.isOverdue(attempt, r.Now) {
		r.leases.markOverdue(attempt, r.Now)
		f.locks.RevocationTime = r.Now
	}
	if f.isAwaited = f.locks.HasQueuedSuccessor(); f.isAwaited {
		r.awaitedCount++
	}
}

// HandleLoaded is never called, because a fetch starts with its rows in memory.
func (*fetch) HandleLoaded() {}

// HandleWaiter is never called for advisory locks.
func (*fetch) HandleWaiter() {}

// HandleWound revokes the advisory locks. Their owner finds out at validation.
func (f *fetch) HandleWound() {
	if f.reader.Now >= f.locks.RevocationTime {
		f.recordExpiry()
	} else {
		f.reader.Counters.Revocations++
	}
	f.removeFetch()
}

func (f *fetch) removeFetch() {
	r, owner := f.reader, f.locks.Owner
	if f.pauseStart != 0 {
		r.grouper.recordPause(r.Now - f.pauseStart)
	}
	if f.isAwaited {
		r.awaitedCount--
	}
	f.releaseWaitingBytes()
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
		f.reader.SendRefusal(f.replyTo, reason, 0)
	}
	f.removeFetch()
}

// visitFetchesInReverse calls visit on each fetch. visit may remove the fetch that it is given.
func visitFetchesInReverse(fetches []*fetch, visit func(*fetch)) {
	for _, f := range slices.Backward(fetches) {
		visit(f)
	}
}

// HasFetches implements commit.AdvisoryLocks.
func (r *Reader) HasFetches(owner lock.Owner) bool { return len(r.ownerFetches[owner]) > 0 }

// RecordBlockedVote implements commit.AdvisoryLocks.
func (r *Reader) RecordBlockedVote() { r.grouper.recordActivity(r.Now) }

// ReleaseAdvisoryLocks implements commit.AdvisoryLocks.
func (r *Reader) ReleaseAdvisoryLocks(owner lock.Owner) {
	visitFetchesInReverse(r.ownerFetches[owner], func(f *fetch) {
		if f.locks.IsHolding() {
			f.lockTimes.addSample(r.Now - f.grantTime)
			r.leases.forgetClient(f.replyTo.Client)
			f.removeFetch()
		}
	})
}

// CancelOwnerFetches releases the advisory locks of owner, and refuses its waiting fetches.
func (r *Reader) CancelOwnerFetches(owner lock.Owner) {
	r.ReleaseAdvisoryLocks(owner)
	visitFetchesInReverse(r.ownerFetches[owner], func(f *fetch) { f.cancelFetch(kv.RefusalConflict) })
}

func (r *Reader) cancelFetches(isSelected func(*fetch) bool) {
	visitFetchesInReverse(r.fetches, func(f *fetch) {
		if isSelected(f) {
			f.cancelFetch(kv.RefusalUnavailable)
		}
	})
}

// SweepFetches ends the waits and leases that have expired.
func (r *Reader) SweepFetches() {
	visitFetchesInReverse(r.fetches, func(f *fetch) {
		if r.Now < f.deadline {
			f.yieldToDeltas()
			return
		}
		if f.locks.IsHolding() {
			f.recordExpiry()
		}
		f.cancelFetch(kv.RefusalTimeout)
	})
	r.leases.forgetIdleAttempts(r.Now)
	// Each queued fetch of a frozen client would cost another lease. A live client asks again.
	if silentClients := r.leases.takeSilentClients(r.Now); len(silentClients) > 0 {
		visitFetchesInReverse(r.fetches, func(f *fetch) {
			if f.locks.IsWaiting() && slices.Contains(silentClients, f.replyTo.Client) {
				f.returnToClient()
			}
		})
	}
}

func (f *fetch) recordExpiry() {
	f.reader.Counters.ExpiredLeases++
	f.lockTimes.recordExpiry(f.reader.Now)
	f.reader.leases.recordExpiry(f.replyTo.Client, f.reader.Now-f.grantTime)
	if f.locks.HasQueuedKey() {
		f.endAttemptLeases()
	}
}

func (f *fetch) getAttemptKey() attemptKey { return attemptKey{f.locks.Owner, f.abortCount} }

// endAttemptLeases lets any waiter revoke the present and future locks of the fetch's attempt. Otherwise
// an attempt that repeats its fetches would keep a key locked without limit.
func (f *fetch) endAttemptLeases() {
	r, attempt := f.reader, f.getAttemptKey()
	if r.leases.isOverdue(attempt, r.Now) {
		return
	}
	r.leases.markOverdue(attempt, r.Now)
	for _, other := range r.ownerFetches[attempt.owner] {
		if other.abortCount == attempt.abortCount && other.locks.IsHolding() {
			other.locks.RevocationTime = min(other.locks.RevocationTime, r.Now)
		}
	}
}

// RecordRequest notes that client is not frozen.
func (r *Reader) RecordRequest(client wire.Address) {
	if r.HasWork() {
		r.leases.requestTimes[client] = r.Now
	}
}

// HandleDisconnect ends the fetches of client.
func (r *Reader) HandleDisconnect(client wire.Address) {
	r.cancelFetches(func(f *fetch) bool { return f.replyTo.Client == client })
	r.largeReads.removeClient(client)
	r.leases.forgetClient(client)
}

func (r *Reader) handleValidate(request *env.Request, reads []lock.ReadStamp) {
	if r.locks.ValidateReads(reads) {
		r.log.RespondAfterBatch(request.ReplyTo, &wire.Response{Timestamp: r.log.GetClock()})
	} else {
		r.Counters.Conflicts++
		r.SendRefusal(request.ReplyTo, kv.RefusalConflict, 0)
	}
	for _, f := range r.ownerFetches[request.Owner] {
		if f.isExclusive && f.locks.IsHolding() {
			f.locks.RecordDeclinedTurn()
		}
	}
	r.ReleaseAdvisoryLocks(request.Owner)
}

func (r *Reader) handleGetOutcome(request *env.Request, transactionID string) {
	outcome := kv.Outcome{Status: kv.StatusNotFound}
	if row, hasWriter := r.locks.PeekRow(keyspace.OutcomePrefix + transactionID); row.Exists() {
		if outcome = protocol.GetOutcome(&row); outcome.Status == kv.StatusCommitted {
			r.holdLookups.LookUpHold(request, transactionID, &outcome)
			return
		}
	} else if hasWriter || r.locks.HasWaiter(keyspace.OutcomePrefix+transactionID) || r.mayWaitElsewhere(transactionID) {
		outcome.Status = kv.StatusPending
	} else if !mutation.IsActive("expired-id-is-not-found") && r.ids.ExpireID(transactionID) {
		r.log.RespondAfterBatch(request.ReplyTo, retention.NewExpiredIDResponse())
		return
	} else if err := kv.ValidateUnusedTransactionID(transactionID); err != nil {
		r.log.RespondAfterBatch(request.ReplyTo, env.NewInvalidResponse(err))
		return
	}
	r.log.RespondAfterBatch(request.ReplyTo, &wire.Response{Outcome: outcome})
}

// mayWaitElsewhere reports whether another shard has announced a request with transactionID, or has yet to repeat its announcements.
func (r *Reader) mayWaitElsewhere(transactionID string) bool {
	return !mutation.IsActive("lookup-ignores-announcements") && r.manager.IsAnnounced(transactionID) ||
		!mutation.IsActive("new-leader-lacks-announcements") && !r.manager.RecoverAnnouncements()
}

// StepDown sends the clients of unanswered fetches to the next leader.
func (r *Reader) StepDown() {
	r.largeReads.stepDown()
	r.holdLookups.StepDown()
	for _, d := range r.deferredReads {
		r.SendNotLeader(d.request.ReplyTo)
	}
	for _, f := range r.fetches {
		if f.locks.IsWaiting() {
			r.SendNotLeader(f.replyTo)
		}
	}
}
