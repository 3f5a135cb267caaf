package scenarios

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func TestAnotherTransactionWithTheSameFirstKeysIsAMismatch(t *testing.T) {
	runOnce(t, newDefaultConfig(1), func(f *fixture) {
		counter, transactionID := f.createCounter("counter/", 0, 0), f.NewTransactionID(0)
		startRefund := func(amount int64) *call {
			return f.client.Transact(transactionID, simulator.Transaction{
				Rounds: [][]string{{counter}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(counter, amount)} },
			})
		}
		f.requireStatus(startRefund(100), kv.StatusCommitted)
		other := startRefund(200)
		f.AwaitCalls(other)
		f.requireCounter(counter, 100)
		var violation error
		if other.Err == nil && other.Outcome.Status == kv.StatusCommitted {
			violation = errors.New("the addition of 200 is reported as committed, and was not applied")
		}
		knownbug.ExpectFailure(t, "Without a fingerprint, a reused ID can pass for a retry", violation)
	})
}

func TestNewCallWithACommittedIDIsNotRefused(t *testing.T) {
	runOnce(t, newDefaultConfig(1), func(f *fixture) {
		addition, transactionID := kv.Add(f.createCounter("counter/", 0, 0), 1), f.NewTransactionID(0)
		f.requireStatus(f.client.Commit(transactionID, addition), kv.StatusCommitted)
		f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
		client := f.AddClient(0)
		f.AwaitCalls(client.Read(addition.Key))
		var violation error
		if f.requireStatus(client.Commit(transactionID, addition), kv.StatusRefused, kv.StatusUnknown).Status == kv.StatusRefused {
			violation = errors.New("the repeat of a committed request is refused")
		}
		knownbug.ExpectFailure(t, "A new call can be refused although its ID has committed", violation)
	})
}
