package scenarios

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/transact"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

const (
	surgeShardCount                    = 6
	surgeTrainCount, surgeRowsPerTrain = 40, 10
	surgeRouteCount                    = 12
	surgeTimeout                       = 3 * time.Second
)

// surgeLoad runs streams of calls on hot stock rows and their route counters. It records no history, which would take most of the time.
type surgeLoad struct {
	*simulator.Scenario
	client        *simcluster.Client
	session       *session.Session
	random        *rand.Rand
	trains, rows  *rand.Zipf
	stock, routes []string
	streams       []*surgeStream
}

// surgeStream has the calls that have arrived.
type surgeStream struct {
	name  string
	calls []surgeCall
}

type surgeCall struct {
	arrivalTime, latency time.Duration
	hasSucceeded         bool
}

func newSurgeLoad() *surgeLoad {
	var cluster simcluster.Config
	cluster.ShardCount, cluster.WakeInterval = surgeShardCount, 2*time.Millisecond
	cluster.NetworkLatency, cluster.SyncLatency, cluster.InvariantInterval = 500*time.Microsecond, 2*time.Millisecond, time.Second
	s := &surgeLoad{Scenario: simulator.NewScenario(config{Cluster: cluster}), random: rand.New(rand.NewPCG(1, 0))}
	s.trains, s.rows = rand.NewZipf(s.random, 1.01, 1, surgeTrainCount-1), rand.NewZipf(s.random, 1.01, 1, surgeRowsPerTrain-1)
	s.AwaitReadiness()
	s.client = s.Cluster.AddClient(func(process *simcluster.Client) simcluster.Handler {
		s.session = session.New(session.Config{Keyspace: s.GetSlotMap(), Sender: process, Clock: process.GetClock})
		return s.session
	})
	for index := range surgeTrainCount*surgeRowsPerTrain + surgeRouteCount {
		key := s.NewKey("counter/", s.drawShard())
		if index < surgeRouteCount {
			s.routes = append(s.routes, key)
		} else {
			s.stock = append(s.stock, key)
		}
		s.commitOperations([]kv.Operation{kv.PutCounter(key, 0, 0, math.MaxInt64)}, func(bool) {})
	}
	s.client.Wake()
	s.RunFor(300 * time.Millisecond)
	return s
}

func (s *surgeLoad) drawShard() keyspace.ShardID {
	return keyspace.ShardID(s.random.IntN(surgeShardCount))
}

func (s *surgeLoad) newTransactionID() string { return s.NewTransactionID(s.drawShard()) }

// drawLegs returns stock rows of distinct trains, followed by the route of the first.
func (s *surgeLoad) drawLegs(legCount int) (keys []string) {
	var trains []uint64
	for len(trains) < legCount {
		if train := s.trains.Uint64(); !slices.Contains(trains, train) {
			trains, keys = append(trains, train), append(keys, s.stock[train*surgeRowsPerTrain+s.rows.Uint64()])
		}
	}
	return append(keys, s.routes[trains[0]%surgeRouteCount])
}

func listAdditions(keys []string) (operations []kv.Operation) {
	for _, key := range keys {
		operations = append(operations, kv.Add(key, 1))
	}
	return operations
}

func (s *surgeLoad) commitOperations(operations []kv.Operation, done func(hasSucceeded bool)) {
	s.session.Commit(session.Options{Timeout: surgeTimeout}, s.newTransactionID(), operations, func(outcome kv.Outcome, _ error) { done(outcome.Status == kv.StatusCommitted) })
}

func (s *surgeLoad) startJourney(done func(bool)) {
	s.commitOperations(listAdditions(s.drawLegs(simcluster.DrawOne(s.random, 1, 2, 4))), done)
}

func (s *surgeLoad) startPurchase(done func(bool)) {
	s.commitOperations(listAdditions(s.drawLegs(1+s.random.IntN(2))), done)
}

// startBystander adds to a route, and to no hot stock row.
func (s *surgeLoad) startBystander(done func(bool)) {
	s.commitOperations([]kv.Operation{kv.Add(s.routes[s.random.IntN(surgeRouteCount)], 1)}, done)
}

func (s *surgeLoad) startExactRead(done func(bool)) {
	keys := []string{s.routes[s.random.IntN(surgeRouteCount)], s.NewKey("wallet/", s.drawShard())}
	if s.random.IntN(30) == 0 {
		keys = s.drawLegs(1)
	}
	s.session.Read(session.Options{Timeout: surgeTimeout}, keys, func(_ transact.ReadResult, err error) { done(err == nil) })
}

func (s *surgeLoad) startCheckedPurchase(done func(bool)) {
	keys := s.drawLegs(2 + s.random.IntN(2))
	s.session.Transact(session.Options{Timeout: surgeTimeout}, s.newTransactionID(), transact.Call{
		Run: func(attempt *transact.Attempt) {
			attempt.Fetch(keys[:len(keys)-1], func(_ []kv.Row, err error) {
				attempt.Write(listAdditions(keys)...)
				attempt.Finish(err)
			})
		},
		Done: func(outcome kv.Outcome, _ error) { done(outcome.Status == kv.StatusCommitted) },
	})
}

// addStream starts rate calls a second, from now for duration.
func (s *surgeLoad) addStream(name string, rate float64, duration time.Duration, startCall func(done func(hasSucceeded bool))) *surgeStream {
	stream, endTime, dueCount := &surgeStream{name: name}, s.GetTime()+duration, 0.0
	s.streams = append(s.streams, stream)
	var addArrivals func()
	addArrivals = func() {
		for dueCount += rate * time.Millisecond.Seconds(); dueCount >= 1; dueCount-- {
			index := len(stream.calls)
			stream.calls = append(stream.calls, surgeCall{arrivalTime: s.GetTime()})
			startCall(func(hasSucceeded bool) {
				stream.calls[index].latency, stream.calls[index].hasSucceeded = s.GetTime()-stream.calls[index].arrivalTime, hasSucceeded
			})
		}
		if s.client.Wake(); s.GetTime() < endTime {
			s.ScheduleAction(time.Millisecond, addArrivals)
		}
	}
	addArrivals()
	return stream
}

// measureCalls returns the number of failures and the 99th percentile of the calls that arrived from startTime until endTime.
func (stream *surgeStream) measureCalls(startTime, endTime time.Duration) (failureCount int, latency time.Duration) {
	latencies := []time.Duration{0}
	for _, call := range stream.calls {
		if call.arrivalTime >= startTime && call.arrivalTime < endTime {
			if latencies = append(latencies, call.latency); !call.hasSucceeded {
				failureCount++
			}
		}
	}
	slices.Sort(latencies)
	return failureCount, latencies[len(latencies)*99/100]
}

func (s *surgeLoad) formatTimeline(startTime, duration time.Duration) string {
	var text strings.Builder
	for _, stream := range s.streams {
		fmt.Fprintf(&text, "\n%-10s", stream.name)
		for offset := time.Duration(0); offset < duration; offset += time.Second {
			failureCount, latency := stream.measureCalls(startTime+offset, startTime+offset+time.Second)
			fmt.Fprintf(&text, " %5d/%-4d", failureCount, latency.Milliseconds())
		}
	}
	return text.String()
}

// The simulator has no CPU time, so slow messages stand for the busy nodes of a surge. A read's pause then outlasts the interval of its group.
func TestSurgeBesideReadsOfHotRowsRefusesNoPurchase(t *testing.T) {
	const surgeStart, surgeDuration, duration = 500 * time.Millisecond, 3500 * time.Millisecond, 7 * time.Second
	const recoveryTime, normalLatency = 2 * time.Second, 100 * time.Millisecond
	t.Parallel()
	s := newSurgeLoad()
	startTime := s.GetTime()
	purchases := []*surgeStream{s.addStream("bystanders", 2000, duration, s.startBystander), s.addStream("journeys", 6000, duration, s.startJourney)}
	reads := []*surgeStream{s.addStream("exact reads", 2000, duration, s.startExactRead), s.addStream("checked", 20, duration, s.startCheckedPurchase)}
	s.RunFor(surgeStart)
	purchases = append(purchases, s.addStream("surge", 24000, surgeDuration, s.startPurchase))
	slowMessages := s.DelayMessages(17 * time.Millisecond)
	s.RunFor(surgeDuration)
	slowMessages.Remove()
	normalStart := s.GetTime() + recoveryTime
	if s.RunFor(duration); s.Err() != nil {
		t.Fatal(s.Err())
	}
	t.Log("failures/p99 in ms of each second:", s.formatTimeline(startTime, duration))
	for _, stream := range purchases {
		if failureCount, _ := stream.measureCalls(startTime, s.GetTime()); failureCount > 0 {
			t.Errorf("%d %s failed, expected none", failureCount, stream.name)
		}
		if _, latency := stream.measureCalls(normalStart, s.GetTime()); latency > normalLatency {
			t.Errorf("the p99 of %s is %v from %v after the surge, expected at most %v", stream.name, latency, recoveryTime, normalLatency)
		}
	}
	for _, stream := range reads {
		if failureCount, _ := stream.measureCalls(startTime+surgeStart+surgeDuration, s.GetTime()); failureCount > 0 {
			t.Errorf("%d %s failed after the surge, expected none", failureCount, stream.name)
		}
	}
}
