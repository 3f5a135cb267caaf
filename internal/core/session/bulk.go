package session

import (
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Leaders delay bulk commits behind small ones. So that small ones do not wait behind them here, bulk
// commits have their own parked list, their own maxInFlightBytes, and half of Config.MaxQueuedBytes.

func (e *exchange) isBulk() bool { return e.size >= flow.BulkBytes && e.method == wire.MethodCommit }

// getInFlightList returns the list that holds e while it is in flight.
func (r *route) getInFlightList(e *exchange) *exchangeList {
	if e.isBulk() {
		return &r.bulkInFlight
	}
	return &r.inFlight
}

// sendParkedBulk is sendParked for bulk commits.
func (s *Session) sendParkedBulk(route *route) {
	for route.bulk.first != nil && route.isServing && route.bulkInFlight.byteCount < maxInFlightBytes {
		now, e := s.config.Clock(), route.bulk.first
		if !e.isUnknown() && e.deadline-now < e.timeout/3 {
			s.failExchange(e, kv.RefusalOverloaded)
		} else {
			route.unparkExchange(now, e, true)
			s.resendExchange(route, e)
		}
	}
}

// selectCoordinator returns the shard of the transaction ID, or pins a bulk request to the shard that
// owns most of its bytes. That leader then paces all bulk writes to its rows, whatever their IDs, and
// logs them once instead of twice.
func (s *Session) selectCoordinator(request *wire.Request) keyspace.ShardID {
	getBytes := func(index int) int { return len(request.Operations[index].Key) + len(request.Operations[index].Value) }
	idShard, totalBytes := s.shardMap.GetTransactionShard(request.TransactionID), 0
	for index := range request.Operations {
		totalBytes += getBytes(index)
	}
	if totalBytes < flow.BulkBytes {
		return idShard
	}
	shardBytes := make([]int, len(s.routes))
	for index := range request.Operations {
		shard := s.shardMap.GetShard(request.Operations[index].Key)
		if shardBytes[shard] += getBytes(index); shardBytes[shard] > totalBytes/2 {
			request.IsPinned = shard != idShard
			return shard
		}
	}
	return idShard
}
