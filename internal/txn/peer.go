package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/codec"
	"github.com/puckett-rail/puckett/internal/keyspace"
	"github.com/puckett-rail/puckett/internal/wire"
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
	// resendInterval is the period of retransmission to a shard that answers probes.
	resendInterval = 250 * time.Millisecond
)

// peer is what this replica knows of another shard.
type peer struct {
	leader wire.Address
	term   uint64
	// replyTime is the last proof that the shard's leader receives our messages and can answer.
	// Other traffic from the shard proves nothing under a one-way partition.
	replyTime time.Duration
	// lossTime is the last moment at which messages sent to the shard may have been lost.
	lossTime time.Duration

	isProbed                 bool
	probeStart, nextPingTime time.Duration
}

// GetUnreachableShards returns the shards whose leader has stopped answering this leader.
func (e *Engine) GetUnreachableShards(now time.Duration) []keyspace.ShardID {
	if e.leader == nil || !e.leader.isProbing {
		return nil
	}
	var shards []keyspace.ShardID
	for index := range e.peers {
		if e.peers[index].getRefusal(now) != kv.RefusalNone {
			shards = append(shards, keyspace.ShardID(index))
		}
	}
	return shards
}

// getRefusal returns the reason to refuse work that needs the shard, or RefusalNone.
func (p *peer) getRefusal(now time.Duration) kv.RefusalReason {
	switch silence := now - p.probeStart; {
	case !p.isProbed || silence < unavailableSilence:
		return kv.RefusalNone
	case silence < unreachableSilence:
		return kv.RefusalUnavailable
	default:
		return kv.RefusalUnreachable
	}
}

// isResendDue reports whether a message sent at sendTime should be repeated.
func (p *peer) isResendDue(now, sendTime time.Duration) bool {
	return !p.isProbed && (now-sendTime >= resendInterval || p.lossTime >= sendTime && now > sendTime)
}

// noteLeader records that leader leads its shard in term.
func (e *Engine) noteLeader(leader wire.Address, term uint64) {
	p := &e.peers[leader.GetShard()]
	if term < p.term || term == p.term && leader == p.leader {
		return
	}
	if p.term != 0 || leader != p.leader {
		p.lossTime = e.now
	}
	p.leader, p.term = leader, term
}

// noteReply records an answer from a serving leader.
func (e *Engine) noteReply(from wire.Address) {
	if p := &e.peers[from.GetShard()]; from == p.leader {
		p.replyTime, p.isProbed = e.now, false
	}
}

func (e *Engine) sendPong(to wire.Address) {
	message := codec.AppendUint(append(e.scratch[:0], byte(kindPong)), e.term)
	e.sendMessage(to, codec.AppendFlags(codec.AppendCount(message, e.leaderReplica-wire.NoLeader), e.leader != nil))
}

func (e *Engine) handlePong(from wire.Address, r *codec.Reader) {
	term, leaderReplica := r.ReadUint(), r.ReadBounded(keyspace.ReplicaCount)+wire.NoLeader
	var isServing bool
	r.ReadFlags(&isServing)
	if r.Finish() != nil {
		return
	}
	p := &e.peers[from.GetShard()]
	if leaderReplica != wire.NoLeader {
		e.noteLeader(wire.GetNodeAddress(from.GetShard(), leaderReplica), term)
	}
	if isServing {
		e.noteReply(from)
	} else if from == p.leader {
		// The replica has discarded what was sent to it.
		p.lossTime = e.now
	}
}

// watchShard starts a probe if work with shard has been unfinished since startTime for too long,
// and the shard has not answered anything recently.
func (l *leader) watchShard(shard keyspace.ShardID, startTime time.Duration) {
	p := &l.peers[shard]
	if !p.isProbed && l.now-max(startTime, p.replyTime) >= overdueAge {
		p.isProbed, p.probeStart, p.nextPingTime = true, l.now, l.now
	}
}

func (l *leader) sendProbes() {
	l.isProbing = false
	for index := range l.peers {
		p := &l.peers[index]
		l.isProbing = l.isProbing || p.isProbed
		if !p.isProbed || l.now < p.nextPingTime {
			continue
		}
		p.nextPingTime = l.now + probeInterval
		if p.getRefusal(l.now) == kv.RefusalUnreachable {
			p.nextPingTime = l.now + slowProbeInterval
		}
		ping := append(l.scratch[:0], byte(kindPing))
		for replica := range keyspace.ReplicaCount {
			// The first ping goes to the leader alone, which is usually only busy.
			if to := wire.GetNodeAddress(keyspace.ShardID(index), replica); to == p.leader || l.now > p.probeStart {
				l.sendMessage(to, ping)
			}
		}
	}
}
