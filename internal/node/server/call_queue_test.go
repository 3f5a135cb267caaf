package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/batchconn"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// blockedCalls has unary calls that execute until their context ends.
type blockedCalls struct {
	*callMemory
	startedCount, refusedCount atomic.Int64
	lastErr                    atomic.Pointer[error]
}

func (b *blockedCalls) sendCalls(ctx context.Context, procedure string, callCount int) {
	handler := b.meterCalls(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, err := admitCall(request.Context(), connect.Spec{Procedure: procedure}, connect.Peer{}, request.Header)
		if err != nil || getMeteredCall(request.Context()).isRefused {
			b.refusedCount.Add(1)
			b.lastErr.Store(&err)
			return
		}
		b.startedCount.Add(1)
		<-request.Context().Done()
	}))
	ctx = attachConnection(ctx, &clientConnection{Conn: batchconn.New(nil)})
	for range callCount {
		go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, strings.NewReader("{}")))
	}
}

func (b *blockedCalls) expectCounts(t *testing.T, startedCount, refusedCount int64) {
	t.Helper()
	if synctest.Wait(); b.startedCount.Load() != startedCount || b.refusedCount.Load() != refusedCount {
		t.Errorf("%d calls started and %d refused, expected %d and %d", b.startedCount.Load(), b.refusedCount.Load(), startedCount, refusedCount)
	}
}

// newFixedRound returns a callQueue.waitForRound that takes roundDuration.
func newFixedRound(roundDuration time.Duration) func() time.Duration {
	return func() time.Duration {
		time.Sleep(roundDuration)
		return roundDuration
	}
}

func TestSchedulingDelayPacesCallsAndRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, roundDuration = 1000, session.DefaultTimeout * 3 / 10
		calls := &blockedCalls{callMemory: newCallMemory(1, nil)}
		calls.ordinaryQueue.waitForRound = newFixedRound(roundDuration)
		ctx, cancel := context.WithCancel(t.Context())
		calls.sendCalls(ctx, puckettv1connect.StoreServiceCommitProcedure, callCount)
		calls.expectCounts(t, unpacedCallCount, 0)
		calls.sendCalls(ctx, puckettv1connect.StoreServiceResolveOutcomeProcedure, 1)
		calls.expectCounts(t, unpacedCallCount+1, 0)
		time.Sleep(roundDuration)
		calls.expectCounts(t, unpacedCallCount+2, 0)
		time.Sleep(roundDuration) // Half of the timeout passes.
		calls.expectCounts(t, unpacedCallCount+2, minRefusalQuota)
		cancel()
		time.Sleep(roundDuration)
		calls.expectCounts(t, unpacedCallCount+2, callCount-unpacedCallCount-1)
		if queue := calls.ordinaryQueue; queue.executingCount != 0 || queue.isDispatching {
			t.Errorf("executingCount is %d and isDispatching is %t, expected 0 and false", queue.executingCount, queue.isDispatching)
		}
	})
}

func TestBlockedCallsExcludeNoneWithoutSchedulingDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 5000
		calls := &blockedCalls{callMemory: newCallMemory(1, nil)}
		calls.sendCalls(t.Context(), puckettv1connect.StoreServiceCommitProcedure, callCount)
		time.Sleep(200 * roundInterval)
		calls.expectCounts(t, callCount, 0)
	})
}

func TestRetryDelayOfCallsWithoutMemoryFollowsTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, roundDuration = unpacedCallCount + 1, 2 * maxRetryDelay
		calls := &blockedCalls{callMemory: newCallMemory(1, nil)}
		calls.ordinaryPool = newMemoryPool(callCount * callOverheadBytes)
		calls.ordinaryQueue.waitForRound = newFixedRound(roundDuration)
		calls.sendCalls(t.Context(), puckettv1connect.StoreServiceCommitProcedure, callCount)
		calls.expectCounts(t, unpacedCallCount, 0)
		// The backlog begins, lasts, and has ended.
		for _, expectedSeconds := range [][]string{{"1"}, {"3", "4", "5"}, {"1"}} {
			for range 2 { // The first call can take the memory of a refused one.
				calls.sendCalls(t.Context(), puckettv1connect.StoreServiceReadProcedure, 1)
				synctest.Wait()
			}
			refusal, _ := errors.AsType[*connect.Error](*calls.lastErr.Load())
			if actual := refusal.Meta().Get("Retry-After"); !slices.Contains(expectedSeconds, actual) {
				t.Errorf("Retry-After is %q, expected one of %q", actual, expectedSeconds)
			}
			time.Sleep(maxRetryDelay + time.Second)
		}
		time.Sleep(roundDuration) // The dispatcher exits.
	})
}

func TestListNodesSkipsTheQueuesAndMemoryOfCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := &blockedCalls{callMemory: newCallMemory(1, nil)}
		ctx, cancel := context.WithCancel(t.Context())
		calls.sendCalls(ctx, puckettv1connect.StoreServiceCommitProcedure, ordinaryPoolBytes/callOverheadBytes)
		calls.sendCalls(ctx, puckettv1connect.StoreServiceResolveOutcomeProcedure, outcomePoolBytes/callOverheadBytes)
		calls.expectCounts(t, 2*unpacedCallCount, 0)
		calls.sendCalls(ctx, puckettv1connect.StoreServiceListNodesProcedure, 1)
		calls.expectCounts(t, 2*unpacedCallCount+1, 0)
		cancel()
		time.Sleep(2 * roundInterval) // The dispatchers end.
	})
}

func TestSchedulingDelayPacesRefusalsOfCallsWithoutMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const admittedCount, excessCount, roundDuration = 2 * unpacedCallCount, 1000, 2 * maxRoundDuration
		calls := &blockedCalls{callMemory: newCallMemory(1, nil)}
		calls.ordinaryPool = newMemoryPool(admittedCount * callOverheadBytes)
		calls.ordinaryQueue.waitForRound = newFixedRound(roundDuration)
		ctx, cancel := context.WithCancel(t.Context())
		calls.sendCalls(ctx, puckettv1connect.StoreServiceCommitProcedure, admittedCount)
		calls.expectCounts(t, unpacedCallCount, 0)
		calls.sendCalls(ctx, puckettv1connect.StoreServiceCommitProcedure, excessCount)
		time.Sleep(roundDuration)
		synctest.Wait()
		var violation error
		if refusedCount := calls.refusedCount.Load(); refusedCount > minRefusalQuota {
			violation = fmt.Errorf("%d refusals in one round of %v, expected at most %d", refusedCount, roundDuration, minRefusalQuota)
		}
		knownbug.ExpectFailure(t, "Goodput falls above the memory limit of unary calls", violation)
		cancel()
		time.Sleep(2 * roundDuration) // The dispatcher exits.
	})
}
