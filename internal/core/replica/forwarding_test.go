package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

var matchForwardRequest = simcluster.MatchName("forward-request")

// startForwardingGroup returns a group whose leader, nodes[0], can reach only its eager follower, nodes[1].
func startForwardingGroup(t *testing.T) *group {
	t.Helper()
	g := startGroup(t, simcluster.Config{Options: replica.Options{ForwardsVotes: true}})
	g.DropMessages(simcluster.MatchFrom(g.nodes[0].Address), simcluster.MatchTo(g.nodes[2].Address), simcluster.MatchName("MsgApp"))
	return g
}

func (g *group) requireAcknowledgement(key string, isExpected bool) {
	g.t.Helper()
	if actual := g.RunUntil(50*time.Millisecond, func() bool { return g.acknowledged[key] }); actual != isExpected {
		g.t.Fatalf("acknowledgement of %s is %v, expected %v", key, actual, isExpected)
	}
}

func TestForwardedEntrySurvivesTheLossOfEitherDisk(t *testing.T) {
	for lostReplica := range 2 {
		g := startForwardingGroup(t)
		g.DropMessages(simcluster.MatchName("MsgAppResp"))
		g.requireAcknowledgement(g.proposeKey(g.nodes[0]), true)
		if status := g.nodes[0].GetStatus(); status.CommitIndex == status.LastIndex {
			t.Fatalf("the leader has committed index %d, expected only its follower to know", status.CommitIndex)
		}
		g.nodes[1-lostReplica].LosePower()
		g.nodes[lostReplica].WipeDisk()
		g.expectConvergence()
	}
}

func TestForwardingWaitsForBothSyncs(t *testing.T) {
	for stalledReplica := range 2 {
		g := startForwardingGroup(t)
		g.DropMessages(simcluster.MatchName("MsgAppResp"))
		g.nodes[stalledReplica].SetDiskStalled(true)
		key := g.proposeKey(g.nodes[0])
		g.requireAcknowledgement(key, false)
		g.nodes[stalledReplica].SetDiskStalled(false)
		g.requireAcknowledgement(key, true)
	}
}

func TestFollowerForwardsNothingWithoutTheEntry(t *testing.T) {
	g := startForwardingGroup(t)
	g.DropMessages(simcluster.MatchName("MsgApp"))
	requests := g.ObserveMessages(matchForwardRequest)
	g.requireAcknowledgement(g.proposeKey(g.nodes[0]), false)
	if len(requests.Messages) != 1 {
		t.Fatalf("the leader sent %d forward requests, expected 1", len(requests.Messages))
	}
}

func TestFollowerForwardsOnlyTheEntriesThatItHas(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{ForwardsVotes: true, MaxProposalsInFlight: 8}})
	g.DropMessages(simcluster.MatchName("MsgAppResp"))
	g.nodes[0].SetDiskStalled(true)
	firstKey := g.proposeKey(g.nodes[0])
	g.requireAcknowledgement(firstKey, false)
	g.DropMessages(simcluster.MatchName("MsgApp"))
	secondKey := g.proposeKey(g.nodes[0])
	g.requireAcknowledgement(secondKey, false)
	g.nodes[0].SetDiskStalled(false)
	g.requireAcknowledgement(firstKey, true)
	g.requireAcknowledgement(secondKey, false)
}

// The request arrives after the next leader has written another entry at its index.
func TestFollowerIgnoresForwardRequestForReplacedEntry(t *testing.T) {
	g := startForwardingGroup(t)
	requests := g.DeferMessages(matchForwardRequest, simcluster.MatchFrom(g.nodes[0].Address))
	g.IsolateNodes(g.nodes[0].Address)
	key := g.proposeKey(g.nodes[0])
	g.waitUntil("another node leads", 5*time.Second, func() bool {
		return len(requests.Messages) == 1 && g.FindLeader(0) != nil && g.FindLeader(0) != g.nodes[0]
	})
	g.DeliverMessage(requests.Messages[0])
	g.requireAcknowledgement(key, false)
}

// A leader that has lost its disk rejoins with a floor that lacks the entry.
func TestFollowerIgnoresForwardRequestOfEarlierIncarnation(t *testing.T) {
	g := startForwardingGroup(t)
	delayed := g.DeferMessages(simcluster.MatchName("MsgApp", "forward-request"), simcluster.MatchFrom(g.nodes[0].Address))
	key := g.proposeKey(g.nodes[0])
	g.requireAcknowledgement(key, false)
	delayed.Remove()
	g.DropMessages(simcluster.MatchName("MsgPreVote"))
	g.nodes[0].WipeDisk()
	g.nodes[0].Start()
	g.waitUntil("the handshake is complete", time.Second, func() bool { return g.nodes[0].GetStatus().Role != replica.RoleJoining })
	delayed.Release()
	g.requireAcknowledgement(key, false)
}

// The excluded follower is ahead of the other when it falls silent, so it stays the eager one.
func TestLeaderSendsNoForwardRequestToExcludedFollower(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{ForwardsVotes: true, MaxProposalsInFlight: 8}})
	leader, excluded, partner := g.nodes[0], g.nodes[1], g.nodes[2]
	g.DropMessages(simcluster.MatchTo(partner.Address), simcluster.MatchName("MsgApp"))
	g.commitKeys(1)
	g.RunFor(20 * time.Millisecond)
	g.DropMessages(simcluster.MatchFrom(excluded.Address))
	g.waitUntil("the leader excludes its follower", promisedSilence, func() bool { return leader.GetStatus().ExcludedPeer == excluded.Address.String() })
	requests := g.ObserveMessages(matchForwardRequest, simcluster.MatchTo(excluded.Address))
	g.requireAcknowledgement(g.proposeKey(leader), false)
	if len(requests.Messages) > 0 {
		t.Fatalf("the excluded follower was sent %d forward requests, expected none", len(requests.Messages))
	}
}
