package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func TestKnownIssueAcceptedLossWaitsForAllShards(t *testing.T) {
	// The checker rejects a history with a loss, so the test does not use runOnce.
	f := &fixture{Scenario: simulator.NewScenario(newHandoverConfig(2)), t: t}
	f.AwaitReadiness()
	f.client = f.AddClient(0)
	counter := f.createCounter("counter/", 0, 0)
	f.RunFor(time.Second)
	outage := f.DropMessages(matchFromShard(1))
	var violation error
	// RunAcceptedLoss may heal all faults after its callback.
	f.RunAcceptedLoss(0, func() {
		f.RunFor(5 * time.Second)
		purchase := f.client.Commit(f.NewTransactionID(0), kv.Add(counter, 1))
		f.AwaitCalls(purchase)
		if purchase.Outcome.Status != kv.StatusCommitted {
			violation = fmt.Errorf("the transaction of shard 0 has the outcome %+v, expected a commit", purchase.Outcome)
		}
		outage.Remove()
	})
	f.AwaitReadiness()
	f.RunFor(time.Second)
	f.commitOperations(0, kv.Add(counter, 1))
	knownbug.ExpectFailure(t, "After an accepted loss, a shard waits for all other shards", violation)
}
