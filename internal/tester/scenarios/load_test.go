package scenarios

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

const loadPollInterval = 500 * time.Microsecond

// load runs calls in the background until stopCalls.
type load struct {
	f         *fixture
	isStopped bool
	// rate is the number of calls a second of startPurchases.
	rate int
	open []openCall
	// latencies has one element for each committed call.
	latencies []time.Duration
	// maxLatency is that of all calls that have ended.
	maxLatency time.Duration
	// onEnd, if set, receives each call that has ended.
	onEnd func(*call)
}

type openCall struct {
	*call
	startTime time.Duration
}

func (f *fixture) newLoad() *load {
	l := &load{f: f}
	l.pollCalls()
	return l
}

// startOpenLoop starts one call per interval.
func (f *fixture) startOpenLoop(interval time.Duration, startCall func() *call) *load {
	l := f.newLoad()
	l.addArrivals(func() time.Duration { return interval }, startCall)
	return l
}

// startClosedLoop keeps concurrency calls running.
func (f *fixture) startClosedLoop(concurrency int, startCall func() *call) *load {
	l := f.newLoad()
	l.onEnd = func(*call) { l.addCall(startCall()) }
	for range concurrency {
		l.addCall(startCall())
	}
	return l
}

func (l *load) addArrivals(getInterval func() time.Duration, startCall func() *call) {
	if !l.isStopped {
		l.addCall(startCall())
		l.f.ScheduleAction(getInterval(), func() { l.addArrivals(getInterval, startCall) })
	}
}

func (l *load) addCall(c *call) { l.open = append(l.open, openCall{c, l.f.GetTime()}) }

func (l *load) pollCalls() {
	if l.isStopped {
		return
	}
	var ended []*call
	l.open = slices.DeleteFunc(l.open, func(c openCall) bool {
		if c.IsDone {
			ended, l.maxLatency = append(ended, c.call), max(l.maxLatency, l.f.GetTime()-c.startTime)
		}
		if c.IsDone && c.Outcome.Status == kv.StatusCommitted {
			l.latencies = append(l.latencies, l.f.GetTime()-c.startTime)
		}
		return c.IsDone
	})
	for _, c := range ended {
		if l.onEnd != nil {
			l.onEnd(c)
		}
	}
	l.f.ScheduleAction(loadPollInterval, l.pollCalls)
}

func (l *load) stopCalls() { l.isStopped = true }

// measureCommits runs for duration, and returns the number and the highest latency of its commits.
func (l *load) measureCommits(duration time.Duration) (commitCount int, maxLatency time.Duration) {
	firstIndex := len(l.latencies)
	l.f.RunFor(duration)
	for _, latency := range l.latencies[firstIndex:] {
		maxLatency = max(maxLatency, latency)
	}
	return len(l.latencies) - firstIndex, maxLatency
}

// Rates of startPurchases, in purchases a second. At hotRate the reservations on its stock row overlap.
const moderateRate, hotRate = 50, 1000

// startPurchases starts cross-shard purchases of one stock row on shard 1, coordinated by shard 0.
func (f *fixture) startPurchases(shardCount keyspace.ShardID, rate int) *load {
	stock, wallet := f.createStock(1, 1_000_000), f.createWallet(shardCount-1)
	f.client.Timeout = 2 * time.Second
	l := f.startOpenLoop(time.Second/time.Duration(rate), func() *call { return newPurchase(f.NewTransactionID(0), wallet, stock).startCommit(f.client) })
	l.rate = rate
	return l
}

// requireFullGoodput requires that at least 90% of the offered purchases commit in each second.
func (f *fixture) requireFullGoodput(l *load, duration time.Duration) {
	f.t.Helper()
	for range duration / time.Second {
		commitCount, _ := l.measureCommits(time.Second)
		f.requireTrue(commitCount >= l.rate*9/10, "%d of %d purchases committed in one second", commitCount, l.rate)
	}
}
