package node

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// The only P is busy, so a goroutine would wake only when the runtime preempts it, every 10 ms or more.
func TestSleepsAreMeasuredWithoutTheGoScheduler(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func() {
		for !isDone.Load() {
			runtime.KeepAlive(&isDone)
		}
	}()
	var sleeps [probeSleepCount]time.Duration
	for index := range sleeps {
		sleeps[index] = time.Millisecond
	}
	shortest := time.Hour
	for range 5 {
		shortest = min(shortest, time.Millisecond+slices.Min(measureSleeps(sleeps, time.Hour)))
	}
	if shortest < time.Millisecond || shortest >= 10*time.Millisecond {
		t.Errorf("the shortest sleep took %v, expected 1ms to 10ms", shortest)
	}
}

func TestSleepsEndAtFirstDelayAboveMaxDelay(t *testing.T) {
	for maxDelay, expected := range map[time.Duration]int{-1: 1, time.Hour: probeSleepCount} {
		if delays := measureSleeps([probeSleepCount]time.Duration{}, maxDelay); len(delays) != expected {
			t.Errorf("%d sleeps with maxDelay %v, expected %d", len(delays), maxDelay, expected)
		}
	}
}
