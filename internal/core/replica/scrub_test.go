package replica_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

const corruptKey = "key-000030"

// startScrubbedGroup returns a group whose rows take several rounds, each of several pages.
func startScrubbedGroup(t *testing.T, config simcluster.Config) *group {
	config.Options.ScrubInterval, config.Options.ScrubBytesPerSecond, config.MaxPageRowCount = 10*time.Second, 800, 3
	g := startGroup(t, config)
	g.commitKeys(50)
	g.expectConvergence()
	return g
}

// waitForScrubPass returns after a pass that has begun since the call.
func (g *group) waitForScrubPass() {
	g.t.Helper()
	for range 2 {
		start := g.GetTime()
		g.waitUntil("a pass is complete", time.Minute, func() bool {
			leader := g.FindLeader(0)
			return leader != nil && leader.GetStatus().Scrub.PassCount > 0 && leader.GetStatus().Scrub.PassAge < g.GetTime()-start
		})
	}
}

func (g *group) expectDiscardedStores(expectedCounts ...int) {
	g.t.Helper()
	for index, node := range g.nodes {
		if node.DiscardedStoreCount != expectedCounts[index] {
			g.t.Errorf("node %v has discarded %d stores, expected %d", node.Address, node.DiscardedStoreCount, expectedCounts[index])
		}
	}
}

// expectLastingMismatch checks that all replicas report expectedText, and that none discards its store.
func (g *group) expectLastingMismatch(expectedText string, expectedDiscardCounts ...int) {
	g.t.Helper()
	g.RunFor(time.Minute)
	for _, node := range g.nodes {
		if mismatch := node.GetStatus().Scrub.Mismatch; !strings.Contains(mismatch, expectedText) {
			g.t.Errorf("node %v has the mismatch %q, expected %q", node.Address, mismatch, expectedText)
		}
	}
	g.expectDiscardedStores(expectedDiscardCounts...)
}

func TestScrubComparesEveryRowUnderLoad(t *testing.T) {
	for seed := range uint64(5) {
		g := startScrubbedGroup(t, simcluster.Config{Seed: seed, MaxStepDelay: 3 * time.Millisecond})
		// These keys sort first, so the first range changes with each entry.
		g.keyCount = -1_000_000
		g.startLoad(time.Millisecond)
		g.RunFor(6 * time.Second)
		g.expectConvergence()
		if status := g.nodes[2].GetStatus().Scrub; status.ComparedBytes == 0 {
			t.Errorf("seed %d: the status is %+v, expected compared rows", seed, status)
		}
	}
	g := startScrubbedGroup(t, simcluster.Config{})
	g.waitUntil("a pass is complete", time.Minute, func() bool { return g.nodes[2].GetStatus().Scrub.PassCount == 1 })
	if actual, expected := g.nodes[2].GetStatus().Scrub.ComparedBytes, uint64(51*len(corruptKey)); actual != expected {
		t.Errorf("%d bytes were compared, expected %d", actual, expected)
	}
}

func TestScrubReplacesOnlyTheMinority(t *testing.T) {
	for victim := range 3 {
		for _, key := range []string{corruptKey, "extra key", "zzz"} {
			g := startScrubbedGroup(t, simcluster.Config{Seed: uint64(victim)})
			g.nodes[victim].CorruptRow(key, []byte("wrong"))
			g.startLoad(200 * time.Millisecond)
			g.waitForScrubPass()
			g.expectConvergence()
			g.expectEqualStores()
			expectedCounts := make([]int, 3)
			expectedCounts[victim] = 1
			g.expectDiscardedStores(expectedCounts...)
		}
	}
}

func TestScrubRepairsNothingWithoutAMajority(t *testing.T) {
	g := startScrubbedGroup(t, simcluster.Config{})
	g.nodes[1].CorruptRow(corruptKey, []byte("first"))
	g.nodes[2].CorruptRow(corruptKey, []byte("second"))
	g.expectLastingMismatch("all three replicas differ", 0, 0, 0)
	g.nodes[2].CorruptRow(corruptKey, nil)
	g.waitForScrubPass()
	g.expectDiscardedStores(0, 1, 0)
}

func TestScrubWaitsForAnAbsentReplica(t *testing.T) {
	g := startScrubbedGroup(t, simcluster.Config{})
	g.nodes[1].CorruptRow(corruptKey, []byte("wrong"))
	g.nodes[2].Crash()
	g.RunFor(time.Minute)
	g.expectDiscardedStores(0, 0, 0)
	g.nodes[2].Start()
	g.waitForScrubPass()
	g.expectDiscardedStores(0, 1, 0)
}

// copyLeaderStore makes nodes[2] install a state transfer.
func (g *group) copyLeaderStore() {
	g.commitKeys(1)
	g.checkpointLastEntry(g.nodes[0])
	g.RunFor(100 * time.Millisecond)
	g.nodes[2].WipeDisk()
	g.nodes[2].Start()
	g.expectConvergence()
	if g.nodes[2].GetStatus().StateTransferInstallCount != 1 || g.FindLeader(0) != g.nodes[0] {
		g.t.Fatalf("the status is %+v, expected one state transfer from replica 0", g.nodes[2].GetStatus())
	}
}

// The only replica with the right row is the minority.
func TestScrubDoesNotCountACopyOfAWrongStore(t *testing.T) {
	for _, restartsCopy := range []bool{false, true} {
		g := startScrubbedGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
		g.waitForScrubPass()
		g.nodes[0].CorruptRow(corruptKey, []byte("wrong"))
		if g.copyLeaderStore(); restartsCopy {
			g.nodes[2].Crash()
			g.nodes[2].Start()
		}
		g.expectLastingMismatch("copied its rows from the other", 0, 0, 0)
	}
}

func TestScrubDoesNotCountAStoreOfFormat4UntilAPassIsComplete(t *testing.T) {
	g := startScrubbedGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
	g.waitForScrubPass()
	g.nodes[0].CorruptRow(corruptKey, []byte("wrong"))
	g.copyLeaderStore()
	g.nodes[2].Crash()
	g.nodes[2].RewriteStateRecord(replica.EncodeStateAsFormat4)
	g.nodes[2].Start()
	g.expectLastingMismatch("copied its rows from the other", 0, 0, 0)
	g.nodes[0].CorruptRow(corruptKey, nil)
	g.nodes[2].CorruptRow(corruptKey, nil)
	g.waitForScrubPass()
	g.nodes[1].CorruptRow(corruptKey, []byte("wrong"))
	g.waitForScrubPass()
	g.expectDiscardedStores(0, 1, 0)
}

func TestScrubDelayShrinksWithThePassAge(t *testing.T) {
	const interval = 100 * time.Hour
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		passAge := time.Duration(random.Int64N(int64(interval)))
		if delay := replica.DrawScrubDelay(random, interval, passAge); delay < 0 || delay > max(interval/2-passAge, interval/10) {
			t.Fatalf("the delay is %v for the age %v, expected a start within half of %v, or a tenth of it from now", delay, passAge, interval)
		}
	}
}

func TestScrubCountsACopyAfterAPass(t *testing.T) {
	g := startScrubbedGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
	g.copyLeaderStore()
	g.waitForScrubPass()
	g.nodes[1].CorruptRow(corruptKey, []byte("wrong"))
	g.waitForScrubPass()
	g.expectDiscardedStores(0, 1, 0)
}

// A replica that misses one digest of a round keeps the other, which describes another range than that of the next round.
func TestScrubCompletesAPassWhileDigestsAreLost(t *testing.T) {
	g := startScrubbedGroup(t, simcluster.Config{})
	for step := range 100 {
		loss := g.DropMessages(simcluster.MatchName("scrub-digest"), simcluster.MatchFrom(g.nodes[step%2*2].Address), simcluster.MatchTo(1))
		g.RunFor(250 * time.Millisecond)
		loss.Remove()
	}
	g.waitForScrubPass()
}

func TestScrubFindsAValueOfTheRightLength(t *testing.T) {
	g := startScrubbedGroup(t, simcluster.Config{})
	for index, value := range []string{"right", "wrong", "right"} {
		g.nodes[index].CorruptRow(corruptKey, []byte(value))
	}
	g.waitUntil("node 0.1 discards its store", time.Minute, func() bool { return g.nodes[1].DiscardedStoreCount > 0 })
}

// Each leader continues the pass of the previous one, none of which lasts for a whole pass.
func TestScrubFindsACorruptRowBetweenCrashes(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g, random := startScrubbedGroup(t, simcluster.Config{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
			victim := g.nodes[random.IntN(3)]
			victim.CorruptRow("zzz", nil)
			g.startLoad(300 * time.Millisecond)
			for step := 0; victim.DiscardedStoreCount == 0; step++ {
				if step == 100 {
					t.Fatal("the row is still corrupt")
				}
				if node := g.nodes[random.IntN(3)]; node != victim {
					node.Crash()
					node.Start()
				}
				g.RunFor(time.Second)
			}
			g.expectConvergence()
			g.expectEqualStores()
		})
	}
}
