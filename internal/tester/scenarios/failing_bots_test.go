package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// botSale is a sale in which transactions that must fail ask for far more seats than its rows have.
type botSale struct {
	shardCount, rowCount int
	networkLatency       time.Duration
	// botsPerCommit arrive in the time of one undisturbed commit. Each asks for up to maxBotSeatCount seats of a row.
	botsPerCommit              int
	seatCount, maxBotSeatCount int64
}

// botFixture has the rows of a botSale.
type botFixture struct {
	*fixture
	botSale
	random *rand.Rand
	stock  []string
	// These have one counter on each shard. An exhausted one is at both of its bounds.
	wallets, exhausted []string
}

func newBotFixture(base *fixture, sale botSale) *botFixture {
	f := &botFixture{fixture: base, botSale: sale, random: rand.New(rand.NewPCG(1, 1))}
	for index := range sale.rowCount {
		f.stock = append(f.stock, f.createCounter("seats/", keyspace.ShardID(index%sale.shardCount), sale.seatCount))
	}
	for shard := range keyspace.ShardID(sale.shardCount) {
		f.wallets, f.exhausted = append(f.wallets, f.createCounter("money/", shard, initialBalance)), append(f.exhausted, f.NewKey("exhausted/", shard))
		f.commitOperations(shard, kv.PutCounter(f.exhausted[shard], 0, 0, 0))
	}
	return f
}

func (f *botFixture) drawKey(keys []string) string { return keys[f.random.IntN(len(keys))] }

func (f *botFixture) drawTransactionID() string {
	return f.NewTransactionID(keyspace.ShardID(f.random.IntN(f.shardCount)))
}

// drawLegs returns additions that take seats from up to three rows.
func (f *botFixture) drawLegs(maxSeatCount int64) (additions []kv.Operation) {
	for _, index := range f.random.Perm(f.rowCount)[:min(1+f.random.IntN(3), f.rowCount)] {
		additions = append(additions, kv.Add(f.stock[index], -1-f.random.Int64N(maxSeatCount)))
	}
	return additions
}

func (f *botFixture) startPoissonLoad(meanInterval time.Duration, startCall func() *call) *load {
	l := f.newLoad()
	l.addArrivals(func() time.Duration { return time.Duration(f.random.ExpFloat64() * float64(meanInterval)) }, startCall)
	return l
}

// botCause starts a bot that asks for operations, and fails for another reason.
type botCause func(f *botFixture, operations []kv.Operation) *call

func failByOperation(drawOperation func(f *botFixture) kv.Operation) botCause {
	return func(f *botFixture, operations []kv.Operation) *call {
		return f.client.Commit(f.drawTransactionID(), append(operations, drawOperation(f))...)
	}
}

var botCauses = map[string]botCause{
	"empty wallet or sold-out leg": failByOperation(func(f *botFixture) kv.Operation { return kv.Add(f.drawKey(f.exhausted), -1) }),
	"rider limit":                  failByOperation(func(f *botFixture) kv.Operation { return kv.AddOrCreate(f.drawKey(f.exhausted), 1, 0, 4) }),
	"failed check":                 failByOperation(func(f *botFixture) kv.Operation { return kv.CheckExists("account/" + f.drawTransactionID()) }),
	"impossible quantity":          failByOperation(func(f *botFixture) kv.Operation { return kv.Add(f.drawKey(f.stock), -1-f.seatCount) }),
	"stale version of a leg": func(f *botFixture, operations []kv.Operation) *call {
		return f.client.Commit(f.drawTransactionID(), slices.Insert(operations, 0, kv.CheckVersion(operations[0].Key, kv.Version{Timestamp: 1 << 40}))...)
	},
	"check of a leg and empty wallet": func(f *botFixture, operations []kv.Operation) *call {
		return f.client.Commit(f.drawTransactionID(), append(operations, kv.CheckExists(operations[0].Key), kv.Add(f.drawKey(f.exhausted), -1))...)
	},
}

// runSale requires that every buyer commits and every bot is rejected. It returns the sorted latencies of the buyers.
func (f *botFixture) runSale(commitTime time.Duration, drawPayment func() kv.Operation, startBot botCause) []time.Duration {
	const buyerCount, buyersPerCommit = 40, 2
	var bots, buyers []*call
	f.client.Timeout = 100 * commitTime
	botLoad := f.startPoissonLoad(commitTime/time.Duration(f.botsPerCommit), func() *call {
		bots = append(bots, startBot(f, append(f.drawLegs(f.maxBotSeatCount), drawPayment())))
		return bots[len(bots)-1]
	})
	buyerLoad := f.newLoad()
	for f.RunFor(4 * commitTime); len(buyers) < buyerCount; f.RunFor(commitTime / buyersPerCommit) {
		buyers = append(buyers, f.client.Commit(f.drawTransactionID(), append(f.drawLegs(1), drawPayment())...))
		buyerLoad.addCall(buyers[len(buyers)-1])
	}
	f.RunFor(4 * commitTime)
	botLoad.stopCalls()
	committedCount, rejectedCount := f.countStatus(buyers, kv.StatusCommitted), f.countStatus(bots, kv.StatusRejected)
	f.requireTrue(committedCount == len(buyers) && rejectedCount == len(bots),
		"%d of %d buyers committed, and %d of %d bots were rejected", committedCount, len(buyers), rejectedCount, len(bots))
	f.RunFor(loadPollInterval)
	buyerLoad.stopCalls()
	return slices.Sorted(slices.Values(buyerLoad.latencies))
}

func TestFailingTransactionsStarveNoBuyer(t *testing.T) {
	sales := []botSale{
		{shardCount: 8, rowCount: 4, networkLatency: time.Millisecond, botsPerCommit: 60, seatCount: 50, maxBotSeatCount: 10},
		{shardCount: 6, rowCount: 1, networkLatency: 200 * time.Microsecond, botsPerCommit: 30, seatCount: 50, maxBotSeatCount: 50},
		{shardCount: 3, rowCount: 10, networkLatency: 10 * time.Millisecond, botsPerCommit: 60, seatCount: 20, maxBotSeatCount: 10},
	}
	for causeName, startBot := range botCauses {
		for _, sale := range sales {
			for _, kind := range []string{"purchase", "hold"} {
				t.Run(fmt.Sprintf("%s/%d rows/%s", causeName, sale.rowCount, kind), func(t *testing.T) {
					t.Parallel()
					c := newConfig(sale.shardCount)
					c.Cluster.NetworkLatency, c.Cluster.SyncLatency = sale.networkLatency, time.Millisecond
					// Two rounds take eight messages and two syncs, of 1.25 times the typical latency on average.
					commitTime := (8*c.Cluster.NetworkLatency + 2*c.Cluster.SyncLatency) * 5 / 4
					runOnce(t, c, func(base *fixture) {
						f := newBotFixture(base, sale)
						latencies := f.runSale(commitTime, func() kv.Operation {
							if kind == "hold" {
								return kv.Hold(200 * commitTime)
							}
							return kv.Add(f.drawKey(f.wallets), -price)
						}, startBot)
						slowest := latencies[len(latencies)-1]
						f.requireTrue(slowest <= 4*commitTime, "the slowest buyer took %v, expected at most 4 commit times of %v", slowest, commitTime)
					})
				})
			}
		}
	}
}

// The bots read the rows before they add to them. Those that can pay take turns, at a fraction of the rate at which they arrive.
func TestInteractiveTransactionsStarveNoBuyer(t *testing.T) {
	for name, isFailing := range map[string]bool{"empty wallets": true, "paying": false} {
		for optionsName, c := range map[string]config{"one round": withIntents(newConfig(6)), "default options": newDefaultConfig(6)} {
			for _, rowCount := range []int{1, 4} {
				t.Run(fmt.Sprintf("%s/%d rows/%s", name, rowCount, optionsName), func(t *testing.T) { runInteractiveBots(t, c, rowCount, isFailing) })
			}
		}
	}
}

// With these seeds, a lease of the bots' client expires just before its queued fetches are due to move to a later group.
func TestExpiredLeaseDoesNotProlongTheWaitOfBuyers(t *testing.T) {
	for seed, c := range map[uint64]config{1: withIntents(newConfig(6)), 21: withIntents(newConfig(6)), 3: newDefaultConfig(6), 23: newDefaultConfig(6)} {
		c.Cluster.Seed = seed
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runInteractiveBots(t, c, 4, false) })
	}
}

func runInteractiveBots(t *testing.T, config config, rowCount int, isFailing bool) {
	t.Parallel()
	const commitTime = 12 * time.Millisecond
	maxLatency := 50 * commitTime
	if isFailing {
		maxLatency = 12 * commitTime
	}
	config.Cluster.NetworkLatency, config.Cluster.SyncLatency = time.Millisecond, time.Millisecond
	runOnce(t, config, func(base *fixture) {
		f := newBotFixture(base, botSale{shardCount: 6, rowCount: rowCount, seatCount: 1 << 20})
		botClient, botWallets := f.AddClient(0), f.wallets
		if botClient.Timeout = 2 * time.Second; isFailing {
			botWallets = f.exhausted
		}
		bots := f.startPoissonLoad(time.Millisecond, func() *call {
			operations := f.drawLegs(1)
			var keys []string
			for _, leg := range operations {
				keys = append(keys, leg.Key)
			}
			operations = append(operations, kv.Add(f.drawKey(botWallets), -1))
			return botClient.Transact(f.drawTransactionID(), simulator.Transaction{Rounds: [][]string{keys}, Decide: func([]kv.Row) []kv.Operation { return operations }})
		})
		unrejectedCount := 0
		bots.onEnd = func(bot *call) {
			if bot.Outcome.Status != kv.StatusRejected {
				unrejectedCount++
			}
		}
		f.RunFor(time.Second)
		buyers := f.startPoissonLoad(commitTime, func() *call {
			return f.client.Commit(f.drawTransactionID(), append(f.drawLegs(1), kv.Add(f.drawKey(f.wallets), -1))...)
		})
		f.RunFor(2 * time.Second)
		bots.stopCalls()
		buyers.stopCalls()
		f.requireTrue(len(buyers.latencies) >= 100 && buyers.maxLatency <= maxLatency,
			"%d buyers committed, and the slowest took %v, expected at least 100 and at most %v", len(buyers.latencies), buyers.maxLatency, maxLatency)
		f.requireTrue(!isFailing || unrejectedCount == 0 && bots.maxLatency <= 50*commitTime,
			"%d bots ended without a rejection, and the slowest took %v, expected 0 and at most %v", unrejectedCount, bots.maxLatency, 50*commitTime)
		f.requireTrue(isFailing || len(bots.latencies) >= 100, "%d interactive transactions committed, expected at least 100", len(bots.latencies))
	})
}
