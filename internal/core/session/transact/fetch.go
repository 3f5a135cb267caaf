package transact

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/session/barrier"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// lockQueuePeriod is the time after a hand-off in which the session expects another. It covers several turns.
const lockQueuePeriod = 20 * time.Millisecond

// IsInLockQueue reports whether calls of this session are probably taking turns on a hot key. A delay of
// its input or output then delays every later turn, also those of other clients.
func (r *Runner) IsInLockQueue() bool { return r.router.GetTime() < r.lockQueueEnd }

// RowsCallback receives one row for each requested key, in the same order.
type RowsCallback func([]kv.Row, error)

// fetchRound reads distinct keys from their shards in parallel.
type fetchRound struct {
	exchange.ResponseCounter
	runner  *Runner
	scope   exchange.Scope
	reads   *ReadSet
	keys    []string
	policy  wire.LockPolicy
	groups  []exchange.KeyGroup
	fetched []lock.FetchedRow
	// groupInterval is the longest interval of a wire.CodeDefer, or 0.
	groupInterval time.Duration
	// discardedGroups indexes the groups whose rows exceeded the runner's partialBudget. They are fetched again
	// once the others have answered. A round that failed instead would waste its turn in their lock queues.
	discardedGroups []int
	isRefetching    bool
	// isMisrouted is true if a key has left the shard of its group.
	isMisrouted bool
	done        func()
}

// Fetch reads keys for a read-write transaction and adds them to reads. The rows are provisional
// until CommitReadSet or ValidateReadSet confirms them. After an error, reads holds no locks and
// is ready for another attempt. The caller must not modify keys before done runs.
func (r *Runner) Fetch(options exchange.Options, reads *ReadSet, keys []string, done RowsCallback) {
	scope := r.router.NewScope(options)
	r.fetchRows(scope, reads, keys, wire.LockExclusive, func(rows []kv.Row, err error) {
		if err != nil {
			r.recordStep(scope, reads, newFailedResult(err, reads))
		}
		done(clearVersions(rows), err)
	})
}

// clearVersions hides the versions of provisional rows. A row that a lock queue hands off before its
// writer has committed has none yet, and validation makes a version check unnecessary.
func clearVersions(rows []kv.Row) []kv.Row {
	for index := range rows {
		rows[index].Version = kv.Version{}
	}
	return rows
}

func (r *Runner) fetchRows(scope exchange.Scope, reads *ReadSet, keys []string, policy wire.LockPolicy, done RowsCallback) {
	if reads.owner == (lock.Owner{}) {
		reads.owner = r.router.NewOwner()
	}
	distinctKeys, positions := exchange.DeduplicateKeys(keys)
	round := &fetchRound{runner: r, scope: scope, reads: reads, keys: distinctKeys, policy: policy, fetched: make([]lock.FetchedRow, len(distinctKeys))}
	round.done = func() {
		if round.Err == nil {
			round.Err = reads.addStamps(distinctKeys, round.fetched)
		}
		if round.Err != nil {
			r.Release(reads)
			reads.restartAttempt()
			done(nil, round.Err)
			return
		}
		rows := make([]kv.Row, len(keys))
		for index, key := range keys {
			rows[index] = round.fetched[positions[key]].Row
		}
		done(rows, nil)
	}
	// A deferred round gives up its priority, which only a read that can use a barrier may do twice.
	round.sendRequests(0, len(reads.stamps) == 0 && (reads.abortCount == 0 || reads.abortCount == 1 && policy == wire.LockShared))
}

func (f *fetchRound) sendRequests(startTime time.Duration, mayDefer bool) {
	f.groups, f.isMisrouted = f.runner.router.GroupKeys(nil, len(f.keys), func(index int) string { return f.keys[index] }), false
	f.ResponseCounter, f.groupInterval = exchange.ResponseCounter{RemainingCount: len(f.groups)}, 0
	f.discardedGroups, f.isRefetching = nil, false
	f.startExchanges(startTime, mayDefer)
}

func (f *fetchRound) refetchDiscardedGroups() {
	f.RemainingCount, f.isRefetching = len(f.discardedGroups), true
	f.startExchanges(0, false)
}

func (f *fetchRound) startExchanges(startTime time.Duration, mayDefer bool) {
	spec := exchange.Spec{Scope: f.scope, Handler: f, StartTime: startTime, IsContinuation: len(f.reads.lockedShards) > 0}
	owner := f.reads.owner
	request := wire.FetchRequest{Lock: f.policy, AbortCount: f.reads.abortCount, MayDefer: mayDefer}
	request.IsConfirmed = f.policy == wire.LockShared && len(f.groups) == 1
	request.IsMultiShard, request.IsGrouped = len(f.groups) > 1, startTime > 0
	spec.RerunsConflicts, f.reads.isConfirmed = !request.IsConfirmed, request.IsConfirmed
	for groupIndex, group := range f.groups {
		if f.isRefetching && !slices.Contains(f.discardedGroups, groupIndex) {
			continue
		}
		spec.Shard, spec.GroupIndex = group.Shard, int32(groupIndex)
		request.Keys = exchange.AppendSelected(request.Keys[:0], f.keys, group.Indexes)
		f.runner.router.StartExchange(spec, &wire.Request{Owner: owner, Body: &request})
	}
}

// deferRound ends the locks and waits of the round's other requests, which then answer soon.
func (f *fetchRound) deferRound(interval time.Duration) {
	if f.groupInterval == 0 {
		for _, group := range f.groups {
			f.reads.addLockedShard(group.Shard)
		}
		f.runner.Release(f.reads)
	}
	f.groupInterval = max(f.groupInterval, interval)
	f.RemainingCount--
}

// joinGroup repeats the round at the next multiple of groupInterval on the wall clock. In a group,
// writers have priority over readers, so that requests of one lock mode are granted consecutively.
func (f *fetchRound) joinGroup() {
	r := f.runner
	r.Release(f.reads)
	owner, delay := r.router.NewOwner(), r.router.GetBoundaryDelay(f.groupInterval)
	// The requests leave within SweepInterval of the boundary.
	owner.Priority += (delay + exchange.SweepInterval/2).Microseconds()
	if f.policy == wire.LockShared {
		owner.Priority++
	}
	f.reads.resetAttempt(owner, f.reads.abortCount)
	f.sendRequests(r.router.GetTime()+delay, false)
}

// joinBarrierRead reads the round's keys without locks, or else in a group.
func (f *fetchRound) joinBarrierRead() {
	f.runner.Release(f.reads)
	f.runner.barrierReads.QueueRead(&barrier.Read{
		Scope: f.scope, Keys: f.keys, TakeLocks: f.joinGroup,
		Done: func(fetched []lock.FetchedRow, timestamp uint64, err error) {
			f.fetched, f.Err, f.reads.highestClock, f.reads.isConfirmed = fetched, err, timestamp, true
			f.done()
		},
	})
}

func (f *fetchRound) HandleResponse(groupIndex int, response *wire.Response, _ bool) {
	group, addedBytes := f.groups[groupIndex], 0
	if f.Err == nil {
		f.reads.lastShard = group.Shard
	}
	switch {
	case response.Code == wire.CodeDefer && response.GroupInterval > 0:
		f.deferRound(response.GroupInterval)
	case response.Code == wire.CodeWrongShard:
		f.isMisrouted, f.RemainingCount = true, f.RemainingCount-1
	case f.AcceptResponse(response, len(response.Fetched), len(group.Indexes)):
		if f.reads.isConfirmed {
			// No validation follows that would raise the shard's clock to that of a misrouted round.
			f.reads.highestClock = 0
		}
		f.reads.highestClock = max(f.reads.highestClock, response.Timestamp)
		for position, index := range group.Indexes {
			f.fetched[index] = response.Fetched[position]
			addedBytes += len(f.fetched[index].Row.Value)
			f.reads.addContention(group.Shard, &f.fetched[index])
			if f.fetched[index].Token.IsHandoff() {
				f.runner.lockQueueEnd = f.runner.router.GetTime() + lockQueuePeriod
			}
		}
		if !f.isRefetching && f.ExceedsBudget(&f.runner.partialBudget, addedBytes) {
			f.discardRows(groupIndex)
			addedBytes = 0
		}
	default:
		// A fetch that timed out may still be queued.
		f.reads.addLockedShard(group.Shard)
	}
	// A deferred round reads all its keys again.
	if budget := &f.runner.partialBudget; f.groupInterval > 0 || !f.RetainBytes(budget, addedBytes) {
		f.ReleaseBytes(budget)
		clear(f.fetched)
	}
	switch {
	case f.RemainingCount > 0:
	case f.groupInterval == 0 && f.Err == nil && f.isMisrouted:
		f.sendRequests(0, false)
	case f.groupInterval == 0 && f.Err == nil && len(f.discardedGroups) > 0 && !f.isRefetching:
		f.refetchDiscardedGroups()
	case f.groupInterval == 0 || f.Err != nil && !exchange.IsConflict(f.Err):
		f.done()
	case f.policy == wire.LockShared:
		f.joinBarrierRead()
	default:
		f.joinGroup()
	}
}

func (f *fetchRound) discardRows(groupIndex int) {
	for _, index := range f.groups[groupIndex].Indexes {
		f.fetched[index] = lock.FetchedRow{}
	}
	f.discardedGroups = append(f.discardedGroups, groupIndex)
}

// Release releases the advisory locks of reads. Delivery is not confirmed: the locks also expire.
func (r *Runner) Release(reads *ReadSet) {
	for _, shard := range reads.lockedShards {
		if reads.hasImportedLocks {
			r.router.BroadcastRelease(shard, reads.owner)
		} else {
			r.router.SendRelease(shard, reads.owner)
		}
	}
	reads.lockedShards = nil
}
