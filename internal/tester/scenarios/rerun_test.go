package scenarios

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: a Transact is a duplicate only of one with the same fingerprint, under every leader.
func TestRuleReusedIDIsNotARerun(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		transactionID, firstKey, otherKey := f.NewTransactionID(0), f.NewKey("row/", 1), f.NewKey("row/", 1)
		rewriteRow := func(key string) *simulator.Call {
			return f.client.Transact(transactionID, simulator.Transaction{
				Rounds: [][]string{{key}}, Fingerprint: key,
				Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Put(key, nil)} },
			})
		}
		f.requireStatus(rewriteRow(firstKey), kv.StatusCommitted)
		f.crashLeader(0)
		rerun := rewriteRow(firstKey)
		f.requireStatus(rerun, kv.StatusCommitted)
		f.requireTrue(rerun.Err == nil && rerun.Outcome.IsRerun, "the rerun returned %+v with error %v, expected IsRerun", rerun.Outcome, rerun.Err)
		reuse := rewriteRow(otherKey)
		f.AwaitCalls(reuse)
		f.requireTrue(reuse.IsMismatch(), "the call with another key returned %+v with error %v, expected a mismatch", reuse.Outcome, reuse.Err)
	})
}

// Rule: equal reads and operations do not make the call of another fingerprint a duplicate.
func TestOtherFingerprintIsAMismatchDespiteAnEqualRequest(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		transactionID, ticket, wallet := f.NewTransactionID(0), f.NewKey("row/", 1), f.createCounter("counter/", 1, 0)
		refundTicket := func(fingerprint string) *simulator.Call {
			return f.client.Transact(transactionID, simulator.Transaction{
				Rounds: [][]string{{ticket}}, Fingerprint: fingerprint,
				Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(wallet, 100)} },
			})
		}
		f.requireStatus(refundTicket("first"), kv.StatusCommitted)
		f.requireStatus(refundTicket("first"), kv.StatusCommitted)
		other := refundTicket("other")
		f.AwaitCalls(other)
		f.requireTrue(other.IsMismatch(), "the call with another fingerprint returned %+v with error %v, expected a mismatch", other.Outcome, other.Err)
		f.requireCounter(wallet, 100)
	})
}
