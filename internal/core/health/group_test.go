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
			HasOtherLeaders: true, Own: LeaderReport{LateVotePermille: c.ownPermille}, Usual: LeaderReport{LateVotePermille: c.usualPermille},
		}}
		if actual := group.hasMoreLateVotes(1); actual != c.expected {
			t.Errorf("hasMoreLateVotes is %t at %d and usually %d permille, expected %t", actual, c.ownPermille, c.usualPermille, c.expected)
		}
	}
}
