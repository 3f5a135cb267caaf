package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// One booking reads and writes six rows, each of which always has other transactions in progress.
func TestCase07GroupBookingIsNotStarved(t *testing.T) {
	const shardCount, maxAttemptCount = 6, 5
	singleBuyers := map[string]func(f *fixture, shard keyspace.ShardID, wallet, stock string) *call{
		"readers": func(f *fixture, shard keyspace.ShardID, wallet, stock string) *call {
			return newPurchase(f.NewTransactionID(shard), wallet, stock).startInteractive(f.client, time.Millisecond, false)
		},
		// With another coordinator, their reservations overlap.
		"additions": func(f *fixture, shard keyspace.ShardID, wallet, stock string) *call {
			return newPurchase(f.NewTransactionID((shard+1)%shardCount), wallet, stock).startCommit(f.client)
		},
	}
	for name, startSingle := range singleBuyers {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(shardCount), func(f *fixture) {
				var stockKeys []string
				var loads []*load
				for shard := range keyspace.ShardID(shardCount) {
					stock, wallet := f.createStock(shard, 1_000_000), f.createWallet(shard)
					stockKeys = append(stockKeys, stock)
					loads = append(loads, f.startClosedLoop(8, func() *call { return startSingle(f, shard, wallet, stock) }))
				}
				wallet, groupClient := f.createWallet(0), f.AddClient(0)
				f.RunFor(50 * time.Millisecond)
				groupClient.Timeout = 500 * time.Millisecond
				outcome := f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, stockKeys...).startInteractive(groupClient, time.Millisecond, false), kv.StatusCommitted)
				f.requireTrue(outcome.AttemptCount <= maxAttemptCount, "the booking took %d attempts, the limit is %d", outcome.AttemptCount, maxAttemptCount)
				for _, l := range loads {
					commitCount, _ := l.measureCommits(20 * time.Millisecond)
					f.requireTrue(commitCount > 0, "the single buyers of one row have stopped")
					l.stopCalls()
				}
			})
		})
	}
}

// 500 buyers lock row A and then row B, and 500 lock B and then A. All commit within the default timeout.
func TestCase08OppositeLockOrder(t *testing.T) {
	const buyerCount = 1000
	// In adaptive mode the rows start as optimistic, and switch under this load.
	for _, mode := range []txn.ConcurrencyMode{txn.ConcurrencyLocking, txn.ConcurrencyAdaptive} {
		t.Run(string(mode), func(t *testing.T) {
			c := newConfig(3)
			c.Transaction.Concurrency = mode
			runScenario(t, c, func(f *fixture) {
				rows, wallet := []string{f.createStock(0, buyerCount), f.createStock(1, buyerCount)}, f.createWallet(2)
				f.requireTrue(simulator.GetEngineStatus(f.FindLeader(0)).HotKeyCount == 0, "a row is hot before the first buyer")
				var calls []*call
				for index := range buyerCount {
					sale := newPurchase(f.NewTransactionID(keyspace.ShardID(index%3)), wallet, rows[index%2], rows[1-index%2])
					calls = append(calls, sale.startInteractive(f.client, 0, true))
					f.RunFor(10 * time.Microsecond)
				}
				f.waitUntil("a row is in lock-queue mode", func() bool { return simulator.GetEngineStatus(f.FindLeader(0)).HotKeyCount > 0 })
				committedCount := f.countStatus(calls, kv.StatusCommitted)
				f.requireTrue(committedCount == buyerCount, "%d of %d buyers committed", committedCount, buyerCount)
				f.requireCounter(rows[0], 0)
				f.requireCounter(rows[1], 0)
			})
		})
	}
}

// The same for commits. Each coordinator locks its own row and then needs the other's.
func TestCase08OppositePrepareOrder(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		rows := []string{f.NewKey("row/", 0), f.NewKey("row/", 1)}
		var calls []*call
		for index := range 1000 {
			calls = append(calls, f.client.Commit(f.NewTransactionID(keyspace.ShardID(index%2)), kv.Put(rows[index%2], nil), kv.Put(rows[1-index%2], nil)))
		}
		committedCount := f.countStatus(calls, kv.StatusCommitted)
		f.requireTrue(committedCount == len(calls), "%d of %d transactions committed", committedCount, len(calls))
	})
}

// Clients with a short timeout retry at once. A surge must not leave the cluster overloaded.
func TestCase09OverloadIsNotMetastable(t *testing.T) {
	c := newConfig(2)
	c.Cluster.SyncLatency = 4 * time.Millisecond
	runScenario(t, c, func(f *fixture) {
		// Every transaction holds one row for a round trip to the other shard, which limits the capacity.
		operations := []kv.Operation{kv.Put(f.NewKey("row/", 0), nil), kv.Put(f.NewKey("row/", 1), nil)}
		transactionIDs := map[*call]string{}
		startWithID := func(id string) *call {
			started := f.client.Commit(id, operations...)
			transactionIDs[started] = id
			return started
		}
		startNew := func() *call { return startWithID(f.NewTransactionID(0)) }
		calibration := f.startClosedLoop(4, startNew)
		capacity, _ := calibration.measureCommits(time.Second)
		calibration.stopCalls()

		f.client.Timeout = 250 * time.Millisecond
		interval := time.Second * 10 / time.Duration(6*capacity)
		l := f.newLoad()
		l.onEnd = func(ended *call) {
			if !ended.Outcome.Status.IsFinal() {
				l.addCall(startWithID(transactionIDs[ended]))
			}
		}
		l.addArrivals(func() time.Duration { return interval }, startNew)
		baseline, _ := l.measureCommits(2 * time.Second)

		interval /= 3
		surgeCount := 0
		for range 10 {
			commitCount, _ := l.measureCommits(time.Second)
			surgeCount += commitCount
			f.requireBoundedMemory(len(l.open))
		}
		interval *= 3
		peakCallCount := len(l.open)
		f.requireOnlyCommitsPrepared()
		f.RunFor(8 * time.Second)
		recovered, _ := l.measureCommits(2 * time.Second)
		f.requireBoundedMemory(peakCallCount)
		f.requireTrue(surgeCount >= 5*baseline, "%d commits in the 10 s of the surge, and %d in 2 s before it", surgeCount, baseline)
		f.requireTrue(recovered >= baseline*9/10, "%d commits in 2 s after the surge, and %d before it", recovered, baseline)
		l.stopCalls()
	})
}

// requireBoundedMemory requires that the memory of each leader depends on the number of open calls,
// and not on the number of their retries.
func (f *fixture) requireBoundedMemory(openCallCount int) {
	f.t.Helper()
	const idleBytes, bytesPerCall = 64 << 10, 4 << 10
	for shard := range keyspace.ShardID(len(f.GetNodes()) / keyspace.ReplicaCount) {
		leader := f.FindLeader(shard)
		status := simulator.GetEngineStatus(leader)
		f.requireTrue(status.ActiveCount+status.QueuedCount <= openCallCount, "the leader holds %d transactions for %d open calls", status.ActiveCount+status.QueuedCount, openCallCount)
		actual, limit := measureRetainedBytes(leader.Engine.(*txn.Engine)), idleBytes+bytesPerCall*openCallCount
		f.requireTrue(actual <= limit, "the leader of shard %d retains %d bytes for %d open calls, the limit is %d", shard, actual, openCallCount, limit)
	}
}

// requireOnlyCommitsPrepared requires that shard 0 refused requests, and did so before shard 1 prepared them.
func (f *fixture) requireOnlyCommitsPrepared() {
	f.t.Helper()
	coordinator, participant := simulator.GetEngineStatus(f.FindLeader(0)).Counters, simulator.GetEngineStatus(f.FindLeader(1)).Counters
	f.requireTrue(coordinator.Refused > 0, "the surge caused no refusal")
	// One transaction may be between its prepare and its commit.
	f.requireTrue(participant.Prepares <= coordinator.Committed+1, "%d prepares for %d commits", participant.Prepares, coordinator.Committed)
}

// Far more calls arrive than the leader may run at once. Their number must not determine its work in progress.
func TestCase09AdmissionBoundsWorkInProgress(t *testing.T) {
	const callCount, maxActiveCount = 2000, 1024
	c := newConfig(2)
	c.Cluster.SyncLatency = 4 * time.Millisecond
	runOnce(t, c, func(f *fixture) {
		operations := []kv.Operation{kv.Put(f.NewKey("row/", 0), nil), kv.Put(f.NewKey("row/", 1), nil)}
		// Fewer clients would keep calls in their own queues.
		clients := []*simulator.Client{f.client}
		for range 7 {
			clients = append(clients, f.AddClient(0))
		}
		for index := range callCount {
			client := clients[index%len(clients)]
			client.Timeout = 250 * time.Millisecond
			client.Commit(f.NewTransactionID(0), operations...)
		}
		f.RunFor(50 * time.Millisecond)
		status := simulator.GetEngineStatus(f.FindLeader(0))
		f.requireTrue(status.ActiveCount <= maxActiveCount && status.QueuedCount > 0,
			"%d transactions are active and %d queued, expected at most %d active", status.ActiveCount, status.QueuedCount, maxActiveCount)
		f.requireTrue(status.ActiveCount+status.QueuedCount > maxActiveCount,
			"the leader holds %d transactions, expected more than %d so that only admission limits the active ones", status.ActiveCount+status.QueuedCount, maxActiveCount)
		f.requireBoundedMemory(callCount)
		f.RunFor(f.client.Timeout)
		status = simulator.GetEngineStatus(f.FindLeader(0))
		f.requireTrue(status.ActiveCount+status.QueuedCount == 0, "the leader holds %d transactions after their timeout", status.ActiveCount+status.QueuedCount)
		f.requireOnlyCommitsPrepared()
	})
}
