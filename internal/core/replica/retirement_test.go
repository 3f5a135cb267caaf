package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// waitForReport repeats RetirePeer for the next generation of target until survivor reports.
func (g *group) waitForReport(survivor, target *simcluster.Node) replica.RetirementReport {
	g.t.Helper()
	for range 100 {
		if report := survivor.RetirePeer(target.Address.GetReplica(), target.GetGeneration()+1); report != (replica.RetirementReport{}) {
			return report
		}
		g.RunFor(10 * time.Millisecond)
	}
	g.t.Fatalf("node %v with status %+v has no report, expected one within 1 s", survivor.Address, survivor.GetStatus())
	return replica.RetirementReport{}
}

// retireNode excludes and retires node, which it leaves stopped on an empty disk.
func (g *group) retireNode(node *simcluster.Node, isForFormer simcluster.Filter) (former *simcluster.Node) {
	g.t.Helper()
	g.excludeNode(node)
	first, second := g.getPeers(node)
	if !replica.IsRetirementComplete(g.waitForReport(first, node), g.waitForReport(second, node)) {
		g.t.Fatalf("the retirement of node %v is incomplete after both reports", node.Address)
	}
	return node.ReplaceRetiredInstance(node.GetGeneration()+1, isForFormer)
}

// readmitNode lets the excluded node return until its peers have ended the exclusion.
func (g *group) readmitNode(node *simcluster.Node) {
	g.t.Helper()
	node.Start()
	first, second := g.getPeers(node)
	g.waitUntil("the exclusion has ended", 3*time.Second, func() bool { return first.GetStatus().ExcludedPeer == "" && second.GetStatus().ExcludedPeer == "" })
}

func TestRetirementNeedsAConfirmedExclusion(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	expectNoEffect := func(survivor *simcluster.Node, peer int) {
		t.Helper()
		survivor.RetirePeer(peer, 1)
		g.RunFor(100 * time.Millisecond)
		if report := survivor.RetirePeer(peer, 1); report != (replica.RetirementReport{}) || survivor.GetStatus().MinGenerations != (replica.GenerationSet{}) {
			t.Fatalf("node %v reports %+v with status %+v, expected no retirement", survivor.Address, report, survivor.GetStatus())
		}
	}
	expectNoEffect(g.nodes[0], 2)
	g.DropMessages(matchTo(g.nodes[1]), matchAppend)
	g.commitKeys(3)
	g.nodes[2].Crash()
	g.RunFor(promisedSilence)
	if status := g.nodes[1].GetStatus(); status.ExcludedPeer == "" || status.IsExclusionConfirmed {
		t.Fatalf("status is %+v, expected an unconfirmed exclusion", status)
	}
	expectNoEffect(g.nodes[1], 2)
	expectNoEffect(g.nodes[0], 1)
}

func TestRetirementRefusesInvalidArguments(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.excludeNode(g.nodes[2])
	for _, arguments := range []struct {
		peer       int
		generation replica.Generation
	}{{-1, 1}, {0, 1}, {3, 1}, {2, 0}, {2, replica.MaxGeneration + 1}} {
		if _, err := g.nodes[0].Replica.RetirePeer(arguments.peer, arguments.generation); err == nil {
			t.Errorf("%+v was accepted, expected an error", arguments)
		}
	}
}

func TestRetirementIsReportedAfterItsSync(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	survivor := g.nodes[1]
	g.excludeNode(g.nodes[2])
	survivor.SetDiskStalled(true)
	survivor.RetirePeer(2, 1)
	g.RunFor(100 * time.Millisecond)
	if report := survivor.RetirePeer(2, 1); report != (replica.RetirementReport{}) {
		t.Fatalf("the report is %+v before the sync, expected none", report)
	}
	survivor.SetDiskStalled(false)
	g.waitForReport(survivor, g.nodes[2])
	survivor.LosePower()
	if survivor.Start(); survivor.GetStatus().MinGenerations != (replica.GenerationSet{2: 1}) {
		t.Errorf("MinGenerations is %v after a power loss, expected 1 for replica 2", survivor.GetStatus().MinGenerations)
	}
}

func TestRetirementNeedsSimultaneousReports(t *testing.T) {
	for name, intervene := range map[string]func(g *group){
		"readmission": func(g *group) {
			g.readmitNode(g.nodes[2])
			g.excludeNode(g.nodes[2])
		},
		"lost disk": func(g *group) {
			g.nodes[0].WipeDisk()
			g.nodes[0].Start()
			g.RunFor(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			target := g.nodes[2]
			g.excludeNode(target)
			first := g.waitForReport(g.nodes[0], target)
			if replica.IsRetirementComplete(first, first) || replica.IsRetirementComplete(first, replica.RetirementReport{}) {
				t.Fatal("the report of one survivor completes the retirement")
			}
			// Only a handshake with the other survivor would pass on the minimum generation.
			intervene(g)
			second := g.waitForReport(g.nodes[1], target)
			if replica.IsRetirementComplete(first, second) {
				t.Fatalf("the reports %+v and %+v complete the retirement, expected the first to be outdated", first, second)
			}
			if !replica.IsRetirementComplete(g.waitForReport(g.nodes[0], target), second) {
				t.Fatal("current reports do not complete the retirement")
			}
		})
	}
}

func TestRetiredInstanceIsNotReadmitted(t *testing.T) {
	for _, wipesSurvivors := range []bool{false, true} {
		t.Run(fmt.Sprint("lost disks ", wipesSurvivors), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			isFormerReachable := true
			former := g.retireNode(g.nodes[2], func(*simcluster.Message) bool { return isFormerReachable })
			former.Start()
			for _, survivor := range g.nodes[:2] {
				if wipesSurvivors {
					survivor.WipeDisk()
					survivor.Start()
				}
				g.RunFor(5 * time.Second)
				if status := survivor.GetStatus(); status.ExcludedPeer != "0.2" || former.GetStatus().IsReady {
					t.Fatalf("node %v has status %+v, expected the retired instance to stay excluded", survivor.Address, status)
				}
			}
			isFormerReachable = false
			g.expectConvergence()
		})
	}
}

func TestOldExclusionIsNotCompletedByANewInstance(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	restored, intact, replaced := g.nodes[0], g.nodes[1], g.nodes[2]
	g.excludeNode(intact)
	disk := restored.CopyDisk()
	g.expectConvergence()
	g.retireNode(replaced, matchNothing)
	g.commitKeys(1)
	intact.Crash()
	restored.LosePower()
	restored.RestoreDisk(disk)
	restored.Start()
	replaced.Start()
	if g.RunFor(5 * time.Second); restored.GetStatus().HasRejoined {
		t.Fatal("0.0 has rejoined on the reply of an empty disk, without a commit that it had acknowledged")
	}
	g.expectConvergence()
}

// Only the retirement shows that the survivors have the former instance's commits.
func TestNewInstanceIsNoLossOfData(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	replaced := g.nodes[2]
	g.retireNode(replaced, matchNothing)
	g.commitKeys(3)
	// The leader has an entry that the other survivor never receives, and no rebooted survivor vouches for every commit.
	g.DropMessages(matchAppend)
	g.proposeKey(g.nodes[0])
	g.RunFor(10 * time.Millisecond)
	g.DropMessages(matchRaft)
	for _, survivor := range g.nodes[:2] {
		survivor.LosePower()
	}
	g.nodes[0].Start()
	g.nodes[1].Start()
	g.readmitNode(replaced)
	g.nodes[0].WipeDisk()
	g.expectConvergence()
}

// The random faults omit this schedule, because CanLoseData counts the restarted instance as a lost disk.
func TestRestartedNewInstanceOutlastsTwoLostDisksInTurn(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	replaced := g.nodes[2]
	g.retireNode(replaced, matchNothing)
	g.commitKeys(3)
	g.DropMessages(matchTo(replaced), simcluster.MatchName("MsgApp", "state-transfer-chunk"))
	replies := g.DropMessages(matchTo(replaced))
	replaced.Start()
	g.RunFor(100 * time.Millisecond)
	replaced.Crash()
	replies.Remove()
	g.startAndAwaitHandshake(replaced)
	for _, survivor := range g.nodes[:2] {
		if survivor == g.nodes[1] && (survivor.CanLoseData() || !g.nodes[0].GetStatus().HasRejoined) {
			t.Fatalf("0.0 has status %+v, expected it to have rejoined, and the random faults to keep the disk of 0.1", g.nodes[0].GetStatus())
		}
		survivor.WipeDisk()
		survivor.Start()
		g.RunFor(4 * time.Second)
	}
	g.expectConvergenceWithoutALoss()
}

func TestNewInstanceBesideTwoLostDisksServesNothing(t *testing.T) {
	for name, loseDisk := range map[string]func(*simcluster.Node, simcluster.Disk){
		"empty":    func(node *simcluster.Node, _ simcluster.Disk) { node.WipeDisk() },
		"outdated": (*simcluster.Node).RestoreDisk,
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			replaced, disks := g.nodes[2], g.copyAllDisks()
			g.commitKeys(3)
			g.retireNode(replaced, matchNothing)
			g.DropMessages(matchTo(replaced), matchAppend)
			g.startAndAwaitHandshake(replaced)
			for index, survivor := range g.nodes[:2] {
				loseDisk(survivor, disks[index])
			}
			g.expectOperatorWait(g.nodes...)
		})
	}
}

func TestNewInstanceAndAFormerOneCompleteNoHandshake(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	isFormerReachable := false
	former := g.retireNode(g.nodes[2], func(*simcluster.Message) bool { return isFormerReachable })
	g.commitKeys(1)
	g.expectConvergence()
	g.retireNode(g.nodes[1], matchNothing)
	g.nodes[0].WipeDisk()
	g.nodes[2].Crash()
	g.RunFor(time.Second)
	isFormerReachable = true
	for _, node := range []*simcluster.Node{former, g.nodes[0], g.nodes[1]} {
		node.Start()
	}
	if g.RunFor(5 * time.Second); g.nodes[0].GetStatus().Role != replica.RoleJoining {
		t.Fatal("0.0 has completed a handshake with two instances that lack its commits")
	}
	former.Crash()
	g.expectConvergence()
}

// Only 0.2 has the last commit, and 0.1 ignores it. A cancellation gives its directory the new generation.
func TestCancellationRecoversTheCommitsOfAPartlyRetiredInstance(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	emptied, lagging, target := g.nodes[0], g.nodes[1], g.nodes[2]
	g.excludeNode(target)
	g.waitForReport(lagging, target)
	g.readmitNode(target)
	lagging.Crash()
	g.commitKeys(1)
	emptied.WipeDisk()
	emptied.Start()
	lagging.Start()
	g.RunFor(5 * time.Second)
	g.expectNoLeader(10 * time.Second)
	target.RaiseGeneration(1)
	g.expectConvergence()
}

func TestRandomFaultsDuringRetirements(t *testing.T) {
	var replacementCount atomic.Int64
	runCount := *seedCount / 3
	t.Cleanup(func() {
		if t.Logf("%d replacements", replacementCount.Load()); replacementCount.Load() < int64(runCount/2) {
			t.Errorf("%d runs had %d replacements, expected at least one for every two", runCount, replacementCount.Load())
		}
	})
	for seed := range runCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			config := simcluster.DrawConfig(seed)
			config.Options.ExclusionTimeout = 500 * time.Millisecond
			g := newGroup(t, config)
			g.startLoad(20 * time.Millisecond)
			g.RunWithRetirements(20*time.Second, 2*time.Second>>(seed%3))
			g.RunFor(5 * time.Second)
			g.expectConvergence()
			replacementCount.Add(int64(g.ReplacementCount))
		})
	}
}
