package driver

import (
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// openOverloadedPool returns a pool of one idle loop whose gate refuses timeouts below minTimeout for 1 s.
func openOverloadedPool(t *testing.T, minTimeout time.Duration) *Pool {
	t.Helper()
	cluster, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	pool, err := Open(cluster, Config{})
	if err != nil {
		t.Fatal(err)
	}
	loop := pool.GetLoop(0)
	for isWaiting := false; !isWaiting; time.Sleep(time.Millisecond) {
		loop.mutex.Lock()
		isWaiting = loop.isWaiting
		loop.mutex.Unlock()
	}
	loop.counters.Load().gates[0].storeOverload(session.Overload{ArrivalLimit: flow.ArrivalLimit{MinTimeout: minTimeout, MaxCount: 3}, FreeCount: 2, RetryDelay: time.Second})
	return pool
}

// A caller retries a refusal, so it would never receive ErrClosed if a closed loop still reported overload.
func TestClosedLoopReportsNoOverload(t *testing.T) {
	pool := openOverloadedPool(t, math.MaxInt64)
	if retryDelay := pool.GetLoop(0).CheckOverload(0, time.Minute); retryDelay != time.Second {
		t.Errorf("retry delay is %v before Close, expected 1s", retryDelay)
	}
	pool.Close()
	if retryDelay := pool.GetLoop(0).CheckOverload(0, time.Minute); retryDelay != 0 {
		t.Errorf("retry delay is %v after Close, expected 0", retryDelay)
	}
}

func TestGateClosesWhileItsLoopDoesNotRun(t *testing.T) {
	pool := openOverloadedPool(t, 0)
	defer pool.Close()
	acceptedCount := 0
	for loop := pool.GetLoop(0); acceptedCount < 100 && loop.CheckOverload(0, 0) == 0; acceptedCount++ {
		loop.CountCommit(0)
	}
	if acceptedCount != 5 {
		t.Errorf("%d commits were accepted, expected FreeCount + MaxCount = 5", acceptedCount)
	}
}

func TestGateAppliesTheDefaultTimeout(t *testing.T) {
	for minTimeout, expected := range map[time.Duration]time.Duration{session.DefaultTimeout: 0, session.DefaultTimeout + 1: time.Second} {
		pool := openOverloadedPool(t, minTimeout)
		if actual := pool.GetLoop(0).CheckOverload(0, 0); actual != expected {
			t.Errorf("retry delay is %v for minTimeout %v, expected %v", actual, minTimeout, expected)
		}
		pool.Close()
	}
}
