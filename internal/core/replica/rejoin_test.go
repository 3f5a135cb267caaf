package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

var (
	matchRaft   = simcluster.Filter(func(m *simcluster.Message) bool { return strings.HasPrefix(m.GetName(), "Msg") })
	matchAppend = simcluster.MatchName("MsgApp")
)

func matchFrom(node *simcluster.Node) simcluster.Filter { return simcluster.MatchFrom(node.Address) }

func matchTo(node *simcluster.Node) simcluster.Filter { return simcluster.MatchTo(node.Address) }

func (g *group) startAndAwaitHandshake(node *simcluster.Node) {
	g.t.Helper()
	node.Start()
	g.waitUntil("the handshake completes", 2*time.Second, func() bool { return node.GetStatus().Role != replica.RoleJoining })
	g.RunFor(10 * time.Millisecond)
}

// expectWait checks that node still waits after two seconds, for a reason that contains text.
func (g *group) expectWait(node *simcluster.Node, text string) {
	g.t.Helper()
	g.RunFor(2 * time.Second)
	if status := node.GetStatus(); status.IsReady || !strings.Contains(status.Reason, text) {
		g.t.Fatalf("node %v has status %+v, expected a reason with %q", node.Address, status, text)
	}
}

// dropRollbackEvidence drops the messages for node whose headers would reveal an old disk that it has trusted.
func (g *group) dropRollbackEvidence(node *simcluster.Node) *simcluster.Rule {
	return g.DropMessages(matchTo(node), func(m *simcluster.Message) bool { return !strings.HasPrefix(m.GetName(), "handshake-") })
}

func TestProcessRestartNeedsOnePeer(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.nodes[2].LosePower()
	handshakes := g.ObserveMessages(simcluster.MatchName("handshake-request"))
	for _, node := range g.nodes[:2] {
		node.Crash()
		node.Start()
		g.commitKeys(1)
	}
	if count := len(handshakes.Messages); count > 0 {
		t.Errorf("%d handshake requests, expected none", count)
	}
	g.expectConvergence()
}

func TestUnprovenDiskWaitsForBothPeersUntilOverridden(t *testing.T) {
	diskFaults := map[string]func(*simcluster.Node, simcluster.Disk){
		"reboot":      func(node *simcluster.Node, _ simcluster.Disk) { node.LosePower() },
		"empty disk":  func(node *simcluster.Node, _ simcluster.Disk) { node.WipeDisk() },
		"older disk":  (*simcluster.Node).RestoreDisk,
		"older store": (*simcluster.Node).RestoreStore,
	}
	for name, injectFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5})
			node := g.nodes[1]
			disk := node.CopyDisk()
			g.commitKeys(40)
			g.RunFor(time.Second)
			g.nodes[2].Crash()
			injectFault(node, disk)
			evidence := g.dropRollbackEvidence(node)
			node.Start()
			g.expectWait(node, "missing from 0.2")
			evidence.Remove()
			if err := node.OverrideRejoin(); err != nil {
				t.Fatal(err)
			}
			node.Wake()
			g.commitKeys(1)
			g.expectConvergence()
			if err := node.OverrideRejoin(); err == nil {
				t.Error("a replica that has rejoined accepted the override")
			}
		})
	}
}

// A change of the commit index causes no write, so the log can be truncated beyond the index in the state record.
func TestOlderStoreIsDetectedWithAStaleCommitIndex(t *testing.T) {
	// The seed determines whether the truncation survives the crash.
	for seed := range uint64(8) {
		g := startGroup(t, simcluster.Config{Seed: seed, Options: replica.Options{RetainedLogBytes: 1, MaxProposalsInFlight: 8}})
		leader, follower, lagging := g.nodes[0], g.nodes[1], g.nodes[2]
		writeCheckpoint := func() {
			g.RunFor(time.Second)
			follower.Replica.RequestCheckpoint()
			follower.Wake()
			g.RunFor(time.Second)
		}
		g.commitKeys(int(seed))
		writeCheckpoint()
		disk := follower.CopyDisk()
		lagging.Crash()
		follower.SetDiskStalled(true)
		var lastKey string
		for range 8 {
			lastKey = g.proposeKey(leader)
			g.RunFor(20 * time.Millisecond)
		}
		follower.SetDiskStalled(false)
		g.waitUntil(lastKey+" is acknowledged", time.Second, func() bool { return g.acknowledged[lastKey] })
		writeCheckpoint()
		follower.RestoreStore(disk)
		leader.Crash()
		follower.Start()
		lagging.Start()
		g.RunFor(5 * time.Second)
		g.expectConvergence()
	}
}

func TestHandshakeWritesDoNotSatisfyTheOldMarker(t *testing.T) {
	g := newGroup(t, simcluster.Config{})
	g.commitKeys(1)
	node := g.nodes[1]
	disk := node.CopyDisk()
	g.commitKeys(1)
	// The copy is outdated only once node has synced a later write.
	g.waitUntil("the node has both keys", time.Second, func() bool { return node.Replica.GetAppliedIndex() == g.FindLeader(0).Replica.GetAppliedIndex() })
	node.RestoreDisk(disk)
	g.DropMessages(matchFrom(node))
	g.dropRollbackEvidence(node)
	node.Start()
	// Each new incarnation of a peer causes a write.
	for range 10 {
		g.nodes[2].LosePower()
		g.nodes[2].Start()
		g.RunFor(20 * time.Millisecond)
	}
	node.Crash()
	node.Start()
	g.expectWait(node, "handshake reply is missing")
	g.expectConvergence()
}

func TestGroupWithoutInitializedReplicaRefusesToServe(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	for _, node := range g.nodes {
		node.WipeDisk()
	}
	g.HealFaults()
	g.expectWait(g.nodes[0], "no replica of this shard has an initialized data directory")
	if err := g.nodes[0].Replica.OverrideRejoin(g.nodes[0].GetClock()); err == nil {
		t.Error("an uninitialized group accepted the override")
	}
}

func TestIncarnationIsAboveTheHighestThatPeersKnow(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	oldRequests := g.ObserveMessages(matchFrom(node), simcluster.MatchName("handshake-request"))
	for range 3 {
		previous := node.GetStatus().Incarnation
		node.WipeDisk()
		g.expectConvergence()
		if actual := node.GetStatus().Incarnation; actual != previous+1 {
			t.Fatalf("incarnation is %d, expected %d", actual, previous+1)
		}
	}
	oldRequests.Remove()
	before := node.GetStatus()
	for _, request := range oldRequests.Messages {
		g.DeliverMessage(request)
	}
	g.commitKeys(1)
	g.expectConvergence()
	if after := node.GetStatus(); after.Incarnation != before.Incarnation || after.Term != before.Term {
		t.Errorf("old requests changed the status from %+v to %+v", before, after)
	}
}

func TestAcknowledgementOfEarlierIncarnationIsDiscarded(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, node := g.nodes[0], g.nodes[1]
	disk := node.CopyDisk()
	g.DropMessages(matchTo(g.nodes[2]), matchAppend)
	acknowledgements := g.DeferMessages(matchFrom(node), simcluster.MatchName("MsgAppResp"))
	key := g.proposeKey(leader)
	g.waitUntil("the follower acknowledges", time.Second, func() bool { return len(acknowledgements.Messages) > 0 })

	g.DropMessages(matchTo(node), matchAppend)
	node.RestoreDisk(disk)
	g.startAndAwaitHandshake(node)
	acknowledgements.Release()
	g.RunFor(time.Second)
	if g.acknowledged[key] {
		t.Errorf("%s was acknowledged although only the leader has it", key)
	}
	g.expectConvergence()
}

func TestMessageForEarlierIncarnationIsDiscarded(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	heartbeats := g.DeferMessages(matchTo(node), simcluster.MatchName("MsgHeartbeat"))
	g.waitUntil("a heartbeat is deferred", time.Second, func() bool { return len(heartbeats.Messages) > 0 })
	g.DropMessages(matchTo(node), matchRaft)
	node.WipeDisk()
	g.startAndAwaitHandshake(node)

	// The heartbeat has a commit index beyond the empty log.
	responses := g.ObserveMessages(matchFrom(node), matchRaft)
	g.DeliverMessage(heartbeats.Messages[0])
	g.RunFor(10 * time.Millisecond)
	if count := len(responses.Messages); count > 0 {
		t.Errorf("%d Raft responses, expected none", count)
	}
	g.expectConvergence()
}

func TestReplyOfSupersededIncarnationIsDiscarded(t *testing.T) {
	for name, isDeliveredEarly := range map[string]bool{"received before": true, "received afterwards": false} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			node, peer := g.nodes[1], g.nodes[2]
			replies := g.DeferMessages(matchTo(node), simcluster.MatchName("handshake-reply"))
			node.LosePower()
			node.Start()
			g.RunFor(20 * time.Millisecond)
			oldReplies := replies.Messages
			deliverReplies := func(sender *simcluster.Node) {
				for _, reply := range oldReplies {
					if reply.From == sender.Address {
						g.DeliverMessage(reply)
					}
				}
			}
			if isDeliveredEarly {
				deliverReplies(peer)
			}
			peer.WipeDisk()
			g.startAndAwaitHandshake(peer)
			if !isDeliveredEarly {
				deliverReplies(peer)
			}
			deliverReplies(g.nodes[0])
			g.expectWait(node, "missing from 0.2")
			g.expectConvergence()
		})
	}
}

func TestPeerRepliesOnceItsLogIsSynced(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node, peer := g.nodes[1], g.nodes[2]
	peer.SetDiskStalled(true)
	node.WipeDisk()
	node.Start()
	g.expectWait(node, "missing from 0.2")
	g.expectConvergence()
}

func TestRejoinedReplicaNeverVotesInReportedTerm(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	first, voter, second := g.nodes[0], g.nodes[1], g.nodes[2]
	// The voter votes for the first candidate, and the second receives no message of that term.
	g.DropMessages(matchRaft, matchFrom(first), matchTo(second))
	g.DropMessages(simcluster.MatchName("MsgPreVote"), matchFrom(voter))
	droppedPreVotes := g.DropMessages(simcluster.MatchName("MsgPreVote"), matchFrom(second))
	votes := g.DeferMessages(simcluster.MatchName("MsgVoteResp"), matchTo(first))
	first.Crash()
	first.Start()
	g.waitUntil("the voter votes", time.Second, func() bool { return len(votes.Messages) > 0 })
	term := first.GetStatus().Term

	g.DropMessages(matchRaft, matchFrom(first))
	voter.WipeDisk()
	g.startAndAwaitHandshake(voter)
	first.Crash()
	voter.Crash()
	voter.Start()
	droppedPreVotes.Remove()
	g.waitForLeader(second, 3*time.Second)
	if actual := second.GetStatus().Term; actual <= term {
		t.Errorf("the second candidate won term %d, and the voter had voted in term %d", actual, term)
	}
	g.expectConvergence()
}

func TestMinLogPositionRefusesCandidateThatLacksCommittedEntries(t *testing.T) {
	g := newGroup(t, simcluster.Config{})
	leader, node, stale := g.nodes[0], g.nodes[1], g.nodes[2]
	oldRequests := g.ObserveMessages(matchFrom(leader), matchTo(node), simcluster.MatchName("handshake-request"))
	g.commitKeys(1)
	g.expectConvergence()
	g.DropMessages(matchTo(stale), matchAppend)
	g.commitKeys(3)
	g.DropMessages(matchFrom(leader), matchRaft)
	node.WipeDisk()
	g.startAndAwaitHandshake(node)
	leader.Crash()
	g.expectNoLeader(3 * time.Second)

	// Neither a restart nor an older report of the same incarnation lowers the minimum log position.
	node.Crash()
	node.Start()
	g.DeliverMessage(oldRequests.Messages[0])
	g.expectNoLeader(3 * time.Second)
	g.expectWait(node, "catching up")
	g.expectConvergence()
}

func TestReplicaBelowItsMinLogPositionDoesNotCampaign(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	g.DropMessages(matchTo(node), matchRaft)
	node.WipeDisk()
	campaigns := g.ObserveMessages(matchFrom(node), simcluster.MatchName("MsgPreVote", "MsgVote"))
	g.startAndAwaitHandshake(node)
	g.expectWait(node, "catching up")
	if count := len(campaigns.Messages); count > 0 {
		t.Errorf("%d vote requests, expected none", count)
	}
	g.expectConvergence()
}

func TestMinLogPositionIsSyncedBeforeFirstRaftMessage(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	node.WipeDisk()
	node.SetDiskStalled(true)
	messages := g.ObserveMessages(matchFrom(node), matchRaft)
	g.startAndAwaitHandshake(node)
	g.RunFor(2 * time.Second)
	if count := len(messages.Messages); count > 0 {
		t.Errorf("%d Raft messages, expected none", count)
	}
	g.expectConvergence()
}

func TestMinLogPositionIsLoweredWhenNextIncarnationReportsLess(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, node := g.nodes[0], g.nodes[1]
	// The minimum log position includes an entry that only the leader ever has.
	appends := g.DropMessages(matchAppend)
	g.proposeKey(leader)
	g.RunFor(10 * time.Millisecond)
	node.LosePower()
	g.startAndAwaitHandshake(node)
	g.expectWait(node, "catching up")

	g.DropMessages(matchRaft, matchFrom(g.nodes[2]))
	leader.WipeDisk()
	g.startAndAwaitHandshake(leader)
	appends.Remove()
	g.waitForLeader(node, 3*time.Second)
	g.expectConvergence()
}

func TestNewTermResetsProgressOfFollowerThatLostEntries(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, node := g.nodes[0], g.nodes[1]
	term := leader.GetStatus().Term
	node.LosePower()
	g.expectConvergence()
	if actual := leader.GetStatus().Term; actual != term {
		t.Fatalf("term is %d after a reboot without loss, expected %d", actual, term)
	}

	disk := node.CopyDisk()
	g.commitKeys(5)
	node.RestoreDisk(disk)
	g.expectConvergence()
	if actual := leader.GetStatus(); actual.Term != term+1 || !actual.IsServing {
		t.Errorf("the leader has status %+v, expected to serve in term %d", actual, term+1)
	}
}

// If MsgVote left before the candidate's term is durable, the candidate could lead term T, send an
// entry, crash, win T again and commit another entry at the same index and term.
func TestVoteRequestWaitsUntilTermIsDurable(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	candidate := g.nodes[0]
	g.DropMessages(simcluster.MatchName("MsgPreVote"), simcluster.MatchFrom(g.nodes[1].Address, g.nodes[2].Address))
	g.AddTrigger(func(*simcluster.Message) bool {
		candidate.SetDiskStalled(true)
		return true
	}, simcluster.MatchName("MsgPreVote"))
	requests := g.ObserveMessages(simcluster.MatchName("MsgVote"))
	term := candidate.GetStatus().Term
	candidate.Crash()
	candidate.Start()
	g.waitUntil("the candidate starts a term", time.Second, func() bool { return candidate.GetStatus().Term > term })
	g.expectNoLeader(2 * time.Second)
	if count := len(requests.Messages); count > 0 {
		t.Errorf("%d vote requests before the sync, expected none", count)
	}

	candidate.LosePower()
	candidate.SetDiskStalled(false)
	candidate.Start()
	g.commitKeys(1)
	g.expectConvergence()
}
