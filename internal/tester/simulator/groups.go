package simulator

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// scheduleAdditions starts concurrent additions that mostly fit, a few times within duration, so that faults find groups of several members.
func (r *run) scheduleAdditions(duration time.Duration) {
	for range 2 + r.random.IntN(4) {
		r.ScheduleAction(r.drawDuration(duration), simcluster.DrawOne(r.random, r.startMembers, r.startAdditions))
	}
}

// startMembers starts sequences of transactions that only add to stock rows.
func (r *run) startMembers() {
	commitAdditions := func(w *workload, client *Client) *Call {
		var operations []kv.Operation
		for _, key := range w.drawKeys(3, stockPrefix) {
			operations = append(operations, kv.Add(key, simcluster.DrawOne[int64](r.random, -1, 1)))
		}
		return w.startCommit(client, operations...)
	}
	client := r.addSkewedClient()
	client.Timeout = simcluster.DrawOne(r.random, 300*time.Millisecond, 2*time.Second)
	for range 2 + r.random.IntN(10) {
		r.continueSequence(client, &Call{}, maxSequenceLength, commitAdditions)
	}
}

// startAdditions starts sequences of additions to one counter in one direction.
// Some of their transactions also do something else.
func (r *run) startAdditions() {
	w := r.workload
	key, sign := w.drawKey(stockPrefix, stockPrefix, mixedPrefix), simcluster.DrawOne[int64](r.random, -1, 1)
	drawAddition := func() kv.Operation {
		return kv.AddOrCreate(key, sign*simcluster.DrawOne[int64](r.random, 1, 1, 1, 2), -w.stockScale*maxStock, w.stockScale*maxStock)
	}
	commitAlone := func(w *workload, client *Client) *Call { return w.startCommit(client, drawAddition()) }
	commitWithInsert := func(w *workload, client *Client) *Call {
		// A row on a third shard gives the transaction a branch beside its member.
		orderKey := "order/" + w.getNextTransactionID()
		for r.shards.GetShardCount() > 2 && slices.Contains([]keyspace.ShardID{r.shards.GetShard(key), r.shards.GetTransactionShard(w.getNextTransactionID())}, r.shards.GetShard(orderKey)) {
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

// plentifulPrefix is the family of counters that never become scarce, so that all additions to them may be members.
const (
	plentifulPrefix = "plentiful/"
	plentifulUnits  = 1_000_000
	// maxWaveSize exceeds protocol.MaxMemberCount.
	maxWaveSize = 80
)

// scheduleWaves loads a plentiful counter on each shard, and starts a few sales of them within duration.
func (r *run) scheduleWaves(duration time.Duration) {
	var keys []string
	var operations []kv.Operation
	for shard := range keyspace.ShardID(r.shards.GetShardCount()) {
		keys = append(keys, r.NewKey(plentifulPrefix, shard))
		operations = append(operations, kv.PutCounter(keys[shard], plentifulUnits, 0, 2*plentifulUnits))
	}
	r.expectAnswers(r.AddClient(0).Commit(r.NewTransactionID(0), operations...))
	for range 1 + r.random.IntN(3) {
		r.ScheduleAction(r.drawDuration(duration), func() {
			client := r.addSkewedClient()
			client.Timeout = simcluster.DrawOne(r.random, 50*time.Millisecond, 300*time.Millisecond, 2*time.Second)
			r.startWave(client, keys, 1+r.random.IntN(4))
		})
	}
}

// startWave starts simultaneous additions to keys with one coordinator, which form large groups, and a read of those keys.
// Some additions also use a contended row, so a group's members wait, abort and commit at different times. waveCount-1 further waves follow.
func (r *run) startWave(client *Client, keys []string, waveCount int) {
	if waveCount == 0 || r.isHealing {
		return
	}
	w, coordinator := r.workload, keyspace.ShardID(r.random.IntN(len(keys)))
	for range 2 + r.random.IntN(simcluster.DrawOne(r.random, 6, 6, 12, 12, 12, maxWaveSize)) {
		var operations []kv.Operation
		for _, index := range r.random.Perm(len(keys))[:2+r.random.IntN(len(keys)-1)] {
			operations = append(operations, kv.Add(keys[index], w.drawDelta()))
		}
		switch r.random.IntN(8) {
		case 0:
			operations = append(operations, kv.Add(w.drawKey(stockPrefix), w.drawDelta()))
		case 1:
			operations = append(operations, w.drawMixedOperation())
		}
		r.totals.CallCount++
		client.Commit(r.NewTransactionID(coordinator), operations...)
	}
	r.ScheduleAction(r.drawDuration(maxBurstSpread/2), func() {
		if r.isHealing {
			return
		}
		r.totals.CallCount++
		simcluster.DrawOne(r.random, client.Read, client.Read, client.GetBounds)(keys...)
		r.startWave(client, keys, waveCount-1)
	})
}
