package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: a retransmission that a probe postponed follows the answer to that probe.
//
// At some round trips the probes have the period of the sweeps, so that every sweep finds a probe open.
func TestRuleResendFollowsTheProbeThatPostponedIt(t *testing.T) {
	for pongDelay := time.Millisecond; pongDelay < 30*time.Millisecond; pongDelay += 4 * time.Millisecond {
		for startDelay := time.Duration(0); startDelay < 100*time.Millisecond; startDelay += 20 * time.Millisecond {
			t.Run(fmt.Sprintf("pong delay %v, start delay %v", pongDelay, startDelay), func(t *testing.T) {
				t.Parallel()
				runOnce(t, newConfig(2), func(f *fixture) {
					seat, wallet := f.createStock(1, 1), f.createWallet(0)
					f.RunFor(time.Second + startDelay)
					f.DelayMessages(pongDelay, simcluster.MatchName("shard-pong"))
					f.AddTrigger(func(*simcluster.Message) bool { return false }, simcluster.MatchName("acknowledge"))
					f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seat).startCommit(f.client), kv.StatusCommitted)
					f.waitUntil("the decision is acknowledged", func() bool { return simulator.GetEngineStatus(f.FindLeader(0)).DecisionCount == 0 })
				})
			})
		}
	}
}
