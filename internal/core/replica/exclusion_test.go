package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// promisedSilence is the silence after which a group must survive a reboot.
const promisedSilence = 10 * time.Second

var matchExclusionReport = simcluster.MatchName("exclusion-report")

func (g *group) getPeers(node *simcluster.Node) (first, second *simcluster.Node) {
	return g.nodes[(node.Address.GetReplica()+1)%3], g.nodes[(node.Address.GetReplica()+2)%3]
}

// excludeNode stops node, and runs until both of its peers have confirmed its exclusion.
func (g *group) excludeNode(node *simcluster.Node) {
	g.t.Helper()
	node.LosePower()
	g.RunFor(promisedSilence)
	first, second := g.getPeers(node)
	for _, survivor := range []*simcluster.Node{first, second} {
		if status := survivor.GetStatus(); status.ExcludedPeer != node.Address.String() || !status.IsExclusionConfirmed {
			g.t.Fatalf("node %v has status %+v, expected a confirmed exclusion of %v", survivor.Address, status, node.Address)
		}
	}
}

func (g *group) expectNoCommit(leader *simcluster.Node) {
	g.t.Helper()
	key := g.proposeKey(leader)
	if g.RunUntil(2*time.Second, func() bool { return g.acknowledged[key] }) {
		g.t.Fatalf("%s was acknowledged, expected no commit", key)
	}
}

func (g *group) expectNoExclusion() {
	g.t.Helper()
	for _, node := range g.nodes {
		if count := node.GetStatus().ExclusionCount; count > 0 {
			g.t.Errorf("node %v counts %d exclusions, expected none", node.Address, count)
		}
	}
}

func TestSurvivorsRebootAfterTenSecondsOfSilence(t *testing.T) {
	diskFaults := map[string]func(node *simcluster.Node, before, during simcluster.Disk){
		"same disk":      func(*simcluster.Node, simcluster.Disk, simcluster.Disk) {},
		"empty disk":     func(node *simcluster.Node, _, _ simcluster.Disk) { node.WipeDisk() },
		"copy of before": func(node *simcluster.Node, before, _ simcluster.Disk) { node.RestoreDisk(before) },
		"copy of during": func(node *simcluster.Node, _, during simcluster.Disk) { node.RestoreDisk(during) },
		"older store":    func(node *simcluster.Node, before, _ simcluster.Disk) { node.RestoreStore(before) },
	}
	for name, injectFault := range diskFaults {
		for variant := range 12 {
			deadReplica, rebootsBoth, isSwapped := variant%3, variant/3%2 == 1, variant >= 6
			t.Run(fmt.Sprintf("%s/dead=%d,both=%t,swapped=%t", name, deadReplica, rebootsBoth, isSwapped), func(t *testing.T) {
				g := startGroup(t, simcluster.Config{Seed: uint64(variant), CheckpointWriteCount: 5})
				node, partner := g.getPeers(g.nodes[deadReplica])
				if isSwapped {
					node, partner = partner, node
				}
				before := node.CopyDisk()
				g.commitKeys(20)
				g.nodes[deadReplica].LosePower()
				g.RunFor(promisedSilence)
				during := node.CopyDisk()
				// Each survivor in turn, so that the exclusion must outlast a handshake.
				for range 2 {
					g.commitKeys(20)
					injectFault(node, before, during)
					node.LosePower()
					if rebootsBoth {
						partner.LosePower()
					}
					node.Start()
					partner.Start()
					g.RunFor(3 * time.Second)
					g.commitKeys(1)
					partner.LosePower()
					partner.Start()
					g.RunFor(3 * time.Second)
				}
				g.commitKeys(1)
				g.expectConvergence()
			})
		}
	}
}

func TestReplicaWithStalledDiskIsExcludedUntilItSyncs(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	stalled := g.nodes[2]
	stalled.SetDiskStalled(true)
	g.commitKeys(1)
	g.RunFor(promisedSilence)
	if status := stalled.GetStatus(); !status.IsExcluded || status.IsReady {
		t.Errorf("status is %+v, expected an excluded replica", status)
	}
	g.nodes[1].LosePower()
	g.nodes[1].Start()
	g.RunFor(2 * time.Second)
	g.commitKeys(1)
	g.expectConvergence()
}

func TestReadmittedReplicaReplacesSurvivor(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.excludeNode(g.nodes[2])
	g.commitKeys(5)
	g.nodes[2].WipeDisk()
	g.expectConvergence()
	g.nodes[0].LosePower()
	g.commitKeys(1)
	g.expectConvergence()
}

func TestExcludedReplicaReplacesSurvivorOnlyAfterOverride(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	survivor, excluded := g.nodes[1], g.nodes[2]
	excluded.Crash()
	g.RunFor(promisedSilence)
	g.commitKeys(1)
	g.nodes[0].WipeDisk()
	excluded.Start()
	g.expectNoLeader(5 * time.Second)
	g.expectWait(survivor, "0.2 is excluded")
	g.expectWait(excluded, "the readmission needs both")
	if err := survivor.OverrideRejoin(); err != nil {
		t.Fatal(err)
	}
	survivor.Wake()
	g.commitKeys(1)
	g.expectConvergence()
}

func TestExcludedReplicaDoesNotPairWithOldDisk(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node, partner, excluded := g.nodes[0], g.nodes[1], g.nodes[2]
	// The excluded replica and the copy both have a confirmed exclusion of partner in their past.
	g.excludeNode(partner)
	disk := node.CopyDisk()
	g.expectConvergence()
	g.excludeNode(excluded)
	g.commitKeys(3)
	partner.Crash()
	node.RestoreDisk(disk)
	node.Start()
	excluded.Start()
	g.expectNoLeader(5 * time.Second)
	g.expectWait(node, "missing from 0.1")
	g.expectConvergence()
}

func TestLaggingSurvivorDoesNotConfirmExclusion(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, lagging := g.nodes[0], g.nodes[1]
	g.DropMessages(matchTo(lagging), matchAppend)
	g.commitKeys(3)
	g.nodes[2].LosePower()
	g.RunFor(promisedSilence)
	leader.WipeDisk()
	leader.Start()
	g.expectWait(leader, "missing from 0.2")
	g.expectConvergence()
}

// The state record still says confirmed, but the commits that only the third replica shares were in the store.
func TestConfirmedExclusionIsInsufficientWithOlderStore(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: 1}})
	leader, lagging := g.nodes[0], g.nodes[1]
	disk := leader.CopyDisk()
	g.DropMessages(matchTo(lagging), simcluster.MatchName("MsgApp", "state-transfer-chunk"))
	g.commitKeys(40)
	g.nodes[2].LosePower()
	g.RunFor(promisedSilence)
	if status := leader.GetStatus(); !status.IsExclusionConfirmed || status.FirstIndex <= lagging.GetStatus().LastIndex+10 {
		t.Fatalf("status is %+v, expected a confirmed exclusion and a truncated log", status)
	}
	leader.RestoreStore(disk)
	// The first start overwrites the commit index that reveals the older store.
	for range 2 {
		leader.Crash()
		leader.Start()
		g.expectWait(leader, "missing from 0.2")
	}
	g.expectConvergence()
}

func TestReadmissionWaitsForPartner(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, partner, excluded := g.nodes[0], g.nodes[1], g.nodes[2]
	g.excludeNode(excluded)
	g.DropMessages(matchTo(partner), simcluster.MatchName("exclusion-report", "MsgApp"))
	excluded.Start()
	g.RunFor(2 * time.Second)
	g.expectNoCommit(leader)

	// The leader has revoked the exclusion, and the partner has not.
	excluded.LosePower()
	leader.WipeDisk()
	g.startAndAwaitHandshake(leader)
	g.expectConvergence()
}

func TestFenceLastsUntilReadmissionIsSynced(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, excluded := g.nodes[0], g.nodes[2]
	excluded.Crash()
	g.RunFor(promisedSilence)
	leader.SetDiskStalled(true)
	excluded.Start()
	g.waitUntil("the leader readmits", time.Second, func() bool { return leader.GetStatus().ExcludedPeer == "" })
	key := g.proposeKey(leader)
	g.RunFor(500 * time.Millisecond)
	if g.acknowledged[key] {
		t.Errorf("%s was acknowledged without the leader, whose disk has a confirmed exclusion", key)
	}
	g.expectConvergence()
}

// The leader joins an exclusion and ends it during one sync. Its disk may then hold any state in between.
func TestExclusionThatEndsDuringOneSyncLosesNoCommit(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	partner, leader, third := g.nodes[0], g.nodes[1], g.nodes[2]
	reports := g.DropMessages(matchExclusionReport)
	third.Crash()
	g.RunFor(promisedSilence)
	partner.Replica.BeginHandOver()
	partner.Wake()
	g.waitForLeader(leader, time.Second)
	g.RunFor(20 * time.Millisecond)
	leader.SetDiskStalled(true)
	reports.Remove()
	g.waitUntil("the leader joins the exclusion", time.Second, func() bool { return leader.GetStatus().ExcludedPeer != "" })
	third.Start()
	g.waitUntil("the leader readmits", time.Second, func() bool { return leader.GetStatus().ExcludedPeer == "" })
	g.proposeKey(leader)
	g.RunFor(200 * time.Millisecond)

	// Only the first of the leader's pending writes completes.
	leader.SetDiskStalled(false)
	leader.LosePower()
	third.LosePower()
	partner.WipeDisk()
	leader.Start()
	partner.Start()
	g.RunFor(3 * time.Second)
	g.expectConvergence()
}

// expectCopyToWait commits keys on node and third alone. It then restores disk on node as third
// fails, and checks that node does not rejoin on the reply of partner.
func (g *group) expectCopyToWait(node, partner, third *simcluster.Node, disk simcluster.Disk) {
	g.t.Helper()
	g.DropMessages(matchTo(partner), matchAppend)
	g.commitKeys(3)
	third.LosePower()
	node.RestoreDisk(disk)
	node.Start()
	g.expectWait(node, "missing from "+third.Address.String())
	g.expectConvergence()
}

func TestCopyOfConfirmedExclusionIsInsufficientAfterReadmission(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node, partner, third := g.nodes[0], g.nodes[1], g.nodes[2]
	g.excludeNode(third)
	disk := node.CopyDisk()
	g.expectConvergence()
	g.expectCopyToWait(node, partner, third, disk)
}

func TestEmptyDiskSkipsEpochsOfPeers(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node, partner, third := g.nodes[0], g.nodes[1], g.nodes[2]
	g.excludeNode(third)
	disk := node.CopyDisk()
	g.expectConvergence()
	partner.WipeDisk()
	g.expectConvergence()
	g.expectCopyToWait(node, partner, third, disk)
}

// If reboots raised the epoch, the copy would have a higher one than the later exclusion.
func TestCopyFromBeforeEmptyDiskRejoinsDuringExclusion(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	for range 5 {
		node.LosePower()
		g.expectConvergence()
	}
	disk := node.CopyDisk()
	node.WipeDisk()
	g.expectConvergence()
	g.excludeNode(g.nodes[2])
	node.RestoreDisk(disk)
	node.Start()
	g.RunFor(3 * time.Second)
	g.commitKeys(1)
	g.expectConvergence()
}

func TestHandshakeRevokesUnconfirmedExclusion(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	partner, node, third := g.nodes[0], g.nodes[1], g.nodes[2]
	// Only node confirms. The partner stays in the first phase, and never hears of the readmission.
	g.DropMessages(matchTo(partner), matchExclusionReport)
	third.Crash()
	g.RunFor(promisedSilence)
	if !node.GetStatus().IsExclusionConfirmed || partner.GetStatus().IsExclusionConfirmed {
		t.Fatalf("statuses are %+v and %+v, expected only the first to confirm", node.GetStatus(), partner.GetStatus())
	}
	disk := node.CopyDisk()
	g.DropMessages(matchExclusionReport)
	g.DropMessages(matchFrom(partner), matchRaft)
	third.Start()
	node.WipeDisk()
	g.startAndAwaitHandshake(node)
	g.waitUntil("the other two elect a leader", 5*time.Second, func() bool { return g.FindLeader(0) == third || g.FindLeader(0) == node })
	g.expectCopyToWait(node, partner, third, disk)
}

func TestReachableReplicaIsNotExcluded(t *testing.T) {
	cases := map[string]func(g *group){
		"only the leader cannot reach it": func(g *group) {
			g.DropMessages(matchFrom(g.nodes[0]), matchTo(g.nodes[2]))
			g.DropMessages(matchFrom(g.nodes[2]), matchTo(g.nodes[0]))
			g.RunFor(3 * promisedSilence)
		},
		"a new leader never had its messages": func(g *group) {
			g.RunFor(2 * promisedSilence)
			g.nodes[2].Crash()
			g.nodes[0].Replica.BeginHandOver()
			g.RunFor(promisedSilence / 2)
		},
		"the clock of the leader jumps": func(g *group) {
			g.nodes[2].Pause()
			g.nodes[0].JumpClock(time.Hour)
			g.RunFor(promisedSilence / 2)
		},
		"all links were down": func(g *group) {
			partition := g.DropMessages()
			g.RunFor(2 * promisedSilence)
			partition.Remove()
			g.RunFor(promisedSilence)
		},
	}
	for name, injectFault := range cases {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			injectFault(g)
			g.expectNoExclusion()
		})
	}
}

// expectUnconfirmedExclusion checks that node is still in the first phase after two seconds.
func (g *group) expectUnconfirmedExclusion(node *simcluster.Node) {
	g.t.Helper()
	g.RunFor(2 * time.Second)
	if status := node.GetStatus(); status.ExcludedPeer == "" || status.IsExclusionConfirmed {
		g.t.Fatalf("node %v has status %+v, expected an unconfirmed exclusion", node.Address, status)
	}
}

// The partner voted in a term that node does not know, and could vote in it again after a loss.
func TestExclusionIsNotConfirmedBelowTermOfPartner(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node, partner, third := g.nodes[0], g.nodes[1], g.nodes[2]
	reports := g.DropMessages(matchExclusionReport)
	third.Crash()
	g.RunFor(promisedSilence)
	g.DropMessages(matchRaft, matchTo(node))
	g.DropMessages(simcluster.MatchName("MsgVoteResp"))
	third.Start()
	g.waitUntil("the partner starts a term", 5*time.Second, func() bool { return partner.GetStatus().Term > node.GetStatus().Term })
	third.Crash()
	reports.Remove()
	g.expectUnconfirmedExclusion(node)
	g.expectConvergence()
}

// The log of a deposed leader covers its partner's old disk, but not the commits that the disk lacks.
func TestExclusionIsNotConfirmedBelowMinLogPositionOfPartner(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{ExclusionTimeout: 500 * time.Millisecond}})
	deposed, partner, third := g.nodes[0], g.nodes[1], g.nodes[2]
	disk := partner.CopyDisk()
	partition := g.IsolateNodes(deposed.Address)
	// No message may be queued for the paused leader, whose first one starts an exclusion.
	g.RunFor(10 * time.Millisecond)
	deposed.Pause()
	g.waitUntil("another node leads", 5*time.Second, func() bool { return g.FindLeader(0) != deposed })
	g.commitKeys(3)
	// The pause lasts for the exclusion timeout, however soon the election has ended.
	g.RunFor(500 * time.Millisecond)
	partner.RestoreDisk(disk)
	g.DropMessages(matchFrom(third), func(m *simcluster.Message) bool { return m.GetName() != "handshake-reply" })
	partition.Remove()
	partner.Start()
	deposed.Resume()
	g.expectUnconfirmedExclusion(deposed)
	if status := deposed.GetStatus(); status.ExcludedPeer != "0.2" || status.Term != partner.GetStatus().Term {
		t.Fatalf("status is %+v, expected an exclusion of 0.2 that only the floor delays", status)
	}
	g.expectConvergence()
}

// startRecordingRequests is startGroup that also returns the first handshake request between two replicas.
func startRecordingRequests(t *testing.T, from, to int) (*group, *simcluster.Message) {
	g := newGroup(t, simcluster.Config{})
	requests := g.ObserveMessages(matchFrom(g.nodes[from]), matchTo(g.nodes[to]), simcluster.MatchName("handshake-request"))
	g.commitKeys(1)
	g.expectConvergence()
	return g, requests.Messages[0]
}

func TestRevokedExclusionIsNeverConfirmed(t *testing.T) {
	g, oldRequest := startRecordingRequests(t, 0, 1)
	lagging := g.nodes[1]
	appends := g.DropMessages(matchTo(lagging), matchAppend)
	g.commitKeys(3)
	g.nodes[2].Crash()
	g.RunFor(promisedSilence)
	g.DropMessages(matchExclusionReport)
	g.DeliverMessage(oldRequest)
	appends.Remove()
	g.expectUnconfirmedExclusion(lagging)
	g.expectConvergence()
}

// A delayed request revokes the exclusion at node while the partner's confirmed reply is in flight.
func TestHandshakeIgnoresReplyThatReliesOnDroppedFence(t *testing.T) {
	g, oldRequest := startRecordingRequests(t, 1, 0)
	node, third := g.nodes[0], g.nodes[2]
	g.DropMessages(matchTo(node), matchExclusionReport)
	third.Crash()
	g.RunFor(promisedSilence)
	g.DropMessages(matchExclusionReport)
	third.Start()
	replies := g.DeferMessages(matchTo(node), simcluster.MatchName("handshake-reply"))
	node.LosePower()
	node.Start()
	g.RunFor(100 * time.Millisecond)
	g.DropMessages(matchFrom(node))
	g.DeliverMessage(oldRequest)
	replies.Release()
	g.expectWait(node, "missing from 0.1")
	g.expectConvergence()
}

func TestOldDiskWithUnreportedExclusionRejoins(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{Seed: seed})
			node, partner := g.nodes[0], g.nodes[2]
			g.DropMessages(matchExclusionReport)
			partner.Crash()
			g.waitUntil("the leader fences 0.2", promisedSilence, func() bool { return node.GetStatus().ExcludedPeer == "0.2" })
			g.RunFor(100 * time.Millisecond)
			disk := node.CopyDisk()
			node.WipeDisk()
			g.expectConvergence()
			g.excludeNode(g.nodes[1])
			g.commitKeys(3)
			if node.RestoreDisk(disk); seed%2 == 1 {
				partner.LosePower()
				partner.Start()
			}
			node.Start()
			g.RunFor(3 * time.Second)
			g.commitKeys(1)
			g.expectConvergence()
		})
	}
}

// The partner has only rebooted, so its disk has the incarnation that the copy knows.
func TestCopyOfConfirmedExclusionDoesNotDiscardStateOfCurrentDisk(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node, partner, third := g.nodes[0], g.nodes[1], g.nodes[2]
	g.excludeNode(third)
	disk := node.CopyDisk()
	g.expectConvergence()
	partner.LosePower()
	g.commitKeys(3)
	third.LosePower()
	node.RestoreDisk(disk)
	node.Start()
	for range 3 {
		partner.LosePower()
		partner.Start()
		g.expectNoLeader(3 * time.Second)
	}
	g.expectConvergence()
}
