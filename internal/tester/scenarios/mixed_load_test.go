package scenarios

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// mixedLoad is a set of Poisson streams, in calls per second, on 40 stock rows with Zipf popularity.
type mixedLoad struct {
	seatCount                                            int64
	buyerRate, restockRate, readRate, interactiveBuyRate float64
}

const mixedShardCount = 8

// hotRows draws the keys of a mixedLoad.
type hotRows struct {
	random                 *rand.Rand
	zipf                   *rand.Zipf
	stock, routes, wallets []string
}

func newHotRows(f *fixture, seatCount int64) *hotRows {
	h := &hotRows{random: rand.New(rand.NewPCG(1, 1))}
	h.zipf = rand.NewZipf(h.random, 1.01, 1, 39)
	for index := range 40 {
		h.stock = append(h.stock, f.createStock(h.drawShard(), seatCount))
		h.wallets = append(h.wallets, f.createWallet(h.drawShard()))
		if index%4 == 0 {
			h.routes = append(h.routes, f.createCounter("route", h.drawShard(), 0))
		}
	}
	return h
}

func (h *hotRows) drawShard() keyspace.ShardID {
	return keyspace.ShardID(h.random.IntN(mixedShardCount))
}

// drawLegs returns one or two stock rows, and the route counter of the first.
func (h *hotRows) drawLegs() (legs []string, route string) {
	first, second := h.zipf.Uint64(), h.zipf.Uint64()
	if legs = []string{h.stock[first]}; second != first && h.random.IntN(2) == 0 {
		legs = append(legs, h.stock[second])
	}
	return legs, h.routes[first/4]
}

func (h *hotRows) drawPurchase(f *fixture) *purchase {
	legs, route := h.drawLegs()
	p := newPurchase(f.NewTransactionID(h.drawShard()), h.wallets[h.random.IntN(len(h.wallets))], legs...)
	p.operations = append(p.operations, kv.Add(route, 1))
	return p
}

func (h *hotRows) startRestock(f *fixture) *call {
	legs, _ := h.drawLegs()
	var operations []kv.Operation
	for _, key := range legs {
		operations = append(operations, kv.Add(key, 1))
	}
	f.client.Inflow = history.Assets{Seats: int64(len(legs))}
	defer func() { f.client.Inflow = history.Assets{} }()
	return f.client.Commit(f.NewTransactionID(h.drawShard()), operations...)
}

// A wait on one hot row holds other hot rows, so waits that are short by themselves can form a
// queue that grows without bound. One commit takes about 20 ms here.
func TestMixedLoadOnHotRowsFormsNoConvoy(t *testing.T) {
	const duration, timeout = 6 * time.Second, 2 * time.Second
	for name, mix := range map[string]mixedLoad{
		"sold out with restocks": {seatCount: 100, buyerRate: 1500, restockRate: 700},
		"exact reads":            {seatCount: 1 << 30, buyerRate: 1500, readRate: 100},
		"interactive buyers":     {seatCount: 1 << 30, buyerRate: 1500, interactiveBuyRate: 60},
		"all":                    {seatCount: 100, buyerRate: 1500, restockRate: 700, readRate: 50, interactiveBuyRate: 60},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConfig(mixedShardCount)
			c.Cluster.NetworkLatency, c.Cluster.SyncLatency, c.Cluster.MaxStepDelay = 1200*time.Microsecond, time.Millisecond, time.Millisecond
			runOnce(t, c, func(f *fixture) {
				h := newHotRows(f, mix.seatCount)
				f.client.Timeout = timeout
				l, callCount, unansweredCount := f.newLoad(), 0, 0
				l.onEnd = func(c *call) {
					if callCount++; c.Err != nil || c.Rows == nil && !c.Outcome.Status.IsFinal() || c.Outcome.Status == kv.StatusRefused {
						unansweredCount++
					}
				}
				addStream := func(rate float64, startCall func() *call) {
					if rate > 0 {
						l.addArrivals(func() time.Duration { return time.Duration(h.random.ExpFloat64() / rate * float64(time.Second)) }, startCall)
					}
				}
				addStream(mix.buyerRate, func() *call { return h.drawPurchase(f).startCommit(f.client) })
				addStream(mix.restockRate, func() *call { return h.startRestock(f) })
				addStream(mix.interactiveBuyRate, func() *call { return h.drawPurchase(f).startInteractive(f.client, 0, false) })
				addStream(mix.readRate, func() *call {
					legs, route := h.drawLegs()
					return f.client.Read(append(legs, route)...)
				})
				f.RunFor(duration)
				l.stopCalls()
				slices.Sort(l.latencies)
				t.Logf("commit latency: p10 %v, p50 %v, p99 %v", l.latencies[len(l.latencies)/10], l.latencies[len(l.latencies)/2], l.latencies[len(l.latencies)*99/100])
				f.requireTrue(unansweredCount == 0, "%d of %d calls timed out", unansweredCount, callCount)
			})
		})
	}
}

// The first rewrite of a hot row starts at once, unless its leader has seen that other shards stop transactions.
func TestLoneRewriteJoinsAGroupAfterABlockedVote(t *testing.T) {
	for name, hasBlockedVote := range map[string]bool{"quiet cluster": false, "blocked vote": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(2), func(f *fixture) {
				stock, wallet, row := f.createStock(0, 1_000_000), f.createWallet(1), f.NewKey("row/", 1)
				l := f.startClosedLoop(8, func() *call { return newPurchase(f.NewTransactionID(1), wallet, stock).startCommit(f.client) })
				f.RunFor(time.Second)
				if hasBlockedVote {
					f.AwaitCalls(f.client.Commit(f.NewTransactionID(0), kv.Put(row, nil)), f.client.Commit(f.NewTransactionID(0), kv.Put(row, nil)))
				}
				responses := f.ObserveMessages(simcluster.MatchName("fetch-response"))
				rewrite := newPurchase(f.NewTransactionID(0), wallet, stock).startInteractive(f.AddClient(0), 0, false)
				var response wire.Response
				err := response.Decode(f.waitForMessage(responses).Payload)
				f.requireTrue(err == nil && response.Code == wire.CodeDefer == hasBlockedVote, "the first fetch has code %d and decoding error %v", response.Code, err)
				f.requireStatus(rewrite, kv.StatusCommitted)
				l.stopCalls()
			})
		})
	}
}
