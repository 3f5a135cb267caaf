package barrier

import (
	"bytes"
	"cmp"
	"math/bits"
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
	// groupInterval separates the starts of two groups of reads, unless groupsPerBarrier of them would start in the time of a
	// barrier. Each group lists the writers of its rows, and records their writes.
	groupInterval, groupsPerBarrier = 2 * time.Millisecond, 8
	// sampleWeight is the inverse weight of a sample in a moving average.
	sampleWeight = 8
	// A barrier gets a third of the time that its reads have left, which is at least minReadTimeout. All barriers of
	// a read together get usualBarrierTimeout. On a slow cluster, both limits are at least the result of getSlowTimeout.
	minReadTimeout, usualBarrierTimeout = 300 * time.Millisecond, 500 * time.Millisecond
	barriersPerTimeout, armsPerTimeout  = 4, 32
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
	// nextStartTime is the earliest start of the next group.
	nextStartTime time.Duration
	// barrierDuration and armDuration are the moving averages of the latency of a barrier request and of an arm request.
	barrierDuration, armDuration time.Duration
	// failureCount counts no group that began before lastResultTime. It may have shared the barrier that failed then, or
	// had less time than the one that succeeded. firstFailureTime is that of the first of these failures.
	failureCount                                    int
	firstFailureTime, lastResultTime, suspensionEnd time.Duration
	congestion                                      congestionDetector
}

// Read is one read of distinct keys.
type Read struct {
	Scope exchange.Scope
	Keys  []string
	// Done receives the rows in the order of Keys. TakeLocks runs instead if no barrier has served the read.
	Done      func(fetched []lock.FetchedRow, timestamp uint64, err error)
	TakeLocks func()

	groups       []exchange.KeyGroup
	attemptCount int
	// barrierDeadline is the time at which the read takes locks, unless it has a confirmed timestamp.
	barrierDeadline time.Duration
	// attemptDeadline ends the current attempt unless it has a timestamp, and rowDeadline in any case.
	attemptDeadline, rowDeadline time.Duration
}

// NewReadScheduler returns an idle ReadScheduler.
func NewReadScheduler(router *exchange.Router) *ReadScheduler { return &ReadScheduler{router: router} }

// GetDueTime returns the time at which StartDueReads must run again, or Never.
func (c *ReadScheduler) GetDueTime() time.Duration {
	if len(c.waiting) == 0 {
		return exchange.Never
	}
	return c.nextStartTime
}

// getSlowTimeout returns the least timeout of a barrier. A read must not take locks because the cluster is slow, since
// they would stop the additions to its rows, and slow it further. If the shards of the rows answer quickly, only another
// shard is slow, which must not lengthen the timeout.
func (c *ReadScheduler) getSlowTimeout() time.Duration {
	if mutation.IsActive("slow-shard-lengthens-barrier-timeout") {
		return barriersPerTimeout * c.barrierDuration
	}
	return min(barriersPerTimeout*c.barrierDuration, armsPerTimeout*c.armDuration)
}

func (c *ReadScheduler) recordDuration(average *time.Duration, startTime time.Duration) {
	*average += (c.router.GetTime() - startTime - *average) / sampleWeight
}

func (c *ReadScheduler) mayRequestBarrier() bool {
	isSilent := c.router.IsLeaderSilent(wire.BarrierShard) && !mutation.IsActive("barrier-is-requested-from-a-silent-shard")
	return !c.router.IsClosed() && !isSilent
}

// explainsFailures reports whether congestion accounts for the recent failures of barriers.
func (c *ReadScheduler) explainsFailures(now time.Duration) bool {
	isOutage := c.failureCount > 0 && now-c.firstFailureTime >= congestionDuration && !mutation.IsActive("congestion-explains-an-outage")
	return c.congestion.isCongested(now) && !isOutage && !mutation.IsActive("congested-read-takes-locks")
}

// QueueRead adds read to the next group, unless its barrier would probably fail or end too late.
func (c *ReadScheduler) QueueRead(read *Read) {
	now := c.router.GetTime()
	isRetry, isCongested := read.attemptCount > 0, c.explainsFailures(now)
	if isRetry && isCongested && c.refuseLateRead(read) {
		return
	}
	if read.barrierDeadline == 0 || isCongested || mutation.IsActive("barrier-attempt-renews-its-timeout") {
		read.barrierDeadline = now + max(usualBarrierTimeout, c.getSlowTimeout())
	}
	// A retry with less time than a barrier takes would probably fail.
	isLateRetry := isRetry && read.barrierDeadline-now <= c.barrierDuration
	hasFailed := now < c.suspensionEnd || read.attemptCount >= maxBarrierAttemptCount || isLateRetry
	if !c.mayRequestBarrier() || hasFailed && !isCongested || read.Scope.Deadline-now < minReadTimeout {
		read.TakeLocks()
		return
	}
	read.attemptCount++
	c.waiting, c.nextStartTime = append(c.waiting, read), max(c.nextStartTime, now)
}

// refuseLateRead ends read if it has too little time for another barrier.
func (c *ReadScheduler) refuseLateRead(read *Read) (isRefused bool) {
	if isRefused = read.Scope.Deadline-c.router.GetTime() < groupInterval+max(minReadTimeout, c.barrierDuration); isRefused {
		read.Done(nil, 0, &exchange.RefusedError{Reason: kv.RefusalTimeout})
	}
	return isRefused
}

// repeatSlowRead follows a timeout of the wait for the writers of read. Locks would wait for them too, and stop all later ones.
func (c *ReadScheduler) repeatSlowRead(read *Read) {
	if !c.refuseLateRead(read) {
		read.attemptCount, read.barrierDeadline = read.attemptCount-1, 0
		c.QueueRead(read)
	}
}

// StartDueReads starts the waiting reads, in groups of at most kv.MaxOperationCount keys. A group has the earliest
// deadlines of its reads, so their timeouts differ by less than a factor of two.
func (c *ReadScheduler) StartDueReads(now time.Duration) {
	if len(c.waiting) == 0 || now < c.nextStartTime {
		return
	}
	reads := c.waiting
	c.waiting, c.nextStartTime = nil, c.router.GetTime()+max(groupInterval, c.barrierDuration/groupsPerBarrier)
	for _, read := range reads {
		// The other half of the time is for the next attempt, in case a leader has failed.
		read.rowDeadline = (now + read.Scope.Deadline) / 2
		read.attemptDeadline = min(read.rowDeadline, read.barrierDeadline, now+max((read.Scope.Deadline-now)/3, c.getSlowTimeout()))
	}
	compareTimeouts := func(a, b *Read) int {
		if mutation.IsActive("short-read-shortens-its-group") {
			return 0
		}
		return cmp.Or(compareMagnitudes(a.attemptDeadline-now, b.attemptDeadline-now), compareMagnitudes(a.rowDeadline-now, b.rowDeadline-now))
	}
	slices.SortStableFunc(reads, compareTimeouts)
	for len(reads) > 0 {
		group, first := newReadGroup(c), reads[0]
		for keyCount := 0; len(reads) > 0 && (keyCount == 0 || keyCount+len(reads[0].Keys) <= kv.MaxOperationCount) && compareTimeouts(first, reads[0]) == 0; reads = reads[1:] {
			keyCount += len(reads[0].Keys)
			group.addRead(reads[0])
		}
		group.armShards()
	}
}

// compareMagnitudes compares the binary logarithms of two timeouts.
func compareMagnitudes(a, b time.Duration) int {
	return cmp.Compare(bits.Len64(uint64(max(a, 0))), bits.Len64(uint64(max(b, 0))))
}

func (c *ReadScheduler) recordArm(startTime time.Duration) {
	c.recordDuration(&c.armDuration, startTime)
	c.congestion.recordArm(c.router.GetTime(), c.router.GetTime()-startTime)
}

func (c *ReadScheduler) recordSuccess(startTime time.Duration) {
	c.failureCount, c.lastResultTime, c.suspensionEnd = 0, c.router.GetTime(), 0
	c.recordDuration(&c.barrierDuration, startTime)
}

func (c *ReadScheduler) recordFailure(startTime time.Duration) {
	if startTime < c.lastResultTime {
		return
	}
	if c.lastResultTime = c.router.GetTime(); c.failureCount == 0 {
		c.firstFailureTime = c.lastResultTime
	}
	if c.failureCount++; c.failureCount >= maxBarrierAttemptCount {
		c.suspensionEnd = c.lastResultTime + minSuspension<<min(c.failureCount-maxBarrierAttemptCount, maxSuspensionDoublings)
	}
}

// readGroup serves reads at the timestamp of one barrier on all their keys. It arms the shards of those keys, and requests the
// barrier and its preview. It reads the rows at the first timestamp that arrives.
type readGroup struct {
	scheduler *ReadScheduler
	owner     lock.Owner
	// scope applies until timestamp is set, and then has rowDeadline.
	scope       exchange.Scope
	rowDeadline time.Duration
	keyHashes   []uint64
	// shards are in the order of their first use, and shardIndexes has their indexes.
	shards       []readShard
	shardIndexes map[keyspace.ShardID]int
	// reads are those that have not ended.
	reads []*Read
	// A first attempt requests the barrier at once, although that may overtake an arm request. With isRetry, it waits until unarmedCount is 0.
	isRetry      bool
	unarmedCount int
	// timestamp is that of the rows, or 0. isConfirmed is true once the barrier has succeeded there.
	timestamp   uint64
	isConfirmed bool
}

type readShard struct {
	id   keyspace.ShardID
	keys []string
	// positions has the index of each key in fetched, which is nil until isAnswered, and after a refusal.
	positions           map[string]int
	fetched             []lock.FetchedRow
	isArmed, isAnswered bool
	// refusal is kv.RefusalConflict for every failure that another attempt may avoid.
	refusal kv.RefusalReason
}

func newReadGroup(scheduler *ReadScheduler) *readGroup {
	router := scheduler.router
	return &readGroup{
		scheduler: scheduler, owner: router.NewOwner(), shardIndexes: map[keyspace.ShardID]int{},
		scope: router.NewScope(exchange.Options{Timeout: max(usualBarrierTimeout, scheduler.getSlowTimeout())}), rowDeadline: exchange.Never,
	}
}

func (c *readGroup) addRead(read *Read) {
	router := c.scheduler.router
	c.rowDeadline, c.scope.MinTimestamp = min(c.rowDeadline, read.rowDeadline), max(c.scope.MinTimestamp, read.Scope.MinTimestamp)
	c.scope.Deadline = min(c.scope.Deadline, read.attemptDeadline)
	c.reads, c.isRetry = append(c.reads, read), c.isRetry || read.attemptCount > 1
	read.groups = router.GroupKeys(nil, len(read.Keys), func(index int) string { return read.Keys[index] })
	for _, group := range read.groups {
		if _, isKnown := c.shardIndexes[group.Shard]; !isKnown {
			c.shardIndexes[group.Shard], c.shards = len(c.shards), append(c.shards, readShard{id: group.Shard})
		}
		shard := c.getShard(group)
		shard.keys = exchange.AppendSelected(shard.keys, read.Keys, group.Indexes)
	}
}

func (c *readGroup) getShard(group exchange.KeyGroup) *readShard {
	return &c.shards[c.shardIndexes[group.Shard]]
}

func (c *readGroup) armShards() {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.keys, shard.positions = exchange.DeduplicateKeys(shard.keys)
		for _, key := range shard.keys {
			c.keyHashes = append(c.keyHashes, wire.HashKey(key))
		}
	}
	c.unarmedCount = len(c.shards)
	startTime := c.scheduler.router.GetTime()
	for index := range c.shards {
		shard := &c.shards[index]
		c.callShard(shard, &wire.Request{Body: &wire.BarrierReadArmRequest{Keys: shard.keys}}, func(response *wire.Response) {
			if shard.isArmed = response.Code == wire.CodeOK; !shard.isArmed {
				c.finishShard(shard, response)
			} else if c.scheduler.recordArm(startTime); c.timestamp != 0 {
				c.requestRows(shard)
			}
			if c.unarmedCount--; c.unarmedCount == 0 && c.isRetry {
				c.requestBarrier()
			}
		})
	}
	if !c.isRetry {
		c.requestBarrier()
	}
}

// callShard never repeats its request, because only the known leader of shard has the read.
func (c *readGroup) callShard(shard *readShard, request *wire.Request, done func(*wire.Response)) {
	request.Owner = c.owner
	c.scheduler.router.CallLeaderOnce(c.scope, shard.id, request, done)
}

func (c *readGroup) requestBarrier() {
	scheduler, startTime := c.scheduler, c.scheduler.router.GetTime()
	requestTimestamp(scheduler.router, c.scope, &wire.Request{Owner: c.owner, Body: &wire.BarrierRequest{KeyHashes: c.keyHashes}}, func(timestamp uint64, err error) {
		if err != nil {
			scheduler.recordFailure(startTime)
			c.repeatReads()
			return
		}
		scheduler.recordSuccess(startTime)
		if c.setTimestamp(timestamp); c.timestamp != timestamp && !mutation.IsActive("barrier-read-trusts-its-preview") {
			c.repeatReads()
			return
		}
		c.isConfirmed = true
		c.finishReads()
	})
	requestTimestamp(scheduler.router, c.scope, &wire.Request{Owner: c.owner, Body: &wire.BarrierRequest{}}, func(timestamp uint64, err error) {
		if err == nil {
			c.setTimestamp(timestamp)
		}
	})
}

// setTimestamp requests the rows, unless the group already has a timestamp or has failed.
func (c *readGroup) setTimestamp(timestamp uint64) {
	if c.timestamp != 0 || len(c.reads) == 0 {
		return
	}
	c.timestamp, c.scope.Deadline = timestamp, c.rowDeadline
	for index := range c.shards {
		if c.shards[index].isArmed {
			c.requestRows(&c.shards[index])
		}
	}
}

// repeatReads moves the reads of a failed barrier to the next group.
func (c *readGroup) repeatReads() {
	for index := range c.shards {
		c.scheduler.router.SendRelease(c.shards[index].id, c.owner)
	}
	reads := c.reads
	c.reads = nil
	for _, read := range reads {
		c.scheduler.QueueRead(read)
	}
}

func (c *readGroup) requestRows(shard *readShard) {
	request := &wire.Request{MinTimestamp: c.timestamp, Body: &wire.BarrierReadRequest{Timestamp: c.timestamp}}
	c.callShard(shard, request, func(response *wire.Response) { c.finishShard(shard, response) })
}

func (c *readGroup) finishShard(shard *readShard, response *wire.Response) {
	switch shard.isAnswered, shard.refusal = true, response.Outcome.Refusal; {
	case response.Code == wire.CodeOK && len(response.Fetched) == len(shard.keys):
		shard.fetched = slices.Clone(response.Fetched)
	case response.Code == wire.CodeWrongShard, !shard.isArmed && (shard.refusal == kv.RefusalUnavailable || shard.refusal == kv.RefusalTimeout):
		shard.refusal = kv.RefusalConflict
	}
	if c.isConfirmed || mutation.IsActive("barrier-read-ends-before-confirmation") {
		c.finishReads()
	}
}

// finishReads ends the reads whose shards have all answered.
func (c *readGroup) finishReads() {
	var finished, remaining []*Read
	for _, read := range c.reads {
		if slices.ContainsFunc(read.groups, func(group exchange.KeyGroup) bool { return !c.getShard(group).isAnswered }) {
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
	for _, group := range read.groups {
		switch shard := c.getShard(group); {
		case shard.refusal == kv.RefusalTimeout:
			c.scheduler.repeatSlowRead(read)
			return
		case shard.refusal == kv.RefusalConflict:
			c.scheduler.QueueRead(read)
			return
		case shard.fetched == nil:
			// The rows are too large, or a writer is in doubt. Another barrier would fail too.
			read.TakeLocks()
			return
		default:
			for _, index := range group.Indexes {
				// Other reads may have the same key, and a caller owns its rows.
				fetched[index] = shard.fetched[shard.positions[read.Keys[index]]]
				fetched[index].Row.Value = bytes.Clone(fetched[index].Row.Value)
			}
		}
	}
	read.Done(fetched, c.timestamp, nil)
}
