package scenarios

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	// seedCount is the number of seeds of a short scenario. They vary latencies, not the script.
	seedCount, intentSeedCount = 6, 2
	// waitTimeout limits each wait for a condition, in simulated time.
	waitTimeout = 10 * time.Second

	price          = 100
	initialBalance = 1_000_000_000
)

type (
	call   = simulator.Call
	config = simulator.Config
)

// matchDecisions selects both messages from which a participant can learn of a commit.
var matchDecisions = simcluster.MatchName("decision", "early-commit")

// fixture is a ready cluster with one client.
type fixture struct {
	*simulator.Scenario
	t      *testing.T
	client *simulator.Client
	// isFinishing ends the background activity of the script.
	isFinishing bool
}

// newDefaultConfig is for a script that needs the default commit path, which has members.
func newDefaultConfig(shardCount int) config {
	return config{Cluster: simcluster.Config{ShardCount: shardCount}}
}

// newConfig is for a script that is valid on both commit paths. It selects the default one explicitly.
func newConfig(shardCount int) config {
	c := newDefaultConfig(shardCount)
	c.Transaction.CommitRounds = 2
	return c
}

// withIntents selects commit_rounds=1. Attempts that may have an intent take branches, and the others take the default path.
func withIntents(c config) config {
	c.Transaction.CommitRounds = 1
	return c
}

// runScenario runs script with seedCount seeds. If c is from newConfig, it adds intentSeedCount seeds with intents.
func runScenario(t *testing.T, c config, script func(f *fixture)) {
	if runSeeds(t, c, seedCount, script); c.Transaction.CommitRounds == 2 {
		runSeeds(t, withIntents(c), intentSeedCount, script)
	}
}

// runSeeds runs script with the options of c once for each seed, in parallel.
func runSeeds(t *testing.T, c config, count uint64, script func(f *fixture)) {
	for seed := range count {
		t.Run(fmt.Sprintf("seed %d with commit_rounds=%d", seed, cmp.Or(c.Transaction.CommitRounds, 2)), func(t *testing.T) {
			t.Parallel()
			seeded := c
			seeded.Cluster.Seed = seed
			runScript(t, seeded, script)
		})
	}
}

func newFixture(t *testing.T, c config) *fixture {
	c.History.GetAssets = getAssets
	f := &fixture{Scenario: simulator.NewScenario(c), t: t}
	if f.AwaitReadiness(); c.HasMigrations {
		f.waitUntil("all shards have the latest format", func() bool {
			return !slices.ContainsFunc(f.GetNodes(), func(node *simcluster.Node) bool { return node.GetShardFormat() < format.CurrentVersion })
		})
	}
	f.client = f.AddClient(0)
	return f
}

// runOnce runs script with the seed of c. If c is from newConfig, it repeats it with intents, except with -short.
func runOnce(t *testing.T, c config, script func(f *fixture)) {
	if runScript(t, c, script); c.Transaction.CommitRounds == 2 && !testing.Short() {
		t.Run("commit_rounds=1", func(t *testing.T) { runScript(t, withIntents(c), script) })
	}
}

func runScript(t *testing.T, c config, script func(f *fixture)) {
	f := newFixture(t, c)
	script(f)
	f.isFinishing = true
	if err := f.FinishScenario(); err != nil {
		t.Fatal(err)
	}
}

func getAssets(key string, row kv.Row) history.Assets {
	seats, money := rail.GetRowTotals(key, row)
	return history.Assets{Seats: seats, Money: money}
}

func (f *fixture) requireTrue(condition bool, format string, arguments ...any) {
	f.t.Helper()
	if err := f.Err(); err != nil {
		f.t.Fatal(err)
	}
	if !condition {
		f.t.Fatalf("at %v: %s", f.GetTime(), fmt.Sprintf(format, arguments...))
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	f.requireTrue(f.RunUntil(waitTimeout, condition), "timeout waiting until %s", description)
}

// waitForMessage runs until rule has intercepted a message, and returns the first.
func (f *fixture) waitForMessage(rule *simcluster.Rule) *simcluster.Message {
	f.t.Helper()
	f.waitUntil("a message is intercepted", func() bool { return len(rule.Messages) > 0 })
	return rule.Messages[0]
}

// requireStatus waits for c, and requires one of the expected statuses.
func (f *fixture) requireStatus(c *call, expected ...kv.Status) kv.Outcome {
	f.t.Helper()
	f.AwaitCalls(c)
	f.requireTrue(c.Err == nil && slices.Contains(expected, c.Outcome.Status), "outcome is %+v with error %v, expected %v", c.Outcome, c.Err, expected)
	return c.Outcome
}

func (f *fixture) requireCounter(key string, expected int64) {
	f.t.Helper()
	read := f.AddClient(0).Read(key)
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil && read.Rows[0].Counter == expected, "read of %s returned %+v with error %v, expected %d", key, read.Rows, read.Err, expected)
}

func (f *fixture) requireBounds(key string, lowest, highest int64) kv.Bounds {
	f.t.Helper()
	read := f.AddClient(0).GetBounds(key)
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil && read.Bounds[0].Lowest == lowest && read.Bounds[0].Highest == highest,
		"bounds of %s are %+v with error %v, expected %d to %d", key, read.Bounds, read.Err, lowest, highest)
	return read.Bounds[0]
}

// countStatus waits for calls, and returns how many ended with status.
func (f *fixture) countStatus(calls []*call, status kv.Status) (count int) {
	f.AwaitCalls(calls...)
	for _, c := range calls {
		if c.Outcome.Status == status {
			count++
		}
	}
	return count
}

// commitOperations commits operations with a new ID of the coordinator shard.
func (f *fixture) commitOperations(coordinator keyspace.ShardID, operations ...kv.Operation) {
	f.t.Helper()
	f.requireStatus(f.client.Commit(f.NewTransactionID(coordinator), operations...), kv.StatusCommitted)
}

func (f *fixture) createCounter(prefix string, shard keyspace.ShardID, value int64) (key string) {
	f.t.Helper()
	key = f.NewKey(prefix, shard)
	f.client.Inflow = getAssets(key, kv.Row{Kind: kv.RowCounter, Counter: value})
	creation := f.client.Commit(f.NewTransactionID(shard), kv.PutCounter(key, value, 0, math.MaxInt64))
	f.client.Inflow = history.Assets{}
	f.requireStatus(creation, kv.StatusCommitted)
	return key
}

func (f *fixture) createStock(shard keyspace.ShardID, seatCount int64) (key string) {
	return f.createCounter(rail.StockPrefix, shard, seatCount)
}

func (f *fixture) createWallet(shard keyspace.ShardID) (key string) {
	return f.createCounter(rail.WalletPrefix, shard, initialBalance)
}

// purchase is the order of one seat in each of some stock rows.
type purchase struct {
	id         string
	order      rail.Order
	operations []kv.Operation
}

func newPurchase(transactionID, walletKey string, stockKeys ...string) *purchase {
	p := &purchase{id: transactionID, order: rail.Order{WalletKey: walletKey, Amount: price}}
	for _, key := range stockKeys {
		p.order.Legs = append(p.order.Legs, rail.Leg{StockKey: key, SeatCount: 1})
	}
	p.operations = new(rail.Builder).BuildPurchase(p.id, &p.order, 0)
	return p
}

func (p *purchase) startCommit(client *simulator.Client) *call {
	return client.Commit(p.id, p.operations...)
}

// startInteractive reads the stock rows before it adds to them, one per round if isSequential.
func (p *purchase) startInteractive(client *simulator.Client, thinkTime time.Duration, isSequential bool) *call {
	keys := rail.AppendReadKeys(nil, p.operations, rail.ModeReadThenDelta)
	rounds := [][]string{keys}
	if isSequential {
		rounds = slices.Collect(slices.Chunk(keys, 1))
	}
	return client.Transact(p.id, simulator.Transaction{Rounds: rounds, ThinkTime: thinkTime, Decide: func([]kv.Row) []kv.Operation { return p.operations }})
}
