package connlimit

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

type testConnection struct {
	slot     *Slot
	isClosed bool
}

func (c *testConnection) Close() error {
	c.isClosed = true
	return nil
}

func addConnection(t *testing.T, limiter *Limiter, gracePeriod time.Duration) *testConnection {
	t.Helper()
	connection := &testConnection{}
	var err error
	if connection.slot, err = limiter.AcquireSlot(t.Context(), connection, gracePeriod); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Millisecond)
	return connection
}

func TestLongestIdleConnectionIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(4)
		protected, active := addConnection(t, limiter, time.Hour), addConnection(t, limiter, 0)
		oldest, newest := addConnection(t, limiter, 0), addConnection(t, limiter, 0)
		active.slot.RecordActivity()
		addConnection(t, limiter, 0)
		if protected.isClosed || active.isClosed || !oldest.isClosed || newest.isClosed {
			t.Errorf("closed: protected %t, active %t, oldest %t, newest %t; expected only the oldest",
				protected.isClosed, active.isClosed, oldest.isClosed, newest.isClosed)
		}
		if oldest.slot.Release() || !protected.slot.Release() {
			t.Error("Release returned true for an evicted slot, or false for a counted one")
		}
		if addConnection(t, limiter, 0); newest.isClosed {
			t.Error("a connection was evicted although a slot was free")
		}
	})
}

func TestAcquireSlotWaitsForTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := New(1), time.Now()
		first, canceled := addConnection(t, limiter, time.Minute), &testConnection{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := limiter.AcquireSlot(ctx, canceled, 0); !errors.Is(err, context.DeadlineExceeded) || !canceled.isClosed || first.isClosed {
			t.Errorf("error %v, new connection closed %t, first closed %t; expected a timeout that closes only the new one",
				err, canceled.isClosed, first.isClosed)
		}
		addConnection(t, limiter, 0)
		if elapsed := time.Since(startTime); !first.isClosed || elapsed < time.Minute {
			t.Errorf("first connection closed %t after %v, expected it closed after 1m", first.isClosed, elapsed)
		}
	})
}
