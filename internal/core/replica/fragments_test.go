package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

var matchFragments = simcluster.MatchName("append-fragment")

// formatSuffix returns about byteCount bytes in which no two fragments are equal.
func formatSuffix(byteCount int) string {
	var suffix strings.Builder
	for suffix.Len() < byteCount {
		fmt.Fprint(&suffix, suffix.Len(), "-")
	}
	return suffix.String()
}

func (g *group) proposeLargeKey(byteCount int) string {
	g.keySuffix = formatSuffix(byteCount)
	defer func() { g.keySuffix = "" }()
	return g.proposeKey(g.waitForAnyLeader())
}

func startFragmentingGroup(t *testing.T) *group {
	return startGroup(t, simcluster.Config{Options: replica.Options{MaxAppendBytes: 100}})
}

// Format 3 can have such a log: only the former leader has the entry, and wins each election with it.
func TestRecoveredLogWithUnreplicatedLargeEntryCommits(t *testing.T) {
	g := startFragmentingGroup(t)
	rule := g.DropMessages(matchFragments)
	key := g.proposeLargeKey(10_000)
	if g.RunFor(time.Second); g.acknowledged[key] {
		t.Fatal("the entry committed without its fragments")
	}
	for _, node := range g.nodes {
		node.Crash()
	}
	rule.Remove()
	g.expectConvergence()
	g.commitKeys(1)
	for _, node := range g.nodes {
		if _, found := node.Store.PeekValue(key); !found {
			t.Errorf("node %v lacks the recovered entry", node.Address)
		}
	}
}

func TestFragmentsSurviveLossDuplicationAndReordering(t *testing.T) {
	for seed := range uint64(20) {
		g := startGroup(t, simcluster.Config{Seed: seed, Options: replica.Options{MaxAppendBytes: 100}})
		g.Noise = simcluster.Noise{Loss: 0.02, Duplication: 0.2, Delay: 0.02, MaxDelay: 20 * time.Millisecond}
		for range 3 {
			key := g.proposeLargeKey(5000)
			g.waitUntil("the large entry is acknowledged", 20*time.Second, func() bool { return g.acknowledged[key] })
		}
		g.expectConvergence()
	}
}

func TestFragmentedAppendOutlastsTheElectionTimeout(t *testing.T) {
	g := startFragmentingGroup(t)
	term, startTime := g.nodes[0].GetStatus().Term, g.GetTime()
	g.DelayMessages(30*time.Millisecond, matchFragments)
	key := g.proposeLargeKey(60_000)
	g.waitUntil("the large entry is acknowledged", 5*time.Second, func() bool { return g.acknowledged[key] })
	if status := g.nodes[0].GetStatus(); g.GetTime()-startTime < 2*time.Second || status.Term != term || status.FragmentedAppendCount != 2 {
		t.Errorf("status after %v is %+v, expected 2s, term %d and one fragmented append for each follower", g.GetTime()-startTime, status, term)
	}
}

func TestFollowerRestartsDuringAFragmentedAppend(t *testing.T) {
	g := startFragmentingGroup(t)
	g.nodes[2].Crash()
	fragments := g.ObserveMessages(matchFragments, simcluster.MatchTo(g.nodes[1].Address))
	key := g.proposeLargeKey(10_000)
	g.waitUntil("half of the fragments are sent", time.Second, func() bool { return len(fragments.Messages) >= 50 })
	g.nodes[1].Crash()
	g.nodes[1].Start()
	g.waitUntil("the large entry is applied", 5*time.Second, func() bool {
		_, found := g.nodes[1].Store.PeekValue(key)
		return found
	})
	g.expectConvergence()
}

// The followers answer heartbeats, so the leader keeps its quorum.
func TestLeaderThatCannotCommitIsNotReady(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader := g.nodes[0]
	g.DropMessages(simcluster.MatchName("MsgApp"))
	g.proposeKey(leader)
	g.waitUntil("the leader is not ready", 4*time.Second, func() bool { return !leader.GetStatus().IsReady })
	if status := leader.GetStatus(); status.Role != replica.RoleLeader || status.IsServing || !strings.Contains(status.Reason, "has not committed") {
		t.Errorf("status is %+v, expected a leader that does not serve because an entry has not committed", status)
	}
	g.expectConvergence()
}

func TestRandomFaultsWithFragmentedAppends(t *testing.T) {
	for seed := range *seedCount / 5 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			config := simcluster.DrawConfig(seed)
			config.Options.MaxAppendBytes = 64
			g := newGroup(t, config)
			g.keySuffix = formatSuffix(20 << (seed % 6))
			g.startLoad(20 * time.Millisecond)
			g.RunWithFaults(10*time.Second, time.Second>>(seed%5))
			count := len(g.acknowledged)
			g.waitUntil("keys commit after healing", 10*time.Second, func() bool { return len(g.acknowledged) > count+20 })
			g.expectConvergence()
		})
	}
}
