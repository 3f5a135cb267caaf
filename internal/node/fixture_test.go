package node_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	shardCount     = 2
	accountCount   = 64
	initialBalance = 1_000_000
	workerCount    = 8
	// conditionTimeout only ends a test that would otherwise hang.
	conditionTimeout = time.Minute
	pollInterval     = 10 * time.Millisecond
)

// smallFileTuning makes a short test recycle log segments, write checkpoints and send state transfers.
var smallFileTuning = map[string]string{
	"segment_bytes": "262144", "checkpoint_log_bytes": "32768", "retained_log_bytes": "65536", "memory_bytes": "4194304",
}

// fixture is a cluster of real processes under a load of transfers. It knows the exact balance that
// the acknowledged transfers give each account.
type fixture struct {
	*cluster.Temporary
	t      *testing.T
	ctx    context.Context
	client *client.Client

	balances    [accountCount]atomic.Int64
	commitCount atomic.Int64
	// stopLoad returns once every transfer has a final outcome.
	stopLoad func()
}

func startFixture(t *testing.T) *fixture {
	return startFixtureWithLayout(t, clusterfile.Layout{})
}

func startFixtureWithLayout(t *testing.T, layout clusterfile.Layout) *fixture {
	t.Parallel()
	layout.ShardCount, layout.Tuning = shardCount, smallFileTuning
	return startFixtureOnCluster(t, clustertest.StartLayout(t, layout))
}

func startFixtureOnCluster(t *testing.T, started *cluster.Temporary) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*conditionTimeout)
	t.Cleanup(cancel)
	f := &fixture{Temporary: started, t: t, ctx: ctx}
	var err error
	f.client, err = client.Open(f.GetConfig().Path, client.Config{})
	f.requireSuccess(err)
	t.Cleanup(f.client.Close)
	var operations []kv.Operation
	for account := range accountCount {
		f.balances[account].Store(initialBalance)
		operations = append(operations, kv.PutCounter(formatAccountKey(account), initialBalance, 0, math.MaxInt64))
	}
	f.requireSuccess(f.commitUntilFinal("create", operations...))
	f.startLoad()
	f.waitForCommits()
	return f
}

func formatAccountKey(account int) string { return fmt.Sprintf("account/%d", account) }

func formatAccountKeys() []string {
	keys := make([]string, accountCount)
	for account := range keys {
		keys[account] = formatAccountKey(account)
	}
	return keys
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) commitUntilFinal(transactionID string, operations ...kv.Operation) error {
	for f.ctx.Err() == nil {
		outcome, _ := f.client.Commit(f.ctx, transactionID, operations...) // outcome.Status reports the error.
		switch {
		case outcome.Status == kv.StatusCommitted:
			return nil
		case outcome.Status.IsFinal():
			return fmt.Errorf("transaction %s is %v, expected committed", transactionID, outcome.Status)
		}
		time.Sleep(pollInterval)
	}
	return fmt.Errorf("transaction %s: %w", transactionID, f.ctx.Err())
}

func (f *fixture) startLoad() {
	var isStopping atomic.Bool
	var workers sync.WaitGroup
	f.stopLoad = func() {
		isStopping.Store(true)
		workers.Wait()
	}
	f.t.Cleanup(f.stopLoad)
	// A second load must not repeat a transaction ID.
	firstSequence := f.commitCount.Load()
	for worker := range workerCount {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			for sequence := firstSequence; !isStopping.Load(); sequence++ {
				if err := f.commitTransfer(fmt.Sprintf("%d-%d", worker, sequence), random); err != nil {
					if !errors.Is(err, context.Canceled) { // The test has already failed otherwise.
						f.t.Error(err)
					}
					return
				}
			}
		})
	}
}

func (f *fixture) commitTransfer(transactionID string, random *rand.Rand) error {
	from, amount := random.IntN(accountCount), 1+random.Int64N(9)
	to := (from + 1 + random.IntN(accountCount-1)) % accountCount
	err := f.commitUntilFinal(transactionID, kv.Add(formatAccountKey(from), -amount), kv.Add(formatAccountKey(to), amount))
	if err == nil {
		f.balances[from].Add(-amount)
		f.balances[to].Add(amount)
		f.commitCount.Add(1)
	}
	return err
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			for _, node := range f.GetConfig().GetAllNodes() {
				f.t.Log(f.DescribeExit(node))
			}
			f.t.Fatalf("timed out after %v waiting until %s", conditionTimeout, description)
		}
	}
}

func (f *fixture) waitForCommits() {
	f.t.Helper()
	target := f.commitCount.Load() + 300
	f.waitUntil("transfers commit", func() bool { return f.commitCount.Load() >= target })
}

func (f *fixture) waitForStatus(node wire.Address, description string, condition func(admin.Status) bool) (status admin.Status) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("node %v %s", node, description), func() bool {
		var err error
		status, err = f.GetStatus(f.ctx, node)
		return err == nil && condition(status)
	})
	return status
}

func (f *fixture) waitUntilReady(node wire.Address) admin.Status {
	f.t.Helper()
	return f.waitForStatus(node, "is ready", func(status admin.Status) bool { return status.IsReady })
}

// findLeader returns the leader of shard 0.
func (f *fixture) findLeader() wire.Address {
	f.t.Helper()
	status := f.waitForStatus(0, "knows a leader", func(status admin.Status) bool { return status.Leader != wire.NoLeader })
	return wire.GetNodeAddress(0, status.Leader)
}

func (f *fixture) getDataDirectory(node wire.Address) string {
	return f.GetConfig().Nodes[node].DataDirectory
}

// verifyBalances checks that the cluster still commits, that it kept exactly the acknowledged transfers, and
// that the replicas of each shard agree.
func (f *fixture) verifyBalances() {
	f.t.Helper()
	f.requireSuccess(f.WaitUntilServing(f.ctx, f.GetConfig().GetAllNodes()...))
	f.waitForCommits()
	f.stopLoad()
	var result client.ReadResult
	f.waitUntil("the accounts are readable", func() bool {
		var err error
		result, err = f.client.Read(f.ctx, formatAccountKeys()...)
		return err == nil
	})
	for account, row := range result.Rows {
		if expected := f.balances[account].Load(); row.Counter != expected {
			f.t.Errorf("account %d has balance %d, expected %d", account, row.Counter, expected)
		}
	}
	for shard := range keyspace.ShardID(shardCount) {
		f.waitUntil(fmt.Sprintf("the replicas of shard %d agree", shard), func() bool { return f.hasEqualDigests(shard) })
	}
}

func (f *fixture) hasEqualDigests(shard keyspace.ShardID) bool {
	digests := map[admin.Digest]bool{}
	for replica := range keyspace.ReplicaCount {
		digest, err := f.GetClient(wire.GetNodeAddress(shard, replica)).GetDigest(f.ctx)
		if err != nil || digest.RowCount == 0 {
			return false
		}
		digests[digest] = true
	}
	return len(digests) == 1
}
