package health

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// leaderMargin is the least gain in latency for which a leader moves, and followerMargin that for which the followers swap.
	leaderMargin, followerMargin = 4 * time.Millisecond, 2 * time.Millisecond
	// severeDelay is the added round trip from which a leader moves at once. Relays multiply it, and the windows fill within a second.
	severeDelay = 20 * time.Millisecond
	// A leader moves at lateVoteFactor times the usual share of late votes, and minLateVotePermille. Beside a
	// slow zone, the shares of healthy leaders differ by a factor of three.
	lateVoteFactor, minLateVotePermille = 4, 12
	busyClusterJitter                   = 6 * time.Millisecond
	// A scheduling delay reaches longPause only after four pauses in a few seconds, since one can at most double it.
	longPause = 100 * time.Millisecond
	// A pause is pauseFactor times as long as the scheduling delays of the followers.
	pauseFactor = 8
	// Pauses that are more than maxPauseInterval apart count as single ones, unless other leaders show that they are unusual.
	maxPauseInterval = 2500 * time.Millisecond
	// A disk is slow if its syncs take slowSyncLatency, and slowSyncFactor times as long as the alternative's.
	slowSyncLatency = 50 * time.Millisecond
	slowSyncFactor  = 4
	// A leader that uses busyLeaderCores is slow because of its own work, which would follow it.
	busyLeaderCores = 0.7
	// A replay uses a whole core if it can, and starvedReplayCores on a host with twice as many leaders as cores.
	starvedReplayCores = 0.5
	// With less than stalledReplayCores, even a successor on an exhausted host is faster.
	stalledReplayCores = 0.15
	// NormalSchedulingDelay is the highest scheduling delay of a process that has the CPU time it needs.
	NormalSchedulingDelay = 20 * time.Millisecond
)

// Member is what a leader knows of one replica of its shard, which may be itself.
type Member struct {
	Standing
	// Observed has the latency of each other replica, as this one observes it.
	Observed [keyspace.ReplicaCount]Latency
	// Distance is the least round trip that the leader has ever had to the replica.
	Distance time.Duration
	// SchedulingDelay is the recent peak of the time for which the replica's event loop left work undone.
	SyncLatency, SchedulingDelay time.Duration
	// CanLead is true if the replica could take over at once. IsPrepared adds that it has loaded its caches, and
	// knows no shard that it cannot reach.
	CanLead, IsPrepared bool
	// IsPreferred is true if the replica takes itself for the preferred leader.
	IsPreferred bool
	// ReachesMoreShards is true if the replica reaches a shard that the leader cannot.
	ReachesMoreShards bool
	// HasWritePressure is true if the checkpoints or compactions of a follower have recently been too slow for the shard's writes.
	// HasLatentWritePressure is also true if they would have been with the debt of a leader that is at its write limit.
	HasWritePressure, HasLatentWritePressure bool
}

// Comparison sets a leader against those of the other shards. The zero value means that too few have reported.
type Comparison struct {
	HasOtherLeaders bool
	// Usual has the medians of the other leaders.
	Own, Usual LeaderReport
	// HasLateVotesFromManyShards is false if this leader's late votes come from few shards, which are then their cause.
	HasLateVotesFromManyShards bool
}

// Group is what a leader knows of its shard.
type Group struct {
	Members           [keyspace.ReplicaCount]Member
	Leader, Preferred int
	// Load is that of the leader.
	Load HostLoad
	Comparison
	// HasLeaderZone is true if the applications and the other leaders are in the zone of Preferred.
	HasLeaderZone bool
	// PromptDuration is how long the leader has recently run between two scheduling delays.
	PromptDuration time.Duration
	// IsStoreFull and HasUnreachableShards describe the leader. IsReplaying is true while it has many entries to apply before it serves.
	IsStoreFull, HasUnreachableShards, IsReplaying bool
	// IsAtWriteLimit is true while the leader's checkpoints or compactions limit the shard's writes.
	IsAtWriteLimit bool
	// wasReplayStarved is set by the Judge for some time after isReplayStarved.
	wasReplayStarved bool
}

func (g *Group) getThirdReplica(follower int) int { return 0 + 1 + 2 - g.Leader - follower }

func (g *Group) getLatency(observer, subject int) Latency {
	return g.Members[observer].Observed[subject]
}

// GetLeastFloor returns the round trip of the group's best link, or 0 if none is known.
func (g *Group) GetLeastFloor() (floor time.Duration) {
	for index := range g.Members {
		for _, latency := range g.Members[index].Observed {
			if latency.IsKnown && (floor == 0 || latency.Floor < floor) {
				floor = latency.Floor
			}
		}
	}
	return floor
}

// getMargin adds the price of leading from another zone than the other leaders: two more round trips in a purchase.
func (g *Group) getMargin(follower int) time.Duration {
	if g.HasLeaderZone && (g.Leader == g.Preferred || follower == g.Preferred) && !mutation.IsActive("leader-zone-has-no-margin") {
		return leaderMargin + 2*g.Members[follower].Distance
	}
	return leaderMargin
}

// combineJitter averages two observations, unless they differ so much that the higher one describes its observer.
func combineJitter(first, second time.Duration) time.Duration {
	return min((first+second)/2, 2*first, 2*second)
}

// GetLeaderJitter returns what the followers observe.
func (g *Group) GetLeaderJitter() (jitter time.Duration, isKnown bool) {
	first, second := g.getLatency((g.Leader+1)%keyspace.ReplicaCount, g.Leader), g.getLatency((g.Leader+2)%keyspace.ReplicaCount, g.Leader)
	if first.IsKnown && second.IsKnown {
		return combineJitter(first.Jitter, second.Jitter), true
	}
	return first.Jitter + second.Jitter, first.IsKnown || second.IsKnown
}

// isLoadBound reports whether the leader would wait as long for the CPU on the host of target. A busy leader waits
// far longer than its followers, so it is compared with the other leaders. A small cluster has only the load of that host.
func (g *Group) isLoadBound(target int) bool {
	isUsual := g.Members[target].isSaturated()
	if g.HasOtherLeaders && !mutation.IsActive("leader-ignores-other-leaders") {
		isUsual = g.Own.Jitter < g.Usual.Jitter*5/2+leaderMargin/2
	}
	return (isUsual || g.isLeaderBusy(target)) && !mutation.IsActive("load-counts-as-slowness")
}

// hasSlowerLink requires that target sees the delay itself, and that the third replica reaches target sooner than
// the leader. So neither one bad link nor one slow observer moves a leader.
func (g *Group) hasSlowerLink(target int) bool {
	third, margin := g.getThirdReplica(target), g.getMargin(target)
	if g.isLoadBound(target) {
		margin += g.Members[g.Leader].SchedulingDelay / 2
	}
	margin += max(g.Members[g.Leader].SchedulingDelay-2*NormalSchedulingDelay, 0)
	current, alternative := g.getLatency(third, g.Leader), g.getLatency(third, target)
	isConfirmed := g.getLatency(target, g.Leader).Floor >= margin || mutation.IsActive("one-observer-moves-a-leader")
	return current.IsKnown && alternative.IsKnown && current.hasHigherFloor(alternative, margin) && isConfirmed && !mutation.IsActive("leader-ignores-slow-link")
}

// hasSeverelySlowerLink is hasSlowerLink for the latest samples, and for a delay that no wait for a CPU explains.
func (g *Group) hasSeverelySlowerLink(target int) bool {
	third := g.getThirdReplica(target)
	margin := g.getMargin(target) + 2*max(g.Members[g.Leader].SchedulingDelay, min(g.Members[target].SchedulingDelay, g.Members[third].SchedulingDelay))
	return g.getLatency(third, g.Leader).IsSeverelySlowerThan(g.getLatency(third, target), margin) &&
		g.getLatency(target, g.Leader).RecentFloor >= severeDelay+margin && g.improvesOnLastTerm(target) && !mutation.IsActive("leader-waits-out-severe-delay")
}

// hasSlowerProcess compares the leader, as its followers observe it, with target, as the third replica does.
// Only if that one is silent does the leader's own observation count, which includes its own pauses.
func (g *Group) hasSlowerProcess(target int) bool {
	third := g.getThirdReplica(target)
	current, alternative := g.getLatency(target, g.Leader), g.getLatency(third, target)
	if !alternative.IsKnown {
		alternative = g.getLatency(g.Leader, target)
	}
	if second := g.getLatency(third, g.Leader); second.IsKnown && !mutation.IsActive("one-observer-moves-a-leader") {
		// A replica that stalls together with the leader does not notice its stalls.
		secondJitter := max(second.Jitter, g.getLatency(target, third).Jitter)
		current.Jitter = combineJitter(current.Jitter, secondJitter)
	}
	// The two observers may be at different distances.
	current.Floor = alternative.Floor
	return current.IsKnown && alternative.IsKnown && current.hasHigherJitter(alternative, g.getMargin(target)) && !g.isLoadBound(target) &&
		!mutation.IsActive("leader-ignores-slow-process")
}

// hasHigherLatency is one condition, because a new delay first shows as jitter, and a backlog raises the floor at times.
func (g *Group) hasHigherLatency(target int) bool {
	// A starved replica is a poor observer too.
	isTargetStarved := g.Members[target].SchedulingDelay > max(2*NormalSchedulingDelay, g.Members[g.Leader].SchedulingDelay/3)
	return (g.hasSlowerLink(target) || g.hasSlowerProcess(target)) && !isTargetStarved && g.improvesOnLastTerm(target)
}

// canTryLeader allows a trial of target, whose votes and pauses as leader cannot be known, unless it has recently failed as one.
// A leader stays in a leader zone, because elsewhere all its votes would be slow. While most leaders wait for a CPU, votes are late at random.
func (g *Group) canTryLeader(target int) bool {
	isClusterBusy := g.Usual.Jitter >= busyClusterJitter && !mutation.IsActive("overload-counts-as-late-votes")
	return g.HasOtherLeaders && !isClusterBusy && !g.HasLeaderZone && !g.isLeaderBusy(target) && !g.Members[target].IsBackingOff
}

// hasMoreLateVotes ignores the target's past steal time, because retransmissions cost more than that could.
func (g *Group) hasMoreLateVotes(target int) bool {
	isHostLate := g.Own.LateVotePermille >= max(lateVoteFactor*g.Usual.LateVotePermille, minLateVotePermille)
	// One slow host in each other zone raises the least share too, but then all leaders have about the same total share.
	isZoneLate := g.Own.LeastLateVotePermille >= max(lateVoteFactor*g.Usual.LeastLateVotePermille, minLateVotePermille) &&
		(g.Own.LateVotePermille >= g.Usual.LateVotePermille*4/3 || mutation.IsActive("two-slow-hosts-move-the-third-zone"))
	if mutation.IsActive("past-steal-outweighs-packet-loss") && g.Members[target].hasMoreSteal(g.Members[g.Leader].Standing) {
		return false
	}
	return (isHostLate || isZoneLate) && g.HasLateVotesFromManyShards && g.canTryLeader(target)
}

// hasSlowerVotes finds a throttled host whose leaders have too little jitter for hasSlowerProcess. A vote waits there several times.
func (g *Group) hasSlowerVotes(target int) bool {
	return g.Usual.LeastVoteDelay > 0 && g.Own.LeastVoteDelay >= g.Usual.LeastVoteDelay*3/2+leaderMargin/2 && g.Own.Jitter >= g.Usual.Jitter*3/2+leaderMargin/4 &&
		g.canTryLeader(target) && !g.Members[target].hasHighSteal(g.Members[g.Leader].Standing) && !mutation.IsActive("leader-ignores-slow-votes")
}

// hasRecurringPauses finds pauses that are too rare to raise the jitter, or whose jitter a busy host would explain. The leader measures
// them itself, so both followers must be free of delays. It may merely lack CPU time, unless the other leaders have no delays, or it is prompt between its delays.
func (g *Group) hasRecurringPauses(target int) bool {
	leaderDelay, followerDelay := g.Members[g.Leader].SchedulingDelay, max(g.Members[target].SchedulingDelay, g.Members[g.getThirdReplica(target)].SchedulingDelay)
	isPrompt := (g.PromptDuration >= longPause || mutation.IsActive("starvation-counts-as-pauses")) && g.PromptDuration <= maxPauseInterval
	return leaderDelay >= longPause+g.getMargin(target)-leaderMargin && followerDelay <= max(NormalSchedulingDelay, leaderDelay/pauseFactor) &&
		(g.canTryLeader(target) || isPrompt && !g.isLeaderBusy(target) && !g.Members[target].IsBackingOff) && !mutation.IsActive("leader-ignores-recurring-pauses")
}

// IsStarvedBeside reports whether a replica with the scheduling delay waits far longer for a CPU than one with otherDelay.
func IsStarvedBeside(delay, otherDelay time.Duration) bool {
	return delay > 2*max(NormalSchedulingDelay, otherDelay)
}

// isReplayStarved measures the CPU time that the leader's host can give it, before there are leaders to compare with.
// While the hosts of both followers are exhausted too, a successor would only compete with the other leaders, unless this one has nearly stalled.
func (g *Group) isReplayStarved() bool {
	canReplay := func(offset int) bool {
		follower := &g.Members[(g.Leader+offset)%keyspace.ReplicaCount]
		return follower.SparePercent > minSparePercent || g.Load.UsedCores < stalledReplayCores &&
			IsStarvedBeside(g.Members[g.Leader].SchedulingDelay, follower.SchedulingDelay) && !mutation.IsActive("stalled-replay-needs-an-idle-successor")
	}
	return g.IsReplaying && g.Load.CoreCount > 0 && g.Load.UsedCores < starvedReplayCores && g.Members[g.Leader].SchedulingDelay >= longPause &&
		(canReplay(1) || canReplay(2)) && !mutation.IsActive("leader-ignores-starved-replay")
}

// hasSlowerStart stays true when the leader begins to serve. The backlog of requests then gives all leaders too much jitter for hasSlowerProcess.
// The scheduling delay of target does not count, because its own replay has just raised that.
func (g *Group) hasSlowerStart(target int) bool {
	return g.wasReplayStarved && g.Members[g.Leader].SchedulingDelay > 2*NormalSchedulingDelay && !g.Members[target].IsBackingOff
}

// hasSevereSteal needs no comparison with other leaders. Under overload all have so much jitter that none is an outlier,
// but no load causes steal time on just one of the hosts.
func (g *Group) hasSevereSteal(target int) bool {
	member := &g.Members[target]
	jitter, _ := g.GetLeaderJitter()
	return g.Load.StolenPercent >= severeStealPercent && jitter >= g.getMargin(target)*3/2 && member.HasHostLoad && !member.IsStealOngoing && !member.IsBackingOff &&
		!mutation.IsActive("overload-hides-steal-time")
}

// improvesOnLastTerm ends the moves of a leader that is equally slow on every replica.
func (g *Group) improvesOnLastTerm(target int) bool {
	return g.getLatency(target, g.Leader).GetMean() >= 2*g.Members[target].LeaderLatency || mutation.IsActive("leader-forgets-slow-terms")
}

func isSlowerDisk(latency, alternative time.Duration) bool {
	return latency >= slowSyncLatency && latency >= slowSyncFactor*alternative
}

func (g *Group) hasSlowerDisk(target int) bool {
	return isSlowerDisk(g.Members[g.Leader].SyncLatency, g.Members[target].SyncLatency)
}

// hasMoreSaturatedHost requires that the host of target is still the less loaded one after the transfer, so that no
// transfer has a reason to be undone.
func (g *Group) hasMoreSaturatedHost(target int) bool {
	member, movedPercent, ownPercent := &g.Members[target], g.Load.getLeadershipPercent(), g.Load.getUnusedPercent()
	return g.Load.CoreCount > 0 && ownPercent < saturatedPercent && !member.IsBackingOff &&
		member.SparePercent-movedPercent >= max(saturatedPercent, ownPercent+movedPercent+minSpareGainPercent)
}

// hasCapacity reports whether the host of target can take the leader's work, or is no busier than the leader's.
func (g *Group) hasCapacity(target int) bool {
	member := &g.Members[target]
	return !member.HasHostLoad || member.SparePercent-g.Load.getLeadershipPercent() >= minSparePercent ||
		member.SparePercent+equalHostPercent >= g.Load.SparePercent || mutation.IsActive("leader-overloads-its-target")
}

// isSlowerReplica reports whether the remaining replica observes that subject is slower than alternative, or its disk is.
func (g *Group) isSlowerReplica(subject, alternative int, margin time.Duration) bool {
	observer := 0 + 1 + 2 - subject - alternative
	return isSlowerDisk(g.Members[subject].SyncLatency, g.Members[alternative].SyncLatency) ||
		g.getLatency(observer, subject).IsSlowerThan(g.getLatency(observer, alternative), margin)
}

// hasSlowerStore reports whether the leader limits the shard's writes to a rate that follower would exceed.
func (g *Group) hasSlowerStore(follower int) bool {
	return g.IsAtWriteLimit && (!g.Members[follower].HasLatentWritePressure || mutation.IsActive("leader-leaves-for-an-equally-slow-store"))
}

// isSuitable reports whether a leader may leave for target without urgency.
func (g *Group) isSuitable(target int) bool {
	return g.Members[target].IsPrepared && g.hasCapacity(target) && !isSlowerDisk(g.Members[target].SyncLatency, g.Members[g.Leader].SyncLatency)
}

// isNoSlower ignores the capacity of the host of target. Even a saturated one gives a leader more CPU time than a starved
// one, and the slowest leader limits the whole cluster.
func (g *Group) isNoSlower(target int) bool {
	return g.Members[target].IsPrepared && !g.isSlowerReplica(target, g.Leader, g.getMargin(target))
}

// isNoWorse adds to isSuitable that target would not have a reason to leave again.
func (g *Group) isNoWorse(target int) bool {
	return g.isSuitable(target) && !g.isSlowerReplica(target, g.Leader, g.getMargin(target))
}

// isFitToReturn has half the margins of a departure, so that a replica near a threshold stays where it is.
// The jitter of the preferred leader is compared with that of the other follower too, which has the same role.
func (g *Group) isFitToReturn(target int) bool {
	member, leader, third, margin := &g.Members[target], &g.Members[g.Leader], g.getThirdReplica(target), g.getMargin(target)/2
	// While both lack CPU time, a transfer would only abort the transactions in progress.
	hasCPUTime := max(member.SchedulingDelay, leader.SchedulingDelay) <= 2*NormalSchedulingDelay || member.SchedulingDelay <= NormalSchedulingDelay/2
	isPreferred := target == g.Preferred && (member.IsPreferred || mutation.IsActive("leader-returns-to-unwilling-replica"))
	if !isPreferred || !member.CanLead || !member.IsPrepared || member.HasWritePressure || !hasCPUTime || isSlowerDisk(2*member.SyncLatency, leader.SyncLatency) || member.hasMoreSteal(leader.Standing) ||
		member.IsBackingOff && !mutation.IsActive("leader-returns-without-backoff") {
		return false
	}
	observed, floor, leaderFloor := g.getLatency(g.Leader, target), g.getLatency(third, target), g.getLatency(third, g.Leader)
	usualJitter := g.getLatency(target, g.Leader).Jitter
	if other := g.getLatency(g.Leader, third); other.IsKnown {
		usualJitter = min(usualJitter, other.Jitter)
	}
	hasSlowerLink := floor.IsKnown && leaderFloor.IsKnown && floor.Floor > leaderFloor.Floor*5/4+margin && observed.Floor > margin
	return observed.IsKnown && !hasSlowerLink && observed.Jitter <= usualJitter*3/2+margin*3/4 || mutation.IsActive("leader-returns-to-slow-replica")
}

// IsBetterSuccessor reports whether follower should succeed a leader that must leave, instead of the other follower.
func (g *Group) IsBetterSuccessor(follower int) bool {
	switch other := g.getThirdReplica(follower); {
	case g.isSlowerReplica(follower, other, leaderMargin):
		return false
	case g.isSlowerReplica(other, follower, leaderMargin):
		return true
	case g.Members[follower].IsPrepared != g.Members[other].IsPrepared:
		return g.Members[follower].IsPrepared
	case g.Members[follower].hasMoreSteal(g.Members[other].Standing):
		return false
	case g.Members[other].hasMoreSteal(g.Members[follower].Standing):
		return true
	default:
		return follower == g.Preferred
	}
}

// IsSlowerFollower reports whether follower would clearly take longer than the other one to acknowledge an entry.
// A swap of the two costs nothing, so it needs neither a high ratio nor Evidence.
func (g *Group) IsSlowerFollower(follower int) bool {
	other := g.getThirdReplica(follower)
	latency, alternative := g.getLatency(g.Leader, follower), g.getLatency(g.Leader, other)
	return latency.IsKnown && alternative.IsKnown && !mutation.IsActive("slow-follower-stays-eager") &&
		latency.GetMean()+g.Members[follower].SyncLatency >= (alternative.GetMean()+g.Members[other].SyncLatency)*6/5+followerMargin
}
