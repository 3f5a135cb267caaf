package runner

import (
	"context"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

func answerUnknown(_ client.CallOptions, done func(kv.Outcome, error)) {
	done(kv.Outcome{Status: kv.StatusUnknown}, nil)
}

func TestWaitInTheResolutionQueueIsMeasured(t *testing.T) {
	const idCount, callDuration = 2 * maxResolvingCount, checker.MaxResolveAfterHeal * 6 / 10
	w, recorded := newTestWorker(t, idCount, answerUnknown), history.New(history.Config{})
	w.recorder = recorded.NewRecorder()
	var callbacks []func(kv.Outcome, error)
	w.resolveOutcome = func(_ client.CallOptions, _ string, done func(kv.Outcome, error)) {
		callbacks = append(callbacks, done)
	}
	for w.liveCount < idCount {
		if _, err := w.submitArrivals(0); err != nil {
			t.Fatal(err)
		}
	}
	for ; w.liveCount > 0; callbacks = nil {
		if err := w.processCompletions(); err != nil {
			t.Fatal(err)
		}
		w.submitDelayedCalls(w.clock.getElapsed())
		w.clock.origin = w.clock.origin.Add(-callDuration)
		for _, done := range callbacks {
			done(kv.Outcome{Status: kv.StatusAborted}, nil)
		}
	}
	if property := checker.Check(recorded, checker.Options{}).Properties[checker.PropertyResolution]; property.ViolationCount < maxResolvingCount/2 {
		t.Errorf("the property is %+v, expected violations for the IDs that were resolved after %v", property, 2*callDuration)
	}
}

func TestUnresolvableIDsDoNotBlockOthers(t *testing.T) {
	const idCount = 2 * maxResolvingCount
	w := newTestWorker(t, idCount, answerUnknown)
	isQueried := map[string]bool{}
	w.resolveOutcome = func(_ client.CallOptions, transactionID string, done func(kv.Outcome, error)) {
		if isQueried[transactionID] = true; len(isQueried) < idCount {
			done(kv.Outcome{Status: kv.StatusUnknown}, nil)
		} else {
			done(kv.Outcome{Status: kv.StatusAborted}, nil)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := w.runLoop(ctx); err != nil {
		t.Errorf("%d of %d IDs were queried: %v", len(isQueried), idCount, err)
	}
}

func TestSilentShardLeavesResolutionsToOthers(t *testing.T) {
	queue := resolutionQueue{shards: make([]shardResolutions, 2)}
	for range maxResolvingCount + 1 {
		queue.addCall(&call{})
		queue.takeCall()
	}
	other := &call{idShard: 1}
	if queue.addCall(other); queue.takeCall() != other || queue.takeCall() != nil {
		t.Errorf("%d calls are active and %d wait, expected that only one of shard 0 waits", queue.activeCount, queue.waitingCount)
	}
}
