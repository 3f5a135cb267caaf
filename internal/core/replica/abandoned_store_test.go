package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// abandonCommits accepts the loss of commits that only node 0.2 has. It returns a copy of that node's disk, and the index of its checkpoint.
func (g *group) abandonCommits() (abandoned simcluster.Disk, checkpointIndex uint64) {
	g.t.Helper()
	victim := g.nodes[2]
	g.commitWithoutNode(g.nodes[0], 50)
	g.checkpointLastEntry(victim)
	abandoned, checkpointIndex = victim.CopyDisk(), victim.Store.GetCheckpoint().Index
	victim.Crash()
	g.nodes[1].WipeDisk()
	g.nodes[1].Start()
	g.nodes[0].Start()
	g.expectWait(g.nodes[1], "missing from 0.2")
	g.overrideRejoin(g.nodes[1])
	g.acceptLoss()
	g.commitKeys(1)
	g.expectEqualStores()
	return abandoned, checkpointIndex
}

func (g *group) checkpointLastEntry(node *simcluster.Node) {
	g.RunFor(time.Second)
	node.Replica.RequestCheckpoint()
	node.Wake()
	g.RunFor(time.Second)
}

// truncateLogBefore makes the log file of node begin at its last entry, which must have expectedIndex.
func (g *group) truncateLogBefore(node *simcluster.Node, expectedIndex uint64) {
	g.t.Helper()
	g.checkpointLastEntry(node)
	if actualIndex := node.GetStatus().FirstIndex - 1; actualIndex != expectedIndex {
		g.t.Fatalf("the log file begins at index %d, expected %d", actualIndex, expectedIndex)
	}
}

// checkAcknowledgedKeys fails if the store of node lacks an acknowledged key.
func (g *group) checkAcknowledgedKeys(node *simcluster.Node) error {
	for _, key := range slices.Sorted(maps.Keys(g.acknowledged)) {
		if _, isFound := node.Store.PeekValue(key); !isFound {
			return fmt.Errorf("node %v lacks the acknowledged %s", node.Address, key)
		}
	}
	return nil
}

func (g *group) expectLostDisk(node *simcluster.Node) {
	g.t.Helper()
	if status := node.GetStatus(); status.Role != replica.RoleJoining || !status.IsMissingData {
		g.t.Fatalf("Role is %v and IsMissingData is %t, expected joining and true", status.Role, status.IsMissingData)
	}
}

func TestAbandonedStoreBesideTheCurrentLogCountsAsLost(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	lagging, partner, victim := g.nodes[0], g.nodes[1], g.nodes[2]
	abandoned, _ := g.abandonCommits()
	lagging.Crash()
	g.commitKeys(5)
	partner.Crash()
	victim.RestoreStore(abandoned)
	victim.Start()
	g.expectLostDisk(victim)
	lagging.Start()
	g.expectNoLeader(5 * time.Second)
	g.expectEqualStores()
}

func TestAbandonedStoreDoesNotRaiseTheSavedCommitIndex(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	victim := g.nodes[2]
	abandoned, _ := g.abandonCommits()
	// The log must have a synced entry of the new recovery epoch.
	g.RunFor(time.Second)
	for _, node := range g.nodes {
		node.Crash()
	}
	for _, disk := range []simcluster.Disk{abandoned, victim.CopyDisk()} {
		victim.RestoreStore(disk)
		victim.Start()
		g.RunFor(time.Second)
	}
	// A saved commit index above the log's last index counts as lost writes, and commits the whole log.
	if victim.GetStatus().IsMissingData {
		t.Fatal("IsMissingData is true on the current store, expected false")
	}
	g.expectEqualStores()
}

func TestAbandonedStoreDirectlyBeforeTheLogCountsAsLost(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	victim := g.nodes[2]
	abandoned, checkpointIndex := g.abandonCommits()
	g.commitKeys(int(checkpointIndex + 1 - victim.GetStatus().LastIndex))
	g.truncateLogBefore(victim, checkpointIndex+1)
	victim.RestoreStore(abandoned)
	victim.Start()
	g.expectLostDisk(victim)
	g.expectEqualStores()
}

func TestIntactStoreDirectlyBeforeANewRecoveryEpochIsTrusted(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.commitKeys(5)
	g.checkpointLastEntry(g.nodes[0])
	g.abandonCommits()
	// Node 0.1 has installed the checkpoint of 0.0, so its log begins with the first entry of the new recovery epoch.
	node := g.nodes[1]
	if checkpoint := node.Store.GetCheckpoint(); checkpoint.Index == 0 || format.GetRecoveryEpoch(checkpoint.Term) != 0 {
		t.Fatalf("the checkpoint has index %d and term %d, expected an entry of history 0", checkpoint.Index, checkpoint.Term)
	}
	node.Crash()
	node.Start()
	if status := node.GetStatus(); status.Role == replica.RoleJoining || status.IsMissingData {
		t.Fatalf("Role is %v and IsMissingData is %t, expected follower and false", status.Role, status.IsMissingData)
	}
	g.expectEqualStores()
}

// runWithBothStateFormats calls test with a function that leaves the log of a stopped node unchanged, and with one that converts it to format 4.
func runWithBothStateFormats(t *testing.T, test func(t *testing.T, convertLog func(*simcluster.Node))) {
	t.Run("current format", func(t *testing.T) { test(t, func(*simcluster.Node) {}) })
	t.Run("format 4", func(t *testing.T) {
		test(t, func(node *simcluster.Node) { node.RewriteStateRecord(replica.EncodeStateAsFormat4) })
	})
}

func TestIntactStoresOfFormat4DirectlyBeforeANewRecoveryEpochNeedNoOperator(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.commitKeys(5)
	g.checkpointLastEntry(g.nodes[0])
	g.abandonCommits()
	g.RunFor(time.Second)
	for _, node := range g.nodes {
		node.LosePower()
		node.RewriteStateRecord(replica.EncodeStateAsFormat4)
	}
	for _, node := range g.nodes {
		node.Start()
	}
	g.expectLostDisk(g.nodes[1])
	g.expectLostDisk(g.nodes[2])
	g.expectEqualStores()
}

func TestAbandonedStoreDirectlyBeforeAnElectionLosesNoCommit(t *testing.T) {
	runWithBothStateFormats(t, testAbandonedStoreDirectlyBeforeAnElection)
}

func testAbandonedStoreDirectlyBeforeAnElection(t *testing.T, convertLog func(*simcluster.Node)) {
	g := startGroup(t, simcluster.Config{})
	victim := g.nodes[2]
	abandoned, checkpointIndex := g.abandonCommits()
	g.commitKeys(int(checkpointIndex - victim.GetStatus().LastIndex))
	leader := g.waitForAnyLeader()
	leader.Crash()
	leader.Start()
	g.waitForAnyLeader()
	g.truncateLogBefore(victim, checkpointIndex+1)
	// The next write makes the truncation durable.
	g.commitKeys(1)
	g.RunFor(time.Second)
	victim.RestoreStore(abandoned)
	convertLog(victim)
	victim.Start()
	g.expectLostDisk(victim)
	g.expectEqualStores()
}

func TestAbandonedStoreBesideAnEmptyLogElectsNoLaggingPeer(t *testing.T) {
	runWithBothStateFormats(t, testAbandonedStoreBesideAnEmptyLog)
}

func testAbandonedStoreBesideAnEmptyLog(t *testing.T, convertLog func(*simcluster.Node)) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
	lagging, partner, victim := g.nodes[0], g.nodes[1], g.nodes[2]
	abandoned, _ := g.abandonCommits()
	lagging.Crash()
	g.commitKeys(5)
	g.checkpointLastEntry(partner)
	g.DropMessages(simcluster.MatchName("state-transfer-chunk"), func(m *simcluster.Message) bool { return m.To == lagging.Address })
	g.DropMessages(simcluster.MatchName("MsgApp"), func(*simcluster.Message) bool { return victim.Store.GetCheckpoint().Index > 0 })
	victim.WipeDisk()
	victim.Start()
	lagging.Start()
	g.waitUntil("0.2 has installed a state transfer", 10*time.Second, func() bool { return victim.GetStatus().StateTransferInstallCount > 0 })
	partner.Crash()
	lagging.Crash()
	g.RunFor(time.Second)
	if status := victim.GetStatus(); status.FirstIndex <= status.LastIndex {
		t.Fatalf("the log has the entries %d to %d, expected none", status.FirstIndex, status.LastIndex)
	}
	victim.RestoreStore(abandoned)
	convertLog(victim)
	victim.Start()
	lagging.Start()
	g.expectLostDisk(victim)
	g.expectNoLeader(10 * time.Second)
	g.expectEqualStores()
}

func (g *group) copyAllDisks() []simcluster.Disk {
	return []simcluster.Disk{g.nodes[0].CopyDisk(), g.nodes[1].CopyDisk(), g.nodes[2].CopyDisk()}
}

// returnToDisks accepts the loss of all commits that disks lack.
func (g *group) returnToDisks(disks []simcluster.Disk) {
	g.t.Helper()
	for index, node := range g.nodes {
		node.RestoreDisk(disks[index])
	}
	g.HealFaults()
	g.RunFor(time.Second)
	g.overrideRejoin(g.nodes[0])
	g.acceptLoss()
	g.commitKeys(1)
	g.expectEqualStores()
}

func TestAbandonedStoreDirectlyBeforeAnEarlierRecoveryEpochCountsAsLost(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	victim := g.nodes[2]
	g.commitKeys(1)
	earlyDisks := g.copyAllDisks()
	g.commitKeys(50)
	g.RunFor(time.Second)
	firstIndex := victim.GetStatus().LastIndex
	g.truncateLogBefore(victim, firstIndex)
	lateDisks := g.copyAllDisks()
	g.returnToDisks(earlyDisks)
	g.commitKeys(int(firstIndex - 1 - victim.GetStatus().LastIndex))
	g.checkpointLastEntry(victim)
	abandoned := victim.CopyDisk()
	g.returnToDisks(lateDisks)
	victim.RestoreStore(abandoned)
	victim.Start()
	g.expectLostDisk(victim)
	g.expectEqualStores()
}

func TestCrashAfterInstallingAnEarlierRecoveryEpochLeavesTheDiskTrusted(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{RetainedLogBytes: 1}})
	peers, victim := g.nodes[:2], g.nodes[2]
	g.commitKeys(1)
	earlyDisks := g.copyAllDisks()
	g.commitKeys(50)
	for _, node := range peers {
		g.checkpointLastEntry(node)
	}
	lateDisks := g.copyAllDisks()
	g.returnToDisks(earlyDisks)
	victim.Crash()
	for index, node := range peers {
		node.RestoreDisk(lateDisks[index])
	}
	for _, node := range peers {
		node.Start()
		g.overrideRejoin(node)
	}
	g.acceptLoss()
	g.commitKeys(1)
	victim.SetSyncDelay(100 * time.Millisecond)
	victim.Start()
	g.waitUntil("0.2 has installed a checkpoint", 20*time.Second, func() bool { return victim.Store.GetCheckpoint().Index > 50 })
	for _, node := range g.nodes {
		node.LosePower()
	}
	victim.Start()
	if status := victim.GetStatus(); status.Data != replica.DataComplete {
		t.Fatalf("Data is %v on an intact disk, expected complete", status.Data)
	}
	g.expectEqualStores()
}

// The synced log ends with an uncommitted entry of one recovery epoch, which entries of an earlier one are replacing.
func TestCrashAfterApplyingAnEarlierRecoveryEpochLeavesTheDiskTrusted(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{MessageBytes: 500}})
	partner, victim := g.nodes[1], g.nodes[2]
	earlyDisk, sharedIndex := partner.CopyDisk(), victim.GetStatus().LastIndex
	victim.LosePower()
	g.commitKeys(20)
	lateDisk := partner.CopyDisk()
	g.nodes[0].LosePower()
	partner.RestoreDisk(earlyDisk)
	acknowledgements := g.DropMessages(simcluster.MatchName("MsgAppResp"))
	for _, node := range g.nodes[1:] {
		node.Start()
		g.overrideRejoin(node)
	}
	g.waitUntil("0.2 has a later entry", 5*time.Second, func() bool { return victim.GetStatus().LastIndex > sharedIndex })
	g.RunFor(100 * time.Millisecond)
	victim.Crash()
	acknowledgements.Remove()
	partner.RestoreDisk(lateDisk)
	for _, node := range g.nodes[:2] {
		node.Start()
		g.overrideRejoin(node)
	}
	g.acceptLoss()
	g.commitKeys(1)
	victim.SetSyncDelay(200 * time.Millisecond)
	victim.Start()
	g.waitUntil("0.2 has applied a replacement", 10*time.Second, func() bool { return victim.Replica.GetAppliedIndex() > sharedIndex })
	g.DropMessages(matchTo(victim))
	victim.SetSyncDelay(0)
	victim.Replica.RequestCheckpoint()
	victim.Wake()
	g.RunFor(100 * time.Millisecond)
	victim.LosePower()
	if victim.Start(); victim.GetStatus().Data != replica.DataComplete {
		t.Fatalf("Data is %v on an intact disk, expected complete", victim.GetStatus().Data)
	}
	g.expectEqualStores()
}
