package driver

import (
	"cmp"
	"context"
	"errors"

	"github.com/puckett-rail/puckett/internal/core/session"
)

// Await calls start, and waits until it has called done or ctx is canceled. If ctx has a deadline,
// the started call must end by then: Await waits for the call's own result, which can tell a
// refused commit from an unknown one.
func Await[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	if !IsCanceled(ctx) {
		start(func(value T, err error) { results <- result{value, err} })
	}
	r, err := Receive(ctx, results)
	return r.value, cmp.Or(err, r.err)
}

// Call is Await for a start function that runs on loop.
func Call[T any](ctx context.Context, loop *Loop, start func(s *session.Session, done func(T, error))) (T, error) {
	return CallWithOptions(ctx, loop, session.Options{}, func(s *session.Session, _ session.Options, done func(T, error)) { start(s, done) })
}

// CallWithOptions is Call through Loop.PostCall.
func CallWithOptions[T any](ctx context.Context, loop *Loop, options session.Options, start func(*session.Session, session.Options, func(T, error))) (T, error) {
	return Await(ctx, func(done func(T, error)) {
		if err := loop.PostCall(options, func(s *session.Session, options session.Options) { start(s, options, done) }); err != nil {
			var zero T
			done(zero, err)
		}
	})
}

// Receive returns the next value of results, or an error if ctx is canceled before its deadline.
func Receive[T any](ctx context.Context, results <-chan T) (value T, err error) {
	select {
	case value = <-results:
		return value, nil
	case <-ctx.Done():
		if IsCanceled(ctx) {
			return value, ctx.Err()
		}
		return <-results, nil
	}
}

// IsCanceled reports whether ctx has ended for a reason other than its deadline.
func IsCanceled(ctx context.Context) bool { return errors.Is(ctx.Err(), context.Canceled) }
