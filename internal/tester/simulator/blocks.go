package simulator

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// BlockTotals say how often runs reached each step of an escrow block. See txn.Counters.
type BlockTotals struct {
	GrantCount             uint64 `json:"grant_count"`
	RecallCount            uint64 `json:"recall_count"`
	AdditionCount          uint64 `json:"addition_count"`
	RecoveredAdditionCount uint64 `json:"recovered_addition_count"`
	// FailoverCount counts the blocks that outlived the leader of their counter or of their coordinator.
	FailoverCount uint64 `json:"failover_count"`
}

func (t *BlockTotals) addTotals(other BlockTotals) {
	t.GrantCount += other.GrantCount
	t.RecallCount += other.RecallCount
	t.AdditionCount += other.AdditionCount
	t.RecoveredAdditionCount += other.RecoveredAdditionCount
	t.FailoverCount += other.FailoverCount
}

// GetBlockTotals sums the counters of every process that has run so far.
func (s *Scenario) GetBlockTotals() (totals BlockTotals) {
	for _, engine := range s.StartedEngines {
		c := engine.GetCounters()
		totals.addTotals(BlockTotals{c.BlockGrants, c.BlockRecalls, c.BlockAdditions, c.RecoveredAdditions, c.BlockFailovers})
	}
	return totals
}

// scheduleAdditions runs until blocks are in use, and schedules more additions within duration from then.
func (r *run) scheduleAdditions(duration time.Duration) {
	r.startAdditions()
	r.RunUntil(500*time.Millisecond, func() bool { return !r.config.Transaction.AllowsEscrowBlocks || r.GetBlockTotals().AdditionCount > 0 })
	for range r.random.IntN(4) {
		r.ScheduleAction(r.drawDuration(duration), r.startAdditions)
	}
}

// startAdditions starts sequences of additions to one counter in one direction, which spend blocks.
// Some of their transactions also do something else.
func (r *run) startAdditions() {
	w := r.workload
	key, sign := w.drawKey(stockPrefix, stockPrefix, mixedPrefix), simcluster.DrawOne[int64](r.random, -1, 1)
	drawAddition := func() kv.Operation {
		return kv.AddOrCreate(key, sign*simcluster.DrawOne[int64](r.random, 1, 1, 1, 2), -w.stockScale*maxStock, w.stockScale*maxStock)
	}
	commitAlone := func(w *workload, client *Client) *Call { return w.startCommit(client, drawAddition()) }
	commitWithInsert := func(w *workload, client *Client) *Call {
		// A row on a third shard gives the transaction an intent that names its block.
		orderKey := "order/" + w.getNextTransactionID()
		for r.shards.ShardCount > 2 && slices.Contains([]keyspace.ShardID{r.shards.GetShard(key), r.shards.GetTransactionShard(w.getNextTransactionID())}, r.shards.GetShard(orderKey)) {
			orderKey += "+"
		}
		return w.startCommit(client, drawAddition(), kv.Put(orderKey, w.newValue()))
	}
	commitWithOthers := func(w *workload, client *Client) *Call {
		return w.startCommit(client, append(w.drawMixedOperations(), drawAddition())...)
	}
	commitWithStock := func(w *workload, client *Client) *Call {
		return w.startCommit(client, drawAddition(), kv.Add(w.drawKey(stockPrefix), w.drawDelta()))
	}
	transactWithRead := func(w *workload, client *Client) *Call {
		operations := []kv.Operation{drawAddition()}
		return w.startTransact(client, w.drawKeys(2, walletPrefix, listPrefix), func([]kv.Row) []kv.Operation { return operations })
	}
	other := simcluster.DrawOne(r.random, commitAlone, commitWithStock, commitWithStock, commitWithOthers, transactWithRead)
	client := r.addSkewedClient()
	client.Timeout = 300 * time.Millisecond
	for range 2 + r.random.IntN(5) {
		r.continueSequence(client, &Call{}, 2*maxSequenceLength, commitAlone, commitWithInsert, other)
	}
}
