// Package retry has a delay and a retry loop that both end when their context is canceled.
package retry

import (
	"context"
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

// RunUntilSuccess calls attempt at the given interval until it returns nil. If ctx ends first, the
// result includes the last error of attempt.
func RunUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := Sleep(ctx, interval); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}
