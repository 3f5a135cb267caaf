package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/kv"
)

func TestEvictedIDIsNotRefusedWithinItsRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const generationSize, unusedID = 2, 100
		ids := newUnknownIDSet(generationSize)
		requireStatus := func(idHash uint64, expected kv.Status) {
			t.Helper()
			if actual := ids.recordOutcome(idHash, kv.Outcome{Status: kv.StatusRefused}).Status; actual != expected {
				t.Fatalf("the refusal of ID %d is reported as %v, expected %v", idHash, actual, expected)
			}
		}
		for idHash := range uint64(2*generationSize + 1) {
			requireStatus(unusedID, kv.StatusRefused)
			ids.recordOutcome(idHash, kv.Outcome{Status: kv.StatusUnknown})
		}
		time.Sleep(unknownIDRetention - time.Second)
		requireStatus(0, kv.StatusUnknown)
		requireStatus(unusedID, kv.StatusUnknown)
		time.Sleep(time.Second)
		requireStatus(0, kv.StatusRefused)
		requireStatus(unusedID, kv.StatusRefused)
		requireStatus(generationSize, kv.StatusUnknown)
	})
}

func TestOnlyTheCallsOwnExpiredIDClearsUnknown(t *testing.T) {
	for err, expected := range map[error]kv.Status{ErrIDExpired: 0, &exchange.HoldIDExpiredError{HoldID: "cart"}: kv.StatusUnknown} {
		outcome, err := session.GetFailedOutcome(err, true)
		if actual := revealExpiry(outcome, err, true).Status; actual != expected {
			t.Errorf("the retry with the error %q has the status %v, expected %v", err, actual, expected)
		}
	}
}
