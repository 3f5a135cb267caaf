package commit

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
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
		return t.coordinator.Shards.GetShard(operation.Key)
	case operation.Kind == kv.OperationHold:
		return t.outcomeShard
	default:
		return t.coordinator.Shards.GetTransactionShard(operation.Key)
	}
}

// acceptsHoldRows reports whether a loaded request may keep its hold rows. Committed extensions occupy the log until
// they are applied, so its size counts too.
func (s *services) acceptsHoldRows(request *lock.Request) bool {
	byteCount, isAccepted := s.locks.ChargeHoldRows(request)
	return isAccepted && (byteCount < flow.BulkBytes || s.log.CountSealedBytes() < flow.MaxHoldBytes)
}

// isInternal reports whether the transaction has no client and no outcome row.
func (t *transaction) isInternal() bool { return t.replyTo.Method == env.MethodInternal }

// needsTwoRounds reports whether the attempt is a hold lookup, which would withdraw an intent, has no outcome row, or needs a
// protocol.DecisionResult.TimeoutStart, which a later leader could not derive from an intent.
func (t *transaction) needsTwoRounds() bool {
	return t.expansion != nil && (t.expansion.IsLookingUpHold() || t.isInternal() || t.expansion.HasTimeouts())
}

func (t *transaction) hasHoldTimeouts() bool { return t.expansion != nil && t.expansion.HasTimeouts() }

// setHoldDeadlines starts the timeouts of a transaction that commits now, in the operations for feeds.
func (t *transaction) setHoldDeadlines() (timeoutStart int64) {
	timeoutStart = t.expansion.GetTimeoutStart()
	for index := range t.operations {
		format.SetHoldDeadline(&t.operations[index], timeoutStart, time.Time{})
	}
	return timeoutStart
}

func (t *transaction) mayRetryFailure() bool {
	return t.expansion != nil && t.expansion.MayRetryFailure()
}

// expandHolds sets the operations and voters of the next attempt.
func (t *transaction) expandHolds() {
	if t.expansion == nil {
		t.expansion = t.coordinator.features.Holds.NewExpansion(t.getTransactionID(), t.operations, t.hasReads())
	}
	t.operations = t.expansion.Expand(t.operations)
	t.findVoters()
}

// reviewExpansion precedes the decision. It returns true if it has begun another attempt or ended the transaction instead.
func (t *transaction) reviewExpansion() (isHandled bool) {
	review := t.expansion.ReviewAttempt(t.operations, &t.failure, &t.failureTimestamp)
	//exhaustive:enforce
	switch review {
	case ReviewDecide:
	case ReviewAbandon:
		t.abortAttempt(true)
		t.finishRequest()
	case ReviewRefuse:
		if t.intent != nil {
			t.withdrawIntent((*transaction).sendExpansionRefusal)
		} else {
			t.sendExpansionRefusal()
		}
	case ReviewRetry:
		t.abortAttempt(false)
		if t.expansion.IsLookingUpHold() {
			t.attemptCount--
		}
		t.expandHolds()
		t.beginAttempt()
	}
	return review != ReviewDecide
}

func (t *transaction) sendExpansionRefusal() { t.answerWithoutDecision(t.expansion.GetRefusal()) }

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
