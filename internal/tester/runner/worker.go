package runner

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gammazero/deque"
	"github.com/google/btree"
	"golang.org/x/sys/cpu"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// tickInterval is the shortest time between two wake-ups of a worker. An arrival waits half of it
	// on average, which counts toward its latency.
	tickInterval = time.Millisecond
	// idleInterval is the longest sleep, and so the longest delay in processing an answer.
	idleInterval = 10 * time.Millisecond
	// maxArrivalsPerTurn keeps a burst in one stream from delaying the other streams.
	maxArrivalsPerTurn = 256
	// A worker that is more than 1/lagsPerTimeout of the timeout behind is being slowed down by the nodes.
	lagsPerTimeout = 16
	// prefetchCount is the number of completed calls that are prefetched together.
	prefetchCount = 16
)

// worker generates one partition of every stream in an open loop: it submits each request at its
// scheduled arrival, however many are unanswered. SDK callbacks only queue their call; everything
// else runs on the worker's goroutine and reuses its memory.
type worker struct {
	*load
	generator  *workload.Generator
	builder    *workload.Builder
	recorder   *history.Recorder
	random     *rand.Rand
	arrivals   []*workload.Arrivals
	statistics *statistics

	// retries are in order of refusal.
	retries  deque.Deque[pendingRetry]
	idBuffer []byte

	freeCalls []*call
	// liveCount counts the calls that are not free, and unansweredCount the scheduled requests among them and in pendingEnds.
	liveCount, unansweredCount int
	// delayedCalls has duplicates and repeated queries until their dueTime.
	delayedCalls *btree.BTreeG[delayedCall]
	delayCount   uint64
	resolutions  resolutionQueue
	finalIDs     idSample
	shards       []keyspace.ShardID
	// mayDeferAnswers is false if the run has watches, which sample the answers, or changes the shards of keys.
	mayDeferAnswers bool
	deferredChunks  [][]byte

	scheduledCommitCount uint64
	phaseSamples         []phaseSample

	pendingEnds endSchedule
	// unendedHolds wait for a lookup, and lookupCount counts the calls of roleHoldLookup.
	unendedHolds deque.Deque[unendedHold]
	lookupCount  int
	// recordedRequest is that of the call which the recorder receives. holdBuilder builds its hold.
	recordedRequest *workload.Request
	holdBuilder     *workload.Builder

	// spareCompletions is the slice that completions is exchanged with.
	spareCompletions []completion

	// The padding separates the fields that other goroutines write.
	_               cpu.CacheLinePad
	completionMutex sync.Mutex
	completions     []completion
	_               cpu.CacheLinePad
}

// delayedCall has its own sort key, so that a search loads no call. number orders equal due times.
type delayedCall struct {
	dueTime time.Duration
	number  uint64
	call    *call
}

func newWorker(shared *load, partition workload.Partition, recorder *history.Recorder) *worker {
	const treeDegree = 16
	w := &worker{
		load:        shared,
		generator:   shared.plan.NewGenerator(shared.number),
		builder:     shared.plan.NewBuilder(),
		holdBuilder: shared.plan.NewBuilder(),
		recorder:    recorder,
		random:      shared.plan.NewRandom(workload.PurposeRefunds, uint64(partition.Index)),
		statistics:  newStatistics(shared.plan, shared.timeline.GetMaxShardCount()),
		resolutions: resolutionQueue{shards: make([]shardResolutions, shared.plan.Keyspace.GetShardCount())},
		pendingEnds: endSchedule{ticks: map[time.Duration][]pendingEnd{}},
		delayedCalls: btree.NewG(treeDegree, func(a, b delayedCall) bool {
			return a.dueTime < b.dueTime || a.dueTime == b.dueTime && a.number < b.number
		}),
	}
	w.mayDeferAnswers = shared.watches == nil && !shared.plan.HasResharding()
	recorder.GetHoldOperations = func(string) []kv.Operation { return w.holdBuilder.BuildHold(w.recordedRequest) }
	for index := range shared.plan.Streams {
		w.arrivals = append(w.arrivals, shared.plan.NewArrivals(index, partition))
	}
	return w
}

// runLoop returns once every request has been answered and every unknown outcome is resolved or abandoned.
func (w *worker) runLoop(ctx context.Context) error {
	markAnswered := sync.OnceFunc(w.answered.Done)
	defer markAnswered()
	for ctx.Err() == nil {
		now := w.clock.getElapsed()
		nextArrival, err := w.submitArrivals(now)
		if err != nil {
			return err
		}
		if err := w.processCompletions(); err != nil {
			return err
		}
		if w.statistics.maxLag > w.plan.Clients.Timeout/lagsPerTimeout && w.requestPriority != nil {
			w.requestPriority()
		}
		nextRetry, err := w.submitRetries(now)
		if err != nil {
			return err
		}
		nextArrival = min(nextArrival, nextRetry)
		nextEnd, err := w.submitHoldEnds(now)
		if err != nil {
			return err
		}
		nextDelayed := min(w.submitDelayedCalls(now), nextEnd)
		if nextArrival == workload.Never && w.unansweredCount == 0 {
			markAnswered()
			if err := w.submitHoldLookups(now); err != nil || w.liveCount == 0 {
				return err
			}
		}
		if next := min(nextArrival, nextDelayed, now+idleInterval); next > now {
			time.Sleep(max(next, now+tickInterval) - w.clock.getElapsed())
		}
	}
	return context.Cause(ctx)
}

// submitArrivals submits requests that are due at now, and returns the earliest remaining arrival.
func (w *worker) submitArrivals(now time.Duration) (next time.Duration, err error) {
	next = workload.Never
	for _, arrivals := range w.arrivals {
		for count := 0; arrivals.Time <= now && count < maxArrivalsPerTurn; count++ {
			w.statistics.maxLag = max(w.statistics.maxLag, now-arrivals.Time)
			if err := w.submitRequest(arrivals.Number, arrivals.Time, now, false); err != nil {
				return 0, err
			}
			arrivals.AdvanceToNext()
		}
		next = min(next, arrivals.Time)
	}
	return next, nil
}

func (w *worker) submitRequest(number workload.RequestNumber, arrival, now time.Duration, isRetry bool) error {
	if w.refuseUnbuilt(number, arrival, now) {
		return nil
	}
	c := w.acquireCall(roleScheduled, arrival)
	request := &c.request
	if err := w.generator.GenerateRequest(w.clock.getRequestKey(number, arrival), request); err != nil {
		return err
	}
	if request.Stream.Kind == workload.KindRefund {
		purchase, found := w.orders.drawPurchase(w.random)
		if !found {
			w.statistics.streams[request.Number.GetStreamIndex()].SkippedCount++
			w.releaseCall(c)
			return nil
		}
		if err := w.generator.AttachOrder(request, purchase); err != nil {
			return err
		}
	}
	if !isRetry {
		w.scheduleDuplicate(c)
	}
	w.unansweredCount++
	w.submitCall(c)
	return nil
}

func (w *worker) scheduleDuplicate(c *call) {
	if c.request.IsDuplicated {
		w.delayCall(w.copyCall(c, roleDuplicate, c.dueTime+c.request.DuplicateDelay))
	}
}

// copyCall returns a new call with the request of c.
func (w *worker) copyCall(c *call, role callRole, dueTime time.Duration) *call {
	copied := w.acquireCall(role, dueTime)
	copied.request, copied.holdArrival = c.request, c.holdArrival
	copied.request.Legs = append(copied.legs[:0], c.request.Legs...)
	return copied
}

func (w *worker) delayCall(c *call) {
	w.delayCount++
	w.delayedCalls.ReplaceOrInsert(delayedCall{c.dueTime, w.delayCount, c})
}

// submitDelayedCalls submits the delayed calls that are due at now and starts waiting resolutions.
// It returns the earliest remaining due time.
func (w *worker) submitDelayedCalls(now time.Duration) time.Duration {
	delayed, found := w.delayedCalls.Min()
	for ; found && delayed.dueTime <= now; delayed, found = w.delayedCalls.Min() {
		if w.delayedCalls.DeleteMin(); delayed.call.role == roleResolution {
			w.resolutions.finishCall(delayed.call)
			w.queueResolution(delayed.call)
		} else {
			w.submitCall(delayed.call)
		}
	}
	for c := w.resolutions.takeCall(); c != nil; c = w.resolutions.takeCall() {
		if w.isAbandoned.Load() {
			w.endResolution(c)
		} else {
			w.submitCall(c)
		}
	}
	if !found {
		return workload.Never
	}
	return delayed.dueTime
}

func (w *worker) queueResolution(c *call) {
	c.role, c.dueTime, c.idShard = roleResolution, w.clock.getElapsed(), w.plan.Keyspace.GetTransactionShard(c.request.ID.String())
	w.resolutions.addCall(c)
}

func (w *worker) endResolution(c *call) {
	w.resolutions.finishCall(c)
	w.releaseCall(c)
}

// queueCompletion passes an answered call to the worker. It is called from any goroutine.
func (w *worker) queueCompletion(c *call, outcome *kv.Outcome, err error) {
	now := w.clock.getElapsed()
	w.completionMutex.Lock()
	w.completions = append(w.completions, completion{call: c, time: now, outcome: *outcome, err: err})
	spare := w.completions[len(w.completions):cap(w.completions)]
	w.completionMutex.Unlock()
	// The unlock of the next call would wait for this memory.
	prefetch.LoadSliceForWrite(spare[min(1, len(spare)):min(2, len(spare))])
}

func (w *worker) processCompletions() error {
	w.completionMutex.Lock()
	completed := w.completions
	w.completions, w.spareCompletions = w.spareCompletions[:0], completed
	w.completionMutex.Unlock()
	for answers := range slices.Chunk(completed, prefetchCount) {
		prefetch.LoadSlice(answers)
		for index := range answers {
			prefetch.LoadObject(answers[index].call)
		}
		for index := range answers {
			c := answers[index].call
			c.setAnswer(&answers[index])
			if err := w.processAnswer(c); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *worker) acquireCall(role callRole, dueTime time.Duration) *call {
	if len(w.freeCalls) == 0 {
		w.freeCalls = append(w.freeCalls, newCall(w))
	}
	last := len(w.freeCalls) - 1
	c := w.freeCalls[last]
	w.freeCalls = w.freeCalls[:last]
	w.liveCount++
	c.role, c.dueTime = role, dueTime
	return c
}

func (w *worker) releaseCall(c *call) {
	w.liveCount--
	w.freeCalls = append(w.freeCalls, c)
}
