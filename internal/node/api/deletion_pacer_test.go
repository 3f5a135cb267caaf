package api

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/kv"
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
			return func() { finishCall(nil) }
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

func TestLongRoundTripDoesNotSerializeDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 3 * slowDeletionTime
		var pacer deletionPacer
		// measureCalls returns the duration of 2 concurrent calls that each take latency and end with callErr.
		measureCalls := func(latency time.Duration, callErr error) time.Duration {
			startTime := time.Now()
			var calls sync.WaitGroup
			for range 2 {
				calls.Go(func() {
					finishCall, err := pacer.beginCall(t.Context(), "application")
					if err != nil {
						t.Error(err)
						return
					}
					time.Sleep(latency)
					finishCall(callErr)
				})
			}
			calls.Wait()
			return time.Since(startTime)
		}
		expectDuration := func(condition string, expected time.Duration) {
			t.Helper()
			if actual := measureCalls(roundTrip, nil); actual != expected {
				t.Fatalf("%s, 2 calls take %v, expected %v", condition, actual, expected)
			}
		}
		measureCalls(roundTrip, nil)
		expectDuration("at a constant round trip", roundTrip)

		measureCalls(0, kv.ErrInvalid)
		measureCalls(roundTrip, nil)
		expectDuration("after calls that failed without a round trip", roundTrip)

		measureCalls(3*roundTrip, nil)
		expectDuration("after calls that a leader refused repeatedly", 2*roundTrip)

		measureCalls(time.Millisecond, nil)
		for endTime := time.Now().Add(minLatencyLifetime + pacingDuration); time.Now().Before(endTime); {
			measureCalls(roundTrip, nil)
		}
		expectDuration("after the round trip has increased", roundTrip)
	})
}
