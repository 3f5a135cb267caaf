package health

import "testing"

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
