package replica_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestCostPerEntry(t *testing.T) {
	cases := []struct {
		name                  string
		options               replica.Options
		entryInterval         time.Duration
		maxSyncs, maxMessages float64
	}{
		{"two eager syncs", replica.Options{}, 0, 2.15, 2.35},
		{"stretched pace", replica.Options{}, 45 * time.Millisecond, 2.4, 4.05},
		{"three eager syncs", replica.Options{ThreeEagerSyncs: true}, 0, 3.01, 4.05},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{Options: c.options, MinEntryInterval: c.entryInterval})
			countSyncs := func() (count uint64) {
				for _, node := range g.nodes {
					count += node.GetStatus().SyncCount
				}
				return count
			}
			initialSyncCount, messages, probes := countSyncs(), g.ObserveMessages(matchProtocol), g.ObserveMessages(matchLatencyProbe)
			g.startLoad(4 * time.Millisecond)
			g.RunFor(10 * time.Second)
			entryCount := float64(len(g.acknowledged))
			syncs, messageCount := float64(countSyncs()-initialSyncCount)/entryCount, float64(len(messages.Messages))/entryCount
			t.Logf("%.0f entries, each with %.2f syncs and %.2f messages", entryCount, syncs, messageCount)
			if syncs > c.maxSyncs || messageCount > c.maxMessages {
				t.Errorf("expected at most %.2f syncs and %.2f messages", c.maxSyncs, c.maxMessages)
			}
			if count := len(probes.Messages); count > 1300 {
				t.Errorf("%d probes and echoes in 10 s, expected at most 1300", count)
			}
			g.expectConvergence()
		})
	}
}

func TestLateEagerFollowerBecomesLazy(t *testing.T) {
	faults := map[string]func(*simcluster.Node){
		"crash":      (*simcluster.Node).Crash,
		"power loss": (*simcluster.Node).LosePower,
		"slow disk":  func(node *simcluster.Node) { node.SetSyncDelay(100 * time.Millisecond) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			g.startLoad(4 * time.Millisecond)
			g.RunFor(time.Second)
			injectFault(g.nodes[1])
			if stall := g.measureLongestStall(100 * time.Millisecond); stall > 20*time.Millisecond {
				t.Errorf("longest stall at the fault is %v, expected at most 20ms", stall)
			}
			if stall := g.measureLongestStall(time.Second); stall > 7*time.Millisecond {
				t.Errorf("longest stall afterwards is %v, expected at most 7ms", stall)
			}
			g.expectConvergence()
		})
	}
}

func TestLostLastAppendIsRepeated(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	loss := g.DropMessages(matchTo(g.nodes[2]), matchAppend)
	g.commitKeys(1)
	g.RunFor(50 * time.Millisecond)
	loss.Remove()
	g.expectConvergence()
}

// With a full window, every probe carries a new commit index, and must be sent nevertheless.
func TestFollowerWithFullWindowCatchesUpUnderLoad(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{MessageBytes: 200}})
	g.startLoad(4 * time.Millisecond)
	loss := g.DropMessages(matchTo(g.nodes[2]), matchAppend)
	g.RunFor(3 * time.Second)
	loss.Remove()
	index := g.nodes[0].GetStatus().LastIndex
	g.waitUntil("the follower catches up", 3*time.Second, func() bool { return g.nodes[2].GetStatus().LastIndex >= index })
}

func TestFollowerCatchesUpFromLogOrStateTransfer(t *testing.T) {
	cases := []struct {
		name                       string
		retainedBytes              int
		expectedStateTransferCount uint64
	}{{"retained log", 32 << 20, 0}, {"truncated log", 20_000, 1}}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			options := replica.Options{RetainedLogBytes: c.retainedBytes, CachedLogBytes: 1000, MessageBytes: 400}
			// The state transfer takes longer than the ordinary retention covers.
			g := startGroup(t, simcluster.Config{CheckpointWriteCount: 50, NetworkLatency: 10 * time.Millisecond, Options: options})
			leader, node := g.nodes[0], g.nodes[2]
			g.startLoad(4 * time.Millisecond)
			node.Crash()
			g.RunFor(120 * time.Second)
			if status := leader.GetStatus(); status.CachedLogBytes > 1000 || status.LogBytes > min(c.retainedBytes, 1<<20)+20_000 {
				t.Errorf("the leader's log exceeds its limits: %+v", status)
			}
			lossCount := 0
			g.DropMessages(simcluster.MatchName("state-transfer-chunk", "state-transfer-ack"), func(*simcluster.Message) bool {
				lossCount++
				return lossCount%20 == 0
			})
			node.Start()
			g.waitUntil("the follower catches up", 60*time.Second, func() bool {
				return node.Replica.GetAppliedIndex()+5 >= leader.Replica.GetAppliedIndex()
			})
			if actual := node.GetStatus().StateTransferInstallCount; actual != c.expectedStateTransferCount {
				t.Errorf("%d state transfers, expected %d", actual, c.expectedStateTransferCount)
			}
			g.RunFor(time.Second)
			if status := leader.GetStatus(); status.LogBytes > 20_000 {
				t.Errorf("the leader retains entries that no replica needs: %+v", status)
			}
			g.expectConvergence()
		})
	}
}

func TestCrashBetweenStateTransferInstallAndLogReset(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: 1}})
	node := g.nodes[2]
	node.Crash()
	g.commitKeys(30)
	node.Start()
	g.waitUntil("the state transfer is installed", time.Second, func() bool { return node.GetStatus().StateTransferInstallCount > 0 })
	node.LosePower()
	g.expectConvergence()
}

func TestSlowStateTransferInstallCausesNoElection(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: 1}})
	leader, node := g.nodes[0], g.nodes[2]
	node.Crash()
	g.commitKeys(30)
	node.Start()
	g.waitUntil("the installation begins", time.Second, node.Store.IsInstalling)
	node.SetDiskStalled(true)
	// The leader's quorum now depends on the replica that waits for its disk.
	g.nodes[1].Crash()
	before := leader.GetStatus()
	g.RunFor(10 * time.Second)
	if after := leader.GetStatus(); after.Role != before.Role || after.StateTransferSendCount != before.StateTransferSendCount || !node.Store.IsInstalling() {
		t.Fatalf("leader status %+v during the installation, expected the role and the state transfer of %+v", after, before)
	}
	node.SetDiskStalled(false)
	g.commitKeys(1)
	g.nodes[1].Start()
	g.expectConvergence()
}

func TestStateTransferMetadataAboveTheMessageLimit(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: 1}})
	leader, node := g.nodes[0], g.nodes[2]
	expected := bytes.Repeat([]byte("prepare"), wire.MaxMessageBytes/6)
	getEngine(leader).metadata = expected
	g.DropMessages(func(message *simcluster.Message) bool { return len(message.Payload) > wire.MaxMessageBytes })
	node.Crash()
	g.commitKeys(30)
	node.Start()
	g.waitUntil("the state transfer is installed", 5*time.Second, func() bool { return node.GetStatus().StateTransferInstallCount > 0 })
	if actual := getEngine(node).metadata; !bytes.Equal(actual, expected) {
		t.Errorf("restored %d bytes of metadata that differ from the leader's %d", len(actual), len(expected))
	}
	g.expectConvergence()
}

func TestLeaderRetainsAsManyLogBytesAsItsStateTransferSent(t *testing.T) {
	options := replica.Options{RetainedLogBytes: 1, MessageBytes: 400}
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, NetworkLatency: 10 * time.Millisecond, Options: options})
	leader, node := g.nodes[0], g.nodes[2]
	// The state transfer lasts for several checkpoints, and is much larger than the entries during it.
	getEngine(leader).metadata = make([]byte, 200_000)
	node.Crash()
	g.commitKeys(30)
	g.startLoad(50 * time.Millisecond)
	node.Start()
	g.waitUntil("the follower catches up", 30*time.Second, func() bool { return node.Replica.GetAppliedIndex() >= leader.Replica.GetAppliedIndex() })
	g.RunFor(time.Second)
	if status := leader.GetStatus(); status.StateTransferSendCount != 1 || status.LogBytes > 1000 {
		t.Errorf("%d state transfers and %d log bytes, expected 1 and at most 1000", status.StateTransferSendCount, status.LogBytes)
	}
	g.expectConvergence()
}

func TestLostAcknowledgementDoesNotRepeatStateTransfer(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: 500}})
	node := g.nodes[2]
	node.Crash()
	g.commitKeys(30)
	node.Start()
	g.waitUntil("the state transfer is installed", time.Second, func() bool { return node.GetStatus().StateTransferInstallCount > 0 })
	expected := g.nodes[0].GetStatus().StateTransferSendCount
	g.AddTrigger(func(*simcluster.Message) bool { return false }, matchFrom(node), simcluster.MatchName("MsgAppResp"))
	g.RunFor(100 * time.Millisecond)
	g.expectConvergence()
	if actual := g.nodes[0].GetStatus().StateTransferSendCount; actual != expected {
		t.Errorf("%d state transfers began, expected %d", actual, expected)
	}
}

func TestResponseToEarlierTermCausesNoStateTransfer(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5})
	leader, node := g.nodes[0], g.nodes[2]
	oldAppends := g.ObserveMessages(matchTo(node), matchAppend)
	g.commitKeys(30)
	g.RunFor(time.Second)
	oldAppends.Remove()

	// The follower learns the new term, and then gets an append of the old one before the first probe.
	probes := g.DeferMessages(matchTo(node), matchAppend)
	leader.Crash()
	leader.Start()
	g.waitForLeader(leader, time.Second)
	g.DeliverMessage(oldAppends.Messages[0])
	g.RunFor(20 * time.Millisecond)
	probes.Release()
	g.expectConvergence()
	if count := leader.GetStatus().StateTransferSendCount; count > 0 {
		t.Errorf("%d state transfers, expected none", count)
	}
}

// The engine compresses every batch into one buffer, so the log depends on the Raft library to copy each proposal.
func TestProposalsSurviveTheReuseOfTheEnginesBuffer(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	keys := []string{"first", "other", "third"}
	engine := getEngine(g.nodes[0])
	engine.queue = append(engine.queue, keys...)
	g.RunFor(time.Second)
	for _, node := range g.nodes {
		for _, key := range keys {
			if _, found := node.Store.Get(key); !found {
				t.Errorf("node %v has not applied the batch %q", node.Address, key)
			}
		}
	}
}

// A restart reads a whole block for each small entry.
func TestCheckpointsBoundThePaddedSizeOfTheLog(t *testing.T) {
	const blockCount = 30
	g := startGroup(t, simcluster.Config{Options: replica.Options{CheckpointLogBytes: blockCount * 4096}})
	g.commitKeys(3 * blockCount)
	g.RunFor(time.Second)
	for _, node := range g.nodes {
		if entryCount := node.Replica.GetAppliedIndex() - node.Store.GetCheckpoint().Index; entryCount > blockCount {
			t.Errorf("node %v has %d entries after its checkpoint, expected at most %d", node.Address, entryCount, blockCount)
		}
	}
}
