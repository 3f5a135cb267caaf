package exchange

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// A client's map is a hint. A shard that it misleads answers wire.CodeWrongShard with its own map, and the router merges that.
// If the request still fits the merged map, its slot is migrating or a shard's hint is behind, and the same request is repeated.
// Otherwise the router sends it to the new owner, or ends it with wire.CodeWrongShard if only its caller can build it again.
// So a caller that restarts at that code does so at most once for each change of the map, unless its exchange IsDirect.

const (
	// A migration pauses its slots for about 50 ms. The first quickRetryCount retries cover several such pauses. They are
	// outside the retry budget, because their backoff would otherwise be many times the pause.
	quickRetryCount, maxQuickBackoff = 16, 32 * time.Millisecond
	// mapRequestInterval is the least time between two calls of RequestKeyspace that send anything.
	mapRequestInterval = 50 * time.Millisecond
)

// mapRequester rotates the receivers of RequestKeyspace.
type mapRequester struct {
	roundCount int
	nextTime   time.Duration
}

func (r *Router) addRoutes() {
	for shard := len(r.routes); shard < r.GetShardCount(); shard++ {
		r.routes, r.reporter.shards = append(r.routes, newRoute(keyspace.ShardID(shard))), append(r.reporter.shards, wire.CallStatistics{})
	}
	r.paths.AddShards(r.GetShardCount())
}

func (r *Router) mergeResponseMap(route *route, encoded []byte) {
	if hash := xxhash.Sum64(encoded); hash != route.mapHash {
		route.mapHash = hash
		if other, err := wire.DecodeShardMap(encoded); err == nil && !mutation.IsActive("client-ignores-map") {
			r.MergeKeyspace(other)
		}
	}
}

// MergeKeyspace adds what other knows to the map, and routes the exchanges of the shards without a leader again. It ignores a conflicting map.
func (r *Router) MergeKeyspace(other keyspace.Map) {
	merged, hasChanged, err := r.config.Keyspace.MergeWith(other)
	if err != nil || !hasChanged {
		return
	}
	r.config.Keyspace = merged
	if r.addRoutes(); r.config.ObserveKeyspace != nil {
		r.config.ObserveKeyspace(merged)
	}
	for _, route := range r.routes {
		if !merged.HasShard(route.shard) {
			route.isServing = false
		}
		if !route.isServing {
			route.visitQueued(r.requeueExchange)
			r.requeueInFlight(route)
		}
	}
}

// RequestKeyspace asks other nodes for their maps. A caller repeats it while a shard is silent, which may have released
// its slots or been removed. Shard 0 is never removed.
func (r *Router) RequestKeyspace() {
	requester, now := &r.mapRequests, r.config.Clock()
	if now < requester.nextTime || mutation.IsActive("client-asks-for-no-map") {
		return
	}
	requester.roundCount, requester.nextTime = requester.roundCount+1, now+mapRequestInterval
	r.sendMapRequest(wire.GetNodeAddress(0, requester.roundCount%keyspace.ReplicaCount))
	if route := r.routes[requester.roundCount%r.GetShardCount()]; route.isServing {
		r.sendMapRequest(wire.GetNodeAddress(route.shard, route.leader))
	} else if route.shard != 0 {
		r.sendMapRequest(wire.GetNodeAddress(route.shard, requester.roundCount/r.GetShardCount()%keyspace.ReplicaCount))
	}
}

func (r *Router) sendMapRequest(to wire.Address) {
	r.sendRequest(to, &wire.Request{Timeout: time.Second, Body: &wire.MapRequest{}})
}

// RefreshShardCount calls done once GetShardCount is at least as recent as that of the leader of shard 0.
func (r *Router) RefreshShardCount(scope Scope, done func(error)) {
	handler := HandlerFunc(func(_ int, response *wire.Response, _ bool) {
		if response.Code == wire.CodeWrongShard {
			response.Code = wire.CodeOK
		}
		done(GetError(response))
	})
	r.StartExchange(Spec{Scope: scope, Handler: handler}, &wire.Request{Epoch: r.config.Keyspace.GetEpoch(), Body: &wire.ValidateRequest{}})
}

// handleWrongShard follows the merge of the response's map. Only the first retry is immediate: a commit could otherwise
// alternate between a redirect and a frozen participant.
func (r *Router) handleWrongShard(e *exchange) {
	r.detachExchange(e)
	switch e.lastRefusal = kv.RefusalUnavailable; {
	case r.rerouteExchange(e, true):
	case e.wrongShardCount == quickRetryCount:
		r.delayExchange(e)
	case e.wrongShardCount == 0:
		e.wrongShardCount++
		r.requeueExchange(e)
	default:
		backoff := min(minBackoff<<(e.wrongShardCount-1), maxQuickBackoff)
		e.wrongShardCount++
		r.exchanges.setDueTime(e, r.config.Clock()+backoff/2+time.Duration(r.random.Int64N(int64(backoff/2))))
	}
}

// rerouteExchange compares a detached exchange with the map, and returns false if the caller must still send it. After
// an answer of its shard, which isAnswered reports, that may be to another e.Shard.
func (r *Router) rerouteExchange(e *exchange, isAnswered bool) (isHandled bool) {
	if r.request.Decode(e.payload) != nil {
		return false
	}
	shardMap, shard := r.config.Keyspace, e.Shard
	switch body := r.request.Body.(type) {
	case *wire.CommitRequest:
		if isPinned := e.isRedirected || body.IsPinned && !e.isRerouted; isPinned && !isAnswered && ownsAnyKey(shardMap, shard, body) {
			return false
		}
		shard, e.isRedirected, e.isRerouted = shardMap.GetTransactionShard(body.TransactionID), false, true
	case *wire.ResolveRequest:
		shard = shardMap.GetTransactionShard(body.TransactionID)
	case *wire.GetOutcomeRequest:
		shard = shardMap.GetTransactionShard(body.TransactionID)
	default:
		if isHandled = !fitsMap(shardMap, shard, &r.request); isHandled {
			r.finishMisrouted(e, body)
		}
		return isHandled
	}
	if shard == e.Shard {
		return false
	}
	e.Shard, r.routes[shard].lastUseTime = shard, r.config.Clock()
	if !isAnswered {
		r.requeueExchange(e)
	}
	return !isAnswered
}

func ownsAnyKey(shardMap keyspace.Map, shard keyspace.ShardID, commit *wire.CommitRequest) bool {
	return slices.ContainsFunc(commit.Operations, func(operation kv.Operation) bool { return shardMap.GetShard(operation.Key) == shard }) ||
		slices.ContainsFunc(commit.Reads, func(read lock.ReadStamp) bool { return shardMap.GetShard(read.Key) == shard })
}

// fitsMap reports whether a caller with shardMap could have sent request to shard.
func fitsMap(shardMap keyspace.Map, shard keyspace.ShardID, request *wire.Request) bool {
	if !shardMap.HasShard(shard) || request.NeedsEpoch() && request.Epoch < shardMap.GetEpoch() {
		return false
	}
	isForeignKey := func(key string) bool { return shardMap.GetShard(key) != shard }
	switch body := request.Body.(type) {
	case *wire.FetchRequest:
		return !slices.ContainsFunc(body.Keys, isForeignKey)
	case *wire.BoundsRequest:
		return !slices.ContainsFunc(body.Keys, isForeignKey)
	case *wire.ValidateRequest:
		return !slices.ContainsFunc(body.Reads, func(read lock.ReadStamp) bool { return isForeignKey(read.Key) })
	case *wire.ScanRequest:
		return shardMap.GetShardSlots(shard).ContainsSlots(cmp.Or(body.Slots, shardMap.GetInitialMap().GetShardSlots(shard)))
	default:
		return true
	}
}

// finishMisrouted ends e, whose request has body.
func (r *Router) finishMisrouted(e *exchange, body wire.Body) {
	switch body := body.(type) {
	case *wire.BoundsRequest:
		e.Handler = r.newBoundsSplitter(e.Spec, body.Keys)
	case *wire.ValidateRequest:
		if len(body.Reads) > 0 {
			// No token is valid at a later owner.
			r.failExchange(e, kv.RefusalConflict)
			return
		}
	}
	r.finishExchange(e, &wire.Response{Code: wire.CodeWrongShard})
}

// newBoundsSplitter returns the handler of a misrouted request for the bounds of keys, whose caller has not kept them. It
// asks their owners, and passes spec.Handler one response.
func (r *Router) newBoundsSplitter(spec Spec, sharedKeys []string) Handler {
	keys := make([]string, len(sharedKeys))
	for index, key := range sharedKeys {
		keys[index] = strings.Clone(key)
	}
	return HandlerFunc(func(callerIndex int, _ *wire.Response, _ bool) {
		groups := r.GroupKeys(nil, len(keys), func(index int) string { return keys[index] })
		result, remainingCount, part := wire.Response{Bounds: make([]kv.Bounds, len(keys))}, len(groups), spec
		part.Handler = HandlerFunc(func(groupIndex int, response *wire.Response, _ bool) {
			switch indexes := groups[groupIndex].Indexes; {
			case len(result.Bounds) == 0:
			case len(response.Bounds) != len(indexes):
				result = wire.Response{Code: response.Code, Outcome: response.Outcome, Message: strings.Clone(response.Message)}
			default:
				for position, index := range indexes {
					result.Bounds[index] = response.Bounds[position]
				}
			}
			if remainingCount--; remainingCount == 0 {
				spec.Handler.HandleResponse(callerIndex, &result, false)
			}
		})
		for groupIndex, group := range groups {
			part.Shard, part.GroupIndex = group.Shard, int32(groupIndex)
			r.StartExchange(part, &wire.Request{Body: &wire.BoundsRequest{Keys: AppendSelected(nil, keys, group.Indexes)}})
		}
	})
}
