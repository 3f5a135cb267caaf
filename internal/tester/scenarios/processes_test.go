package scenarios

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	processShardCount = 3
	processTimeout    = 3 * time.Minute
	initialSeatCount  = 1_000_000
)

// processFixture is a cluster of real nodes with one stock row and one wallet, for the cases that
// involve code outside the simulator.
type processFixture struct {
	*cluster.Temporary
	t       *testing.T
	ctx     context.Context
	service rail.Service
	// order buys one seat.
	order rail.Order

	mutex           sync.Mutex
	acknowledgedIDs []string
}

func newProcessFixture(t *testing.T) *processFixture {
	if testing.Short() {
		t.Skip("-short omits the scenarios that start node processes")
	}
	t.Parallel()
	f := &processFixture{Temporary: clustertest.Start(t, processShardCount), t: t}
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	t.Cleanup(cancel)
	f.ctx, f.service = ctx, rail.Service{Client: clienttest.Open(t, f.GetConfig().Path)}
	f.order = rail.Order{WalletKey: rail.FormatWalletKey(0), Amount: price, Legs: []rail.Leg{{StockKey: rail.FormatStockKey(0, 0), SeatCount: 1}}}
	clienttest.Commit(t, f.service.Client,
		kv.PutCounter(f.order.WalletKey, initialBalance, 0, math.MaxInt64), kv.PutCounter(f.order.Legs[0].StockKey, initialSeatCount, 0, math.MaxInt64))
	return f
}

func (f *processFixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *processFixture) waitUntilSuccess(check func() error) {
	f.t.Helper()
	f.requireNoError(retry.RunUntilSuccess(f.ctx, 10*time.Millisecond, check))
}

// startPurchases runs a closed loop until stop. Every purchase must commit within the client's timeout.
func (f *processFixture) startPurchases() (stop func()) {
	const concurrency = 32
	var group sync.WaitGroup
	running, cancel := context.WithCancel(f.ctx)
	for range concurrency {
		group.Go(func() {
			for running.Err() == nil {
				transactionID := rand.Text()
				if outcome, err := f.service.Purchase(f.ctx, transactionID, f.order); err != nil || outcome.Status != kv.StatusCommitted {
					f.t.Errorf("purchase %s has the outcome %+v and the error %v, expected a commit", transactionID, outcome, err)
					return
				}
				f.mutex.Lock()
				f.acknowledgedIDs = append(f.acknowledgedIDs, transactionID)
				f.mutex.Unlock()
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (f *processFixture) countAcknowledged() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.acknowledgedIDs)
}

func (f *processFixture) waitForPurchases(purchaseCount int) {
	f.t.Helper()
	expected := f.countAcknowledged() + purchaseCount
	f.waitUntilSuccess(func() error {
		if actual := f.countAcknowledged(); actual < expected {
			return fmt.Errorf("%d purchases were acknowledged, expected %d", actual, expected)
		}
		return nil
	})
}

// requireAcknowledgedState requires that the rows reflect exactly the acknowledged purchases.
func (f *processFixture) requireAcknowledgedState() {
	f.t.Helper()
	purchaseCount := int64(len(f.acknowledgedIDs))
	clienttest.RequireCounter(f.t, f.service.Client, f.order.Legs[0].StockKey, initialSeatCount-purchaseCount)
	clienttest.RequireCounter(f.t, f.service.Client, f.order.WalletKey, initialBalance-price*purchaseCount)
	for transactionIDs := range slices.Chunk(f.acknowledgedIDs, 1000) {
		var keys []string
		for _, transactionID := range transactionIDs {
			keys = append(keys, rail.FormatOrderKey(transactionID))
		}
		result, err := f.service.Client.Read(f.ctx, keys...)
		f.requireNoError(err)
		if index := slices.IndexFunc(result.Rows, func(row kv.Row) bool { return !row.Exists() }); index >= 0 {
			f.t.Fatalf("the acknowledged order %s is absent", keys[index])
		}
	}
}

// tearLogWrite cuts the power of node and restarts it, until a power loss leaves a log frame half
// written and padded with zeros. The node must recover from its own files each time.
func (f *processFixture) tearLogWrite(node wire.Address) {
	f.t.Helper()
	for isTorn := false; !isTorn; {
		f.waitForPurchases(100)
		loss, err := f.GetClient(node).CutPower(f.ctx)
		f.requireNoError(errors.Join(err, f.Kill(node), f.RemoveMarkers(node), f.Start(node), f.WaitUntilServing(f.ctx, node)))
		status, err := f.GetStatus(f.ctx, node)
		f.requireNoError(err)
		if status.Process.Corruptions > 0 || status.Process.StartedEmpty {
			f.t.Fatalf("node %v discarded its files after the power loss %+v: %+v", node, loss, status.Process)
		}
		isTorn = loss.IsLogTorn
	}
}

// The wall clock of each preferred leader jumps 8 hours forward and then back, under load.
func TestCase12WallClockJumpsForwardAndBack(t *testing.T) {
	f := newProcessFixture(t)
	earlierID := rand.Text()
	requireCommit := func(isDuplicate bool) {
		if outcome, err := f.service.Purchase(f.ctx, earlierID, f.order); err != nil || outcome.Status != kv.StatusCommitted || outcome.IsDuplicate != isDuplicate {
			t.Fatalf("the purchase has the outcome %+v and the error %v, expected a commit with IsDuplicate %t", outcome, err, isDuplicate)
		}
	}
	requireCommit(false)
	f.acknowledgedIDs = append(f.acknowledgedIDs, earlierID)
	stopPurchases := f.startPurchases()
	defer stopPurchases()
	for shard := range keyspace.ShardID(processShardCount) {
		leader := f.GetClient(wire.GetNodeAddress(shard, int(shard)%keyspace.ReplicaCount))
		for _, offset := range []time.Duration{clockOffset, 0} {
			f.requireNoError(leader.SetFaults(f.ctx, admin.Faults{ClockOffset: offset}))
			status, err := leader.GetStatus(f.ctx)
			f.requireNoError(err)
			if actual := time.Until(status.Process.WallClock); (actual - offset).Abs() > time.Hour {
				t.Fatalf("the wall clock of node %v is ahead by %v, expected %v", status.Address, actual, offset)
			}
			f.waitForPurchases(200)
			requireCommit(true)
		}
	}
	stopPurchases()
	f.requireAcknowledgedState()
}

// One replica of each shard restarts with a torn frame in its real log, and then has to be part of every
// majority. Replica 0 leads shard 0 and follows in the other shards.
func TestCase13TornLogFrame(t *testing.T) {
	f := newProcessFixture(t)
	stopPurchases := f.startPurchases()
	defer stopPurchases()
	for shard := range keyspace.ShardID(processShardCount) {
		f.tearLogWrite(wire.GetNodeAddress(shard, 0))
	}
	for shard := range keyspace.ShardID(processShardCount) {
		f.requireNoError(f.Kill(wire.GetNodeAddress(shard, 1)))
	}
	f.waitForPurchases(500)
	stopPurchases()
	f.requireAcknowledgedState()
	for shard := range keyspace.ShardID(processShardCount) {
		f.waitUntilSuccess(func() error {
			actual, actualErr := f.GetClient(wire.GetNodeAddress(shard, 0)).GetDigest(f.ctx)
			expected, expectedErr := f.GetClient(wire.GetNodeAddress(shard, 2)).GetDigest(f.ctx)
			if actual != expected {
				return fmt.Errorf("replica 0 of shard %d has the digest %+v, expected %+v", shard, actual, expected)
			}
			return errors.Join(actualErr, expectedErr)
		})
	}
}

// The stock row has no maximum here, so the store would accept these additions. Package rail must not send them.
func TestCase16NegativePurchaseHasNoEffect(t *testing.T) {
	f := newProcessFixture(t)
	for _, invalid := range []struct{ seatCount, amount int64 }{{-1, price}, {math.MinInt64, price}, {1, -price}, {1, math.MinInt64}} {
		order, transactionID := f.order, rand.Text()
		order.Amount, order.Legs = invalid.amount, []rail.Leg{{StockKey: order.Legs[0].StockKey, SeatCount: invalid.seatCount}}
		if outcome, err := f.service.Purchase(f.ctx, transactionID, order); !errors.Is(err, kv.ErrInvalid) {
			t.Fatalf("the purchase of %+v has the outcome %+v and the error %v, expected %v", order, outcome, err, kv.ErrInvalid)
		}
		// The ID is still unused.
		if outcome, err := f.service.Purchase(f.ctx, transactionID, f.order); err != nil || outcome.Status != kv.StatusCommitted || outcome.IsDuplicate {
			t.Fatalf("the valid purchase has the outcome %+v and the error %v, expected a first commit", outcome, err)
		}
		f.acknowledgedIDs = append(f.acknowledgedIDs, transactionID)
	}
	f.requireAcknowledgedState()
}
