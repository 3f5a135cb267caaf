package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

const (
	queryConcurrency = 256
	// One in querySampleInterval known outcomes is queried again after the load.
	querySampleInterval = 10
)

// recordFinalState resolves every unknown outcome, waits for the end of every hold, and reads all rows.
func (r *recorder) recordFinalState(ctx context.Context) (*verify.Observation, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(queryConcurrency)
	for index, t := range r.record.Transactions {
		group.Go(func() error { return r.finishTransaction(groupContext, t, index%querySampleInterval == 0) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	final, err := r.readAllRows(ctx, r.nodes, verify.KindFinal)
	if err != nil {
		return nil, fmt.Errorf("read the final rows: %w", err)
	}
	if err := r.loadFinalBounds(ctx, final); err != nil {
		return nil, fmt.Errorf("read the final bounds: %w", err)
	}
	r.addObservation(final)
	return final, nil
}

// loadFinalBounds waits until the bounds of the counters are exact. If they never are, it leaves the last ones to the verifier.
func (r *recorder) loadFinalBounds(ctx context.Context, final *verify.Observation) error {
	readKeys := map[string]verify.Range{}
	for _, o := range r.record.Observations {
		maps.Copy(readKeys, o.Bounds)
	}
	if len(readKeys) == 0 {
		return nil
	}
	err := retryStep(ctx, func() error {
		if err := r.loadBounds(ctx, final, slices.Sorted(maps.Keys(readKeys))); err != nil {
			return err
		}
		for key, bounds := range final.Bounds {
			if bounds.Lowest != bounds.Highest {
				return fmt.Errorf("%q has the bounds %v", key, bounds)
			}
		}
		return nil
	})
	if final.Bounds == nil {
		return err
	}
	return nil
}

func (r *recorder) finishTransaction(ctx context.Context, t *verify.Transaction, isSampled bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if (isSampled || t.GetFinalCall() == nil && t.MayHaveEffect()) && !r.resolveOutcome(ctx, t).IsFinal() {
		return fmt.Errorf("resolve transaction %q after the faults: %w", t.ID, ctx.Err())
	}
	if final := t.GetFinalCall(); t.HoldTimeout == 0 || final == nil || final.Status != verify.StatusCommitted {
		return nil
	}
	return retryStep(ctx, func() error {
		if call := r.queryOutcome(ctx, t, verify.MethodGet); !call.HoldState.IsFinal() {
			return fmt.Errorf("hold %q has not ended: %+v", t.ID, call)
		}
		return nil
	})
}
