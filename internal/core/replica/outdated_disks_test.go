package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// startOnOutdatedCopies commits keys after a copy of each disk of nodes, and expects that the copies then elect no leader.
func (g *group) startOnOutdatedCopies(nodes ...*simcluster.Node) (originals []simcluster.Disk) {
	g.t.Helper()
	var copies []simcluster.Disk
	for _, node := range nodes {
		copies = append(copies, node.CopyDisk())
	}
	g.commitKeys(5)
	for index, node := range nodes {
		originals = append(originals, node.CopyDisk())
		node.RestoreOutdatedDisk(copies[index])
	}
	// At the second start, only the state record has the evidence.
	for range 2 {
		for _, node := range nodes {
			node.Start()
		}
		g.expectNoLeader(5 * time.Second)
		for _, node := range nodes {
			node.LosePower()
		}
	}
	return originals
}

func TestOutdatedDisksKeepTheRecoveryEpochUntilTheOriginalsReturn(t *testing.T) {
	for name, testCase := range map[string]struct {
		outdatedCount int
		excludesThird bool
	}{"three replicas": {3, false}, "two replicas": {2, false}, "beside an excluded replica": {2, true}} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			if testCase.excludesThird {
				g.excludeNode(g.nodes[2])
			}
			for index, original := range g.startOnOutdatedCopies(g.nodes[:testCase.outdatedCount]...) {
				g.nodes[index].RestoreDisk(original)
			}
			if g.expectConvergence(); g.GetRecoveryEpoch(0) != 0 {
				t.Errorf("the shard is in history %d, expected 0", g.GetRecoveryEpoch(0))
			}
		})
	}
}

func TestOneOverrideOnOutdatedDisksBeginsNewRecoveryEpoch(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.startOnOutdatedCopies(g.nodes...)
	g.HealFaults()
	g.expectNoLeader(time.Second)
	g.expectWait(g.nodes[1], "have outdated or empty data directories")
	g.overrideRejoin(g.nodes[1])
	g.acceptLoss()
	g.commitKeys(5)
	if g.expectEqualStores(); g.GetRecoveryEpoch(0) == 0 {
		t.Error("the shard is in history 0, expected a new one")
	}
}

func TestAcceptedLossOfAReplacementCoversNoLaterLoss(t *testing.T) {
	for name, endWait := range map[string]func(g *group, originals []simcluster.Disk){
		"originals": func(g *group, originals []simcluster.Disk) {
			for index, original := range originals {
				g.nodes[index].RestoreDisk(original)
			}
			g.expectConvergence()
		},
		"override": func(g *group, _ []simcluster.Disk) {
			g.overrideRejoin(g.nodes[1])
			g.acceptLoss()
		},
		"another replacement beside an original": func(g *group, originals []simcluster.Disk) {
			g.nodes[0].ReplaceAcceptingLoss()
			g.nodes[1].RestoreDisk(originals[1])
			g.HealFaults()
		},
		"another replacement and an override": func(g *group, _ []simcluster.Disk) {
			g.nodes[0].ReplaceAcceptingLoss()
			g.expectOperatorWait(g.nodes...)
			g.overrideRejoin(g.nodes[0])
			g.acceptLoss()
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			copies := []simcluster.Disk{g.nodes[0].CopyDisk(), g.nodes[1].CopyDisk()}
			g.nodes[2].ReplaceAcceptingLoss()
			g.expectConvergence()
			g.commitKeys(5)
			originals := []simcluster.Disk{g.nodes[0].CopyDisk(), g.nodes[1].CopyDisk()}
			for index, copied := range copies {
				g.nodes[index].RestoreOutdatedDisk(copied)
			}
			g.nodes[2].WipeDisk()
			g.nodes[2].LosePower()
			g.HealFaults()
			g.expectNoLeader(5 * time.Second)
			for _, node := range g.nodes {
				g.expectWait(node, "have outdated or empty data directories")
			}
			endWait(g, originals)
			g.commitKeys(5)
			g.expectEqualStores()
		})
	}
}

// The intact replica has seen no election, so only the machine record shows that the replacement has joined.
func TestAcceptedLossIsNotRepeatedByAnEmptiedReplacement(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	emptied, lagging, replaced := g.nodes[0], g.nodes[1], g.nodes[2]
	replaced.ReplaceAcceptingLoss()
	elections := g.DropMessages(matchRaft)
	g.startAndAwaitHandshake(replaced)
	elections.Remove()
	g.commitWithoutNode(lagging, 5)
	replaced.WipeDisk()
	emptied.WipeDisk()
	g.expectOperatorWait(replaced, emptied)
	g.expectOverrideResumes(replaced)
}

// The peers serve before the replacement first starts, with or without its recovery epoch in their cluster files.
func TestAcceptedLossOfAnUnstartedReplacementCoversNoLaterCommit(t *testing.T) {
	for _, hasClusterFile := range []bool{false, true} {
		for forcedIndex := range keyspace.ReplicaCount {
			t.Run(fmt.Sprintf("cluster file %t, override at %d", hasClusterFile, forcedIndex), func(t *testing.T) {
				g := startGroup(t, simcluster.Config{})
				copied := g.nodes[0].CopyDisk()
				if g.nodes[2].ReplaceAcceptingLoss(); hasClusterFile {
					for _, node := range g.nodes[:2] {
						node.Crash()
						node.CopyClusterFile()
						node.Start()
					}
				}
				g.commitKeys(5)
				g.nodes[0].RestoreOutdatedDisk(copied)
				g.nodes[1].WipeDisk()
				g.expectOperatorWait(g.nodes...)
				g.expectOverrideResumes(g.nodes[forcedIndex])
			})
		}
	}
}

// Only the later replacement has a consent for the latest recovery epoch.
func TestAcceptedLossOfTwoReplacementsCoversAnOutdatedDisk(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	copied := g.nodes[0].CopyDisk()
	g.nodes[1].ReplaceAcceptingLoss()
	g.commitKeys(5)
	g.RunFor(time.Minute)
	g.nodes[2].ReplaceAcceptingLoss()
	g.nodes[0].RestoreOutdatedDisk(copied)
	g.HealFaults()
	g.acceptLoss()
	g.commitKeys(5)
	g.expectEqualStores()
}

// One peer has rejoined on an empty disk, and does not learn that its source is lost too.
func TestAcceptedLossOfAnUnstartedReplacementCoversNoLossDuringACatchUp(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	catchingUp, source, replaced := g.nodes[0], g.nodes[1], g.nodes[2]
	g.excludeNode(replaced)
	replaced.ReplaceAcceptingLoss()
	copied := source.CopyDisk()
	g.commitKeys(5)
	catchingUp.WipeDisk()
	g.DropMessages(simcluster.MatchFrom(source.Address), matchRaft)
	g.startAndAwaitHandshake(catchingUp)
	source.RestoreOutdatedDisk(copied)
	g.DropMessages(simcluster.MatchFrom(source.Address), matchTo(catchingUp))
	source.Start()
	replaced.Start()
	g.expectWait(replaced, "have outdated or empty data directories")
}

// copyDisksAroundTruncation returns two copies of each disk. Each log is truncated beyond the store of its older copy, and has
// commits after the store of its current copy.
func (g *group) copyDisksAroundTruncation() (older, current []simcluster.Disk) {
	for _, node := range g.nodes {
		older = append(older, node.CopyDisk())
	}
	g.commitKeys(10)
	g.RunFor(time.Second)
	for _, node := range g.nodes {
		if node.IsRunning() {
			node.Replica.RequestCheckpoint()
			node.Wake()
		}
	}
	g.RunFor(time.Second)
	g.commitKeys(3)
	for _, node := range g.nodes {
		current = append(current, node.CopyDisk())
	}
	return older, current
}

func TestOlderStoresKeepTheLogsUntilTheCurrentStoresReturn(t *testing.T) {
	for name, testCase := range map[string]struct {
		olderCount    int
		excludesThird bool
	}{"three replicas": {3, false}, "two replicas": {2, false}, "beside an excluded replica": {2, true}} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
			if testCase.excludesThird {
				g.excludeNode(g.nodes[2])
			}
			older, current := g.copyDisksAroundTruncation()
			nodes := g.nodes[:testCase.olderCount]
			// At the second start, the gap is the only evidence.
			for range 2 {
				for index, node := range nodes {
					node.LosePower()
					node.RestoreStore(older[index])
				}
				g.HealFaults()
				g.expectNoLeader(5 * time.Second)
				g.expectWait(nodes[0], "have outdated or empty data directories")
			}
			for index, node := range nodes {
				node.RestoreStore(current[index])
			}
			if g.expectConvergence(); g.GetRecoveryEpoch(0) != 0 {
				t.Errorf("the shard is in history %d, expected 0", g.GetRecoveryEpoch(0))
			}
		})
	}
}

func TestOneOlderStoreRecoversAfterACrashAtAnyTime(t *testing.T) {
	for seed := range uint64(64) {
		g := startGroup(t, simcluster.Config{Seed: seed, Options: replica.Options{RetainedLogBytes: 1}})
		older, current := g.copyDisksAroundTruncation()
		node := g.nodes[1]
		node.RestoreStore(older[1])
		node.Start()
		g.RunFor(time.Duration(seed*seed) * 10 * time.Microsecond)
		if node.LosePower(); seed%2 == 0 {
			node.RestoreStore(current[1])
		}
		g.expectConvergence()
	}
}

func TestDiscardedLogCountsAsLostAfterARestart(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
	older, _ := g.copyDisksAroundTruncation()
	first := g.nodes[0]
	first.RestoreStore(older[0])
	first.Start()
	g.waitUntil("the handshake is complete", time.Second, func() bool { return first.GetStatus().Role != replica.RoleJoining })
	g.nodes[1].RestoreStore(older[1])
	g.nodes[2].WipeDisk()
	g.RunFor(time.Second)
	first.LosePower()
	g.HealFaults()
	g.expectNoLeader(5 * time.Second)
	g.expectWait(first, "have outdated or empty data directories")
}

func TestOverrideOnOlderStoresDiscardsTheLogs(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
	older, _ := g.copyDisksAroundTruncation()
	// Until then, the older store of the lazy follower continues its log.
	g.expectConvergence()
	for index, node := range g.nodes {
		node.RestoreStore(older[index])
	}
	g.HealFaults()
	g.expectNoLeader(time.Second)
	g.overrideRejoin(g.nodes[1])
	g.acceptLoss()
	g.commitKeys(5)
	g.expectEqualStores()
}
