package session

import (
	"errors"
	"testing"
	"time"
)

// A client whose token is revoked keeps probing, and every dial is refused.
func TestShardThatDeniesIsNotUnreachable(t *testing.T) {
	h := newHarness(t, Config{})
	h.setShardUnresponsive(0, true)
	for range 30 {
		result := h.startCommit(0, Options{})
		h.advanceTime(200 * time.Millisecond)
		h.HandleDenial(0, "revoked")
		if !errors.Is(result.err, ErrDenied) {
			t.Fatalf("the result is %+v, expected %v", result, ErrDenied)
		}
	}
}
