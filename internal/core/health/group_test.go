package health

import (
	"math/rand/v2"
	"testing"
)

// The leaders beside a slow zone would otherwise make its leaders look usual.
func TestSlowFollowerDoesNotRaiseTheJitterOfItsLeader(t *testing.T) {
	var group Group
	group.Members[1].Observed[0] = Latency{IsKnown: true, Jitter: 30 * millisecond}
	group.Members[2].Observed[0] = Latency{IsKnown: true, Jitter: millisecond / 2}
	if jitter, isKnown := group.GetLeaderJitter(); !isKnown || jitter > millisecond {
		t.Errorf("jitter is %v with isKnown %t, expected at most 1ms", jitter, isKnown)
	}
}

func TestLateVotesMoveOnlyAnOutlier(t *testing.T) {
	for _, c := range []struct {
		ownPermille, usualPermille int
		expected                   bool
	}{{60, 5, true}, {10, 0, false}, {189, 70, false}} {
		group := Group{Comparison: Comparison{
			HasOtherLeaders: true, HasLateVotesFromManyShards: true, Own: LeaderReport{LateVotePermille: c.ownPermille}, Usual: LeaderReport{LateVotePermille: c.usualPermille},
		}}
		if actual := group.hasMoreLateVotes(1); actual != c.expected {
			t.Errorf("hasMoreLateVotes is %t at %d and usually %d permille, expected %t", actual, c.ownPermille, c.usualPermille, c.expected)
		}
	}
}

func TestLateVotesMoveNoLeaderOfABusyCluster(t *testing.T) {
	group := Group{Comparison: Comparison{
		HasOtherLeaders: true, HasLateVotesFromManyShards: true, Own: LeaderReport{LateVotePermille: 60}, Usual: LeaderReport{Jitter: 20 * millisecond},
	}}
	if group.hasMoreLateVotes(1) {
		t.Error("hasMoreLateVotes is true at a usual jitter of 20ms, expected false")
	}
}

// A new leader would otherwise leave again wherever votes take more than lateVoteMargin.
func TestFirstVotesOfATermAreNotLate(t *testing.T) {
	meter := NewVoteMeter(4)
	for now := millisecond; now < 2000*millisecond; now += millisecond {
		if meter.RecordVote(now, int(now/millisecond%4), 1, 90*millisecond); now%(100*millisecond) != 0 {
			continue
		}
		var report LeaderReport
		if meter.UpdateReport(now, 0, &report); report.LateVotePermille > 0 {
			t.Fatalf("share at %v is %d permille, expected 0", now, report.LateVotePermille)
		}
	}
}

func TestLateVotesOfTwoOtherHostsMoveNoLeader(t *testing.T) {
	for usualPermille, expected := range map[int]bool{10: true, 29: false} {
		group := Group{Comparison: Comparison{
			HasOtherLeaders: true, HasLateVotesFromManyShards: true,
			Own: LeaderReport{LateVotePermille: 32, LeastLateVotePermille: 49}, Usual: LeaderReport{LateVotePermille: usualPermille, LeastLateVotePermille: 6},
		}}
		if actual := group.hasMoreLateVotes(1); actual != expected {
			t.Errorf("hasMoreLateVotes is %t at a usual total share of %d permille, expected %t", actual, usualPermille, expected)
		}
	}
}

func TestStealTimeOfTargetOutweighsSlowVotesButNotLateOnes(t *testing.T) {
	for _, c := range []struct {
		leaderPercent, targetPercent int
		expectsSlowerVotes           bool
	}{{5, 25, true}, {5, 44, false}, {46, 38, false}, {60, 38, true}} {
		group := Group{Comparison: Comparison{
			HasOtherLeaders: true, HasLateVotesFromManyShards: true,
			Own:   LeaderReport{Jitter: 12 * millisecond, LeastVoteDelay: 40 * millisecond, LateVotePermille: 25},
			Usual: LeaderReport{Jitter: 3 * millisecond, LeastVoteDelay: 18 * millisecond, LateVotePermille: 3},
		}}
		group.Members[0].PeakStolenPercent, group.Members[1].PeakStolenPercent = c.leaderPercent, c.targetPercent
		if hasSlowerVotes, hasLateVotes := group.hasSlowerVotes(1), group.hasMoreLateVotes(1); hasSlowerVotes != c.expectsSlowerVotes || !hasLateVotes {
			t.Errorf("case %+v: hasSlowerVotes is %t and hasMoreLateVotes %t, expected %t and true", c, hasSlowerVotes, hasLateVotes, c.expectsSlowerVotes)
		}
	}
}

func TestLeaderWithStarvedReplayLeavesForSuccessorThatHasJustReplayed(t *testing.T) {
	judge := NewJudge(0, rand.New(rand.NewPCG(1, 0)))
	group := Group{IsReplaying: true, Load: HostLoad{UsedCores: 0.3, CoreCount: 8}}
	group.Members[0].SchedulingDelay, group.Members[1].SparePercent, group.Members[2].IsBackingOff = 200*millisecond, 20, true
	var decision Decision
	for now := 100 * millisecond; now <= 500*millisecond; now += 100 * millisecond {
		decision = judge.FindTransfer(now, &group)
	}
	if decision.Target != 1 || !decision.IsTargetUnprepared {
		t.Fatalf("the decision during the replay is %+v, expected the unprepared target 1", decision)
	}
	group.IsReplaying, group.Members[0].SchedulingDelay = false, 90*millisecond
	group.Members[1] = Member{CanLead: true, IsPrepared: true, SchedulingDelay: 80 * millisecond}
	if decision = judge.FindTransfer(2000*millisecond, &group); decision.Target != 1 || decision.IsTargetUnprepared {
		t.Errorf("the decision after the replay is %+v, expected a transfer to 1", decision)
	}
	if decision = judge.FindTransfer(6000*millisecond, &group); decision != (Decision{}) {
		t.Errorf("the decision after starvedReplayLifetime is %+v, expected none", decision)
	}
}
