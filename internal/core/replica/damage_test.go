package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func setDamage(damage replica.Damage, nodes ...*simcluster.Node) {
	for _, node := range nodes {
		node.Replica.SetDamage(damage)
		node.Wake()
	}
}

func TestDamagedLeaderHandsOverToTheIntactFollower(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.startLoad(10 * time.Millisecond)
	setDamage(replica.DamageUnreadable, g.nodes[1])
	g.RunFor(time.Second)
	setDamage(replica.DamageUnreadable, g.nodes[0])
	if stall := g.measureLongestStall(time.Minute); g.FindLeader(0) != g.nodes[2] || stall > 200*time.Millisecond {
		t.Fatalf("the leader is %v after a stall of %v, expected 0.2 within 200ms", g.waitForAnyLeader().Address, stall)
	}
	if count := g.nodes[2].GetStatus().LeadershipCount; count != 1 {
		t.Errorf("node 0.2 has led %d terms, expected 1", count)
	}
	setDamage(replica.DamageNone, g.nodes[0])
	g.waitForLeader(g.nodes[0], time.Minute)
	g.expectConvergence()
}

func TestDamagedReplicasServeWithoutAnIntactOneAndCompareNoRows(t *testing.T) {
	g := startScrubbedGroup(t, simcluster.Config{})
	setDamage(replica.DamageUnreadable, g.nodes...)
	g.RunFor(time.Second)
	expectedBytes := g.nodes[0].GetStatus().Scrub.ComparedBytes
	g.RunFor(time.Minute)
	if actualBytes := g.nodes[0].GetStatus().Scrub.ComparedBytes; actualBytes != expectedBytes {
		t.Errorf("%d bytes were compared, expected %d", actualBytes, expectedBytes)
	}
	g.nodes[0].Crash()
	g.RunFor(2 * time.Second)
	g.commitKeys(1)
	g.expectConvergence()
}

func TestDamagedRowsCountTowardAQuorumButNeverLead(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	setDamage(replica.DamageWrongRows, g.nodes[1])
	g.nodes[2].Crash()
	g.commitKeys(5)
	// Only 0.1 could now win an election.
	g.nodes[0].Crash()
	g.nodes[2].Start()
	g.expectNoLeader(5 * time.Second)
	g.expectConvergence()
}

// The read latency stands for a damaged block, whose read never completes.
func TestDamagedLeaderAbortsItsStateTransferAndRetriesLater(t *testing.T) {
	g := startGroup(t, simcluster.Config{ReadLatency: time.Hour, CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: 1}})
	g.nodes[2].WipeDisk()
	g.commitKeys(50)
	g.RunFor(5 * time.Second)
	setDamage(replica.DamageUnreadable, g.nodes[1])
	g.RunFor(time.Second)
	setDamage(replica.DamageUnreadable, g.nodes[0])
	g.nodes[2].Start()
	for _, expectedCount := range []uint64{1, 2} {
		if g.RunFor(50 * time.Second); g.nodes[0].GetStatus().StateTransferSendCount != expectedCount {
			t.Fatalf("%d state transfers, expected %d", g.nodes[0].GetStatus().StateTransferSendCount, expectedCount)
		}
	}
}

func TestDamagedReplicaServesRowsOnlyAsALeader(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.commitKeys(1)
	g.RunFor(time.Second)
	for _, damages := range [][]replica.Damage{
		{replica.DamageUnreadable, replica.DamageUnreadable, replica.DamageWrongRows},
		{replica.DamageNone, replica.DamageNone, replica.DamageNone},
	} {
		for index := 2; index >= 0; index-- {
			setDamage(damages[index], g.nodes[index])
			g.RunFor(time.Second)
		}
		for index, node := range g.nodes {
			expected := node == g.waitForAnyLeader() || damages[index] == replica.DamageNone
			if node.Replica.MayServeRows() != expected || node.Replica.IsReady() != expected {
				t.Errorf("%v with damage %d: MayServeRows is %t and IsReady %t, expected %t", node.Address, damages[index], node.Replica.MayServeRows(), node.Replica.IsReady(), expected)
			}
		}
	}
}

// The checkpoint latency stands for compactions that fail.
func TestFollowerWithAFullStoreIsOnlyApplying(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointLatency: time.Hour, CheckpointWriteCount: 5})
	g.startLoad(10 * time.Millisecond)
	g.RunFor(time.Second)
	if status := g.nodes[2].GetStatus(); status.IsOnlyApplying {
		t.Fatalf("status %+v, expected a ready follower", status)
	}
	g.nodes[0].Crash()
	g.RunFor(5 * time.Second)
	if !g.nodes[1].GetStatus().IsOnlyApplying && !g.nodes[2].GetStatus().IsOnlyApplying {
		t.Errorf("the statuses are %+v and %+v, expected a follower that cannot apply the new term", g.nodes[1].GetStatus(), g.nodes[2].GetStatus())
	}
}

func TestDamagedReplicasWithFullStoresAreNotReady(t *testing.T) {
	g := startGroup(t, simcluster.Config{CheckpointLatency: time.Hour, CheckpointWriteCount: 5})
	setDamage(replica.DamageUnreadable, g.nodes...)
	g.startLoad(10 * time.Millisecond)
	g.RunFor(2 * time.Second)
	for _, node := range g.nodes {
		if status := node.GetStatus(); status.IsReady || status.IsServing || !status.IsOnlyApplying {
			t.Errorf("node %v has the status %+v, expected one that is only applying", node.Address, status)
		}
	}
}
