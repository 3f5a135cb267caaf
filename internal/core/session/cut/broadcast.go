package cut

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// maxBroadcastCount limits Reader.broadcasts. Evicting an entry only causes an earlier repetition.
	maxBroadcastCount = 64
	// maxWaitingBytes limits Reader.waitingBytes, except for the read that starts a broadcast.
	maxWaitingBytes = 64 << 20
)

// broadcast records that this session has sent all shards a renewal or a close of a snapshot.
type broadcast struct {
	method              wire.Method
	timestamp           uint64
	startTime, deadline time.Duration
	// waiters run once all shards have answered, or at deadline. It is nil from then on.
	waiters []func()
}

// respondAfterBroadcast passes done the response of a read from readShard, once request has been sent to all shards within
// renewInterval. The read waits for a broadcast in progress, unless that could outlast its own timeout for leaders.
func (r *Reader) respondAfterBroadcast(scope exchange.Scope, request wire.CutBody, readShard keyspace.ShardID, response *wire.Response, done func(*wire.Response)) {
	now := r.router.GetTime()
	deadline := now + r.computeLeaderTimeout(scope)
	r.broadcasts = slices.DeleteFunc(r.broadcasts, func(b *broadcast) bool { return now >= b.startTime+renewInterval })
	hasStarted, isInProgress := false, false
	for _, b := range r.broadcasts {
		if b.method != request.GetMethod() || b.timestamp != request.GetCutTimestamp() {
			continue
		}
		if hasStarted = true; b.waiters == nil || r.waitingBytes >= maxWaitingBytes || mutation.IsActive("snapshot-read-ignores-renewal-in-progress") {
			continue
		}
		if isInProgress = true; b.deadline <= deadline {
			r.addWaiter(b, response, done)
			return
		}
	}
	if hasStarted && !isInProgress {
		done(response)
		return
	}
	if len(r.broadcasts) == maxBroadcastCount {
		r.broadcasts = slices.Delete(r.broadcasts, 0, 1)
	}
	b := &broadcast{method: request.GetMethod(), timestamp: request.GetCutTimestamp(), startTime: now, deadline: deadline}
	r.broadcasts = append(r.broadcasts, b)
	r.addWaiter(b, response, done)
	r.broadcastRequest(request, readShard, deadline, b.runWaiters)
}

// addWaiter copies response, because the router reuses it and its slices.
func (r *Reader) addWaiter(b *broadcast, response *wire.Response, done func(*wire.Response)) {
	retained, byteCount := *response, 0
	retained.Fetched, retained.StoredRows = slices.Clone(response.Fetched), slices.Clone(response.StoredRows)
	for index := range retained.Fetched {
		byteCount += len(retained.Fetched[index].Row.Value)
	}
	for _, row := range retained.StoredRows {
		byteCount += len(row.Key) + len(row.Value)
	}
	r.waitingBytes += byteCount
	b.waiters = append(b.waiters, func() {
		r.waitingBytes -= byteCount
		done(&retained)
	})
}

func (b *broadcast) runWaiters() {
	waiters := b.waiters
	b.waiters = nil
	for _, waiter := range waiters {
		waiter()
	}
}

// broadcastRequest sends request to the leaders of all shards, and calls done once they have answered or deadline has passed.
// A renewal does not wait for readShard, which the read has just renewed. Refused requests continue in the background.
func (r *Reader) broadcastRequest(request wire.CutBody, readShard keyspace.ShardID, deadline time.Duration, done func()) {
	scope, remainingCount := r.router.NewScope(exchange.Options{}), r.router.GetShardCount()
	scope.Deadline = deadline
	finishShard := func(shard keyspace.ShardID, isAnswered bool) {
		if !isAnswered {
			r.sendInBackground(shard, request)
		}
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for shard := range keyspace.ShardID(r.router.GetShardCount()) {
		if shard == readShard && request.GetMethod() == wire.MethodCutRenew || mutation.IsActive("snapshot-read-precedes-its-renewals") {
			finishShard(shard, false)
			continue
		}
		handler := exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) {
			finishShard(shard, response.Code != wire.CodeRefused && response.Code != wire.CodeWrongShard)
		})
		r.router.StartExchange(exchange.Spec{Scope: scope, Shard: shard, Handler: handler}, r.newRequest(request))
	}
}

// sendInBackground retries request for up to renewInterval, and ignores its result.
func (r *Reader) sendInBackground(shard keyspace.ShardID, request wire.CutBody) {
	handler := exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) {
		if response.Code == wire.CodeWrongShard && r.router.GetKeyspace().HasShard(shard) {
			r.sendInBackground(shard, request)
		}
	})
	r.router.StartExchange(exchange.Spec{Scope: r.router.NewScope(exchange.Options{Timeout: renewInterval}), Shard: shard, Handler: handler}, r.newRequest(request))
}
