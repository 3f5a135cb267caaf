package replica_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// acceptLoss forgets the acknowledged keys, and gives later keys another suffix.
func (g *group) acceptLoss() {
	clear(g.acknowledged)
	g.keySuffix += "+"
}

func (g *group) overrideRejoin(node *simcluster.Node) {
	g.t.Helper()
	if err := node.OverrideRejoin(); err != nil {
		g.t.Fatal(err)
	}
}

// expectEqualStores is expectConvergence, and also requires every other key on all replicas or on none.
func (g *group) expectEqualStores() {
	g.t.Helper()
	g.expectConvergence()
	for number := range g.keyCount + 1 {
		for length := range len(g.keySuffix) + 1 {
			key := fmt.Sprintf("key-%06d%s", number, g.keySuffix[:length])
			_, isExpected := g.nodes[0].Store.PeekValue(key)
			for _, node := range g.nodes[1:] {
				if _, isFound := node.Store.PeekValue(key); isFound != isExpected {
					g.t.Fatalf("node %v has %s: %t, expected %t as on node 0.0", node.Address, key, isFound, isExpected)
				}
			}
		}
	}
}

// commitWithoutNode stops lagging, and commits keyCount keys in a later term, which it returns.
func (g *group) commitWithoutNode(lagging *simcluster.Node, keyCount int) (term uint64) {
	g.t.Helper()
	lagging.Crash()
	for range 3 {
		leader := g.waitForAnyLeader()
		leader.Crash()
		leader.Start()
	}
	g.commitKeys(keyCount)
	g.RunFor(time.Second)
	return g.FindLeader(0).GetStatus().Term
}

func (g *group) expectTermAbove(term uint64) {
	g.t.Helper()
	if actual := g.waitForAnyLeader().GetStatus().Term; actual <= term {
		g.t.Fatalf("the leader has term %d, expected one above %d", actual, term)
	}
}

func TestPeerThatReturnsAfterOverrideDiscardsAbandonedEntries(t *testing.T) {
	for _, counts := range []struct{ abandoned, later int }{{20, 40}, {50, 10}} {
		t.Run(fmt.Sprintf("%+v", counts), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			lagging, emptied, absent := g.nodes[0], g.nodes[1], g.nodes[2]
			abandonedTerm := g.commitWithoutNode(lagging, counts.abandoned)
			absent.Crash()
			emptied.WipeDisk()
			emptied.Start()
			lagging.Start()
			g.expectWait(emptied, "missing from 0.2")
			g.overrideRejoin(emptied)
			g.acceptLoss()
			g.expectTermAbove(abandonedTerm)
			g.commitKeys(counts.later)
			g.expectEqualStores()
		})
	}
}

func TestPeerThatReturnsAfterOverrideKeepsSharedEntries(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.nodes[2].Crash()
	g.nodes[1].LosePower()
	g.nodes[1].Start()
	g.expectWait(g.nodes[1], "missing from 0.2")
	g.overrideRejoin(g.nodes[1])
	g.commitKeys(5)
	notices := g.ObserveMessages(simcluster.MatchName("abandonment"))
	g.nodes[2].Start()
	g.RunFor(2 * time.Second)
	if g.expectEqualStores(); len(notices.Messages) > 0 {
		t.Errorf("%d abandonment notices, expected none", len(notices.Messages))
	}
}

func TestOverriddenExclusionCompletesNoHandshake(t *testing.T) {
	for _, isDiskEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty disk ", isDiskEmpty), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			forced, partner, excluded := g.nodes[0], g.nodes[1], g.nodes[2]
			g.excludeNode(excluded)
			disk := forced.CopyDisk()
			partner.Crash()
			excluded.Crash()
			excluded.Start()
			g.expectWait(forced, "0.2 is excluded")
			g.overrideRejoin(forced)
			g.expectWait(excluded, "missing from 0.1")
			g.overrideRejoin(excluded)
			g.commitKeys(10)
			excluded.Crash()
			if forced.RestoreDisk(disk); isDiskEmpty {
				forced.WipeDisk()
			}
			forced.Start()
			partner.Start()
			g.expectNoLeader(5 * time.Second)
			g.expectEqualStores()
		})
	}
}

func TestReplacementThatAcceptsLossBeginsNewRecoveryEpochBesideOldDisk(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	disk := g.nodes[1].CopyDisk()
	abandonedTerm := g.commitWithoutNode(g.nodes[0], 5)
	g.nodes[1].RestoreDisk(disk)
	g.nodes[1].LosePower()
	g.nodes[2].ReplaceAcceptingLoss()
	g.HealFaults()
	g.acceptLoss()
	g.expectTermAbove(abandonedTerm)
	g.expectEqualStores()
}

func TestReplicaWithLeaderRefusesOverride(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.nodes[2].WipeDisk()
	g.DropMessages(matchTo(g.nodes[2]), matchAppend)
	g.startAndAwaitHandshake(g.nodes[2])
	g.expectWait(g.nodes[2], "catching up")
	if err := g.nodes[2].OverrideRejoin(); err == nil || !strings.Contains(err.Error(), "has a leader") {
		t.Errorf("error is %v, expected one that names the leader", err)
	}
}

func TestRecoveryEpochNumbersExceedUnknownOnes(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	first := format.RecoveryEpoch(0).GetNext(start)
	fromWrongClock := first.GetNext(start.AddDate(1000, 0, 0))
	for _, pair := range [][2]format.RecoveryEpoch{
		{first, format.RecoveryEpoch(0).GetNext(start.Add(time.Minute))}, {first, first.GetNext(time.Time{})}, {fromWrongClock, fromWrongClock.GetNext(start)},
	} {
		if pair[1] <= pair[0] || format.GetRecoveryEpoch(pair[1].GetFirstTerm()) != pair[1] {
			t.Errorf("history %d follows %d, expected a higher one that a term can hold", pair[1], pair[0])
		}
	}
}

func TestRandomAcceptedLosses(t *testing.T) {
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, simcluster.DrawConfig(seed))
			for range 1 + seed%2 {
				g.commitKeys(1)
				g.expectEqualStores()
				g.startLoad(20 * time.Millisecond)
				g.RunAcceptedLoss(0, g.acceptLoss)
				g.RunWithFaults(time.Duration(seed%3)*2*time.Second, 250*time.Millisecond)
				// A paused leader of the abandoned recovery epoch may have acknowledged earlier keys since.
				maps.DeleteFunc(g.acknowledged, func(key string, _ bool) bool { return !strings.HasSuffix(key, g.keySuffix) })
				g.RunFor(5 * time.Second)
				g.expectEqualStores()
			}
		})
	}
}

func TestOldDiskWithoutEvidenceIsMissingDataBelowItsMinLogPosition(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	// No peer may witness a write after the copy.
	g.DropMessages(matchFrom(node), func(message *simcluster.Message) bool { return !simcluster.MatchName("handshake-request")(message) })
	disk := node.CopyDisk()
	g.commitKeys(5)
	node.RestoreDisk(disk)
	node.LosePower()
	g.dropRollbackEvidence(node)
	if g.startAndAwaitHandshake(node); !node.GetStatus().IsMissingData {
		t.Errorf("status is %+v, expected missing data", node.GetStatus())
	}
	g.expectConvergence()
}

// overrideExclusion commits a key on forced and excluded, while the stopped partner keeps its confirmed exclusion.
func (g *group) overrideExclusion(forced, partner, excluded *simcluster.Node) {
	g.t.Helper()
	excluded.Crash()
	g.RunFor(promisedSilence)
	partner.Crash()
	excluded.Start()
	g.expectWait(forced, excluded.Address.String()+" is excluded")
	g.overrideRejoin(forced)
	g.acceptLoss()
	g.commitKeys(1)
}

func TestReinstalledMachineLearnsAnOverrideFromItsPeer(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	forced, partner, excluded := g.nodes[0], g.nodes[1], g.nodes[2]
	g.overrideExclusion(forced, partner, excluded)
	excluded.Crash()
	forced.ReinstallMachine()
	partner.Start()
	// A start that has not joined must leave no record that the next one trusts.
	for range 2 {
		forced.Crash()
		forced.Start()
		g.expectNoLeader(5 * time.Second)
	}
	g.expectWait(forced, "missing from 0.2")
	g.expectEqualStores()
}
