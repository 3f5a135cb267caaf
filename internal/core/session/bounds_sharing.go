package session

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// maxUnsentBoundsCount is the number of shared requests that are sent without waiting for Advance.
	maxUnsentBoundsCount = 1024
	// boundsWaiterBytes approximates the memory of a call that waits for a shared request.
	boundsWaiterBytes = 192
	// maxPooledWaiterCount keeps the requests of a burst out of the pool.
	maxPooledWaiterCount = 128
)

// boundsSharer lets the calls that ask for the bounds of one key before the next Advance share one request.
// A request that has been sent takes no further call, because its answer could be older than that call.
//
// It does not merge different keys, so a row that the leader must read from its disk delays no other.
// See journal/availability-reads.md.
type boundsSharer struct {
	unsent []*sharedBoundsRequest
	// latest has, for each hash of a key, the last such request in unsent. A collision only costs a request.
	latest [maxUnsentBoundsCount]*sharedBoundsRequest
	pool   pool.Pool[sharedBoundsRequest]
}

type sharedBoundsRequest struct {
	session *Session
	// scope has the latest deadline of waiters, which are all in one multiple of sweepInterval.
	scope     callScope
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
func (s *Session) shareBoundsRequest(scope *callScope, shard keyspace.ShardID, key string, waiter boundsWaiter) {
	sharer, hashIndex := &s.boundsSharer, xxhash.Sum64String(key)%maxUnsentBoundsCount
	r := sharer.latest[hashIndex]
	if r == nil || string(r.key) != key || r.scope.minTimestamp != scope.minTimestamp || r.scope.deadline/sweepInterval != scope.deadline/sweepInterval {
		r = sharer.pool.Get()
		r.session, r.scope, r.shard, r.key, r.hashIndex = s, *scope, shard, append(r.key[:0], key...), hashIndex
		sharer.unsent, sharer.latest[hashIndex] = append(sharer.unsent, r), r
	}
	r.scope.deadline, r.waiters = max(r.scope.deadline, scope.deadline), append(r.waiters, waiter)
	if s.queuedBytes += boundsWaiterBytes; len(sharer.unsent) >= maxUnsentBoundsCount || s.isClosed {
		s.sendSharedBoundsRequests()
	}
}

// sendSharedBoundsRequests may be called again by the callback of a request that fails at once.
func (s *Session) sendSharedBoundsRequests() {
	sharer := &s.boundsSharer
	var keys [1]string
	for len(sharer.unsent) > 0 {
		last := len(sharer.unsent) - 1
		r := sharer.unsent[last]
		sharer.unsent[last], sharer.unsent, sharer.latest[r.hashIndex] = nil, sharer.unsent[:last], nil
		keys[0] = unsafe.String(unsafe.SliceData(r.key), len(r.key))
		s.startExchange(exchangeConfig{callScope: r.scope, shard: r.shard, handler: r}, &wire.Request{Method: wire.MethodBounds, Keys: keys[:]})
	}
}

func (r *sharedBoundsRequest) handleResponse(_ int, response *wire.Response, _ bool) {
	r.session.queuedBytes -= len(r.waiters) * boundsWaiterBytes
	for _, waiter := range r.waiters {
		waiter.call.handleResponse(waiter.groupIndex, response, false)
	}
	clear(r.waiters)
	if r.waiters = r.waiters[:0]; cap(r.waiters) <= maxPooledWaiterCount {
		r.session.boundsSharer.pool.Put(r)
	}
}
