package session

import (
	"math/bits"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// responseTimeout is the time without an answer from the leader after which all replicas are probed.
	responseTimeout = 100 * time.Millisecond
	// The interval between probe rounds doubles from minProbeInterval, which suits a leadership
	// transfer, to maxProbeInterval.
	minProbeInterval = 3 * time.Millisecond
	maxProbeInterval = 50 * time.Millisecond
	// suspectRoundCount is the number of rounds that a leader may leave unanswered before new
	// requests are parked. A parked commit can be refused, whereas a sent one becomes unknown.
	suspectRoundCount = 6
	// unreachableRoundCount is the number of rounds (about 2 s) without an answer from the leader
	// or from a majority, after which calls are refused. Counting rounds, not time, discounts a pause of the client itself.
	unreachableRoundCount = 44
	// idleTimeout is the time after its last use at which a shard without a leader is no longer probed.
	idleTimeout = 5 * time.Second
)

// route tracks the leader and the exchanges of one shard. Requests go only to a replica that has
// answered a probe as the leader, so that a commit to a stopped shard is refused, not unknown.
type route struct {
	// silentReplicas has a bit for each replica whose last read of a cut timed out.
	silentReplicas uint8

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

	parking
	inFlight, bulkInFlight exchangeList
	lastUseTime            time.Duration

	// dueTime is the time of the next probe round, or Never.
	dueTime       time.Duration
	probeInterval time.Duration
	// leaderMissedRoundCount and shardMissedRoundCount count the rounds since the last answer from the
	// leader and from a majority.
	leaderMissedRoundCount, shardMissedRoundCount int
	// respondedReplicas has a bit for each replica that has answered in the last shardMissedRoundCount.
	respondedReplicas uint8
	// lastProbeIDs and lastResponseIDs hold each replica's consecutive probe IDs.
	lastProbeIDs, lastResponseIDs [keyspace.ReplicaCount]uint64
}

func newRoute(shard keyspace.ShardID) route {
	return route{shard: shard, leader: keyspace.GetPreferredLeader(shard), dueTime: Never}
}

func (s *Session) scheduleRound(route *route, dueTime time.Duration) {
	route.dueTime = dueTime
	s.routesDueTime = min(s.routesDueTime, dueTime)
}

// expectResponse starts the response timeout of a serving leader, unless it is running.
func (s *Session) expectResponse(route *route, now time.Duration) {
	route.isResponseDue = true
	if route.dueTime == Never {
		s.scheduleRound(route, now+responseTimeout)
	}
}

// recordResponse notes that replica is alive. One replica that does not lead cannot make its shard serve.
func (s *Session) recordResponse(route *route, replica int) {
	isLeader := route.isServing && replica == route.leader
	if route.respondedReplicas |= 1 << replica; isLeader || bits.OnesCount8(route.respondedReplicas) > keyspace.ReplicaCount/2 {
		route.shardMissedRoundCount, route.respondedReplicas, route.isUnreachable = 0, 0, false
	}
	if isLeader {
		route.leaderMissedRoundCount, route.isResponseDue = 0, false
		s.scheduleRound(route, s.config.Clock()+responseTimeout)
	}
}

// startDiscovery starts probing, unless it is running. The first round goes only to the probable
// leader, so that a client of a healthy cluster opens one connection per shard.
func (s *Session) startDiscovery(route *route) {
	if route.dueTime == Never {
		route.probeInterval = 0
		s.sendProbe(route, route.leader)
		s.scheduleRound(route, s.config.Clock()+responseTimeout)
	}
}

// handleLeaderLoss probes all replicas at once if replica was the known or probable leader.
func (s *Session) handleLeaderLoss(route *route, replica int) {
	isFirstRound := route.dueTime != Never && route.probeInterval == 0
	if replica == route.leader && (route.isServing || isFirstRound) {
		route.isServing, route.probeInterval = false, minProbeInterval
		s.scheduleRound(route, s.config.Clock())
	}
}

// HandleDisconnect reports that the connection to peer broke or could not be opened.
func (s *Session) HandleDisconnect(peer wire.Address) {
	if peer.IsClient() || int(peer.GetShard()) >= len(s.routes) {
		return
	}
	route := &s.routes[peer.GetShard()]
	s.handleLeaderLoss(route, peer.GetReplica())
	if peer.GetReplica() == route.leader {
		s.parkInFlight(route)
	}
}

// HandleDenial fails the calls that wait for a leader of shard with ErrDenied, because all its
// replicas have refused the connection for the given reason.
func (s *Session) HandleDenial(shard keyspace.ShardID, reason string) {
	route := &s.routes[shard]
	// A refusal is an answer. Later calls must not end as unreachable, which invites a retry.
	route.shardMissedRoundCount, route.isUnreachable = 0, false
	route.visitParked(func(e *exchange) {
		s.finishExchange(e, &wire.Response{Code: wire.CodeDenied, Message: reason})
	})
}

// parkInFlight moves the in-flight exchanges to the parked list. The route must not be serving.
func (s *Session) parkInFlight(route *route) {
	for _, list := range [...]*exchangeList{&route.inFlight, &route.bulkInFlight} {
		for list.first != nil {
			s.requeueExchange(list.first)
		}
	}
}

func (s *Session) sendProbe(route *route, replica int) {
	route.lastProbeIDs[replica]++
	request := wire.Request{Method: wire.MethodProbe, ID: route.lastProbeIDs[replica], Timeout: time.Second}
	s.sendRequest(wire.GetNodeAddress(route.shard, replica), &request)
}

func (s *Session) handleProbeResponse(route *route, replica int, response *wire.Response) {
	if response.ID <= route.lastResponseIDs[replica] {
		return
	}
	// A connection delivers in order, so a skipped ID shows that messages were dropped, whereas a
	// leader that is merely slow answers every probe.
	hasLostMessages := response.ID > route.lastResponseIDs[replica]+1
	route.lastResponseIDs[replica] = response.ID
	switch {
	case response.Code != wire.CodeOK:
		s.handleLeaderLoss(route, replica)
	case response.Term >= route.term:
		if hasLostMessages || response.Term != route.term || replica != route.leader {
			route.isServing = false
			s.parkInFlight(route)
		}
		if !route.isServing {
			route.backlog.ResumeService(s.config.Clock())
		}
		route.leader, route.term, route.isServing = replica, response.Term, true
		route.probeInterval = maxProbeInterval
		s.recordResponse(route, replica)
	}
}

func (s *Session) advanceRoutes(now time.Duration) {
	s.routesDueTime = Never
	for index := range s.routes {
		route := &s.routes[index]
		if now >= route.dueTime {
			s.runProbeRound(route, now)
		}
		s.routesDueTime = min(s.routesDueTime, route.dueTime)
	}
}

func (s *Session) runProbeRound(route *route, now time.Duration) {
	if route.isIdle(now) {
		route.dueTime, route.isUnreachable, route.shardMissedRoundCount = Never, false, 0
		return
	}
	for replica := range keyspace.ReplicaCount {
		s.sendProbe(route, replica)
	}
	route.probeInterval = max(route.probeInterval, minProbeInterval)
	route.dueTime = now + route.probeInterval
	route.probeInterval = min(2*route.probeInterval, maxProbeInterval)
	route.leaderMissedRoundCount++
	route.shardMissedRoundCount++
	if route.leaderMissedRoundCount > suspectRoundCount {
		route.isServing = false
	}
	if route.shardMissedRoundCount > unreachableRoundCount && !route.isUnreachable {
		route.isUnreachable = true
		s.parkInFlight(route)
		// Parking again refuses every exchange that is not unknown.
		route.visitParked(s.requeueExchange)
	}
}

// isIdle reports whether probing can stop.
func (r *route) isIdle(now time.Duration) bool {
	if r.hasParkedExchanges() || r.inFlight.first != nil || r.bulk.first != nil || r.bulkInFlight.first != nil {
		return false
	}
	return r.isServing && !r.isResponseDue || now-r.lastUseTime > idleTimeout
}
