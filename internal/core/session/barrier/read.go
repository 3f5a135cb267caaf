package barrier

import (
	"bytes"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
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
	// A barrier gets a third of the time that its reads have left, which is at least minReadTimeout, and at most usualBarrierTimeout.
	// On a slow cluster it gets advancesPerTimeout times the usual duration of the advance round instead.
	minReadTimeout, usualBarrierTimeout = 300 * time.Millisecond, 500 * time.Millisecond
	advancesPerTimeout                  = 16
	// maxBarrierAttemptCount failed barriers make a read take locks. As many consecutive ones suspend
	// barriers for minSuspension, which doubles with each further failure up to maxSuspensionDoublings times.
	maxBarrierAttemptCount = 3
	minSuspension          = 100 * time.Millisecond
	maxSuspensionDoublings = 5
)

// ReadScheduler collects the reads that would stop deltas on a hot row, and serves them together
// without locks. A barrier needs every shard, so a read takes locks while one is unavailable.
// See journal/barrier.md.
type ReadScheduler struct {
	router  *exchange.Router
	waiting []*Read
	// dueTime is when waiting starts, or Never.
	dueTime time.Duration
	// loneTime is loneBarrierGap after the latest start.
	loneTime time.Duration
	// advanceDuration is the moving average of the duration of the advance round.
	advanceDuration time.Duration
	failureCount    int
	suspensionEnd   time.Duration
}

// Read is one read of distinct keys.
type Read struct {
	Scope  exchange.Scope
	Keys   []string
	Groups []exchange.KeyGroup
	// Done receives the rows in the order of Keys. TakeLocks runs instead if no barrier has served the read.
	Done      func(fetched []lock.FetchedRow, timestamp uint64, err error)
	TakeLocks func()

	attemptCount int
}

// NewReadScheduler returns an idle ReadScheduler.
func NewReadScheduler(router *exchange.Router) *ReadScheduler {
	return &ReadScheduler{router: router, dueTime: exchange.Never}
}

// GetDueTime returns the time at which StartDueReads must run again, or Never.
func (c *ReadScheduler) GetDueTime() time.Duration { return c.dueTime }

func (c *ReadScheduler) getInterval() time.Duration {
	interval := minBarrierInterval
	for interval < advancesPerInterval*c.advanceDuration && interval < maxBarrierInterval {
		interval *= 2
	}
	return interval
}

// getSlowTimeout returns the least timeout of a barrier. A read must not take locks because the cluster is slow, since
// they would stop the additions to its rows, and slow it further.
func (c *ReadScheduler) getSlowTimeout() time.Duration { return advancesPerTimeout * c.advanceDuration }

// QueueRead adds read to the next barrier, unless that would probably fail or end too late.
func (c *ReadScheduler) QueueRead(read *Read) {
	now := c.router.GetTime()
	dueTime := c.dueTime
	if dueTime == exchange.Never {
		if dueTime = now; now < c.loneTime {
			dueTime += c.router.GetBoundaryDelay(c.getInterval())
		}
	}
	if c.router.IsClosed() || now < c.suspensionEnd || read.attemptCount >= maxBarrierAttemptCount || read.Scope.Deadline-dueTime < minReadTimeout {
		read.TakeLocks()
		return
	}
	read.attemptCount++
	c.waiting, c.dueTime = append(c.waiting, read), dueTime
}

// repeatSlowRead follows a timeout of the wait for the writers of read. Locks would wait for them too, and stop all later ones.
func (c *ReadScheduler) repeatSlowRead(read *Read) {
	if read.Scope.Deadline-c.router.GetTime() < c.getInterval()+minReadTimeout {
		read.Done(nil, 0, &exchange.RefusedError{Reason: kv.RefusalTimeout})
		return
	}
	read.attemptCount--
	c.QueueRead(read)
}

// StartDueReads starts the waiting reads, in groups of at most kv.MaxOperationCount keys.
func (c *ReadScheduler) StartDueReads(now time.Duration) {
	if now < c.dueTime {
		return
	}
	reads := c.waiting
	c.waiting, c.dueTime, c.loneTime = nil, exchange.Never, c.router.GetTime()+loneBarrierGap
	if c.router.IsClosed() || !c.router.DiscoverAllLeaders() {
		for _, read := range reads {
			read.TakeLocks()
		}
		return
	}
	for len(reads) > 0 {
		group := newReadGroup(c)
		for keyCount := 0; len(reads) > 0 && (keyCount == 0 || keyCount+len(reads[0].Keys) <= kv.MaxOperationCount); reads = reads[1:] {
			keyCount += len(reads[0].Keys)
			group.addRead(reads[0])
		}
		group.armShards()
	}
}

func (c *ReadScheduler) recordFailure() {
	if c.failureCount++; c.failureCount >= maxBarrierAttemptCount {
		c.suspensionEnd = c.router.GetTime() + minSuspension<<min(c.failureCount-maxBarrierAttemptCount, maxSuspensionDoublings)
	}
}

// readGroup serves reads with one barrier on all their keys.
type readGroup struct {
	scheduler *ReadScheduler
	barrier   barrierCall
	armBody   wire.BarrierReadArmRequest
	shards    []readShard
	// reads are those that have not ended.
	reads []*Read
	// timestamp is 0 until all shards have confirmed the release of the barrier.
	timestamp uint64
}

type readShard struct {
	// positions has the index of each key in fetched, which is nil until isAnswered, and after a refusal.
	positions   map[string]int
	fetched     []lock.FetchedRow
	isAnswered  bool
	hasTimedOut bool
}

func newReadGroup(scheduler *ReadScheduler) *readGroup {
	router := scheduler.router
	c := &readGroup{scheduler: scheduler, shards: make([]readShard, router.GetShardCount())}
	c.barrier = barrierCall{
		router: router, shardMap: router.GetKeyspace(), scope: router.NewScope(exchange.Options{Timeout: max(usualBarrierTimeout, scheduler.getSlowTimeout())}),
		armRequest: wire.Request{Owner: router.NewOwner(), Body: &c.armBody}, shardKeys: make([][]string, router.GetShardCount()),
		failsIfSlow: scheduler.failureCount > 0, releaseDeadline: exchange.Never, onAdvanced: c.requestRows, done: c.handleBarrierEnd,
	}
	return c
}

func (c *readGroup) addRead(read *Read) {
	now, scope := c.scheduler.router.GetTime(), &c.barrier.scope
	scope.Deadline = min(scope.Deadline, read.Scope.Deadline, now+max((read.Scope.Deadline-now)/3, c.scheduler.getSlowTimeout()))
	scope.MinTimestamp = max(scope.MinTimestamp, read.Scope.MinTimestamp)
	// The other half of the time is for the next attempt, in case a leader has failed.
	c.barrier.releaseDeadline = min(c.barrier.releaseDeadline, (now+read.Scope.Deadline)/2)
	c.reads = append(c.reads, read)
	if !c.barrier.shardMap.IsInitial() {
		read.Groups = c.scheduler.router.GroupKeys(nil, len(read.Keys), func(index int) string { return read.Keys[index] })
	}
	for _, group := range read.Groups {
		c.barrier.shardKeys[group.Shard] = exchange.AppendSelected(c.barrier.shardKeys[group.Shard], read.Keys, group.Indexes)
	}
}

func (c *readGroup) armShards() {
	for shard, keys := range c.barrier.shardKeys {
		if len(keys) > 0 {
			c.barrier.shardKeys[shard], c.shards[shard].positions = exchange.DeduplicateKeys(keys)
		}
		for _, key := range c.barrier.shardKeys[shard] {
			c.armBody.KeyHashes = append(c.armBody.KeyHashes, wire.HashKey(key))
		}
	}
	c.barrier.armShards()
}

func (c *readGroup) requestRows(advanceDuration time.Duration) {
	c.scheduler.advanceDuration += (advanceDuration - c.scheduler.advanceDuration) / advanceDurationWeight
	for index := range c.shards {
		shard := &c.shards[index]
		if len(shard.positions) == 0 {
			continue
		}
		c.barrier.sendOnce(keyspace.ShardID(index), &wire.Request{Body: &wire.BarrierReadRequest{}}, func(response *wire.Response) {
			shard.hasTimedOut = response.Outcome.Refusal == kv.RefusalTimeout
			if shard.isAnswered = true; response.Code == wire.CodeOK && len(response.Fetched) == len(shard.positions) {
				shard.fetched = append(shard.fetched, response.Fetched...)
			}
			if c.timestamp != 0 || mutation.IsActive("barrier-read-ends-before-confirmation") {
				c.finishReads()
			}
		})
	}
}

// handleBarrierEnd moves the reads of a failed barrier to the next group.
func (c *readGroup) handleBarrierEnd(timestamp uint64, err error) {
	if err == nil {
		c.timestamp, c.scheduler.failureCount = timestamp, 0
		c.finishReads()
		return
	}
	if !exchange.IsWrongShard(err) {
		c.scheduler.recordFailure()
	}
	for _, read := range c.reads {
		c.scheduler.QueueRead(read)
	}
}

// finishReads ends the reads whose shards have all answered.
func (c *readGroup) finishReads() {
	var finished, remaining []*Read
	for _, read := range c.reads {
		if slices.ContainsFunc(read.Groups, func(group exchange.KeyGroup) bool { return !c.shards[group.Shard].isAnswered }) {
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

func (c *readGroup) finishRead(read *Read) {
	fetched := make([]lock.FetchedRow, len(read.Keys))
	for _, group := range read.Groups {
		shard := &c.shards[group.Shard]
		if shard.hasTimedOut {
			c.scheduler.repeatSlowRead(read)
			return
		}
		if shard.fetched == nil {
			// The rows are too large, or a writer is in doubt. Another barrier would fail too.
			read.TakeLocks()
			return
		}
		for _, index := range group.Indexes {
			// Other reads may have the same key, and a caller owns its rows.
			fetched[index] = shard.fetched[shard.positions[read.Keys[index]]]
			fetched[index].Row.Value = bytes.Clone(fetched[index].Row.Value)
		}
	}
	read.Done(fetched, c.timestamp, nil)
}
