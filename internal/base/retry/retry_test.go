package retry

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunUntilSuccess(t *testing.T) {
	errTransient := errors.New("transient")
	for name, c := range map[string]struct {
		thirdResult          error
		expectedErrors       []error
		expectedAttemptCount int
	}{
		"success":         {nil, []error{nil}, 3},
		"permanent error": {MarkPermanent(io.EOF), []error{io.EOF}, 3},
		"timeout":         {errTransient, []error{context.DeadlineExceeded, errTransient}, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
			defer cancel()
			attemptCount := 0
			err := RunUntilSuccess(ctx, time.Second, func() error {
				if attemptCount++; attemptCount == 3 {
					return c.thirdResult
				}
				return errTransient
			})
			for _, expected := range c.expectedErrors {
				if !errors.Is(err, expected) || attemptCount != c.expectedAttemptCount {
					t.Errorf("%s: error %v after %d attempts, expected %v after %d", name, err, attemptCount, expected, c.expectedAttemptCount)
				}
			}
		})
	}
}
