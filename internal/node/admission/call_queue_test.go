package admission

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/batchconn"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

// blockedCalls has unary calls that execute until their context ends.
type blockedCalls struct {
	*Controller
	bodyBytes                  int
	isHTTP2                    bool
	startedCount, refusedCount atomic.Int64
	lastRetryDelay             atomic.Int64
}

func newBlockedCalls() *blockedCalls { return &blockedCalls{Controller: NewController(1, nil)} }

// newRequest returns a request that has its own connection.
func newRequest(ctx context.Context, body io.Reader) *http.Request {
	return httptest.NewRequestWithContext(httpserver.AttachConnection(ctx, &httpserver.Connection{Conn: batchconn.New(nil)}), http.MethodPost, "/", body)
}

func getDefaultMaxWait() time.Duration { return session.DefaultTimeout / 2 }

func (b *blockedCalls) sendCalls(ctx context.Context, class Class, callCount int) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if refusal, isRefused := errors.AsType[*session.RefusedError](GetCall(request.Context()).ReceiveRequest(getDefaultMaxWait)); isRefused {
			b.refusedCount.Add(1)
			b.lastRetryDelay.Store(int64(refusal.RetryAfter))
			return
		}
		b.startedCount.Add(1)
		<-request.Context().Done()
	})
	for range callCount {
		request := newRequest(ctx, strings.NewReader(strings.Repeat(" ", b.bodyBytes)))
		if b.isHTTP2 {
			request.ProtoMajor = 2
		}
		go b.Admit(class, httptest.NewRecorder(), request, handler)
	}
}

// fillClass leaves memory for callCount calls of class.
func (b *blockedCalls) fillClass(class Class, callCount int64) {
	b.memory.reserveBytes(&Call{}, class, MaxClassBytes-callCount*CallOverheadBytes)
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
		calls := newBlockedCalls()
		calls.queue.waitForRound = newFixedRound(roundDuration)
		ctx, cancel := context.WithCancel(t.Context())
		calls.sendCalls(ctx, ClassCall, callCount)
		calls.expectCounts(t, unpacedCallCount, 0)
		calls.sendCalls(ctx, ClassOutcome, 1)
		calls.expectCounts(t, unpacedCallCount+1, 0)
		time.Sleep(roundDuration)
		calls.expectCounts(t, unpacedCallCount+2, 0)
		time.Sleep(roundDuration) // Half of the timeout passes.
		calls.expectCounts(t, unpacedCallCount+2, minRefusalQuota)
		time.Sleep(roundDuration / 2) // Three quarters of the timeout pass.
		calls.expectCounts(t, unpacedCallCount+2, minRefusalQuota)
		cancel()
		time.Sleep(roundDuration)
		calls.expectCounts(t, unpacedCallCount+2, callCount-unpacedCallCount-1)
		if executingCount := calls.queue.classes[ClassCall].executingCount; executingCount != 0 || calls.queue.isDispatching || calls.memory.usedBytes != 0 {
			t.Errorf("executingCount is %d, isDispatching %t and usedBytes %d, expected 0, false and 0", executingCount, calls.queue.isDispatching, calls.memory.usedBytes)
		}
	})
}

func TestRefusalOfAGRPCCallPrecedesItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excessCount = 1000
		calls := newBlockedCalls()
		calls.isHTTP2, calls.queue.waitForRound = true, newFixedRound(session.DefaultTimeout)
		calls.sendCalls(t.Context(), ClassCall, unpacedCallCount+excessCount)
		time.Sleep(session.DefaultTimeout * 3 / 4)
		calls.expectCounts(t, unpacedCallCount, excessCount)
		time.Sleep(session.DefaultTimeout) // The dispatcher exits.
	})
}

func TestBlockedCallsExcludeNoneWithoutSchedulingDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 5000
		calls := newBlockedCalls()
		calls.sendCalls(t.Context(), ClassCall, callCount)
		time.Sleep(200 * roundInterval)
		calls.expectCounts(t, callCount, 0)
	})
}

func TestRetryDelaysOfCallsWithoutMemoryFollowTheRateOfStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitingCount, roundDuration = 100, 100 * time.Millisecond
		calls := newBlockedCalls()
		calls.queue.waitForRound = newFixedRound(roundDuration)
		calls.fillClass(ClassCall, unpacedCallCount+waitingCount)
		calls.sendCalls(t.Context(), ClassCall, unpacedCallCount+waitingCount)
		time.Sleep(20*roundDuration + time.Millisecond) // One call starts in each round.
		calls.fillClass(ClassRefusal, 0)
		expectRetryDelay := func(callCount int, lowest, highest time.Duration) {
			t.Helper()
			for range callCount {
				calls.sendCalls(t.Context(), ClassCall, 1)
				synctest.Wait()
			}
			if actual := time.Duration(calls.lastRetryDelay.Load()); actual < lowest || actual > highest {
				t.Errorf("RetryAfter is %v after %d further refusals, expected %v to %v", actual, callCount, lowest, highest)
			}
		}
		expectRetryDelay(100, 90*roundDuration, 100*roundDuration)
		expectRetryDelay(1000, maxRetryDelay/2, maxRetryDelay)
		time.Sleep(2 * session.DefaultTimeout) // The backlog ends.
		_, availableBytes := calls.memory.getUsage(ClassCall)
		calls.memory.reserveBytes(&Call{}, ClassCall, availableBytes)
		expectRetryDelay(1, session.ErrOverloaded.RetryAfter, session.ErrOverloaded.RetryAfter)
	})
}

func TestHandshakeSkipsTheQueuesAndMemoryOfOtherClasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := newBlockedCalls()
		ctx, cancel := context.WithCancel(t.Context())
		for _, class := range []Class{ClassCall, ClassOutcome} {
			_, availableBytes := calls.memory.getUsage(class)
			calls.sendCalls(ctx, class, int(availableBytes/CallOverheadBytes))
			synctest.Wait()
		}
		calls.expectCounts(t, 2*unpacedCallCount, 0)
		calls.sendCalls(ctx, ClassHandshake, 1)
		calls.expectCounts(t, 2*unpacedCallCount+1, 0)
		cancel()
		time.Sleep(2 * roundInterval) // The dispatcher exits.
	})
}

func TestSchedulingDelayPacesRefusalsOfCallsWithoutMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const admittedCount, excessCount, roundDuration = 2 * unpacedCallCount, 1000, 2 * maxRoundDuration
		calls := newBlockedCalls()
		calls.fillClass(ClassCall, admittedCount)
		calls.queue.waitForRound = newFixedRound(roundDuration)
		ctx, cancel := context.WithCancel(t.Context())
		calls.sendCalls(ctx, ClassCall, admittedCount)
		calls.expectCounts(t, unpacedCallCount, 0)
		calls.sendCalls(ctx, ClassCall, excessCount)
		time.Sleep(roundDuration)
		calls.expectCounts(t, unpacedCallCount+1, minRefusalQuota)
		time.Sleep(getDefaultMaxWait())
		if synctest.Wait(); calls.refusedCount.Load() < excessCount {
			t.Errorf("%d refusals after half of the timeout, expected at least %d", calls.refusedCount.Load(), excessCount)
		}
		cancel()
		time.Sleep(2 * roundDuration) // The dispatcher exits.
	})
}

func TestSchedulingDelayPacesBatchesByTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const weight, roundDuration = unpacedCallCount / 2, 2 * maxRoundDuration
		calls := newBlockedCalls()
		calls.bodyBytes, calls.queue.waitForRound = weight*SmallMessageBytes-1, newFixedRound(roundDuration)
		ctx, cancel := context.WithCancel(t.Context())
		calls.sendCalls(ctx, ClassCommitBatch, 10)
		calls.expectCounts(t, 2, 0)
		time.Sleep(weight * roundDuration)
		calls.expectCounts(t, 3, 0)
		time.Sleep(roundDuration)
		calls.expectCounts(t, 4, 0)
		cancel()
		time.Sleep(2 * roundDuration) // The dispatcher exits.
	})
}

func TestOnlySchedulingDelayPacesAStreamWithRefusals(t *testing.T) {
	const turnCount, slowRound = 20, 2 * maxRoundDuration
	measureTurns := func(roundDuration time.Duration, refusedCount int) (duration time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			call, startTime := &Call{controller: NewController(1, nil), class: ClassStream}, time.Now()
			call.controller.queue.waitForRound = newFixedRound(roundDuration)
			for range turnCount {
				call.RecordRefusals(refusedCount)
				call.PaceRefusals(t.Context())
			}
			duration = time.Since(startTime)
		})
		return duration
	}
	if actual := measureTurns(slowRound, minPacedRefusalCount/turnCount); actual != 0 {
		t.Errorf("a stream with few refusals waits for %v, expected 0", actual)
	}
	if actual := measureTurns(roundInterval, minPacedRefusalCount); actual > 10*turnCount*roundInterval {
		t.Errorf("without a scheduling delay a stream waits for %v, expected at most %v", actual, 10*turnCount*roundInterval)
	}
	expected := (turnCount - 1) * minPacedRefusalCount / refusedItemsPerCall / minRefusalQuota * slowRound
	if actual := measureTurns(slowRound, minPacedRefusalCount); actual < expected {
		t.Errorf("with a scheduling delay a stream waits for %v, expected at least %v", actual, expected)
	}
}

func TestNewestCallStartsFirstOnlyBehindAStaleOne(t *testing.T) {
	for roundDuration, expectedIndex := range map[time.Duration]int{400 * time.Millisecond: 0, 600 * time.Millisecond: 2} {
		synctest.Test(t, func(t *testing.T) {
			queue, started := &callQueue{waitForRound: newFixedRound(roundDuration)}, make(chan int, 3)
			queue.beginCall(t.Context(), ClassCall, unpacedCallCount, false, 0)
			for index := range cap(started) {
				go func() {
					if queue.beginCall(t.Context(), ClassCall, 1, false, time.Second) {
						started <- index
					}
				}()
				synctest.Wait()
			}
			if actual := <-started; actual != expectedIndex {
				t.Errorf("call %d starts first after %v of 1 s, expected call %d", actual, roundDuration, expectedIndex)
			}
			time.Sleep(2 * time.Second) // The dispatcher exits.
		})
	}
}
