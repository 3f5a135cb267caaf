package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func runForwardingScenario(t *testing.T, script func(f *intentFixture)) {
	c := newConfig(3)
	c.Cluster.Options.ForwardsVotes = true
	runIntentScenario(t, c, func(f *intentFixture) {
		// No entry is in flight when the script begins.
		f.RunFor(time.Second)
		script(f)
	})
}

// The participant's leader never learns that its prepare has committed, and then loses its disk.
func TestForwardedVoteSurvivesTheLossOfItsLeader(t *testing.T) {
	runForwardingScenario(t, func(f *intentFixture) {
		participant := f.FindLeader(1)
		f.DropMessages(simcluster.MatchName("MsgAppResp"), simcluster.MatchTo(participant.Address))
		f.DropMessages(simcluster.MatchName("vote"), simcluster.MatchFrom(participant.Address))
		f.requireStatus(f.startDebit(f.client), kv.StatusCommitted)
		participant.WipeDisk()
		f.HealFaults()
		f.AwaitReadiness()
		f.requireCounters(f.client.Read(f.keys...), 4, 4, 4)
	})
}

func TestSecondCopyOfForwardedVoteCausesNoMessage(t *testing.T) {
	runForwardingScenario(t, func(f *intentFixture) {
		for _, participant := range []*simcluster.Node{f.FindLeader(1), f.FindLeader(2)} {
			f.DelayMessages(10*time.Millisecond, simcluster.MatchName("MsgAppResp"), simcluster.MatchTo(participant.Address))
		}
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		f.requireStatus(f.startDebit(f.client), kv.StatusCommitted)
		f.RunFor(200 * time.Millisecond)
		f.requireTrue(len(votes.Messages) == 2, "the leaders sent %d votes, expected 2", len(votes.Messages))
		replies := f.ObserveMessages(simcluster.MatchName("decision", "abort"))
		votes.Release()
		f.RunFor(50 * time.Millisecond)
		f.requireTrue(len(replies.Messages) == 0, "the second copies caused %d messages, expected none", len(replies.Messages))
	})
}
