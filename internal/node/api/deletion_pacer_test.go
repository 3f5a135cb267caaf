package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowDeletionSerializesOnlyItsOwnToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer deletionPacer
		beginCall := func(tokenName string, isExpectedToBegin bool) func() {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			finishCall, err := pacer.beginCall(ctx, tokenName)
			if (err == nil) != isExpectedToBegin {
				t.Fatalf("the call of token %s has the error %v, expected it to begin: %t", tokenName, err, isExpectedToBegin)
			}
			return finishCall
		}
		finishSlowCall := beginCall("bulk", true)
		beginCall("bulk", true)()
		time.Sleep(2 * slowDeletionTime)
		finishSlowCall()

		beginCall("bulk", true)()
		beginCall("bulk", true)
		beginCall("bulk", false)
		beginCall("interactive", true)
		beginCall("interactive", true)

		time.Sleep(pacingDuration)
		beginCall("bulk", true)
	})
}
