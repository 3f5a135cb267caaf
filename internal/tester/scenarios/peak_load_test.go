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
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// peakShardCount gives each leader enough others to compare itself with.
	peakShardCount = 12
	// peakArrivalCount purchases arrive in each millisecond. For one shard that is the rate of 48 at 192,000 a second.
	peakArrivalCount = 4 * peakShardCount
	peakTimeout      = 5 * time.Second
)

// peakLoad is a cluster under a rate at which the windows and limits matter. It records no history, which would take most of the time.
type peakLoad struct {
	*simulator.Scenario
	t       *testing.T
	client  *simcluster.Client
	session *session.Session
	random  *rand.Rand
	// counters has a key for each shard.
	counters  []string
	purchases []peakPurchase
	isStopped bool
	// firstCheckedIndex is that of the first purchase which must commit.
	firstCheckedIndex int
}

type peakPurchase struct {
	arrivalTime, latency time.Duration
	outcome              kv.Outcome
}

// startPeakLoad returns a cluster with the defaults of several machines, which has carried the load for a second.
func startPeakLoad(t *testing.T) *peakLoad {
	t.Parallel()
	var cluster simcluster.Config
	cluster.ShardCount, cluster.WakeInterval, cluster.Options.MaxProposalsInFlight = peakShardCount, 2*time.Millisecond, 8
	cluster.NetworkLatency, cluster.InvariantInterval = 500*time.Microsecond, time.Second
	p := &peakLoad{Scenario: simulator.NewScenario(config{Cluster: cluster}), t: t, random: rand.New(rand.NewPCG(cluster.Seed, 0))}
	p.AwaitReadiness()
	p.client = p.Cluster.AddClient(func(process *simcluster.Client) simcluster.Handler {
		p.session = session.New(session.Config{Keyspace: p.GetSlotMap(), Sender: process, Clock: process.GetClock})
		return p.session
	})
	for shard := range keyspace.ShardID(peakShardCount) {
		p.counters = append(p.counters, p.NewKey("counter/", shard))
		p.startPurchase(kv.PutCounter(p.counters[shard], 0, 0, math.MaxInt64))
	}
	p.RunFor(300 * time.Millisecond)
	p.addArrivals()
	p.RunFor(time.Second)
	return p
}

func (p *peakLoad) addArrivals() {
	if p.isStopped {
		return
	}
	for range peakArrivalCount {
		first := p.random.IntN(peakShardCount)
		second := first + 1 + p.random.IntN(peakShardCount-2)
		p.startPurchase(kv.Add(p.counters[first], 1), kv.Add(p.counters[second%peakShardCount], 1), kv.Add(p.counters[(second+1)%peakShardCount], 1))
	}
	p.ScheduleAction(time.Millisecond, p.addArrivals)
}

func (p *peakLoad) startPurchase(operations ...kv.Operation) {
	index := len(p.purchases)
	p.purchases = append(p.purchases, peakPurchase{arrivalTime: p.GetTime()})
	p.session.Commit(session.Options{Timeout: peakTimeout, Explain: true}, fmt.Sprint("t", index), operations, func(outcome kv.Outcome, _ error) {
		p.purchases[index].outcome, p.purchases[index].latency = outcome, p.GetTime()-p.purchases[index].arrivalTime
	})
	p.client.Wake()
}

// finishLoad runs the load for duration, and requires that every purchase commits.
func (p *peakLoad) finishLoad(duration time.Duration) {
	p.t.Helper()
	p.RunFor(duration)
	p.isStopped = true
	p.RunFor(peakTimeout)
	failureCounts := map[string]int{}
	for index := p.firstCheckedIndex; index < len(p.purchases); index++ {
		if outcome := &p.purchases[index].outcome; outcome.Status != kv.StatusCommitted {
			failureCounts[fmt.Sprint(outcome.Status, " ", outcome.Refusal)]++
		}
	}
	if p.t.Log(p.formatTimeline()); p.Err() != nil || len(failureCounts) > 0 {
		p.t.Errorf("error is %v and failures are %v, expected neither", p.Err(), failureCounts)
	}
}

// findSlowest returns the slowest purchase of those that arrived from startTime until endTime.
func (p *peakLoad) findSlowest(startTime, endTime time.Duration) (slowest peakPurchase) {
	first, _ := slices.BinarySearchFunc(p.purchases, startTime, func(purchase peakPurchase, target time.Duration) int { return int(purchase.arrivalTime - target) })
	for index := first; index < len(p.purchases) && p.purchases[index].arrivalTime < endTime; index++ {
		if p.purchases[index].latency > slowest.latency {
			slowest = p.purchases[index]
		}
	}
	return slowest
}

// expectLatency limits the latency of the purchases that arrived from startTime.
func (p *peakLoad) expectLatency(startTime, limit time.Duration) {
	p.t.Helper()
	if slowest := p.findSlowest(startTime, p.GetTime()); slowest.latency == 0 || slowest.latency > limit {
		p.t.Errorf("the purchase of %v took %v, expected at most %v from %v", slowest.arrivalTime, slowest.latency, limit, startTime)
	}
}

// formatTimeline describes the slowest purchase of each 200 ms.
func (p *peakLoad) formatTimeline() string {
	var text strings.Builder
	for startTime := time.Duration(0); startTime < p.GetTime(); startTime += 100 * time.Millisecond {
		if slowest := p.findSlowest(startTime, startTime+100*time.Millisecond); slowest.latency > 0 {
			stages := slowest.outcome.Explanation
			fmt.Fprintf(&text, "\n%v: %d ms, of which client %d, admission %d, lock %d, vote %d; %v", startTime, slowest.latency.Milliseconds(),
				stages.Client.Milliseconds(), stages.Admission.Milliseconds(), stages.Lock.Milliseconds(), stages.Vote.Milliseconds(), slowest.outcome.Status)
		}
	}
	return text.String()
}
