package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// The leader has no sync in progress, so nothing would reveal the stall of a read of its log.
func TestStalledDiskKeepsNoLeaderFromApplyingItsSyncedEntry(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{CachedLogBytes: 1}})
	leader := g.nodes[0]
	responses := g.DeferMessages(matchTo(leader))
	key := g.proposeKey(leader)
	g.RunFor(50 * time.Millisecond)
	leader.SetDiskStalled(true)
	responses.Release()
	g.waitUntil("the key commits", 10*time.Millisecond, func() bool { return g.acknowledged[key] })
}

// A commit needs the lagging follower, whose entries are only on the leader's disk. So the last entry is never applied.
func TestStalledDiskEndsTheTermOfALeaderThatCannotTransfer(t *testing.T) {
	for seed := range uint64(10) {
		g := startGroup(t, simcluster.Config{Seed: seed, Options: replica.Options{CachedLogBytes: 1, MessageBytes: 256}})
		g.startLoad(4 * time.Millisecond)
		loss := g.DropMessages(matchTo(g.nodes[1+seed%2]), matchAppend)
		g.RunFor(100 * time.Millisecond)
		g.nodes[0].SetDiskStalled(true)
		loss.Remove()
		if stall := g.measureLongestStall(10 * time.Second); stall > 1600*time.Millisecond {
			t.Errorf("seed %d: longest stall is %v, expected at most 1.6s", seed, stall)
		}
	}
}

// The follower reports a high sync latency for some seconds after the stall. Meanwhile it could replace no other replica.
func TestStalledDiskCausesNoExclusionOnceItHasRecovered(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{ExclusionTimeout: time.Second}})
	g.startLoad(4 * time.Millisecond)
	g.nodes[2].SetDiskStalled(true)
	g.RunFor(2 * time.Second)
	g.nodes[2].SetDiskStalled(false)
	g.RunFor(5 * time.Second)
	if count := g.nodes[0].GetStatus().ExclusionCount; count != 1 {
		t.Errorf("%d exclusions, expected 1", count)
	}
}

// The follower still reports the past stall when it becomes the only one that can acknowledge an entry.
func TestRecoveredDiskReceivesAStateTransferThatCommitsNeed(t *testing.T) {
	for seed := range uint64(10) {
		g := startGroup(t, simcluster.Config{Seed: seed, Options: replica.Options{RetainedLogBytes: 1, CheckpointInterval: 100 * time.Millisecond}})
		g.startLoad(4 * time.Millisecond)
		g.nodes[2].SetDiskStalled(true)
		g.RunFor(50 * time.Millisecond)
		loss := g.DropMessages(matchTo(g.nodes[2]), matchAppend)
		g.RunFor(2 * time.Second)
		g.DropMessages(matchTo(g.nodes[1]))
		g.nodes[2].SetDiskStalled(false)
		loss.Remove()
		if stall := g.measureLongestStall(8 * time.Second); stall > time.Second {
			t.Errorf("seed %d: longest stall is %v, expected at most 1s", seed, stall)
		}
	}
}
