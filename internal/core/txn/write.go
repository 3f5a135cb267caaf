package txn

import (
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// commitLocally applies the writes of a holder on this shard, and releases it.
func (l *leader) commitLocally(request *lock.Request, timestamp uint64, isOwnDecision bool) {
	for index := range request.Steps {
		l.log.open.rowBytes += len(request.Steps[index].Value)
	}
	l.locks.Commit(request, timestamp, func(write lock.Write, timestamp uint64) {
		entry := write.GetEntry()
		if l.backup != nil {
			l.preserveRow(entry, &write, timestamp)
		}
		if isOwnDecision {
			entry.DecisionBatch = l.log.open.sequence
		}
		l.logRow(entry)
	})
}

// writeRow replaces a row outside a transaction's steps.
func (l *leader) writeRow(entry *lock.Entry, row kv.Row, timestamp uint64) {
	if l.backup != nil {
		l.preserveRow(entry, nil, timestamp)
	}
	l.locks.SetRow(entry, row)
	l.log.open.rowBytes += len(row.Value)
	l.logRow(entry)
}

// finishHolder applies a decision to the locks that an attempt holds on this shard.
func (l *leader) finishHolder(request *lock.Request, result *decisionResult, isOwnDecision bool) {
	l.advanceClock(result.timestamp)
	if request.OutcomeKey != "" {
		l.writeRow(request.GetOutcomeEntry(), kv.Row{Kind: kv.RowBytes, Value: result.outcome}, result.timestamp)
	}
	if result.isCommitted {
		l.commitLocally(request, result.timestamp, isOwnDecision)
	} else {
		l.locks.Release(request)
	}
}
