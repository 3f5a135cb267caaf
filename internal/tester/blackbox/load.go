package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxActionCount limits the actions in progress. Further arrivals are dropped.
const maxActionCount = 1000

type action func(*actor, context.Context)

// weightedActions has each action of the open loop in proportion to its frequency.
var weightedActions = slices.Concat(
	slices.Repeat([]action{(*actor).runPurchase}, 25),
	slices.Repeat([]action{(*actor).runCheckout}, 10),
	slices.Repeat([]action{(*actor).runSeatPurchase}, 8),
	slices.Repeat([]action{(*actor).runSeatCheckout}, 4),
	slices.Repeat([]action{(*actor).runAgencyPurchase}, 3),
	slices.Repeat([]action{(*actor).runRestock}, 8),
	slices.Repeat([]action{(*actor).runTransfer}, 5),
	slices.Repeat([]action{(*actor).runConditionalUpdate}, 3),
	slices.Repeat([]action{(*actor).runBatch}, 3),
	slices.Repeat([]action{(*actor).runProbe}, 15),
	slices.Repeat([]action{(*actor).runRead}, 15),
	slices.Repeat([]action{(*actor).runBounds}, 15),
)

// generateLoad runs actions until ctx ends.
func (r *recorder) generateLoad(ctx context.Context, s *settings) {
	var group errgroup.Group
	group.SetLimit(maxActionCount)
	random := rand.New(rand.NewPCG(s.seed, 0))
	startAction := func(run action) {
		a := &actor{recorder: r, random: rand.New(rand.NewPCG(s.seed, random.Uint64()))}
		group.TryGo(func() error { run(a, ctx); return nil })
	}
	repeatAction := func(maxPause time.Duration, run action) {
		startAction(func(a *actor, ctx context.Context) {
			for sleepFor(ctx, a.drawDuration(maxPause)) {
				run(a, ctx)
			}
		})
	}
	repeatAction(time.Second, (*actor).runSnapshot)
	repeatAction(time.Second, (*actor).runScan)
	repeatAction(time.Second, (*actor).runDeletion)
	repeatAction(20*time.Second, func(a *actor, ctx context.Context) { a.runBurst(ctx, s.burstSize) })
	for arrival := time.Now(); sleepFor(ctx, time.Until(arrival)); {
		startAction(weightedActions[random.IntN(len(weightedActions))])
		arrival = arrival.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(s.actionRate)))
	}
	_ = group.Wait() // No action returns an error.
}
