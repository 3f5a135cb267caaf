package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

const soldOutShardCount = 4

// soldOutSale is a seatSale on small, equally popular trains, which sell out within its first second.
type soldOutSale struct {
	*seatSale
	// holdIDs has the carts that no call is changing, and cartCalls the holds of each call of startCart.
	holdIDs   []string
	cartCalls map[*call]cartHolds
}

type cartHolds struct{ previousID, nextID string }

func (f *fixture) newSoldOutSale() *soldOutSale {
	s := &seatSale{f: f, shardCount: soldOutShardCount, random: rand.New(rand.NewPCG(1, 2)), purchases: map[*call][]kv.Operation{}}
	for index := range 8 {
		shard := keyspace.ShardID(index % soldOutShardCount)
		tag, fares := f.NewKey("train", shard), make([]string, 3)
		for tier, quota := range []int64{20, 40, 1e9} {
			fares[tier] = fmt.Sprintf("fare/{%s}/%d", tag, tier)
			f.commitOperations(shard, kv.PutCounter(fares[tier], quota, 0, quota))
		}
		s.coaches, s.fares = append(s.coaches, f.createCoaches(shard, 8, 16)), append(s.fares, fares)
		s.wallets = append(s.wallets, f.createCounter("money/", shard, 1e9))
	}
	f.client.Timeout = 10 * time.Second
	return &soldOutSale{seatSale: s, cartCalls: map[*call]cartHolds{}}
}

func (s *soldOutSale) drawPurchase() (operations []kv.Operation) {
	for _, train := range s.random.Perm(len(s.coaches))[:1+s.random.IntN(5)/2] {
		firstSegment, seatCount := s.random.IntN(4), 1+s.random.IntN(2)
		mask := uint64(1<<(1+s.random.IntN(4-firstSegment))-1) << firstSegment
		operations = append(operations, kv.ClaimBits(s.coaches[train], 8, mask, seatCount, 4), kv.AddFirst(s.fares[train], -int64(seatCount)))
	}
	return append(operations, kv.Add(s.wallets[s.random.IntN(len(s.wallets))], -price))
}

// startBuyer starts a purchase, or in two of five calls a hold of one second.
func (s *soldOutSale) startBuyer() *call {
	operations := s.drawPurchase()
	if s.random.IntN(5) < 2 {
		return s.startCommit(append(operations, kv.Hold(time.Second))...)
	}
	c := s.startCommit(operations...)
	s.purchases[c] = operations
	return c
}

// startRefundOrBuyer starts a buyer if no purchase is left to refund.
func (s *soldOutSale) startRefundOrBuyer() *call {
	if len(s.refunds) == 0 {
		return s.startBuyer()
	}
	return s.startRefund()
}

// startCart holds a journey, and releases the hold previousID unless that is empty.
func (s *soldOutSale) startCart(previousID string) *call {
	holds := cartHolds{previousID, s.f.NewTransactionID(keyspace.ShardID(s.random.IntN(s.shardCount)))}
	operations := append(s.drawPurchase(), kv.Hold(time.Hour))
	if previousID != "" {
		operations = slices.Insert(operations, 0, kv.ReleaseHold(previousID))
	}
	c := s.f.client.Commit(holds.nextID, operations...)
	s.cartCalls[c] = holds
	return c
}

func (s *soldOutSale) startNewCart() *call { return s.startCart("") }

// startCartChange starts a new cart instead if none is left to change.
func (s *soldOutSale) startCartChange() *call {
	var previousID string
	if len(s.holdIDs) > 0 {
		previousID, s.holdIDs = s.holdIDs[0], s.holdIDs[1:]
	}
	return s.startCart(previousID)
}

func (s *soldOutSale) startQuotaChange() *call {
	return s.startCommit(kv.SetMax(s.fares[0][0], 20), kv.SetMax(s.fares[1][1], 40), kv.SetMax(s.fares[2][0], 20))
}

func (s *soldOutSale) recordCall(c *call) {
	switch holds, isCart := s.cartCalls[c]; {
	case isCart && c.Outcome.Status == kv.StatusCommitted:
		s.holdIDs = append(s.holdIDs, holds.nextID)
	case holds.previousID != "":
		s.holdIDs = append(s.holdIDs, holds.previousID)
	case s.purchases[c] != nil:
		s.recordPurchase(c)
	}
}

// requireShortQueues runs the loads for duration. maxLatency also applies to the calls of buyers that are still open then.
func (s *soldOutSale) requireShortQueues(duration, maxLatency time.Duration, buyers *load, others ...*load) {
	f := s.f
	f.t.Helper()
	buyers.onEnd = func(c *call) {
		f.requireTrue(c.Outcome.Status.IsFinal(), "a buyer has the outcome %+v, expected a commit or a rejection", c.Outcome)
		s.recordCall(c)
	}
	for _, l := range others {
		l.onEnd = s.recordCall
	}
	f.RunFor(duration)
	for _, l := range append(others, buyers) {
		l.stopCalls()
	}
	for _, open := range buyers.open {
		buyers.maxLatency = max(buyers.maxLatency, f.GetTime()-open.startTime)
	}
	f.requireTrue(buyers.maxLatency < maxLatency, "a buyer took %v, expected less than %v", buyers.maxLatency, maxLatency)
}

func newSoldOutConfig(syncLatency, roundTrip time.Duration) config {
	c := newDefaultConfig(soldOutShardCount)
	c.Cluster.SyncLatency, c.Cluster.NetworkLatency, c.Cluster.WakeInterval = syncLatency, roundTrip/2, time.Millisecond
	c.Cluster.InvariantInterval = 200 * time.Millisecond
	return c
}

// Rule: the queues that an exclusive lock leaves end before the next return group.
func TestClaimSaleBesideQuotaChangesFormsNoConvoy(t *testing.T) {
	t.Parallel()
	runOnce(t, newSoldOutConfig(2*time.Millisecond, 25*time.Millisecond), func(f *fixture) {
		s := f.newSoldOutSale()
		s.requireShortQueues(12*time.Second, 2500*time.Millisecond, f.startOpenLoop(1200*time.Microsecond, s.startBuyer),
			f.startOpenLoop(6*time.Millisecond, s.startRefundOrBuyer), f.startOpenLoop(2*time.Second, s.startQuotaChange))
	})
}

// Rule: returns leave time for the buyers even if their pause takes most of an interval.
func TestClaimSaleWithSlowSyncsFormsNoConvoy(t *testing.T) {
	t.Parallel()
	// Not every sequence of buyers forms a convoy without the rule.
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runOnce(t, newSoldOutConfig(100*time.Millisecond, 400*time.Microsecond), func(f *fixture) {
				s := f.newSoldOutSale()
				s.random = rand.New(rand.NewPCG(seed, 2))
				s.requireShortQueues(12*time.Second, 7500*time.Millisecond, f.startOpenLoop(time.Millisecond, s.startBuyer), f.startOpenLoop(5*time.Millisecond, s.startRefundOrBuyer))
			})
		})
	}
}

// Rule: more changes of journeys than the trains can serve delay no buyer for longer than a time slice.
func TestClaimSaleBesideCartChangesFormsNoConvoy(t *testing.T) {
	t.Parallel()
	runOnce(t, newSoldOutConfig(2*time.Millisecond, 25*time.Millisecond), func(f *fixture) {
		s := f.newSoldOutSale()
		s.requireShortQueues(7*time.Second, 3*time.Second, f.startOpenLoop(time.Millisecond, s.startNewCart), f.startOpenLoop(2500*time.Microsecond, s.startCartChange))
	})
}

// Rule: a unit that a cart change returns and takes again is free in no outcome.
func TestFareRuleUnchangedFareDelaysNoBuyer(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		fares := f.createFares(0, 5)
		first, slowVote := f.prepareOnShard0(false, kv.Add(fares[0], 1), kv.AddFirst(fares, -1))
		f.requireSelection(f.startCommit(0, kv.AddFirst(fares, -1)), 0, fares[1])
		f.requireStatus(f.startCommit(0, kv.Add(fares[0], -1)), kv.StatusRejected)
		f.requireTrue(!first.IsDone, "the cart change ended before the buyers")
		slowVote.Release()
		f.requireStatus(first, kv.StatusCommitted)

		skipper, slowVote := f.prepareOnShard0(false, kv.AddFirst(fares, -1))
		f.requireStatus(f.startCommit(0, kv.Add(fares[0], 1), kv.AddFirst(fares, -1)), kv.StatusCommitted)
		refund := f.startCommit(0, kv.Add(fares[0], 2), kv.AddFirst(fares, -1))
		f.requirePending(refund)
		slowVote.Release()
		f.requireSelection(skipper, 0, fares[1])
		f.requireStatus(refund, kv.StatusCommitted)
		f.requireCounter(fares[0], 1)
	})
}

// Rule: until the upgrade is finalized, a leader grants only holders that the previous release can restore.
func TestFareRuleIntermediateValueCrossesNoConditionInFormat6(t *testing.T) {
	c := newDefaultConfig(3)
	c.Cluster.InitialFormat = format.Version6
	for _, isChangeFirst := range []bool{false, true} {
		runScenario(t, c, func(f *fixture) {
			fares := f.createFares(0, 5)
			earlier, later := []kv.Operation{kv.AddFirst(fares, -1)}, []kv.Operation{kv.Add(fares[0], 1), kv.AddFirst(fares, -1)}
			if isChangeFirst {
				earlier, later = later, earlier
			}
			holder, slowVote := f.prepareOnShard0(false, earlier...)
			waiter := f.startCommit(0, later...)
			f.requirePending(waiter)
			slowVote.Release()
			f.requireStatus(holder, kv.StatusCommitted)
			f.requireStatus(waiter, kv.StatusCommitted)
		})
	}
}

func TestClaimRuleUnchangedSeatDelaysNoBuyer(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		coaches := f.createCoaches(0, 1, 3)
		f.commitOperations(0, claimAdjacentSeats(coaches, 3))
		change, slowVote := f.prepareOnShard0(false, kv.ReleaseBits(coaches[0], 8, 1, []int{0, 1}), claimAdjacentSeats(coaches, 1))
		f.requireStatus(f.startCommit(0, claimAdjacentSeats(coaches, 2)), kv.StatusRejected)
		buyer := f.startCommit(0, claimAdjacentSeats(coaches, 1))
		f.requirePending(buyer)
		slowVote.Release()
		f.requireStatus(change, kv.StatusCommitted)
		f.requireSelection(buyer, 0, coaches[0], 1)
	})
}
