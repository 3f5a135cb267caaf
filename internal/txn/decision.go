package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/codec"
	"github.com/puckett-rail/puckett/internal/keyspace"
	"github.com/puckett-rail/puckett/internal/wire"
)

// decision is a logged ruling that some participant has not acknowledged.
type decision struct {
	ruling ruling
	// pendingShards have not acknowledged.
	pendingShards []keyspace.ShardID
	// batch holds the decision record. The ruling is revealed only after it is applied.
	batch               uint64
	startTime, sendTime time.Duration
}

// recordDecision logs the ruling for the prepared participants of t, and sends it once it is durable.
func (l *leader) recordDecision(t *transaction, ruling *ruling) {
	d := l.decisionPool.Get()
	*d = decision{ruling: *ruling, pendingShards: d.pendingShards[:0], batch: l.log.open.sequence, startTime: l.now, sendTime: l.now}
	for _, p := range t.participants {
		if p.state == participantPrepared {
			d.pendingShards = append(d.pendingShards, p.shard)
			l.scratch = ruling.append(l.beginMessage(kindDecision, t.id), p.shard == t.outcomeShard)
			l.sendAfterBatch(l.peers[p.shard].leader, l.scratch, 0)
		}
	}
	if len(d.pendingShards) == 0 {
		l.decisionPool.Put(d)
		return
	}
	if t.outcomeShard == l.shard {
		d.ruling.outcome = nil
	}
	l.scratch = d.ruling.append(l.scratch[:0], true)
	for _, shard := range d.pendingShards {
		l.scratch = codec.AppendUint(l.scratch, uint64(shard))
	}
	l.logRecord(recordDecision, t.id, l.scratch)
	l.decisions[t.id] = d
}

func (l *leader) restoreDecision(id attemptID, body []byte) {
	d := &decision{startTime: l.now, sendTime: l.now - resendInterval}
	r := codec.NewReader(body)
	for d.ruling.read(&r); r.HasMore(); {
		d.pendingShards = append(d.pendingShards, keyspace.ShardID(r.ReadBounded(len(l.peers)-1)))
	}
	mustFinish(&r, "decision", id)
	l.decisions[id] = d
}

func (l *leader) sendDecision(to wire.Address, id attemptID, d *decision) {
	l.sendMessage(to, d.ruling.append(l.beginMessage(kindDecision, id), true))
}

func (l *leader) handleAcknowledge(from wire.Address, id attemptID) {
	l.noteReply(from)
	d := l.decisions[id]
	if d == nil {
		return
	}
	if index := slices.Index(d.pendingShards, from.GetShard()); index >= 0 {
		d.pendingShards = slices.Delete(d.pendingShards, index, index+1)
	}
	if len(d.pendingShards) == 0 {
		l.logRecord(recordForgetDecision, id, nil)
		delete(l.decisions, id)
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
	t, d := l.transactions[id], l.decisions[id]
	switch {
	case id.getTerm() > l.term:
	case t != nil:
		if isWound {
			t.HandleWound()
		}
	case d == nil:
		l.sendMessage(from, l.beginMessage(kindAbort, id))
	case l.log.isApplied(d.batch):
		l.sendDecision(from, id, d)
	}
}

func (l *leader) sweepDecisions() {
	isLate := func(d *decision) bool {
		return l.log.isApplied(d.batch) && (l.now-d.startTime >= overdueAge || d.batch == 0)
	}
	for _, id := range selectAttempts(l.decisions, isLate) {
		d := l.decisions[id]
		sendTime := d.sendTime
		for _, shard := range d.pendingShards {
			l.watchShard(shard, d.startTime)
			if l.peers[shard].isResendDue(l.now, sendTime) {
				l.counters.Resends++
				l.sendDecision(l.peers[shard].leader, id, d)
				d.sendTime = l.now
			}
		}
	}
}
