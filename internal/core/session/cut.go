package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// cutDistance separates a cut from the clocks, so that none passes it before its shard is armed.
	cutDistance = 1 << 32
	// cutJitter keeps the cuts of concurrent clients apart.
	cutJitter = 1 << 30
	// A reader's cut has these instead, because it spends the shards' budget for client timestamps.
	readerCutDistance, readerCutJitter = 1 << 23, 1 << 22
	// renewInterval is well below the time after which a shard closes an unused cut.
	renewInterval = 5 * time.Second
	// firstPageTimeout is how long one replica has to answer a page. It doubles when all have failed.
	firstPageTimeout = time.Second
	pageRetryDelay   = 100 * time.Millisecond
	// closeTimeout limits the wait for shards to close a cut, which they also do unasked.
	closeTimeout = time.Second
)

// Cut is the state of all shards at one timestamp, which is a prefix of the strict serial order.
// It includes every commit acknowledged before OpenCut. Its methods are calls on its Session.
type Cut struct {
	Timestamp uint64
	session   *Session
	shards    []cutShard
	// owner is set for a reader's cut, whose timestamp another reader may choose too.
	owner lock.Owner
}

type cutShard struct {
	nextKey   string
	renewTime time.Duration
}

// OpenCut makes one attempt at a cut. It ends with a *RefusedError if a shard changes its leader or
// is slow during that attempt. Each of failedAttemptCount earlier failures lengthens the deferral timeout.
func (s *Session) OpenCut(options Options, failedAttemptCount int, done func(*Cut, error)) {
	s.attemptCut(s.newScope(options), false, failedAttemptCount, done)
}

func (s *Session) attemptCut(scope callScope, isReaderCut bool, failedAttemptCount int, done func(*Cut, error)) {
	cut := &Cut{session: s, shards: make([]cutShard, len(s.routes))}
	newArmRequest := func(highestClock uint64) wire.Request {
		const lowBits = wire.ReaderCutFlag | (wire.BarrierAlignment - 1)
		owner := s.newOwner()
		if isReaderCut {
			cut.Timestamp, cut.owner = (highestClock+readerCutDistance+s.random.Uint64N(readerCutJitter))&^lowBits|wire.ReaderCutFlag, owner
		} else {
			cut.Timestamp = (highestClock + cutDistance + s.random.Uint64N(cutJitter)) &^ lowBits
		}
		return wire.Request{Method: wire.MethodCutArm, CutTimestamp: cut.Timestamp, Owner: owner}
	}
	finishAttempt := func(_ uint64, err error) {
		switch {
		case err == nil:
			done(cut, nil)
		case cut.Timestamp == 0:
			done(nil, err)
		default:
			cut.Close(func() { done(nil, err) })
		}
	}
	s.runFullBarrier(scope, failedAttemptCount, newArmRequest, func(timestamp uint64, err error) {
		if err != nil {
			finishAttempt(0, err)
		} else {
			s.callAllShards(scope, wire.Request{Method: wire.MethodCutCapture, CutTimestamp: timestamp}, finishAttempt)
		}
	})
}

// callAllShards passes done the highest Timestamp of the responses, or the first error as soon as it arrives.
func (s *Session) callAllShards(scope callScope, request wire.Request, done func(highestTimestamp uint64, err error)) {
	remainingCount, highestTimestamp := len(s.routes), uint64(0)
	handler := handlerFunc(func(shard int, response *wire.Response, _ bool) {
		highestTimestamp = max(highestTimestamp, response.Timestamp)
		if remainingCount--; remainingCount < 0 {
			return
		}
		if err := getError(response); err != nil && request.Method != wire.MethodCutClose {
			remainingCount = 0
			done(0, fmt.Errorf("shard %d: %w", shard, err))
		} else if remainingCount == 0 {
			done(highestTimestamp, nil)
		}
	})
	for shard := 0; shard < len(s.routes) && remainingCount > 0; shard++ {
		s.startExchange(exchangeConfig{callScope: scope, shard: keyspace.ShardID(shard), groupIndex: int32(shard), handler: handler, rerunsConflicts: true}, &request)
	}
}

// Close lets all shards discard the cut.
func (c *Cut) Close(done func()) {
	request := wire.Request{Method: wire.MethodCutClose, CutTimestamp: c.Timestamp, Owner: c.owner}
	c.session.callAllShards(c.session.newScope(Options{Timeout: closeTimeout}), request, func(uint64, error) { done() })
}

// CutPage has stored rows in key order, outcome rows included. It may be empty.
type CutPage struct {
	Rows    []rowstore.Row
	HasMore bool
	// MinIDTime is the time in Unix milliseconds below which the cut may lack the outcome of a UUIDv7.
	MinIDTime uint64
}

// ReadPage reads the next page of shard, of at most rowLimit rows. A shard that is not read for 30 s
// closes the cut. The error is then a *RefusedError, as it is when all replicas have restarted.
func (c *Cut) ReadPage(options Options, shard keyspace.ShardID, rowLimit int, done func(CutPage, error)) {
	s, state := c.session, &c.shards[shard]
	if now := s.config.Clock(); now >= state.renewTime {
		state.renewTime = now + renewInterval
		s.renewCut(shard, c.Timestamp)
	}
	request := wire.Request{Method: wire.MethodCutScan, CutTimestamp: c.Timestamp, StartKey: state.nextKey, Limit: rowLimit}
	s.callReplicas(s.newScope(options), shard, request, func(response *wire.Response) {
		if err := getError(response); err != nil {
			done(CutPage{}, fmt.Errorf("shard %d: %w", shard, err))
			return
		}
		state.nextKey = response.NextKey
		done(CutPage{Rows: slices.Clone(response.StoredRows), HasMore: response.NextKey != "", MinIDTime: response.Timestamp}, nil)
	})
}

// renewCut does not wait for the response.
func (s *Session) renewCut(shard keyspace.ShardID, timestamp uint64) {
	s.startExchange(exchangeConfig{callScope: s.newScope(Options{Timeout: renewInterval}), shard: shard, handler: handlerFunc(func(int, *wire.Response, bool) {})},
		&wire.Request{Method: wire.MethodCutRenew, CutTimestamp: timestamp})
}

// replicaCall asks the replicas of a shard in turn for rows of a cut.
type replicaCall struct {
	session *Session
	scope   callScope
	route   *route
	request wire.Request
	done    func(*wire.Response)

	// replicas are yet to answer in this round, and missingCount have answered that they lack the cut.
	replicas       []int
	missingCount   int
	replicaTimeout time.Duration
}

// callReplicas passes done the last response, which has kv.RefusalConflict only if no replica has the cut.
func (s *Session) callReplicas(scope callScope, shard keyspace.ShardID, request wire.Request, done func(*wire.Response)) {
	call := &replicaCall{session: s, scope: scope, route: &s.routes[shard], request: request, replicaTimeout: firstPageTimeout, done: done}
	call.startRound(0)
}

// startRound orders the replicas: followers before the leader, which has other work, and silent ones last.
// The follower after the leader's number comes second, because a new leader's commits wait for that one.
func (c *replicaCall) startRound(startTime time.Duration) {
	c.replicas, c.missingCount = nil, 0
	for offset := range keyspace.ReplicaCount {
		c.replicas = append(c.replicas, (c.route.leader+keyspace.ReplicaCount-1-offset)%keyspace.ReplicaCount)
	}
	slices.SortStableFunc(c.replicas, func(a, b int) int { return cmp.Compare(c.route.silentReplicas>>a&1, c.route.silentReplicas>>b&1) })
	c.askReplica(startTime)
}

func (c *replicaCall) askReplica(startTime time.Duration) {
	scope := c.scope
	scope.deadline = min(scope.deadline, max(startTime, c.session.config.Clock())+c.replicaTimeout)
	c.session.startExchange(exchangeConfig{callScope: scope, shard: c.route.shard, handler: c, startTime: startTime, isDirect: true, groupIndex: int32(c.replicas[0])}, &c.request)
}

func (c *replicaCall) handleResponse(replica int, response *wire.Response, _ bool) {
	refusal, now := getRefusal(getError(response)), c.session.config.Clock()
	c.replicas = c.replicas[1:]
	c.route.silentReplicas &^= 1 << replica
	switch refusal {
	case kv.RefusalConflict:
		c.missingCount++
	case kv.RefusalTimeout, kv.RefusalUnavailable:
		c.route.silentReplicas |= 1 << replica
	default:
	}
	switch {
	case refusal == kv.RefusalNone || c.missingCount == keyspace.ReplicaCount:
		c.done(response)
	case now >= c.scope.deadline || c.session.isClosed:
		if refusal == kv.RefusalConflict {
			response.Outcome.Refusal = kv.RefusalUnavailable
		}
		c.done(response)
	case len(c.replicas) > 0:
		c.askReplica(0)
	default:
		c.replicaTimeout = min(2*c.replicaTimeout, wire.MaxTimeout)
		c.startRound(now + pageRetryDelay)
	}
}
