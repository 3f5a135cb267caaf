package scenarios

import (
	"math"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func TestHoldReturnsNothingToAReplacedCounter(t *testing.T) {
	for name, listChanges := range map[string]func(key string) []kv.Operation{
		"deletion and put":      func(key string) []kv.Operation { return []kv.Operation{kv.Delete(key), kv.SetCounter(key, 10)} },
		"deletion and addition": func(key string) []kv.Operation { return []kv.Operation{kv.Delete(key), kv.AddOrCreate(key, 10, 0, 99)} },
		"put":                   func(key string) []kv.Operation { return []kv.Operation{kv.PutCounter(key, 10, 0, math.MaxInt64)} },
		"put and bounds":        func(key string) []kv.Operation { return []kv.Operation{kv.SetCounter(key, 10), kv.SetMax(key, 99)} },
	} {
		t.Run(name, func(t *testing.T) {
			runHoldScenario(t, func(f *holdFixture) {
				key := f.keys[1]
				for _, change := range listChanges(key) {
					f.commitOperations(0, change)
				}
				f.extendHold(holdTimeout)
				// A hold on the new counter is reversed.
				f.commitOperations(0, kv.Add(key, -1), kv.Hold(holdTimeout/2))
				f.requireFailure(kv.Failure{Reason: kv.FailureCounterReplaced, Key: key}, kv.ReleaseHold(f.holdID))
				f.requireTimelyExpiry()
				f.requireCounter(key, 10)
				failed := f.requireState(kv.HoldExpired).FailedReversals
				f.requireTrue(len(failed) == 1 && failed[0].Reason == kv.FailureCounterReplaced, "failed reversals are %+v, expected counter_replaced", failed)
			})
		})
	}
}

func TestHoldReturnsItsUnitsToAnUpdatedCounter(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		key := f.keys[1]
		f.commitOperations(0, kv.SetMax(key, 99))
		f.requireStatus(f.client.Transact(f.NewTransactionID(0), simulator.Transaction{
			Rounds: [][]string{{key}}, Decide: func(rows []kv.Row) []kv.Operation {
				return []kv.Operation{kv.PutCounter(key, rows[0].Counter+5, 0, 99)}
			},
		}), kv.StatusCommitted)
		read := f.client.Read(key)
		f.waitUntil("the read is answered", func() bool { return len(read.Rows) > 0 })
		f.commitOperations(0, kv.CheckVersion(key, read.Rows[0].Version), kv.SetCounter(key, 10))
		f.FindLeader(2).Crash()
		f.requireTimelyExpiry()
		f.requireCounter(key, 12)
	})
}
