package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// maxTimeoutDoublings is how often failed terms double the election timeout. It then grows linearly,
// because the last timeout also delays the recovery after a fault.
const maxTimeoutDoublings = 3

// roundTripsPerElection covers the vote, the first append, and their variation.
const roundTripsPerElection = 3

// busyTimeoutPercent is the share of the election timeout for which a follower waits for a busy leader,
// whose every millisecond of absence adds to a backlog. By default that outlasts one TCP retransmission.
const busyTimeoutPercent = 45

// delaySamplesPerHeartbeat is how often in a heartbeat interval a follower wakes while its leader is overdue.
const delaySamplesPerHeartbeat = 10

// electionTimer decides when a replica that does not lead campaigns and votes. It affects only
// liveness: Raft is safe with any timing.
type electionTimer struct {
	*environment
	prober   *latencyProber
	deadline time.Duration
	// leaseExpiry is the time until which the replica ignores candidates other than its leader.
	leaseExpiry time.Duration
	// termCount counts the terms that began since the last contact with a leader.
	termCount int
	// termStartTime is when the latest of them began, and termDeadline its deadline before any postponement.
	termStartTime, termDeadline time.Duration
	// timeoutExtension is that of the last leader. The next election has the same latency.
	timeoutExtension time.Duration
	// overdueTime is when the leader's next message is late. It is 0 unless the deadline and the lease
	// are those of a leader's message, to which the delay allowance is added.
	overdueTime time.Duration
	// These are the times of the leader's last two messages with entries. It is busy while both are within a heartbeat interval.
	appendTime, previousAppendTime time.Duration
	// isExtended is true if deadline was postponed because this process did not run.
	isExtended bool
	// isLeaderSuspected is true if recordUnusableLeader has handled the last message of the leader.
	isLeaderSuspected bool
}

// getRank returns the order of replica among the candidates, which is 0 for the preferred leader. Every second shard
// of a zone has the reverse order, so the other zones share its leaders. Those of a leader zone must stay together.
func (e *environment) getRank(replica int) int {
	distance := replica - e.getPreferredLeader()
	if _, hasLeaderZone := e.options.LeaderZone.GetZone(); !hasLeaderZone && e.address.GetShard()/keyspace.ReplicaCount%2 == 1 {
		distance = -distance
	}
	return (distance + keyspace.ReplicaCount) % keyspace.ReplicaCount
}

// drawCampaignDelay separates the campaigns of the replicas other than failedLeader, the preferred leader first, so that
// they rarely split the vote. The result is at most 1.25 heartbeat intervals.
func (t *electionTimer) drawCampaignDelay(failedLeader int) time.Duration {
	rank, spacing := t.getRank(t.self), t.options.HeartbeatInterval/2
	if failedLeader != wire.NoLeader && t.getRank(failedLeader) < rank {
		rank--
	}
	return time.Duration(rank)*spacing + t.drawDuration(spacing/2)
}

// scheduleFirstElection campaigns early. The pre-vote round protects an existing leader.
func (t *electionTimer) scheduleFirstElection() {
	*t = electionTimer{environment: t.environment, prober: t.prober, deadline: t.now}
	if t.self != t.getPreferredLeader() {
		t.deadline += 2*t.options.HeartbeatInterval + t.drawCampaignDelay(wire.NoLeader)
	}
}

// recordNewTerm gives a new term time to elect its leader. The timeout and the separation of
// the campaigns grow with each term that fails, until they exceed any network and disk latency.
func (t *electionTimer) recordNewTerm() {
	t.termCount++
	t.termStartTime, t.overdueTime = t.now, 0
	factor := max(t.termCount, 1<<min(t.termCount-1, maxTimeoutDoublings))
	t.deadline = t.now + time.Duration(factor)*(t.options.ElectionTimeout+t.drawCampaignDelay(wire.NoLeader)) + t.getCampaignAllowance()
	t.deadline += max(t.timeoutExtension, roundTripsPerElection*t.prober.getQuorumRoundTrip())
	t.termDeadline = t.deadline
}

func (t *electionTimer) recordLeaderMessage(leader int, timeoutExtension time.Duration, hasEntries bool) {
	if t.termCount == 0 && t.prober.isLeaderUnusable(leader) {
		t.recordUnusableLeader(leader)
	} else {
		t.recordLeaderContact(leader, timeoutExtension, hasEntries)
	}
}

func (t *electionTimer) recordLeaderContact(leader int, timeoutExtension time.Duration, hasEntries bool) {
	if hasEntries {
		t.appendTime, t.previousAppendTime = t.now, t.appendTime
	}
	// The lease ends first, so that the other follower's campaign is not ignored.
	timeout, leaseMargin := t.options.ElectionTimeout, t.options.HeartbeatInterval
	if t.previousAppendTime != 0 && t.now-t.previousAppendTime < t.options.HeartbeatInterval {
		timeout, leaseMargin = max(timeout*busyTimeoutPercent/100, min(timeout, 9*t.options.HeartbeatInterval/4)), leaseMargin/4
	}
	timeout += timeoutExtension
	*t = electionTimer{
		environment: t.environment, prober: t.prober, timeoutExtension: timeoutExtension, appendTime: t.appendTime, previousAppendTime: t.previousAppendTime,
		deadline:    t.now + timeout + t.drawCampaignDelay(leader),
		leaseExpiry: t.now + timeout - leaseMargin,
		overdueTime: t.now + timeoutExtension + 3*t.options.HeartbeatInterval/2,
	}
}

// recordUnusableLeader leaves time for the echoes that follow the first message after a pause.
func (t *electionTimer) recordUnusableLeader(leader int) {
	expiry := t.now + t.options.HeartbeatInterval/4
	t.isLeaderSuspected = true
	t.deadline, t.leaseExpiry = min(t.deadline, expiry+t.drawCampaignDelay(leader)), min(t.leaseExpiry, expiry)
}

// recordLeaderEcho undoes recordUnusableLeader if the leader has answered enough probes.
func (t *electionTimer) recordLeaderEcho(leader int) {
	if t.isLeaderSuspected && t.termCount == 0 && !t.prober.isLeaderUnusable(leader) {
		t.recordLeaderContact(leader, t.timeoutExtension, false)
	}
}

// getLeaderAllowance returns what is added to the deadline. It is read when that expires,
// because a shortage of CPU time can begin after the leader's last message.
func (t *electionTimer) getLeaderAllowance() time.Duration {
	if t.overdueTime == 0 {
		return 0
	}
	return t.getCampaignAllowance()
}

// hasLease reports whether the replica ignores candidate. A starved follower thus does not delay a healthy one.
func (t *electionTimer) hasLease(candidate health.Standing) bool {
	if t.overdueTime == 0 {
		return t.now < t.leaseExpiry
	}
	return t.now < t.leaseExpiry+t.getElectionAllowance(candidate)
}

// campaignNow ends the wait for the leader.
func (t *electionTimer) campaignNow() { t.deadline, t.overdueTime = t.now, 0 }

// shortenTimeout ends the lease and campaigns soon. The campaign succeeds only if the other
// follower has lost the leader too.
func (t *electionTimer) shortenTimeout() {
	t.deadline = min(t.deadline+t.getLeaderAllowance(), t.now+t.options.HeartbeatInterval/4+t.drawCampaignDelay(wire.NoLeader))
	t.leaseExpiry, t.overdueTime = t.now, 0
}

// getElectionDuration returns how long the current term took to elect this replica.
func (t *electionTimer) getElectionDuration() time.Duration {
	// A longer wait would have ended the candidacy, unless the process did not run or its sync stalled.
	return min(t.now, t.termDeadline) - t.termStartTime
}

// advanceTimer reports whether the replica must campaign now.
func (t *electionTimer) advanceTimer(isLogSynced, canCampaign, hasLeader bool) (next time.Duration, isCampaignDue bool) {
	deadline := t.deadline + t.getLeaderAllowance()
	switch {
	case t.now < deadline && t.overdueTime != 0:
		// These wake-ups measure the scheduling delay, which the overdue leader cannot report.
		return min(deadline, max(t.overdueTime, t.now+t.options.HeartbeatInterval/delaySamplesPerHeartbeat)), false
	case t.now < deadline:
	case !isLogSynced && t.termCount > 0:
		// The vote that waits for this sync may end the election.
		t.deadline = t.now + t.options.ElectionTimeout
	case !isLogSynced || !canCampaign:
		return never, false
	case hasLeader && !t.isExtended && t.now > deadline+t.options.HeartbeatInterval:
		// This process was not running, so the leader may not have been either.
		t.isExtended, t.deadline = true, t.now+t.options.HeartbeatInterval
	default:
		t.counters.CampaignCount++
		if hasLeader {
			t.logger.Warn("the leader does not respond; campaigning", "scheduling_delay", t.delay.peak, "allowance", t.getLeaderAllowance())
		}
		t.overdueTime = 0
		// A pre-vote changes no state, so it is repeated soon.
		t.deadline = t.now + t.options.HeartbeatInterval + t.drawDuration(t.options.HeartbeatInterval/2)
		return t.deadline, true
	}
	return t.deadline, false
}
