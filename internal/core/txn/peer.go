package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// overdueAge is the age at which unfinished work with another shard starts a probe of that shard.
	overdueAge = 60 * time.Millisecond
	// probeInterval is the period of pings to a silent shard, and slowProbeInterval that after
	// unreachableSilence.
	probeInterval     = 40 * time.Millisecond
	slowProbeInterval = 200 * time.Millisecond
	// unavailableSilence is the time without an answer to a probe after which work that needs the
	// shard is refused for a retry. After unreachableSilence, which outlasts an election, the
	// refusal is reported to the application.
	unavailableSilence = 100 * time.Millisecond
	unreachableSilence = 2 * time.Second
	// maxRoundTrip bounds the effect of one slow answer on later failure detection.
	maxRoundTrip = time.Second
	// voteDelayWeight is the inverse weight of a sample in the moving average.
	voteDelayWeight = 32
	// resendInterval is the period of retransmission to a shard that shows no sign of loss.
	resendInterval = 500 * time.Millisecond
)

// peerTable tracks the leader of every other shard, and whether it answers. It affects only where
// and when messages are sent, and which requests are refused early, so a wrong entry costs time.
type peerTable struct {
	*environment
	// wallClocks has the Unix milliseconds of the last pong from each other replica of this shard.
	wallClocks [keyspace.ReplicaCount]uint64
	peers      []peer
	// copyFilters has one filter for each shard, or is nil until the first forwarded message.
	copyFilters []copyFilter
	// hasChanged is true if the unfinished work must be checked against the state of the peers.
	hasChanged bool
	// isProbing is true while some shard has not answered a probe.
	isProbing bool
	// voteDelay is the moving average of the time from a prepare to its vote, over all shards.
	// It is forgotten at voteDelayExpiry.
	voteDelay, voteDelayExpiry, minVoteDelay time.Duration
	// nextPingAllTime limits the rate of pingAllLeaders.
	nextPingAllTime time.Duration
}

func newPeerTable(env *environment) *peerTable {
	t := &peerTable{environment: env, peers: make([]peer, env.shards.ShardCount)}
	for index := range t.peers {
		shard := keyspace.ShardID(index)
		t.peers[index].leader = wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
	}
	t.resetWatches()
	return t
}

func (t *peerTable) getPeer(shard keyspace.ShardID) *peer { return &t.peers[shard] }

// resetWatches forgets the outstanding work, which ends with a leader's term.
func (t *peerTable) resetWatches() {
	t.isProbing = false
	for index := range t.peers {
		t.peers[index].peerWatch = peerWatch{voteLimit: flow.NewPeerLimit()}
	}
}

func (t *peerTable) handleDisconnect(address wire.Address) {
	if shard := address.GetShard(); int(shard) < len(t.peers) && t.peers[shard].leader == address {
		t.recordLoss(&t.peers[shard])
	}
}

// peer is what this replica knows of another shard.
type peer struct {
	leader wire.Address
	term   uint64
	// lossTime is the last moment at which messages sent to the shard may have been lost.
	lossTime time.Duration
	// roundTrip is that of the last answered ping. It extends the silence that a distant shard is allowed.
	roundTrip time.Duration
	peerWatch
}

// peerWatch is a leader's failure detector for one shard.
type peerWatch struct {
	// workCount counts the votes, decisions and acknowledgements that the shard has yet to send.
	workCount int
	// replyTime is the later of the start of that work and the last proof that the shard's leader
	// receives our messages. Other traffic from the shard proves nothing under a one-way partition.
	replyTime time.Duration

	// voteLimit counts the prepares that have no answer.
	voteLimit flow.Limit

	isProbed                 bool
	probeStart, nextPingTime time.Duration
	// hasPostponedResend is true if a retransmission became due during the probe.
	hasPostponedResend bool
	// refusal is the reason to refuse work that needs the shard, or RefusalNone.
	refusal kv.RefusalReason
}

func (w *peerWatch) beginWork(now time.Duration) {
	if w.workCount++; w.workCount == 1 {
		w.replyTime = now
	}
}

func (w *peerWatch) endWork() { w.workCount-- }

// getUnreachableShards returns the shards whose leader has stopped answering this leader.
func (t *peerTable) getUnreachableShards() []keyspace.ShardID {
	if !t.isProbing {
		return nil
	}
	var shards []keyspace.ShardID
	for index := range t.peers {
		if t.peers[index].refusal != kv.RefusalNone {
			shards = append(shards, keyspace.ShardID(index))
		}
	}
	return shards
}

func getSilenceRefusal(silence time.Duration) kv.RefusalReason {
	switch {
	case silence < unavailableSilence:
		return kv.RefusalNone
	case silence < unreachableSilence:
		return kv.RefusalUnavailable
	default:
		return kv.RefusalUnreachable
	}
}

func (t *peerTable) recordLoss(p *peer) { p.lossTime, t.hasChanged = t.now, true }

// isResendDue reports whether a message sent at sendTime should be repeated now. During a probe it
// postpones that until the reply.
func (t *peerTable) isResendDue(p *peer, sendTime time.Duration) bool {
	isDue := t.now-sendTime >= resendInterval+t.getAllowance(p) || p.lossTime >= sendTime && t.now > sendTime
	p.hasPostponedResend = p.hasPostponedResend || isDue && p.isProbed
	return isDue && !p.isProbed
}

// getAllowance returns the time by which every timeout of p is extended. A distant shard, or any
// shard on machines that are short of CPU time, is slow and not dead.
func (t *peerTable) getAllowance(p *peer) time.Duration {
	return max(2*p.roundTrip, 4*max(t.voteDelay, t.minVoteDelay))
}

// SetMinVoteDelay sets the least vote delay that timeouts allow for. It covers the start of a load,
// when there is no measurement.
func (e *Engine) SetMinVoteDelay(delay time.Duration) { e.peers.minVoteDelay = delay }

// GetVoteDelay returns the recent average of the time from a prepare to its vote, or 0.
func (e *Engine) GetVoteDelay() time.Duration { return e.peers.voteDelay }

func (t *peerTable) recordVoteDelay(shard keyspace.ShardID, delay, target time.Duration) {
	t.peers[shard].voteLimit.RecordLatency(delay, target)
	t.stages.OneVote.RecordDuration(delay)
	t.voteDelayExpiry = t.now + 2*maxRoundTrip
	t.voteDelay += (min(delay, maxRoundTrip) - t.voteDelay) / voteDelayWeight
}

// recordLeader records that leader leads its shard in term.
func (t *peerTable) recordLeader(leader wire.Address, term uint64) {
	p := &t.peers[leader.GetShard()]
	if term < p.term || term == p.term && leader == p.leader {
		return
	}
	if p.term != 0 || leader != p.leader {
		t.recordLoss(p)
	}
	p.leader, p.term = leader, term
}

// recordReply records an answer from a serving leader.
func (t *peerTable) recordReply(from wire.Address) {
	p := &t.peers[from.GetShard()]
	if from != p.leader {
		return
	}
	if p.refusal != kv.RefusalNone {
		t.recordLoss(p)
	}
	// The next periodic sweep may find the next probe open, and so may every later one.
	t.hasChanged = t.hasChanged || p.hasPostponedResend
	p.replyTime, p.isProbed, p.hasPostponedResend, p.refusal = t.now, false, false, kv.RefusalNone
}

// sendPong repeats pingTime, which is 0 if the pong answers no ping.
func (t *peerTable) sendPong(to wire.Address, pingTime, clock uint64) {
	message := codec.AppendUint(codec.AppendUint(append(t.scratch[:0], byte(kindPong)), pingTime), t.term)
	message = codec.AppendUint(codec.AppendUint(message, clock), t.getUnixMilliseconds())
	t.sendMessage(to, codec.AppendFlags(codec.AppendCount(message, t.leaderReplica-wire.NoLeader), t.isServing))
}

// handlePong returns the sender's clock.
func (t *peerTable) handlePong(from wire.Address, r *codec.Reader) uint64 {
	pingTime, term, clock, wallClock := time.Duration(r.ReadUint()), r.ReadUint(), r.ReadUint(), r.ReadUint()
	leaderReplica := r.ReadBounded(keyspace.ReplicaCount) + wire.NoLeader
	var isServing bool
	r.ReadFlags(&isServing)
	if r.Finish() != nil {
		return 0
	}
	if from.GetShard() == t.shard {
		t.wallClocks[from.GetReplica()] = wallClock
		return 0
	}
	p := &t.peers[from.GetShard()]
	if leaderReplica != wire.NoLeader {
		t.recordLeader(wire.GetNodeAddress(from.GetShard(), leaderReplica), term)
	}
	if isServing && pingTime > 0 {
		p.roundTrip = min(max(t.now-pingTime, 0), maxRoundTrip)
	}
	if isServing {
		t.recordReply(from)
	} else if from == p.leader {
		// The replica has discarded what was sent to it.
		t.recordLoss(p)
	}
	return clock
}

// watchPeers probes the shards that owe an answer and have sent none recently. A probe continues
// until it is answered.
func (t *peerTable) watchPeers() {
	if t.isProbing = false; t.now >= t.voteDelayExpiry {
		t.voteDelay = 0
	}
	for index := range t.peers {
		p := &t.peers[index]
		if !p.isProbed && p.workCount > 0 && t.now-p.replyTime >= overdueAge+t.getAllowance(p) {
			p.isProbed, p.probeStart, p.nextPingTime = true, t.now, t.now
		}
		if !p.isProbed {
			continue
		}
		refusal := getSilenceRefusal(t.now - p.probeStart - t.getAllowance(p))
		t.isProbing, t.hasChanged, p.refusal = true, t.hasChanged || refusal != p.refusal, refusal
		if t.now >= p.nextPingTime {
			t.sendPings(p)
		}
	}
}

func (t *peerTable) sendPings(p *peer) {
	p.nextPingTime = t.now + probeInterval
	if p.refusal == kv.RefusalUnreachable {
		p.nextPingTime = t.now + slowProbeInterval
	}
	// A ping takes as long as a vote where leaders pause for long.
	p.nextPingTime += 4 * t.minVoteDelay
	for replica := range keyspace.ReplicaCount {
		// The first ping goes to the leader alone, which is usually only busy.
		if to := wire.GetNodeAddress(p.leader.GetShard(), replica); to == p.leader || t.now > p.probeStart {
			t.sendPing(to)
		}
	}
}

func (t *peerTable) sendPing(to wire.Address) {
	t.sendMessage(to, codec.AppendUint(append(t.scratch[:0], byte(kindPing)), uint64(t.now)))
}

// pingAllLeaders asks every other shard for its clock.
func (t *peerTable) pingAllLeaders() {
	if t.now < t.nextPingAllTime {
		return
	}
	t.nextPingAllTime = t.now + slowProbeInterval
	for index := range t.peers {
		if keyspace.ShardID(index) != t.shard {
			t.sendPing(t.peers[index].leader)
		}
	}
}
