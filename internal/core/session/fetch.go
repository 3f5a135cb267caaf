package session

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// lockQueuePeriod is the time after a hand-off in which the session expects another. It covers several turns.
const lockQueuePeriod = 20 * time.Millisecond

// IsInLockQueue reports whether calls of this session are probably taking turns on a hot key. A delay of
// its input or output then delays every later turn, also those of other clients.
func (s *Session) IsInLockQueue() bool { return s.config.Clock() < s.lockQueueEnd }

// RowsCallback receives one row for each requested key, in the same order.
type RowsCallback func([]kv.Row, error)

// fetchRound reads distinct keys from their shards in parallel.
type fetchRound struct {
	responseCounter
	session *Session
	scope   callScope
	reads   *ReadSet
	keys    []string
	policy  wire.LockPolicy
	groups  []keyGroup
	fetched []lock.FetchedRow
	// groupInterval is the longest interval of a wire.CodeDefer, or 0.
	groupInterval time.Duration
	done          func()
}

// Fetch reads keys for a read-write transaction and adds them to reads. The rows are provisional
// until CommitReadSet or ValidateReadSet confirms them. After an error, reads holds no locks and
// is ready for another attempt. The caller must not modify keys before done runs.
func (s *Session) Fetch(options Options, reads *ReadSet, keys []string, done RowsCallback) {
	if !reads.HasReads() {
		reads.SetFingerprint(keys...)
	}
	scope := s.newScope(options)
	s.fetchRows(scope, reads, keys, wire.LockExclusive, func(rows []kv.Row, err error) {
		if err != nil {
			s.recordStep(scope, reads, newFailedResult(err, reads))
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

func (s *Session) fetchRows(scope callScope, reads *ReadSet, keys []string, policy wire.LockPolicy, done RowsCallback) {
	if reads.owner == (lock.Owner{}) {
		reads.owner = s.newOwner()
	}
	distinctKeys, positions := deduplicateKeys(keys)
	round := &fetchRound{session: s, scope: scope, reads: reads, keys: distinctKeys, policy: policy, fetched: make([]lock.FetchedRow, len(distinctKeys))}
	round.groups = s.groupKeys(nil, len(distinctKeys), func(index int) string { return distinctKeys[index] })
	round.done = func() {
		if round.err == nil {
			round.err = reads.addStamps(distinctKeys, round.fetched)
		}
		if round.err != nil {
			s.Release(reads)
			reads.restartAttempt()
			done(nil, round.err)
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
	f.responseCounter, f.groupInterval = responseCounter{remainingCount: len(f.groups)}, 0
	d := exchangeConfig{callScope: f.scope, handler: f, startTime: startTime, isContinuation: len(f.reads.lockedShards) > 0}
	request := wire.Request{Method: wire.MethodFetch, Owner: f.reads.owner, Lock: f.policy, AbortCount: f.reads.abortCount, MayDefer: mayDefer}
	request.IsConfirmed = f.policy == wire.LockShared && len(f.groups) == 1
	request.IsMultiShard = len(f.groups) > 1
	d.rerunsConflicts, f.reads.isConfirmed = !request.IsConfirmed, request.IsConfirmed
	for groupIndex, group := range f.groups {
		d.shard, d.groupIndex = group.shard, int32(groupIndex)
		request.Keys = appendSelected(request.Keys[:0], f.keys, group.indexes)
		f.session.startExchange(d, &request)
	}
}

// deferRound ends the locks and waits of the round's other requests, which then answer soon.
func (f *fetchRound) deferRound(interval time.Duration) {
	if f.groupInterval == 0 {
		for _, group := range f.groups {
			f.reads.addLockedShard(group.shard)
		}
		f.session.Release(f.reads)
	}
	f.groupInterval = max(f.groupInterval, interval)
	f.remainingCount--
}

// joinGroup repeats the round at the next multiple of groupInterval on the wall clock. In a group,
// writers have priority over readers, so that requests of one lock mode are granted consecutively.
func (f *fetchRound) joinGroup() {
	s := f.session
	s.Release(f.reads)
	owner, delay := s.newOwner(), s.getBoundaryDelay(f.groupInterval)
	// The requests leave within sweepInterval of the boundary.
	owner.Priority += (delay + sweepInterval/2).Microseconds()
	if f.policy == wire.LockShared {
		owner.Priority++
	}
	*f.reads = ReadSet{owner: owner, abortCount: f.reads.abortCount, wasUnknown: f.reads.wasUnknown, fingerprint: f.reads.fingerprint}
	f.sendRequests(s.config.Clock()+delay, false)
}

// getBoundaryDelay returns the time until the next multiple of interval on the wall clock.
func (s *Session) getBoundaryDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(s.getWallClock()%interval.Microseconds())*time.Microsecond
}

// joinBarrierRead reads the round's keys without locks, or else in a group.
func (f *fetchRound) joinBarrierRead() {
	f.session.Release(f.reads)
	f.session.barrierReads.queueRead(&barrierRead{
		scope: f.scope, keys: f.keys, groups: f.groups, takeLocks: f.joinGroup,
		done: func(fetched []lock.FetchedRow, timestamp uint64) {
			f.fetched, f.err, f.reads.highestClock, f.reads.isConfirmed = fetched, nil, timestamp, true
			f.done()
		},
	})
}

// deduplicateKeys returns the distinct keys in order, and the position of each among them.
func deduplicateKeys(keys []string) (distinctKeys []string, positions map[string]int) {
	distinctKeys, positions = make([]string, 0, len(keys)), make(map[string]int, len(keys))
	for _, key := range keys {
		if _, found := positions[key]; !found {
			positions[key] = len(distinctKeys)
			distinctKeys = append(distinctKeys, key)
		}
	}
	return distinctKeys, positions
}

func (f *fetchRound) handleResponse(groupIndex int, response *wire.Response, _ bool) {
	group := f.groups[groupIndex]
	if f.err == nil {
		f.reads.lastShard = group.shard
	}
	switch {
	case response.Code == wire.CodeDefer && response.GroupInterval > 0:
		f.deferRound(response.GroupInterval)
	case f.acceptResponse(response, len(response.Fetched), len(group.indexes)):
		f.reads.highestClock = max(f.reads.highestClock, response.Timestamp)
		for position, index := range group.indexes {
			f.fetched[index] = response.Fetched[position]
			f.reads.addContention(group.shard, &f.fetched[index])
			if f.fetched[index].Token.IsHandoff() {
				f.session.lockQueueEnd = f.session.config.Clock() + lockQueuePeriod
			}
		}
	default:
		// A fetch that timed out may still be queued.
		f.reads.addLockedShard(group.shard)
	}
	switch {
	case f.remainingCount > 0:
	case f.groupInterval == 0 || f.err != nil && !isConflict(f.err):
		f.done()
	case f.policy == wire.LockShared:
		f.joinBarrierRead()
	default:
		f.joinGroup()
	}
}

// Release releases the advisory locks of reads. Delivery is not confirmed: the locks also expire.
func (s *Session) Release(reads *ReadSet) {
	for _, shard := range reads.lockedShards {
		s.sendRelease(shard, reads.owner)
	}
	reads.lockedShards = nil
}

func (s *Session) sendRelease(shard keyspace.ShardID, owner lock.Owner) {
	s.sendRequest(wire.GetNodeAddress(shard, s.routes[shard].leader), &wire.Request{Method: wire.MethodRelease, Owner: owner})
}
