package session

import (
	"bytes"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// Snapshots start at multiples of an interval on the wall clock, so that those of different clients
	// hold the shards' answers at the same time. It is minSnapshotInterval times a power of two, and at
	// least holdsPerInterval times the usual hold.
	minSnapshotInterval, maxSnapshotInterval = 25 * time.Millisecond, 400 * time.Millisecond
	holdsPerInterval                         = 3
	// holdTimeWeight is the inverse weight of a sample in the moving average.
	holdTimeWeight = 8
	// loneSnapshotGap is the time since the previous snapshot after which one starts at once.
	loneSnapshotGap = 250 * time.Millisecond
	// A snapshot gets a third of the time that its reads have left, within these limits.
	minSnapshotTimeout, maxSnapshotTimeout = 100 * time.Millisecond, 500 * time.Millisecond
	// maxSnapshotAttemptCount failed snapshots make a read take locks. As many consecutive ones suspend
	// snapshots for minSuspension, which doubles with each further failure up to maxSuspensionDoublings times.
	maxSnapshotAttemptCount = 3
	minSuspension           = 100 * time.Millisecond
	maxSuspensionDoublings  = 5
)

// snapshotScheduler collects the reads that would stop deltas on a hot row, and serves them together
// without locks. A snapshot needs every shard, so a read takes locks while one is unavailable.
// See journal/snapshot-reads.md.
type snapshotScheduler struct {
	session *Session
	waiting []*snapshotRead
	// dueTime is when waiting starts, or Never.
	dueTime time.Duration
	// loneTime is loneSnapshotGap after the latest start.
	loneTime time.Duration
	// holdTime is the moving average of the duration of the advance round.
	holdTime      time.Duration
	failureCount  int
	suspensionEnd time.Duration
}

// snapshotRead is one read of distinct keys.
type snapshotRead struct {
	scope  callScope
	keys   []string
	groups []keyGroup
	// done receives the rows in the order of keys. takeLocks runs instead if no snapshot has served the read.
	done      func(fetched []lock.FetchedRow, timestamp uint64)
	takeLocks func()

	attemptCount int
}

func (c *snapshotScheduler) getInterval() time.Duration {
	interval := minSnapshotInterval
	for interval < holdsPerInterval*c.holdTime && interval < maxSnapshotInterval {
		interval *= 2
	}
	return interval
}

// queueRead adds read to the next snapshot, unless that would probably fail or end too late.
func (c *snapshotScheduler) queueRead(read *snapshotRead) {
	s, now := c.session, c.session.config.Clock()
	dueTime := c.dueTime
	if dueTime == Never {
		if dueTime = now; now < c.loneTime {
			dueTime += s.getBoundaryDelay(c.getInterval())
		}
	}
	if s.isClosed || now < c.suspensionEnd || read.attemptCount >= maxSnapshotAttemptCount || read.scope.deadline-dueTime < 3*minSnapshotTimeout {
		read.takeLocks()
		return
	}
	read.attemptCount++
	c.waiting, c.dueTime = append(c.waiting, read), dueTime
}

// startDueSnapshots starts the waiting reads, in snapshots of at most kv.MaxOperationCount keys.
func (c *snapshotScheduler) startDueSnapshots(now time.Duration) {
	if now < c.dueTime {
		return
	}
	reads := c.waiting
	c.waiting, c.dueTime, c.loneTime = nil, Never, c.session.config.Clock()+loneSnapshotGap
	if c.session.isClosed || !c.session.discoverAllLeaders() {
		for _, read := range reads {
			read.takeLocks()
		}
		return
	}
	for len(reads) > 0 {
		call := newSnapshotCall(c)
		for keyCount := 0; len(reads) > 0 && (keyCount == 0 || keyCount+len(reads[0].keys) <= kv.MaxOperationCount); reads = reads[1:] {
			keyCount += len(reads[0].keys)
			call.addRead(reads[0])
		}
		call.armShards()
	}
}

func (c *snapshotScheduler) recordFailure() {
	if c.failureCount++; c.failureCount >= maxSnapshotAttemptCount {
		c.suspensionEnd = c.session.config.Clock() + minSuspension<<min(c.failureCount-maxSnapshotAttemptCount, maxSuspensionDoublings)
	}
}

// discoverAllLeaders reports whether every shard has a known leader, and starts to probe those without.
func (s *Session) discoverAllLeaders() (areKnown bool) {
	areKnown = true
	for index := range s.routes {
		route := &s.routes[index]
		if route.lastUseTime = s.config.Clock(); !route.isServing {
			areKnown = false
			s.startDiscovery(route)
		}
	}
	return areKnown
}

// snapshotCall runs the rounds that wire.MethodSnapshotArm describes.
type snapshotCall struct {
	scheduler *snapshotScheduler
	scope     callScope
	owner     lock.Owner
	timestamp uint64
	shards    []snapshotShard
	// holdTimeout is the longest that a shard has reported.
	holdTimeout time.Duration
	// reads are those that have not ended. The call has failed if it is nil before isConfirmed.
	reads       []*snapshotRead
	isConfirmed bool
}

type snapshotShard struct {
	keys      []string
	positions map[string]int
	// fetched follows the order of keys. It is nil until isAnswered, and after a refusal.
	fetched    []lock.FetchedRow
	isAnswered bool
}

func newSnapshotCall(scheduler *snapshotScheduler) *snapshotCall {
	s := scheduler.session
	return &snapshotCall{
		scheduler: scheduler, scope: s.newScope(Options{Timeout: maxSnapshotTimeout}), owner: s.newOwner(), shards: make([]snapshotShard, len(s.routes)),
	}
}

func (c *snapshotCall) addRead(read *snapshotRead) {
	now := c.scheduler.session.config.Clock()
	c.scope.deadline = min(c.scope.deadline, now+(read.scope.deadline-now)/3)
	c.reads, c.timestamp = append(c.reads, read), max(c.timestamp, read.scope.minTimestamp)
	for _, group := range read.groups {
		shard := &c.shards[group.shard]
		shard.keys = appendSelected(shard.keys, read.keys, group.indexes)
	}
}

// sendOnce sends request to the known leader of shard, and never repeats it.
func (c *snapshotCall) sendOnce(shard keyspace.ShardID, request *wire.Request, done func(*wire.Response)) {
	s := c.scheduler.session
	route := &s.routes[shard]
	replica := route.leader
	handler := handlerFunc(func(_ int, response *wire.Response, _ bool) {
		if response.Code == wire.CodeNotLeader {
			s.handleLeaderLoss(route, replica)
		}
		done(response)
	})
	request.Owner = c.owner
	s.expectResponse(route, s.config.Clock())
	s.startExchange(exchangeConfig{callScope: c.scope, shard: shard, groupIndex: int32(replica), handler: handler, isDirect: true, isContinuation: true}, request)
}

// runRound sends request to every shard, and calls next with the highest Timestamp if all accept it.
func (c *snapshotCall) runRound(request wire.Request, next func(highestTimestamp uint64)) {
	remainingCount, highestTimestamp := len(c.shards), uint64(0)
	handleResponse := func(response *wire.Response) {
		highestTimestamp, c.holdTimeout = max(highestTimestamp, response.Timestamp), max(c.holdTimeout, response.HoldTimeout)
		switch remainingCount--; {
		case c.reads == nil:
		case response.Code != wire.CodeOK:
			c.failSnapshot()
		case remainingCount == 0:
			next(highestTimestamp)
		}
	}
	for shard := 0; shard < len(c.shards) && c.reads != nil; shard++ {
		if request.Method == wire.MethodSnapshotArm {
			request.Keys = c.shards[shard].keys
		}
		c.sendOnce(keyspace.ShardID(shard), &request, handleResponse)
	}
}

func (c *snapshotCall) armShards() {
	for index := range c.shards {
		if shard := &c.shards[index]; len(shard.keys) > 0 {
			shard.keys, shard.positions = deduplicateKeys(shard.keys)
		}
	}
	clock := c.scheduler.session.config.Clock
	startTime := clock()
	c.runRound(wire.Request{Method: wire.MethodSnapshotArm}, func(highestThreshold uint64) {
		if c.scheduler.failureCount > 0 && clock()-startTime > c.holdTimeout {
			// The next round would be as slow. It would hold the answers of all shards until their timeout, and fail again.
			c.failSnapshot()
		} else {
			c.advanceShards(highestThreshold)
		}
	})
}

func (c *snapshotCall) advanceShards(highestThreshold uint64) {
	scheduler, clock := c.scheduler, c.scheduler.session.config.Clock
	c.timestamp = (max(c.timestamp, highestThreshold) + wire.SnapshotAlignment - 1) &^ (wire.SnapshotAlignment - 1)
	startTime := clock()
	c.runRound(wire.Request{Method: wire.MethodSnapshotAdvance, MinTimestamp: c.timestamp}, func(uint64) {
		scheduler.holdTime += (clock() - startTime - scheduler.holdTime) / holdTimeWeight
		c.runRound(wire.Request{Method: wire.MethodSnapshotConfirm}, func(uint64) {
			c.isConfirmed, scheduler.failureCount = true, 0
			c.finishReads()
		})
	})
	for index := 0; index < len(c.shards) && c.reads != nil; index++ {
		if len(c.shards[index].keys) > 0 {
			c.readRows(keyspace.ShardID(index))
		}
	}
}

func (c *snapshotCall) readRows(shardID keyspace.ShardID) {
	shard := &c.shards[shardID]
	c.sendOnce(shardID, &wire.Request{Method: wire.MethodSnapshotRead}, func(response *wire.Response) {
		if shard.isAnswered = true; response.Code == wire.CodeOK && len(response.Fetched) == len(shard.keys) {
			shard.fetched = append(shard.fetched, response.Fetched...)
		}
		if c.isConfirmed {
			c.finishReads()
		}
	})
}

// finishReads ends the reads whose shards have all answered.
func (c *snapshotCall) finishReads() {
	var finished, remaining []*snapshotRead
	for _, read := range c.reads {
		if slices.ContainsFunc(read.groups, func(group keyGroup) bool { return !c.shards[group.shard].isAnswered }) {
			remaining = append(remaining, read)
		} else {
			finished = append(finished, read)
		}
	}
	c.reads = remaining
	for _, read := range finished {
		c.finishRead(read)
	}
}

func (c *snapshotCall) finishRead(read *snapshotRead) {
	fetched := make([]lock.FetchedRow, len(read.keys))
	for _, group := range read.groups {
		shard := &c.shards[group.shard]
		if shard.fetched == nil {
			// The rows are too large, or a writer is slow or in doubt. Another snapshot would fail too.
			read.takeLocks()
			return
		}
		for _, index := range group.indexes {
			// Other reads may have the same key, and a caller owns its rows.
			fetched[index] = shard.fetched[shard.positions[read.keys[index]]]
			fetched[index].Row.Value = bytes.Clone(fetched[index].Row.Value)
		}
	}
	read.done(fetched, c.timestamp)
}

// failSnapshot releases the answers that the shards hold, and moves the reads to the next snapshot.
func (c *snapshotCall) failSnapshot() {
	s, reads := c.scheduler.session, c.reads
	c.reads = nil
	for index := range s.routes {
		s.sendRelease(keyspace.ShardID(index), c.owner)
	}
	c.scheduler.recordFailure()
	for _, read := range reads {
		c.scheduler.queueRead(read)
	}
}
