package cut

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// firstPageTimeout is how long one replica has to answer a page. It doubles when all have failed.
	firstPageTimeout = time.Second
	pageRetryDelay   = 100 * time.Millisecond
	// A read of a snapshot waits for the leader for at most 1/leaderCheckDivisor of its remaining time.
	leaderCheckDivisor = 4
)

// Reader reads open cuts from any replica, and keeps them open.
type Reader struct {
	partialBudget exchange.PartialBudget
	router        *exchange.Router
	// silentReplicas has, for each shard, a bit for each replica whose last read timed out.
	silentReplicas map[keyspace.ShardID]uint8
	// snapshotMaps has the maps of the latest snapshots, oldest first.
	snapshotMaps []snapshotMap
	broadcasts   []*broadcast
	// waitingBytes is the size of the responses that wait for broadcasts.
	waitingBytes int
}

// NewReader returns a Reader that sends its requests through router.
func NewReader(router *exchange.Router) *Reader {
	return &Reader{router: router, silentReplicas: map[keyspace.ShardID]uint8{}}
}

// replicaCall asks the replicas of a shard in turn for rows of a cut.
type replicaCall struct {
	reader  *Reader
	scope   exchange.Scope
	shard   keyspace.ShardID
	request wire.CutBody
	done    func(*wire.Response)

	// replicas are yet to answer in this round, and missingCount have answered that they lack the cut.
	replicas       []int
	missingCount   int
	replicaTimeout time.Duration
	// mayLag is true if one of those may still open the cut.
	mayLag bool
	// roundStartTime is when the first request of this round may be sent.
	roundStartTime time.Duration
}

// callReplicas passes done the last response, which has kv.RefusalConflict only if no replica has the cut, or will have it.
func (r *Reader) callReplicas(scope exchange.Scope, shard keyspace.ShardID, request wire.CutBody, done func(*wire.Response)) {
	call := &replicaCall{reader: r, scope: scope, shard: shard, request: request, replicaTimeout: firstPageTimeout, done: done}
	call.startRound(0)
}

// startRound orders the replicas: followers before the leader, which has other work, and silent ones last.
// The follower after the leader's number comes second, because a new leader's commits wait for that one.
func (c *replicaCall) startRound(startTime time.Duration) {
	c.replicas, c.missingCount, c.mayLag, c.roundStartTime = nil, 0, false, startTime
	for offset := range keyspace.ReplicaCount {
		c.replicas = append(c.replicas, (c.reader.router.GetLeader(c.shard)+keyspace.ReplicaCount-1-offset)%keyspace.ReplicaCount)
	}
	slices.SortStableFunc(c.replicas, func(a, b int) int {
		return cmp.Compare(c.reader.silentReplicas[c.shard]>>a&1, c.reader.silentReplicas[c.shard]>>b&1)
	})
	c.askReplica(startTime)
}

func (c *replicaCall) askReplica(startTime time.Duration) {
	scope := c.scope
	scope.Deadline = min(scope.Deadline, max(startTime, c.reader.router.GetTime())+c.replicaTimeout)
	c.reader.router.StartExchange(exchange.Spec{Scope: scope, Shard: c.shard, Handler: c, StartTime: startTime, IsDirect: true, GroupIndex: int32(c.replicas[0])}, &wire.Request{Body: c.request})
}

func (c *replicaCall) HandleResponse(replica int, response *wire.Response, _ bool) {
	refusal := exchange.GetRefusal(exchange.GetError(response))
	c.replicas = c.replicas[1:]
	c.reader.silentReplicas[c.shard] &^= 1 << replica
	switch refusal {
	case kv.RefusalConflict:
		c.missingCount++
	case kv.RefusalInDoubt:
		c.missingCount, c.mayLag = c.missingCount+1, true
	case kv.RefusalTimeout, kv.RefusalUnavailable:
		c.reader.silentReplicas[c.shard] |= 1 << replica
	default:
	}
	switch isMissing := c.missingCount == keyspace.ReplicaCount; {
	case response.Code == wire.CodeWrongShard:
		c.done(response)
	case response.Code == wire.CodeCutClosed:
		// The replica may be a deposed leader whose successor has committed the open record.
		c.askLeader()
	case refusal == kv.RefusalNone || isMissing && !c.mayLag:
		c.done(response)
	case isMissing:
		c.askLeader()
	default:
		c.continueCall(response)
	}
}

// askLeader distinguishes a closed cut from one whose open record the replicas have yet to apply.
func (c *replicaCall) askLeader() {
	c.reader.renewCut(c.scope, c.replicaTimeout, c.shard, c.request.GetCutTimestamp(), func(code wire.Code) {
		if code == wire.CodeCutClosed {
			c.done(&wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: kv.RefusalConflict}})
		} else {
			c.continueCall(&wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: kv.RefusalUnavailable}})
		}
	})
}

// renewCut asks the leader of shard. It passes done wire.CodeCutClosed for a closed cut, and wire.CodeRefused if no leader answers within timeout.
func (r *Reader) renewCut(scope exchange.Scope, timeout time.Duration, shard keyspace.ShardID, timestamp uint64, done func(wire.Code)) {
	if !r.router.GetKeyspace().HasShard(shard) {
		// A shard is removed only once it has no open cut.
		done(wire.CodeCutClosed)
		return
	}
	scope.Deadline = min(scope.Deadline, r.router.GetTime()+timeout)
	handler := exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) { done(response.Code) })
	r.router.StartExchange(exchange.Spec{Scope: scope, Shard: shard, Handler: handler}, r.newRequest(&wire.CutRenewRequest{CutTimestamp: timestamp}))
}

// continueCall asks the next replica after a refusal that is not final.
func (c *replicaCall) continueCall(response *wire.Response) {
	switch now := c.reader.router.GetTime(); {
	case now >= c.scope.Deadline || c.reader.router.IsClosed():
		if refusal := response.Outcome.Refusal; refusal == kv.RefusalConflict || refusal == kv.RefusalInDoubt {
			response.Outcome.Refusal = kv.RefusalUnavailable
		}
		c.done(response)
	case now < c.roundStartTime:
		// The session's queue is full. It would refuse each further request within StartExchange, in unbounded recursion.
		c.done(response)
	case len(c.replicas) > 0:
		c.askReplica(0)
	default:
		c.replicaTimeout = min(2*c.replicaTimeout, wire.MaxTimeout)
		c.startRound(now + pageRetryDelay)
	}
}

// computeLeaderTimeout returns how long a read of a snapshot waits for leaders, without which it can still succeed.
func (r *Reader) computeLeaderTimeout(scope exchange.Scope) time.Duration {
	return min(firstPageTimeout, (scope.Deadline-r.router.GetTime())/leaderCheckDivisor)
}

// CallSnapshot is callReplicas for a snapshot. A successful read renews the snapshot on all shards. A read that finds it
// expired closes it on all shards, so that it no longer counts as open. Both precede done, after which the session may close.
func (r *Reader) CallSnapshot(scope exchange.Scope, shard keyspace.ShardID, request wire.CutBody, done func(*wire.Response)) {
	r.readIfOpen(scope, shard, request, func(response *wire.Response) {
		switch timestamp := request.GetCutTimestamp(); {
		case response.Code == wire.CodeCutClosed || response.Outcome.Refusal == kv.RefusalConflict:
			r.confirmExpiry(scope, shard, timestamp, func(code wire.Code) {
				switch expired := (&wire.Response{Code: wire.CodeCutClosed}); code {
				case wire.CodeWrongShard:
					done(&wire.Response{Code: code})
				case wire.CodeRefused:
					done(expired)
				default:
					r.respondAfterBroadcast(scope, &wire.CutCloseRequest{CutTimestamp: timestamp}, shard, expired, done)
				}
			})
		case response.Code == wire.CodeOK:
			r.respondAfterBroadcast(scope, &wire.CutRenewRequest{CutTimestamp: timestamp}, shard, response, done)
		default:
			done(response)
		}
	})
}

// readIfOpen asks the leader first, because a follower may have missed the close. A shard without a leader still
// serves the snapshot, in the remaining time.
func (r *Reader) readIfOpen(scope exchange.Scope, shard keyspace.ShardID, request wire.CutBody, done func(*wire.Response)) {
	r.renewCut(scope, r.computeLeaderTimeout(scope), shard, request.GetCutTimestamp(), func(code wire.Code) {
		if code == wire.CodeCutClosed || code == wire.CodeWrongShard {
			done(&wire.Response{Code: code})
		} else {
			r.callReplicas(scope, shard, request, done)
		}
	})
}

// ReadSnapshot passes done one row for each key, from the snapshot with timestamp.
func (r *Reader) ReadSnapshot(scope exchange.Scope, timestamp uint64, keys []string, done func([]kv.Row, error)) {
	if scope.MinTimestamp > timestamp {
		done(nil, fmt.Errorf("%w: min_timestamp %d is above the snapshot's timestamp %d", kv.ErrInvalid, scope.MinTimestamp, timestamp))
		return
	}
	var likelyShard keyspace.ShardID
	if len(keys) > 0 {
		likelyShard = r.router.GetKeyspace().GetShard(keys[0])
	}
	r.FindSnapshotMap(scope, timestamp, likelyShard, func(shardMap keyspace.Map, err error) {
		if err != nil {
			done(nil, err)
		} else {
			r.readGroups(scope, timestamp, keys, exchange.GroupKeys(shardMap, nil, len(keys), func(index int) string { return keys[index] }), done)
		}
	})
}

func (r *Reader) readGroups(scope exchange.Scope, timestamp uint64, keys []string, groups []exchange.KeyGroup, done func([]kv.Row, error)) {
	counter := exchange.ResponseCounter{RemainingCount: len(groups)}
	rows := make([]kv.Row, len(keys))
	for _, group := range groups {
		request := &wire.CutReadRequest{CutTimestamp: timestamp, Keys: exchange.AppendSelected(nil, keys, group.Indexes)}
		r.CallSnapshot(scope, group.Shard, request, func(response *wire.Response) {
			addedBytes := 0
			if counter.AcceptResponse(response, len(response.Fetched), len(group.Indexes)) {
				for position, index := range group.Indexes {
					rows[index] = response.Fetched[position].Row
					addedBytes += len(rows[index].Value)
				}
			}
			if !counter.RetainBytes(&r.partialBudget, addedBytes) {
				clear(rows)
			}
			switch {
			case counter.RemainingCount > 0:
			case exchange.IsWrongShard(counter.Err):
				r.ReadSnapshot(scope, timestamp, keys, done)
			case counter.Err != nil:
				done(nil, counter.Err)
			default:
				done(rows, nil)
			}
		})
	}
}
