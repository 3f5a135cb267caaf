package cut

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// maxBroadcastCount limits Reader.broadcasts. Evicting an entry only causes an earlier repetition.
const maxBroadcastCount = 64

// broadcast records that this session has sent all shards a renewal or a close of a snapshot.
type broadcast struct {
	method    wire.Method
	timestamp uint64
	startTime time.Duration
}

// recordBroadcast returns false if an equal broadcast has started within renewInterval.
func (r *Reader) recordBroadcast(method wire.Method, timestamp uint64) (isNew bool) {
	now := r.router.GetTime()
	r.broadcasts = slices.DeleteFunc(r.broadcasts, func(b broadcast) bool { return now >= b.startTime+renewInterval })
	if slices.ContainsFunc(r.broadcasts, func(b broadcast) bool { return b.method == method && b.timestamp == timestamp }) {
		return false
	}
	if len(r.broadcasts) == maxBroadcastCount {
		r.broadcasts = slices.Delete(r.broadcasts, 0, 1)
	}
	r.broadcasts = append(r.broadcasts, broadcast{method, timestamp, now})
	return true
}

// broadcastRequest sends request to the leaders of all shards, and calls done once they have answered or timeout has passed.
// A renewal does not wait for readShard, which the read has just renewed. Refused requests continue in the background.
func (r *Reader) broadcastRequest(request wire.Request, readShard keyspace.ShardID, timeout time.Duration, done func()) {
	scope, remainingCount := r.router.NewScope(exchange.Options{}), r.router.GetShardCount()
	scope.Deadline = r.router.GetTime() + timeout
	finishShard := func(shard keyspace.ShardID, isAnswered bool) {
		if !isAnswered {
			r.sendInBackground(shard, request)
		}
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for shard := range keyspace.ShardID(r.router.GetShardCount()) {
		if shard == readShard && request.Method == wire.MethodCutRenew {
			finishShard(shard, false)
			continue
		}
		handler := exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) { finishShard(shard, response.Code != wire.CodeRefused) })
		r.router.StartExchange(exchange.Spec{Scope: scope, Shard: shard, Handler: handler}, &request)
	}
}

// sendInBackground retries request for up to renewInterval, and ignores the response.
func (r *Reader) sendInBackground(shard keyspace.ShardID, request wire.Request) {
	handler := exchange.HandlerFunc(func(int, *wire.Response, bool) {})
	r.router.StartExchange(exchange.Spec{Scope: r.router.NewScope(exchange.Options{Timeout: renewInterval}), Shard: shard, Handler: handler}, &request)
}
