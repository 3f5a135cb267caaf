package scenarios

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

const loadPollInterval = 500 * time.Microsecond

// load runs calls in the background until stop.
type load struct {
	f         *fixture
	isStopped bool
	open      []openCall
	// latencies has one element for each committed call.
	latencies []time.Duration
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
		l.f.Schedule(getInterval(), func() { l.addArrivals(getInterval, startCall) })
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
			ended = append(ended, c.call)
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
	l.f.Schedule(loadPollInterval, l.pollCalls)
}

func (l *load) stop() { l.isStopped = true }

// measureCommits runs for duration, and returns the number and the highest latency of its commits.
func (l *load) measureCommits(duration time.Duration) (commitCount int, maxLatency time.Duration) {
	firstIndex := len(l.latencies)
	l.f.RunFor(duration)
	for _, latency := range l.latencies[firstIndex:] {
		maxLatency = max(maxLatency, latency)
	}
	return len(l.latencies) - firstIndex, maxLatency
}
