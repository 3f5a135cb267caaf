package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/hashtable"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// decision is a logged result that some participant has not acknowledged.
type decision struct {
	id          attemptID
	recordIndex recordIndex
	result      decisionResult
	// pendingShards have not acknowledged.
	pendingShards []keyspace.ShardID
	// batch holds the decision record. The result is revealed only after it is applied.
	batch    uint64
	sendTime time.Duration
}

// decisionTable delivers logged decisions until every prepared participant has acknowledged them.
//
// A record is forgotten only after that, so a participant that still holds the attempt's locks
// always finds it, under this leader or a later one.
type decisionTable struct {
	*environment
	peers *peerTable
	log   *batchLog

	// unacknowledged has one value for each decision record that is not forgotten.
	unacknowledged hashtable.Table[decision]
	pool           pool.Pool[decision]
}

func (table *decisionTable) findDecision(id attemptID) *decision {
	return table.unacknowledged.Find(id.getHash(), func(d *decision) bool { return d.id == id })
}

// addDecision logs the result for the prepared participants of t, and sends it once it is durable.
func (table *decisionTable) addDecision(t *transaction, result *decisionResult) {
	d := table.pool.Get()
	*d = decision{
		id: t.id, pendingShards: d.pendingShards[:0], batch: table.log.open.sequence, sendTime: table.now,
		result: decisionResult{timestamp: result.timestamp, isCommitted: result.isCommitted},
	}
	for _, p := range t.voters {
		if p.state == voterPrepared {
			d.pendingShards = append(d.pendingShards, p.shard)
			table.scratch = result.appendTo(table.beginMessage(kindDecision, t.id), p.shard == t.outcomeShard)
			table.log.sendAfterBatch(table.peers.getPeer(p.shard).leader, table.scratch, 0)
		}
	}
	if len(d.pendingShards) == 0 {
		table.pool.Put(d)
		return
	}
	if t.outcomeShard != table.shard {
		d.result.outcome = bytes.Clone(result.outcome)
	}
	table.scratch = d.result.appendTo(t.id.appendTo(table.scratch[:0]), true)
	for _, shard := range d.pendingShards {
		table.scratch = codec.AppendUint(table.scratch, uint64(shard))
	}
	d.recordIndex = table.log.addRecord(recordDecision, table.scratch)
	table.trackDecision(d)
}

func (table *decisionTable) trackDecision(d *decision) {
	table.unacknowledged.Insert(d.id.getHash(), d)
	for _, shard := range d.pendingShards {
		table.peers.getPeer(shard).beginWork(table.now)
	}
}

func (table *decisionTable) restoreDecision(index recordIndex, body []byte) {
	r := codec.NewReader(body)
	d := &decision{id: readAttemptID(&r), recordIndex: index, sendTime: table.now - resendInterval}
	for d.result.readFrom(&r); r.HasMore(); {
		d.pendingShards = append(d.pendingShards, keyspace.ShardID(r.ReadBounded(table.shards.ShardCount-1)))
	}
	mustFinishRecord(&r, "decision", d.id)
	table.trackDecision(d)
}

func (table *decisionTable) sendDecision(to wire.Address, d *decision) {
	table.sendMessage(to, d.result.appendTo(table.beginMessage(kindDecision, d.id), true))
}

func (table *decisionTable) handleAcknowledge(from wire.Address, id attemptID) {
	table.peers.recordReply(from)
	d := table.findDecision(id)
	if d == nil {
		return
	}
	if index := slices.Index(d.pendingShards, from.GetShard()); index >= 0 {
		d.pendingShards = slices.Delete(d.pendingShards, index, index+1)
		table.peers.getPeer(from.GetShard()).endWork()
	}
	if len(d.pendingShards) == 0 {
		table.log.forgetRecord(d.recordIndex)
		table.unacknowledged.Remove(id.getHash(), d)
		table.pool.Put(d)
	}
}

func (table *decisionTable) sweepDecisions() {
	for _, d := range table.unacknowledged.Select(func(d *decision) bool { return table.log.isApplied(d.batch) }) {
		sendTime := d.sendTime
		for _, shard := range d.pendingShards {
			if table.peers.isResendDue(table.peers.getPeer(shard), sendTime) {
				table.counters.Resends++
				table.sendDecision(table.peers.getPeer(shard).leader, d)
				d.sendTime = table.now
			}
		}
	}
}
