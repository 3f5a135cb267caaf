package replica

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// maxProbedShards bounds the pings of one round, which matters during a large partition.
	maxProbedShards = 4
	// probeRoundHeartbeats is the length of a round in heartbeat intervals.
	probeRoundHeartbeats = 3
	// probeRoundsForTransfer is the number of consecutive rounds in which only a follower must
	// reach a shard. One round can end just as that shard elects a leader.
	probeRoundsForTransfer = 2
	// forwardingRoundsForTransfer replaces it while the leader reaches a follower of that shard, which can forward. If that
	// shard's leader is behind a narrow link instead, pings reach it at random until it is replaced.
	forwardingRoundsForTransfer = 8
)

// reachLevel is the best answer that a replica got from another shard. A follower's answer matters when
// two leaders are both partitioned: no replica reaches either, and only their followers reach each other.
type reachLevel uint8

const (
	reachedNone reachLevel = iota
	reachedFollower
	reachedLeader
)

type probedShard struct {
	shard  keyspace.ShardID
	levels [keyspace.ReplicaCount]reachLevel
	// failureCount counts the consecutive rounds in which a follower had a higher level than the leader.
	failureCount int
}

// reachabilityProbe finds shards that a follower can reach and the leader cannot.
//
// In each round, all three replicas ping some of the shards that the engine finds unreachable. A
// shard that is down answers none of them, and causes no transfer.
type reachabilityProbe struct {
	*environment
	sender *peerSender
	pinger *shardPinger
	// shards has at most maxProbedShards distinct shards.
	shards   []probedShard
	deadline time.Duration
	// exclusiveShards has, for each follower, the shards that the last round found it to reach better than the leader.
	exclusiveShards [keyspace.ReplicaCount][]keyspace.ShardID
}

func (p *reachabilityProbe) findShard(shard keyspace.ShardID) int {
	return slices.IndexFunc(p.shards, func(probed probedShard) bool { return probed.shard == shard })
}

func (p *reachabilityProbe) recordSuccess(shard keyspace.ShardID, replica int, level reachLevel) {
	if index := p.findShard(shard); index >= 0 {
		p.shards[index].levels[replica] = max(p.shards[index].levels[replica], level)
	}
}

func appendProbeSuccess(buffer []byte, shard keyspace.ShardID, level reachLevel) []byte {
	return codec.AppendCount(append(buffer, byte(level)), int(shard))
}

func (p *reachabilityProbe) handleSuccess(from int, reader *codec.Reader) {
	level := reachLevel(reader.ReadBounded(int(reachedLeader)))
	if shard, err := readShard(reader); err == nil {
		p.recordSuccess(shard, from, level)
	}
}

func (p *reachabilityProbe) advanceProbe(engine Engine) {
	if p.now < p.deadline {
		return
	}
	// A transfer takes probeRoundsForTransfer whole rounds, which share half of the allowance.
	p.deadline = p.now + probeRoundHeartbeats*p.options.HeartbeatInterval + p.getDelayAllowance()/(2*probeRoundsForTransfer)
	p.finishRound()
	unreachable := engine.GetUnreachableShards()
	for range min(len(unreachable), maxProbedShards-len(p.shards)) {
		if shard := unreachable[p.random.IntN(len(unreachable))]; p.findShard(shard) < 0 {
			p.shards = append(p.shards, probedShard{shard: shard})
		}
	}
	for _, probed := range p.shards {
		p.pinger.pingShard(probed.shard)
		for _, peer := range p.getPeers() {
			p.sender.sendPayload(peer, codec.AppendCount(p.sender.beginMessage(kindProbeRequest, peer), int(probed.shard)))
		}
	}
}

// finishRound keeps the shards for which a follower had a higher level than the leader.
func (p *reachabilityProbe) finishRound() {
	p.shards = slices.DeleteFunc(p.shards, func(probed probedShard) bool {
		return probed.levels[p.self] == slices.Max(probed.levels[:])
	})
	clear(p.exclusiveShards[:])
	for index := range p.shards {
		probed := &p.shards[index]
		probed.failureCount++
		requiredCount := probeRoundsForTransfer
		if probed.levels[p.self] == reachedFollower && !mutation.IsActive("slow-shard-moves-other-leaders") {
			requiredCount = forwardingRoundsForTransfer
		}
		for _, peer := range p.getPeers() {
			if probed.failureCount >= requiredCount && probed.levels[peer] > probed.levels[p.self] {
				p.exclusiveShards[peer] = append(p.exclusiveShards[peer], probed.shard)
			}
		}
		clear(probed.levels[:])
	}
}

// shardPinger sends and answers the pings between shards, in any role.
type shardPinger struct {
	*environment
	network wire.Sender
	// blockedShards are those for which this replica transferred leadership. Leadership does not
	// return to it until it reaches each of them again.
	blockedShards []blockedShard
	nextPingTime  time.Duration
}

// blockedShard is reachable again once both its leader and its preferred leader answer, unless the
// latter is down. The leader alone is not enough. If two zones reach only the third, their leaders
// move there, and each preferred leader reaches the other's substitute. Both would resume
// leadership, fail to reach each other, and transfer it again.
type blockedShard struct {
	shard keyspace.ShardID
	// hasReachedPreferred is true if the preferred leader has answered a ping.
	hasReachedPreferred bool
}

func (p *shardPinger) findBlockedShard(shard keyspace.ShardID) int {
	return slices.IndexFunc(p.blockedShards, func(blocked blockedShard) bool { return blocked.shard == shard })
}

func (p *shardPinger) blockShards(shards []keyspace.ShardID) {
	for _, shard := range shards {
		if p.findBlockedShard(shard) < 0 {
			p.blockedShards = append(p.blockedShards, blockedShard{shard: shard})
		}
	}
}

func (p *shardPinger) pingShard(shard keyspace.ShardID) {
	for replica := range keyspace.ReplicaCount {
		p.network.Send(wire.GetNodeAddress(shard, replica), []byte{byte(kindPing)})
	}
}

// pingBlockedShards needs no timer, because heartbeats wake every replica.
func (p *shardPinger) pingBlockedShards() {
	if len(p.blockedShards) == 0 || p.now < p.nextPingTime {
		return
	}
	p.nextPingTime = p.now + probeRoundHeartbeats*p.options.HeartbeatInterval
	for _, blocked := range p.blockedShards {
		p.pingShard(blocked.shard)
	}
}

// answerPing answers only if the shard has a leader, so that a shard without one is unreachable for
// all. A leader also says whether the preferred leader is up.
func (p *shardPinger) answerPing(from wire.Address, view leaderView, isPreferredUp bool) {
	if view.isServing {
		p.network.Send(from, codec.AppendFlags([]byte{byte(kindPong)}, isPreferredUp))
	} else if view.leader >= 0 {
		p.network.Send(from, []byte{byte(kindFollowerPong)})
	}
}

func (p *shardPinger) recordPong(from wire.Address, level reachLevel, reader *codec.Reader) {
	index := p.findBlockedShard(from.GetShard())
	if index < 0 {
		return
	}
	blocked := &p.blockedShards[index]
	blocked.hasReachedPreferred = blocked.hasReachedPreferred || from.GetReplica() == p.options.GetPreferredLeader(blocked.shard)
	if level != reachedLeader {
		return
	}
	var isPreferredUp bool
	if reader.ReadFlags(&isPreferredUp); blocked.hasReachedPreferred || !isPreferredUp {
		p.blockedShards = slices.Delete(p.blockedShards, index, index+1)
	}
}

func (p *shardPinger) handleProbeRequest(reader *codec.Reader) {
	if shard, err := readShard(reader); err == nil {
		p.pingShard(shard)
	}
}

func readShard(reader *codec.Reader) (keyspace.ShardID, error) {
	shard := keyspace.ShardID(reader.ReadBounded(keyspace.SlotCount - 1))
	return shard, reader.Finish()
}
