package health

import "testing"

func TestOverloadedLeaderStaysBetweenFullHosts(t *testing.T) {
	for _, c := range []struct {
		load               HostLoad
		targetSparePercent int
		expectsTransfer    bool
	}{
		{HostLoad{UsedCores: 0.5, CoreCount: 8}, 0, false},
		{HostLoad{UsedCores: 0.5, CoreCount: 8}, 20, true},
		{HostLoad{UsedCores: 0.5, CoreCount: 8, StolenPercent: 30}, 0, true},
		{HostLoad{UsedCores: 0.2, CoreCount: 8}, 0, true},
	} {
		group := Group{Load: c.load, Comparison: Comparison{
			HasOtherLeaders: true,
			Own:             LeaderReport{Jitter: 40 * millisecond, LeastVoteDelay: 100 * millisecond},
			Usual:           LeaderReport{Jitter: 3 * millisecond, LeastVoteDelay: 18 * millisecond},
		}}
		group.Members[1].Standing = Standing{HasHostLoad: true, SparePercent: c.targetSparePercent}
		if hasSlowerVotes, isLoadBound := group.hasSlowerVotes(1), group.isLoadBound(1); hasSlowerVotes != c.expectsTransfer || isLoadBound == c.expectsTransfer {
			t.Errorf("case %+v: hasSlowerVotes is %t and isLoadBound %t, expected %t and %t", c, hasSlowerVotes, isLoadBound, c.expectsTransfer, !c.expectsTransfer)
		}
	}
}
