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
	// Barriers start at multiples of an interval on the wall clock, so that those of different clients
	// defer decisions at the same time. It is minBarrierInterval times a power of two, and at
	// least advancesPerInterval times the usual duration of the advance round.
	minBarrierInterval, maxBarrierInterval = 25 * time.Millisecond, 400 * time.Millisecond
	advancesPerInterval                    = 3
	// advanceDurationWeight is the inverse weight of a sample in the moving average.
	advanceDurationWeight = 8
	// loneBarrierGap is the time since the previous barrier after which one starts at once.
	loneBarrierGap = 250 * time.Millisecond
	// A barrier gets a third of the time that its reads have left, within these limits.
	minBarrierTimeout, maxBarrierTimeout = 100 * time.Millisecond, 500 * time.Millisecond
	// maxBarrierAttemptCount failed barriers make a read take locks. As many consecutive ones suspend
	// barriers for minSuspension, which doubles with each further failure up to maxSuspensionDoublings times.
	maxBarrierAttemptCount = 3
	minSuspension          = 100 * time.Millisecond
	maxSuspensionDoublings = 5
)

// barrierReadScheduler collects the reads that would stop deltas on a hot row, and serves them together
// without locks. A barrier needs every shard, so a read takes locks while one is unavailable.
// See journal/barrier.md.
type barrierReadScheduler struct {
	session *Session
	waiting []*barrierRead
	// dueTime is when waiting starts, or Never.
	dueTime time.Duration
	// loneTime is loneBarrierGap after the latest start.
	loneTime time.Duration
	// advanceDuration is the moving average of the duration of the advance round.
	advanceDuration time.Duration
	failureCount    int
	suspensionEnd   time.Duration
}

// barrierRead is one read of distinct keys.
type barrierRead struct {
	scope  callScope
	keys   []string
	groups []keyGroup
	// done receives the rows in the order of keys. takeLocks runs instead if no barrier has served the read.
	done      func(fetched []lock.FetchedRow, timestamp uint64)
	takeLocks func()

	attemptCount int
}

func (c *barrierReadScheduler) getInterval() time.Duration {
	interval := minBarrierInterval
	for interval < advancesPerInterval*c.advanceDuration && interval < maxBarrierInterval {
		interval *= 2
	}
	return interval
}

// queueRead adds read to the next barrier, unless that would probably fail or end too late.
func (c *barrierReadScheduler) queueRead(read *barrierRead) {
	s, now := c.session, c.session.config.Clock()
	dueTime := c.dueTime
	if dueTime == Never {
		if dueTime = now; now < c.loneTime {
			dueTime += s.getBoundaryDelay(c.getInterval())
		}
	}
	if s.isClosed || now < c.suspensionEnd || read.attemptCount >= maxBarrierAttemptCount || read.scope.deadline-dueTime < 3*minBarrierTimeout {
		read.takeLocks()
		return
	}
	read.attemptCount++
	c.waiting, c.dueTime = append(c.waiting, read), dueTime
}

// startDueReads starts the waiting reads, in groups of at most kv.MaxOperationCount keys.
func (c *barrierReadScheduler) startDueReads(now time.Duration) {
	if now < c.dueTime {
		return
	}
	reads := c.waiting
	c.waiting, c.dueTime, c.loneTime = nil, Never, c.session.config.Clock()+loneBarrierGap
	if c.session.isClosed || !c.session.discoverAllLeaders() {
		for _, read := range reads {
			read.takeLocks()
		}
		return
	}
	for len(reads) > 0 {
		group := newBarrierReadGroup(c)
		for keyCount := 0; len(reads) > 0 && (keyCount == 0 || keyCount+len(reads[0].keys) <= kv.MaxOperationCount); reads = reads[1:] {
			keyCount += len(reads[0].keys)
			group.addRead(reads[0])
		}
		group.armShards()
	}
}

func (c *barrierReadScheduler) recordFailure() {
	if c.failureCount++; c.failureCount >= maxBarrierAttemptCount {
		c.suspensionEnd = c.session.config.Clock() + minSuspension<<min(c.failureCount-maxBarrierAttemptCount, maxSuspensionDoublings)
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

// barrierReadGroup serves reads with one barrier on all their keys.
type barrierReadGroup struct {
	scheduler *barrierReadScheduler
	barrier   barrierCall
	shards    []barrierReadShard
	// reads are those that have not ended.
	reads []*barrierRead
	// timestamp is 0 until all shards have confirmed the release of the barrier.
	timestamp uint64
}

type barrierReadShard struct {
	// positions has the index of each key in fetched, which is nil until isAnswered, and after a refusal.
	positions  map[string]int
	fetched    []lock.FetchedRow
	isAnswered bool
}

func newBarrierReadGroup(scheduler *barrierReadScheduler) *barrierReadGroup {
	s := scheduler.session
	c := &barrierReadGroup{scheduler: scheduler, shards: make([]barrierReadShard, len(s.routes))}
	c.barrier = barrierCall{
		session: s, scope: s.newScope(Options{Timeout: maxBarrierTimeout}),
		armRequest: wire.Request{Method: wire.MethodBarrierReadArm, Owner: s.newOwner()}, shardKeys: make([][]string, len(s.routes)),
		failsIfSlow: scheduler.failureCount > 0, onAdvanced: c.requestRows, done: c.handleBarrierEnd,
	}
	return c
}

func (c *barrierReadGroup) addRead(read *barrierRead) {
	now, scope := c.scheduler.session.config.Clock(), &c.barrier.scope
	scope.deadline, scope.minTimestamp = min(scope.deadline, now+(read.scope.deadline-now)/3), max(scope.minTimestamp, read.scope.minTimestamp)
	c.reads = append(c.reads, read)
	for _, group := range read.groups {
		c.barrier.shardKeys[group.shard] = appendSelected(c.barrier.shardKeys[group.shard], read.keys, group.indexes)
	}
}

func (c *barrierReadGroup) armShards() {
	for shard, keys := range c.barrier.shardKeys {
		if len(keys) > 0 {
			c.barrier.shardKeys[shard], c.shards[shard].positions = deduplicateKeys(keys)
		}
		for _, key := range c.barrier.shardKeys[shard] {
			c.barrier.armRequest.KeyHashes = append(c.barrier.armRequest.KeyHashes, wire.HashKey(key))
		}
	}
	c.barrier.armShards()
}

func (c *barrierReadGroup) requestRows(advanceDuration time.Duration) {
	c.scheduler.advanceDuration += (advanceDuration - c.scheduler.advanceDuration) / advanceDurationWeight
	for index := range c.shards {
		shard := &c.shards[index]
		if len(shard.positions) == 0 {
			continue
		}
		c.barrier.sendOnce(keyspace.ShardID(index), &wire.Request{Method: wire.MethodBarrierRead}, func(response *wire.Response) {
			if shard.isAnswered = true; response.Code == wire.CodeOK && len(response.Fetched) == len(shard.positions) {
				shard.fetched = append(shard.fetched, response.Fetched...)
			}
			if c.timestamp != 0 {
				c.finishReads()
			}
		})
	}
}

// handleBarrierEnd moves the reads of a failed barrier to the next group.
func (c *barrierReadGroup) handleBarrierEnd(timestamp uint64, err error) {
	if err == nil {
		c.timestamp, c.scheduler.failureCount = timestamp, 0
		c.finishReads()
		return
	}
	c.scheduler.recordFailure()
	for _, read := range c.reads {
		c.scheduler.queueRead(read)
	}
}

// finishReads ends the reads whose shards have all answered.
func (c *barrierReadGroup) finishReads() {
	var finished, remaining []*barrierRead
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

func (c *barrierReadGroup) finishRead(read *barrierRead) {
	fetched := make([]lock.FetchedRow, len(read.keys))
	for _, group := range read.groups {
		shard := &c.shards[group.shard]
		if shard.fetched == nil {
			// The rows are too large, or a writer is slow or in doubt. Another barrier would fail too.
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
