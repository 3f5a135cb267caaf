package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// This file gives the health model what a leader knows, and executes its decisions.

// SetHostLoad reports a new measurement, whose percentages are from 0 to 100.
func (r *Replica) SetHostLoad(now time.Duration, load health.HostLoad) {
	r.history.SetHostLoad(now, load)
}

// isEligibleToLead reports whether follower can become leader quickly.
func (l *leadership) isEligibleToLead(follower *follower) bool {
	return follower.report.canLead && l.isReplicating(follower)
}

// isReplicating reports whether follower responds, and has nearly all entries on a working disk.
func (l *leadership) isReplicating(follower *follower) bool {
	return follower.report.syncLatency < stalledSyncLatency &&
		!follower.isSilent(2*l.options.HeartbeatInterval+l.appends.commitLatency) &&
		follower.matchIndex > 0 && l.log.countBytesAfter(follower.matchIndex) <= maxTransferLagBytes
}

// countReplayBytes returns the size of the entries that the leader must apply before it serves.
func (l *leadership) countReplayBytes() int {
	if l.applier.published.isServing {
		return 0
	}
	return l.log.countBytesAfter(l.applier.applied.index)
}

func (l *leadership) describeGroup() health.Group {
	group := health.Group{
		Leader: l.self, Preferred: l.getPreferredLeader(), Load: l.history.GetHostLoad(), PromptDuration: l.delay.promptDuration,
		IsStoreFull: l.store.IsFull(), HasUnreachableShards: len(l.engine.GetUnreachableShards()) > 0, IsReplaying: l.countReplayBytes() > maxTransferLagBytes,
		IsAtWriteLimit: l.store.GetWritePressure() == rowstore.PressureAtLimit,
	}
	_, group.HasLeaderZone = l.options.LeaderZone.GetZone()
	group.Members[l.self] = health.Member{
		Standing: l.history.GetStanding(l.now), Observed: l.prober.getObservations(l.self), SyncLatency: l.writer.getSyncLatency(), SchedulingDelay: l.delay.peak,
	}
	for _, follower := range l.followers {
		report := &follower.report
		group.Members[follower.replica] = health.Member{
			Standing: report.standing, Observed: l.prober.getObservations(follower.replica), Distance: l.prober.distances[follower.replica],
			SyncLatency: report.syncLatency, SchedulingDelay: report.schedulingDelay,
			IsPreferred: l.prober.reports[follower.replica].isPreferred, HasWritePressure: report.hasWritePressure, HasLatentWritePressure: report.hasLatentWritePressure,
			CanLead: l.isEligibleToLead(follower), IsPrepared: report.prefersToLead, ReachesMoreShards: len(l.probe.exclusiveShards[follower.replica]) > 0,
		}
	}
	return group
}

// applyHealthModel selects the eager follower, and begins a transfer if one is due. It runs at every heartbeat.
func (l *leadership) applyHealthModel() {
	group := l.describeGroup()
	if jitter, isKnown := group.GetLeaderJitter(); isKnown {
		group.Comparison = l.engine.CompareWithOtherLeaders(jitter)
	}
	if !mutation.IsActive("limits-ignore-the-round-trip") {
		l.engine.SetNetworkRoundTrip(group.GetRecentRoundTrip())
	}
	l.engine.SetCPUShortage(group.GetCPUShortagePercent())
	l.appends.avoidSlowFollower(&group)
	decision := l.judge.FindTransfer(l.now, &group)
	if decision.IsTargetUnprepared {
		l.requestSuccessor(l.followers.getFollower(decision.Target), decision.Reason)
		return
	}
	if decision.Reason == "" || !l.transfer.canBegin() {
		return
	}
	target, third := &group.Members[decision.Target], &group.Members[l.getThirdReplica(decision.Target)]
	l.transfer.beginTransfer(l.followers.getFollower(decision.Target), decision.Reason, decision.LeaderLatency,
		"latency_at_target", target.Observed[l.self], "latency_at_third", third.Observed[l.self], "target_latency_at_third", third.Observed[decision.Target],
		"leaders", group.Comparison, "sync_latency", group.Members[l.self].SyncLatency, "load", group.Load, "target_spare_percent", target.SparePercent)
	if l.history.RecordDeparture(l.now, decision); decision.Reason == health.ReasonUnreachableShard {
		l.pinger.blockShards(l.probe.exclusiveShards[decision.Target])
	}
}

// requestSuccessor ends the pacing of target, unless the other follower is already preparing. A paced follower would
// wait for the warm-up of a slow leader, and then leave that leader the CPU time for as long as it has clients.
func (l *leadership) requestSuccessor(target *follower, reason health.Reason) {
	if other := l.followers.getFollower(l.getThirdReplica(target.replica)); !target.isSuccessor && (!other.isSuccessor || other.isSilent(l.getQuorumTimeout())) {
		l.logger.Info("preparing a successor", "target", target.replica, "reason", reason)
		target.isSuccessor, other.isSuccessor = true, false
	}
}

// returnBeforeReplay is for a leader that has not loaded its caches. Which replica wins the election after a start of the
// whole group is accidental, and a host with twice its share of leaders needs twice as long for their replay. So the
// preferred leader takes over while it is cold too, and most of that work remains.
func (l *leadership) returnBeforeReplay() {
	if !l.transfer.canBegin() || l.countReplayBytes() <= max(l.initialReplayBytes/2, maxTransferLagBytes) {
		return
	}
	for _, follower := range l.followers {
		isStarved := health.IsStarvedBeside(follower.report.schedulingDelay, l.delay.peak) && !mutation.IsActive("early-return-ignores-starvation")
		if follower.replica == l.getPreferredLeader() && follower.report.acceptsEarlyReturn && l.isReplicating(follower) && !isStarved && !mutation.IsActive("first-leader-keeps-the-replay") {
			l.transfer.beginTransfer(follower, health.ReasonReturn, l.appends.commitLatency)
		}
	}
}

// beginHandOver transfers leadership to the better follower, if one is eligible.
func (l *leadership) beginHandOver() {
	if !l.transfer.canBegin() {
		return
	}
	group, target, other := l.describeGroup(), l.followers[0], l.followers[1]
	if !l.isEligibleToLead(target) || l.isEligibleToLead(other) && group.IsBetterSuccessor(other.replica) {
		target = other
	}
	if l.isEligibleToLead(target) {
		l.transfer.beginTransfer(target, health.ReasonHandOver, group.Members[l.self].Observed[target.replica].GetMean())
	}
}

// avoidSlowFollower keeps the slower follower lazy while the other one responds.
func (s *appendSender) avoidSlowFollower(group *health.Group) {
	isAvoided := func(follower, other *follower) bool {
		return group.IsSlowerFollower(follower.replica) && other.report.canLead && !other.isCatchingUp() && !other.isSilent(s.options.HeartbeatInterval)
	}
	if isAvoided(s.eager, s.lazy) {
		s.swapFollowers()
	}
	s.isLazyAvoided = isAvoided(s.lazy, s.eager)
}
