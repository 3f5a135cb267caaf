package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// decision is a logged result that some participant has not acknowledged.
type decision struct {
	id     attemptID
	slot   recordSlot
	result decisionResult
	// pendingShards have not acknowledged.
	pendingShards []keyspace.ShardID
	// batch holds the decision record. The result is revealed only after it is applied.
	batch    uint64
	sendTime time.Duration
}

// recordDecision logs the result for the prepared participants of t, and sends it once it is durable.
func (l *leader) recordDecision(t *transaction, result *decisionResult) {
	d := l.decisionPool.Get()
	*d = decision{
		id: t.id, pendingShards: d.pendingShards[:0], batch: l.log.open.sequence, sendTime: l.now,
		result: decisionResult{timestamp: result.timestamp, isCommitted: result.isCommitted},
	}
	for _, p := range t.participants {
		if p.state == participantPrepared {
			d.pendingShards = append(d.pendingShards, p.shard)
			l.scratch = result.append(l.beginMessage(kindDecision, t.id), p.shard == t.outcomeShard)
			l.sendAfterBatch(l.peers[p.shard].leader, l.scratch, 0)
		}
	}
	if len(d.pendingShards) == 0 {
		l.decisionPool.Put(d)
		return
	}
	if t.outcomeShard != l.shard {
		d.result.outcome = bytes.Clone(result.outcome)
	}
	l.scratch = d.result.append(t.id.append(l.scratch[:0]), true)
	for _, shard := range d.pendingShards {
		l.scratch = codec.AppendUint(l.scratch, uint64(shard))
	}
	d.slot = l.logRecord(recordDecision, l.scratch)
	l.trackDecision(d)
}

func (l *leader) trackDecision(d *decision) {
	l.decisions.Insert(d.id.getHash(), d)
	for _, shard := range d.pendingShards {
		l.peers[shard].beginWork(l.now)
	}
}

func (l *leader) restoreDecision(slot recordSlot, body []byte) {
	r := codec.NewReader(body)
	d := &decision{id: readAttemptID(&r), slot: slot, sendTime: l.now - resendInterval}
	for d.result.read(&r); r.HasMore(); {
		d.pendingShards = append(d.pendingShards, keyspace.ShardID(r.ReadBounded(len(l.peers)-1)))
	}
	mustFinishRecord(&r, "decision", d.id)
	l.trackDecision(d)
}

func (l *leader) sendDecision(to wire.Address, d *decision) {
	l.sendMessage(to, d.result.append(l.beginMessage(kindDecision, d.id), true))
}

func (l *leader) handleAcknowledge(from wire.Address, id attemptID) {
	l.recordReply(from)
	d := l.findDecision(id)
	if d == nil {
		return
	}
	if index := slices.Index(d.pendingShards, from.GetShard()); index >= 0 {
		d.pendingShards = slices.Delete(d.pendingShards, index, index+1)
		l.peers[from.GetShard()].endWork()
	}
	if len(d.pendingShards) == 0 {
		l.forgetRecord(d.slot)
		l.decisions.Remove(id.getHash(), d)
		l.decisionPool.Put(d)
	}
}

// handleQuery tells a participant the fate of an attempt, if it has one.
//
// An attempt of this or an earlier term that is neither running nor recorded can never commit.
// This leader has applied an entry of its own term, so no other record of an earlier term can
// commit, and a record is forgotten only after every participant has durably applied it. That
// holds even if this leader has been deposed. An attempt of a later term is not known here.
func (l *leader) handleQuery(from wire.Address, id attemptID, isWound bool) {
	t, d := l.findTransaction(id), l.findDecision(id)
	switch {
	case id.getTerm() > l.term:
	case t != nil:
		if isWound {
			t.HandleWound()
		}
	case d == nil:
		l.sendMessage(from, l.beginMessage(kindAbort, id))
	case l.log.isApplied(d.batch):
		l.sendDecision(from, d)
	}
}

func (l *leader) sweepDecisions() {
	for _, d := range l.decisions.Select(func(d *decision) bool { return l.log.isApplied(d.batch) }) {
		sendTime := d.sendTime
		for _, shard := range d.pendingShards {
			if l.peers[shard].isResendDue(l.now, sendTime) {
				l.counters.Resends++
				l.sendDecision(l.peers[shard].leader, d)
				d.sendTime = l.now
			}
		}
	}
}
