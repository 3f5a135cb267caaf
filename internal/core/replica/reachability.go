package replica

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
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
)

// reachabilityProbe finds shards that a follower can reach and the leader cannot. In each round,
// all three replicas ping some of the shards that the engine finds unreachable.
type reachabilityProbe struct {
	shards   []probedShard
	deadline time.Duration
}

// reachLevel is the best answer that a replica got from another shard. A follower's answer matters when
// two leaders are both cut off: no replica reaches either, and only their followers reach each other.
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

func (p *reachabilityProbe) findShard(shard keyspace.ShardID) int {
	return slices.IndexFunc(p.shards, func(probed probedShard) bool { return probed.shard == shard })
}

func (p *reachabilityProbe) recordSuccess(shard keyspace.ShardID, replica int, level reachLevel) {
	if index := p.findShard(shard); index >= 0 {
		p.shards[index].levels[replica] = max(p.shards[index].levels[replica], level)
	}
}

func (r *Replica) advanceProbe() {
	probe := &r.leadership.probe
	if r.now < probe.deadline || !r.published.isServing {
		return
	}
	probe.deadline = r.now + probeRoundHeartbeats*r.options.HeartbeatInterval
	r.finishProbeRound()
	unreachable := r.engine.GetUnreachableShards()
	for range min(len(unreachable), maxProbedShards-len(probe.shards)) {
		if shard := unreachable[r.random.IntN(len(unreachable))]; probe.findShard(shard) < 0 {
			probe.shards = append(probe.shards, probedShard{shard: shard})
		}
	}
	for _, probed := range probe.shards {
		r.pingShard(probed.shard)
		for _, peer := range r.getPeers() {
			r.send(peer, codec.AppendCount(r.beginMessage(kindProbeRequest, peer), int(probed.shard)))
		}
	}
}

// finishProbeRound keeps the shards that a follower reached better than the leader, and acts on them.
func (r *Replica) finishProbeRound() {
	probe := &r.leadership.probe
	probe.shards = slices.DeleteFunc(probe.shards, func(probed probedShard) bool {
		return probed.levels[r.self] == slices.Max(probed.levels[:])
	})
	for index := range probe.shards {
		probed := &probe.shards[index]
		if probed.failureCount++; probed.failureCount >= probeRoundsForTransfer {
			r.transferForShard(probed)
		}
		clear(probed.levels[:])
	}
}

func (r *Replica) transferForShard(probed *probedShard) {
	for index := range r.leadership.followers {
		follower := &r.leadership.followers[index]
		if probed.levels[follower.replica] > probed.levels[r.self] && follower.report.prefersToLead && r.isEligibleToLead(follower) &&
			r.beginTransfer(follower, "a follower reaches a shard that the leader cannot") &&
			!slices.Contains(r.blockedShards, probed.shard) {
			r.blockedShards = append(r.blockedShards, probed.shard)
		}
	}
}

func (r *Replica) pingShard(shard keyspace.ShardID) {
	for replica := range keyspace.ReplicaCount {
		r.sender.Send(wire.GetNodeAddress(shard, replica), []byte{byte(kindPing)})
	}
}

// pingBlockedShards needs no timer, because heartbeats wake every replica.
func (r *Replica) pingBlockedShards() {
	if len(r.blockedShards) == 0 || r.now < r.nextPingTime {
		return
	}
	r.nextPingTime = r.now + probeRoundHeartbeats*r.options.HeartbeatInterval
	for _, shard := range r.blockedShards {
		r.pingShard(shard)
	}
}

// handlePing answers only if the shard has a leader, so that a shard without one is unreachable for all.
func (r *Replica) handlePing(from wire.Address) {
	if r.published.isServing {
		r.sender.Send(from, []byte{byte(kindPong)})
	} else if r.leader >= 0 {
		r.sender.Send(from, []byte{byte(kindFollowerPong)})
	}
}

func (r *Replica) handlePong(shard keyspace.ShardID, level reachLevel) {
	if level == reachedLeader {
		r.blockedShards = slices.DeleteFunc(r.blockedShards, func(blocked keyspace.ShardID) bool { return blocked == shard })
	}
	if r.leadership != nil {
		r.leadership.probe.recordSuccess(shard, r.self, level)
	} else if r.leader >= 0 {
		r.send(r.leader, codec.AppendCount(append(r.beginMessage(kindProbeSuccess, r.leader), byte(level)), int(shard)))
	}
}

func readShard(reader *codec.Reader) (keyspace.ShardID, error) {
	shard := keyspace.ShardID(reader.ReadBounded(keyspace.SlotCount - 1))
	return shard, reader.Finish()
}

func (r *Replica) handleProbeRequest(reader *codec.Reader) {
	if shard, err := readShard(reader); err == nil {
		r.pingShard(shard)
	}
}

func (r *Replica) handleProbeSuccess(from int, reader *codec.Reader) {
	level := reachLevel(reader.ReadBounded(int(reachedLeader)))
	if shard, err := readShard(reader); err == nil && r.leadership != nil {
		r.leadership.probe.recordSuccess(shard, from, level)
	}
}
