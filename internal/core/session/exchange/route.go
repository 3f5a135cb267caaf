package exchange

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// responseTimeout is the time without an answer from the leader after which all replicas are probed.
	responseTimeout = 100 * time.Millisecond
	// The interval between probe rounds doubles from minProbeInterval, which suits a leadership
	// transfer, to maxProbeInterval.
	minProbeInterval = 3 * time.Millisecond
	maxProbeInterval = 50 * time.Millisecond
	// silentProbeCount is the number of a leader's unanswered probes from which a forwarder is sought.
	silentProbeCount = 3
	// suspectRoundCount is the number of rounds that a leader may leave unanswered before new
	// requests are queued. A queued commit can be refused, whereas a sent one becomes unknown.
	suspectRoundCount = 6
	// unreachableRoundCount is the number of rounds (about 2 s) without an answer from the leader
	// or from a majority, after which calls are refused. Counting rounds, not time, discounts a pause of the client itself.
	unreachableRoundCount = 44
	// leaderlessWait is how long a call then still waits for a shard whose majority answers without a leader. The
	// answers to one more round arrive in that time, so a call that follows the election is not refused.
	leaderlessWait = 2 * maxProbeInterval
	// idleTimeout is the time after its last use at which a shard without a leader is no longer probed.
	idleTimeout = 5 * time.Second
)

// route tracks the leader and the exchanges of one shard. Requests go only to a replica that has
// answered a probe as the leader, so that a commit to a stopped shard is refused, not unknown.
type route struct {
	shard keyspace.ShardID
	// leader and term come from the latest probe answered by a serving leader. All of inFlight was
	// sent to that leader in that term. Before the first answer, leader is the preferred one.
	leader int
	term   uint64
	// isServing is true while requests are sent to leader.
	isServing     bool
	isUnreachable bool
	// isResponseDue is true if a request was sent after the leader's last message.
	isResponseDue bool

	sendQueue
	inFlight, bulkInFlight exchangeList
	// bulkWaiters are in flight too, and wait for a lock. waitingBytes has their size for each blockingKeyHash.
	bulkWaiters  exchangeList
	waitingBytes map[uint64]int
	lastUseTime  time.Duration

	// dueTime is the time of the next probe round, or Never.
	dueTime       time.Duration
	probeInterval time.Duration
	// leaderMissedRoundCount and shardMissedRoundCount count the rounds since the last answer from the
	// leader and from a majority.
	leaderMissedRoundCount, shardMissedRoundCount int
	// respondedReplicas has a bit for each replica that has answered in the last shardMissedRoundCount.
	respondedReplicas uint8
	// fullReplicas has a bit for each replica whose last answer to a probe reported a full disk.
	fullReplicas uint8
	// lastProbeIDs and lastResponseIDs hold each replica's consecutive probe IDs.
	lastProbeIDs, lastResponseIDs [keyspace.ReplicaCount]uint64
	// disconnectCounts has the broken connections and failed dials since each replica's last answer to a probe.
	disconnectCounts [keyspace.ReplicaCount]int
	// mapHash is the xxhash of the last map that the shard has sent.
	mapHash uint64
}

func newRoute(shard keyspace.ShardID) *route {
	return &route{shard: shard, leader: keyspace.GetPreferredLeader(shard), dueTime: Never, waitingBytes: map[uint64]int{}}
}

func (r *Router) scheduleRound(route *route, dueTime time.Duration) {
	route.dueTime = dueTime
	r.routesDueTime = min(r.routesDueTime, dueTime)
}

// expectResponse starts the response timeout of a serving leader, unless it is running.
func (r *Router) expectResponse(route *route, now time.Duration) {
	route.isResponseDue = true
	if route.dueTime == Never {
		r.scheduleRound(route, now+responseTimeout)
	}
}

// recordResponse notes that replica is alive. One replica that does not lead cannot make its shard serve.
func (r *Router) recordResponse(route *route, replica int) {
	isLeader := route.isServing && replica == route.leader
	if route.respondedReplicas |= 1 << replica; isLeader || bits.OnesCount8(route.respondedReplicas) > keyspace.ReplicaCount/2 {
		if route.isUnreachable {
			route.leaderMissedRoundCount = 0 // The election begins only now.
		}
		route.shardMissedRoundCount, route.respondedReplicas, route.isUnreachable = 0, 0, false
	}
	if isLeader {
		route.leaderMissedRoundCount, route.isResponseDue = 0, false
		r.scheduleRound(route, r.config.Clock()+responseTimeout)
	}
}

// probeAfterSilence follows a response that ends a leader's silence before any probe is answered. Without one more
// probe, whose answer shows whether the earlier ones were lost, the requests of that time would wait for Config.ResendDelay.
func (r *Router) probeAfterSilence(route *route, replica int) {
	if route.leaderMissedRoundCount > 0 && route.isServing && replica == route.leader && !mutation.IsActive("end-of-silence-hides-loss") {
		r.sendProbe(route, replica)
	}
}

// startDiscovery starts probing, unless it is running. The first round goes only to the probable
// leader, so that a client of a healthy cluster opens one connection per shard.
func (r *Router) startDiscovery(route *route) {
	if route.dueTime == Never {
		route.probeInterval = 0
		r.sendProbe(route, route.leader)
		r.scheduleRound(route, r.config.Clock()+responseTimeout)
	}
}

// GetLeader returns the replica that is known or presumed to lead shard.
func (r *Router) GetLeader(shard keyspace.ShardID) int { return r.routes[shard].leader }

// IsLeaderSilent reports whether no leader of shard has answered the last suspectRoundCount probe rounds.
func (r *Router) IsLeaderSilent(shard keyspace.ShardID) bool {
	return r.routes[shard].leaderMissedRoundCount > suspectRoundCount
}

// WrapShardError adds shard to err. For kv.RefusalUnavailable without a known leader it also adds the state of the
// probes, which distinguishes a leader that does not serve, a silent connection and failing dials.
func (r *Router) WrapShardError(shard keyspace.ShardID, err error) error {
	route := r.routes[shard]
	if route.isServing || GetRefusal(err) != kv.RefusalUnavailable {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	var unansweredCounts [keyspace.ReplicaCount]uint64
	for replica := range unansweredCounts {
		unansweredCounts[replica] = route.lastProbeIDs[replica] - route.lastResponseIDs[replica]
	}
	return fmt.Errorf("shard %d: %w (last known leader %d in term %d; unanswered probes by replica %v, disconnections %v)",
		shard, err, route.leader, route.term, unansweredCounts, route.disconnectCounts)
}

// handleLeaderLoss probes all replicas at once if replica was the known or probable leader.
func (r *Router) handleLeaderLoss(route *route, replica int) {
	isFirstRound := route.dueTime != Never && route.probeInterval == 0
	if replica == route.leader && (route.isServing || isFirstRound) {
		route.isServing, route.probeInterval = false, minProbeInterval
		r.scheduleRound(route, r.config.Clock())
	}
}

// HandleDisconnect reports that the connection to peer broke or could not be opened.
func (r *Router) HandleDisconnect(peer wire.Address) {
	if peer.IsClient() || int(peer.GetShard()) >= len(r.routes) {
		return
	}
	route := r.routes[peer.GetShard()]
	for _, node := range r.paths.HandleDisconnect(peer) {
		route.fullReplicas &^= 1 << node.GetReplica()
		route.disconnectCounts[node.GetReplica()]++
		r.handleLeaderLoss(route, node.GetReplica())
		if node.GetReplica() == route.leader {
			r.requeueInFlight(route)
		}
	}
}

// HandleDenial fails the calls that wait for a leader of shard with ErrDenied, because all its
// replicas have refused the connection for the given reason.
func (r *Router) HandleDenial(shard keyspace.ShardID, reason string) {
	route := r.routes[shard]
	// A refusal is an answer. Later calls must not end as unreachable, which invites a retry.
	route.shardMissedRoundCount, route.leaderMissedRoundCount, route.isUnreachable = 0, 0, false
	route.visitQueued(func(e *exchange) {
		r.finishExchange(e, &wire.Response{Code: wire.CodeDenied, Message: reason})
	})
}

// requeueInFlight moves the in-flight exchanges to the send queue, and the commits to its front, because they
// have waited longest. The route must not be serving.
func (r *Router) requeueInFlight(route *route) {
	queuedCount := route.backlog.GetCount()
	for _, list := range [...]*exchangeList{&route.inFlight, &route.bulkInFlight, &route.bulkWaiters} {
		for list.first != nil {
			r.requeueExchange(list.first)
		}
	}
	for index := 0; index < queuedCount && queuedCount < route.backlog.GetCount(); index++ {
		e := route.commits.first
		route.commits.removeExchange(e)
		route.commits.pushExchange(e)
	}
}

func (r *Router) sendProbe(route *route, replica int) {
	route.lastProbeIDs[replica]++
	request := wire.Request{ID: route.lastProbeIDs[replica], Timeout: time.Second, Body: &wire.ProbeRequest{}}
	r.sendRequest(wire.GetNodeAddress(route.shard, replica), &request)
}

func (r *Router) handleProbeResponse(route *route, replica int, response *wire.Response) {
	// A replica answers its last probe again when it begins to serve.
	if lastID := route.lastResponseIDs[replica]; response.ID < lastID || response.ID == lastID && response.Code != wire.CodeOK {
		return
	}
	// A connection delivers in order, so a skipped ID shows that messages were dropped, whereas a
	// leader that is merely slow answers every probe.
	hasLostMessages := response.ID > route.lastResponseIDs[replica]+1
	route.lastResponseIDs[replica], route.disconnectCounts[replica] = response.ID, 0
	if route.fullReplicas &^= 1 << replica; response.Code == wire.CodeRefused && response.Outcome.Refusal == kv.RefusalDiskFull {
		route.fullReplicas |= 1 << replica
	}
	switch {
	case response.Code != wire.CodeOK:
		r.handleLeaderLoss(route, replica)
		r.checkNamedLeader(route, replica, response)
	case response.Term >= route.term && r.config.Keyspace.HasShard(route.shard):
		if hasLostMessages || response.Term != route.term || replica != route.leader {
			route.isServing = false
			r.requeueInFlight(route)
		}
		if !route.isServing {
			route.backlog.ResumeService(r.config.Clock())
		}
		route.leader, route.term, route.isServing = replica, response.Term, true
		route.probeInterval = maxProbeInterval
		r.recordResponse(route, replica)
	}
}

// checkNamedLeader searches for another path to the leader that a follower names, if that leader leaves probes unanswered.
func (r *Router) checkNamedLeader(route *route, follower int, response *wire.Response) {
	if leader := response.Leader; response.Code == wire.CodeNotLeader && leader != wire.NoLeader && leader != follower &&
		route.lastProbeIDs[leader] >= route.lastResponseIDs[leader]+silentProbeCount && !mutation.IsActive("client-uses-no-forwarder") {
		r.paths.ReportSilence(wire.GetNodeAddress(route.shard, leader))
	}
}

// AdvanceRoutes sends the probes that are due.
func (r *Router) AdvanceRoutes(now time.Duration) {
	if now < r.routesDueTime {
		return
	}
	r.routesDueTime = Never
	for _, route := range r.routes {
		if now >= route.dueTime {
			r.runProbeRound(route, now)
		}
		r.routesDueTime = min(r.routesDueTime, route.dueTime)
	}
}

func (r *Router) runProbeRound(route *route, now time.Duration) {
	if route.isIdle(now) || !r.config.Keyspace.HasShard(route.shard) {
		route.dueTime, route.isUnreachable, route.shardMissedRoundCount, route.fullReplicas = Never, false, 0, 0
		route.leaderMissedRoundCount = 0
		return
	}
	for replica := range keyspace.ReplicaCount {
		r.sendProbe(route, replica)
	}
	route.probeInterval = max(route.probeInterval, minProbeInterval)
	route.dueTime = now + route.probeInterval
	route.probeInterval = min(2*route.probeInterval, maxProbeInterval)
	route.leaderMissedRoundCount++
	route.shardMissedRoundCount++
	if route.leaderMissedRoundCount >= silentProbeCount {
		r.RequestKeyspace()
	}
	if route.leaderMissedRoundCount > suspectRoundCount {
		route.isServing = false
	}
	if route.shardMissedRoundCount > unreachableRoundCount && !route.isUnreachable {
		route.isUnreachable = true
		r.requeueInFlight(route)
		// Queueing again refuses every exchange that is not unknown.
		route.visitQueued(r.requeueExchange)
	} else if route.leaderMissedRoundCount > unreachableRoundCount && !route.isUnreachable {
		r.refuseLeaderlessCalls(route, now)
	}
}

// refuseLeaderlessCalls keeps the calls of a shard that cannot elect a leader from using the memory of callers until their deadlines.
func (r *Router) refuseLeaderlessCalls(route *route, now time.Duration) {
	route.visitQueued(func(e *exchange) {
		if startTime := e.Deadline - e.timeout; e.isUnknown() || now-startTime < leaderlessWait {
			r.requeueExchange(e)
		} else {
			r.failExchange(e, kv.RefusalUnreachable)
		}
	})
}

// isBlockedByFullDisks reports whether a full disk is the probable reason why the shard has no leader.
func (r *route) isBlockedByFullDisks() bool { return !r.isServing && r.fullReplicas != 0 }

// cannotElectLeader reports whether a call should be refused instead of waiting for a leader.
func (r *route) cannotElectLeader() bool {
	return r.isUnreachable || !r.isServing && bits.OnesCount8(r.fullReplicas) > keyspace.ReplicaCount/2
}

// isIdle reports whether probing can stop.
func (r *route) isIdle(now time.Duration) bool {
	if r.hasQueuedExchanges() || r.inFlight.first != nil || r.bulk.first != nil || r.bulkInFlight.first != nil || r.bulkWaiters.first != nil {
		return false
	}
	return r.isServing && !r.isResponseDue || now-r.lastUseTime > idleTimeout
}
