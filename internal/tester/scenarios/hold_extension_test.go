package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

// extendHold commits an extension that shard 1 coordinates.
func (f *holdFixture) extendHold(timeout time.Duration) {
	f.t.Helper()
	f.deadline = f.GetTime() + timeout
	f.commitOperations(1, kv.ExtendHold(f.holdID, timeout))
}

func TestExtensionMovesTheExpiryOfAHold(t *testing.T) {
	for _, timeout := range []time.Duration{holdTimeout / 6, 2 * holdTimeout} {
		runHoldScenario(t, func(f *holdFixture) {
			f.extendHold(timeout)
			f.requireTimelyExpiry()
			f.requireFailure(kv.Failure{Reason: kv.FailureHoldExpired, OperationIndex: 1, Key: f.holdID}, kv.Put("cart", nil), kv.ExtendHold(f.holdID, timeout))
			f.requireFailure(kv.Failure{Reason: kv.FailureHoldNotFound, Key: "absent"}, kv.ExtendHold("absent", timeout))
		})
	}
}

func TestExtendedHoldIsConfirmedUnderItsID(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		f.extendHold(time.Hour)
		f.FindLeader(0).Crash()
		f.RunFor(holdTimeout + 2*maxExpiryDelay)
		f.commitOperations(2, kv.ConfirmHold(f.holdID))
		f.requireFailure(kv.Failure{Reason: kv.FailureHoldConfirmed, Key: f.holdID}, kv.ExtendHold(f.holdID, time.Hour))
	})
}

// The client has heard of the extension, which the hold's shard has only prepared when the first timeout ends.
func TestPreparedExtensionOfHoldExcludesExpiry(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		runHoldScenario(t, func(f *holdFixture) {
			firstDeadline, decisions := f.requireState(kv.HoldActive).Deadline, f.DeferMessages(matchDecisions)
			f.extendHold(4 * holdTimeout)
			if hasFailover {
				f.FindLeader(0).Crash()
			}
			f.RunFor(holdTimeout + maxExpiryDelay)
			lookup := f.AddClient(0).GetOutcome(f.holdID)
			f.ScheduleAction(100*time.Millisecond, decisions.Release)
			hold := f.requireStatus(lookup, kv.StatusCommitted).Hold
			f.requireTrue(hold.Deadline.Sub(firstDeadline) >= 3*holdTimeout, "hold is %+v, expected the deadline of the extension", hold)
			if f.RunFor(maxExpiryDelay); hasFailover {
				f.requireTimelyExpiry()
			} else {
				f.requireState(kv.HoldActive)
			}
		})
	}
}
