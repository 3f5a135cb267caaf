package scenarios

import (
	"testing"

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
		same, other := startRefund(100), startRefund(200)
		f.AwaitCalls(same, other)
		f.requireCounter(counter, 100)
		f.requireTrue(same.Err == nil && same.Outcome.IsDuplicate, "the same addition returned %+v with error %v, expected a duplicate", same.Outcome, same.Err)
		f.requireTrue(other.IsMismatch() && other.Outcome.Status == kv.StatusCommitted, "the other addition returned %+v with error %v, expected a mismatch", other.Outcome, other.Err)
	})
}

// The commit of a large value goes to the shard of that value, and a Transact begins at the shard of its read.
func TestRefusalSaysWhetherItsIDWasChecked(t *testing.T) {
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		put := kv.Put(f.NewKey("row/", 1), make([]byte, 20_000))
		transaction := simulator.Transaction{Rounds: [][]string{{put.Key}}, Fingerprint: "put", Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{put} }}
		starters := []func(*simulator.Client, string) *call{
			func(c *simulator.Client, transactionID string) *call { return c.Commit(transactionID, put) },
			func(c *simulator.Client, transactionID string) *call { return c.Transact(transactionID, transaction) },
		}
		committedIDs := []string{f.NewTransactionID(0), f.NewTransactionID(0)}
		for index, start := range starters {
			f.requireStatus(start(f.client, committedIDs[index]), kv.StatusCommitted)
		}
		f.IsolateNodes(getAddresses(f.GetGroup(1)...)...)
		client := f.AddClient(0)
		for index, start := range starters {
			repeated, reused := start(client, committedIDs[index]), start(client, committedIDs[1-index])
			f.requireStatus(repeated, kv.StatusCommitted)
			f.AwaitCalls(reused)
			f.requireTrue(repeated.Err == nil && reused.IsMismatch(), "call %d has the errors %v and %v, expected none and a mismatch", index, repeated.Err, reused.Err)
			checked, unchecked := f.requireStatus(start(client, f.NewTransactionID(0)), kv.StatusRefused), f.requireStatus(start(client, f.NewTransactionID(1)), kv.StatusRefused)
			f.requireTrue(checked.IsIDChecked && !unchecked.IsIDChecked, "call %d returned %+v and %+v, expected IsIDChecked only in the first", index, checked, unchecked)
		}
	})
}

// Without a fingerprint, only the operations show whether a call is a retry, and a refused read leaves them unknown.
func TestRetryWhoseReadIsRefusedIsNoMismatch(t *testing.T) {
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		counter, transactionID := f.createCounter("counter/", 1, 0), f.NewTransactionID(0)
		transaction := simulator.Transaction{Rounds: [][]string{{counter}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(counter, 1)} }}
		f.requireStatus(f.client.Transact(transactionID, transaction), kv.StatusCommitted)
		f.IsolateNodes(getAddresses(f.GetGroup(1)...)...)
		client := f.AddClient(0)
		retry := client.Transact(transactionID, transaction)
		f.AwaitCalls(retry)
		f.requireTrue(retry.Err == nil && retry.Outcome.Status == kv.StatusUnknown, "the retry returned %+v with error %v, expected unknown", retry.Outcome, retry.Err)
		f.HealFaults()
		f.AwaitReadiness()
		f.requireStatus(f.AddClient(0).Transact(transactionID, transaction), kv.StatusCommitted)
		f.requireCounter(counter, 1)
	})
}
