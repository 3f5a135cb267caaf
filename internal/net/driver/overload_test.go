package driver

import (
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// A caller retries a refusal, so a gate that stayed shut would keep it from ever receiving ErrClosed.
func TestClosedLoopReportsNoOverload(t *testing.T) {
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
	// This is the last state that a loop publishes if it is closed under sustained overload.
	loop.gates[0].retryDelay.Store(int64(time.Second))
	loop.gates[0].minTimeout.Store(math.MaxInt64)
	if retryDelay := loop.CheckOverload(0, time.Minute); retryDelay != time.Second {
		t.Errorf("retry delay is %v before Close, expected 1s", retryDelay)
	}
	pool.Close()
	if retryDelay := loop.CheckOverload(0, time.Minute); retryDelay != 0 {
		t.Errorf("retry delay is %v after Close, expected 0", retryDelay)
	}
}
