package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// expectOperatorWait heals the group, and expects no leader while nodes await an operator.
func (g *group) expectOperatorWait(nodes ...*simcluster.Node) {
	g.t.Helper()
	g.HealFaults()
	// A leader whose followers have just left has yet to notice that.
	g.RunFor(2 * time.Second)
	g.expectNoLeader(10 * time.Second)
	for _, node := range nodes {
		if status := node.GetStatus(); status.RejoinPhase != rejoin.PhaseAwaitingOperator {
			g.t.Fatalf("node %v has status %+v, expected to await an operator", node.Address, status)
		}
	}
}

// expectOverrideResumes accepts the loss at node, and expects a recovery epoch in the status of every replica.
func (g *group) expectOverrideResumes(node *simcluster.Node) {
	g.t.Helper()
	g.overrideRejoin(node)
	g.acceptLoss()
	g.commitKeys(5)
	g.expectEqualStores()
	for _, node := range g.nodes {
		if actual := node.GetStatus().RecoveryEpoch; actual == 0 || actual != g.GetRecoveryEpoch(0) {
			g.t.Errorf("node %v reports recovery epoch %d, expected %d", node.Address, actual, g.GetRecoveryEpoch(0))
		}
	}
}

func TestTwoEmptyDisksAwaitAnOperator(t *testing.T) {
	for name, loseDisk := range map[string]func(*simcluster.Node){
		"disks": (*simcluster.Node).WipeDisk, "machines": (*simcluster.Node).ReinstallMachine,
		"moved machines": func(node *simcluster.Node) {
			node.MoveReplica(matchNothing)
			node.ReinstallMachine()
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			abandonedTerm := g.commitWithoutNode(g.nodes[0], 5)
			loseDisk(g.nodes[1])
			loseDisk(g.nodes[2])
			g.expectOperatorWait(g.nodes[1], g.nodes[2])
			g.expectWait(g.nodes[1], "have outdated or empty data directories")
			g.expectOverrideResumes(g.nodes[2])
			g.expectTermAbove(abandonedTerm)
		})
	}
}

func TestReturnOfOneDiskEndsTheWaitWithoutALoss(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.commitWithoutNode(g.nodes[0], 5)
	original := g.nodes[1].CopyDisk()
	g.nodes[1].WipeDisk()
	g.nodes[2].WipeDisk()
	g.expectOperatorWait(g.nodes[1], g.nodes[2])
	g.nodes[1].RestoreDisk(original)
	g.expectConvergence()
}

// startCatchUp wipes the disk of node, and completes its handshake. It receives no entry until the faults are healed.
func (g *group) startCatchUp(node *simcluster.Node) {
	g.t.Helper()
	g.DropMessages(matchTo(node), simcluster.MatchName("MsgApp", "state-transfer-chunk"))
	node.WipeDisk()
	g.startAndAwaitHandshake(node)
}

func TestLossOfTheOnlySourceOfACatchUpAwaitsAnOperator(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	lagging, first, second := g.nodes[0], g.nodes[1], g.nodes[2]
	g.commitWithoutNode(lagging, 5)
	g.DropMessages(matchAppend)
	lagging.Start()
	g.startCatchUp(first)
	second.WipeDisk()
	g.expectOperatorWait(first, second)
	g.expectOverrideResumes(first)
}

func TestLossOfOneSourceOfACatchUpLosesNoCommit(t *testing.T) {
	for _, rebootsThird := range []bool{false, true} {
		t.Run(fmt.Sprint("reboot ", rebootsThird), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			g.startLoad(time.Millisecond)
			g.RunFor(time.Second)
			g.startCatchUp(g.nodes[2])
			g.RunFor(time.Second)
			if g.nodes[0].WipeDisk(); rebootsThird {
				g.nodes[1].LosePower()
				g.nodes[2].LosePower()
			}
			g.expectConvergence()
		})
	}
}

// The leader's reply has an entry that the other survivor never receives, so only the exclusion shows that nothing is lost.
func TestExclusionBoundsTheLossOfTheExcludedReplica(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, excluded := g.nodes[0], g.nodes[2]
	g.excludeNode(excluded)
	g.commitKeys(5)
	g.DropMessages(matchAppend)
	g.proposeKey(leader)
	g.startCatchUp(excluded)
	g.waitUntil("the exclusion has ended", 2*time.Second, func() bool { return g.nodes[1].GetStatus().ExcludedPeer == "" })
	leader.WipeDisk()
	g.expectConvergence()
}

func TestExclusionMakesTheDiskOfTheExcludedReplicaIrrelevant(t *testing.T) {
	for name, loseDisk := range map[string]func(*simcluster.Node){"disk": (*simcluster.Node).WipeDisk, "machine": (*simcluster.Node).ReinstallMachine} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			g.excludeNode(g.nodes[2])
			g.commitKeys(5)
			loseDisk(g.nodes[0])
			loseDisk(g.nodes[2])
			g.nodes[1].LosePower()
			g.expectConvergence()
		})
	}
}

func TestLossBoundDoesNotCoverALaterRollback(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	source, restored, lagging := g.nodes[0], g.nodes[1], g.nodes[2]
	g.startCatchUp(restored)
	disk := restored.CopyDisk()
	g.expectConvergence()
	lagging.Crash()
	g.commitKeys(5)
	restored.RestoreDisk(disk)
	source.WipeDisk()
	g.expectOperatorWait(source, restored)
}

func TestIntactLogBoundsTheLossOfItsStore(t *testing.T) {
	for _, isThirdLagging := range []bool{false, true} {
		t.Run(fmt.Sprint("lagging ", isThirdLagging), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
			corrupt, emptied, third := g.nodes[0], g.nodes[1], g.nodes[2]
			g.copyDisksAroundTruncation()
			if g.expectConvergence(); isThirdLagging {
				// After the truncation, no log tail continues its log.
				third.Crash()
				g.copyDisksAroundTruncation()
			}
			g.RunFor(time.Second)
			emptied.WipeDisk()
			corrupt.WipeStore()
			// The second start has no restart marker, so the bound must be on the disk.
			corrupt.Start()
			g.RunFor(time.Second)
			if corrupt.Crash(); isThirdLagging {
				g.expectOperatorWait(corrupt, emptied)
			} else {
				g.expectConvergence()
			}
		})
	}
}

func TestLossOfTheLastDiskBeginsNoEmptyRecoveryEpoch(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.startCatchUp(g.nodes[1])
	g.nodes[2].WipeDisk()
	g.startAndAwaitHandshake(g.nodes[2])
	g.DropMessages(matchAppend)
	g.nodes[0].WipeDisk()
	g.expectOperatorWait(g.nodes...)
	g.expectWait(g.nodes[1], "no replica of this shard has an initialized data directory")
}

// The peers elect a leader in the accepted recovery epoch before the replacement has ever started.
func TestConsentEndsWithTheNextElection(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	replaced, emptied := g.nodes[1], g.nodes[2]
	replaced.ReplaceAcceptingLoss()
	for _, node := range []*simcluster.Node{g.nodes[0], emptied} {
		node.Crash()
		node.CopyClusterFile()
		node.Start()
	}
	g.commitKeys(5)
	emptied.WipeDisk()
	g.expectOperatorWait(replaced, emptied)
	g.expectOverrideResumes(emptied)
}

// No remaining disk shows an election in the accepted recovery epoch, and the absent replica does not know of the move.
func TestAcceptedLossIsNotRepeatedByAMovedReplica(t *testing.T) {
	for _, isMoveKnown := range []bool{false, true} {
		t.Run(fmt.Sprint("known move ", isMoveKnown), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			forced, moved, absent := g.nodes[0], g.nodes[1], g.nodes[2]
			if moved.MoveReplica(matchNothing); isMoveKnown {
				g.expectConvergence()
			}
			absent.Crash()
			forced.LosePower()
			forced.Start()
			moved.Start()
			g.expectWait(forced, "missing from 0.2")
			if g.overrideRejoin(forced); !isMoveKnown {
				g.RunFor(time.Second)
				g.overrideRejoin(moved)
			}
			abandonedTerm := g.commitWithoutNode(absent, 1)
			forced.WipeDisk()
			moved.ReinstallMachine()
			moved.CopyClusterFile()
			g.expectOperatorWait(forced, moved)
			g.expectOverrideResumes(forced)
			g.expectTermAbove(abandonedTerm)
		})
	}
}

// The forced replica misses the election of its recovery epoch, so only the peers' new incarnations show a second loss.
func TestOverrideCoversNoLaterLossOfItsPeers(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	forced, peers := g.nodes[0], g.nodes[1:]
	peers[1].Crash()
	forced.LosePower()
	forced.Start()
	g.expectWait(forced, "missing from 0.2")
	g.DropMessages(matchTo(forced))
	g.DropMessages(simcluster.MatchFrom(forced.Address), matchRaft)
	g.overrideRejoin(forced)
	g.RunFor(10 * time.Millisecond)
	forced.Crash()
	for _, node := range peers {
		node.Crash()
		node.CopyClusterFile()
		node.Start()
	}
	g.commitKeys(5)
	for _, node := range peers {
		node.WipeDisk()
	}
	g.expectOperatorWait(peers...)
	g.expectOverrideResumes(peers[0])
}

// expectWaitAfterReinstallation lets witness, which has answered the first handshake of instance, miss commits. Then instance
// loses its machine, and the third replica its disk. At first instance does not hear from witness.
func (g *group) expectWaitAfterReinstallation(instance, witness, emptied *simcluster.Node) {
	g.t.Helper()
	g.commitWithoutNode(witness, 5)
	instance.RepeatInstallation()
	emptied.WipeDisk()
	g.DropMessages(simcluster.MatchFrom(witness.Address), matchTo(instance))
	instance.Start()
	emptied.Start()
	g.RunFor(time.Second)
	witness.Start()
	if g.RunFor(5 * time.Second); emptied.GetStatus().RejoinPhase != rejoin.PhaseAwaitingOperator {
		g.t.Fatalf("node %v has status %+v, expected to await an operator", emptied.Address, emptied.GetStatus())
	}
	g.expectOperatorWait(instance, emptied)
	g.expectOverrideResumes(emptied)
}

func TestAcceptedLossOutlastsARestartOfTheWaitingReplacement(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	emptied, replaced := g.nodes[1], g.nodes[2]
	emptied.WipeDisk()
	replaced.ReplaceAcceptingLoss()
	for range 3 {
		replaced.LosePower()
		replaced.Start()
		g.RunFor(3 * time.Second)
	}
	g.expectWait(replaced, "missing from 0.1")
	emptied.Start()
	g.acceptLoss()
	g.commitKeys(5)
	g.expectEqualStores()
}

func TestOverrideEndsTheWaitOfAReplacementForAnAbsentPeer(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.nodes[1].LosePower()
	g.nodes[2].ReplaceAcceptingLoss()
	g.nodes[2].Start()
	g.expectWait(g.nodes[2], "missing from 0.1")
	g.expectOverrideResumes(g.nodes[2])
}

func TestAcceptedLossIsNotRepeatedByAReinstalledReplacement(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.nodes[2].ReplaceAcceptingLoss()
	// An election that the witness has seen would end the consent by itself.
	elections := g.DropMessages(matchRaft)
	g.startAndAwaitHandshake(g.nodes[2])
	elections.Remove()
	g.expectWaitAfterReinstallation(g.nodes[2], g.nodes[1], g.nodes[0])
}

func TestReinstalledSuccessorOfARetiredInstanceCountsAsALoss(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.retireNode(g.nodes[2], matchNothing)
	g.expectConvergence()
	g.expectWaitAfterReinstallation(g.nodes[2], g.nodes[1], g.nodes[0])
}

// The replacement starts late, so a lost disk may have had terms of its recovery epoch that no remaining disk shows.
func TestOutdatedConsentBeginsAnotherRecoveryEpoch(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	emptied, replaced, absent := g.nodes[0], g.nodes[1], g.nodes[2]
	absent.Crash()
	replaced.ReplaceAcceptingLoss()
	emptied.Crash()
	emptied.CopyClusterFile()
	emptied.Start()
	acceptedEpoch := emptied.GetStatus().RecoveryEpoch
	emptied.WipeDisk()
	g.HealFaults()
	g.expectTermAbove((acceptedEpoch + 1).GetFirstTerm())
}

func TestLeaderThatLacksCommittedEntriesOfItsRecoveryEpochAwaitsAnOperator(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	images := []simcluster.MachineImage{g.nodes[0].CopyMachine(), g.nodes[1].CopyMachine()}
	g.commitKeys(20)
	g.RunFor(time.Second)
	g.nodes[2].Crash()
	g.AllowForks(0)
	for number, image := range images {
		g.nodes[number].RestoreMachine(image)
		g.nodes[number].Start()
	}
	// The later term conceals the rollback from the third replica.
	g.acceptLoss()
	g.commitWithoutNode(g.nodes[2], 2)
	g.expectOperatorWait(g.nodes[:2]...)
	g.nodes[0].LosePower()
	g.expectOperatorWait(g.nodes[:2]...)
	g.expectWait(g.nodes[0], "has commits that this replica's log has replaced")
	if g.GetRecoveryEpoch(0) != 0 {
		t.Fatalf("the shard is in recovery epoch %d, expected 0", g.GetRecoveryEpoch(0))
	}
	g.expectOverrideResumes(g.nodes[0])
}

func TestDiscardOfAnAbandonedDiskBesideALostOneLosesNoCommit(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	lagging, emptied, absent := g.nodes[0], g.nodes[1], g.nodes[2]
	g.commitWithoutNode(lagging, 20)
	absent.Crash()
	emptied.WipeDisk()
	emptied.Start()
	lagging.Start()
	g.expectWait(emptied, "missing from 0.2")
	g.overrideRejoin(emptied)
	g.acceptLoss()
	g.commitKeys(5)
	emptied.WipeDisk()
	absent.Start()
	g.RunFor(5 * time.Second)
	g.expectEqualStores()
}

// injectEvidentFault may take any number of disks at a time, but leaves evidence of each loss.
func (g *group) injectEvidentFault(random *rand.Rand, copies *[3][]simcluster.Disk) {
	index, duration := random.IntN(3), time.Duration(random.Int64N(int64(4*time.Second)>>random.IntN(6)))
	node := g.nodes[index]
	switch random.IntN(14) {
	case 0:
		node.WipeDisk()
	case 1:
		node.ReinstallMachine()
	case 2:
		node.WipeStore()
	case 3:
		// A power loss must not undo the write record, before or after.
		if len(copies[index]) > 0 && node.GetStatus().HasRejoined {
			node.RestoreOutdatedDisk(simcluster.DrawOne(random, copies[index]...))
			node.Start()
			g.RunFor(100 * time.Millisecond)
		}
	case 4, 5:
		copies[index] = append(copies[index], node.CopyDisk())
	case 6:
		node.LosePowerWhileWriting()
	case 7:
		node.Crash()
	case 8:
		g.ScheduleAction(duration, g.IsolateNodes(node.Address).Remove)
	default:
		g.ScheduleAction(duration, g.DropMessages(matchTo(node), simcluster.MatchName("MsgApp", "state-transfer-chunk")).Remove)
	}
	g.ScheduleAction(duration/4, node.Start)
}

// The monitor fails a run in which an applied entry is replaced, or a recovery epoch begins.
func TestRandomFaultsBeyondOneDiskLoseNoCommit(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			config, random := simcluster.DrawConfig(seed), rand.New(rand.NewPCG(seed, 2))
			config.KeepsWriteRecords, config.Options.ExclusionTimeout = true, 500*time.Millisecond
			g := startGroup(t, config)
			g.startLoad(20 * time.Millisecond)
			var copies [3][]simcluster.Disk
			awaitsOperator := func(node *simcluster.Node) bool { return node.GetStatus().RejoinPhase == rejoin.PhaseAwaitingOperator }
			for range 5 + random.IntN(25) {
				g.RunFor(time.Duration(random.Int64N(int64(2*time.Second) >> random.IntN(6))))
				g.injectEvidentFault(random, &copies)
			}
			g.HealFaults()
			if g.RunFor(10 * time.Second); !slices.ContainsFunc(g.nodes, awaitsOperator) {
				g.expectConvergence()
			}
		})
	}
}
