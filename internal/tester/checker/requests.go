package checker

import (
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

// visitTransactionCalls visits each call of Commit or Transact that sent a request.
func (w *worker) visitTransactionCalls(visit func(call *history.Record)) {
	for chunkIndex := range w.history.GetChunkCount() {
		w.history.VisitChunk(chunkIndex, history.TransactionKinds, &w.record, func() {
			if len(w.record.Requests) > 0 {
				w.record.RetainStrings()
				visit(&w.record)
			}
		})
	}
}

// visitKeys visits each read and operation of a transaction call. operation is nil for a read.
func visitKeys(call *history.Record, visit func(key string, operation *history.Operation)) {
	if !history.TransactionKinds.Contains(call.Kind) {
		return
	}
	for _, request := range call.Requests {
		for _, read := range request.Reads {
			visit(read.Key, nil)
		}
		for index := range request.Operations {
			for key := range request.Operations[index].ListKeys() {
				visit(key, &request.Operations[index])
			}
		}
	}
}

// collectShards returns the shards that may have owned the ID of calls or a key of their requests, during any of them.
func (c *check) collectShards(calls ...history.Record) map[keyspace.ShardID]bool {
	period := calls[0].Interval
	for index := range calls {
		period = history.Interval{Invoked: min(period.Invoked, calls[index].Invoked), Completed: max(period.Completed, calls[index].Completed)}
	}
	shards, slotMaps := map[keyspace.ShardID]bool{}, c.metadata.ListSlotMaps(period)
	visitSlots(calls, func(slot keyspace.Slot) {
		for _, slotMap := range slotMaps {
			shards[slotMap.GetSlotShard(slot)] = true
		}
	})
	return shards
}

// visitSlots visits the slot of the ID of calls, and that of each key of their requests.
func visitSlots(calls []history.Record, visit func(keyspace.Slot)) {
	visit(keyspace.GetTransactionSlot(calls[0].TransactionID))
	for index := range calls {
		visitKeys(&calls[index], func(key string, _ *history.Operation) { visit(keyspace.GetSlot(key)) })
	}
}
