package health

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// Reason says why a leader transfers leadership. Its values are labels of metrics.
type Reason string

// The reasons. A Judge finds all but ReasonHandOver, which is a shutdown or a move.
const (
	ReasonHandOver         Reason = "hand_over"
	ReasonUnreachableShard Reason = "unreachable_shard"
	ReasonFullStore        Reason = "full_store"
	ReasonHighLatency      Reason = "high_latency"
	ReasonLateVotes        Reason = "late_votes"
	ReasonSlowDisk         Reason = "slow_disk"
	ReasonSaturatedHost    Reason = "saturated_host"
	ReasonReturn           Reason = "return"
)

// Reasons lists every Reason.
var Reasons = [...]Reason{
	ReasonHandOver, ReasonUnreachableShard, ReasonFullStore, ReasonHighLatency, ReasonLateVotes, ReasonSlowDisk, ReasonSaturatedHost, ReasonReturn,
}

// These are the times for which a reason must last.
const (
	fullStoreDelay = time.Second
	// writeLimitDelay outlasts a burst, and the catch-up of a new leader.
	writeLimitDelay = 3 * time.Second
	// highLatencyDelay outlasts the jitter that one pause leaves.
	highLatencyDelay = 800 * time.Millisecond
	// severeLatencyDelay outlasts the time for which one pause shows in Latency.RecentFloor.
	severeLatencyDelay = 280 * time.Millisecond
	// pauseDelay outlasts the decay of the scheduling delay from 200 ms to longPause.
	pauseDelay = 4 * time.Second
	// stealDelay outlasts the lag of Standing.IsStealOngoing, when all hosts begin to lose time together.
	stealDelay = 2 * time.Second
	// A replay is starved after starvedReplayDelay. That counts for starvedReplayLifetime, in which a successor can prepare.
	starvedReplayDelay, starvedReplayLifetime = 200 * time.Millisecond, 5 * time.Second
	// On a slow network a transfer costs more, and the samples vary more. So that delay grows by roundTripsPerDelay.
	roundTripsPerDelay = 8
	// slowDiskDelay outlasts a checkpoint or a burst on a busy machine. It costs little, because the two followers commit meanwhile.
	// For that reason the leaders of a zone also leave one by one, slowDiskSpacing apart.
	slowDiskDelay, slowDiskSpacing = 3 * time.Second, 200 * time.Millisecond
	// stalledDiskDelay replaces it once one sync has taken that long, because reads then wait too.
	stalledDiskDelay = time.Second
	// The leaders of a slow host leave within slowSpread, so that not all transactions abort at once.
	slowSpread = 200 * time.Millisecond
	// A leader leaves a saturated host once it has used leaderCPUTime, plus up to saturatedSpread. So the hottest
	// leaves first, the others see the effect before they decide, and an idle one stays long.
	leaderCPUTime, saturatedSpread = time.Second, 4 * time.Second
	// minUsedCores keeps that time finite.
	minUsedCores = 0.01
	// The leaders of one zone return after returnDelay, in slotCount slots that are returnSpacing apart.
	returnDelay, returnSpacing = time.Second, 300 * time.Millisecond
	slotCount                  = 16
)

// rule is one reason for a transfer. isTrue compares the leader with a follower, and allowsTarget is checked only at
// the transfer, because a slow leader reads the reports of its followers late.
type rule struct {
	reason               Reason
	getDelay             func(j *Judge, g *Group) time.Duration
	isTrue, allowsTarget func(g *Group, follower int) bool
}

// rules is in order of urgency.
var rules = [...]rule{
	{
		ReasonUnreachableShard, (*Judge).getNoDelay,
		func(g *Group, follower int) bool { return g.Members[follower].ReachesMoreShards }, func(g *Group, follower int) bool { return g.Members[follower].IsPrepared },
	},
	{ReasonFullStore, (*Judge).getFullStoreDelay, func(g *Group, _ int) bool { return g.IsStoreFull }, func(*Group, int) bool { return true }},
	{ReasonFullStore, (*Judge).getWriteLimitDelay, (*Group).hasSlowerStore, (*Group).isSuitable},
	{ReasonHighLatency, (*Judge).getSevereLatencyDelay, (*Group).hasSeverelySlowerLink, (*Group).isSuitable},
	{ReasonHighLatency, (*Judge).getHighLatencyDelay, (*Group).hasHigherLatency, func(g *Group, follower int) bool {
		return g.isSuitable(follower) && (g.hasSlowerLink(follower) || g.isNoWorse(follower))
	}},
	{ReasonHighLatency, (*Judge).getPauseDelay, (*Group).hasRecurringPauses, (*Group).isNoWorse},
	{ReasonHighLatency, (*Judge).getStealDelay, (*Group).hasSevereSteal, (*Group).isNoSlower},
	{ReasonHighLatency, (*Judge).getNoDelay, (*Group).hasSlowerStart, (*Group).isNoSlower},
	{ReasonLateVotes, (*Judge).getHighLatencyDelay, (*Group).hasSlowerVotes, (*Group).isNoWorse},
	{ReasonLateVotes, (*Judge).getLateVoteDelay, (*Group).hasMoreLateVotes, (*Group).isNoWorse},
	{ReasonSlowDisk, (*Judge).getSlowDiskDelay, (*Group).hasSlowerDisk, func(g *Group, follower int) bool {
		// Without the third replica, every commit still needs the slow disk.
		return g.Members[g.getThirdReplica(follower)].CanLead && !g.isSlowerReplica(follower, g.Leader, g.getMargin(follower))
	}},
	{ReasonSaturatedHost, (*Judge).getSaturationDelay, (*Group).hasMoreSaturatedHost, (*Group).isNoWorse},
	// A new leader would take seconds to find the unreachable shards again, and refuse nothing meanwhile.
	{ReasonReturn, (*Judge).getReturnDelay, (*Group).isFitToReturn, func(g *Group, _ int) bool { return !g.HasUnreachableShards }},
}

// Decision is a transfer of leadership to the replica Target. Its zero value is none.
type Decision struct {
	Reason Reason
	Target int
	// LeaderLatency is the mean latency of the leader that Target observes.
	LeaderLatency time.Duration
	// IsTargetUnprepared is true if the transfer must wait until Target has caught up and loaded its caches.
	IsTargetUnprepared bool
}

// Judge decides during one term whether its leader should transfer leadership.
type Judge struct {
	random *rand.Rand
	shard  keyspace.ShardID
	// position, from 0 to 1, places this leader's delays within their spread.
	position  float64
	evidences []Evidence
	// starvedReplayEnd is the time until which starvedReplay counts.
	starvedReplay    Evidence
	starvedReplayEnd time.Duration
}

// NewJudge returns a Judge without evidence.
func NewJudge(shard keyspace.ShardID, random *rand.Rand) Judge {
	return Judge{random: random, shard: shard, position: random.Float64(), evidences: make([]Evidence, len(rules))}
}

// FindTransfer records the state of g, and returns the transfer that is due. The caller repeats it about every 100 ms.
func (j *Judge) FindTransfer(now time.Duration, g *Group) (decision Decision) {
	followers := [...]int{(g.Leader + 1) % keyspace.ReplicaCount, (g.Leader + 2) % keyspace.ReplicaCount}
	if j.starvedReplay.RecordCondition(now, g.isReplayStarved(), starvedReplayDelay) {
		j.starvedReplayEnd = now + starvedReplayLifetime
	}
	g.wasReplayStarved = now < j.starvedReplayEnd
	var deferred Decision
	for index, rule := range rules {
		var targets, unpreparedTargets []int
		isTrue := false
		for _, follower := range followers {
			if !rule.isTrue(g, follower) || isRuleRemoved(rule.reason) {
				continue
			}
			if isTrue = true; g.Members[follower].CanLead && rule.allowsTarget(g, follower) {
				targets = append(targets, follower)
			} else if rule.allowsTargetOncePrepared(g, follower) {
				unpreparedTargets = append(unpreparedTargets, follower)
			}
		}
		switch isDue := j.evidences[index].RecordCondition(now, isTrue, rule.getDelay(j, g)); {
		case isDue && len(targets) > 0 && decision.Reason == "":
			target := j.drawTarget(g, targets)
			decision = Decision{Reason: rule.reason, Target: target, LeaderLatency: g.getLatency(target, g.Leader).GetMean()}
		case isDue && len(unpreparedTargets) > 0 && deferred.Reason == "":
			deferred = Decision{Reason: rule.reason, Target: j.drawTarget(g, unpreparedTargets), IsTargetUnprepared: true}
		}
	}
	return cmp.Or(decision, deferred)
}

// allowsTargetOncePrepared is false for the reasons that hardly delay clients, which a catch-up at full speed would.
func (r *rule) allowsTargetOncePrepared(g *Group, follower int) bool {
	if g.Members[follower].IsPrepared || r.reason != ReasonHighLatency && r.reason != ReasonLateVotes || mutation.IsActive("slow-leader-paces-its-successor") {
		return false
	}
	prepared := *g
	prepared.Members[follower].IsPrepared = true
	return r.allowsTarget(&prepared, follower)
}

func isRuleRemoved(reason Reason) bool {
	return reason == ReasonUnreachableShard && mutation.IsActive("leader-ignores-unreachable-shard") ||
		reason == ReasonLateVotes && mutation.IsActive("leader-ignores-late-votes") ||
		reason == ReasonSlowDisk && mutation.IsActive("leader-ignores-slow-disk") ||
		reason == ReasonSaturatedHost && mutation.IsActive("leader-ignores-saturated-host")
}

func (*Judge) getNoDelay(*Group) time.Duration { return 0 }

func (*Judge) getFullStoreDelay(*Group) time.Duration { return fullStoreDelay }

func (*Judge) getWriteLimitDelay(*Group) time.Duration { return writeLimitDelay }

func (*Judge) getSevereLatencyDelay(g *Group) time.Duration {
	return severeLatencyDelay + roundTripsPerDelay*g.GetLeastFloor()
}

func (j *Judge) getHighLatencyDelay(g *Group) time.Duration {
	if mutation.IsActive("one-pause-moves-a-leader") {
		return 0
	}
	return highLatencyDelay + roundTripsPerDelay*g.GetLeastFloor() + scaleDuration(slowSpread, j.position)
}

func (j *Judge) getPauseDelay(*Group) time.Duration {
	return pauseDelay + scaleDuration(slowSpread, j.position)
}

func (j *Judge) getStealDelay(*Group) time.Duration {
	return stealDelay + scaleDuration(slowSpread, j.position)
}

func (j *Judge) getLateVoteDelay(*Group) time.Duration {
	return lateVoteTime + scaleDuration(slowSpread, j.position)
}

func (j *Judge) getSlowDiskDelay(g *Group) time.Duration {
	if g.Members[g.Leader].SyncLatency >= stalledDiskDelay {
		return stalledDiskDelay
	}
	return slowDiskDelay + j.getSlotDelay(slowDiskSpacing)
}

func (j *Judge) getSaturationDelay(g *Group) time.Duration {
	return scaleDuration(saturatedSpread, j.position) + scaleDuration(leaderCPUTime, 1/max(g.Load.UsedCores, minUsedCores))
}

func (j *Judge) getReturnDelay(g *Group) time.Duration {
	return returnDelay + 2*roundTripsPerDelay*g.GetLeastFloor() + j.getSlotDelay(returnSpacing)
}

// getSlotDelay returns a multiple of spacing that differs between the preferred leaders of a zone.
func (j *Judge) getSlotDelay(spacing time.Duration) time.Duration {
	return time.Duration(int(j.shard)/keyspace.ReplicaCount%slotCount) * spacing
}

// drawTarget draws among equally good followers in proportion to their spare CPU time. The leaders of a host
// decide together, so they would otherwise all choose the same other host.
func (j *Judge) drawTarget(g *Group, targets []int) int {
	for _, target := range targets {
		if len(targets) == 1 || g.IsBetterSuccessor(target) {
			return target
		}
	}
	first, second := g.Members[targets[0]].SparePercent+1, g.Members[targets[1]].SparePercent+1
	if j.random.IntN(first+second) < first {
		return targets[0]
	}
	return targets[1]
}
