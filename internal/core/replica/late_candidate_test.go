package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// startLateCandidacy lets nodes[2] win a pre-vote during a pause of the leader. Its further messages arrive after
// the leader has renewed the lease of nodes[1] and committed another key.
func (g *group) startLateCandidacy() {
	g.t.Helper()
	leader, follower, candidate := g.nodes[0], g.nodes[1], g.nodes[2]
	followerPreVotes := g.DropMessages(matchFrom(follower), simcluster.MatchName("MsgPreVote"))
	leader.Pause()
	g.waitUntil("the candidate has entered its term", 5*time.Second, func() bool { return candidate.GetStatus().Term > follower.GetStatus().Term })
	candidateMessages := g.DeferMessages(matchFrom(candidate))
	leader.Resume()
	g.RunFor(50 * time.Millisecond)
	// The scheduling delay adds seconds to the election timeouts.
	leader.Replica.SetHostLoad(leader.GetClock(), hotLoad)
	stopStarvation := g.startStarvation(leader, 200*time.Millisecond)
	g.RunFor(time.Second)
	stopStarvation()
	g.RunFor(200 * time.Millisecond)
	key := g.proposeKey(leader)
	g.waitUntil("the key is acknowledged", time.Second, func() bool { return g.acknowledged[key] })
	if follower.GetStatus().Leader != 0 || follower.GetStatus().Term >= candidate.GetStatus().Term {
		g.t.Fatalf("the follower has the status %+v, expected the first leader's term", follower.GetStatus())
	}
	followerPreVotes.Remove()
	candidateMessages.Release()
}

func TestLateCandidateCausesNoLongStall(t *testing.T) {
	// maxElectionTime allows one election timeout without the delay allowance, in simulated time.
	const maxElectionTime = 700 * time.Millisecond
	for _, isHandingOver := range []bool{false, true} {
		t.Run(fmt.Sprintf("isHandingOver=%t", isHandingOver), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			deposed := g.nodes[0]
			g.startLateCandidacy()
			g.waitUntil("the leader is deposed", maxElectionTime, func() bool { return deposed.GetStatus().Role != replica.RoleLeader })
			if isHandingOver {
				deposed.Replica.BeginHandOver()
			}
			g.waitUntil("a node leads", maxElectionTime, func() bool {
				return g.FindLeader(0) != nil && (!isHandingOver || deposed.Replica.IsHandedOver())
			})
			g.commitKeys(1)
		})
	}
}
