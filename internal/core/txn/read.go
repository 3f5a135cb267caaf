package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// baseLease is how long an advisory lock lasts. It doubles with each abort after the first, up
	// to maxLeaseDoublings times, so that a slow client also finishes.
	baseLease         = 200 * time.Millisecond
	maxLeaseDoublings = 4
	// lockAllAbortCount is the number of aborts after which a transaction locks all that it reads.
	lockAllAbortCount = 2
)

// fetch is a read that waits for advisory locks or holds them.
type fetch struct {
	leader *leader
	caller
	keys        []string
	isConfirmed bool
	isExclusive bool
	lease       time.Duration
	// deadline ends the wait, and after the grant the lease.
	deadline time.Duration
	// pauseStart is when the fetch began to stop deltas on a hot key, or 0.
	pauseStart time.Duration
	// index is the position in leader.fetches.
	index int
	locks lock.Request
}

func (l *leader) getLockScope(request *wire.Request) lock.Scope {
	mode := l.config.Options.Concurrency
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

func (l *leader) handleFetch(c caller, request *wire.Request) {
	if len(l.fetches) >= maxWaiterCount {
		l.sendRefusal(c, kv.RefusalOverloaded, 0)
		return
	}
	l.takePayload(nil)
	f := &fetch{
		leader: l, caller: c, keys: slices.Clone(request.Keys), isConfirmed: request.IsConfirmed,
		isExclusive: request.Lock == wire.LockExclusive && !request.IsConfirmed,
		lease:       baseLease << min(max(request.AbortCount-1, 0), maxLeaseDoublings),
		deadline:    l.now + request.Timeout, index: len(l.fetches),
	}
	f.locks.Handler, f.locks.Owner = f, request.Owner
	// A transaction that keeps aborting reads only decided rows, so no predecessor can abort it again.
	f.locks.AllowsHandoff = f.isExclusive && !l.config.Options.DisableEarlyHandoff && request.AbortCount < lockAllAbortCount
	l.fetches = append(l.fetches, f)
	l.ownerFetches[request.Owner] = append(l.ownerFetches[request.Owner], f)

	mode := lock.ModeShared
	if f.isExclusive {
		mode = lock.ModeExclusive
	}
	l.locks.BuildFetch(&f.locks, f.keys, mode, l.getLockScope(request))
	if f.locks.StopsHotDeltas() && !l.config.Options.DisableReadGroups {
		if interval := l.grouper.getInterval(l.now, request.Timeout); interval > 0 && request.MayDefer {
			l.sendResponse(c, &wire.Response{Code: wire.CodeDefer, Leader: wire.NoLeader, GroupInterval: interval})
			f.remove()
			return
		}
		f.pauseStart = l.now
	}
	if verdict := l.locks.Acquire(&f.locks, l.now); verdict != lock.Waiting {
		f.HandleVerdict(verdict)
	}
}

// HandleVerdict answers the fetch.
func (f *fetch) HandleVerdict(verdict lock.Verdict) {
	l := f.leader
	if verdict != lock.Granted {
		l.sendRefusal(f.caller, f.locks.Refusal, 0)
		f.remove()
		return
	}
	l.counters.Reads++
	response := &l.response
	*response = wire.Response{Fetched: response.Fetched[:0], Bounds: response.Bounds[:0], Timestamp: l.clock}
	byteCount, needsBatch := 0, f.isConfirmed
	for _, key := range f.keys {
		fetched, entry := l.locks.Fetch(&f.locks, key)
		// Outside a lock queue, a Transact function sees only durably decided rows.
		isHandedOff := fetched.IsLocked && !l.config.Options.DisableEarlyHandoff
		needsBatch = needsBatch || f.isExclusive && !isHandedOff && !l.log.isApplied(entry.DecisionBatch)
		fetched.IsLocked = fetched.IsLocked && !f.isConfirmed
		response.Fetched = append(response.Fetched, fetched)
		if byteCount += len(fetched.Row.Value); byteCount > kv.MaxReadBytes {
			l.sendInvalid(f.caller, fmt.Errorf("the values read from shard %d exceed the limit of %d bytes", l.shard, kv.MaxReadBytes))
			f.remove()
			return
		}
	}
	if needsBatch && l.log.open.exceedsAnswerLimit() {
		// One release can grant a whole queue. The session retries this refusal.
		l.sendRefusal(f.caller, kv.RefusalUnavailable, 0)
		f.remove()
		return
	}
	if f.isConfirmed {
		response.Timestamp = l.takeTimestamp()
	}
	if needsBatch {
		l.respondAfterBatch(f.caller, response)
	} else {
		l.sendResponse(f.caller, response)
	}
	if f.deadline = l.now + f.lease; f.isConfirmed || !f.locks.HasLocks() {
		f.remove()
	}
}

// HandleWound revokes the advisory locks. Their owner finds out at validation.
func (f *fetch) HandleWound() {
	f.leader.counters.Revocations++
	f.remove()
}

func (f *fetch) remove() {
	l, owner := f.leader, f.locks.Owner
	if f.pauseStart != 0 {
		l.grouper.recordPause(l.now - f.pauseStart)
	}
	l.locks.Release(&f.locks)
	last := l.fetches[len(l.fetches)-1]
	l.fetches[f.index], last.index = last, f.index
	l.fetches[len(l.fetches)-1], l.fetches = nil, l.fetches[:len(l.fetches)-1]
	if remaining := slices.DeleteFunc(l.ownerFetches[owner], func(other *fetch) bool { return other == f }); len(remaining) > 0 {
		l.ownerFetches[owner] = remaining
	} else {
		delete(l.ownerFetches, owner)
	}
}

// cancel ends the fetch, and refuses it with reason if it has not been answered.
func (f *fetch) cancel(reason kv.RefusalReason) {
	if f.locks.IsWaiting() {
		f.leader.sendRefusal(f.caller, reason, 0)
	}
	f.remove()
}

// visitFetchesInReverse calls visit on each fetch. visit may remove the fetch that it is given.
func visitFetchesInReverse(fetches []*fetch, visit func(*fetch)) {
	for _, f := range slices.Backward(fetches) {
		visit(f)
	}
}

func (l *leader) releaseAdvisoryLocks(owner lock.Owner) {
	visitFetchesInReverse(l.ownerFetches[owner], func(f *fetch) {
		if f.locks.IsHolding() {
			f.remove()
		}
	})
}

func (l *leader) cancelOwnerFetches(owner lock.Owner) {
	visitFetchesInReverse(l.ownerFetches[owner], func(f *fetch) { f.cancel(kv.RefusalConflict) })
}

func (l *leader) cancelFetches(isSelected func(*fetch) bool) {
	visitFetchesInReverse(l.fetches, func(f *fetch) {
		if isSelected(f) {
			f.cancel(kv.RefusalUnavailable)
		}
	})
}

func (l *leader) sweepFetches() {
	var silentClients []wire.Address
	visitFetchesInReverse(l.fetches, func(f *fetch) {
		if l.now < f.deadline {
			return
		}
		if f.locks.IsHolding() {
			l.counters.ExpiredLeases++
			if !slices.Contains(silentClients, f.client) {
				silentClients = append(silentClients, f.client)
			}
		}
		f.cancel(kv.RefusalTimeout)
	})
	// Each queued fetch of a frozen client would cost another lease. A live client asks again, and
	// keeps its priority.
	if len(silentClients) > 0 {
		l.cancelFetches(func(f *fetch) bool { return f.locks.IsWaiting() && slices.Contains(silentClients, f.client) })
	}
}

func (l *leader) handleValidate(c caller, request *wire.Request) {
	if l.locks.ValidateReads(request.Reads) {
		l.respondAfterBatch(c, &wire.Response{Timestamp: l.clock})
	} else {
		l.counters.Conflicts++
		l.sendRefusal(c, kv.RefusalConflict, 0)
	}
	l.releaseAdvisoryLocks(request.Owner)
}

func (l *leader) handleBounds(c caller, request *wire.Request) {
	l.counters.Reads++
	response := &l.response
	*response = wire.Response{Fetched: response.Fetched[:0], Bounds: response.Bounds[:0]}
	for _, key := range request.Keys {
		bounds := l.locks.GetBounds(key)
		bounds.Timestamp = l.takeTimestamp()
		response.Bounds = append(response.Bounds, bounds)
	}
	l.respondAfterBatch(c, response)
}

func (l *leader) handleGetOutcome(c caller, request *wire.Request) {
	outcome := kv.Outcome{Status: kv.StatusNotFound}
	if row, hasWriter := l.locks.PeekRow(keyspace.OutcomePrefix + request.TransactionID); row.Exists() {
		outcome = getOutcome(&row)
	} else if hasWriter {
		outcome.Status = kv.StatusPending
	}
	l.respondAfterBatch(c, &wire.Response{Outcome: outcome})
}
