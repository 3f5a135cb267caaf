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

// collectShards returns the shards of the ID of calls, and of all keys of their requests.
func (c *check) collectShards(calls ...history.Record) map[keyspace.ShardID]bool {
	shardMap := keyspace.NewInitialMap(c.metadata.ShardCount)
	shards := map[keyspace.ShardID]bool{shardMap.GetTransactionShard(calls[0].TransactionID): true}
	for index := range calls {
		visitKeys(&calls[index], func(key string, _ *history.Operation) { shards[shardMap.GetShard(key)] = true })
	}
	return shards
}
