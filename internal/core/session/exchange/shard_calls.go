package exchange

import (
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// CallAllShards passes done the highest Timestamp of the responses, or the first error as soon as it arrives.
// A wire.CutCloseRequest waits for all shards even after an error. A change of the shard count restarts the call.
func (r *Router) CallAllShards(scope Scope, request wire.Request, done func(highestTimestamp uint64, err error)) {
	r.callAllShards(Spec{Scope: scope}, request, done)
}

// callAllShards completes spec for each shard.
func (r *Router) callAllShards(spec Spec, request wire.Request, done func(highestTimestamp uint64, err error)) {
	shardCount := r.GetShardCount()
	remainingCount, highestTimestamp := shardCount, uint64(0)
	request.Epoch = r.config.Keyspace.GetEpoch()
	var firstErr error
	handler := HandlerFunc(func(shard int, response *wire.Response, _ bool) {
		highestTimestamp = max(highestTimestamp, response.Timestamp)
		if remainingCount--; remainingCount < 0 {
			return
		}
		if response.Code == wire.CodeWrongShard {
			remainingCount = 0
			r.callAllShards(spec, request, done)
			return
		}
		if err := GetError(response); err != nil && firstErr == nil {
			firstErr = r.WrapShardError(keyspace.ShardID(shard), err)
		}
		if firstErr != nil && (remainingCount == 0 || request.GetMethod() != wire.MethodCutClose) {
			remainingCount = 0
			done(0, firstErr)
		} else if remainingCount == 0 {
			done(highestTimestamp, nil)
		}
	})
	for shard := 0; shard < shardCount && remainingCount > 0; shard++ {
		spec.Shard, spec.GroupIndex, spec.Handler, spec.RerunsConflicts = keyspace.ShardID(shard), int32(shard), handler, true
		r.StartExchange(spec, &request)
	}
}

// CallLeaderOnce sends request to the known leader of shard, and never repeats it. A replica that no longer
// leads refuses it with kv.RefusalUnavailable.
func (r *Router) CallLeaderOnce(scope Scope, shard keyspace.ShardID, request *wire.Request, done func(*wire.Response)) {
	route := r.routes[shard]
	handler := HandlerFunc(func(replica int, response *wire.Response, _ bool) {
		if response.Code == wire.CodeNotLeader {
			r.handleLeaderLoss(route, replica)
			response.Code, response.Outcome.Refusal = wire.CodeRefused, kv.RefusalUnavailable
		}
		done(response)
	})
	r.expectResponse(route, r.config.Clock())
	r.StartExchange(Spec{Scope: scope, Shard: shard, GroupIndex: int32(route.leader), Handler: handler, IsDirect: true, IsContinuation: true}, request)
}
