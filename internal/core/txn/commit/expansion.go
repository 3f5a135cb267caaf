package commit

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// This file runs the transactions whose operations come from an Expansion.

// getHoldShard returns the shard of a hold operation, before or after its expansion.
func (t *transaction) getHoldShard(operation *kv.Operation) keyspace.ShardID {
	switch t.hasHoldOperations = true; {
	case t.expansion != nil:
		return t.routing.GetShard(operation.Key)
	case operation.Kind == kv.OperationHold:
		return t.outcomeShard
	default:
		return t.routing.GetTransactionShard(operation.Key)
	}
}

// isInternal reports whether the transaction has no client and no outcome row.
func (t *transaction) isInternal() bool { return t.replyTo.Method == env.MethodInternal }

// setHoldDeadlines starts the timeouts of a transaction that commits now, in the operations for feeds.
func (t *transaction) setHoldDeadlines() (timeoutStart int64) {
	timeoutStart = t.expansion.GetTimeoutStart()
	for index := range t.operations {
		format.SetHoldDeadline(&t.operations[index], timeoutStart, time.Time{})
	}
	return timeoutStart
}

// expandHolds sets the operations and voters of the next attempt.
func (t *transaction) expandHolds() {
	if t.expansion == nil {
		t.expansion = t.coordinator.features.Holds.NewExpansion(t.getTransactionID(), t.operations, t.hasReads())
	}
	t.operations = t.expansion.Expand(t.operations)
	t.findVoters()
}

// reviewAttempt precedes the decision.
func (t *transaction) reviewAttempt() Review {
	if t.expansion == nil {
		return ReviewDecide
	}
	return t.expansion.ReviewAttempt(t.operations, &t.failure, &t.failureTimestamp)
}

// applyReview ends an attempt in phaseDeciding.
func (t *transaction) applyReview(review Review) {
	//exhaustive:enforce
	switch review {
	case ReviewDecide:
		t.decideOutcome()
	case ReviewAbandon:
		t.abortAttempt(endAbort)
		t.finishRequest()
	case ReviewRefuse:
		t.answerWithoutDecision(t.expansion.GetRefusal())
	case ReviewRetry:
		t.abortAttempt(endRetry)
		if t.expandHolds(); t.purpose == lock.PurposeLookup {
			t.beginAttempt(t.number)
		} else {
			t.beginAttempt(t.number + 1)
		}
	}
}

// StartInternalTransaction runs a transaction that has no client and no outcome row. It neither waits for the limits of admission nor counts
// in them, so the caller must bound the number of such transactions.
func (m *Manager) StartInternalTransaction(transactionID string, timeout time.Duration, expansion Expansion) {
	c := &m.coordinator
	t := c.newTransaction(&env.Request{ReplyTo: env.ReplyAddress{Method: env.MethodInternal}, Request: wire.Request{
		Timeout: timeout, Owner: lock.Owner{Priority: c.GetWallClock().UnixMicro(), Nonce: cmp.Or(c.lastSequence, 1)},
	}}, &wire.CommitRequest{TransactionID: transactionID})
	t.expansion = expansion
	t.expandHolds()
	t.ticket.MarkInternal()
	c.admission.StartTransaction(t)
	c.locks.DispatchEvents()
}
