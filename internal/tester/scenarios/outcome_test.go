package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/kv"
)

func TestOutcomeLookupWaitsForTheDecisionOfAnotherCoordinator(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		// The shard of a large value coordinates, like that of a hot key.
		transactionID, decisions := f.NewTransactionID(0), f.DropMessages(matchDecisions)
		f.requireStatus(f.client.Commit(transactionID, kv.Put(f.NewKey("large/", 1), make([]byte, flow.BulkBytes))), kv.StatusCommitted)

		f.client.Timeout = time.Second
		lookup := f.client.GetOutcome(transactionID)
		f.AwaitCalls(lookup)
		_, isRefused := errors.AsType[*session.RefusedError](lookup.Err)
		f.requireTrue(isRefused, "the lookup ended with %+v and error %v, expected a *RefusedError", lookup.Outcome, lookup.Err)

		f.client.Timeout = waitTimeout
		lookup = f.client.GetOutcome(transactionID)
		f.RunFor(100 * time.Millisecond)
		decisions.Remove()
		f.requireStatus(lookup, kv.StatusCommitted)
	})
}
