package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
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
	// resendInterval is the period of retransmission to a shard that shows no sign of loss.
	resendInterval = 500 * time.Millisecond
)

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

	isProbed                 bool
	probeStart, nextPingTime time.Duration
	// refusal is the reason to refuse work that needs the shard, or RefusalNone.
	refusal kv.RefusalReason
}

func (w *peerWatch) beginWork(now time.Duration) {
	if w.workCount++; w.workCount == 1 {
		w.replyTime = now
	}
}

func (w *peerWatch) endWork() { w.workCount-- }

// GetUnreachableShards returns the shards whose leader has stopped answering this leader.
func (e *Engine) GetUnreachableShards() []keyspace.ShardID {
	if e.leader == nil || !e.leader.isProbing {
		return nil
	}
	var shards []keyspace.ShardID
	for index := range e.peers {
		if e.peers[index].refusal != kv.RefusalNone {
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

func (e *Engine) recordLoss(p *peer) { p.lossTime, e.hasPeerChanged = e.now, true }

// isResendDue reports whether a message sent at sendTime should be repeated.
func (p *peer) isResendDue(now, sendTime time.Duration) bool {
	return !p.isProbed && (now-sendTime >= resendInterval+2*p.roundTrip || p.lossTime >= sendTime && now > sendTime)
}

// recordLeader records that leader leads its shard in term.
func (e *Engine) recordLeader(leader wire.Address, term uint64) {
	p := &e.peers[leader.GetShard()]
	if term < p.term || term == p.term && leader == p.leader {
		return
	}
	if p.term != 0 || leader != p.leader {
		e.recordLoss(p)
	}
	p.leader, p.term = leader, term
}

// recordReply records an answer from a serving leader.
func (e *Engine) recordReply(from wire.Address) {
	p := &e.peers[from.GetShard()]
	if from != p.leader {
		return
	}
	if p.refusal != kv.RefusalNone {
		e.recordLoss(p)
	}
	// A retransmission may have been postponed by the probe.
	e.hasPeerChanged = e.hasPeerChanged || p.isProbed && p.lossTime+resendInterval > e.now
	p.replyTime, p.isProbed, p.refusal = e.now, false, kv.RefusalNone
}

// sendPong repeats pingTime, which is 0 if the pong answers no ping.
func (e *Engine) sendPong(to wire.Address, pingTime uint64) {
	message := codec.AppendUint(codec.AppendUint(append(e.scratch[:0], byte(kindPong)), pingTime), e.term)
	e.sendMessage(to, codec.AppendFlags(codec.AppendCount(message, e.leaderReplica-wire.NoLeader), e.leader != nil))
}

func (e *Engine) handlePong(from wire.Address, r *codec.Reader) {
	pingTime, term, leaderReplica := time.Duration(r.ReadUint()), r.ReadUint(), r.ReadBounded(keyspace.ReplicaCount)+wire.NoLeader
	var isServing bool
	r.ReadFlags(&isServing)
	if r.Finish() != nil {
		return
	}
	p := &e.peers[from.GetShard()]
	if leaderReplica != wire.NoLeader {
		e.recordLeader(wire.GetNodeAddress(from.GetShard(), leaderReplica), term)
	}
	if isServing && pingTime > 0 {
		p.roundTrip = min(max(e.now-pingTime, 0), maxRoundTrip)
	}
	if isServing {
		e.recordReply(from)
	} else if from == p.leader {
		// The replica has discarded what was sent to it.
		e.recordLoss(p)
	}
}

// watchPeers probes the shards that owe an answer and have sent none recently. A probe continues
// until it is answered.
func (l *leader) watchPeers() {
	l.isProbing = false
	for index := range l.peers {
		p := &l.peers[index]
		if !p.isProbed && p.workCount > 0 && l.now-p.replyTime >= overdueAge+2*p.roundTrip {
			p.isProbed, p.probeStart, p.nextPingTime = true, l.now, l.now
		}
		if !p.isProbed {
			continue
		}
		refusal := getSilenceRefusal(l.now - p.probeStart - 2*p.roundTrip)
		l.isProbing, l.hasPeerChanged, p.refusal = true, l.hasPeerChanged || refusal != p.refusal, refusal
		if l.now >= p.nextPingTime {
			l.sendPings(p)
		}
	}
}

func (l *leader) sendPings(p *peer) {
	p.nextPingTime = l.now + probeInterval
	if p.refusal == kv.RefusalUnreachable {
		p.nextPingTime = l.now + slowProbeInterval
	}
	ping := codec.AppendUint(append(l.scratch[:0], byte(kindPing)), uint64(l.now))
	for replica := range keyspace.ReplicaCount {
		// The first ping goes to the leader alone, which is usually only busy.
		if to := wire.GetNodeAddress(p.leader.GetShard(), replica); to == p.leader || l.now > p.probeStart {
			l.sendMessage(to, ping)
		}
	}
}
