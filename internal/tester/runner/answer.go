package runner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// resolveInterval is the shortest time between two calls of ResolveOutcome for one ID. It bounds the
// error of the measured time to resolution.
const resolveInterval = 200 * time.Millisecond

// processAnswer records an answered call, and frees it or schedules its resolution.
func (w *worker) processAnswer(c *call) error {
	if c.role == roleHoldLookup {
		w.processHoldLookup(c)
		return nil
	}
	_, isMismatch := errors.AsType[*client.MismatchError](c.err)
	if c.err != nil && !isMismatch {
		return fmt.Errorf("stream %s: %w", c.request.Stream.Name, c.err)
	}
	w.takePhaseSample(c)
	w.shards = w.shards[:0]
	isDeferred := w.deferAnswer(c)
	switch {
	case isDeferred:
		w.finalIDs.offerCall(c)
	case c.role == roleResolution:
		// The wait in w.resolutions counts toward the time to resolution.
		interval := history.Interval{Invoked: c.dueTime, Completed: c.interval.Completed}
		w.recorder.RecordOutcomeQuery(&history.OutcomeQuery{
			Interval: interval, TransactionID: c.request.ID.String(), IsResolve: true, Outcome: c.outcome,
		})
		w.finalIDs.offerCall(c)
	case c.request.Stream.Kind == workload.KindAudit:
		for shard := range keyspace.ShardID(w.timeline.GetSlotMap().GetShardCount()) {
			w.shards = append(w.shards, shard)
		}
	case c.request.Stream.Kind.IsRead():
		w.recordRead(c)
	default:
		w.recordTransaction(c, isMismatch)
		w.finalIDs.offerCall(c)
	}
	if c.role == roleScheduled {
		w.unansweredCount--
		// A repeated refund would draw another order.
		mayRetry := c.outcome.RetryAfter > 0 && c.outcome.Status == kv.StatusRefused && c.request.Stream.Kind != workload.KindRefund && !c.request.IsHoldEnd()
		if !isDeferred && (!mayRetry || !w.scheduleRetry(c.request.Number, c.dueTime, c.interval.Completed+c.outcome.RetryAfter)) {
			w.countAnswer(c)
			if c.request.Stream.Kind == workload.KindCheckout {
				w.continueCheckout(c)
			}
		}
	}
	isNewOrder := c.outcome.Status == kv.StatusCommitted && c.request.CreatesOrder() && c.role != roleDuplicate
	if isNewOrder && w.orders != nil {
		key := c.request.RequestKey
		if !key.Assignments.IsSet {
			key.Assignments = workload.ParseAssignments(c.outcome.Selections)
		}
		w.orders.addPurchase(key)
	}
	w.continueCall(c)
	return nil
}

// countAnswer adds a scheduled call to the statistics, after w.shards has been set.
func (w *worker) countAnswer(c *call) {
	w.statistics.addAnswer(c, w.shards, w.timeline.IsReachable(w.shards, c.dueTime, c.interval.Completed))
}

func (w *worker) continueCall(c *call) {
	switch {
	case c.role == roleResolution && !c.outcome.Status.IsFinal() && !w.isAbandoned.Load():
		c.dueTime = c.interval.Invoked + resolveInterval
		w.delayCall(c)
	case c.role == roleResolution:
		w.endResolution(c)
	case c.outcome.Status == kv.StatusUnknown:
		w.queueResolution(c)
	default:
		w.releaseCall(c)
	}
}

// recordRead records a read that was answered, and sets w.shards.
func (w *worker) recordRead(c *call) {
	keys := w.builder.BuildReadKeys(&c.request)
	for _, key := range keys {
		w.addShard(w.timeline.GetSlotMap().GetShard(key))
	}
	switch {
	case c.outcome.Status != kv.StatusCommitted, c.request.Stream.Kind == workload.KindWatch:
	case c.request.Stream.Kind == workload.KindAvailability:
		w.recorder.RecordBounds(&history.BoundsRead{Interval: c.interval, Keys: keys, Bounds: c.bounds})
	default:
		w.recorder.RecordRead(&history.Read{Interval: c.interval, Keys: keys, Rows: c.rows, Timestamp: c.outcome.Timestamp})
	}
}

// recordTransaction records a call of Commit or Transact, and sets w.shards.
func (w *worker) recordTransaction(c *call, isMismatch bool) {
	transactionID, operations := w.builder.BuildTransaction(&c.request)
	w.addShard(w.timeline.GetSlotMap().GetTransactionShard(transactionID))
	if w.addOperationShards(operations); w.watches != nil && !c.outcome.IsDuplicate {
		w.watches.offerSample(operations, &c.outcome, c.interval.Completed)
	}
	if w.recordedRequest = &c.request; c.request.IsHoldEnd() && !c.request.CreatesOrder() {
		w.addOperationShards(w.holdBuilder.BuildHold(&c.request))
	}
	for _, step := range c.request.ListSteps {
		w.addShard(w.timeline.GetSlotMap().GetShard(step.Key))
	}
	var inflow history.Assets
	inflow.Seats, inflow.Money = c.request.GetInflow()
	if c.request.IsInteractive() {
		w.recorder.RecordTransact(&history.Transact{
			Interval: c.interval, TransactionID: transactionID, Attempts: c.attempts, Outcome: c.outcome, IsMismatch: isMismatch, Inflow: inflow,
		})
		return
	}
	w.recorder.RecordCommit(&history.Commit{
		Interval: c.interval, TransactionID: transactionID, Operations: operations, Outcome: c.outcome, IsMismatch: isMismatch, Inflow: inflow,
	})
}

func (w *worker) addOperationShards(operations []kv.Operation) {
	for index := range operations {
		if operations[index].Kind != kv.OperationHold {
			w.addShard(w.timeline.GetSlotMap().GetShard(operations[index].Key))
		}
	}
}

func (w *worker) addShard(shard keyspace.ShardID) {
	if !slices.Contains(w.shards, shard) {
		w.shards = append(w.shards, shard)
	}
}
