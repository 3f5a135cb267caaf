package bounds

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// maxUnsentBoundsCount is the number of shared requests that are sent without waiting for SendSharedRequests.
	maxUnsentBoundsCount = 1024
	// boundsWaiterBytes approximates the memory of a call that waits for a shared request.
	boundsWaiterBytes = 192
	// maxPooledWaiterCount keeps the requests of a burst out of the pool.
	maxPooledWaiterCount = 128
)

// boundsSharer lets the calls that ask for the bounds of one key before the next SendSharedRequests share one request.
// A request that has been sent takes no further call, because its answer could be older than that call.
//
// It does not merge different keys, so a row that the leader must read from its disk delays no other.
// See journal/availability-reads.md.
type boundsSharer struct {
	unsent []*sharedBoundsRequest
	// latest has, for each hash of a key, the last such request in unsent. A collision only costs a request.
	latest [maxUnsentBoundsCount]*sharedBoundsRequest
	pool   pool.Pool[sharedBoundsRequest]
	// body is scratch space for one request.
	body wire.BoundsRequest
}

type sharedBoundsRequest struct {
	reader *Reader
	// scope has the latest deadline of waiters, which are all in one multiple of SweepInterval.
	scope     exchange.Scope
	shard     keyspace.ShardID
	key       []byte
	hashIndex uint64
	waiters   []boundsWaiter
}

type boundsWaiter struct {
	call       *boundsCall
	groupIndex int
}

// shareBoundsRequest passes waiter the response to a request for key, which it copies.
func (r *Reader) shareBoundsRequest(scope *exchange.Scope, shard keyspace.ShardID, key string, waiter boundsWaiter) {
	sharer, hashIndex := &r.sharer, xxhash.Sum64String(key)%maxUnsentBoundsCount
	shared := sharer.latest[hashIndex]
	if shared == nil || string(shared.key) != key || shared.scope.MinTimestamp != scope.MinTimestamp || shared.scope.Deadline/exchange.SweepInterval != scope.Deadline/exchange.SweepInterval {
		shared = sharer.pool.Get()
		shared.reader, shared.scope, shared.shard, shared.key, shared.hashIndex = r, *scope, shard, append(shared.key[:0], key...), hashIndex
		sharer.unsent, sharer.latest[hashIndex] = append(sharer.unsent, shared), shared
	}
	shared.scope.Deadline, shared.waiters = max(shared.scope.Deadline, scope.Deadline), append(shared.waiters, waiter)
	if r.router.AddQueuedBytes(boundsWaiterBytes); len(sharer.unsent) >= maxUnsentBoundsCount || r.router.IsClosed() {
		r.SendSharedRequests()
	}
}

// SendSharedRequests sends the requests that calls have begun to share. The callback of one that fails at once may call it again.
func (r *Reader) SendSharedRequests() {
	sharer := &r.sharer
	for len(sharer.unsent) > 0 {
		last := len(sharer.unsent) - 1
		shared := sharer.unsent[last]
		sharer.unsent[last], sharer.unsent, sharer.latest[shared.hashIndex] = nil, sharer.unsent[:last], nil
		sharer.body.Keys = append(sharer.body.Keys[:0], unsafe.String(unsafe.SliceData(shared.key), len(shared.key)))
		r.router.StartExchange(exchange.Spec{Scope: shared.scope, Shard: shared.shard, Handler: shared}, &wire.Request{Body: &sharer.body})
	}
}

func (shared *sharedBoundsRequest) HandleResponse(_ int, response *wire.Response, _ bool) {
	shared.reader.router.AddQueuedBytes(-len(shared.waiters) * boundsWaiterBytes)
	for _, waiter := range shared.waiters {
		waiter.call.HandleResponse(waiter.groupIndex, response, false)
	}
	clear(shared.waiters)
	if shared.waiters = shared.waiters[:0]; cap(shared.waiters) <= maxPooledWaiterCount {
		shared.reader.sharer.pool.Put(shared)
	}
}
