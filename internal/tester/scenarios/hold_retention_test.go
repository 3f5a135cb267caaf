package scenarios

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func TestDeletedHoldIsReportedAsAnExpiredID(t *testing.T) {
	c := newConfig(3)
	c.Transaction.OutcomeRetention = testRetention
	runScenario(t, c, func(f *fixture) {
		holdID := f.NewUUIDv7(0)
		f.requireStatus(f.client.Commit(holdID, kv.Add(f.createCounter("seats/", 0, 5), -2), kv.Hold(time.Hour)), kv.StatusCommitted)
		f.commitOperations(0, kv.ConfirmHold(holdID))
		f.RunFor(testRetention / 2)
		f.waitUntil("the end row is deleted", func() bool { return !f.hasStoredKey(keyspace.EndedHoldPrefix + holdID) })
		for coordinator := range keyspace.ShardID(3) {
			for _, operation := range []kv.Operation{kv.ConfirmHold(holdID), kv.ReleaseHold(holdID), kv.ExtendHold(holdID, time.Hour)} {
				end := f.client.Commit(f.NewTransactionID(coordinator), operation)
				f.AwaitCalls(end)
				f.requireTrue(errors.Is(end.Err, session.ErrIDExpired) && strings.Contains(end.Err.Error(), holdID),
					"%v ended with %+v and error %v, expected ErrIDExpired with the hold's ID", operation.Kind, end.Outcome, end.Err)
			}
		}
		failure := f.requireStatus(f.client.Commit("end", kv.ConfirmHold(f.NewUUIDv7(1))), kv.StatusRejected).Failure
		f.requireTrue(failure.Reason == kv.FailureHoldNotFound, "the failure of an unused recent ID is %+v, expected hold_not_found", failure)
	})
}

func TestRetentionOfAnExpiredHoldRunsFromItsExpiry(t *testing.T) {
	base := newRetentionFixture(t, simcluster.Config{})
	f, key := &holdFixture{fixture: base, holdID: base.NewUUIDv7(0)}, base.createCounter("seats/", 0, 5)
	f.requireStatus(f.client.Commit(f.holdID, kv.Add(key, -2), kv.Hold(holdTimeout)), kv.StatusCommitted)
	f.deadline = f.GetTime() + holdTimeout
	f.commitOperations(0, kv.Delete(key))
	f.RunFor(f.deadline + testRetention*3/4 - f.GetTime())
	failed := f.requireState(kv.HoldExpired).FailedReversals
	f.requireTrue(len(failed) == 1, "failed reversals are %+v, expected one", failed)
	f.requireFailure(kv.Failure{Reason: kv.FailureHoldExpired, Key: f.holdID}, kv.ConfirmHold(f.holdID))
	f.waitUntil("the end row is deleted", func() bool { return !f.hasStoredKey(keyspace.EndedHoldPrefix + f.holdID) })
}
