package replica_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// startTruncatedGroup returns a group whose logs do not continue an empty store.
func startTruncatedGroup(t *testing.T, config simcluster.Config) *group {
	config.Options.RetainedLogBytes = 1
	g := startGroup(t, config)
	g.copyDisksAroundTruncation()
	g.expectConvergence()
	return g
}

func (g *group) expectConvergenceWithoutALoss() {
	g.t.Helper()
	if g.expectConvergence(); g.GetRecoveryEpoch(0) != 0 {
		g.t.Errorf("the shard is in recovery epoch %d, expected 0", g.GetRecoveryEpoch(0))
	}
}

// The lazy follower lacks the last commits at almost every instant.
func TestLogTailRecoversTwoStoresThatAreLostUnderLoad(t *testing.T) {
	tailCount := 0
	for seed := range uint64(48) {
		g, random := startTruncatedGroup(t, simcluster.Config{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
		tails := g.ObserveMessages(simcluster.MatchName("log-tail"))
		g.startLoad(time.Millisecond)
		for _, index := range random.Perm(3)[:2] {
			g.RunFor(time.Duration(random.Int64N(int64(400*time.Millisecond) >> random.IntN(8))))
			g.nodes[index].WipeStore()
			g.ScheduleAction(time.Duration(random.Int64N(int64(200*time.Millisecond))), g.nodes[index].Start)
		}
		g.RunFor(time.Second)
		tailCount += len(tails.Messages)
		g.expectConvergenceWithoutALoss()
	}
	if tailCount == 0 {
		t.Error("no replica sent a log tail")
	}
}

func TestLogTailHasSeveralPartsAndTerms(t *testing.T) {
	for _, maxAppendBytes := range []int{0, 300} {
		t.Run(fmt.Sprint("MaxAppendBytes ", maxAppendBytes), func(t *testing.T) {
			g := startTruncatedGroup(t, simcluster.Config{Options: replica.Options{MaxAppendBytes: maxAppendBytes}})
			g.commitWithoutNode(g.nodes[2], 10)
			g.nodes[0].WipeStore()
			g.nodes[1].WipeStore()
			g.expectConvergenceWithoutALoss()
		})
	}
}

func TestLogTailReachesAnExcludedReplica(t *testing.T) {
	for seed := range uint64(16) {
		g := startTruncatedGroup(t, simcluster.Config{Seed: seed})
		g.excludeNode(g.nodes[2])
		g.commitKeys(5)
		g.nodes[0].WipeStore()
		g.nodes[1].WipeStore()
		g.expectConvergenceWithoutALoss()
	}
}

// The former leader has an entry that the others have replaced.
func TestLogTailDoesNotFollowAnotherEntry(t *testing.T) {
	g := startTruncatedGroup(t, simcluster.Config{})
	former := g.nodes[0]
	g.IsolateNodes(former.Address)
	g.proposeKey(former)
	g.RunFor(50 * time.Millisecond)
	former.Crash()
	g.commitKeys(5)
	g.nodes[1].WipeStore()
	g.nodes[2].WipeStore()
	g.expectOperatorWait(g.nodes[1], g.nodes[2])
}

func TestLogTailOfAnAbandonedRecoveryEpochIsIgnored(t *testing.T) {
	g := startTruncatedGroup(t, simcluster.Config{})
	lagging := g.nodes[2]
	g.commitWithoutNode(lagging, 5)
	tails := g.DeferMessages(simcluster.MatchName("log-tail"))
	g.nodes[0].WipeStore()
	g.nodes[1].WipeStore()
	for _, node := range g.nodes {
		node.Start()
	}
	g.waitUntil("a log tail is deferred", time.Second, func() bool { return len(tails.Messages) > 0 })
	g.DropMessages(matchRaft)
	g.overrideRejoin(g.nodes[0])
	g.acceptLoss()
	g.waitUntil("the recovery epoch has begun", time.Second, func() bool { return lagging.GetStatus().RecoveryEpoch > 0 })
	g.RunFor(100 * time.Millisecond)
	expectedIndex := lagging.GetStatus().LastIndex
	tails.Release()
	if g.RunFor(100 * time.Millisecond); lagging.GetStatus().LastIndex != expectedIndex {
		t.Errorf("the last index is %d, expected %d", lagging.GetStatus().LastIndex, expectedIndex)
	}
}
