// Package retry has a delay and a retry loop that both end when their context is canceled.
package retry

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Sleep waits for duration, or returns the cause of the cancellation of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

type permanentError struct{ error }

// MarkPermanent wraps err for an attempt to return, which makes RunUntilSuccess return err at once.
func MarkPermanent(err error) error { return permanentError{err} }

// RunUntilSuccess calls attempt at the given interval until it returns nil or a result of
// MarkPermanent. If ctx ends first, the result includes the last error of attempt.
func RunUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if permanent, isPermanent := errors.AsType[permanentError](err); isPermanent {
			return permanent.error
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := Sleep(ctx, interval); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}
