package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
)

func (b *blockedCalls) isRefusedEarly(class Class) bool {
	if !b.MayRefuseEarly(class) {
		return false
	}
	retryDelay, _ := b.RefuseEarly(class, session.DefaultTimeout)
	return retryDelay > 0
}

func TestOnlyAQueueThatCannotBeServedInTimeRefusesEarly(t *testing.T) {
	// The queue starts 50 calls each second.
	for waitingCount, expectsRefusal := range map[int]bool{200: false, 2000: true} {
		synctest.Test(t, func(t *testing.T) {
			calls := newBlockedCalls()
			calls.isHTTP2, calls.queue.waitForRound = true, newFixedRound(2*maxRoundDuration)
			ctx, cancel := context.WithCancel(t.Context())
			calls.sendCalls(ctx, ClassCall, unpacedCallCount+waitingCount)
			if synctest.Wait(); calls.isRefusedEarly(ClassCall) {
				t.Errorf("a burst of %d calls causes a refusal at once", waitingCount)
			}
			time.Sleep(session.DefaultTimeout / 5)
			if actual := calls.isRefusedEarly(ClassCall); actual != expectsRefusal || calls.isRefusedEarly(ClassOutcome) {
				t.Errorf("with %d waiting calls the refusal is %t, expected %t and none in another class", waitingCount, actual, expectsRefusal)
			}
			cancel()
			if time.Sleep(2 * maxRoundDuration); calls.isRefusedEarly(ClassCall) {
				t.Error("an empty queue refuses a call")
			}
			time.Sleep(2 * maxRoundDuration) // The dispatcher exits.
		})
	}
}

func TestFullClassRefusesEarlyAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := newBlockedCalls()
		calls.fillClass(ClassCall, 0)
		time.Sleep(refusalBurstTime)
		calls.sendCalls(t.Context(), ClassCall, 1)
		time.Sleep(2 * roundInterval)
		expectSendDelay := func(callCount int, timeout, expected time.Duration) {
			t.Helper()
			var retryDelay, sendDelay time.Duration
			for range callCount {
				retryDelay, sendDelay = calls.RefuseEarly(ClassCall, timeout)
			}
			if retryDelay == 0 || sendDelay != expected {
				t.Errorf("after %d further calls retryDelay is %v and sendDelay %v, expected a refusal after %v", callCount, retryDelay, sendDelay, expected)
			}
		}
		expectSendDelay(int(minRefusalRate*refusalBurstTime/time.Second), time.Minute, 0)
		expectSendDelay(minRefusalRate, time.Minute, time.Second)
		expectSendDelay(10*minRefusalRate, time.Minute, maxRefusalDelay)
		expectSendDelay(1, time.Second, time.Second/refusalDelayDivisor)
		if time.Sleep(evictionInterval); calls.isRefusedEarly(ClassCall) {
			t.Errorf("a call is refused early after %v, expected it to search for stalled calls", evictionInterval)
		}
	})
}
